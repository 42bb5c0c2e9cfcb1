from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from scipy.integrate import solve_ivp

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig, SimulatorConfig
from fleetgrad.envs.buildings.bound import solve_optimal_temperatures
from fleetgrad.envs.buildings.building_types import BUILDING_TYPES
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.days import Events
from fleetgrad.estimation.building_model.observations import Observer
from fleetgrad.estimation.building_model.problem import ControlProblem

TASK = create_task(EnvironmentConfig())
TASK_WITHOUT_PEAK_CHARGE = create_task(EnvironmentConfig(reward=RewardConfig(peak_charge=0)))
INDEXES = np.arange(400)


def run_episodes(population, member_indexes, episode_seeds, task=TASK):
    """Return observations and rewards under a fixed feedback rule."""
    episodes = task.start_episodes(population, member_indexes, episode_seeds)
    observations, rewards = [], []
    for hour in range(24):
        observations.append(episodes.get_observations())
        reward, finished = episodes.step(np.tanh(observations[-1][:, :1] - observations[-1][:, 3:4]))
        rewards.append(reward)
        assert (finished == (hour == 23)).all()
    assert not episodes.step(np.zeros((len(member_indexes), 1)))[0].any()
    return np.array(observations), np.array(rewards)


def test_row_depends_only_on_its_population_member_and_seed():
    members, seeds = np.array([5, 999_999, 7, 5]), np.array([1, 2**63 - 1, 3, 2])
    observations, rewards = run_episodes("fleet", members, seeds)
    single_observations, single_rewards = run_episodes("fleet", members[1:2], seeds[1:2])
    np.testing.assert_array_equal(single_observations[:, 0], observations[:, 1])
    np.testing.assert_array_equal(single_rewards[:, 0], rewards[:, 1])
    np.testing.assert_array_equal(observations[0, 0, -4:], observations[0, 3, -4:])  # the same nameplate
    assert rewards[:, 0].sum() != rewards[:, 3].sum()
    assert not np.isin(run_episodes("evaluation", members, seeds)[0][0, :, -1], observations).any()


def test_hourly_update_matches_numerical_integration():
    problem = TASK.create_problem("fleet", INDEXES[:20], INDEXES[:20])
    buildings, days, hour = problem.buildings, problem.days, 14
    transition = problem.advance_hour(hour, problem.initial_state, np.zeros(20))
    outdoor = days.weather.temperature[hour]
    solar = buildings.solar_aperture * days.weather.irradiance[hour]
    gains = buildings.occupied_gain * np.where(days.is_occupied[hour], 1, 0.3)

    def compute_derivative(_, state):
        interior, envelope = state.reshape(2, -1)
        exchange = (envelope - interior) / buildings.coupling_resistance
        interior_heat = exchange + (outdoor - interior) / buildings.ventilation_resistance + 0.4 * solar
        envelope_heat = -exchange + (outdoor - envelope) / buildings.envelope_resistance + 0.6 * solar
        return np.append(
            (interior_heat + gains - transition.cooling) / buildings.interior_capacitance,
            envelope_heat / buildings.envelope_capacitance,
        )

    expected = solve_ivp(compute_derivative, (0, 1), problem.initial_state.ravel(), rtol=1e-10).y[:, -1]
    np.testing.assert_allclose(transition.state.ravel(), expected, atol=1e-5)


def test_thermostat_tracks_the_setpoint_unless_capacity_limits_it():
    problem = TASK.create_problem("fleet", INDEXES, INDEXES)
    transition = problem.advance_hour(10, problem.initial_state, np.full(400, -0.1))
    error = transition.state[0] - (problem.buildings.nameplate.preferred_temperature - 0.5)
    is_limited = transition.cooling == problem.model.cooling_limit[10]
    assert 0 < is_limited.sum() < 400
    assert (error[is_limited] > 0).all()
    np.testing.assert_allclose(error[~is_limited], 0, atol=1e-9)


def test_cooling_in_the_last_hour_is_credited_but_never_profitable():
    task = create_task(EnvironmentConfig(reward=RewardConfig(discomfort_weight=0, peak_charge=0)))
    problem = task.create_problem("fleet", INDEXES, INDEXES)
    idle, cooled = (problem.advance_hour(23, problem.initial_state, np.full(400, a)) for a in (1.0, -1.0))
    loss = idle.reward - cooled.reward
    assert (loss > 0).all()
    assert (loss < problem.power_prices[23] * (cooled.power - idle.power)).all()


