"""Uploading the archive to the repository, and fencing the cluster once another one writes there.

Every archiver uploads, so any one that reaches the repository suffices. The store is used only from a thread
with its own connection to the archive: a store that hangs delays neither the archive nor a round.
"""

import asyncio
import contextlib
import logging
import math
import random
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

from aiohttp import web
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import (
    MAX_ISOLATION_SECONDS,
    Fenced,
    Fork,
    RepositoryLink,
)
from fleetgrad.coordinator.state import create_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.repository.errors import FencedError, UnreachableRepositoryError
from fleetgrad.repository.forks import write_fork_record
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.objects import DESCRIPTOR_KEY
from fleetgrad.repository.stores import open_store
from fleetgrad.repository.uploader import Uploader
from fleetgrad.server.archiver.client import (
    CONFIRMATION_PATH,
    CONFIRMATION_TIMEOUT_SECONDS,
    DESCRIPTOR_PATH,
    UPLOAD_PATH,
    UploadStatus,
)
from fleetgrad.server.archiver.service import Archiver
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.repository_contact import RepositoryContact, get_boot_time
from fleetgrad.server.repository_setup import describe_deployment, is_copied_cluster
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.server_keys import list_repository_keys
from fleetgrad.server.timeline import log_phase
from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.commit_log import EtcdError, TrimmedError
from fleetgrad.storage.repository_move import Closure, list_abandoned_repositories, upload_next_segment
from fleetgrad.storage.snapshot_parts import create_uploader

Result = TypeVar("Result")

_POLL_SECONDS = 5.0
"""How often an idle archiver looks for a fence."""
_RETRY_SECONDS = 0.5
_HANDOVER_RETRY_SECONDS = 10.0
_MAX_STANDBY_SECONDS = 1.0
_HUNG_SECONDS = 5.0
_UPLOAD_ERRORS = (FleetgradError, OSError, sqlite3.Error)

logger = logging.getLogger(__name__)


async def _wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


async def _handle_descriptor(request: web.Request) -> web.Response:
    """It reads in a thread of its own, because the mount may hang."""
    executor, data = ThreadPoolExecutor(1, "descriptor"), None
    with contextlib.suppress(FleetgradError):
        future = executor.submit(open_store(request.query["url"]).read_object, DESCRIPTOR_KEY)
        executor.shutdown(wait=False)
        data = await asyncio.wrap_future(future)
    return create_document_response(data or b"")


