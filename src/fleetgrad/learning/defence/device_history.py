"""Remembers a few running averages for each device of a bounded, secret panel.

Invariant: a device's averages depend only on the values of its own accepted rows. So a round has no more
arbitrary averages than adversarial rows, while the noise of an honest device shrinks with each row.
"""

import zlib
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.hashing import derive_member_keys

MAX_DEVICE_COUNT = 1024
DISSENT_COUNT, LOADING_COUNT = 2, 2
_UNITS = np.repeat([1 / 256, 1 / 16, 1 / 128], [DISSENT_COUNT, LOADING_COUNT, 2])
"""Of the stored averages, which have one byte each."""
_MAX_ROW_COUNT = 7
"""Beyond this count, an average decays exponentially."""
_MAX_AGE = 120
"""A device without a row in this many steps leaves the panel."""
_INDEX_TYPE = np.dtype("<u4")
_RECORD_SIZE = _INDEX_TYPE.itemsize + 2 + len(_UNITS)


class DeviceAverages(NamedTuple):
    """Each field has one row per device."""

    row_counts: IntArray
    dissents: FloatArray
    loadings: FloatArray
    drifts: FloatArray
    """The rows' cosines with the policy's change since the first version."""
    suspicions: FloatArray
    """From 0 to 1: the weight that the rows have lost in persistent groups."""

    def add_values(self, averages: FloatArray, values: FloatArray) -> FloatArray:
        """Return `averages`, which is one of the fields, after one more row of each device."""
        return np.asarray(averages + ((values - averages).T / (self.row_counts + 1)).T)


class DeviceHistory(NamedTuple):
    agent_indexes: IntArray = np.zeros(0, np.int64)
    """In ascending order."""
    ages: IntArray = np.zeros(0, np.int64)
    row_counts: IntArray = np.zeros(0, np.int64)
    averages: FloatArray = np.zeros((0, len(_UNITS)))

    def get_averages(self, agent_indexes: IntArray) -> DeviceAverages:
        """A device outside the panel has a row count of zero."""
        is_known = np.isin(agent_indexes, self.agent_indexes)
        positions = np.searchsorted(self.agent_indexes, agent_indexes[is_known])
        row_counts, averages = np.zeros(len(is_known), np.int64), np.zeros((len(is_known), len(_UNITS)))
        row_counts[is_known], averages[is_known] = self.row_counts[positions], self.averages[positions]
        dissents, loadings, others = np.split(averages, np.cumsum([DISSENT_COUNT, LOADING_COUNT]), axis=1)
        return DeviceAverages(row_counts, dissents, loadings, *others.T)

    def add_round(self, agent_indexes: IntArray, updated: DeviceAverages, seed: int) -> "DeviceHistory":
        """`updated` has the new averages and the earlier row counts. The lowest secret keys stay."""
        is_kept = ~np.isin(self.agent_indexes, agent_indexes) & (self.ages < _MAX_AGE)
        indexes = np.append(self.agent_indexes[is_kept], agent_indexes)
        ages = np.append(self.ages[is_kept] + 1, np.zeros_like(agent_indexes))
        row_counts = np.append(self.row_counts[is_kept], np.minimum(updated.row_counts + 1, _MAX_ROW_COUNT))
        averages = np.vstack([self.averages[is_kept], np.column_stack(updated[1:])])
        panel = np.argsort(derive_member_keys(seed, "fleet", indexes), kind="stable")[:MAX_DEVICE_COUNT]
        panel = panel[np.argsort(indexes[panel])]
        return DeviceHistory(indexes[panel], ages[panel], row_counts[panel], averages[panel])


def encode_device_history(history: DeviceHistory) -> bytes:
    """Each byte of a record has its own column, which compresses better."""
    if len(history.agent_indexes) == 0:
        return b""
    gaps = np.diff(history.agent_indexes, prepend=0).astype(_INDEX_TYPE)[:, None].view(np.int8)
    averages = np.rint(history.averages / _UNITS).clip(-127, 127)
    records = np.column_stack([gaps, history.ages, history.row_counts, averages]).astype(np.int8)
    return zlib.compress(records.T.tobytes())


def decode_device_history(data: bytes) -> DeviceHistory:
    if not data:
        return DeviceHistory()
    records = np.frombuffer(zlib.decompress(data), np.int8).reshape(_RECORD_SIZE, -1).T
    gaps, counters, averages = np.split(records, [_INDEX_TYPE.itemsize, _INDEX_TYPE.itemsize + 2], axis=1)
    agent_indexes = np.cumsum(np.ascontiguousarray(gaps).view(_INDEX_TYPE), dtype=np.int64)
    ages, row_counts = counters.T.astype(np.int64)
    return DeviceHistory(agent_indexes, ages, row_counts, averages * _UNITS)