def test_observations_do_not_reveal_an_event_before_its_announcement():
    problem = TASK.create_problem("fleet", INDEXES, INDEXES)
    events = problem.days.events
    without_events = replace(problem.days, events=Events(events.is_active & False, events.announcement_hour))
    first, second = (
        Observer(problem.buildings.nameplate, days, problem.initial_state[0])
        for days in (problem.days, without_events)
    )
    for hour in range(24):
        differs = (first.get_observations(hour) != second.get_observations(hour)).any(axis=1)
        expected = (hour >= events.announcement_hour) & events.is_active[hour:].any(axis=0)
        np.testing.assert_array_equal(differs, expected)


def test_simulator_covers_the_observations_of_the_fleet_unless_narrowed():
    fleet, simulator = (run_episodes(name, INDEXES, INDEXES)[0] for name in ("fleet", "simulator"))
    assert fleet.dtype == np.float32
    assert np.abs(fleet).max() < 6
    excess = np.abs(fleet - np.clip(fleet, simulator.min(axis=(0, 1)), simulator.max(axis=(0, 1))))
    assert np.percentile(excess, 99, axis=(0, 1)).max() < 0.5
    narrow_task = create_task(EnvironmentConfig(simulator=SimulatorConfig(diversity=0)))
    narrow_problem = narrow_task.create_problem("simulator", INDEXES, INDEXES)
    assert np.ptp(narrow_problem.compute_schedule_returns(np.zeros((24, 1)))) == 0


def test_building_types_have_their_shares_and_the_distorted_simulator_lacks_the_unusual_ones():
    indexes = np.arange(40_000)
    counts = Counter(TASK.get_member_labels("fleet", indexes))
    for name, building_type in BUILDING_TYPES.items():
        assert counts[name] / len(indexes) == pytest.approx(building_type.share, rel=0.1)
    distorted_task = create_task(EnvironmentConfig(simulator=SimulatorConfig(mismatch=1)))
    missing = counts.keys() - set(distorted_task.get_member_labels("simulator", indexes))
    assert missing == {"glazed_studio", "night_workshop"}


def compute_mean_baseline_returns(task):
    return {name: values.mean() for name, values in task.compute_baseline_returns(INDEXES, INDEXES).items()}


def assert_precooling_gain(task):
    returns = compute_mean_baseline_returns(task)
    assert returns["precooling"] > returns["thermostat"] + 1


def test_precooling_beats_the_thermostat_without_a_peak_charge():
    assert_precooling_gain(TASK_WITHOUT_PEAK_CHARGE)


@pytest.mark.parametrize("task", [TASK, TASK_WITHOUT_PEAK_CHARGE], ids=["default", "no_peak_charge"])
def test_thermostat_is_the_best_constant_action(task):
    returns = compute_mean_baseline_returns(task)
    problem = task.create_problem("evaluation", INDEXES, INDEXES)
    grid = [problem.compute_schedule_returns(np.full((24, 1), a)).mean() for a in np.linspace(-1, 1, 201)]
    assert returns["thermostat"] == pytest.approx(max(grid), abs=0.005)


@pytest.mark.parametrize("price_shift", [0.0, -0.15])
def test_bound_is_nearly_attained_and_never_exceeded(price_shift):
    drawn = TASK.create_problem("evaluation", INDEXES[:30], INDEXES[:30])
    days = replace(drawn.days, prices=drawn.days.prices + price_shift)
    problem = ControlProblem(drawn.buildings, days, drawn.initial_state, RewardConfig())
    bounds, temperatures = solve_optimal_temperatures(problem)
    actions = (temperatures - problem.buildings.nameplate.preferred_temperature) / 5
    assert (bounds - problem.compute_schedule_returns(actions)).mean() < 0.03
    rng = np.random.default_rng(0)
    for scale in np.geomspace(1e-4, 1, 100):
        returns = problem.compute_schedule_returns(actions + rng.normal(0, scale, actions.shape))
        assert (returns <= bounds + 1e-6).all()
