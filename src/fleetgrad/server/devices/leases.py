"""Which devices may still act.

Invariant: a device that acts outside the rollout is unstopped, and one that acts on a rolled-back version is
rolled back. A device may have been granted a lease wherever a grant is recorded, and wherever it was in the
rollout during a gap. Only its own acknowledgement or the log's elapsed time ends that lease. So a missing
record, span or round can only add devices.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.coordinator.stops import FIRST_LEASE_RELEASE, FIRST_ROLLOUT_RELEASE
from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.devices.columns import Column, Columns, Rows
from fleetgrad.server.devices.coverage import Gap
from fleetgrad.server.devices.permissions import Permissions

MIN_ROLLOUT_RELEASE, MIN_LEASE_RELEASE = map(int.from_bytes, (FIRST_ROLLOUT_RELEASE, FIRST_LEASE_RELEASE))


class TableView(NamedTuple):
    """`records` may change while it is read, but has every grant outside `gaps`."""

    permissions: Permissions
    records: Columns
    gaps: list[Gap]
    incomplete_replicas: list[str]
    """Those whose records end before the last change of permissions."""
    has_leaseless_firmware: bool
    """If False, a device whose release is unknown is taken to have a lease, like all the others."""
    min_online_time: float
    creation_time: float
    min_polling_time: float = 0.0
    """Replaces `min_online_time` in a stop's progress, for firmware that polls."""
    unix_time: float = 0.0
    last_grant_indexes: Mapping[int, int] = {}
    """By the index of a recent stop: its `find_last_grant_index` when the table applied it."""
    lost_history: Gap = Gap(0, 0)
    """See `find_lost_history`."""
    majority_end_index: int = 2**32 - 1
    """The records of a majority of the replicas reach this head."""
    unread_end_index: int = 2**32 - 1
    """So do those of each peer that may serve devices, but whose last pass failed."""


class DeviceStates(NamedTuple):
    is_in_rollout: BoolArray
    is_revoked: BoolArray
    ignores_rollout: BoolArray
    is_permitted: BoolArray
    """The device may need no further reply in order to act."""
    is_presumed: BoolArray
    """It `is_permitted` only because records may be missing."""
    is_rolled_back: BoolArray
    precedes_rollback: BoolArray
    """Its report does."""
    is_online: BoolArray
    activities: Column

    @property
    def is_unstopped(self) -> BoolArray:
        return self.is_permitted & ~self.is_in_rollout


def overlap_gaps(gaps: list[Gap], first_indexes: Column, end_indexes: Column) -> BoolArray:
    """Return whether each [`first_indexes`, `end_indexes`) has an index in one of `gaps`."""
    overlaps, min_index = np.zeros(len(end_indexes), bool), int(first_indexes.min(initial=2**32 - 1))
    for gap in gaps:
        if gap.end_index > max(min_index, gap.first_index):
            overlaps |= (first_indexes < gap.end_index) & (end_indexes > gap.first_index)
    return np.asarray(overlaps & (first_indexes < end_indexes))


def find_released_indexes(permissions: Permissions, records: Columns, rows: Rows) -> Column:
    """Return the last stop that each device has acknowledged, or 0."""
    indexes, acknowledged_indexes = records["released_index"][rows], records["acknowledged_index"][rows]
    for name in ("previous_stop_index", "stop_index"):
        stop_indexes = permissions.columns[name][rows]
        indexes = np.maximum(indexes, stop_indexes * (acknowledged_indexes >= stop_indexes))
    return indexes


