"""How far the last stop has come among the devices that it can reach."""

import numpy as np

from fleetgrad.coordinator.stops import FIRST_POLL_RELEASE
from fleetgrad.server.admin.documents import StopProgress
from fleetgrad.server.devices.leases import DeviceStates, TableView

_MIN_POLL_RELEASE = int.from_bytes(FIRST_POLL_RELEASE)


def add_devices(progress: StopProgress, view: TableView, rows: slice, states: DeviceStates) -> None:
    log, records = view.permissions.log, view.records
    is_online = states.is_online & (records["release"][rows] < _MIN_POLL_RELEASE)
    is_online |= records["report_time"][rows] > view.min_polling_time
    is_pending = states.is_unstopped | states.is_rolled_back
    progress.online_unstopped_count += int(np.count_nonzero(is_pending & is_online))
    progress.offline_unstopped_count += int(np.count_nonzero(is_pending & ~is_online))
    if log.rollout and log.rollout.ramps:
        is_scheduled = states.is_permitted & ~is_pending & view.permissions.find_leaving_devices(rows)
        progress.scheduled_count += int(np.count_nonzero(is_scheduled & is_online))
        is_pending |= is_scheduled
    is_affected = ~states.is_in_rollout & (view.permissions.columns["stop_index"][rows] >= log.stop_index)
    if log.rollback_index >= log.stop_index:
        is_affected |= ~records["inverted_first_grant_index"][rows] < log.rollback_index
    had_lease = records["grant_index"][rows] >= max(log.expiry.expired_index, 1)
    has_acknowledged = records["acknowledged_index"][rows] >= log.stop_index
    progress.stopped_count += int(np.count_nonzero(is_affected & had_lease & has_acknowledged & ~is_pending))
