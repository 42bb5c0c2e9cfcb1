"""The figures of a run's final policy that need more episodes than its learning curve has."""

import msgspec
import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.reports.buildings import ControllerTrace
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.simulation.progress import RunResult

SEASONS = ("heating", "cooling")
_EPISODE_COUNT_FACTOR = 8
"""Times `evaluation.episode_count`. By default, the rarest building type then has about 400 episodes."""
_MAX_EPISODE_COUNT = 64_000
"""Bounds the memory of the traces."""


class FinalPolicy(msgspec.Struct):
    episode_count: int
    group_gains: dict[str, float]
    """Each group's mean return minus the thermostat's."""
    event_load_ratios: dict[str, float]
    """The energy used during events over the thermostat's, for "all" days and each season that has events."""


def _evaluate_buildings(
    task: BuildingTask, result: RunResult, indexes: IntArray
) -> tuple[FloatArray, dict[str, float]]:
    """Return each episode's gain, and `FinalPolicy.event_load_ratios`."""
    problem = task.create_problem("evaluation", indexes, indexes)
    controllers = create_controllers(task, result.spec, result.final_parameters)
    policy, thermostat = (
        ControllerTrace(problem, controllers[name](problem)) for name in ("policy", "thermostat")
    )
    is_event, signs = problem.days.events.is_active, problem.days.load_signs
    masks = {"all": is_event, "heating": is_event & (signs < 0), "cooling": is_event & (signs > 0)}
    return policy.returns - thermostat.returns, {
        season: float(policy.power[mask].sum() / thermostat.power[mask].sum())
        for season, mask in masks.items()
        if thermostat.power[mask].any()
    }


def evaluate_final_policy(result: RunResult) -> FinalPolicy:
    episode_count = min(_EPISODE_COUNT_FACTOR * result.report.evaluation_episode_count, _MAX_EPISODE_COUNT)
    task, indexes = result.task, np.arange(episode_count)
    event_load_ratios: dict[str, float] = {}
    if isinstance(task, BuildingTask):
        gains, event_load_ratios = _evaluate_buildings(task, result, indexes)
    else:
        gains = evaluate_returns(result.spec, result.final_parameters, task, indexes, indexes)
        gains -= task.compute_baseline_returns(indexes, indexes)["thermostat"]
    labels = np.array(task.get_member_labels("evaluation", indexes))
    group_gains = {label: float(gains[labels == label].mean()) for label in np.unique(labels).tolist()}
    return FinalPolicy(len(indexes), group_gains, event_load_ratios)
