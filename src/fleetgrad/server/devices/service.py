"""Driving the device table in the admin process: one thread updates it, and each peer is polled for pages."""

import asyncio
import contextlib
import logging
import math
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar
from urllib.parse import urlencode

import aiohttp
import msgspec
from aiohttp import web

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.errors import InputError
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.queries.reader import ArchiveReader
from fleetgrad.server.connections import create_document_response, fetch_document
from fleetgrad.server.devices.coverage import format_worker_name, get_replica_name
from fleetgrad.server.devices.leases import TableView
from fleetgrad.server.devices.permissions import Permissions
from fleetgrad.server.devices.saved_reports import list_saved_paths, read_saved_records
from fleetgrad.server.devices.table import DeviceTable, Page, PageCursor
from fleetgrad.server.gateway.peer_api import STATUS_PATH, GatewayStatus
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.server.peer_tasks import run_peer_tasks
from fleetgrad.server.supervisor.reports import ReplicaReport
from fleetgrad.storage.archive import Archive, DamagedArchiveError, open_replica_archive
from fleetgrad.storage.commit_log import CommitLog, EtcdError

PAGES_PATH = "/v1/device-pages"
_UPDATE_INTERVAL_SECONDS = 1.0
_PEER_INTERVAL_SECONDS = 5.0
_PAGE_TIMEOUT_SECONDS = 5.0
_PEER_WAIT_SECONDS = 0.8
"""A query counts without a peer whose pass has run for this long."""
_WORKER_WAIT_SECONDS, _WORKER_POLL_SECONDS = 0.6, 0.01
_LOG_TIMEOUT_SECONDS, _SEARCH_TIMEOUT_SECONDS, _LABEL_TIMEOUT_SECONDS = 5.0, 0.7, 0.3
_MAX_BRIEF_OPERATION_SECONDS = 2.0
"""A longer one is a rebuild, for which the pages of a search do not each wait."""

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class _Poller:
    """Repeats a pass at an interval, and at once on request."""

    def __init__(self, run_pass: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._run_pass = run_pass
        self._is_requested, self._is_next_pass_done = asyncio.Event(), asyncio.Event()
        self._start_time = math.inf

    async def repeat_passes(self) -> None:
        while True:
            self._is_requested.clear()
            is_done, self._is_next_pass_done = self._is_next_pass_done, asyncio.Event()
            self._start_time = time.monotonic()
            with contextlib.suppress(UnavailableError, EtcdError):
                await self._run_pass()
            self._start_time = math.inf
            is_done.set()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PEER_INTERVAL_SECONDS):
                    await self._is_requested.wait()

    async def wait_for_new_pass(self) -> None:
        self._is_requested.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PEER_WAIT_SECONDS - max(time.monotonic() - self._start_time, 0)):
                await self._is_next_pass_done.wait()


