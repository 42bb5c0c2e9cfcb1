import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.policy.quantizer import (
    decode_gradients,
    encode_gradient,
    get_encoded_size,
    get_relative_noise,
    is_valid_encoding,
)
from fleetgrad.policy.spec import PolicySpec


def create_spec(bits, hidden_sizes=(448, 448)):
    return PolicySpec(27, 1, "continuous", hidden_sizes, 0, 512, 2**-6, bits)


def test_two_default_blocks_fit_one_datagram():
    assert 2 * get_encoded_size(create_spec(4)) <= 1050


@pytest.mark.parametrize("bits", [2, 4, 8, 16])
def test_encoding_is_unbiased_with_the_stated_noise(bits):
    spec, rng = create_spec(bits), np.random.default_rng(0)
    vector = 1e-3 * rng.standard_normal(spec.block_size)
    payloads = [encode_gradient(spec, vector, rng) for _ in range(400)]
    errors = (decode_gradients(spec, payloads) - vector) / 1e-3
    assert all(is_valid_encoding(spec, payload) for payload in payloads)
    assert errors.var() == pytest.approx(get_relative_noise(spec), rel=0.25)
    assert errors.mean(axis=0).std() < 3 * errors.std() / len(payloads) ** 0.5


@settings(derandomize=True, deadline=None)
@given(st.data(), st.sampled_from([2, 4, 8, 16]))
def test_every_payload_of_the_right_size_decodes_to_bounded_values(data, bits):
    spec = create_spec(bits, (36,))
    size = get_encoded_size(spec)
    payload = data.draw(st.binary(min_size=size, max_size=size))
    assert np.abs(decode_gradients(spec, [payload])).max() < 2**25
    assert not is_valid_encoding(spec, payload[1:])


def test_non_finite_values_saturate_or_become_zero():
    spec = create_spec(8, (2,))
    payload = encode_gradient(spec, np.array([np.inf, np.nan, -1e300]), np.random.default_rng(0))
    np.testing.assert_allclose(decode_gradients(spec, [payload])[0] / 2**23.75, [1, 0, -1], atol=0.01)


def test_no_payloads_decode_to_no_rows():
    assert decode_gradients(create_spec(4), []).shape == (0, 897)
