from dataclasses import fields, replace

import numpy as np

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.envs.buildings.simulated_logs import simulate_log
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.baselines import (
    TUNED_GRADUAL_SCHEDULE,
    TUNED_SCHEDULE,
    plan_tuned_precooling,
)
from fleetgrad.estimation.building_model.fitting import create_nameplate_models, fit_models
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.episode_source import get_training_task
from fleetgrad.estimation.hashing import derive_member_keys

TASK = create_task(EnvironmentConfig())
MEMBERS = np.arange(100)
PROBLEM = TASK.create_problem("fleet", MEMBERS, MEMBERS)
NAMEPLATE = PROBLEM.buildings.nameplate


def create_log(day_count):
    rows = MEMBERS.repeat(day_count)
    problem = TASK.create_problem("fleet", rows, 1000 + np.arange(len(rows)))
    return simulate_log(problem, derive_member_keys(0, "fleet", MEMBERS))


def compute_cooling_error(models):
    """Return the mean error of the hourly cooling on a new day, relative to the mean cooling."""
    fitted = ControlProblem(
        models.create_parameters(NAMEPLATE), PROBLEM.days, PROBLEM.initial_state, PROBLEM.reward
    )
    actions = plan_tuned_precooling(PROBLEM.days)
    predicted, expected = (np.array([t.cooling for t in p.run_schedule(actions)]) for p in (fitted, PROBLEM))
    return np.abs(predicted - expected).mean() / expected.mean()


def list_parameters(task, population, members):
    buildings = task.start_episodes(population, members, members).problem.buildings
    return np.array([getattr(buildings, field.name) for field in fields(buildings)[1:9]])


def test_longer_logs_predict_new_days_better():
    errors = [compute_cooling_error(fit_models(NAMEPLATE, create_log(count))[0]) for count in (1, 7)]
    assert errors[1] < errors[0] < compute_cooling_error(create_nameplate_models(NAMEPLATE))
    assert errors[1] < 0.12


def test_log_without_measurements_gives_the_nameplate_model():
    log = create_log(2)
    missing = np.full_like(log.cooling, np.nan)
    models, _ = fit_models(
        NAMEPLATE, replace(log, indoor_temperatures=missing, cooling=missing, power=missing)
    )
    np.testing.assert_allclose(np.vstack(models), np.vstack(create_nameplate_models(NAMEPLATE)))


def test_only_the_fleet_trains_on_fitted_models():
    training_task = get_training_task(TASK)
    for population in ("fleet", "simulator", "evaluation"):
        true, trained = (list_parameters(task, population, MEMBERS) for task in (TASK, training_task))
        assert ((true != trained) == (population == "fleet")).all()


def test_fitted_model_does_not_depend_on_the_other_members_of_a_call():
    first, second = (get_training_task(create_task(EnvironmentConfig())) for _ in range(2))
    separate = np.hstack([list_parameters(first, "fleet", MEMBERS[[index]]) for index in range(40)])
    np.testing.assert_array_equal(separate, list_parameters(second, "fleet", MEMBERS[:40]))


def test_default_schedule_is_the_tuned_one():
    np.testing.assert_allclose(TUNED_GRADUAL_SCHEDULE, TASK.tuned_baselines[1][0])


def test_schedule_without_a_peak_charge_is_the_tuned_one():
    task = create_task(EnvironmentConfig(reward=RewardConfig(peak_charge=0)))
    np.testing.assert_allclose(TUNED_SCHEDULE, task.tuned_baselines[1][0])
