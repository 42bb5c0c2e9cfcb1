from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import Events, Weather
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.learning.factory import create_basis
from fleetgrad.reports.evaluation import evaluate_policy, format_report
from fleetgrad.reports.predictive_control import run_predictive_control


def evaluate_initial_policy(**options):
    task = create_task(EnvironmentConfig(**options))
    basis = create_basis(PolicyConfig(hidden_sizes=(8,), block_count=1), task)
    return evaluate_policy(task, basis.spec, basis.initial_parameters, 12, include_predictive=True)


@pytest.mark.slow
@pytest.mark.parametrize("heating", [False, True])
def test_return_is_between_the_schedule_and_the_bound(heating):
    report = evaluate_initial_policy(heating=heating)
    returns = {name: estimate.value for name, estimate in report.metrics["return"].estimates.items()}
    assert returns["precooling"] < returns["predictive"] < returns["perfect_foresight"]
    assert "predictive" in next(iter(format_report(report).values()))[0]


def test_actions_depend_on_neither_later_weather_nor_unannounced_events():
    indexes, is_later = np.arange(3), np.arange(24)[:, None] >= 12
    plant = create_task(EnvironmentConfig(heating=True)).create_problem("evaluation", indexes, indexes)
    weather, results = plant.days.weather, []
    for change in (0, 1):
        days = replace(
            plant.days,
            weather=Weather(
                weather.temperature + 6 * change * is_later, weather.irradiance + change * is_later
            ),
            events=Events(is_later & np.full(3, bool(change)), np.full(3, 12)),
        )
        problem = ControlProblem(plant.buildings, days, plant.initial_state, plant.reward)
        results.append(run_predictive_control(problem, plant.buildings))
    np.testing.assert_array_equal(results[0][:12], results[1][:12])
    assert (results[0][12:] != results[1][12:]).any()


def test_homes_are_refused():
    with pytest.raises(InputError, match="homes=true"):
        evaluate_initial_policy(heating=True, homes=True)
