"""Compares a policy with the task's baselines on the same held-out episodes."""

from dataclasses import dataclass, field
from functools import partial

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.buildings.bound import solve_optimal_temperatures
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.problem import ControlProblem, Transition
from fleetgrad.estimation.trajectories import compute_deployed_returns
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, split_layers
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.reports.buildings import ControllerTrace, EventProfile, compare_records, compute_event_profile
from fleetgrad.reports.fleet_load import Controller, FleetLoad, LoadProfile, simulate_fleet_load
from fleetgrad.reports.matched_thermostat import compare_in_heat_wave, list_season_rows, match_thermostat
from fleetgrad.reports.predictive_control import compute_predictive_actions
from fleetgrad.reports.statistics import Comparison, compare_controllers

MIN_EPISODE_COUNT = 10
MAX_EPISODE_COUNT = 100_000
_EPISODES_PER_FLEET_BUILDING = 10
_FLEET_BUILDING_COUNT_RANGE = (MIN_EPISODE_COUNT, 1000)


@dataclass(frozen=True)
class PolicyReport:
    """Controllers are `policy`, `thermostat` and, for buildings, the other baselines of docs/buildings.md."""

    metrics: dict[str, Comparison]
    """Always has `return`. Buildings add the metrics of `compare_records` and `FleetLoad.compare_peaks`."""
    returns_by_group: dict[str, Comparison]
    event_profiles: dict[str, EventProfile] = field(default_factory=dict)
    metrics_by_season: dict[str, dict[str, Comparison]] = field(default_factory=dict)
    """For `cooling` and `heating` days, if there are both."""
    fleet_load_profiles: dict[str, dict[str, LoadProfile]] = field(default_factory=dict)
    """By season, then by controller."""
    exploration_metrics: dict[str, Comparison] = field(default_factory=dict)
    """Of `policy` in a building that applies the exploration noise, as it does under `Actor`."""
    matched_metrics: dict[str, dict[str, Comparison]] = field(default_factory=dict)
    """For `all` days, each season and a `heat_wave`. Here `thermostat` has the policy's discomfort."""


def _compare_groups(task: Task, indexes: IntArray, returns: dict[str, FloatArray]) -> dict[str, Comparison]:
    labels = np.array(task.get_member_labels("evaluation", indexes))
    return {
        label: compare_controllers({name: values[labels == label] for name, values in returns.items()})
        for label in sorted(set(labels.tolist()))
    }


def create_controllers(task: BuildingTask, spec: PolicySpec, parameters: FloatArray) -> dict[str, Controller]:
    def run_policy(problem: ControlProblem) -> list[Transition]:
        episodes = BuildingEpisodes(problem)
        compute_deployed_returns(spec, parameters, episodes, task.horizon)
        return episodes.transitions

    def run_baseline(name: str, problem: ControlProblem) -> list[Transition]:
        return problem.run_schedule(task.plan_baseline_actions(problem.days)[name])

    return {
        "policy": run_policy,
        **{name: partial(run_baseline, name) for name in ("thermostat", "precooling")},
    }