def classify_devices(view: TableView, rows: Rows) -> DeviceStates:
    log, columns, records = view.permissions.log, view.permissions.columns, view.records
    start_indexes, stop_indexes = columns["start_index"][rows], columns["stop_index"][rows]
    is_in_rollout, revocation_indexes = start_indexes > stop_indexes, columns["revocation_index"][rows]
    report_indexes, releases = records["report_index"][rows].copy(), records["release"][rows]
    has_report = report_indexes > 0
    # A logged release replaces a lost report, unless it is the record of an upgrade to a lease.
    logged_releases = columns["logged_release"][rows]
    is_logged = ~has_report & (logged_releases > 0) & (logged_releases < MIN_LEASE_RELEASE)
    if is_logged.any():
        releases = np.where(is_logged, logged_releases, releases)
    has_release = has_report | is_logged
    ignores_rollout = has_release & (releases < MIN_ROLLOUT_RELEASE)
    never_expires = (releases < MIN_LEASE_RELEASE) & (has_release | view.has_leaseless_firmware)

    # A lease from a head below `min_indexes` has been given up, or has expired.
    acknowledged_indexes = records["acknowledged_index"][rows]
    min_indexes = find_released_indexes(view.permissions, records, rows)
    min_indexes, min_default_indexes = (
        np.maximum(np.maximum(min_indexes, 1), np.uint32(expiry.expired_index) * ~never_expires)
        for expiry in (log.expiry, log.default_expiry)
    )
    has_grant = (
        ignores_rollout
        | (records["grant_index"][rows] >= min_indexes)
        | (records["default_grant_index"][rows] >= min_default_indexes)
    )
    min_indexes = np.minimum(min_indexes, min_default_indexes)

    periods = (
        (np.maximum(columns["first_start_index"][rows], min_indexes), columns["previous_stop_index"][rows]),
        (
            np.maximum(start_indexes, min_indexes),
            np.maximum(stop_indexes, np.uint32(log.head_index + 1) * is_in_rollout),
        ),
    )

    def has_unrecorded_grant(end_index: int) -> BoolArray:
        gaps = [Gap(gap.first_index, min(gap.end_index, end_index)) for gap in view.gaps]
        return overlap_gaps(gaps, *periods[0]) | overlap_gaps(gaps, *periods[1])

    # The lost cluster may have had other shares, and may have granted leases after the restore.
    # Its reports are lost too, so any firmware may lack a lease. A revocation retires such a device.
    agent_indexes = np.arange(rows.start, rows.stop, dtype=np.uint32) if isinstance(rows, slice) else rows
    has_lost_grant = (
        (agent_indexes <= log.restored_count)
        & (acknowledged_indexes < log.restore_index)
        & (revocation_indexes - 1 >= log.restore_index)  # 0 wraps around
        & (never_expires | (~has_report & (revocation_indexes == 0)) | log.may_have_lost_leases)
    )
    if log.key_index:
        # The replaced key's holder can forge acknowledgements, and renew a lease until the device follows.
        has_lost_grant |= (
            (agent_indexes <= log.replaced_count)
            & (acknowledged_indexes < log.key_index)
            & (revocation_indexes - 1 >= log.expiry.expired_index)
        )
    is_permitted = has_grant | has_lost_grant | has_unrecorded_grant(log.head_index + 1)
    has_early_grant = (~records["inverted_first_grant_index"][rows] < log.rollback_index) & (
        min_indexes < log.rollback_index
    )
    is_rolled_back = (acknowledged_indexes < log.rollback_index) & (
        (has_grant & has_early_grant)
        | ignores_rollout
        | has_lost_grant
        | has_unrecorded_grant(log.rollback_index)
    )

    activities, precedes_rollback = records["activity"][rows].copy(), report_indexes < log.rollback_index
    np.putmask(
        activities,
        precedes_rollback & (activities == DeviceActivity.LATEST_VERSION),
        DeviceActivity.OLDER_VERSION.value,
    )
    has_ended_lease = (start_indexes > 0) & ~is_permitted & (activities != DeviceActivity.UNKNOWN)
    np.putmask(activities, has_ended_lease, DeviceActivity.OFF.value)
    is_presumed = is_permitted & ~has_grant
    np.putmask(activities, is_presumed & (activities == DeviceActivity.OFF), DeviceActivity.UNKNOWN.value)
    return DeviceStates(
        is_in_rollout,
        revocation_indexes > 0,
        ignores_rollout,
        is_permitted,
        is_presumed,
        is_rolled_back,
        has_report & precedes_rollback,
        has_report & (records["report_time"][rows] > view.min_online_time),
        activities,
    )
