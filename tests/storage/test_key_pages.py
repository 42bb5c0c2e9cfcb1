import numpy as np
import pytest

from fleetgrad.storage.key_pages import (
    EMPTY_TABLE,
    MAX_JOINED_GAP,
    MAX_RANGE_COUNT,
    KeyTable,
    add_to_ranges,
    are_in_ranges,
    decode_page,
    encode_page,
)


def draw_keys(rng, count, max_sequence):
    return np.unique(rng.integers(1, 6, count) << 32 | rng.integers(0, max_sequence, count))


@pytest.mark.parametrize("count", [0, 1, 1000])
def test_page_keeps_its_keys_and_values(count):
    rng = np.random.default_rng(count)
    keys = draw_keys(rng, count, 2**32)
    table = KeyTable(keys, rng.integers(0, 2**32, len(keys), np.uint32))
    assert [column.tolist() for column in decode_page(encode_page(table))] == [c.tolist() for c in table]


@pytest.mark.parametrize("max_sequence", [50, 10**6, 2**32])
def test_ranges_never_lose_a_key_and_stay_bounded(max_sequence):
    rng, ranges, keys = (
        np.random.default_rng(max_sequence),
        EMPTY_TABLE,
        np.array([2 << 32 | 2**32 - 1, 3 << 32]),
    )
    for _ in range(20):
        previous, ranges = ranges, add_to_ranges(ranges, keys)
        covered_keys = np.concatenate([keys, previous.keys, previous.keys + previous.values // 2])
        assert are_in_ranges(ranges, np.append(covered_keys, previous.keys + previous.values)).all()
        assert np.bincount(ranges.keys >> 32).max() <= MAX_RANGE_COUNT
        assert np.array_equal(ranges.keys >> 32, ranges.keys + ranges.values >> 32)
        assert np.array_equal(add_to_ranges(ranges, keys).keys, ranges.keys)
        keys = draw_keys(rng, 100, max_sequence)


def test_only_small_gaps_are_joined():
    ranges = add_to_ranges(EMPTY_TABLE, np.array([1, 2 + MAX_JOINED_GAP, 4 + 2 * MAX_JOINED_GAP]))
    assert (ranges.keys.tolist(), ranges.values.tolist()) == (
        [1, 4 + 2 * MAX_JOINED_GAP],
        [MAX_JOINED_GAP + 1, 0],
    )
