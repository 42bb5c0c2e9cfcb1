from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import JobConfig, load_scenario
from fleetgrad.coordinator.job import Job
from fleetgrad.coordinator.job_inputs import capture_job, capture_job_update, load_job
from fleetgrad.envs.buildings.bound import solve_optimal_temperatures
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import TUNED_ALL_YEAR_SCHEDULES, plan_tuned_precooling
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.fitting import create_nameplate_models
from fleetgrad.estimation.building_model.problem import ControlProblem, compute_setpoints
from fleetgrad.estimation.day_selection import select_costly_days

CONFIG = load_scenario(Path("scenarios/year.toml")).environment
TASK = create_task(CONFIG)
INDEXES = np.arange(200)
PROBLEM = TASK.create_problem("fleet", INDEXES, INDEXES)


def replace_reward(problem, **weights):
    return ControlProblem(problem.buildings, problem.days, problem.initial_state, RewardConfig(**weights))


def stack_field(transitions, name):
    return np.array([getattr(transition, name) for transition in transitions])


def test_benchmark_returns_are_those_of_release_0_4():
    returns = create_task(EnvironmentConfig(reward=RewardConfig(peak_charge=0))).compute_baseline_returns(
        INDEXES, INDEXES
    )
    assert [values.mean() for values in returns.values()] == pytest.approx(
        [-4.232702182925219, -2.7692041808513603], rel=1e-12
    )


def test_cold_weather_turns_heating_on_unless_it_is_disabled():
    tasks = [create_task(msgspec.structs.replace(CONFIG, heating=value)) for value in (None, False)]
    assert [len(task.observation_names) for task in tasks] == [30, 27]


def test_cluster_that_only_cools_keeps_its_cold_calendar_but_refuses_a_new_one():
    policy = PolicyConfig(hidden_sizes=(8,), block_count=4)
    summer = capture_job(JobConfig(policy=policy))
    cold = JobConfig(msgspec.structs.replace(CONFIG, heating=None), policy)
    migrated = load_job(Job(cold, None), summer.basis.spec)
    assert not load_job(Job(cold, migrated.inputs), summer.basis.spec).task.has_heating
    with pytest.raises(InputError, match="this cluster's policy only cools"):
        capture_job_update(cold, Job(summer.config, summer.inputs), summer.basis.spec)


def test_held_out_days_have_both_seasons_and_morning_and_evening_events():
    day_indexes = TASK.list_common_days()
    days = TASK.create_problem("evaluation", 0 * day_indexes, day_indexes, day_indexes).days
    assert 0.3 < days.is_heating.mean() < 0.8
    assert days.events.is_active[7, days.is_heating].any()
    assert days.events.is_active[19, days.is_heating].any()
    assert days.events.is_active[18, ~days.is_heating].any()
    assert not set(map(bytes, days.weather.temperature.T)) & set(
        map(bytes, PROBLEM.days.weather.temperature.T)
    )


def test_heat_pump_weakens_in_the_cold_and_the_backup_supplies_the_rest():
    heater, outdoor = PROBLEM.model.heater, PROBLEM.days.weather.temperature
    is_cold = outdoor.max(axis=0) < 15
    for values in (heater.heat_pump_limit, heater.coefficient_of_performance):
        signs = np.sign(np.diff([values, outdoor], axis=1))[..., is_cold]
        np.testing.assert_array_equal(*signs[:, np.abs(np.diff(outdoor, axis=0))[:, is_cold] > 0.01])
    transitions = PROBLEM.run_schedule(np.zeros((24, 1)))
    heat, power = -stack_field(transitions, "cooling"), stack_field(transitions, "power")
    backup = np.maximum(heat - heater.heat_pump_limit, 0)
    assert backup.any()
    expected = (heat - backup) / heater.coefficient_of_performance + backup
    np.testing.assert_allclose(power[heat > 0], expected[heat > 0])
    errors = stack_field(transitions, "state")[:, 0] - PROBLEM.buildings.nameplate.preferred_temperature
    is_modulating = PROBLEM.days.is_heating & (heat > 0) & (heat < heater.total_limit)
    np.testing.assert_allclose(errors[is_modulating], 0, atol=1e-9)


@pytest.mark.parametrize("is_heating", [False, True])
def test_setpoints_keep_the_deadband_and_action_0_4_is_the_comfort_band(is_heating):
    cooling, heating = compute_setpoints(np.array(23.0), np.array(is_heating), np.linspace(-1, 1, 11))
    assert (cooling - heating).min() == pytest.approx(1)
    assert (cooling[7], heating[7]) == pytest.approx((25, 21))


