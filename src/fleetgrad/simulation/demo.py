"""The main job on one machine: a real cluster, a fleet with adversaries, and the loss of the leader."""

import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from fleetgrad.config.scenario import Scenario, create_scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.live import run_live_fleet
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult

_KILL_FRACTION = 0.4
_RESTART_FRACTION = 0.6


@dataclass(frozen=True)
class DemoResult:
    run: RunResult
    killed_replica: str
    version_at_kill: int
    violation_count: int


def create_demo_scenario(core_count: int, training_seconds: float) -> Scenario:
    """Return the full-size policy with the largest fleet and the fastest clock that the cores can carry."""
    online_count = min(3000, 400 * core_count)
    time_scale = min(20, 3 * core_count)
    settings = {
        "hours": training_seconds * time_scale / 3600,
        "coordinator.time_scale": time_scale,
        "fleet.online_count": online_count,
        "fleet.enrolled_count": online_count * 20 // 3,
        "evaluation.episode_count": min(2000, 250 * core_count),
    }
    return create_scenario(settings)


class _LeaderFailure:
    """Kills the leading replica part-way through the run, and restarts it later."""

    def __init__(self, cluster: LocalCluster, total_seconds: float, announce: Callable[[str], None]) -> None:
        self.replica_name, self.version = "", 0
        self._cluster, self._total_seconds, self._announce = cluster, total_seconds, announce

    def inject_if_due(self, progress: Progress) -> None:
        fraction, cluster = progress.fleet_seconds / self._total_seconds, self._cluster
        if not self.replica_name and fraction >= _KILL_FRACTION:
            self.replica_name, self.version = cluster.find_learner_leader() or "", progress.version
            if self.replica_name:
                cluster.kill_replicas(self.replica_name)
                self._announce(
                    f"killed every process of the leader, {self.replica_name}, at version {self.version}"
                )
        elif (
            self.replica_name
            and fraction >= _RESTART_FRACTION
            and self.replica_name not in cluster.running_names
        ):
            cluster.start_replica(self.replica_name)
            self._announce(f"restarted {self.replica_name} at version {progress.version}")


def run_demo(
    scenario: Scenario, report_progress: ProgressCallback, announce: Callable[[str], None]
) -> DemoResult:
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory:
        history_directory = Path(directory) / "history"
        with LocalCluster(Path(directory) / "cluster", scenario.job) as cluster:
            announce(f"{len(cluster.names)} replicas are serving")
            failure = _LeaderFailure(cluster, 3600 * scenario.hours, announce)

            def handle_progress(progress: Progress) -> None:
                report_progress(progress)
                failure.inject_if_due(progress)

            result = run_live_fleet(
                scenario,
                cluster.layout.directory,
                history_directory=history_directory,
                report_progress=handle_progress,
            )
        archive_paths = [config.archive_path for config in cluster.configs.values()]
        violation_count = check_history([history_directory], archive_paths).violation_count
    return DemoResult(result, failure.replica_name, failure.version, violation_count)
