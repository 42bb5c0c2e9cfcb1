"""`bench round` with delays between the replicas, and the phases of its last rounds. Needs /dev/net/tun."""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
from itertools import permutations
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.testbed.namespaces import enter_sandbox
from benchmarks.testbed.sites import delay_packets
from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.connections import create_etcd_client, create_session
from tests.faults.live.sandbox import Sandbox

ROUND_TRIP_SECONDS = {"ab": 0.030, "bc": 0.055, "ac": 0.080}


def get_round_trips(hosts: dict[str, str], sites: dict[str, str]) -> dict[tuple[str, str], float]:
    return {
        (hosts[first], hosts[second]): seconds
        for first, second in permutations(sites, 2)
        if (seconds := ROUND_TRIP_SECONDS.get(sites[first] + sites[second]))
    }


async def lead_from_first_replica(configs: list[ReplicaConfig]) -> None:
    async with create_session(configs[0]) as session:
        members = [create_etcd_client(config.address, session) for config in configs]
        statuses = [await member.get_status() for member in members]
        for member, status in zip(members[1:], statuses[1:], strict=True):
            if status.leader == status.header.member_id:
                await member.transfer_leadership(statuses[0].header.member_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", default="abc", help="a letter for each replica; the first leads etcd")
    parser.add_argument("--submissions", type=int, default=3000)
    parser.add_argument("--round-seconds", type=float, default=10.0)
    parser.add_argument("--rounds", type=int, default=14, help="the leaders need 10 rounds and 45 s to move")
    parser.add_argument("--reported-rounds", type=int, default=8)
    parser.add_argument("--log-directory", help="an empty directory that keeps the replicas' logs")
    arguments = parser.parse_args()
    enter_sandbox()
    os.environ.update(FLEETGRAD_TIMELINE="1", OPENBLAS_NUM_THREADS="1")
    sites = {f"replica-{index}": site for index, site in enumerate(arguments.sites)}
    sandbox = Sandbox(list(sites))

    from fleetgrad.bench.load_study import experiment
    from fleetgrad.deployment.local import LocalCluster

    class DistantCluster(LocalCluster):
        def __init__(self, *positional: Any, **keywords: Any) -> None:
            prefixes = {name: sandbox.build_command_prefix(name) for name in sites}
            keywords |= {"hosts": list(sandbox.hosts.values()), "command_prefixes": prefixes}
            super().__init__(*positional, **keywords)

        def __enter__(self) -> Any:
            super().__enter__()
            asyncio.run(lead_from_first_replica(list(self.configs.values())))
            return self

        def __exit__(self, *exception: object) -> None:
            for name, path in self.config_paths.items():
                shutil.copy(path.with_name("replica.log"), Path(log_directory, name))
            super().__exit__(*exception)

    vars(experiment)["LocalCluster"] = DistantCluster
    with (
        delay_packets(get_round_trips(sandbox.hosts, sites)),
        tempfile.TemporaryDirectory() as temporary_directory,
    ):
        log_directory = arguments.log_directory or temporary_directory
        measurement = experiment.measure_load(
            experiment.create_load_scenario(arguments.submissions, 1, arguments.round_seconds),
            arguments.submissions / arguments.round_seconds,
            arguments.rounds,
            replica_count=len(sites),
            gateway_worker_count=1,
            core_count=len(os.sched_getaffinity(0)),
            shares_cores=True,
            allows_pauses=True,
        )
        log_paths = sorted(Path(log_directory).iterdir())
        for line in (line for path in log_paths for line in path.read_text().splitlines()):
            if line.startswith('{"time"') and ("active learner" in line or "leadership" in line):
                print(*map(json.loads(line).get, ("time", "replica", "message")))
        print(
            "Paused:",
            {i.body.round_index: i.body.pause_reason for i in measurement.rounds if not i.body.step},
        )
        indexes = [item.body.round_index for item in measurement.rounds[-arguments.reported_rounds :]]
        script = Path(__file__).parents[1] / "benchmarks" / "round_timeline.py"
        options = [f"--first-round={indexes[0]}", f"--last-round={indexes[-1]}"]
        subprocess.run([sys.executable, script, *log_paths, *options], check=True)


if __name__ == "__main__":
    main()
