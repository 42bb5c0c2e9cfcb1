"""How far one command's stop has come.

Invariant: only the devices that this command stopped count as stopped, and no device that was online at the
command or later leaves the counts by its silence.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.coordinator.stops import FIRST_POLL_RELEASE
from fleetgrad.server.devices.labels import match_labels
from fleetgrad.server.devices.leases import DeviceStates, TableView

_MIN_POLL_RELEASE = int.from_bytes(FIRST_POLL_RELEASE)


class StopSelection(NamedTuple):
    entry_index: int
    labels: dict[str, str] | None = None
    """Those of a `rollout set`. Without them, every unstopped or rolled-back device is pending."""


def _find_own_devices(view: TableView, rows: slice, entry_index: int) -> BoolArray:
    columns = view.permissions.columns
    is_own = columns["first_command_index"][rows] == entry_index
    return np.asarray(is_own | (columns["last_command_index"][rows] == entry_index))


def count_devices(
    view: TableView, rows: slice, states: DeviceStates, selection: StopSelection, unix_time: float
) -> dict[str, int]:
    """Return the counts of `StopProgress` for the command at `unix_time`."""
    log, columns, records = view.permissions.log, view.permissions.columns, view.records
    start_time, end_time = log.outage_times
    if start_time < unix_time < end_time + view.unix_time - view.min_polling_time:
        unix_time = start_time  # the devices that an outage or a clock step made offline are awaited
    is_polling = records["release"][rows] >= _MIN_POLL_RELEASE
    min_times = np.where(is_polling, view.min_polling_time, view.min_online_time)
    report_times, has_report = records["report_time"][rows], records["report_index"][rows] > 0
    is_online = has_report & (report_times > min_times)
    was_online = has_report & (report_times > min_times - max(view.unix_time - unix_time, 0))
    was_online |= is_online | (records["report_index"][rows] >= selection.entry_index)

    is_pending = states.is_unstopped | states.is_rolled_back
    if selection.labels is not None:
        label_hashes = view.permissions.list_label_hashes(rows)
        is_pending = states.is_unstopped & match_labels(label_hashes, len(is_pending), selection.labels)
    is_own = _find_own_devices(view, rows, selection.entry_index)
    is_pending |= is_own & states.is_unstopped  # also with other labels since
    is_acting = is_own & states.is_in_rollout & states.is_permitted & ~is_pending
    is_scheduled = is_acting & (columns["step_key"][rows] > 0)

    grant_indexes, acknowledged_indexes = records["grant_index"][rows], records["acknowledged_index"][rows]
    is_stopped = (
        is_own
        & ~states.is_in_rollout
        & (grant_indexes >= columns["previous_stop_index"][rows])
        & (acknowledged_indexes >= columns["stop_index"][rows])
    )
    if selection.entry_index == log.rollback_index:
        is_stopped = (
            (~records["inverted_first_grant_index"][rows] < log.rollback_index)
            & (grant_indexes >= columns["stop_index"][rows])
            & (acknowledged_indexes >= log.rollback_index)
        )
    is_stopped &= (grant_indexes >= max(log.expiry.expired_index, 1)) & ~is_pending
    groups = {
        "stopped_count": is_stopped & is_online,
        "online_unstopped_count": is_pending & is_online,
        "offline_unstopped_count": is_pending & ~is_online,
        "scheduled_count": is_scheduled & is_online,
        "offline_stopped_count": is_stopped & ~is_online,
        "silent_count": (is_pending | is_scheduled) & was_online & ~is_online,
        "resumed_count": is_acting & ~is_scheduled & was_online,
    }
    return {name: int(np.count_nonzero(group)) for name, group in groups.items()}
