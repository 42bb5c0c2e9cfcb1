"""Real agents beside the generated devices. They record a history for the checker."""

import ctypes
from pathlib import Path

from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.config.scenario import Scenario
from fleetgrad.simulation.live import run_live_fleet
from fleetgrad.simulation.progress import Progress
from fleetgrad.simulation.report import Report

_AGENTS_PER_WORKER = 8000


class RecordingAgents:
    """The object of a worker process, so that waiting for the cluster does not delay the generator."""

    def __init__(self, has_started: ctypes.c_bool, must_end: ctypes.c_bool) -> None:
        self._has_started, self._must_end = has_started, must_end

    def _observe_progress(self, _: Progress) -> bool:
        self._has_started.value = True
        return self._must_end.value

    def run_agents(
        self, scenario: Scenario, directory: Path, history_directory: Path, shard_index: int, shard_count: int
    ) -> Report:
        return run_live_fleet(
            scenario,
            directory,
            worker_count=1 + scenario.fleet.online_count // (shard_count * _AGENTS_PER_WORKER),
            machine_index=shard_index,
            machine_count=shard_count,
            history_directory=history_directory,
            is_whole_fleet=False,
            trainer_type=PrecomputedTrainer,
            report_progress=self._observe_progress,
        ).report
