"""Pruning the archive to `retention_days`. `storage.pruning` states the invariant.

The repository is used only from a thread with its own connection to the archive, so no entry waits for it.
"""

import asyncio
import contextlib
import logging
import math
import random
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NoReturn

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.snapshots import SnapshotWriter
from fleetgrad.repository.stores import is_directory_url, open_store
from fleetgrad.server.archiver.service import Archiver
from fleetgrad.server.replica_history import create_replica_history
from fleetgrad.server.repository_setup import is_copied_cluster
from fleetgrad.server.server_keys import list_repository_keys
from fleetgrad.storage.archive import open_replica_archive
from fleetgrad.storage.history_copy import copy_skipped_history
from fleetgrad.storage.pruning import (
    commit_snapshot,
    delete_pruned_rows,
    find_expired_partitions,
    prepare_snapshot,
)
from fleetgrad.storage.snapshot_parts import PreparedSnapshot

_POLL_SECONDS = 2.0
_MAX_RETRY_SECONDS = 600.0
_READER_SECONDS = 1.0
"""The time between a snapshot and the deletion of its rows, in which reads that began earlier end."""
_ERRORS = (FleetgradError, OSError, sqlite3.Error)

logger = logging.getLogger(__name__)


def may_prune(config: ReplicaConfig, state: State) -> bool:
    """A directory may be on one disk, which must not hold the only copy unless the operator chose that."""
    link = state.repository
    if (
        link is None
        or math.isinf(config.retention_days)
        or state.fence_reason
        or is_copied_cluster(config, link)
    ):
        return False
    return config.trusts_directory_repository or not is_directory_url(link.url)


class _SnapshotThread:
    def __init__(self, config: ReplicaConfig) -> None:
        self._config = config
        self._history = create_replica_history(config)
        self._writers: dict[RepositoryLink, SnapshotWriter] = {}

    def _get_writer(self, link: RepositoryLink, state: State) -> SnapshotWriter:
        if link not in self._writers:
            private_keys = list_repository_keys(self._config, state)
            self._writers = {
                link: SnapshotWriter(open_linked_repository(open_store(link.url), link, *private_keys))
            }
        return self._writers[link]

    def copy_history(self, link: RepositoryLink) -> None:
        with contextlib.closing(open_replica_archive(self._config.archive_path, 1, self._history)) as archive:
            copy_skipped_history(archive, self._history, self._get_writer(link, archive.state))

    def prepare_snapshot(self) -> PreparedSnapshot | None:
        config = self._config
        with contextlib.closing(open_replica_archive(config.archive_path, 1, self._history)) as archive:
            link = archive.state.repository
            indexes = find_expired_partitions(archive, config.retention_days)
            if not (link and indexes and may_prune(config, archive.state)):
                return None
            prepared = prepare_snapshot(
                archive, self._history, self._get_writer(link, archive.state), indexes
            )
            archive.refresh_state()
            return prepared if archive.state.repository == link and may_prune(config, archive.state) else None


async def complete_repository(config: ReplicaConfig, archiver: Archiver) -> NoReturn:
    """Give a repository that started at a snapshot the history before it."""
    executor, previous_link, has_warned = ThreadPoolExecutor(1, "history"), None, False
    delay_seconds = due_time = 0.0
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        state = archiver.state
        link = state.repository if state and not state.fence_reason else None
        if link != previous_link:
            previous_link, delay_seconds, due_time, has_warned = link, _POLL_SECONDS, 0.0, False
        if not link or time.monotonic() < due_time:
            continue
        try:
            if not is_copied_cluster(config, link):
                await asyncio.wrap_future(executor.submit(_SnapshotThread(config).copy_history, link))
        except _ERRORS as error:
            if not has_warned:  # a lost repository never returns
                logger.warning("cannot copy the earlier history to repository=%s: %s", link.url, error)
            has_warned = True
        delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)
        due_time = time.monotonic() + delay_seconds


async def prune_archive(config: ReplicaConfig, archiver: Archiver) -> NoReturn:
    thread, executor = _SnapshotThread(config), ThreadPoolExecutor(1, "snapshot")
    delay_seconds, has_pruned_rows, checked_state = _POLL_SECONDS, True, None
    while True:
        # Jitter lets one replica write the snapshot, which the others then only verify.
        await asyncio.sleep(max(_READER_SECONDS, delay_seconds * random.random()))
        state = archiver.state
        if state is None or archiver.status.is_damaged:
            continue
        try:
            while has_pruned_rows:
                has_pruned_rows = await archiver.change_archive(delete_pruned_rows)
            if state is not checked_state and may_prune(config, state):
                if prepared := await asyncio.wrap_future(executor.submit(thread.prepare_snapshot)):
                    has_pruned_rows = True
                    await archiver.change_archive(partial(commit_snapshot, prepared=prepared))
                    logger.info("pruned the rounds through index=%d", prepared.snapshot.state.head_index)
                else:
                    checked_state = state
            delay_seconds = _POLL_SECONDS
        except _ERRORS as error:
            logger.error("cannot prune the archive, which keeps growing: %s", error)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)
