"""Lose every replica and every operator's directory under load, restore from MinIO, and train on.

`python -m tests.faults.lost_cluster DIRECTORY [KEY=VALUE ...]` runs the whole of scenarios/year.toml.
The operators use only the command line. Their record holds each command's exit status, and no reply.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.entries import Round, decode_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation import live
from tests.repository.minio import MinioServer

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "year.toml"
MAX_LOST_VERSION_COUNT = 10
TIMEOUT_SECONDS = 800


def run_process(directory, *arguments, check=True):
    command = [sys.executable, "-m", "fleetgrad", *map(str, arguments), "--directory", directory, "--json"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert not (check and process.returncode), process.stderr
    return process


def read_document(directory, *arguments):
    return json.loads(run_process(directory, *arguments).stdout)


class Operator:
    """Changes only its own devices. `allowed_values` has what each property may be after a restore."""

    def __init__(self, directory):
        self.directory = directory
        self.allowed_values = {}
        self.confirmed_reasons = []
        self.exit_codes = []

    def run_change(self, key, value, *arguments):
        process = run_process(self.directory, *arguments, check=False)
        sys.stderr.write(process.stderr)
        self.exit_codes.append(exit_code := process.returncode)
        self.allowed_values[key] = {value} | (self.allowed_values.get(key, {None}) if exit_code else set())
        if not exit_code and "--reason" in arguments:
            self.confirmed_reasons.append(arguments[-1])

    def iterate_changes(self):
        rng, names = random.Random(self.directory.name), []
        for index in itertools.count():
            names.append(name := f"{self.directory.name}-{index}")
            key, path = rng.randbytes(32).hex(), self.directory.with_suffix(".csv")
            path.write_text(f"name,public_key,site\n{name},{key},{name}\n")
            yield ("key", name), key, "agents", "enrol", path
            rotated_name, key = rng.choice(names), rng.randbytes(32).hex()
            yield ("key", rotated_name), key, "agents", "rotate-key", rotated_name, "--public-key", key
            if index % 2 == 0:
                names.remove(revoked := rng.choice(names))
                yield ("revoked", revoked), True, "agents", "revoke", revoked, "--reason", f"stolen-{name}"
            stop = ("rollout", "set", 0, "--label", f"site={name}", "--reason", f"stop-{name}")
            yield ("excluded", name), True, *stop

    def run_changes(self, is_destroyed):
        for change in itertools.takewhile(lambda _: not is_destroyed.is_set(), self.iterate_changes()):
            self.run_change(*change)


def read_values(directory):
    values = {}
    for device in read_document(directory, "agents", "list", "--limit", 10**6):
        values["key", device["name"]] = device["public_key"]
        values["revoked", device["name"]] = device["is_revoked"] or None
    for share in AdminClient(directory).get_rollout().label_shares:
        values["excluded", share.labels["site"]] = not share.fraction or None
    return values


def check_record(directory, operators):
    values = read_values(directory)
    audit = read_document(directory, "training", "audit", "--limit", 10_000)
    reasons = [entry["details"].rpartition("; ")[2] for entry in reversed(audit)]
    for operator in operators:
        assert {k: values.get(k) for k, v in operator.allowed_values.items() if values.get(k) not in v} == {}
        assert [text for text in reasons if text in operator.confirmed_reasons] == operator.confirmed_reasons
    assert AdminClient(directory).get_rollout().fraction == 0
    assert AdminClient(directory).get_job().config.coordinator.max_version_lag == 59


class ReplaceableClient:
    """The fleet's process observes training as an administrator, whose certificate a restore replaces."""

    def __init__(self, directory):
        self.connect_cluster(directory)

    def connect_cluster(self, directory):
        self._client = AdminClient(directory)

    def __getattr__(self, name):
        return getattr(self._client, name)


def list_applied_names(client, versions):
    submissions = (record for version in versions for record in client.get_version(version).submissions)
    return {record.name for record in submissions if record.outcome == "applied"}


def count_rounds(client, first_version, version_count):
    """Return how many rounds the `version_count` versions after `first_version` took."""
    first_index, last_index = (
        client.get_version(version).entry_index for version in (first_version, first_version + version_count)
    )
    entries = (decode_entry(data) for page in client.iterate_entry_pages(first_index) for data in page)
    return sum(isinstance(entry.body, Round) and first_index < entry.index <= last_index for entry in entries)


