"""Model predictive control on each building's own fit: a baseline that needs no fleet.

Every hour it solves the bound's linear program until midnight, from what a policy's controller knows:
the measured temperatures, the forecast and the announced events. It has the policy's range of actions.
"""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.envs.buildings.bound import solve_remaining_hours
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, draw_initial_state
from fleetgrad.estimation.building_model.population import BuildingParameters
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, SETPOINT_RANGE, ControlProblem
from fleetgrad.estimation.own_building import LOG_DAY_COUNT

_BATCH_SIZE = 100
"""In buildings. It bounds the memory of the fit."""
_IDLE_MARGIN = 0.3
"""In K beyond the predicted temperature. The thermostat then limits the model's error in an idle hour."""


def _select_known_days(days: Days, hour: int) -> Days:
    """Return `days` as known at the start of `hour`. The mean error so far corrects the forecast."""
    measured, forecast = days.weather.temperature[: hour + 1], days.forecast.temperature
    temperatures = np.vstack(
        [measured, forecast[hour + 1 :] + (measured - forecast[: hour + 1]).mean(axis=0)]
    )
    events = days.events._replace(is_active=days.events.is_active & (days.events.announcement_hour <= hour))
    return replace(days, weather=days.forecast._replace(temperature=temperatures), events=events)


def _plan_actions(problem: ControlProblem, hour: int, discomfort: FloatArray) -> FloatArray:
    """`problem.initial_state` is that of `hour`, and `discomfort` is the day's so far."""
    states = [problem.initial_state]
    for later_hour in range(hour, HOUR_COUNT):
        states.append(problem.model.compute_free_state(later_hour, states[-1]))
    deviations = np.array(states)[1:, 0] - problem.buildings.nameplate.preferred_temperature
    drops, signs = solve_remaining_hours(problem, deviations, discomfort)[1][0], problem.days.load_signs
    offsets = signs * (deviations[0] - drops)
    idle_offsets = np.maximum(np.abs(offsets) + _IDLE_MARGIN, COMFORT_HALF_WIDTH)
    is_idle, is_other_mode = np.abs(drops) < 1e-6, signs * drops < 0
    offsets = np.select(
        [is_idle & (problem.occupied_hours[hour] == 0), is_idle, is_other_mode],
        [SETPOINT_RANGE, idle_offsets, np.maximum(-offsets, COMFORT_HALF_WIDTH)],
        offsets,
    )
    actions: FloatArray = np.clip(offsets / SETPOINT_RANGE, -1, 1)
    return actions


def run_predictive_control(plant: ControlProblem, models: BuildingParameters) -> FloatArray:
    """Return the actions that control on `models` takes in `plant`, with shape (24, rows)."""
    state, actions = plant.initial_state, []
    discomfort = np.zeros_like(state[0])
    estimate = draw_initial_state(models, plant.days, np.zeros(len(discomfort), np.uint64), 0.0, state[0])
    for hour in range(HOUR_COUNT):
        problem = ControlProblem(models, _select_known_days(plant.days, hour), estimate, plant.reward)
        actions.append(_plan_actions(problem, hour, discomfort))
        transition = plant.advance_hour(hour, state, actions[-1], discomfort)
        state, discomfort = transition.state, transition.discomfort
        # The output that explains the measured indoor temperature also updates the envelope's.
        estimate, response = problem.model.compute_free_state(hour, estimate), problem.model.cooling_response
        estimate -= response * (estimate[0] - state[0]) / response[0]
    return np.array(actions)


def compute_predictive_actions(task: BuildingTask, indexes: IntArray) -> FloatArray:
    """Return the actions in the held-out episodes of `indexes`, after a fit to each building's log."""
    controllers, batches = task.create_controllers("evaluation"), []
    for members in np.split(indexes, range(_BATCH_SIZE, len(indexes), _BATCH_SIZE)):
        plant = task.create_problem("evaluation", members, members)
        if plant.buildings.home:
            raise InputError("environment.homes=true; the predictive baseline cannot plan staged equipment")
        models, _ = controllers.fit_members(members, LOG_DAY_COUNT)
        batches.append(run_predictive_control(plant, models.create_parameters(plant.buildings.nameplate)))
    return np.hstack(batches)
