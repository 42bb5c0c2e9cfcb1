"""Time a large enrolment and the revocation of an eighth of it, and what they delay.

    python -m benchmarks.bulk_writes DEVICE_COUNT [--sites aabbc] [--stops] [--generated]

The command runs at the first replica's site. Five replicas need about 20 cores. Training is paused, so that
rounds close on time without devices.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.testbed.namespaces import enter_sandbox
from benchmarks.testbed.sites import delay_packets
from fleetgrad.bench.load_study.experiment import sum_cpu_seconds
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.archive import Archive
from tests.faults.live.sandbox import Sandbox

ROUND_TRIP_SECONDS = {"ab": 0.03, "bc": 0.055, "ac": 0.08}
STOP_INTERVAL_SECONDS = 3.0
MTU = 60_000
"""A Python process delays each packet."""


def create_site_options(sites, stack):
    sandbox = Sandbox([f"replica-{index}" for index in range(len(sites))])
    hosts, prefixes = (
        list(sandbox.hosts.values()),
        {n: sandbox.build_command_prefix(n) for n in sandbox.hosts},
    )
    round_trip_seconds = {
        (hosts[i], hosts[j]): ROUND_TRIP_SECONDS["".join(sorted(sites[i] + sites[j]))]
        for i, j in itertools.combinations(range(len(sites)), 2)
        if sites[i] != sites[j]
    }
    stack.enter_context(delay_packets(round_trip_seconds))
    for prefix, device in [([], n) for n in ("sites", *prefixes)] + [
        (p, "uplink") for p in prefixes.values()
    ]:
        subprocess.run([*prefix, "ip", "link", "set", device, "mtu", str(MTU)], check=True)
    return {"hosts": hosts, "command_prefixes": prefixes}


def measure_stops(cluster, is_done):
    """Return the seconds of pauses that are sent to the last replica."""
    client, durations = (
        AdminClient(cluster.layout.directory, 60, cluster.names[-1], confirms_writes=False),
        [],
    )
    while not is_done.wait(STOP_INTERVAL_SECONDS):
        start_time = time.monotonic()
        client.pause_training("benchmark")
        durations.append(round(time.monotonic() - start_time, 2))
    return sorted(durations)


def watch_archives(cluster, is_done):
    """Return the longest lag of an archive behind another, the first revocation's time, and etcd's size."""
    archives = [Archive(config.archive_path, read_only=True) for config in cluster.configs.values()]
    start_time, first_times, result = time.monotonic(), {}, {"max_lag_seconds": 0, "max_etcd_mb": 0}
    etcd_path = cluster.configs[cluster.names[0]].etcd_path / "member" / "snap" / "db"
    while not is_done.wait(0.05):
        for archive in archives:
            archive.refresh_state()
        indexes, now = [archive.head_index for archive in archives], time.monotonic()
        first_times = {index: first_times.get(index, now) for index in range(min(indexes), max(indexes) + 1)}
        lag_seconds = round(now - first_times.get(min(indexes) + 1, now), 2)
        result["max_lag_seconds"] = max(result["max_lag_seconds"], lag_seconds)
        result["max_etcd_mb"] = max(result["max_etcd_mb"], etcd_path.stat().st_size >> 20)
        if archives[0].connection.execute("SELECT 1 FROM revocations LIMIT 1").fetchall():
            result.setdefault("first_revocation_seconds", round(now - start_time, 2))
    return result


def list_round_delays(cluster):
    paths = cluster.layout.directory.rglob("*.log")
    lines = (line for path in paths for line in path.read_text().splitlines() if "close_to_commit" in line)
    return {(fields := json.loads(line))["round_index"]: fields["close_to_commit_seconds"] for line in lines}


def time_command(cluster, prefix, command, sends_stops):
    arguments = [*prefix, sys.executable, "-m", "fleetgrad", *command.split(), "--json"]
    earlier_seconds, earlier_rounds, is_done = (
        sum_cpu_seconds(cluster),
        list_round_delays(cluster),
        threading.Event(),
    )
    with ThreadPoolExecutor(2) as executor:
        archives = executor.submit(watch_archives, cluster, is_done)
        stops = executor.submit(measure_stops, cluster, is_done) if sends_stops else None
        start_time = time.monotonic()
        try:
            output = subprocess.check_output([*arguments, "--directory", cluster.layout.directory])
        finally:
            is_done.set()
        row = {"command": command[:13], "seconds": round(time.monotonic() - start_time, 1)}
    row |= archives.result() | {"stop_seconds": stops and stops.result()}
    delays = [seconds for index, seconds in list_round_delays(cluster).items() if index not in earlier_rounds]
    row["max_round_seconds"] = max(delays, default=None)
    row["cpu_seconds"] = {
        name: round(s - earlier_seconds[name]) for name, s in sum_cpu_seconds(cluster).items()
    }
    print(json.dumps(row), flush=True)
    return json.loads(output)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device_count", type=int)
    parser.add_argument("--sites", help="a, b or c for each replica. The default is three without delay")
    parser.add_argument("--stops", action="store_true", help="pause training on the last replica meanwhile")
    parser.add_argument("--generated", action="store_true", help="enrol with `bench scale --enrol-only`")
    arguments = parser.parse_args()
    count = arguments.device_count
    if arguments.sites:
        enter_sandbox()
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as stack:
        options = create_site_options(arguments.sites, stack) if arguments.sites else {}
        prefix, path = (
            options.get("command_prefixes", {}).get("replica-0", []),
            Path(temporary) / "devices.csv",
        )
        job = JobConfig(coordinator=CoordinatorConfig(round_seconds=10))
        cluster = stack.enter_context(LocalCluster(Path(temporary) / "cluster", job, **options))
        AdminClient(cluster.layout.directory).pause_training("benchmark")
        if arguments.generated:
            command = f"bench scale --enrol-only --enrolled {count} --online 1000"
            print(time_command(cluster, prefix, command, arguments.stops))
            revoked_count = len(range(4, count + 1, 8))
        else:
            with path.open("w") as file:
                file.write("name,public_key,region,firmware,site\n")
                for i in range(count):
                    file.write(f"murrow-{i:07},{os.urandom(32).hex()},r{i % 8},2.{i % 5},site-{i % 1000}\n")
            assert (
                time_command(cluster, prefix, f"agents enrol {path}", arguments.stops)["added_count"] == count
            )
            revoked_count = len(range(3, count, 8))
        client = AdminClient(cluster.layout.directory, 600)
        client.summarize_rollout()  # waits for the device table
        report = time_command(cluster, prefix, "agents revoke --label region=r3", arguments.stops)
        with contextlib.closing(
            Archive(cluster.configs["replica-0"].archive_path, read_only=True)
        ) as archive:
            assert archive.agents.count_agents() == (count, revoked_count) == (count, report["revoked_count"])


if __name__ == "__main__":
    main()
