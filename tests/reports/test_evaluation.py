from pathlib import Path

import numpy as np
import pytest
from matplotlib.image import imread

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import TUNED_ALL_YEAR_SCHEDULES
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.heads import MEAN_LIMIT
from fleetgrad.reports.buildings import ControllerTrace, compare_records
from fleetgrad.reports.evaluation import evaluate_policy, format_report
from fleetgrad.reports.fleet_load import FleetLoad, simulate_fleet_load
from fleetgrad.reports.matched_thermostat import match_thermostat
from fleetgrad.reports.plots import plot_report
from fleetgrad.reports.statistics import compare_controllers

TASK = create_task(EnvironmentConfig())
POLICY = PolicyConfig(hidden_sizes=(8,), block_count=1)
BASIS = create_basis(POLICY, TASK)
INDEXES = np.arange(60)


@pytest.fixture(scope="module")
def report():
    return evaluate_policy(TASK, BASIS.spec, BASIS.initial_parameters, len(INDEXES))


def test_returns_equal_those_of_training_and_stay_below_the_bound(report):
    returns = {name: estimate.value for name, estimate in report.metrics["return"].estimates.items()}
    expected = TASK.compute_baseline_returns(INDEXES, INDEXES)
    expected["policy"] = evaluate_returns(BASIS.spec, BASIS.initial_parameters, TASK, INDEXES, INDEXES)
    for name, values in expected.items():
        assert values.mean() == pytest.approx(returns[name])
        assert returns[name] < returns["perfect_foresight"]
    groups = report.returns_by_group.values()
    total = sum(group.episode_count * group.estimates["policy"].value for group in groups)
    assert total == pytest.approx(expected["policy"].sum())


def test_policy_that_copies_the_thermostat_differs_only_if_it_explores():
    ratio = TASK.tuned_baselines[0][0] / MEAN_LIMIT
    parameters = np.zeros(BASIS.spec.parameter_count, np.float32)
    parameters[-1] = ratio / np.sqrt(1 - ratio**2)
    report = evaluate_policy(TASK, BASIS.spec, parameters, 50, include_bound=False)
    assert report.exploration_metrics["discomfort_kelvin_hours"].differences["policy"].low > 0
    metrics = report.metrics
    assert len(metrics) == 10
    for comparison in metrics.values():
        change = comparison.differences["policy"]
        assert (change.low, change.high) == pytest.approx((0, 0), abs=1e-4)


def test_physical_metrics_add_up_to_the_return_and_select_the_right_hours():
    problem = TASK.create_problem("evaluation", INDEXES, INDEXES)
    transitions = problem.run_schedule(np.full((24, 1), 0.45))
    record = ControllerTrace(problem, transitions)
    is_event = problem.days.events.is_active
    penalty = (problem.discomfort_prices * np.array([step.violation for step in transitions]) ** 2).sum(
        axis=0
    )
    np.testing.assert_allclose(
        record.cost + 0.75 * (record.power * is_event).sum(axis=0) + penalty,
        -sum(step.reward for step in transitions),
    )
    hours = {row: np.flatnonzero(is_event[:, row]) for row in np.flatnonzero(is_event.any(axis=0))}
    metrics = compare_records(problem, {"thermostat": record})
    assert metrics["event_kw"].estimates["thermostat"].value == pytest.approx(
        np.mean([record.power[event, row].mean() for row, event in hours.items()])
    )
    assert metrics["rebound_kw"].estimates["thermostat"].value == pytest.approx(
        np.mean([record.power[event[-1] + 1 : event[-1] + 3, row].mean() for row, event in hours.items()])
    )


def test_fleet_peak_counts_only_coincident_load():
    staggered = np.eye(24)[:, None]
    peaks = FleetLoad(
        {"thermostat": staggered, "policy": staggered[[0] * 24]}, np.array([False])
    ).compare_peaks()
    assert [value.value for value in peaks["fleet_peak_kw"].estimates.values()] == pytest.approx([1 / 24, 1])


def test_common_days_share_their_weather_and_count_load_deferred_past_midnight():
    def run_day(problem):
        assert len(np.unique(problem.days.weather.temperature, axis=1).T) == len(TASK.list_common_days())
        return problem.run_schedule(np.where(np.arange(24) < 18, 0.4, 1.0)[:, None])

    load = simulate_fleet_load(TASK, {"policy": run_day}, 10).compute_profiles()["policy"].mean_kw
    assert load[0] > 2 * load[3]


def test_report_shows_the_new_peak_of_precooling(report):
    assert report.metrics["fleet_peak_kw"].differences["precooling"].low > 0


def test_all_year_report_has_both_seasons():
    task = create_task(load_scenario(Path("scenarios/year.toml")).environment)
    task.tuned_baselines = ([0.4, 0.4], TUNED_ALL_YEAR_SCHEDULES)
    basis = create_basis(POLICY, task)
    report = evaluate_policy(task, basis.spec, basis.initial_parameters, 20)
    seasons = report.metrics_by_season
    cooling, heating = (
        seasons[name]["fleet_peak_kw"].estimates["thermostat"].value for name in ("cooling", "heating")
    )
    assert cooling < heating == pytest.approx(max(report.fleet_load_profiles["heating"]["thermostat"].max_kw))
    assert sum(metrics["cost"].episode_count for metrics in seasons.values()) == 20
    assert "On heating days" in format_report(report)


def test_intervals_match_normal_theory_and_differences_are_paired():
    rng = np.random.default_rng(1)
    thermostat = rng.normal(0, 10, 2500)
    samples = {"thermostat": thermostat, "policy": thermostat + rng.normal(1, 1, 2500)}
    comparison = compare_controllers(samples)
    for estimate, deviation in (
        (comparison.estimates["thermostat"], 10),
        (comparison.differences["policy"], 1),
    ):
        assert estimate.high - estimate.low == pytest.approx(2 * 1.96 * deviation / 50, rel=0.1)
    tail = compare_controllers(samples, percentile=95).estimates["thermostat"]
    assert tail.low < 16.45 < tail.high


def test_other_tasks_report_returns_only(tmp_path):
    task = create_task(EnvironmentConfig(name="CartPole-v1"))
    basis = create_basis(POLICY, task)
    report = evaluate_policy(task, basis.spec, basis.initial_parameters, 20)
    assert [[row["metric"] for row in rows] for rows in format_report(report).values()] == [["return"]]
    plot_report(report, tmp_path / "report.svg")
    assert "thermostat" in (tmp_path / "report.svg").read_text()


def test_plot_is_written_or_refused_with_the_path(report, tmp_path):
    plot_report(report, tmp_path / "report.png", [(0, -6.0), (1, -3.0)])
    assert imread(tmp_path / "report.png").std() > 0.1
    with pytest.raises(InputError, match=r"report\.doc"):
        plot_report(report, tmp_path / "report.doc")


def test_matched_thermostat_of_a_thermostat_is_that_thermostat():
    task = create_task(load_scenario(Path("scenarios/year.toml")).environment)
    problem = task.create_problem("evaluation", INDEXES, INDEXES)
    actions = np.full(problem.days.prices.shape, np.where(problem.days.is_heating, 0.55, 0.45))
    expected = ControllerTrace(problem, problem.run_schedule(actions))
    matched = ControllerTrace(problem, match_thermostat(problem, expected)(problem))
    np.testing.assert_allclose(matched.indoor_temperature, expected.indoor_temperature, atol=0.005)
