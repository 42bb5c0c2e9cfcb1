"""What a run tells its caller."""

from collections.abc import Callable
from dataclasses import dataclass

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.task import Task
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.simulation.report import Report


@dataclass(frozen=True)
class Progress:
    fleet_seconds: float
    version: int
    latest_return: float | None
    pause_reason: str


ProgressCallback = Callable[[Progress], bool | None]
"""Returns True to end the run early, with the result so far."""


@dataclass(frozen=True)
class RunResult:
    report: Report
    task: Task
    spec: PolicySpec
    final_parameters: FloatArray
