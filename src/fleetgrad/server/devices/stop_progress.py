"""How far one command's stop has come.

A command's own devices are those whose period it ended or scheduled to end. It also awaits the devices with
its labels that had yet to acknowledge an earlier stop. A revocation awaits every revoked device.

Invariant: each of these devices that may hold a lease counts against the command, whatever other commands do
and however long it is silent. Only an own device counts for it, by an acknowledgement that ended a lease.
A device that may be one of them, but is not known to be, counts only against it.
A presumed lease counts against the command like a recorded one, and for it if the device was in the rollout.

A wait omits such a device only on evidence that it was offline from before the command. Where its last report
may be lost, silence is no evidence: it is awaited until it reports, or until the lease of that time expires.
"""

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.coordinator.stops import FIRST_POLL_RELEASE
from fleetgrad.server.devices.columns import Columns, map_chunks
from fleetgrad.server.devices.commands import StopSelection
from fleetgrad.server.devices.coverage import Gap
from fleetgrad.server.devices.labels import match_labels
from fleetgrad.server.devices.leases import MIN_LEASE_RELEASE, DeviceStates, TableView, overlap_gaps
from fleetgrad.server.devices.permissions import Permissions
from fleetgrad.storage.archive import Archive

_MIN_POLL_RELEASE = int.from_bytes(FIRST_POLL_RELEASE)


def _is_own_device(permissions: Permissions, rows: slice, command_index: int) -> BoolArray:
    columns = permissions.columns
    return np.asarray(
        (columns["previous_command_index"][rows] == command_index)
        | (columns["last_command_index"][rows] == command_index)
    )


def find_last_grant_index(permissions: Permissions, records: Columns, command_index: int) -> int:
    """Return the last head before the command from which one of its devices has its latest lease, or 0."""

    def find_grant_index(rows: slice) -> int:
        grant_indexes = records["grant_index"][rows]
        is_selected = grant_indexes < command_index
        if command_index != permissions.log.rollback_index:
            is_selected &= _is_own_device(permissions, rows, command_index)
        return int((grant_indexes * is_selected).max(initial=0))

    return max(map_chunks(find_grant_index, 1, permissions.log.device_count + 1), default=0)


def find_contact_time(archive: Archive, view: TableView, command_index: int, command_time: float) -> float:
    """Return a time, at most `command_time`, that closely follows the last lease before the command.

    The devices that were online then are awaited, also if a blocked port has since made all of them offline.
    A lease after the command overwrites the earlier one. Without `view.last_grant_indexes`, that can only
    make the time earlier, and so await more devices.
    """
    grant_index = max(
        find_last_grant_index(view.permissions, view.records, command_index),
        view.last_grant_indexes.get(command_index, 0),
    )
    next_index = max(grant_index + 1, archive.first_index)
    if not grant_index or next_index >= min(command_index, archive.head_index + 1):
        return command_time
    return min(archive.entries.read_entry(next_index).unix_time, command_time)


def _select_devices(
    view: TableView, rows: slice, states: DeviceStates, selection: StopSelection
) -> tuple[BoolArray, BoolArray]:
    """Return the devices that are known to be the command's own, and all that it may await."""
    columns, (first_index, labels, last_index) = view.permissions.columns, selection
    has_labels = match_labels(view.permissions.list_label_hashes(rows), rows.stop - rows.start, labels or {})
    previous_indexes, last_indexes = (columns[f"{name}_command_index"][rows] for name in ("previous", "last"))
    is_own = _is_own_device(view.permissions, rows, first_index)
    may_be_awaited = previous_indexes > first_index  # later commands displaced it
    may_be_awaited |= (last_indexes > first_index) & (last_indexes <= last_index)  # one between its entries
    if labels is not None:
        may_be_awaited |= states.is_unstopped & (columns["stop_index"][rows] <= first_index)
    elif first_index != view.permissions.log.rollback_index:  # one command may have revoked them earlier
        revocation_indexes = columns["revocation_index"][rows]
        may_be_awaited |= states.is_unstopped & (revocation_indexes > 0) & (revocation_indexes <= first_index)
    end_index = max(first_index, last_index)
    if labels is not None and view.permissions.log.share_entry_index > end_index:  # it may have undone a stop
        may_be_awaited |= (columns["start_index"][rows] > end_index) & (
            view.records["acknowledged_index"][rows] < columns["previous_stop_index"][rows]
        )
    return is_own, is_own | (has_labels & may_be_awaited)


