"""Which devices would follow a replacement of the server key, and which have yet to follow the last one."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.server.admin.documents import KeyReach
from fleetgrad.server.devices.columns import iterate_chunks
from fleetgrad.server.devices.leases import TableView


class _Groups(NamedTuple):
    """The first three partition the devices that are not revoked."""

    is_following: BoolArray
    is_stranded: BoolArray
    is_unknown: BoolArray
    has_earlier_key: BoolArray


def _classify_devices(view: TableView, rows: slice) -> _Groups:
    log, records = view.permissions.log, view.records
    is_enrolled = view.permissions.columns["revocation_index"][rows] == 0
    root_indexes, rootless_indexes = records["root_index"][rows], records["rootless_index"][rows]
    is_following = is_enrolled & (root_indexes >= np.maximum(rootless_indexes, max(log.root_index, 1)))
    is_known = (root_indexes > 0) | (rootless_indexes > 0)
    has_earlier_key = (np.arange(rows.start, rows.stop) <= log.replaced_count) & (
        records["acknowledged_index"][rows] < log.key_index
    )
    return _Groups(
        is_following,
        is_enrolled & is_known & ~is_following,
        is_enrolled & ~is_known,
        is_enrolled & has_earlier_key,
    )


def count_key_reach(view: TableView) -> KeyReach:
    counts = np.zeros(len(_Groups._fields), np.int64)
    for rows in iterate_chunks(1, view.permissions.log.device_count + 1):
        counts += [np.count_nonzero(group) for group in _classify_devices(view, rows)]
    return KeyReach(*counts.tolist())


def list_stranded_indexes(view: TableView, after_index: int, max_count: int) -> list[int]:
    """Return the first devices after `after_index` that are not known to trust the root."""
    agent_indexes: list[int] = []
    for rows in iterate_chunks(after_index + 1, view.permissions.log.device_count + 1):
        groups = _classify_devices(view, rows)
        offsets = np.flatnonzero(groups.is_stranded | groups.is_unknown)
        agent_indexes += (rows.start + offsets[: max_count - len(agent_indexes)]).tolist()
        if len(agent_indexes) == max_count:
            break
    return agent_indexes
