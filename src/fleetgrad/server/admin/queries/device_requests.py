"""The requests that are answered from both the archive and the device table."""

import contextlib
from functools import partial

from msgspec.structs import replace

from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.queries.device_queries import find_devices_by_index, list_devices, query_devices
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.server.devices import key_reach, queries
from fleetgrad.server.devices.leases import TableView
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.devices.stop_progress import StopSelection
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.storage.archive import Archive

DeviceRequest = (
    api.DeviceQuery
    | api.SummarizeRollout
    | api.HasLabelledDevice
    | api.ListRolloutDevices
    | api.ListSuspects
    | api.CountKeyReach
    | api.ListStrandedDevices
)


def _list_rollout_devices(
    request: api.ListRolloutDevices, archive: Archive, view: TableView
) -> list[DeviceRecord]:
    agent_indexes = queries.list_rollout_indexes(
        view, request.is_unstopped, request.after_agent_index, request.max_count
    )
    return queries.add_reports(view, find_devices_by_index(archive, agent_indexes))


def search_devices(query: api.ListDevices, archive: Archive, view: TableView) -> list[DeviceRecord]:
    """Scan the table's columns, and read only the matches from the archive."""
    agent_indexes = queries.list_matching_indexes(view.permissions, query)
    return queries.add_reports(view, list_devices(archive, query, agent_indexes))


def _list_stranded_devices(
    request: api.ListStrandedDevices, archive: Archive, view: TableView
) -> list[DeviceRecord]:
    agent_indexes = key_reach.list_stranded_indexes(view, request.after_agent_index, request.max_count)
    return queries.add_reports(view, find_devices_by_index(archive, agent_indexes))


async def _query_devices(
    reader: ArchiveReader, service: DeviceService, request: api.DeviceQuery
) -> list[DeviceRecord]:
    """Stops and revocations look devices up, so a table that is unavailable must not fail the request."""
    is_first_page = isinstance(request, api.FindDevices) or not request.after_agent_index
    if (
        isinstance(request, api.ListDevices)
        and (request.labels or request.revoked_only)
        and not request.quarantined_only
    ):
        with contextlib.suppress(api.UnavailableError):
            return await service.run_query(partial(search_devices, request), is_first_page)
    devices = await reader.run_query(query_devices, request)
    try:
        return devices and await service.run_query(
            lambda _, view: queries.add_reports(view, devices), is_first_page
        )
    except api.UnavailableError:
        return [replace(device, is_permitted=True, lacks_rollback=True) for device in devices]


async def answer_device_request(
    reader: ArchiveReader, service: DeviceService, request: DeviceRequest
) -> object:
    if isinstance(request, api.SummarizeRollout):
        max_count = request.max_device_count
        if max_count is not None and await reader.run_query(Archive.count_enrolled_agents) > max_count:
            raise InputError(f"the fleet has over {max_count} devices; `rollout show` counts them")
        selection = StopSelection(request.stop_index, request.stop_labels) if request.stop_index else None
        return await service.run_query(partial(summarize_rollout, selection=selection))
    if isinstance(request, api.HasLabelledDevice):
        return await service.has_labelled_device(request.labels)
    if isinstance(request, api.ListRolloutDevices):
        return await service.run_query(partial(_list_rollout_devices, request), not request.after_agent_index)
    if isinstance(request, api.CountKeyReach):
        return await service.run_query(lambda _, view: key_reach.count_key_reach(view))
    if isinstance(request, api.ListStrandedDevices):
        return await service.run_query(
            partial(_list_stranded_devices, request), not request.after_agent_index
        )
    if isinstance(request, api.ListSuspects):
        reports = await service.run_query(
            lambda archive, view: (
                queries.list_faults(view, request.hours * 3600 / archive.state.config.time_scale),
                queries.list_absent_indexes(view),
                queries.list_online_indexes(view),
            )
        )
        return await reader.run_query(list_suspects, request, *reports)
    return await _query_devices(reader, service, request)
