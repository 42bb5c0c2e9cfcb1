"""Time `cluster add` and `cluster remove` on one machine, and the longest gap between rounds meanwhile.

python -m benchmarks.resizing DEVICE_COUNT
"""

import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleetgrad.bench.controllers.fleet import create_small_fleet_config
from fleetgrad.config.replica import ReplicaPhase
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment import membership
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient

_TIMEOUT_SECONDS = 600.0
_ROUND_SECONDS = 0.25


def measure_change(admin: AdminClient, name: str, change: Callable[[], object]) -> None:
    start_time = round_time = time.monotonic()
    head_index, max_gap_seconds, seconds = admin.get_head_index(), 0.0, 0.0
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(change)
        while not seconds or time.monotonic() < start_time + seconds + 5:
            time.sleep(0.05)
            index, now = admin.get_head_index(), time.monotonic()
            max_gap_seconds = max(max_gap_seconds, now - round_time)
            head_index, round_time = index, now if index > head_index else round_time
            seconds = seconds or result.done() * (now - start_time)
        result.result()
    print(
        json.dumps(
            {"change": name, "seconds": round(seconds, 1), "max_gap_seconds": round(max_gap_seconds, 1)}
        )
    )


def main(device_count: int) -> None:
    job = JobConfig(coordinator=create_small_fleet_config(round_seconds=_ROUND_SECONDS))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", job) as cluster,
    ):
        admin = AdminClient(cluster.layout.directory)
        admin.enrol_devices(Device(f"device-{index}", os.urandom(32)) for index in range(device_count))
        cluster.wait_until_ready()

        def add_replica() -> None:
            name = membership.add_replica(cluster.layout).name
            cluster.reload_configs()
            cluster.start_replica(name)
            membership.wait_for_phase(cluster.layout, [name], ReplicaPhase.ACTIVE, _TIMEOUT_SECONDS)

        def remove_leader() -> None:
            membership.remove_replicas(cluster.layout, [cluster.find_etcd_leader()], _TIMEOUT_SECONDS)

        for change in (add_replica, add_replica, remove_leader, remove_leader):
            measure_change(admin, change.__name__, change)


if __name__ == "__main__":
    main(int(sys.argv[1]))
