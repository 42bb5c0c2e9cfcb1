"""Where a device continues its sequence numbers, whatever numbers a misuse of its key has taken."""

from collections.abc import Iterable
from itertools import chain

from fleetgrad.protocol.messages import MAX_SEQUENCE

MIN_FREE_SEQUENCE_COUNT = 2**20
"""More than 20 years of five submissions per hour."""


def find_recovery_sequence(used_ranges: Iterable[tuple[int, int]]) -> int:
    """Return the highest used number, or 0, that enough free numbers follow.

    `used_ranges` has (last, first) pairs in descending order, which may overlap. For a device that counts up
    from 1, only the first is read. If no run of free numbers is long enough, the result precedes the longest.
    """
    next_used, longest_run = MAX_SEQUENCE + 1, (0, 0)
    for last, first in chain(used_ranges, [(0, 0)]):
        if next_used - last > MIN_FREE_SEQUENCE_COUNT:
            return last
        next_used, longest_run = min(next_used, first), max(longest_run, (next_used - last, last))
    return longest_run[1]
