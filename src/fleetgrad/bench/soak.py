"""Bounded state: a month of versions in minutes, on a real three-replica cluster.

The benchmark takes the learner's place and appends generated rounds of real size. Everything after the
append is the product: etcd, trimming, the archivers, pruning, and the processes that follow the archives.
Monitoring, an administrator and devices read from every replica meanwhile, so that their caches fill.
"""

import asyncio
import contextlib
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from fleetgrad.bench.controllers.fleet import enrol_identities
from fleetgrad.bench.soak_study.readers import READER_COUNT, run_readers
from fleetgrad.bench.soak_study.rounds import ENROLLED_COUNT, RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.connections import open_commit_log
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.commit_log import CommitLog, NoQuorumError
from fleetgrad.storage.pruning import find_expired_partitions

_ROUND_SECONDS = CoordinatorConfig().round_seconds
_IDLE_ROUND_SECONDS = 86_400
"""The real learners follow the log, but their round never closes."""
_VERSIONS_PER_YEAR = 365.25 * 86_400 / _ROUND_SECONDS
_MAX_ROUND_SIZE = 30_000
_SAMPLE_COUNT = 10
_ROUNDS_PER_MEMORY_READING = 100
_MAX_ARCHIVE_LAG = 64
_REPAIR_TIMEOUT_SECONDS = 7200.0
_PRUNING_TIMEOUT_SECONDS = 900.0
_MEGABYTE = 1e6


def _measure_bytes(directory: Path) -> int:
    total_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # etcd purges old files meanwhile.
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def _read_memory(cluster: LocalCluster) -> list[dict[str, float]]:
    """Return each replica's resident megabytes by process."""
    return [
        {name: process.memory_info().rss / _MEGABYTE for name, process in cluster.list_processes(r).items()}
        for r in cluster.names
    ]


def _measure_archive_bytes(path: Path) -> int:
    """Include the pages that are still in the write-ahead log: the file grows only at a checkpoint."""
    with contextlib.closing(Archive(path, read_only=True)) as archive:
        statement = "SELECT page_count * page_size FROM pragma_page_count(), pragma_page_size()"
        return int(archive.connection.execute(statement).fetchone()[0])


def _sample_resources(
    cluster: LocalCluster, rounds: RoundGenerator, phase: str, memory: list[dict[str, float]]
) -> dict[str, Any]:
    """Return each figure's maximum over the replicas, and for `memory` also over the phase's readings.

    A single reading would depend on whether it catches the learner's temporary arrays.
    """
    configs = cluster.configs.values()
    return {
        "phase": phase,
        "version": rounds.state.version,
        "memory_mb": max(sum(processes.values()) for processes in memory),
        "process_memory_mb": {name: max(processes[name] for processes in memory) for name in memory[0]},
        "etcd_database_mb": max(_measure_bytes(c.etcd_path / "member" / "snap") for c in configs) / _MEGABYTE,
        "etcd_directory_mb": max(_measure_bytes(c.etcd_path) for c in configs) / _MEGABYTE,
        "archive_mb": max(_measure_archive_bytes(c.archive_path) for c in configs) / _MEGABYTE,
        "replica_disk_bytes": max(_measure_bytes(c.data_path) for c in configs),
        "repository_bytes": _measure_bytes(Path(rounds.state.repository.url))
        if rounds.state.repository
        else 0,
    }


async def _append_entry(log: CommitLog, index: int, entry: bytes) -> None:
    while True:
        with contextlib.suppress(NoQuorumError):
            if not await log.append(index, entry):
                raise FleetgradError(f"the log refused the only writer's entry at index={index}")
            return


async def _wait_for_archives(archives: list[Archive], index: int) -> None:
    for archive in archives:
        while archive.head_index < index:
            if not archive.refresh_state():
                await asyncio.sleep(0.01)


