"""The requests that are answered from both the archive and the device table.

A selection only takes a shortcut through the table. If that is not up to date at once, the archive answers.
"""

import contextlib
from functools import partial

from msgspec.structs import replace

from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import DevicePage, DeviceRecord, SpellingPage
from fleetgrad.server.admin.queries import selection
from fleetgrad.server.admin.queries.device_queries import (
    find_devices_by_index,
    find_devices_by_name,
    find_indexes_by_name,
)
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.server.devices import key_reach, queries
from fleetgrad.server.devices.commands import StopSelection
from fleetgrad.server.devices.leases import TableView
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.storage.archive import Archive

_OPTIONAL_COUNT_TIMEOUT_SECONDS = 1.0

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


def _list_stranded_devices(
    request: api.ListStrandedDevices, archive: Archive, view: TableView
) -> list[DeviceRecord]:
    agent_indexes = key_reach.list_stranded_indexes(view, request.after_agent_index, request.max_count)
    return queries.add_reports(view, find_devices_by_index(archive, agent_indexes))


async def _add_reports(
    service: DeviceService, devices: list[DeviceRecord], waits_for_peers: bool = True
) -> list[DeviceRecord]:
    try:
        return devices and await service.run_query(
            lambda _, view: queries.add_reports(view, devices), waits_for_peers
        )
    except api.UnavailableError:
        return [replace(device, is_permitted=True, lacks_rollback=True) for device in devices]


async def _search_table(service: DeviceService, request: api.SelectDevices) -> selection.Candidates | None:
    if (request.labels or request.revoked_only) and not request.quarantined_only:
        with contextlib.suppress(api.UnavailableError):
            return await service.search_labels(partial(selection.search_table, request), request.revoked_only)
    return None


async def _select_devices(
    reader: ArchiveReader, service: DeviceService, request: api.SelectDevices
) -> DevicePage:
    page = await reader.run_query(selection.select_devices, request, await _search_table(service, request))
    if request.includes_reports:
        return replace(page, devices=await _add_reports(service, page.devices, request.waits_for_peers))
    return page


async def _list_spellings(
    reader: ArchiveReader, service: DeviceService, request: api.ListLabelSpellings
) -> SpellingPage:
    examples = None
    with contextlib.suppress(api.UnavailableError):
        examples = await service.search_labels(partial(selection.find_spelling_examples, request))
    return await reader.run_query(selection.list_spellings, request, examples)


async def _has_labelled_device(reader: ArchiveReader, service: DeviceService, labels: dict[str, str]) -> bool:
    after_index: int | None = 0
    while after_index is not None:
        page = await _list_spellings(reader, service, api.ListLabelSpellings(labels, after_index))
        if labels in page.spellings:
            return True
        after_index = page.next_agent_index
    return False


async def _list_devices(
    reader: ArchiveReader, service: DeviceService, query: api.ListDevices
) -> list[DeviceRecord]:
    """The response has no cursor, so only the last one may be short."""
    if len(query.labels) > api.MAX_LABEL_COUNT:
        raise InputError(f"{len(query.labels)} labels exceed the limit of {api.MAX_LABEL_COUNT}")
    devices: list[DeviceRecord] = []
    after_index: int | None = query.after_agent_index
    while after_index is not None and len(devices) < query.max_count:
        request = api.SelectDevices(
            query.labels, query.revoked_only, after_index, query.max_count, query.quarantined_only
        )
        page = await _select_devices(reader, service, request)
        devices += (device for device in page.devices if query.labels.items() <= device.labels.items())
        after_index = page.next_agent_index
    return await _add_reports(service, devices[: query.max_count], not query.after_agent_index)


async def answer_device_request(
    reader: ArchiveReader, service: DeviceService, request: DeviceRequest
) -> object:
    if isinstance(request, api.SummarizeRollout):
        max_count = request.max_device_count
        if max_count is not None and await reader.run_query(Archive.count_enrolled_agents) > max_count:
            raise InputError(f"the fleet has over {max_count} devices; `rollout show` counts them")
        if max_count is not None:  # `rollout set` is waiting, and does not need the counts
            await service.run_at_head(lambda _: None, _OPTIONAL_COUNT_TIMEOUT_SECONDS)
        stop = StopSelection(request.stop_index, request.stop_labels, request.last_stop_index)
        return await service.run_query(
            partial(summarize_rollout, selection=stop if stop.entry_index else None)
        )
    if isinstance(request, api.HasLabelledDevice):
        return await _has_labelled_device(reader, service, request.labels)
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
    if isinstance(request, api.SelectIndexes):
        return await reader.run_query(
            selection.select_indexes, request, await _search_table(service, request)
        )
    if isinstance(request, api.SelectDevices):
        return await _select_devices(reader, service, request)
    if isinstance(request, api.ListLabelSpellings):
        return await _list_spellings(reader, service, request)
    if isinstance(request, api.LookUpIndexes):
        return await reader.run_query(find_indexes_by_name, request.names)
    if isinstance(request, api.ListDevices):
        return await _list_devices(reader, service, request)
    devices = await reader.run_query(find_devices_by_name, request.names)
    return await _add_reports(service, devices) if isinstance(request, api.FindDevices) else devices
