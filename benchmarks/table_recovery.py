"""Time the counts, label queries and stops of a live cluster while its device tables recover.

    python -m benchmarks.table_recovery DIRECTORY [READER_COUNT [REPLICA_COUNT]]

DIRECTORY is that of `experiments.device_table`. The replicas start without tables, as after a restore. Then
all are killed, and then one loses its table, as in a rejoin. From the second run on, REPLICA_COUNT can be 2.
"""

import contextlib
import json
import shutil
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

from benchmarks.administration import measure_call, run_command
from experiments.device_table import merge_reports
from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.admin_index import count_admin_entries
from fleetgrad.storage.archive import Archive

STOP_COUNT = 4


def wait_for_counts(client: AdminClient, name: str, start_time: float) -> None:
    summary = client.summarize_rollout()
    seconds = round(time.monotonic() - start_time, 2)
    counts = {"device_count": summary.device_count, "activity_counts": summary.activity_counts}
    print(json.dumps({"name": name, "seconds": seconds} | counts), flush=True)


def measure_stops(cluster: LocalCluster, name: str) -> None:
    """Time the commits in the archive: those of a running client, and then those of new commands."""
    directory = cluster.layout.directory

    def call_client(region: int) -> None:
        AdminClient(directory, 900).set_rollout(0, {"region": str(region), "model": "3"})

    def run_stop(region: int) -> None:
        run_command(directory, f"rollout set 0 --label region={region} --label model=3")

    path = cluster.configs[cluster.names[0]].archive_path
    for kind, commit_stop in (("client", call_client), ("command", run_stop)):
        with contextlib.closing(Archive(path, True)) as archive, ThreadPoolExecutor(STOP_COUNT) as executor:
            start_time, first_count, commit_seconds = time.monotonic(), count_admin_entries(archive.state), []
            futures = [executor.submit(commit_stop, 49 - index) for index in range(STOP_COUNT)]
            while wait(futures, 0.02).not_done:
                archive.refresh_state()
                new_count = count_admin_entries(archive.state) - first_count - len(commit_seconds)
                commit_seconds += [round(time.monotonic() - start_time, 2)] * new_count
        row = {"commit_seconds": commit_seconds, "exit_seconds": round(time.monotonic() - start_time, 2)}
        print(json.dumps({"name": f"{name} by {kind}"} | row), flush=True)


def read_until_stopped(directory: Path, is_stopped: threading.Event) -> None:
    client = AdminClient(directory)
    while not is_stopped.is_set():
        with contextlib.suppress(FleetgradError):
            list(client.iterate_label_spellings({"region": "none"}))
            client.summarize_rollout(0)


def add_reports(config: ReplicaConfig) -> None:
    worker_counts = {replica.name: len(replica.gateway_ports) for replica in config.replicas}
    table = DeviceTable(config.devices_path, config.cluster_id, config.name, worker_counts)
    merge_reports(table, table.permissions.log.head_index)
    table.save_checkpoint()


def measure_recovery(cluster: LocalCluster, names: list[str], reader_count: int) -> None:
    directory = cluster.layout.directory
    config, client = cluster.configs[names[0]], AdminClient(directory, timeout_seconds=900)

    def start_replicas(name: str, *started_names: str) -> float:
        start_time = time.monotonic()
        for started_name in started_names:
            cluster.start_replica(started_name)
        measure_call(f"{name}: ready", partial(cluster.wait_until_ready, timeout_seconds=900))
        return start_time

    for name in names:
        shutil.rmtree(cluster.configs[name].devices_path, ignore_errors=True)
    start_time, is_stopped = start_replicas("restore", *names), threading.Event()
    with ThreadPoolExecutor(reader_count + 1) as executor:
        for _ in range(reader_count):
            executor.submit(read_until_stopped, directory, is_stopped)
        measure_stops(cluster, "restore: stops")
        is_stopped.set()
    for name in names:
        wait_for_counts(AdminClient(directory, 900, name), f"restore: counts of {name}", start_time)

    cluster.stop_replicas(*names)
    add_reports(config)
    start_replicas("restart", *names)
    scrape = urllib.request.Request(
        f"http://{config.address.host}:{config.address.metrics_port}/metrics",
        headers={"Authorization": f"Bearer {client.get_server_key().metrics_token}"},
    )
    for name in names:
        while not sum(AdminClient(directory, 900, name).summarize_rollout().online_activity_counts.values()):
            time.sleep(1)
    time.sleep(20)
    for command in ("rollout set 0.5", "rollout set 1 --label region=7", "rollout set 0"):
        for line in (command, "rollout show", "agents suspects", "agents list --label region=none"):
            measure_call(line, partial(run_command, directory, line))
        run_command(directory, command)
        measure_call("scrape", lambda: urllib.request.urlopen(scrape).read())

    cluster.kill_replicas(*names)
    wait_for_counts(client, "crash: counts", start_replicas("crash", *names))
    measure_stops(cluster, "crash: stops")

    cluster.kill_replicas(names[0])
    shutil.rmtree(config.devices_path)
    start_time = start_replicas("rejoin", names[0])
    wait_for_counts(AdminClient(directory, 900, names[0]), "rejoin: counts", start_time)


def main(directory: Path, reader_count: int = 0, replica_count: int = 3) -> None:
    cluster = LocalCluster(directory / "cluster")
    names = cluster.names[:replica_count]
    first_path, *other_paths = (cluster.configs[name].archive_path for name in names)
    for path in other_paths:
        if path.stat().st_size < first_path.stat().st_size // 2:
            shutil.copyfile(first_path, path)
    try:
        measure_recovery(cluster, names, reader_count)
    finally:
        cluster.__exit__()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
