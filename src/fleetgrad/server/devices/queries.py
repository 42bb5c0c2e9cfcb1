"""Looking up single devices, and lists of them, in the table."""

import time
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import IntArray
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, DeviceFault
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.devices.columns import iterate_chunks
from fleetgrad.server.devices.leases import TableView, classify_devices
from fleetgrad.server.devices.summary import format_release


class ReportedFault(NamedTuple):
    reason: str
    unix_time: float


def add_reports(view: TableView, devices: list[DeviceRecord]) -> list[DeviceRecord]:
    rows = np.array([device.agent_index for device in devices], np.intp)
    rows[rows > view.permissions.log.device_count] = 0  # enrolled after the query arrived
    states = classify_devices(view, rows)
    columns = (
        *(view.records[name][rows] for name in ("report_index", "report_time", "release")),
        states.activities,
        states.is_online,
        states.is_permitted,
        states.is_rolled_back,
        states.precedes_rollback,
    )
    described_devices = []
    for device, *fields in zip(devices, *(column.tolist() for column in columns), strict=True):
        index, unix_time, release, activity, is_online, is_permitted, is_rolled_back, is_earlier = fields
        described_devices.append(
            replace(
                device,
                release=format_release(release) if index else None,
                activity=DeviceActivity(activity).name.lower() if activity else device.activity,
                last_fetch_time=format_time(unix_time) if index else None,
                is_online=is_online,
                is_permitted=is_permitted,
                lacks_rollback=is_rolled_back or is_earlier,
                is_rollback_unconfirmed=is_rolled_back and index > 0 and not is_earlier,
            )
        )
    return described_devices


def list_rollout_indexes(view: TableView, is_unstopped: bool, after_index: int, max_count: int) -> list[int]:
    """Return the first devices after `after_index` that are unstopped, or else those in the rollout."""
    agent_indexes: list[int] = []
    for rows in iterate_chunks(after_index + 1, view.permissions.log.device_count + 1):
        states = classify_devices(view, rows)
        offsets = np.flatnonzero(states.is_unstopped if is_unstopped else states.is_in_rollout)
        agent_indexes += (rows.start + offsets[: max_count - len(agent_indexes)]).tolist()
        if len(agent_indexes) == max_count:
            break
    return agent_indexes


def list_faults(view: TableView, max_age_seconds: float) -> dict[int, ReportedFault]:
    """Return, by agent index, the devices whose newest report is a fault within `max_age_seconds`."""
    faults, times = view.records["fault"], view.records["report_time"]
    rows = np.flatnonzero(faults)
    rows = rows[times[rows] >= time.time() - max_age_seconds]
    return {
        row: ReportedFault(DeviceFault(fault).name.lower(), unix_time)
        for row, fault, unix_time in zip(
            rows.tolist(), faults[rows].tolist(), times[rows].tolist(), strict=True
        )
    }


def list_online_indexes(view: TableView) -> IntArray:
    return np.flatnonzero(view.records["report_time"] > view.min_online_time)


def list_absent_indexes(view: TableView) -> IntArray:
    """Return the devices without a report for longer than a lease, by this replica's wall clock."""
    times = view.records["report_time"][1 : view.permissions.log.device_count + 1]
    min_time = time.time() - LEASE_SECONDS
    return 1 + np.flatnonzero((times < min_time) & ((times > 0) | (view.creation_time < min_time)))
