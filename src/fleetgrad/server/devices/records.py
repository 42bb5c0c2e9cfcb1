"""The columns that gateways fill and replicas exchange: grants, acknowledgements and reports.

Invariant: a merge is idempotent, commutative and associative, so rows may be lost, repeated and reordered.
"""

import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.server.devices.columns import Column, Columns, iterate_chunks
from fleetgrad.server.devices.contact_ring import (
    HAS_DEFAULT_LEASE,
    HAS_REPORT,
    IS_GRANTED,
    LACKS_ROOT,
    POLICY_GROUP_MASK,
    POLICY_GROUP_SHIFT,
    TRUSTS_ROOT,
)

_MAXIMUM_DTYPES = {
    "acknowledged_index": "<u4",  # the device has applied an answer from at least this head
    "released_index": "<u4",  # of a stop that it has acknowledged; `stop_index` may have moved on since
    "grant_index": "<u4",  # the head from which it was last granted a lease
    "default_grant_index": "<u4",  # the same, of a lease of `LEASE_SECONDS` whatever the setting is
    "inverted_first_grant_index": "<u4",  # bitwise, so that the maximum is the first grant
    "root_index": "<u4",  # the last head whose root key it reported
    "rootless_index": "<u4",  # the last head at which it reported no root key, or another
}
_REPORT_ORDER = {"report_version": "<u8", "report_index": "<u4", "report_counter": "<u4"}
"""A delayed request has no higher `highest_version_seen` than a newer one. Counters can restart."""
_REPORT_DTYPES = _REPORT_ORDER | {
    "report_time": "<f8",
    "release": "<u4",
    "activity": "u1",
    "fault": "u1",
    "policy_group": "u1",
}
"""They are replaced together. `report_index` is 0 without a report, and release 1.2.3 is 0x010203."""
RECORD = np.dtype([("agent_index", "<u4"), *(_MAXIMUM_DTYPES | _REPORT_DTYPES).items()])


def convert_contacts(contacts: Column, version_indexes: IntArray, unix_time: float) -> Column:
    """Return a `RECORD` for each contact. `version_indexes` are those that their versions acknowledge."""
    records = np.zeros(len(contacts), RECORD)
    is_granted, has_report = (contacts["release"] & flag > 0 for flag in (IS_GRANTED, HAS_REPORT))
    records["acknowledged_index"] = np.maximum(contacts["acknowledged_index"], version_indexes)
    records["grant_index"] = contacts["head_index"] * is_granted
    records["default_grant_index"] = records["grant_index"] * (contacts["release"] & HAS_DEFAULT_LEASE > 0)
    records["inverted_first_grant_index"] = ~contacts["head_index"] * is_granted
    records["report_version"], records["report_counter"] = (
        contacts["highest_version_seen"],
        contacts["counter"],
    )
    records["report_index"], records["report_time"] = contacts["head_index"] * has_report, unix_time
    records["release"] = contacts["release"] % IS_GRANTED
    records["policy_group"] = contacts["release"] >> POLICY_GROUP_SHIFT & POLICY_GROUP_MASK
    for name, flag in (("root_index", TRUSTS_ROOT), ("rootless_index", LACKS_ROOT)):
        records[name] = contacts["head_index"] * (contacts["release"] & flag > 0)
    for name in ("agent_index", "activity", "fault"):
        records[name] = contacts[name]
    return records


class Records:
    def __init__(self, change_number: int = 1) -> None:
        self.columns = Columns(_MAXIMUM_DTYPES | _REPORT_DTYPES | {"change_number": "<u8"})
        self.change_number = change_number
        """Rises with each merge that changes a row. Its column has the last one for each row, or 0."""

    def _mark_rows(self, rows: IntArray) -> None:
        if len(rows):
            self.change_number += 1
            self.columns.set_values("change_number", rows, self.change_number)

    def raise_values(self, name: str, rows: IntArray, values: Column) -> None:
        if len(indexes := np.flatnonzero(values > self.columns[name][rows])):
            self.columns.raise_values(name, rows := rows[indexes], values[indexes])
            self._mark_rows(rows)

    def _is_newer_report(self, records: Column, rows: IntArray) -> BoolArray:
        is_newer = np.zeros(len(rows), bool)
        for name in reversed(_REPORT_ORDER):
            known_values = self.columns[name][rows]
            is_newer = np.where(records[name] == known_values, is_newer, records[name] > known_values)
        return np.asarray(is_newer & (records["report_index"] > 0))

    def merge_records(self, records: Column) -> None:
        rows = records["agent_index"].astype(np.intp)
        self.columns.reserve_rows(int(rows.max(initial=0)) + 1)
        for name in _MAXIMUM_DTYPES:
            self.raise_values(name, rows, records[name])
        indexes = np.flatnonzero(self._is_newer_report(records, rows))
        if (np.diff(rows) <= 0).any():  # otherwise no device repeats, as in a peer's page
            indexes = indexes[
                np.lexsort([records[n][indexes] for n in (*reversed(_REPORT_ORDER), "agent_index")])
            ]
            indexes = indexes[np.diff(rows[indexes], append=-1) != 0]
        rows = rows[indexes]
        for name in reversed(_REPORT_DTYPES):  # a concurrent reader sees no `report_index` without a release
            self.columns.set_values(name, rows, records[name][indexes])
        self._mark_rows(rows)

    def read_changed_records(self, after_number: int, first_row: int, max_count: int) -> tuple[Column, int]:
        """Return the records that changed after `after_number`, and the next `first_row`, or 0."""
        rows, end_row = (
            np.empty(0, np.intp),
            self.columns.row_count if after_number < self.change_number else 0,
        )
        for chunk in iterate_chunks(first_row, end_row):
            offsets = np.flatnonzero(self.columns["change_number"][chunk] > after_number)
            if len(rows := np.append(rows, chunk.start + offsets)) > max_count:
                break
        rows, next_row = rows[:max_count], int(rows[max_count]) if len(rows) > max_count else 0
        records = np.empty(len(rows), RECORD)
        for name in RECORD.names or ():
            records[name] = rows if name == "agent_index" else self.columns[name][rows]
        return records, next_row
