"""Open bugs of the used ranges of sequence numbers."""

from itertools import pairwise

import numpy as np
import pytest

from fleetgrad.protocol.messages import MAX_SEQUENCE
from fleetgrad.storage.key_pages import EMPTY_TABLE, add_to_ranges


@pytest.mark.xfail(strict=True, reason="sequence-1: beyond 64 ranges, each new number closes a gap")
def test_misuse_that_halves_every_gap_leaves_a_free_number():
    ranges = add_to_ranges(EMPTY_TABLE, np.array([0, MAX_SEQUENCE]))
    for _ in range(25):
        bounds = pairwise(zip(ranges.keys.tolist(), ranges.values.tolist(), strict=True))
        midpoints = [(first + length + end) // 2 for (first, length), (end, _) in bounds]
        ranges = add_to_ranges(ranges, np.array(midpoints, np.int64))
    assert len(ranges.keys) > 1