async def _wait_for_pruning(archives: list[Archive], retention_days: float) -> None:
    """The benchmark commits far faster than a fleet, and would otherwise outrun the pruning."""
    deadline = time.monotonic() + _PRUNING_TIMEOUT_SECONDS
    for archive in archives:
        statement = "SELECT 1 FROM rounds WHERE round_index < ? LIMIT 1"
        while (
            find_expired_partitions(archive, retention_days)
            or archive.connection.execute(statement, (archive.first_round,)).fetchall()
        ):
            if time.monotonic() > deadline:
                raise FleetgradError(f"a replica has not pruned within {_PRUNING_TIMEOUT_SECONDS} s")
            await asyncio.sleep(0.1)


def _open_archives(cluster: LocalCluster, stack: contextlib.ExitStack) -> list[Archive]:
    paths = [config.archive_path for config in cluster.configs.values()]
    return [stack.enter_context(contextlib.closing(Archive(path, read_only=True))) for path in paths]


async def _write_history(
    cluster: LocalCluster, version_count: int, paused_round_count: int, seed: int, enrolled_count: int
) -> tuple[RoundGenerator, list[dict[str, Any]], dict[int, bytes], Counter[str]]:
    """Return the generator, the resource samples, each sampled version's digest, and the fetch counts."""
    samples, digests = [], {}
    with contextlib.ExitStack() as stack:
        archives = _open_archives(cluster, stack)
        reader_identities = enrol_identities(cluster.layout.directory, "reader", READER_COUNT)
        await _wait_for_archives(archives, 2)
        rounds = RoundGenerator(archives[0], seed, enrolled_count)
        config = cluster.configs[cluster.names[0]]
        async with open_commit_log(config) as log:

            async def append_rounds(count: int, phase: str) -> None:
                memory = []
                for round_number in range(1, count + 1):
                    entry = rounds.create_round(is_paused=phase == "pause")
                    await _append_entry(log, rounds.state.head_index, entry)
                    await _wait_for_archives(archives, rounds.state.head_index - _MAX_ARCHIVE_LAG)
                    if round_number % _ROUNDS_PER_MEMORY_READING == 0:
                        memory += _read_memory(cluster)
                        await _wait_for_pruning(archives, config.retention_days)
                await _wait_for_archives(archives, rounds.state.head_index)
                await _wait_for_pruning(archives, config.retention_days)
                samples.append(_sample_resources(cluster, rounds, phase, memory + _read_memory(cluster)))
                digests[rounds.state.version] = rounds.coefficients.digest

            for index, entry in enumerate(rounds.iterate_enrolments(), 3):
                await _append_entry(log, index, entry)
                await _wait_for_archives(archives, index - _MAX_ARCHIVE_LAG)
            await _wait_for_archives(archives, rounds.state.head_index)
            fetch_counts = stack.enter_context(
                run_readers(cluster, reader_identities, lambda: min(a.state.version for a in archives), seed)
            )
            for sample_number in range(1, _SAMPLE_COUNT + 1):
                await append_rounds(
                    version_count * sample_number // _SAMPLE_COUNT - rounds.state.version, "training"
                )
                if sample_number == _SAMPLE_COUNT // 2:
                    await append_rounds(paused_round_count, "pause")
    return rounds, samples, digests, fetch_counts


def _check_archives(cluster: LocalCluster, rounds: RoundGenerator, digests: dict[int, bytes]) -> None:
    with contextlib.ExitStack() as stack:
        archives = _open_archives(cluster, stack)
        asyncio.run(_wait_for_archives(archives, rounds.state.head_index))
        for name, archive in zip(cluster.names, archives, strict=True):
            if archive.head_hash != rounds.state.head_hash:
                raise FleetgradError(f"{name} has another entry at head_index={archive.head_index}")
            admin = AdminClient(cluster.layout.directory, _REPAIR_TIMEOUT_SECONDS, name)
            for version, digest in digests.items():
                if admin.get_coefficients(version).coefficients.digest != digest:
                    raise FleetgradError(f"{name} returns wrong coefficients for version={version}")