class DeviceService:
    def __init__(
        self,
        config: ReplicaConfig,
        session: aiohttp.ClientSession,
        reader: ArchiveReader,
        log: CommitLog,
        fetch_report: Callable[[ReplicaEndpoints], Awaitable[ReplicaReport | None]],
    ) -> None:
        self._config = config
        self._session = session
        self._reader = reader
        self._search_reader = ArchiveReader(config.archive_path, thread_count=1)
        self._log = log
        self._fetch_report = fetch_report
        self._executor = ThreadPoolExecutor(1, "devices")
        self._archive = open_replica_archive(config.archive_path, page_cache_mib=1)
        self._table: DeviceTable | None = None
        self._is_closing = threading.Event()
        self._failure = ""
        self._query_lock = asyncio.Lock()
        """Queries that wait for the table must not occupy the threads that plan a stop."""
        self._pollers = {config.name: _Poller(self._wait_for_own_workers)}
        self._read_names: set[str] = set()
        """The peers whose last pass was complete, or ended with no worker of theirs found serving."""
        self._change_index = 0
        self._operation_time = math.inf
        """When the table's thread began its current operation."""

    def _open_table(self) -> DeviceTable:
        config = self._config
        worker_counts = {replica.name: len(replica.gateway_ports) for replica in config.replicas}
        table = DeviceTable(config.devices_path, config.cluster_id, config.name, worker_counts)
        for path in list_saved_paths(config.data_path):
            table.records.merge_records(read_saved_records(path))
            table.save_checkpoint()
            path.unlink()
        return table

    async def _use_table(self, operation: Callable[[DeviceTable], Result]) -> Result:
        """After a failure, the table opens again as after a crash. The process must keep committing stops."""

        def run_operation() -> Result:
            self._operation_time = time.monotonic()
            try:
                self._table = self._table or self._open_table()
                return operation(self._table)
            except (UnavailableError, InputError):  # a refusal precedes or follows the changes
                raise
            except Exception as error:  # any other one, such as MemoryError, can leave an entry half applied
                table, self._table = self._table, None
                if (failure := f"cannot update the device table: {error}") != self._failure:
                    logger.warning(failure)
                self._failure = failure
                if table:
                    table.close()
                if not isinstance(error, OSError | DamagedArchiveError):
                    raise
                raise UnavailableError(failure) from error
            finally:
                self._operation_time = math.inf

        self._check_is_open()
        return await asyncio.wrap_future(self._executor.submit(run_operation))

    def _check_is_open(self) -> None:
        if self._is_closing.is_set():
            raise UnavailableError("the admin process is stopping")

    def _update_table(self, table: DeviceTable) -> DeviceTable:
        self._archive.refresh_state()
        if membership := self._archive.state.membership:
            table.set_membership(self._config.resolve_membership(membership))
        table.follow_log(self._archive, self._is_closing)
        self._check_is_open()  # otherwise the table may be behind the archive's head
        table.merge_contacts()
        self._change_index = table.permissions.log.change_index
        return table

    async def _wait_for_own_workers(self, min_index: int = 0) -> None:
        """Update the table until this replica's workers have applied `min_index` and the last change."""
        name, worker_count = self._config.name, self._config.gateway_worker_count
        worker_names = {format_worker_name(name, index) for index in range(worker_count)}
        deadline = time.monotonic() + _WORKER_WAIT_SECONDS
        while True:
            table = await self._use_table(self._update_table)
            incomplete_names = set(table.list_incomplete_workers(max(min_index, self._change_index)))
            if not incomplete_names & worker_names or time.monotonic() > deadline:
                break
            await asyncio.sleep(_WORKER_POLL_SECONDS)
        if name in map(
            get_replica_name, incomplete_names - worker_names
        ):  # the configuration had more workers
            await self._record_idle_workers(name, worker_count, await self._log.confirm_head())

    async def _record_idle_workers(self, replica_name: str, worker_count: int, head_index: int) -> None:
        await self._use_table(lambda table: table.record_idle_workers(replica_name, worker_count, head_index))

    async def _is_storage_only(self, peer: ReplicaEndpoints) -> bool:
        report = await self._fetch_report(peer)
        return report is not None and report.is_storage_only

    async def _is_serving(self, peer: ReplicaEndpoints) -> bool:
        urls = [peer.format_url(port) + STATUS_PATH for port in peer.gateway_ports]
        statuses = await asyncio.gather(
            *(fetch_document(self._session, url, GatewayStatus, _PAGE_TIMEOUT_SECONDS) for url in urls)
        )
        return any(status and not status.refusal_reason for status in statuses)

    async def _copy_page(self, peer: ReplicaEndpoints) -> PageCursor | None:
        """Return the next cursor, or None if the peer does not answer."""
        cursor = await self._use_table(lambda table: table.get_cursor(peer.name))
        query = urlencode(msgspec.structs.asdict(cursor) | {"min_index": self._change_index})
        url = f"{peer.format_url(peer.admin_port)}{PAGES_PATH}?{query}"
        if not (page := await fetch_document(self._session, url, Page, _PAGE_TIMEOUT_SECONDS)):
            return None
        receipt_time = time.time()
        return await self._use_table(lambda table: table.merge_page(peer.name, page, receipt_time))

    async def _copy_pages(self, peer: ReplicaEndpoints) -> None:
        while (cursor := await self._copy_page(peer)) and cursor.first_row:
            pass
        if cursor is None and await self._is_serving(peer):
            self._read_names.discard(peer.name)
        else:
            self._read_names.add(peer.name)
        if cursor is None and await self._is_storage_only(peer):
            head_index = await self._log.confirm_head()
            if await self._is_storage_only(peer):
                await self._record_idle_workers(peer.name, 0, head_index)
                return
        await self._record_idle_workers(peer.name, len(peer.gateway_ports), 0)

    def _list_peers(self) -> tuple[ReplicaEndpoints, ...]:
        return self._config.apply_membership(self._archive.state.membership).peers

    async def _poll_peer(self, peer: ReplicaEndpoints) -> None:
        poller = self._pollers[peer.name] = _Poller(partial(self._copy_pages, peer))
        try:
            await poller.repeat_passes()
        finally:
            if self._pollers.get(peer.name) is poller:
                del self._pollers[peer.name]

    async def serve_page(self, request: web.Request) -> web.Response:
        cursor = msgspec.convert(dict(request.query), PageCursor, strict=False)
        try:
            await self._wait_for_own_workers(0 if cursor.first_row else int(request.query["min_index"]))
            return create_document_response(await self._use_table(lambda table: table.read_page(cursor)))
        except UnavailableError as error:
            return web.Response(status=503, text=str(error))

    async def _repeat_operation(
        self, operation: Callable[[DeviceTable], object], interval_seconds: float
    ) -> None:
        while True:
            await wait_for_next_poll(interval_seconds)
            with contextlib.suppress(UnavailableError):
                await self._use_table(operation)

    async def maintain_table(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._repeat_operation(self._update_table, _UPDATE_INTERVAL_SECONDS))
                tasks.create_task(
                    self._repeat_operation(DeviceTable.save_due_checkpoint, _UPDATE_INTERVAL_SECONDS)
                )
                tasks.create_task(self._pollers[self._config.name].repeat_passes())
                tasks.create_task(run_peer_tasks(self._list_peers, self._poll_peer))
        finally:
            self._is_closing.set()
            self._executor.shutdown(cancel_futures=True)
            if self._table:
                with contextlib.suppress(OSError), contextlib.closing(self._table):
                    self._table.save_checkpoint()

    async def search_labels(
        self, search: Callable[[Permissions], Result], reads_revocations: bool = False
    ) -> Result:
        """Run `search` on the labels and revocations at the archive's head, or raise UnavailableError soon.

        It can precede a stop.
        """
        if table := self._table:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
                    query = partial(table.search_devices, search, reads_revocations=reads_revocations)
                    for result in await self._search_reader.run_query(query):
                        return result
        return await self.run_at_head(search, _LABEL_TIMEOUT_SECONDS)

    async def run_at_head(self, search: Callable[[Permissions], Result], timeout_seconds: float) -> Result:
        """Apply every entry and run `search`, or raise UnavailableError."""
        if time.monotonic() < self._operation_time + _MAX_BRIEF_OPERATION_SECONDS:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    return await self._use_table(lambda table: search(self._update_table(table).permissions))
        raise UnavailableError("the device table is catching up with the log")

    async def run_query(
        self, query: Callable[[Archive, TableView], Result], waits_for_peers: bool = True
    ) -> Result:
        """Run `query` on a table that has reached the archive's head, and the peers' latest changes.

        Raises:
            UnavailableError: The table is being rebuilt, or cannot be written.
        """
        try:
            async with asyncio.timeout(_LOG_TIMEOUT_SECONDS):
                table = await self._use_table(self._update_table)
        except TimeoutError:
            raise UnavailableError("the device table is catching up with the log") from None
        if waits_for_peers:
            await asyncio.gather(*(poller.wait_for_new_pass() for poller in self._pollers.values()))
        unread_names = {peer.name for peer in self._list_peers()} - self._read_names

        def run_on_view(archive: Archive) -> Result:
            with table.open_view(archive.state.config.time_scale, unread_names) as view:
                return query(archive, view)

        async with self._query_lock:
            result = await self._reader.run_query(run_on_view)
        if table is not self._table:
            raise UnavailableError(self._failure)
        return result