class _UploadThread:
    """Call the other methods through `run_method`."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._config = config
        self._executor = ThreadPoolExecutor(1, "upload")
        self._archive: Archive | None = None
        self._uploaders: dict[RepositoryLink, Uploader] = {}

    async def run_method(self, method: Callable[..., Result], *arguments: object) -> Result:
        return await asyncio.wrap_future(self._executor.submit(method, *arguments))

    def _read_archive(self) -> Archive:
        self._archive = self._archive or open_replica_archive(self._config.archive_path, page_cache_mib=1)
        self._archive.refresh_state()
        return self._archive

    def _get_uploader(self, link: RepositoryLink) -> Uploader:
        """It does not refresh the archive, so that an upload sees one state."""
        archive = self._archive
        assert archive is not None
        if link not in self._uploaders:
            config = self._config
            if is_copied_cluster(config, link):
                raise UnreachableRepositoryError(
                    f"repository={link.url} belongs to the cluster in {link.cluster_directory}, of which "
                    "this is a copy; remove that directory, or give this copy its own repository"
                )
            private_keys = list_repository_keys(config, archive.state)
            repository = open_linked_repository(open_store(link.url), link, *private_keys)
            self._uploaders[link] = create_uploader(
                archive, repository, link.epoch, describe_deployment(config)
            )
        if membership := archive.state.membership:
            self._uploaders[link].deployment = describe_deployment(self._config.apply_membership(membership))
        return self._uploaders[link]

    def upload_segment(self, confirms: bool) -> tuple[UploadStatus, bool]:
        """Also return whether this archiver wrote the last object."""
        archive = self._read_archive()
        with log_phase("upload_segment", archive.state.round_index - 1):
            uploader = upload_next_segment(archive, self._get_uploader)
        index, state = uploader.confirm_upload() if confirms else uploader.stored_index, archive.state
        assert state.repository is not None
        return UploadStatus(state.repository.repository_id, index), uploader.is_last_writer

    def list_abandoned_repositories(self) -> list[Closure]:
        return list_abandoned_repositories(self._read_archive())

    def close_repository(self, closure: Closure) -> None:
        archive = self._read_archive()
        self._get_uploader(closure.link).close_repository(archive, closure.change_index, closure.successor)

    def record_fork(self, fork: Fork, link: RepositoryLink) -> None:
        write_fork_record(open_store(fork.url), fork, link.url)


class UploadService:
    def __init__(self, config: ReplicaConfig, archiver: Archiver) -> None:
        self._config = config
        self._archiver = archiver
        self._status = UploadStatus()
        self._contact = RepositoryContact(config.repository_contact_path)
        self._contact_time = -math.inf
        self._attempt_start_time = math.inf
        self._closed_change_index = 0
        self._waiters: list[asyncio.Future[UploadStatus]] = []
        self._has_work = asyncio.Event()
        self._has_waiters = asyncio.Event()
        self._fence_reason = archiver.state.fence_reason if archiver.state else ""
        archiver.on_append = self._has_work.set

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(UPLOAD_PATH, self._handle_status),
            web.get(CONFIRMATION_PATH, self._handle_confirmation),
            web.get(DESCRIPTOR_PATH, _handle_descriptor),
        ]

    def _get_contact_time(self) -> float:
        """After a restart, that is the saved one."""
        if self._contact_time == -math.inf and (state := self._archiver.state) and state.repository:
            self._contact_time = get_boot_time() - self._contact.read_age_seconds(state)
        return self._contact_time

    def _complete_status(self, status: UploadStatus) -> UploadStatus:
        contact_time, now, error = self._get_contact_time(), get_boot_time(), status.error
        if not error and now - self._attempt_start_time > _HUNG_SECONDS:
            error = f"the repository has not answered for {now - self._attempt_start_time:.0f} s"
        return replace(
            status,
            error=error,
            fence_reason=self._fence_reason,
            contact_age_seconds=now - contact_time,
            closed_change_index=self._closed_change_index,
            head_index=self._archiver.state.head_index if self._archiver.state else 0,
        )

    async def _handle_status(self, _: web.Request) -> web.Response:
        return create_document_response(self._complete_status(self._status))

    async def _handle_confirmation(self, _: web.Request) -> web.Response:
        """Answer with the result of the next upload, which starts after this request."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        self._has_work.set()
        self._has_waiters.set()
        await asyncio.wait([waiter], timeout=0 if self._fence_reason else CONFIRMATION_TIMEOUT_SECONDS)
        if waiter in self._waiters:
            self._waiters.remove(waiter)
        return create_document_response(
            self._complete_status(waiter.result() if waiter.done() else self._status)
        )

    async def run_uploads(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._upload_until_fenced())
            tasks.create_task(self._close_abandoned_repositories())
            tasks.create_task(self._record_forks())
            tasks.create_task(self._save_contacts())

    def _get_poll_seconds(self) -> float:
        time_scale = self._archiver.state.config.time_scale if self._archiver.state else 1.0
        return min(_POLL_SECONDS, MAX_ISOLATION_SECONDS / time_scale / 20)

    async def _upload_until_fenced(self) -> None:
        thread = _UploadThread(self._config)
        while not self._fence_reason:
            self._has_work.clear()
            self._has_waiters.clear()
            waiters, self._waiters, state = self._waiters, [], self._archiver.state
            link = state.repository if state else None
            is_last_writer = link is not None and await self._upload_segment(thread, link, bool(waiters))
            status = self._status
            for waiter in waiters:
                waiter.set_result(replace(status, is_confirmed=not status.error))
            if self._fence_reason:
                await self._commit_fence()
            elif status.error:
                await asyncio.sleep(_RETRY_SECONDS * random.uniform(0.5, 1.5))
            elif not (state and link) or status.stored_index >= state.head_index:
                await _wait_for_event(self._has_work, self._get_poll_seconds())
                if state and not is_last_writer:  # otherwise every archiver would send every segment
                    await _wait_for_event(
                        self._has_waiters, min(_MAX_STANDBY_SECONDS, get_round_wall_seconds(state))
                    )

    async def _upload_segment(self, thread: _UploadThread, link: RepositoryLink, confirms: bool) -> bool:
        """Update the status, and return whether this archiver wrote the last object."""
        if self._status.repository_id != link.repository_id:
            self._status = UploadStatus(link.repository_id)
        self._attempt_start_time = start_time = get_boot_time()
        try:
            status, is_last_writer = await thread.run_method(thread.upload_segment, confirms)
        except _UPLOAD_ERRORS as error:
            if not self._status.error:
                logger.error("cannot upload the log: %s", error)
            if isinstance(error, FencedError):
                self._fence_reason = str(error)
            self._status = replace(self._status, error=str(error))
            return False
        finally:
            self._attempt_start_time = math.inf
        if self._status.error:
            logger.info("resumed the upload at index=%d", status.stored_index)
        self._status, self._contact_time = status, start_time
        return is_last_writer

    async def _close_repository(self, closure: Closure) -> None:
        """Each has its own thread, because an abandoned repository may hang, and may never return."""
        thread = _UploadThread(self._config)
        while not self._fence_reason:
            try:
                await thread.run_method(thread.close_repository, closure)
                return
            except FencedError as error:
                if closure.is_inherited:
                    logger.error("another cluster continues an earlier part of this log: %s", error)
                    return
                self._fence_reason = str(error)
                await self._commit_fence()
            except _UPLOAD_ERRORS:
                await asyncio.sleep(_HANDOVER_RETRY_SECONDS)

    async def _close_abandoned_repositories(self) -> NoReturn:
        thread, change_index = _UploadThread(self._config), -1
        tasks: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                if (state := self._archiver.state) and state.repository_change_index != change_index:
                    with contextlib.suppress(*_UPLOAD_ERRORS):
                        for closure in await thread.run_method(thread.list_abandoned_repositories):
                            if closure.change_index not in tasks:
                                tasks[closure.change_index] = group.create_task(
                                    self._close_repository(closure)
                                )
                        change_index = state.repository_change_index
                # Any other repository is closed before an upload passes its `RepositoryChange`.
                if change_index not in tasks or tasks[change_index].done():
                    self._closed_change_index = max(change_index, 0)
                await asyncio.sleep(_RETRY_SECONDS)

    async def _record_forks(self) -> NoReturn:
        """A repository that a restore could not read may return at any time, or never."""
        thread, recorded_forks = _UploadThread(self._config), set[Fork]()
        while True:
            if (state := self._archiver.state) and state.repository:
                for fork in set(state.forks) - recorded_forks:
                    with contextlib.suppress(*_UPLOAD_ERRORS):
                        await thread.run_method(thread.record_fork, fork, state.repository)
                        recorded_forks.add(fork)
            await asyncio.sleep(_POLL_SECONDS)

    async def _commit_fence(self) -> None:
        logger.error("this cluster is fenced: %s", self._fence_reason)
        while (state := self._archiver.state) and not state.fence_reason:
            with contextlib.suppress(EtcdError, TrimmedError):
                entry = create_entry(state, Fenced(self._fence_reason), time.time())
                await self._archiver.log.append(state.head_index + 1, entry)
            await asyncio.sleep(_RETRY_SECONDS / 10)

    async def _save_contacts(self) -> NoReturn:
        """A peer's contact also counts, since that peer would commit a fence that it found."""
        saved_time = -math.inf
        while True:
            contact_time, now, poll_seconds = (
                self._get_contact_time(),
                get_boot_time(),
                self._get_poll_seconds(),
            )
            check_time = None
            if self._status.repository_id and now - contact_time > 2 * poll_seconds:
                statuses = await asyncio.gather(*(p.fetch_upload_status() for p in self._archiver.peers))
                ages = [status.contact_age_seconds for status in statuses if status]
                self._contact_time = max(self._contact_time, now - min(ages, default=math.inf))
                contact_time = self._contact_time
                check_time = now if len(ages) + 1 >= self._archiver.config.majority_count else None
            if check_time or contact_time > saved_time + poll_seconds / 2:
                await asyncio.to_thread(self._contact.save_contact, saved_time := contact_time, check_time)
            await asyncio.sleep(min(_RETRY_SECONDS, poll_seconds))