def _evaluate_buildings(
    task: BuildingTask,
    spec: PolicySpec,
    parameters: FloatArray,
    indexes: IntArray,
    include_bound: bool,
    include_predictive: bool,
) -> PolicyReport:
    predictive_actions = compute_predictive_actions(task, indexes) if include_predictive else None
    problem = task.create_problem("evaluation", indexes, indexes)
    controllers = create_controllers(task, spec, parameters)
    records = {name: ControllerTrace(problem, run_day(problem)) for name, run_day in controllers.items()}
    if predictive_actions is not None:
        records["predictive"] = ControllerTrace(problem, problem.run_schedule(predictive_actions))
    if include_bound and not problem.buildings.home:  # no linear program bounds equipment that cycles
        bounds, temperatures = solve_optimal_temperatures(problem)
        records["perfect_foresight"] = ControllerTrace(
            problem, problem.run_setpoints(temperatures, temperatures)
        )
        records["perfect_foresight"].returns = bounds
    exploring = BuildingEpisodes(problem)
    head, layers, rng = create_head(spec), split_layers(spec, parameters), np.random.default_rng(0)
    for _ in range(task.horizon):
        exploring.step(head.draw_samples(compute_activations(layers, exploring.get_observations())[-1], rng))
    exploring_records = {
        "policy": ControllerTrace(problem, exploring.transitions),
        "thermostat": records["thermostat"],
    }
    building_count = np.clip(len(indexes) // _EPISODES_PER_FLEET_BUILDING, *_FLEET_BUILDING_COUNT_RANGE)
    run_matched = match_thermostat(problem, records["policy"])
    fleet_load = simulate_fleet_load(task, controllers | {"matched": run_matched}, int(building_count))
    matched_records = {
        "policy": records["policy"],
        "thermostat": ControllerTrace(problem, run_matched(problem)),
    }
    matched_power = {"policy": fleet_load.power["policy"], "thermostat": fleet_load.power.pop("matched")}
    matched_load = FleetLoad(matched_power, fleet_load.is_heating)
    profiles = {name: compute_event_profile(problem, record) for name, record in records.items()}
    report = PolicyReport(
        compare_records(problem, records) | fleet_load.compare_peaks(),
        _compare_groups(task, indexes, {name: record.returns for name, record in records.items()}),
        profiles if problem.days.events.is_active.any() else {},
        exploration_metrics=compare_records(problem, exploring_records),
    )
    report.matched_metrics["all"] = compare_records(problem, matched_records) | matched_load.compare_peaks()
    for season, rows in zip(("cooling", "heating"), list_season_rows(problem), strict=True):
        is_in_season = fleet_load.is_heating == (season == "heating")
        season_load = fleet_load.select_days(is_in_season)
        if has_days := len(season_load.is_heating) > 0:
            report.fleet_load_profiles[season] = season_load.compute_profiles()
        if has_days and 0 < rows.sum() < len(rows):
            report.metrics_by_season[season] = (
                compare_records(problem, records, rows) | season_load.compare_peaks()
            )
            peaks = matched_load.select_days(is_in_season).compare_peaks()
            report.matched_metrics[season] = compare_records(problem, matched_records, rows) | peaks
    report.matched_metrics["heat_wave"] = compare_in_heat_wave(
        task, controllers["policy"], int(building_count)
    )
    return report


def evaluate_policy(
    task: Task,
    spec: PolicySpec,
    parameters: FloatArray,
    episode_count: int = 2000,
    include_bound: bool = True,
    include_predictive: bool = False,
) -> PolicyReport:
    """Run the deterministic policy for one episode on each of `episode_count` held-out members.

    `include_bound` adds the perfect-foresight bound of the building task, at about 5 ms per episode.
    `include_predictive` adds model predictive control, which solves that program 24 times per episode.
    """
    if not MIN_EPISODE_COUNT <= episode_count <= MAX_EPISODE_COUNT:
        raise InputError(
            f"episode_count={episode_count}; expected {MIN_EPISODE_COUNT} to {MAX_EPISODE_COUNT}"
        )
    indexes = np.arange(episode_count)
    if isinstance(task, BuildingTask):
        return _evaluate_buildings(task, spec, parameters, indexes, include_bound, include_predictive)
    if include_predictive:
        raise InputError("the predictive baseline needs a job with the building environment")
    returns = {
        "policy": evaluate_returns(spec, parameters, task, indexes, indexes),
        **task.compute_baseline_returns(indexes, indexes),
    }
    return PolicyReport({"return": compare_controllers(returns)}, _compare_groups(task, indexes, returns))


def _format_comparisons(heading: str, comparisons: dict[str, Comparison]) -> list[dict[str, str]]:
    rows, controllers = [], next(iter(comparisons.values())).estimates
    for name, comparison in comparisons.items():
        change = comparison.differences["policy"]
        interval = f"{change.low:+.2f}, {change.high:+.2f}"
        rows.append(
            {
                heading: name,
                **dict.fromkeys(controllers, ""),
                **{controller: f"{value.value:.2f}" for controller, value in comparison.estimates.items()},
                "change (95% CI)": f"{change.value:+.2f} ({interval})",
            }
        )
    return rows


def _select_main_metrics(metrics: dict[str, Comparison]) -> dict[str, Comparison]:
    names = ("return", "cost", "discomfort_kelvin_hours", "event_kw", "rebound_kw", "fleet_peak_kw")
    return {name: metrics[name] for name in names if name in metrics}


def format_report(report: PolicyReport) -> dict[str, list[dict[str, str]]]:
    """Return the report as tables of text, by title."""
    tables = {"Per episode; change is policy minus thermostat": _format_comparisons("metric", report.metrics)}
    for season, metrics in report.metrics_by_season.items():
        tables[f"On {season} days"] = _format_comparisons("metric", _select_main_metrics(metrics))
    for season, metrics in report.matched_metrics.items():
        title = f"Against a thermostat with the same discomfort, on {season.replace('_', ' ')} days"
        tables[title] = _format_comparisons("metric", _select_main_metrics(metrics))
    if report.exploration_metrics:
        metrics = _select_main_metrics(report.exploration_metrics)
        tables["If the policy explores in the building"] = _format_comparisons("metric", metrics)
    if len(report.returns_by_group) > 1:
        tables["Return by group"] = _format_comparisons("group", report.returns_by_group)
    return tables
