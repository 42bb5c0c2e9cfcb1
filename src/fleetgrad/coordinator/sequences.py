"""Where a device continues its sequence numbers, whatever numbers a misuse of its key has taken."""

from collections.abc import Iterable
from itertools import chain

from fleetgrad.protocol.messages import MAX_SEQUENCE

MIN_FREE_SEQUENCE_COUNT = 2**20
"""More than 20 years of five submissions per hour."""


def find_recovery_sequence(used_sequences: Iterable[int]) -> int:
    """Return the highest of the descending `used_sequences`, or 0, that enough free numbers follow.

    For a device that counts up from 1 this is the first element. If no run of free numbers is long enough,
    the result is the number before the longest.
    """
    next_used, longest_run = MAX_SEQUENCE + 1, (0, 0)
    for sequence in chain(used_sequences, [0]):
        if next_used - sequence > MIN_FREE_SEQUENCE_COUNT:
            return sequence
        next_used, longest_run = sequence, max(longest_run, (next_used - sequence, sequence))
    return longest_run[1]
