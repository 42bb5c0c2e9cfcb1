"""Homes: the equipment's model, the plants that it approximates, and the learner's ranges."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.fitting import create_nameplate_models
from fleetgrad.reports.buildings import ControllerTrace
from fleetgrad.reports.fleet_load import continue_problem

INDEXES = np.arange(400)


def load_task(*overrides):
    return create_task(load_scenario(Path("scenarios/homes.toml"), overrides).environment)


TASK = load_task()


def create_winter_problem(population="fleet", day=10):
    return TASK.create_problem(population, INDEXES, INDEXES, np.full(len(INDEXES), day))


def compute_action_gradients(problem, actions):
    episodes = BuildingEpisodes(problem)
    for hour_actions in actions:
        episodes.step(hour_actions)
    arguments = np.ones(len(INDEXES)), np.zeros_like(episodes.get_observations())
    return np.array([episodes.backpropagate_step(*arguments) for _ in actions])[::-1]


def test_approximate_gradient_of_the_plants_increases_their_return():
    problem, actions = TASK.create_problem("fleet", INDEXES, INDEXES), np.full((24, len(INDEXES), 1), 0.35)
    steps = 0.03 * np.sign(compute_action_gradients(problem, actions))
    low, middle, high = (
        problem.compute_schedule_returns((actions + sign * steps)[..., 0]).mean() for sign in (-1, 0, 1)
    )
    assert low < middle < high


def test_gradient_through_the_stages_and_the_recovery_limit_matches_finite_differences():
    problem, rng = TASK.create_problem("simulator", INDEXES, INDEXES), np.random.default_rng(0)
    actions, directions = rng.uniform(-0.6, 0.95, (2, 24, len(INDEXES), 1))
    gradients = compute_action_gradients(problem, actions)
    high, low = (
        problem.compute_schedule_returns((actions + step * directions)[..., 0]) for step in (1e-8, -1e-8)
    )
    np.testing.assert_allclose((gradients * directions).sum(axis=(0, 2)), (high - low) / 2e-8, atol=1e-3)


@pytest.mark.parametrize("population", ["fleet", "simulator"])
def test_step_of_the_setpoint_starts_the_resistance_heater_and_a_limited_recovery_does_not(population):
    problem = create_winter_problem(population, day=93)
    nameplate, model = problem.buildings.nameplate, problem.model
    state = problem.run_schedule(np.full((24, 1), 0.4))[3].state
    has_reserve = -model.compute_steady_cooling(state[0])[4] < 0.7 * model.heater.heat_pump_limit[4]
    has_stated_droop = model.home.droop > 0.6 * nameplate.backup_droop + model.home.heating_offset
    rows = nameplate.has_staged_backup & has_reserve & problem.days.is_heating & has_stated_droop
    cooling_setpoints, limited_setpoints = problem.choose_setpoints(state, np.array([-0.2]))
    stepped, limited = (
        model.run_hour(4, state, cooling_setpoints + 9, setpoints)[1][2][rows]
        for setpoints in (state[0] + 3, limited_setpoints)
    )
    assert rows.sum() > 10
    assert stepped.min() > 0
    assert limited.max() == 0


def test_lockout_covers_a_limited_recovery_whatever_the_real_droop():
    """Firmware locks the resistance heater out above the setpoint less the stated droop."""
    problem = create_winter_problem("simulator", day=93)
    nameplate, model = problem.buildings.nameplate, problem.model
    state = problem.run_schedule(np.full((24, 1), 0.4))[3].state
    has_reserve = -model.compute_steady_cooling(state[0])[4] < 0.7 * model.heater.heat_pump_limit[4]
    rows = nameplate.has_staged_backup & has_reserve & problem.days.is_heating
    cooling_setpoints, heating_setpoints = problem.choose_setpoints(state, np.array([-0.2]))
    _, (_, _, second_stage) = model.run_hour(4, state, cooling_setpoints + 9, heating_setpoints)
    is_started = rows & (second_stage > 0)
    assert is_started.sum() > 10
    assert (state[0] > heating_setpoints - nameplate.backup_droop)[is_started].all()


@pytest.mark.parametrize("population", ["fleet", "simulator"])
def test_peak_threshold_follows_a_thermostat_and_not_the_state_of_the_day_before(population):
    problem = create_winter_problem(population, day=358)  # the temperature falls until midnight
    transitions = problem.run_schedule(np.full((24, 1), 0.4))
    ratios = problem.peak_charge[0] / np.maximum(
        ControllerTrace(problem, transitions).power.max(axis=0), 1e-9
    )
    assert np.median(ratios[problem.buildings.nameplate.backup_capacity > 0]) == pytest.approx(0.7, abs=0.03)
    setback = problem.run_schedule(np.full((24, 1), 0.7))
    continued = continue_problem(create_winter_problem(population, day=358), setback)
    np.testing.assert_array_equal(continued.peak_charge, problem.peak_charge)


def test_heat_at_midnight_has_the_nights_price_and_a_premium_before_a_cold_night():
    cold, mild = (create_winter_problem(day=day) for day in (35, 89))
    nameplate = cold.buildings.nameplate
    rows = (nameplate.backup_capacity > 0) & (nameplate.heating_capacity == 0) & mild.days.is_heating
    assert (cold.days.prices[0] > cold.days.prices.min(axis=0))[rows].any()
    for problem, premium in ((cold, 0.1 * cold.reward.event_charge), (mild, 0)):
        prices, capacitances = problem.days.prices[0, rows], problem.model.capacitances[0, rows]
        np.testing.assert_allclose(problem.stored_heat_price[rows], -prices)
        np.testing.assert_allclose(problem.terminal_prices[0, rows], -(prices + premium) * capacitances)


def test_model_expects_overrides_only_in_a_deep_setback_of_an_occupied_home():
    task = load_task("environment.reward.discomfort_weight=0", "environment.reward.peak_charge=0")
    problem = task.create_problem("simulator", INDEXES, INDEXES, np.full(len(INDEXES), 10))
    nameplate, costs = problem.buildings.nameplate, []
    for setback in (1.5, 5):
        state = np.tile(nameplate.preferred_temperature - setback, (3, 1))
        transition = problem.advance_hour(12, state, np.array([setback / 5]))
        costs.append(-transition.reward - problem.power_prices[12] * transition.power)
    is_cold = transition.state[0] < nameplate.preferred_temperature - 3.5
    rows = (nameplate.backup_capacity > 0) & problem.days.is_heating & is_cold
    assert rows.sum() > 50
    assert not costs[0][rows].any()
    np.testing.assert_array_equal(costs[1][rows] > 0, problem.occupied_hours[12, rows] > 0)


def test_each_kind_of_equipment_uses_its_own_energy():
    labels, actions = np.array(TASK.get_member_labels("fleet", INDEXES)), np.full((24, 1), 0.3)
    _, cooling, power, _, _, _, fuel_cost = (
        np.sum(values, axis=0) for values in zip(*create_winter_problem().run_schedule(actions), strict=True)
    )
    nameplate, rows = create_winter_problem().buildings.nameplate, labels == "furnace_only"
    assert cooling[labels != "cooling_only"].max() < 0
    np.testing.assert_allclose(fuel_cost[rows], (-cooling * nameplate.fuel_price)[rows])
    np.testing.assert_allclose(power[rows], -0.02 * cooling[rows])
    np.testing.assert_allclose((power + cooling)[labels == "resistance_only"], 0, atol=1e-9)
    assert not fuel_cost[nameplate.furnace_capacity == 0].any()
    assert not power[labels == "cooling_only"].any()
    summer = TASK.create_problem("fleet", INDEXES, INDEXES, np.full(len(INDEXES), 190))
    trace = ControllerTrace(summer, summer.run_schedule(actions))
    assert not trace.discomfort[rows].any()
    assert trace.power[:, nameplate.cooling_capacity > 0].any(axis=0).all()


def test_plants_cycle_within_the_hour_and_occupants_override_a_deep_setback():
    problem = create_winter_problem()
    nameplate = problem.buildings.nameplate
    rows = (nameplate.furnace_capacity > 0) & (nameplate.heating_capacity == 0)
    state = problem.run_schedule(np.zeros((24, 1)))[19].state
    changes = np.diff(problem.model.simulate_hour(20, state, state[-1] + 9, state[-1])[2][:, rows], axis=0)
    assert ((changes.min(axis=0) < -0.1) & (changes.max(axis=0) > 0.1)).mean() > 0.8
    mild_share, deep_share = (
        np.any([step.state[-2] for step in problem.run_schedule(np.full((24, 1), action))], axis=0).mean()
        for action in (0.3, 1.0)
    )
    assert mild_share < 0.2 < 0.5 < deep_share


def test_fitted_model_predicts_the_daily_load_better_than_the_nameplate():
    members = np.arange(200)
    own_task, _ = TASK.create_controllers("evaluation").create_own_task(members)
    plant = TASK.create_problem("evaluation", members, members)
    problems = [
        replace(own_task, models=models).create_day_problem(
            members, plant.days, members.astype(np.uint64), plant.initial_state[0]
        )
        for models in (own_task.models, create_nameplate_models(own_task.nameplate))
    ]
    expected, *predictions = (
        sum(step.cooling for step in problem.run_schedule(TASK.default_schedule(plant.days)))
        for problem in (plant, *problems)
    )
    fitted_error, prior_error = np.abs(predictions - expected).mean(axis=1)
    assert fitted_error < 0.7 * prior_error


def test_simulator_draws_equipment_from_ranges_and_nameplates_and_not_from_the_fleet(tmp_path, monkeypatch):
    path = tmp_path / "nameplates.csv"
    path.write_text(
        "preferred_temperature,comfort_priority,floor_area,cooling_capacity,estimated_heat_loss,"
        "estimated_capacitance,furnace_capacity,fuel_price\n22,1,150,0,0.3,10,17,0.5\n"
    )
    overrides = [
        f"environment.simulator.nameplates_file={path}",
        "environment.simulator.ranges.furnace_probability=[0, 0]",
    ]
    monkeypatch.delattr("fleetgrad.envs.homes.task.draw_homes")
    problem = load_task(*overrides).create_problem("simulator", INDEXES, INDEXES)
    assert set(problem.buildings.nameplate.furnace_capacity) == {0, 17}
    assert np.isfinite(problem.compute_schedule_returns(np.zeros((24, 1)))).all()
    with pytest.raises(InputError, match=r"set environment.homes = true"):
        load_task(*overrides, "environment.homes=false")