def _has_presumed_lease(view: TableView, rows: slice, command_index: int) -> BoolArray:
    """Return whether the command may have ended a lease that the log permitted, and whose record is lost."""
    log, columns = view.permissions.log, view.permissions.columns
    if command_index == log.restore_index:  # the entry before it sets every share to 0
        stop_indexes = (columns[name][rows] for name in ("stop_index", "previous_stop_index"))
        return np.asarray(np.any([indexes == command_index - 1 for indexes in stop_indexes], axis=0))
    start_indexes, end_indexes = columns["start_index"][rows], columns["stop_index"][rows]
    if command_index == log.rollback_index:  # of the devices that were in the rollout then
        is_in_rollout = (start_indexes > end_indexes) | (end_indexes > command_index)
        end_indexes = np.uint32(command_index) * is_in_rollout
    gaps = [Gap(max(gap.first_index, log.expiry.expired_index), gap.end_index) for gap in view.gaps]
    return overlap_gaps(gaps, start_indexes, end_indexes)


def _may_lack_last_report(view: TableView, rows: slice, command_index: int) -> BoolArray:
    """Return whether each device may hold a lease from a request whose report the table lacks."""
    log, columns = view.permissions.log, view.permissions.columns
    report_indexes, first_start_indexes = (
        view.records["report_index"][rows],
        columns["first_start_index"][rows],
    )
    logged_releases = columns["logged_release"][rows]
    never_expires = (logged_releases > 0) & (logged_releases < MIN_LEASE_RELEASE)
    expired_index = min(log.expiry.expired_index, log.default_expiry.expired_index)
    is_lost_with_tables = (
        (report_indexes <= view.lost_history.first_index)
        & (first_start_indexes > 0)
        & (first_start_indexes < view.lost_history.end_index)
        & (never_expires | (expired_index < view.lost_history.end_index))
    )
    is_lost_with_cluster = (
        (report_indexes < log.restore_index)
        & (np.arange(rows.start, rows.stop) <= log.restored_count)
        & (never_expires | log.may_have_lost_leases)
    )
    is_unread = min(view.majority_end_index, view.unread_end_index) < command_index
    return np.asarray(is_lost_with_tables | is_lost_with_cluster | is_unread)


def is_awaiting_reports(view: TableView, command_index: int, command_time: float) -> bool:
    """Return whether further reports are due. That only delays a wait's failure, and permits no success."""
    start_time = max(command_time, view.creation_time, view.permissions.log.outage_times[1])
    return view.majority_end_index < command_index or start_time > view.min_polling_time


def may_omit_devices(view: TableView, selection: StopSelection) -> bool:
    """Return whether the command would select a device whose enrolment is lost. A revocation would not."""
    log = view.permissions.log
    return log.may_have_unknown_devices and (
        selection.labels is not None or selection.entry_index <= log.rollback_index
    )


def count_devices(
    view: TableView, rows: slice, states: DeviceStates, selection: StopSelection, unix_time: float
) -> dict[str, int]:
    """Return the counts of `StopProgress` for the command. `unix_time` is its `find_contact_time`."""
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

    is_own, is_awaited = _select_devices(view, rows, states, selection)
    is_pending = is_awaited & states.is_unstopped
    if selection.labels is None and selection.entry_index <= log.rollback_index:
        is_pending |= states.is_rolled_back
    is_in_rollout = is_awaited & states.is_in_rollout & ~is_pending
    is_leaving = columns["step_key"][rows] > 0
    is_scheduled = (
        is_in_rollout & is_leaving & (states.is_permitted | is_online)
    )  # its next poll gets a lease

    grant_indexes, acknowledged_indexes = records["grant_index"][rows], records["acknowledged_index"][rows]
    stop_indexes = columns["stop_index"][rows]
    if selection.entry_index == log.rollback_index:
        has_acknowledged = acknowledged_indexes >= log.rollback_index
        has_grant = (~records["inverted_first_grant_index"][rows] < log.rollback_index) & (
            grant_indexes >= stop_indexes
        )
    else:
        has_acknowledged = (
            is_own
            & ~states.is_in_rollout
            & (stop_indexes >= selection.entry_index)
            & (acknowledged_indexes >= stop_indexes)
        )
        has_grant = grant_indexes >= np.minimum(
            columns["previous_stop_index"][rows], records["released_index"][rows]
        )
    has_grant &= grant_indexes >= max(log.expiry.expired_index, 1)
    had_lease = has_grant | _has_presumed_lease(view, rows, selection.entry_index)
    is_stopped = has_acknowledged & had_lease & ~is_pending

    is_offline = (is_pending | is_scheduled) & ~is_online
    groups = {
        "stopped_count": is_stopped & is_online,
        "online_unstopped_count": is_pending & is_online,
        "offline_unstopped_count": is_offline,
        "scheduled_count": is_scheduled & is_online,
        "offline_stopped_count": is_stopped & ~is_online,
        "silent_count": is_offline & was_online,
        "unreported_count": is_offline
        & ~was_online
        & _may_lack_last_report(view, rows, selection.entry_index),
        "resumed_count": is_in_rollout & ~is_leaving & states.is_permitted,
    }
    return {name: int(np.count_nonzero(group)) for name, group in groups.items()}
