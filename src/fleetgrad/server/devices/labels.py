"""Labels as columns of 64-bit hashes, so that a serial number for each device needs no dictionary."""

import hashlib
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.config.labels import fold_label
from fleetgrad.server.devices.columns import Column

Label = tuple[str, str]
SPELLING_BITS = 32
"""The low bits of a label's hash. The others depend only on `fold_label`."""
_SPELLING_MASK = (1 << SPELLING_BITS) - 1
_BUCKET_BITS = 16
_MAX_COMPARED_HASH_COUNT = 8


def _digest_label(label: Label) -> int:
    key, value = label
    return int.from_bytes(hashlib.blake2b(f"{len(key)} {key}{value}".encode(), digest_size=8).digest()) | 1


@lru_cache(4096)
def hash_label(label: Label) -> int:
    """Return an odd number, since 0 marks an unused label column. Spellings differ in `SPELLING_BITS`."""
    digest, folded_label = _digest_label(label), fold_label(label)
    if folded_label == label:
        return digest
    return _digest_label(folded_label) >> SPELLING_BITS << SPELLING_BITS | digest % (1 << SPELLING_BITS)


def match_labels(label_hashes: list[Column], row_count: int, labels: dict[str, str]) -> BoolArray:
    """Return which rows have all of `labels`, in any spelling."""
    has_labels = np.ones(row_count, bool)
    for label_hash in map(hash_label, labels.items()):
        low, high = np.uint64(label_hash & ~_SPELLING_MASK), np.uint64(label_hash | _SPELLING_MASK)
        has_labels &= np.any([(hashes >= low) & (hashes <= high) for hashes in label_hashes], axis=0)
    return has_labels


class HashIndex:
    """Finds uniformly distributed 64-bit values among a few distinct ones, faster than a binary search."""

    def __init__(self, hashes: Sequence[int] | Column) -> None:
        hashes = np.array(hashes, np.uint64)
        order = np.argsort(hashes)
        self._hashes, self._numbers = np.append(hashes[order], np.uint64(2**64 - 1)), np.append(order + 1, 0)
        counts = np.bincount(self._get_buckets(hashes), minlength=1 << _BUCKET_BITS)
        self._bucket_starts, self._max_bucket_size = counts.cumsum() - counts, int(counts.max())

    @staticmethod
    def _get_buckets(values: Column) -> IntArray:
        return (values >> np.uint64(64 - _BUCKET_BITS)).view(np.int64)

    def find_numbers(self, values: Column) -> IntArray:
        """Return 1 plus the index of each of `values` in `hashes`, or 0 if it is absent."""
        if len(self._hashes) <= _MAX_COMPARED_HASH_COUNT:
            numbers = np.zeros(len(values), np.uint8)
            for value, number in zip(self._hashes[:-1], self._numbers.astype(np.uint8), strict=False):
                numbers |= (values == value).view(np.uint8) * number
            return numbers.astype(np.intp)
        indexes = self._bucket_starts.take(self._get_buckets(values))
        for _ in range(self._max_bucket_size - 1):
            indexes += self._hashes.take(indexes) < values
        numbers, is_found = self._numbers.take(indexes), self._hashes.take(indexes) == values
        return np.asarray(numbers if is_found.all() else numbers * is_found)
