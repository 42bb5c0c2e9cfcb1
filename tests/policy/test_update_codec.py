import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update, encode_update

DELTAS = st.dictionaries(st.integers(0, 7), arrays(np.int32, 13), max_size=4)


@given(DELTAS)
def test_update_round_trip_over_the_whole_int32_range(deltas):
    decoded = decode_update(encode_update(deltas), 13, 8)
    assert {i: v.tolist() for i, v in decoded.items()} == {i: v.tolist() for i, v in deltas.items()}


@given(DELTAS, DELTAS)
def test_update_leads_from_any_base_to_the_exact_target(base_blocks, target_blocks):
    base, target = (Coefficients(13).add_deltas(blocks) for blocks in (base_blocks, target_blocks))
    update = encode_update(target.compute_deltas_from(base))
    assert base.add_deltas(decode_update(update, 13, 8)).digest == target.digest


@pytest.mark.parametrize("deviation", [3, 40, 5000])
def test_gaussian_deltas_cost_under_a_third_of_a_bit_above_their_entropy(deviation):
    delta = np.random.default_rng(0).normal(0, deviation, 10_000).round().astype(np.int32)
    entropy_bits = np.log2(deviation * np.sqrt(2 * np.pi * np.e))
    assert 8 * len(encode_update({0: delta})) / len(delta) < entropy_bits + 1 / 3


def test_truncated_repeated_and_unknown_blocks_are_rejected():
    update = encode_update({3: np.arange(13)})
    for data, block_count in [(update[:-1], 8), (update[:3], 8), (update * 2, 8), (update, 3)]:
        with pytest.raises(UpdateDecodeError):
            decode_update(data, 13, block_count)
