"""How late the next version is when the leader dies, and how much the fleet's traffic rises.

Run `python -m benchmarks.failover --help` in the checkout.
"""

import asyncio
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from benchmarks.testbed.cluster import LivenessError, Testbed, open_testbed, wait_until
from fleetgrad.cli.bench import create_benchmark_application
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import EvaluationConfig, FleetConfig, Scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.connections import create_local_etcd_client, create_session
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.simulation.history.events import RequestSent
from fleetgrad.simulation.history.files import list_history_files, read_client_history
from fleetgrad.simulation.shard import format_member_name
from fleetgrad.storage.archive import Archive

_WARM_UP_VERSION_COUNT = 36
"""The first 24 rounds have shorter windows, whose traffic would inflate the baseline."""
_BASELINE_VERSION_COUNT = 8
_OBSERVED_VERSION_COUNT = 2
"""A kill loses pending submissions, which could also pause the round after the next."""
_TIMEOUT_ROUNDS = 20


class Trial(NamedTuple):
    target: str
    kill_seconds_before_close: float
    commit_delay_seconds: float
    round_delay_seconds: float
    """Until the two rounds are committed, as versions or as pauses. The fleet cannot delay that."""
    pause_reasons: list[str]


class Commit(NamedTuple):
    time: float
    """When the archive holds the round, which is when its gateway can acknowledge it."""
    pause_reason: str


def _get_close_time(archive: Archive) -> float:
    state = archive.state
    return state.round_unix_time + state.next_close_seconds / state.config.time_scale


def _observe_rounds(archive: Archive, version_count: int) -> list[Commit]:
    """Return the rounds after the archive's state, until `version_count` of them have created a version."""
    commits: list[Commit] = []
    first_round, last_version = archive.state.round_index, archive.state.version + version_count

    def has_last_version() -> bool:
        archive.refresh_state()
        rounds = archive.iterate_rounds(first_round + len(commits))
        commits.extend(Commit(time.time(), body.pause_reason) for body in rounds)
        return archive.state.version >= last_version

    timeout_seconds = _TIMEOUT_ROUNDS * version_count * get_round_wall_seconds(archive.state)
    try:
        wait_until(has_last_version, f"version={last_version}", timeout_seconds)
    except LivenessError as error:
        rounds = f"round_count={len(commits)} ended with pause_reason={archive.state.pause_reason!r}"
        raise LivenessError(f"{error}; {rounds}") from error
    return commits


def _get_max_delay(commits: list[Commit], close_time: float, round_seconds: float) -> float:
    return max(
        commit.time - (close_time + offset * round_seconds)
        for offset, commit in enumerate(commits[:_OBSERVED_VERSION_COUNT])
    )


def create_trial(
    target: str, kill_time: float, commits: list[Commit], close_time: float, round_seconds: float
) -> Trial:
    """Tell a late cluster from a fleet that sends too few gradients. Either one delays the next version."""
    return Trial(
        target,
        close_time - kill_time,
        _get_max_delay([commit for commit in commits if not commit.pause_reason], close_time, round_seconds),
        _get_max_delay(commits, close_time, round_seconds),
        [commit.pause_reason for commit in commits if commit.pause_reason],
    )


def _measure_normal_delays(archive: Archive, version_count: int) -> list[float]:
    _observe_rounds(archive, 1)
    delays = []
    for _ in range(version_count):
        close_time = _get_close_time(archive)
        delays.append(_observe_rounds(archive, 1)[-1].time - close_time)
    return delays


async def _move_etcd_leadership(cluster: LocalCluster, source_name: str, target_name: str) -> None:
    async with create_session(cluster.configs[source_name]) as session:
        source, target = (
            create_local_etcd_client(cluster.configs[n], session) for n in (source_name, target_name)
        )
        await source.transfer_leadership((await target.get_status()).header.member_id)


def _run_trial(testbed: Testbed, target: str, kill_seconds_before_close: float) -> Trial:
    """Kill the active learner, or its whole replica while that also leads etcd."""
    cluster = testbed.cluster
    leader_name = cluster.find_learner_leader()
    assert leader_name is not None
    if target == "replica":
        asyncio.run(_move_etcd_leadership(cluster, cluster.find_etcd_leader(), leader_name))
    with testbed.open_archive(next(name for name in cluster.names if name != leader_name)) as archive:
        _observe_rounds(archive, 1)
        if cluster.find_learner_leader() != leader_name:
            return _run_trial(testbed, target, kill_seconds_before_close)
        close_time = _get_close_time(archive)
        time.sleep(max(close_time - kill_seconds_before_close - time.time(), 0))
        kill_time = time.time()
        if target == "replica":
            cluster.kill_replicas(leader_name)
        else:
            cluster.signal_process(leader_name, "learner", signal.SIGKILL)
        round_seconds = get_round_wall_seconds(archive.state)
        commits = _observe_rounds(archive, _OBSERVED_VERSION_COUNT)
    if target == "replica":
        cluster.start_replica(leader_name)
    cluster.wait_until_ready()
    return create_trial(target, kill_time, commits, close_time, round_seconds)


