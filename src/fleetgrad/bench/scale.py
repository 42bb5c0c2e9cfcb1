"""A million enrolled controllers: steady load, the loss of the leader, and a reconnection storm."""

import contextlib
import math
import signal
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from fleetgrad.bench.load_study.experiment import require_committed_versions, sum_cpu_seconds
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.bench.load_study.reconnection import read_client_timings
from fleetgrad.config.scenario import Scenario, create_scenario
from fleetgrad.coordinator.entries import Round, decode_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.live import run_live_fleet
from fleetgrad.simulation.progress import Progress
from fleetgrad.simulation.workers import count_usable_cores

_SETTLING_SECONDS = 60.0
_STORM_SECONDS = 90.0
_MIN_STEADY_SECONDS = 90.0
"""Three rounds, so that the leader is killed between two of them."""
_RETRY_SECONDS = 15.0
"""Later fetches are not counted: the storm takes their agents offline before they can retry."""
_AGENTS_PER_WORKER = 8000


class _Observer:
    """Notes when the fleet started. Of a local cluster it also samples its load and kills the leader."""

    def __init__(self, cluster: LocalCluster | None, kill_seconds: float, is_failure_silent: bool) -> None:
        self.start_unix_time = 0.0
        self.max_replica_bytes = 0
        self._cpu_samples: list[tuple[float, float]] = []
        self.killed_replica: str | None = None
        self._cluster, self._kill_seconds = cluster, kill_seconds
        self._is_failure_silent = is_failure_silent

    @property
    def steady_core_count(self) -> float | None:
        """The CPU seconds per second of all replicas together, before the leader is killed."""
        if not self._cpu_samples:
            return None
        seconds, cpu_seconds = np.subtract(self._cpu_samples[-1], self._cpu_samples[0]).tolist()
        return float(cpu_seconds / seconds)

    def observe(self, progress: Progress) -> None:
        self.start_unix_time = self.start_unix_time or time.time() - progress.fleet_seconds
        if self._cluster is None:
            return
        for name in self._cluster.running_names:
            resident_bytes = sum(
                process.memory_info().rss for process in self._cluster.list_processes(name).values()
            )
            self.max_replica_bytes = max(self.max_replica_bytes, resident_bytes)
        if self.killed_replica is None and progress.fleet_seconds >= _SETTLING_SECONDS:
            self._cpu_samples.append((progress.fleet_seconds, sum(sum_cpu_seconds(self._cluster).values())))
        if self.killed_replica is None and progress.fleet_seconds >= self._kill_seconds:
            self.killed_replica = self._cluster.find_learner_leader()
            if self.killed_replica is not None and self._is_failure_silent:
                self._cluster.signal_replica(self.killed_replica, signal.SIGSTOP)
            else:
                self.kill_leader()

    def kill_leader(self) -> None:
        if self._cluster is not None and self.killed_replica in self._cluster.running_names:
            self._cluster.kill_replicas(self.killed_replica)


def _create_scale_scenario(enrolled_count: int, online_count: int, steady_seconds: float) -> Scenario:
    storm_seconds = _SETTLING_SECONDS + steady_seconds
    return create_scenario(
        {
            "hours": (storm_seconds + _STORM_SECONDS) / 3600,
            "fleet.enrolled_count": enrolled_count,
            "fleet.online_count": online_count,
            "fleet.attack": "none",
            "fleet.adversary_fraction": 0,
            "fleet.availability_model": "fleetgrad.bench.load_study.reconnection:ReplacedFleet",
            "fleet.availability_options.storm_seconds": storm_seconds,
            "fleet.link_options": "{min_delay_seconds=1e-4, max_delay_seconds=1e-4, loss_probability=0}",
        }
    )


def _summarize_clients(history_directory: Path, steady_time: float, storm_time: float) -> dict[str, Any]:
    timings = read_client_timings(history_directory)

    def is_steady(sent_time: float) -> bool:
        return steady_time <= sent_time < storm_time - _RETRY_SECONDS

    fetch_seconds = [seconds for sent_time, seconds in timings.fetches if is_steady(sent_time)]
    retried_seconds = [seconds for sent_time, seconds in timings.fetches_with_retries if is_steady(sent_time)]
    storm_agents = [
        agent for agent, sent_time in timings.first_request_times.items() if sent_time >= storm_time - 1
    ]
    served_times = [
        timings.first_policy_times[agent] for agent in storm_agents if agent in timings.first_policy_times
    ]
    return {
        "fetch_count": len(fetch_seconds),
        "fetch_median_seconds": float(np.median(fetch_seconds)),
        "fetch_p99_seconds": float(np.quantile(fetch_seconds, 0.99)),
        "unserved_fetch_count": sum(map(is_steady, timings.unserved_fetch_times)),
        "fetch_p99_seconds_with_retries": float(np.quantile(retried_seconds, 0.99, method="higher")),
        "storm_agent_count": len(storm_agents),
        "storm_unserved_count": len(storm_agents) - len(served_times),
        "storm_served_seconds": max(served_times, default=math.inf) - storm_time,
    }


