"""Wall seconds of the operator commands: on a new cluster, a million devices, and a week of history.

    taskset -c 0-3 .venv/bin/python benchmarks/operator_commands.py [CASE]...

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

from fleetgrad.bench.soak_study.rounds import ENROLLED_COUNT, RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.storage.archive import Archive

DEVICE_COUNT = 1_000_000
GENERATED_KEY_COUNT = 20_000
QUARANTINED_COUNT = 4000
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


def create_history(job, enrolled_count, version_count):
    path = Path("archive.sqlite")
    with contextlib.closing(Archive(path)) as archive:
        archive.append_entries([create_genesis_entry(job)])
        rounds = RoundGenerator(archive, seed=0, enrolled_count=enrolled_count)
        archive.append_entries(rounds.create_enrolments())
        while round_count := min(version_count - rounds.state.version, DAY_VERSION_COUNT):
            archive.append_entries([rounds.create_round(is_paused=False) for _ in range(round_count)])
    create_cluster(Path("fleetgrad-cluster"), path, plan_addresses(None, None, None, None))


def time_diagnosis(case):
    assert len(time_command(case, "agents suspects --limit 100")["agents"]) == 100
    Path("suspects.csv").write_text("name\n" + "".join(f"building-{i}\n" for i in range(QUARANTINED_COUNT)))
    assert (
        time_command(case, "agents quarantine --file suspects.csv")["quarantined_count"] == QUARANTINED_COUNT
    )
    assert time_command(case, "agents release --file suspects.csv")["released_count"] == QUARANTINED_COUNT


def time_large_active_fleet(case):
    create_history(JobConfig(coordinator=CoordinatorConfig(target_round_size=3125)), DEVICE_COUNT, 640)
    with run_cluster(case):
        time_diagnosis(case)
        assert time_command(case, "agents revoke building-7")["revoked_count"] == 1


def time_long_history(case):
    create_history(JobConfig(), ENROLLED_COUNT, WEEK_VERSION_COUNT)
    with run_cluster(case):
        time_diagnosis(case)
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
    report = time_command(case, "backup restore backup --take-over --directory restored")
    assert report["backup_version"] == WEEK_VERSION_COUNT + 1


def main():
    cases = {
        "new": time_new_cluster,
        "million devices": time_large_fleet,
        "million active devices": time_large_active_fleet,
        "week": time_long_history,
    }
    os.environ.pop("FLEETGRAD_CLUSTER", None)
    for case in sys.argv[1:] or cases:
        with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory, contextlib.chdir(directory):
            cases[case](case)


if __name__ == "__main__":
    main()
