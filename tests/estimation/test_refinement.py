from dataclasses import replace

import numpy as np

from fleetgrad.estimation.building_model.baselines import plan_home_precooling
from fleetgrad.estimation.building_model.days import HOURS
from fleetgrad.estimation.building_model.fitting import create_nameplate_models
from fleetgrad.estimation.own_building import OwnBuildingTask
from fleetgrad.estimation.refinement import MAX_ACTION_CHANGE, compute_action_gradients
from fleetgrad.estimation.version_check import TodayCheck, create_action_limits
from tests.envs.test_homes import TASK

MEMBERS = np.arange(40)
OFFSET_INDEXES = slice(11, 13)  # of the cooling and the heating offset in `FittedModels`


def create_check(members=MEMBERS):
    problem = TASK.create_problem("evaluation", members, members)
    nameplate, temperatures = problem.buildings.nameplate, problem.initial_state[0]
    task = OwnBuildingTask(
        nameplate, create_nameplate_models(nameplate), problem.days, temperatures, problem.reward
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
    assert (
        refined.ratings[is_accepted].sum() / proposal.ratings[is_accepted].sum() < 0.95
    )  # both are negative
    assert np.abs(refined.actions - proposal.actions).max() <= MAX_ACTION_CHANGE + 1e-12
    _, single = refine_schedule(create_check(MEMBERS[7:8]))
    np.testing.assert_allclose(single.actions, refined.actions[:, 7:8], atol=1e-6)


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
