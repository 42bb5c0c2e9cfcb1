"""An archive's writes, size and times as it ages, without a cluster (journal/decisions/bounded-archive.md).

    python -m experiments.archive_growth DIRECTORY ENROLLED ROUND_SIZE RETENTION_DAYS ROUND_COUNT...

It applies each generated round in its own transaction, uploads and prunes as an archiver does, and prints a
line at each `ROUND_COUNT`. `DIRECTORY/cluster` can then be started, and its repository restored.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import psutil

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.replica import load_replica_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster, upload_log
from fleetgrad.repository.snapshots import SnapshotWriter
from fleetgrad.server.repository_setup import describe_deployment
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage import pruning
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_history import RepositoryHistory, list_repository_links, open_repositories


class Meter:
    """Counts the bytes that this process writes, which include SQLite's log and its checkpoints."""

    def __init__(self) -> None:
        self.byte_count, self.seconds = 0, list[float]()

    @contextlib.contextmanager
    def measure_step(self):
        start_bytes, start_time = psutil.Process().io_counters().write_chars, time.perf_counter()
        yield
        self.seconds.append(time.perf_counter() - start_time)
        self.byte_count += psutil.Process().io_counters().write_chars - start_bytes


def main(
    directory: Path, enrolled: int, round_size: int, retention_days: float, round_counts: list[int]
) -> None:
    job = JobConfig(coordinator=CoordinatorConfig(target_round_size=round_size))
    layout = create_cluster(directory / "cluster", job, plan_addresses())
    config = load_replica_config(layout.get_replica_config_path("replica-0"))
    archive, key = Archive(config.initial_archive_path), load_server_private_key(config)
    archive.connection.execute("PRAGMA synchronous = OFF")
    [repository] = open_repositories(list_repository_links(archive), key)
    history, writer = RepositoryHistory(lambda: [repository]), SnapshotWriter(repository)
    rounds = RoundGenerator(archive, 0, enrolled)
    archive.connection.execute("PRAGMA cache_size = -1048576")
    archive.append_entries(rounds.create_enrolments())
    archive.connection.execute("PRAGMA cache_size = -32768")
    for round_count in round_counts:
        applying, deleting, preparing, entry_bytes = Meter(), Meter(), Meter(), 0
        while archive.state.round_index < round_count:
            entry_bytes += len(entry := rounds.create_round(is_paused=False))
            with applying.measure_step():
                archive.append_entries([entry])
            if indexes := pruning.find_expired_partitions(archive, retention_days):
                upload_log(archive, key, describe_deployment(config))
                with preparing.measure_step():
                    prepared = pruning.prepare_snapshot(archive, history, writer, indexes)
                with deleting.measure_step():
                    pruning.commit_snapshot(archive, prepared)
                    while pruning.delete_pruned_rows(archive):
                        pass
        upload_log(archive, key, describe_deployment(config))
        loading, seconds = Meter(), sorted(applying.seconds)
        with loading.measure_step(), contextlib.closing(Archive(config.initial_archive_path, True)) as reader:
            reader.find_decision(1, 2**31)
        result = {
            "round_count": round_count,
            "entry_bytes": entry_bytes // len(seconds),
            "write_amplification": (applying.byte_count + deleting.byte_count) / entry_bytes,
            "apply_seconds_median_p99_max": [seconds[int(q * (len(seconds) - 1))] for q in (0.5, 0.99, 1)],
            "snapshot_seconds": max(preparing.seconds, default=0),
            "snapshot_bytes": preparing.byte_count // max(len(preparing.seconds), 1),
            "first_lookup_seconds": loading.seconds[0],
            "archive_bytes": config.initial_archive_path.stat().st_size,
        }
        print(json.dumps(result), flush=True)
    archive.close()


if __name__ == "__main__":
    main(
        Path(sys.argv[1]),
        int(sys.argv[2]),
        int(sys.argv[3]),
        float(sys.argv[4]),
        list(map(int, sys.argv[5:])),
    )