def test_steady_cooling_is_the_limit_of_constant_weather():
    state, setpoints = PROBLEM.initial_state, PROBLEM.buildings.nameplate.preferred_temperature
    for _ in range(500):
        state, cooling = PROBLEM.model.advance_state(3, state, setpoints, setpoints)
    np.testing.assert_allclose(PROBLEM.model.compute_steady_cooling(setpoints)[3], cooling, atol=1e-6)


def test_discomfort_limit_charges_only_the_excess_of_the_day():
    actions, unlimited = np.full((24, 1), 0.44), replace_reward(PROBLEM)
    limited = replace_reward(PROBLEM, discomfort_limit=2.0)
    discomfort = (stack_field(unlimited.run_schedule(actions), "violation") * PROBLEM.occupied_hours).sum(
        axis=0
    )
    assert discomfort.min() < 2 < discomfort.max()
    np.testing.assert_allclose(
        unlimited.compute_schedule_returns(actions) - limited.compute_schedule_returns(actions),
        limited.excess_discomfort_prices * np.maximum(discomfort - 2, 0),
        atol=1e-9,
    )


def test_derivatives_match_finite_differences():
    rng = np.random.default_rng(0)
    actions, direction = rng.uniform(-0.95, 0.95, (2, 24, len(INDEXES), 1))
    reward_weights = rng.normal(size=(24, len(INDEXES)))
    observation_weights = rng.normal(size=(24, len(INDEXES), 30))

    def compute_objective(episodes, actions):
        return sum(
            episodes.step(actions[hour])[0] * reward_weights[hour]
            + (episodes.get_observations() * observation_weights[hour]).sum(axis=1)
            for hour in range(24)
        )

    scales = rng.uniform(0.5, 2, len(INDEXES))
    episodes = BuildingEpisodes(PROBLEM, scales)
    compute_objective(episodes, actions)
    gradients = list(map(episodes.backpropagate_step, reward_weights[::-1], observation_weights[::-1]))[::-1]
    high, low = (
        compute_objective(BuildingEpisodes(PROBLEM, scales), actions + step * direction)
        for step in (1e-4, -1e-4)
    )
    is_close = np.isclose((gradients * direction).sum(axis=(0, 2)), (high - low) / 2e-4, rtol=1e-3, atol=0.02)
    assert is_close.mean() > 0.96  # in the other rows, the step crosses a point without a derivative


@pytest.mark.parametrize("weights", [{}, {"peak_charge": 5}, {"peak_charge": 5, "discomfort_limit": 1}])
def test_bound_is_nearly_attained_and_never_exceeded(weights):
    problem = replace_reward(TASK.create_problem("evaluation", INDEXES[:20], INDEXES[:20]), **weights)
    bounds, temperatures = solve_optimal_temperatures(problem)
    rng = np.random.default_rng(0)
    for scale in (0, *np.geomspace(1e-3, 2, 20)):
        setpoints = temperatures + rng.normal(0, scale, temperatures.shape)
        gaps = bounds - stack_field(problem.run_setpoints(setpoints, setpoints), "reward").sum(axis=0)
        assert gaps.min() > -1e-6
        assert scale or gaps.mean() < 0.05


def test_model_fitted_to_one_week_predicts_the_year_better_than_the_nameplate():
    nameplate, actions = PROBLEM.buildings.nameplate, plan_tuned_precooling(PROBLEM.days)
    expected = stack_field(PROBLEM.run_schedule(actions), "power")
    errors = []
    for models in (
        TASK.create_controllers("fleet").fit_members(INDEXES)[0],
        create_nameplate_models(nameplate),
    ):
        problem = ControlProblem(
            models.create_parameters(nameplate), PROBLEM.days, PROBLEM.initial_state, PROBLEM.reward
        )
        errors.append(np.abs(stack_field(problem.run_schedule(actions), "power") - expected).mean())
    assert errors[0] < 0.7 * errors[1]


def test_training_draws_cold_days_more_often_without_biasing_the_return():
    indexes, returns, temperatures = np.arange(20_000), [], []
    selected = select_costly_days(partial(TASK.create_problem, "fleet"), indexes, indexes)
    for episodes in (TASK.start_episodes("fleet", indexes, indexes), BuildingEpisodes(*selected)):
        returns.append(sum(episodes.step(np.full((len(indexes), 1), 0.4))[0] for _ in range(24)))
        temperatures.append(episodes.problem.days.weather.temperature.mean())
    assert temperatures[1] < temperatures[0] - 3
    assert returns[1].mean() == pytest.approx(returns[0].mean(), rel=0.04)
    assert returns[1].std() < 0.6 * returns[0].std()


def test_default_schedules_are_the_tuned_ones():
    np.testing.assert_allclose(TUNED_ALL_YEAR_SCHEDULES, TASK.tuned_baselines[1], atol=1e-9)
