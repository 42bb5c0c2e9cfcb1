"""Real runtimes, sockets and files against a live cluster with short rounds."""

import contextlib
import functools
import logging
import random
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import pytest

from benchmarks.testbed.relay import DelayRelay
from fleetgrad.agent.identity import write_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.bench.controllers.fleet import SmallFleet, create_small_fleet_config
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import RefusalReason
from tests.cluster import harness as cluster_harness

pytestmark = [pytest.mark.cluster, pytest.mark.slow]

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "controller" / "run_controller.py"
JOB = JobConfig(
    policy=PolicyConfig(hidden_sizes=(8,), block_count=32),
    learning=LearningConfig(algorithm="unfiltered", episodes_per_gradient=4),
    coordinator=create_small_fleet_config(round_seconds=0.5, min_window_rounds=2),
)
OPTIONS = {"compute_seconds": 0.05, "byte_budget": 240 * 300_000}
"""Windows are 240 times as frequent as by default."""


class FirstChoiceRandom(random.Random):
    """Makes an agent start at its first replica."""

    def randrange(self, start, stop=None):
        return 0 if stop is None else start


wait_until = functools.partial(cluster_harness.wait_until, timeout_seconds=120)


def wait_for_applied(log, added_count):
    expected_count = len(log.list_applied()) + added_count
    wait_until(lambda: len(log.list_applied()) >= expected_count)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("live") / "cluster", JOB) as cluster:
        yield cluster


@pytest.fixture
def fleet(cluster, tmp_path):
    fleet = SmallFleet(cluster.layout.directory, tmp_path)
    yield fleet
    fleet.verify_logs()


def test_agent_behind_a_delaying_and_lossy_relay_has_gradients_applied(fleet):
    with DelayRelay(fleet.replicas[0].udp_port, delay_seconds=0.7, loss_probability=0.1, seed=0) as relay:
        identity = fleet.enrol_identity("slow", (replace(fleet.replicas[0], udp_port=relay.port),))
        with fleet.create_runtime(identity, **OPTIONS):
            wait_for_applied(fleet.logs["slow"], 2)
    assert min(fleet.logs["slow"].round_trips.values()) >= 1.4


def test_incompatible_firmware_is_reported(fleet, tmp_path, caplog):
    identity = fleet.enrol_identity("incompatible")
    identity = replace(identity, spec=replace(identity.spec, hidden_sizes=(9,)))
    with (
        caplog.at_level(logging.ERROR),
        AgentRuntime(identity, tmp_path, BlockBasis(identity.spec)) as runtime,
    ):
        wait_until(lambda: "refused as INCOMPATIBLE: the firmware" in caplog.text)
        assert (runtime.refusal_reason, runtime.policy) == (RefusalReason.INCOMPATIBLE, None)


def test_device_with_a_full_disk_obeys_a_stop_also_after_a_restart(fleet, tmp_path):
    identity = fleet.enrol_identity("full")
    create_runtime = functools.partial(AgentRuntime, identity, tmp_path, BlockBasis(identity.spec), **OPTIONS)
    fleet.client.set_rollout(1)
    with create_runtime() as runtime:
        wait_until(lambda: runtime.policy and runtime.policy.may_act)
    links = [tmp_path / f".{name}.tmp" for name in ("session", "policy", "lease")]
    with create_runtime() as runtime:
        assert runtime.policy.may_act
    for link in links:
        link.symlink_to("/dev/full")
    with create_runtime() as runtime:
        wait_until(lambda: runtime.policy.may_act)
        fleet.client.set_rollout(0)
        wait_until(lambda: not runtime.policy.may_act)
    for link in links:
        link.unlink()
    with create_runtime() as runtime:
        assert not runtime.policy.may_act


def test_example_controller_survives_sigkill_and_has_its_episodes_applied(fleet, tmp_path):
    write_identity(tmp_path / "device.json", fleet.enrol_identity("example"))
    command = [
        sys.executable,
        EXAMPLE_PATH,
        tmp_path / "device.json",
        tmp_path / "state",
        "--step-seconds=0.002",
    ]

    def count_applied():
        return sum(record.outcome == "applied" for record in fleet.client.list_outcomes("example", 1000))

    first_lines = []
    for _ in range(2):
        expected_count = count_applied() + 2
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                first_lines.append(process.stdout.readline())
                wait_until(lambda expected_count=expected_count: count_applied() >= expected_count)
            finally:
                process.kill()
    assert "version=None" in first_lines[0]
    assert "version=None" not in first_lines[1]  # the saved policy is in use from the first step


def test_both_transports_fail_over_when_their_replica_is_killed(cluster, fleet, monkeypatch):
    """It leaves the cluster with two replicas, which the other tests tolerate."""
    replicas = tuple(replace(replica, host="localhost") for replica in fleet.replicas[::-1])
    monkeypatch.setattr("fleetgrad.agent.controller.random", SimpleNamespace(Random=FirstChoiceRandom))
    with contextlib.ExitStack() as stack:
        for transport in ("udp", "http"):
            identity = fleet.enrol_identity(transport, replicas)
            stack.enter_context(fleet.create_runtime(identity, transport=transport, **OPTIONS))
        for log in fleet.logs.values():
            wait_for_applied(log, 1)
        cluster.kill_replicas(cluster.names[-1])
        kill_time = time.monotonic()
        for log in fleet.logs.values():
            wait_for_applied(log, 3)
            assert max(log.request_times[counter] for counter in log.round_trips) > kill_time
