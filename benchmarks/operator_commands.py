"""Wall seconds of the operator commands: on a new cluster, a million devices, and a week of history.

    taskset -c 0-3 .venv/bin/python benchmarks/operator_commands.py

Each line of output is one command. Each result is checked against the input.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.server.cluster.addresses import plan_addresses
from fleetgrad.server.cluster.creation import create_cluster
from fleetgrad.storage.archive import Archive

DEVICE_COUNT = 1_000_000
GENERATED_KEY_COUNT = 20_000
DAY_VERSION_COUNT = 2880
WEEK_VERSION_COUNT = 7 * DAY_VERSION_COUNT
REGIONS = ("north", "south", "east")


def time_command(case, command):
    """Run `fleetgrad COMMAND` on ./fleetgrad-cluster, print its time, and return its result."""
    start_time = time.monotonic()
    output = subprocess.check_output([sys.executable, "-m", "fleetgrad", *command.split(), "--json"])
    seconds = round(time.monotonic() - start_time, 2)
    print(json.dumps({"case": case, "command": command, "seconds": seconds}), flush=True)
    return json.loads(output)


@contextlib.contextmanager
def run_cluster(case):
    time_command(case, "cluster up")
    try:
        yield
    finally:
        time_command(case, "cluster down")


def time_new_cluster(case):
    Path("devices.csv").write_text("name\n" + "".join(f"d{i}\n" for i in range(GENERATED_KEY_COUNT)))
    with run_cluster(case):
        for command in ("cluster status", "versions verify", "backup create backup"):
            time_command(case, command)
        report = time_command(case, "agents enrol devices.csv --output-directory provisioning")
        assert report["provisioned_count"] == GENERATED_KEY_COUNT
        time_command(case, "cluster rotate-certificates")


def time_large_fleet(case):
    with Path("devices.csv").open("w") as file:
        file.write("name,public_key,region,firmware,site\n")
        for i in range(DEVICE_COUNT):
            file.write(f"murrow-{i:07},{os.urandom(32).hex()},{REGIONS[i % 3]},2.{i % 5},site-{i % 1000}\n")
    with run_cluster(case):
        assert time_command(case, "agents enrol devices.csv")["added_count"] == DEVICE_COUNT
        assert time_command(f"{case}, again", "agents enrol devices.csv")["unchanged_count"] == DEVICE_COUNT
        for command in ("cluster status", "agents show murrow-0500000", "training audit"):
            time_command(case, command)
        assert len(time_command(case, "agents list --label region=south")) == 100
        assert time_command(case, "agents list --label region=west") == []
        time_command(case, "backup create backup")
        report = time_command(case, "agents revoke --label region=north")
        assert report["revoked_count"] == len(range(0, DEVICE_COUNT, 3))
    with run_cluster(f"{case}, restart"):
        assert time_command(f"{case}, restart", "agents show murrow-0000003")["is_revoked"]


def time_long_history(case):
    path = Path("archive.sqlite")
    with contextlib.closing(Archive(path)) as archive:
        archive.append_entries([create_genesis_entry(JobConfig())])
        rounds = RoundGenerator(archive.state, seed=0)
        archive.append_entries(rounds.create_enrolments())
        while rounds.state.version < WEEK_VERSION_COUNT:
            archive.append_entries([rounds.create_round(is_paused=False) for _ in range(DAY_VERSION_COUNT)])
    create_cluster(Path("fleetgrad-cluster"), path, plan_addresses(None, None, None, None))
    with run_cluster(case):
        for command in (
            "versions list",
            "versions show 10000",
            "agents outcomes building-7",
            "policy export policy.safetensors",
            "policy evaluate --no-bound",
            "versions verify",
        ):
            time_command(case, command)
        report = time_command(case, "backup create backup")
        assert report["version"] == WEEK_VERSION_COUNT
        print(json.dumps({"case": case, "archive_bytes": report["size_bytes"]}))
        time_command(case, "training rollback 10000")
        assert time_command(f"{case}, again", "backup create backup")["version"] == WEEK_VERSION_COUNT + 1
    report = time_command(case, "backup restore backup --directory restored")
    assert report["backup_version"] == WEEK_VERSION_COUNT + 1


def main():
    cases = {"new": time_new_cluster, "million devices": time_large_fleet, "week": time_long_history}
    os.environ.pop("FLEETGRAD_CLUSTER", None)
    for case, time_case in cases.items():
        with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory, contextlib.chdir(directory):
            time_case(case)


if __name__ == "__main__":
    main()