def _summarize_rounds(
    client: AdminClient, first_index: int, start_time: float, end_time: float
) -> dict[str, Any]:
    entries = map(decode_entry, client.read_entries(first_index))
    timed_rounds = [(entry.unix_time, entry.body) for entry in entries if isinstance(entry.body, Round)]
    rounds = [
        (unix_time - previous_time - previous.next_close_seconds, body)
        for (previous_time, previous), (unix_time, body) in pairwise(timed_rounds)
        if start_time <= unix_time <= end_time
    ]
    require_committed_versions([body for _, body in rounds])
    return {
        "round_count": len(rounds),
        "committed_versions": sum(body.step is not None for _, body in rounds),
        "max_close_to_entry_seconds": max((delay for delay, _ in rounds), default=math.inf),
        "submissions_per_second": sum(body.row_count for _, body in rounds if body.step)
        / (end_time - start_time),
    }


def run_scale_benchmark(
    enrolled: int = 1_000_000,
    online: int = 150_000,
    steady_seconds: float = 210.0,
    replicas: int = 5,
    gateway_workers: int = 2,
    directory: Path | None = None,
    silent_failure: bool = False,
) -> dict[str, Any]:
    """Run real agents with precomputed gradients in real time, on links without delay.

    The cluster is local, unless `directory` names a running one that was created with
    `--set fleet.online_count=ONLINE` and a large enough `fleet.enrolled_count`. Killing its leader and
    measuring its memory are then up to you. With `silent_failure` the leader is frozen instead, so that
    no ICMP error tells its agents, as after a power loss.
    """
    if steady_seconds < _MIN_STEADY_SECONDS:
        raise InputError(f"steady_seconds={steady_seconds} is below the minimum of {_MIN_STEADY_SECONDS}")
    if enrolled < 2 * online:
        raise InputError(f"enrolled={enrolled} is below twice online={online}, which the storm needs")
    scenario = _create_scale_scenario(enrolled, online, steady_seconds)
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as temporary, contextlib.ExitStack() as stack:
        history_directory, cluster = Path(temporary) / "history", None
        if directory is None:
            directory = Path(temporary) / "cluster"
            cluster = LocalCluster(
                directory, scenario.job, replica_count=replicas, gateway_worker_count=gateway_workers
            )
            stack.enter_context(cluster)
        client = AdminClient(directory)
        observer = _Observer(cluster, _SETTLING_SECONDS + steady_seconds / 2, silent_failure)
        stack.callback(observer.kill_leader)
        first_index = client.get_head_index() + 1
        result = run_live_fleet(
            scenario,
            directory,
            worker_count=min(math.ceil(online / _AGENTS_PER_WORKER), count_usable_cores()),
            history_directory=history_directory,
            trainer_type=PrecomputedTrainer,
            report_progress=observer.observe,
        )
        observer.kill_leader()
        archive_paths = [config.archive_path for config in cluster.configs.values()] if cluster else []
        if violation_count := check_history([history_directory], archive_paths).violation_count:
            raise FleetgradError(f"the clients' history has violation_count={violation_count}")
        steady_time = observer.start_unix_time + _SETTLING_SECONDS
        storm_time = steady_time + steady_seconds
        storm_rounds = _summarize_rounds(client, first_index, storm_time, storm_time + _STORM_SECONDS)
        return {
            **_summarize_clients(history_directory, steady_time, storm_time),
            **_summarize_rounds(client, first_index, steady_time, storm_time),
            **{f"storm_{name}": value for name, value in storm_rounds.items()},
            "request_count": result.report.request_count,
            "mean_bytes_per_online_hour": result.report.mean_bytes_per_online_hour,
            "killed_replica": observer.killed_replica,
            "steady_core_count": observer.steady_core_count,
            "max_replica_resident_bytes": observer.max_replica_bytes or None,
        }