def _read_honest_request_times(directory: Path, fleet: FleetConfig) -> np.ndarray:
    names = set(map(format_member_name, range(fleet.adversary_count, fleet.enrolled_count)))
    return np.sort(
        [
            event.time
            for path in list_history_files([directory])
            for event in read_client_history(path).events
            if isinstance(event, RequestSent) and event.agent in names
        ]
    )


def _count_per_interval(times: np.ndarray, start: float, end: float, interval_seconds: float) -> np.ndarray:
    """Return the count of `times` in each of the sliding intervals between `start` and `end`."""
    starts = np.arange(start, end - interval_seconds, interval_seconds / 20)
    return np.searchsorted(times, starts + interval_seconds) - np.searchsorted(times, starts)


def run_failover_benchmark(
    trial_count: int = 20,
    agent_count: int = 3000,
    time_scale: float = 4.0,
    worker_count: int = 3,
    seed: int = 0,
) -> dict[str, Any]:
    """Kill the leader of a three-replica cluster under the default fleet, policy, learner and attack.

    A delay is in wall seconds from the scheduled close of a round to its version in a surviving replica's
    archive, so it includes the normal commit. Half of the kills fall anywhere in a round, and half within a
    normal commit. `time_scale` shortens the rounds and multiplies the load; it shortens no server timeout.
    A fleet that lacks CPU time makes rounds pause, which raises the commit delay but not the round delay.
    """
    if trial_count < 1 or agent_count < 100 or time_scale <= 0:
        raise InputError(
            f"expected trial_count={trial_count} >= 1, agent_count={agent_count} >= 100 "
            f"and time_scale={time_scale} > 0"
        )
    scenario = Scenario(
        seed=seed,
        hours=100,
        coordinator=CoordinatorConfig(time_scale=time_scale, min_active_agents=agent_count),
        fleet=FleetConfig(enrolled_count=agent_count * 20 // 3, online_count=agent_count),
        evaluation=EvaluationConfig(episode_count=1, interval_rounds=1_000_000),
    )
    rng, round_seconds = random.Random(seed), scenario.coordinator.round_seconds / time_scale
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory:
        cluster = LocalCluster(Path(directory) / "cluster", scenario.job)
        with open_testbed(cluster, Path(directory)) as testbed:
            with testbed.run_fleet(scenario, worker_count):
                with testbed.open_archive(cluster.names[0]) as archive:
                    _measure_normal_delays(archive, _WARM_UP_VERSION_COUNT)
                    baseline_start = time.time()
                    normal_delays = _measure_normal_delays(archive, _BASELINE_VERSION_COUNT)
                normal_delay = statistics.median(normal_delays)
                trials_start, trials = time.time(), []
                for index in range(trial_count):
                    offset = rng.uniform(-normal_delay, 0) if index % 2 else rng.uniform(0, round_seconds)
                    trials.append(_run_trial(testbed, "learner" if index % 5 == 4 else "replica", offset))
                trials_end = time.time()
            check = testbed.check_history()
        times = _read_honest_request_times(testbed.history_directory, scenario.fleet)
    if check.violation_count:
        raise FleetgradError(f"the history violates promises: {check.list_examples()}")
    normal_count = _count_per_interval(times, baseline_start, trials_start, round_seconds).mean()
    peak_count = _count_per_interval(times, trials_start, trials_end, round_seconds).max()
    delays = [trial.commit_delay_seconds for trial in trials]
    return {
        "max_commit_delay_seconds": max(delays),
        "median_commit_delay_seconds": statistics.median(delays),
        "max_round_delay_seconds": max(trial.round_delay_seconds for trial in trials),
        "paused_round_count": sum(len(trial.pause_reasons) for trial in trials),
        "normal_commit_delay_seconds": normal_delay,
        "max_normal_commit_delay_seconds": max(normal_delays),
        "normal_honest_requests_per_round": float(normal_count),
        "max_honest_traffic_ratio": float(peak_count / normal_count),
        "acknowledged_submission_count": check.acknowledged_submission_count,
        "violation_count": check.violation_count,
        "trials": [trial._asdict() for trial in trials],
    }


if __name__ == "__main__":
    create_benchmark_application(run_failover_benchmark)()
