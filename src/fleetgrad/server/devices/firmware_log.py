"""Recording in the log which devices have firmware without a lease, because a restore loses all reports.

Invariant: the logged release of a device only rises, so a device can cause at most three records.
"""

import numpy as np

from fleetgrad.coordinator.entries import FirmwareRecord
from fleetgrad.server.devices.columns import iterate_chunks
from fleetgrad.server.devices.leases import MIN_LEASE_RELEASE, MIN_ROLLOUT_RELEASE, TableView

_MAX_DEVICE_COUNT = 20_000


def create_firmware_record(view: TableView) -> FirmwareRecord | None:
    """Return the next entry for devices whose reported release the log lacks, or None."""
    agent_indexes: list[int] = []
    releases: list[int] = []
    for rows in iterate_chunks(1, view.permissions.log.device_count + 1):
        has_report = view.records["report_index"][rows] > 0
        reported = np.clip(view.records["release"][rows], MIN_ROLLOUT_RELEASE - 1, MIN_LEASE_RELEASE)
        reported[(reported > MIN_ROLLOUT_RELEASE) & (reported < MIN_LEASE_RELEASE)] = MIN_ROLLOUT_RELEASE
        logged = view.permissions.columns["logged_release"][rows]
        is_needed = has_report & (reported > logged) & ((logged > 0) | (reported < MIN_LEASE_RELEASE))
        offsets = np.flatnonzero(is_needed)[: _MAX_DEVICE_COUNT - len(agent_indexes)]
        agent_indexes += (rows.start + offsets).tolist()
        releases += reported[offsets].tolist()
    return FirmwareRecord(agent_indexes, releases) if agent_indexes else None
