"""Keeping the archiver, and the processes that read the archive, running."""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.archiver.client import DAMAGED_ARCHIVE_EXIT_CODE, ArchiveStatus, get_replacement_path
from fleetgrad.server.pacing import MAX_OBSERVATION_DELAY_SECONDS, wait_for_next_poll
from fleetgrad.server.supervisor.processes import MonitoredProcess, build_module_command
from fleetgrad.server.worker_channels import create_channels

_POLL_SECONDS = 0.1
_ENVIRONMENTS = {
    # glibc's arena per thread would keep each reader thread's peak resident
    # (journal/decisions/bounded-state.md).
    "admin": {"MALLOC_ARENA_MAX": "1"},
    # Otherwise every round faults its matrices in again (journal/decisions/round-latency.md).
    "learner": {"MALLOC_MMAP_THRESHOLD_": str(2**25), "MALLOC_TRIM_THRESHOLD_": str(2**27)},
}

logger = logging.getLogger(__name__)


def _list_reader_arguments(config: ReplicaConfig) -> dict[str, list[str]]:
    gateways = {
        f"gateway-{index}": ["fleetgrad.server.gateway", "--worker-index", str(index)]
        for index in range(config.gateway_worker_count)
    }
    return {
        **gateways,
        "learner": ["fleetgrad.server.learner"],
        "admin": ["fleetgrad.server.admin"],
    }


def _read_inodes(archive_path: Path) -> dict[str, int]:
    """Return the inode of each of the database's files, by the suffix of its name."""
    inodes = {}
    for suffix in ("", "-wal", "-shm"):
        with contextlib.suppress(FileNotFoundError):
            inodes[suffix] = archive_path.with_name(archive_path.name + suffix).stat().st_ino
    return inodes


class Services:
    def __init__(
        self, config: ReplicaConfig, config_path: Path, lock_descriptor: int, storage_only: bool
    ) -> None:
        self._config = config
        self._config_path = config_path
        reader_arguments = {} if storage_only else _list_reader_arguments(config)
        self._arguments = {"archiver": ["fleetgrad.server.archiver"], **reader_arguments}
        channels = {f"gateway-{i}": c for i, c in enumerate(create_channels(config.gateway_worker_count))}
        self.processes = [MonitoredProcess(n, lock_descriptor, channels.get(n)) for n in self._arguments]
        self._archiver, *self._readers = self.processes
        self._archive_inodes: dict[str, int] = {}
        """Of the files that the readers use. Empty until they may start."""

    async def run(self, get_archive_status: Callable[[], ArchiveStatus | None]) -> None:
        """Restart each process that exits or hangs. Readers start once the archiver serves an entry."""
        while True:
            try:
                await self._run_step(get_archive_status())
            except OSError as error:
                logger.error("cannot start a process: %s", error)
            await wait_for_next_poll(_POLL_SECONDS, MAX_OBSERVATION_DELAY_SECONDS)

    async def _run_step(self, status: ArchiveStatus | None) -> None:
        for process in self.processes:
            process.kill_if_hung()
        for reader in self._readers:
            reader.reap()
        archive_path = self._config.archive_path
        inodes = _read_inodes(archive_path)
        is_damaged = self._archiver.reap() == DAMAGED_ARCHIVE_EXIT_CODE
        if is_damaged or self._archive_inodes.items() - inodes.items():
            # An open connection would keep reading the deleted or replaced file.
            await asyncio.gather(*(process.stop() for process in self.processes))
            self._archive_inodes = {}
            if is_damaged:
                directory = archive_path.parent
                damaged_path = directory.rename(directory.with_name(f"damaged-archive-{time.time_ns()}"))
                get_replacement_path(self._config).parent.rename(directory)
                logger.error("moved the damaged archive to %s; a peer's copy replaces it", damaged_path)
            return
        self._start_if_stopped(self._archiver)
        if status is not None and status.head_index > 0 and status.file_inode == inodes.get(""):
            self._archive_inodes = inodes
        if self._archive_inodes:
            for reader in self._readers:
                self._start_if_stopped(reader)

    def _start_if_stopped(self, process: MonitoredProcess) -> None:
        if process.may_start:
            arguments = [*self._arguments[process.name], "--config", str(self._config_path)]
            command = build_module_command(*arguments)
            # SQLite's statement journals then need only the disk whose free space the replica watches.
            defaults = {"SQLITE_TMPDIR": str(self._config.data_path), **_ENVIRONMENTS.get(process.name, {})}
            process.start(command, {**defaults, **os.environ})