def measure_restart(cluster: LocalCluster, names: list[str], wipes_disks: bool = False) -> float:
    """Return the seconds from starting the killed replicas until they vote and serve."""
    cluster.kill_replicas(*names)
    for name in names if wipes_disks else ():
        shutil.rmtree(cluster.configs[name].data_path)
    start_time = time.monotonic()
    for name in names:
        cluster.start_replica(name)
    cluster.wait_until_ready(timeout_seconds=_REPAIR_TIMEOUT_SECONDS)
    return time.monotonic() - start_time


def run_soak_benchmark(
    version_count: int = 100_000,
    paused_round_count: int = 20_160,
    seed: int = 0,
    enrolled: int = ENROLLED_COUNT,
    round_size: int = CoordinatorConfig().target_round_size,
    retention_days: float = 30.0,
) -> dict[str, Any]:
    """Commit many versions with a week-long pause; report memory, disk, and restart and rejoin times.

    A day is 2,880 rounds. Replicas prune to a directory repository, and keep at least 1,024 rounds.
    """
    if version_count < _SAMPLE_COUNT or paused_round_count < 0:
        raise InputError(
            f"version_count={version_count} must be at least {_SAMPLE_COUNT}, and "
            f"paused_round_count={paused_round_count} at least 0"
        )
    if not (1 <= round_size <= min(enrolled, _MAX_ROUND_SIZE) and 0 <= retention_days <= 36_500):
        raise InputError(
            f"{round_size=} must be 1 to {_MAX_ROUND_SIZE} and at most {enrolled=}, and "
            f"{retention_days=} must be 0 to 36500"
        )
    job = JobConfig(
        coordinator=CoordinatorConfig(round_seconds=_IDLE_ROUND_SECONDS, target_round_size=round_size)
    )
    scaled_days = retention_days * _IDLE_ROUND_SECONDS / _ROUND_SECONDS
    settings = {"retention_days": scaled_days, "trusts_directory_repository": True}
    with (
        tempfile.TemporaryDirectory() as temporary,
        LocalCluster(Path(temporary) / "cluster", job, replica_settings=settings) as cluster,
    ):
        start_time = time.monotonic()
        rounds, samples, digests, fetch_counts = asyncio.run(
            _write_history(cluster, version_count, paused_round_count, seed, enrolled)
        )
        write_seconds = time.monotonic() - start_time
        restart_times = {
            "replica_restart_seconds": max(measure_restart(cluster, [name]) for name in cluster.names),
            "cluster_restart_seconds": max(measure_restart(cluster, cluster.names) for _ in range(3)),
            "empty_disk_repair_seconds": measure_restart(cluster, cluster.names[-1:], wipes_disks=True),
        }
        _check_archives(cluster, rounds, digests)
    after_pause, last = samples[_SAMPLE_COUNT // 2], samples[-1]
    bytes_per_version, repository_bytes_per_version = (
        (last[key] - after_pause[key]) * unit / (last["version"] - after_pause["version"])
        for key, unit in (("archive_mb", _MEGABYTE), ("repository_bytes", 1))
    )
    return {
        "version_count": version_count,
        "paused_round_count": paused_round_count,
        "enrolled": enrolled,
        "round_size": round_size,
        "retention_days": retention_days,
        "age_days": (version_count + paused_round_count) * _ROUND_SECONDS / 86_400,
        "entries_per_second": rounds.state.head_index / write_seconds,
        "sent_fetch_count": fetch_counts["sent"],
        "served_fetch_count": fetch_counts["served"],
        "archive_bytes_per_version": bytes_per_version,
        "archive_gigabytes_per_year": bytes_per_version * _VERSIONS_PER_YEAR / 1e9,
        "repository_gigabytes_per_year": repository_bytes_per_version * _VERSIONS_PER_YEAR / 1e9,
        "replica_disk_bytes": last["replica_disk_bytes"],
        **restart_times,
        "rejoin_seconds": restart_times["empty_disk_repair_seconds"],
        "samples": samples,
    }
