from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.estimation.building_model.baselines import plan_home_precooling
from fleetgrad.estimation.building_model.days import HOURS
from fleetgrad.estimation.building_model.fitting import create_nameplate_models, select_rows
from fleetgrad.estimation.own_building import OwnBuildingTask
from fleetgrad.estimation.refinement import MAX_ACTION_CHANGE, compute_action_gradients, limit_season_peak
from fleetgrad.estimation.version_check import TodayCheck, create_action_limits
from tests.envs.test_homes import TASK

MEMBERS = np.arange(40)
OFFSET_INDEXES = slice(11, 13)  # of the cooling and the heating offset in `FittedModels`


def create_check(members=MEMBERS, logged_day_count=7):
    problem = TASK.create_problem("evaluation", members, members)
    nameplate, temperatures = problem.buildings.nameplate, problem.initial_state[0]
    rows = np.arange(len(members)).repeat(logged_day_count)
    log = select_rows(problem.days, rows)
    task = OwnBuildingTask(
        nameplate, create_nameplate_models(nameplate), log, temperatures[rows], problem.reward
    )
    return TodayCheck(task, problem.days, temperatures)


def refine_schedule(check, schedule=plan_home_precooling, past_actions=np.nan, **limits):
    proposal = check.days.run_schedule(schedule)
    limits = create_action_limits(past_actions + 0 * proposal.actions, **limits)
    return proposal, check.refine_proposals([proposal], limits)[0]


def test_action_gradients_match_finite_differences():
    problem, rng = create_check().days.problem, np.random.default_rng(1)
    actions, direction = rng.uniform(0, 0.7, (2, *problem.days.prices.shape))
    lower, upper = (problem.compute_schedule_returns(actions + step * direction) for step in (-1e-7, 1e-7))
    slopes = (compute_action_gradients(problem, actions) * direction).sum(axis=0)
    np.testing.assert_allclose(slopes, (upper - lower) / 2e-7, rtol=1e-4, atol=1e-5)


def test_refinement_gains_on_other_weather_and_is_the_same_on_a_device_as_in_a_batch():
    proposal, refined = refine_schedule(create_check())
    is_accepted = np.isfinite(refined.ratings)
    assert is_accepted.mean() > 0.8
    # Both sums are negative, and dominated by the coldest days' unavoidable peak charge.
    assert refined.ratings[is_accepted].sum() / proposal.ratings[is_accepted].sum() < 0.95
    assert (refined.ratings / proposal.ratings)[is_accepted & (proposal.ratings < -0.1)].mean() < 0.9
    assert np.abs(refined.actions - proposal.actions).max() <= MAX_ACTION_CHANGE + 1e-12
    _, single = refine_schedule(create_check(MEMBERS[7:8]))
    np.testing.assert_allclose(single.actions, refined.actions[:, 7:8], atol=1e-6)


def test_short_log_allows_only_small_changes():
    proposal, refined = refine_schedule(create_check(logged_day_count=2))
    np.testing.assert_allclose(np.abs(refined.actions - proposal.actions).max(), MAX_ACTION_CHANGE * 2 / 7)


def test_refinement_keeps_past_actions_and_the_comfort_limits():
    _, refined = refine_schedule(
        create_check(), past_actions=np.where(HOURS < 6, -0.2, np.nan), low=0.1, high=0.45
    )
    assert (refined.actions[:6] == -0.2).all()
    assert (refined.actions[6:].min(), refined.actions[6:].max()) == (0.1, 0.45)


def test_refinement_compensates_the_offset_of_the_thermostat():
    check = create_check()
    parameters = check.task.models.log_parameters.copy()
    parameters[OFFSET_INDEXES] = [[0.5], [-0.5]]
    biased = replace(
        check, task=replace(check.task, models=check.task.models._replace(log_parameters=parameters))
    )
    changes = 5 * (refine_schedule(biased)[1].actions - refine_schedule(check)[1].actions)
    is_running = np.array([step.cooling != 0 for step in check.days.problem.run_schedule(0.4 + 0 * HOURS)])[
        :, ::4
    ]
    assert -0.6 < np.median(changes[is_running]) < -0.3


def test_candidate_far_below_a_thermostat_is_refused_although_refinement_could_repair_it():
    check = create_check()
    proposal, refined = refine_schedule(check, lambda days: 0.7 + 0 * days.prices)
    is_harmful = (
        proposal.ratings < 2 * refine_schedule(check, lambda days: 0.4 + 0 * days.prices)[0].ratings - 1
    )
    assert is_harmful.sum() > 5 and np.isneginf(refined.ratings[is_harmful]).all()


@pytest.mark.parametrize(("is_heating", "expected_threshold"), [(False, 1.2), (True, 1.65)])
def test_peak_charge_tightens_only_near_the_peak_of_the_season(is_heating, expected_threshold):
    problem = create_check(MEMBERS[:1]).days.problem
    problem.days = replace(problem.days, is_heating=np.full(4, is_heating))
    problem.peak_charge = np.full(4, 2.0), np.full(4, 3.0)
    limit_season_peak(problem, np.array([10, 2 / expected_threshold * 1.6, 1.5, 0]))
    np.testing.assert_allclose(problem.peak_charge, [[2, 2, expected_threshold, 0.8], [3, 15, 15, 15]])


def test_season_peak_is_that_of_the_hardest_logged_day_of_the_mode():
    seeds = np.arange(20)
    logged, task = TASK.create_problem("evaluation", 0 * seeds, seeds), create_check(MEMBERS[:1]).task

    def estimate_peak(rows, is_heating):
        days, temperatures = select_rows(logged.days, rows), logged.initial_state[0, rows]
        own = replace(task, logged_days=days, midnight_temperatures=temperatures)
        return own.estimate_season_peaks(np.array([is_heating])).item()

    for is_heating in (False, True):
        peaks = [estimate_peak([row], is_heating) for row in seeds[logged.days.is_heating == is_heating]]
        assert estimate_peak(seeds, is_heating) == max(peaks) > min(peaks)


def test_setback_is_deeper_if_the_occupants_do_not_override():
    typical, tolerant = (
        refine_schedule(replace(create_check(), override_weight=weight))[1] for weight in (1, 0)
    )
    is_event = create_check().today.events.is_active
    assert tolerant.actions[is_event].mean() > typical.actions[is_event].mean() + 0.005