def run_lost_cluster(root, overrides, version_count, worker_count=None):
    """Train for `version_count` versions before and after the loss. Return the measurements."""
    original, restored, key_path = root / "original", root / "restored", root / "recovery.key"
    is_destroyed, is_finished = threading.Event(), threading.Event()
    with contextlib.ExitStack() as stack:
        minio = stack.enter_context(MinioServer(root / "minio"))
        stack.enter_context(
            mock.patch.dict(os.environ, minio.environment, XDG_STATE_HOME=str(root / "state"))
        )
        options = [text for override in overrides for text in ("--set", override)]
        run_process(
            original, "cluster", "init", "--scenario", SCENARIO_PATH, *options, "--repository", minio.url
        )
        (original / "authority" / "recovery.key").rename(key_path)
        cluster = stack.enter_context(LocalCluster(original))
        client = ReplaceableClient(original)
        stack.enter_context(mock.patch.object(live, "AdminClient", lambda *_, **__: client))
        executor = stack.enter_context(ThreadPoolExecutor(4))
        stack.callback(is_destroyed.set)
        stack.callback(is_finished.set)
        fleet = executor.submit(
            live.run_live_fleet,
            load_scenario(SCENARIO_PATH, ["hours=48", *overrides]),
            original,
            worker_count=worker_count,
            allows_real_devices=True,
            report_progress=lambda _: is_finished.is_set(),
        )

        def wait_for_version(min_version, is_ready=lambda: True):
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while client.list_versions(1)[0].version < min_version or not is_ready():
                assert time.monotonic() < deadline and not (fleet.done() and fleet.result())
                time.sleep(0.5)

        run_process(original, "rollout", "set", 1)
        run_process(original, "training", "configure", "max_version_lag=59")
        wait_for_version(1)
        operators = [Operator(shutil.copytree(original / "administrator", root / name)) for name in "abc"]
        operator_runs = [executor.submit(operator.run_changes, is_destroyed) for operator in operators]
        wait_for_version(version_count, lambda: all(len(operator.exit_codes) >= 4 for operator in operators))
        digests = {summary.version: summary.policy_digest for summary in client.list_versions(10_000)}
        assert not any(code for operator in operators for code in operator.exit_codes)
        is_destroyed.set()
        cluster.kill_replicas(*cluster.names)
        for directory in (original, *(operator.directory for operator in operators)):
            shutil.rmtree(directory)

        start_time = time.monotonic()
        report = read_document(
            restored, "backup", "restore", minio.url, "--recovery-key", key_path, "--take-over"
        )
        restore_seconds = time.monotonic() - start_time
        with LocalCluster(restored):
            serving_seconds = time.monotonic() - start_time
            client.connect_cluster(restored)
            for run in operator_runs:
                run.result()
            check_record(restored, operators)
            kept_digests = {s.version: s.policy_digest for s in client.list_versions(10_000, max(digests))}
            assert kept_digests.items() <= digests.items()
            assert len(digests) - len(kept_digests) <= MAX_LOST_VERSION_COUNT
            run_process(restored, "rollout", "set", 1)
            wait_for_version(report["version"] + version_count)
            is_finished.set()
            result = fleet.result().report
            later_versions = range(report["version"], report["version"] + version_count)
            common_names = list_applied_names(client, kept_digests) & list_applied_names(
                client, later_versions
            )
            assert common_names and read_document(restored, "versions", "verify")["is_valid"]
            round_counts = [count_rounds(client, 0, min(version_count, max(kept_digests)))]
            round_counts.append(count_rounds(client, report["version"], version_count))
    exit_codes = [code for operator in operators for code in operator.exit_codes]
    return {
        "confirmed_change_count": exit_codes.count(0),
        "unconfirmed_change_count": len(exit_codes) - exit_codes.count(0),
        "lost_version_count": len(digests) - len(kept_digests),
        "restore_seconds": round(restore_seconds, 1),
        "serving_seconds": round(serving_seconds, 1),
        "round_counts_after_start_and_restore": round_counts,
        "device_count_applied_before_and_after": len(common_names),
        "thermostat_return": result.thermostat_return,
        "initial_return": result.curve[0].mean_return,
        "return_before_loss": [p.mean_return for p in result.curve if p.version < report["version"]][-1],
        "final_return": result.final_return,
        "max_bytes_in_any_hour": result.max_bytes_in_any_hour,
    }


if __name__ == "__main__":
    scenario_overrides = ["coordinator.time_scale=10", *sys.argv[2:]]
    # At this speed one process cannot run 3,000 agents, whose requests then time out and multiply.
    result = run_lost_cluster(Path(sys.argv[1]).absolute(), scenario_overrides, 60, worker_count=2)
    print(json.dumps(result, indent=2))
