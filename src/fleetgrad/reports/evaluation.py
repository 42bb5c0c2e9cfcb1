"""Compares a policy with the task's baselines on the same held-out episodes."""

from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.buildings.bound import solve_optimal_schedule
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.policy.network import select_actions
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.reports.buildings import DayRecord, EventProfile, compare_records, compute_event_profile
from fleetgrad.reports.statistics import Comparison, compare_controllers

MIN_EPISODE_COUNT = 10
MAX_EPISODE_COUNT = 100_000


@dataclass(frozen=True)
class PolicyReport:
    """Controllers are `policy`, `thermostat` and, for buildings, `precooling` and `perfect_foresight`."""

    metrics: dict[str, Comparison]
    """Always has `return`. Buildings add the metrics of `compare_records`."""
    returns_by_group: dict[str, Comparison]
    event_profiles: dict[str, EventProfile] = field(default_factory=dict)


def _compare_groups(task: Task, indexes: IntArray, returns: dict[str, FloatArray]) -> dict[str, Comparison]:
    labels = np.array(task.get_member_labels("evaluation", indexes))
    return {
        label: compare_controllers({name: values[labels == label] for name, values in returns.items()})
        for label in sorted(set(labels.tolist()))
    }


def _evaluate_buildings(
    task: BuildingTask, spec: PolicySpec, parameters: FloatArray, indexes: IntArray, include_bound: bool
) -> PolicyReport:
    episodes = task.start_episodes("evaluation", indexes, indexes)
    for _ in range(task.horizon):
        episodes.step(select_actions(spec, parameters, episodes.get_observations()))
    problem = episodes.problem
    transitions = {"policy": episodes.transitions}
    for name, actions in task.plan_baseline_actions(problem.days).items():
        transitions[name] = problem.run_schedule(actions)
    returns = {name: np.sum([step.reward for step in steps], axis=0) for name, steps in transitions.items()}
    if include_bound:
        returns["perfect_foresight"], actions = solve_optimal_schedule(problem)
        transitions["perfect_foresight"] = problem.run_schedule(actions)
    records = {name: DayRecord(problem, steps) for name, steps in transitions.items()}
    profiles = {name: compute_event_profile(problem, record) for name, record in records.items()}
    return PolicyReport(
        {"return": compare_controllers(returns), **compare_records(problem, records)},
        _compare_groups(task, indexes, returns),
        profiles if problem.days.events.is_active.any() else {},
    )


def evaluate_policy(
    task: Task,
    spec: PolicySpec,
    parameters: FloatArray,
    episode_count: int = 2000,
    include_bound: bool = True,
) -> PolicyReport:
    """Run the deterministic policy for one episode on each of `episode_count` held-out members.

    `include_bound` adds the perfect-foresight bound of the building task, at about 5 ms per episode.
    """
    if not MIN_EPISODE_COUNT <= episode_count <= MAX_EPISODE_COUNT:
        raise InputError(
            f"episode_count={episode_count}; expected {MIN_EPISODE_COUNT} to {MAX_EPISODE_COUNT}"
        )
    indexes = np.arange(episode_count)
    if isinstance(task, BuildingTask):
        return _evaluate_buildings(task, spec, parameters, indexes, include_bound)
    returns = {
        "policy": evaluate_returns(spec, parameters, task, indexes, indexes),
        **task.compute_baseline_returns(indexes, indexes),
    }
    return PolicyReport({"return": compare_controllers(returns)}, _compare_groups(task, indexes, returns))


def _format_comparisons(heading: str, comparisons: dict[str, Comparison]) -> list[dict[str, str]]:
    rows = []
    for name, comparison in comparisons.items():
        change = comparison.differences["policy"]
        interval = f"{change.low:+.2f}, {change.high:+.2f}"
        rows.append(
            {
                heading: name,
                **{controller: f"{value.value:.2f}" for controller, value in comparison.estimates.items()},
                "change (95% CI)": f"{change.value:+.2f} ({interval})",
            }
        )
    return rows


def format_report(report: PolicyReport) -> dict[str, list[dict[str, str]]]:
    """Return the report as tables of text, by title."""
    tables = {"Per episode; change is policy minus thermostat": _format_comparisons("metric", report.metrics)}
    if len(report.returns_by_group) > 1:
        tables["Return by group"] = _format_comparisons("group", report.returns_by_group)
    return tables
