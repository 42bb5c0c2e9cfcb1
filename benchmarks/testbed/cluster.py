"""A local cluster under recorded load: a real simulated fleet, hostile clients and probes."""

import contextlib
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec
import psutil

from benchmarks.testbed.clients import ClientGroup
from fleetgrad.bench.controllers.fleet import enrol_identities
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.scenario import EvaluationConfig, FleetConfig, JobConfig, Scenario
from fleetgrad.coordinator.state import State
from fleetgrad.deployment.launcher import wait_for_exit
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.protocol.messages import Reply
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.history.findings import CheckReport
from fleetgrad.storage.archive import Archive

PROGRESS_TIMEOUT_SECONDS = 60.0
_START_TIMEOUT_SECONDS = 300.0
_PROBE_CLIENT_COUNT = 16
_PROBE_TIMEOUT_SECONDS = 0.5


class LivenessError(FleetgradError):
    """The cluster did not do in time what it promises to do."""


def wait_until(
    condition: Callable[[], object], expectation: str, timeout_seconds: float = PROGRESS_TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise LivenessError(f"expected {expectation} within timeout_seconds={timeout_seconds}")
        time.sleep(0.02)


def create_load_scenario(agent_count: int, seed: int) -> Scenario:
    """Return a small network with 2-second rounds, so that the CPU time goes to the protocol."""
    return Scenario(
        seed=seed,
        hours=100,
        policy=PolicyConfig(hidden_sizes=(16, 16), block_count=8),
        learning=LearningConfig(episodes_per_gradient=2),
        coordinator=CoordinatorConfig(
            time_scale=15,
            max_version_lag=20,
            rotation_versions=40,
            target_round_size=375,
            min_window_rounds=2,
            min_active_agents=agent_count,
            min_accepted_count=8,
        ),
        fleet=FleetConfig(
            enrolled_count=agent_count * 4 // 3,
            online_count=agent_count,
            adversary_fraction=0.1,  # the hostile clients add as many again
            attack="sign_flip",
        ),
        evaluation=EvaluationConfig(episode_count=1, interval_rounds=1_000_000),
    )


def encode_scenario(scenario: JobConfig) -> bytes:
    """TOML has no null, so unset fields are left out."""
    table = json.loads(
        msgspec.json.encode(scenario), object_hook=lambda t: {k: v for k, v in t.items() if v is not None}
    )
    if not scenario.learning.episodes_per_gradient:
        del table["learning"]["episodes_per_gradient"]
    return msgspec.toml.encode(table)


class Testbed:
    __test__ = False  # for pytest, which collects classes by this prefix

    def __init__(self, cluster: LocalCluster, directory: Path, probes: ClientGroup) -> None:
        self.cluster = cluster
        self.directory = directory
        self.history_directory = directory / "history"
        self.probes = probes
        self.served_version = 0

    def _probe_replicas(self, names: Sequence[str]) -> int:
        for name in names:
            reply = self.probes.request_head(self.cluster.names.index(name), _PROBE_TIMEOUT_SECONDS)
            if isinstance(reply, Reply) and reply.part is not None:
                self.served_version = max(self.served_version, reply.part.target_version)
                return reply.part.target_version
        return -1

    def wait_for_new_version(
        self, names: Sequence[str], timeout_seconds: float = PROGRESS_TIMEOUT_SECONDS
    ) -> None:
        """Wait until each of `names` serves a version that was committed after this call."""
        wait_until(lambda: self._probe_replicas(names) >= 0, f"a policy from one of {names}", timeout_seconds)
        first_version = self.served_version
        for name in names:
            wait_until(
                lambda name=name: self._probe_replicas([name]) > first_version,  # type: ignore[misc]
                f"{name} to serve a version after version={first_version}",
                timeout_seconds,
            )

    def open_archive(self, name: str) -> contextlib.closing[Archive]:
        return closing(Archive(self.cluster.configs[name].archive_path, read_only=True))

    def read_state(self, name: str) -> State:
        with self.open_archive(name) as archive:
            return archive.state

    @contextlib.contextmanager
    def run_fleet(self, scenario: Scenario, worker_count: int) -> Iterator[None]:
        """Run `fleetgrad fleet`. Enter once it has produced a version."""
        scenario_path, log_path = self.directory / "scenario.toml", self.directory / "fleet.log"
        scenario_path.write_bytes(encode_scenario(scenario))
        command = [sys.executable, "-m", "fleetgrad", "fleet", str(scenario_path), "--json"]
        command += ["--directory", str(self.cluster.layout.directory), "--workers", str(worker_count)]
        command += ["--history", str(self.history_directory), "--allow-real-devices"]
        with log_path.open("wb") as log_file:
            fleet = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, preexec_fn=create_parent_death_hook()
            )
        try:
            wait_until(
                lambda: fleet.poll() is not None or self.read_state(self.cluster.names[0]).version > 0,
                "the first version",
                _START_TIMEOUT_SECONDS,
            )
            if fleet.poll() is None:
                yield
            if fleet.poll() is not None:
                raise FleetgradError(f"the fleet exited early: {log_path.read_text()[-2000:]}")
        finally:
            # The workers notice that their parent is gone, and close their histories.
            workers = psutil.Process(fleet.pid).children() if fleet.poll() is None else []
            fleet.kill()
            fleet.wait()
            wait_for_exit(workers, PROGRESS_TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def run_hostile_clients(self, name: str, client_count: int, requests_per_second: float) -> Iterator[None]:
        identities = enrol_identities(self.cluster.layout.directory, name, client_count)
        stop_requested = threading.Event()
        with (
            ClientGroup(identities, self.history_directory / f"{name}.jsonl") as clients,
            ThreadPoolExecutor(1) as executor,
        ):
            load = executor.submit(clients.send_load, requests_per_second, stop_requested.is_set)
            try:
                yield
            finally:
                stop_requested.set()
                load.result()

    def check_history(self) -> CheckReport:
        """Check the history against the running replicas' archives. All load must have ended."""
        head_index = AdminClient(self.cluster.layout.directory).get_head_index()
        names = self.cluster.running_names
        wait_until(
            lambda: all(self.read_state(name).head_index >= head_index for name in names),
            f"every archive to reach index={head_index}",
        )
        archive_paths = [self.cluster.configs[name].archive_path for name in names]
        return check_history([self.history_directory], archive_paths)


@contextlib.contextmanager
def open_testbed(cluster: LocalCluster, directory: Path) -> Iterator[Testbed]:
    """Start `cluster`. Histories and the fleet's log go to `directory`."""
    with cluster:
        identities = enrol_identities(cluster.layout.directory, "probe", _PROBE_CLIENT_COUNT)
        with ClientGroup(identities, directory / "history" / "probe.jsonl") as probes:
            yield Testbed(cluster, directory, probes)
