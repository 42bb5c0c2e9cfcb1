"""A model predictive controller in the evaluation's buildings, with what a policy's controller knows.

python -m experiments.predictive_control [EPISODE_COUNT]

Every hour it plans the cooling until midnight on its model, from the measured indoor temperature, the
forecast and the announced events. It applies the temperature that the plan reaches as the setpoint.
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.optimize import minimize

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import create_nameplate_models
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, SETPOINT_RANGE, ControlProblem


def plan_cooling(drops, deviations, cooling_prices, discomfort_prices, limits):
    def compute_loss(cooling):
        remaining = deviations - drops @ cooling
        excess = remaining - remaining.clip(-COMFORT_HALF_WIDTH, COMFORT_HALF_WIDTH)
        loss = cooling_prices @ cooling + discomfort_prices @ excess**2
        return loss, cooling_prices - 2 * (discomfort_prices * excess) @ drops

    bounds = np.column_stack([0 * limits, limits])
    return minimize(compute_loss, limits / 4, jac=True, bounds=bounds, method="L-BFGS-B").x


def plan_actions(problem, hour, state):
    model, states, responses = problem.model, [state], [problem.model.cooling_response]
    for later_hour in range(hour, HOUR_COUNT):
        states.append(np.einsum("ijr,jr->ir", model.transition, states[-1]) + model.forcing[later_hour])
        responses.append(np.einsum("ijr,jr->ir", model.transition, responses[-1]))
    responses = np.array(responses[:-1])
    deviations = np.array(states)[1:, 0] - problem.buildings.nameplate.preferred_temperature
    prices = (problem.power_prices / model.coefficient_of_performance)[hour:]
    prices -= (problem.terminal_prices * responses[::-1]).sum(axis=1)
    lags, actions = np.subtract.outer(*[np.arange(len(prices))] * 2), []
    for row in range(state.shape[1]):
        drops = np.tril(responses[lags, 0, row])
        arrays = (deviations, prices, problem.discomfort_prices[hour:], model.cooling_limit[hour:])
        cooling = plan_cooling(drops, *(values[:, row] for values in arrays))[0]
        actions.append((deviations[0, row] - drops[0, 0] * cooling) / SETPOINT_RANGE if cooling else 1.0)
    return np.clip(actions, -1, 1)


def run_controller(plant, buildings):
    """Return each row's true return. The model's envelope temperature follows the measured interior."""
    days, state, returns = plant.days, plant.initial_state, 0.0
    estimate = np.array([state[0], state[0] + 0.3])
    for hour in range(HOUR_COUNT):
        forecast_error = (days.weather.temperature - days.forecast.temperature)[: hour + 1].mean(axis=0)
        weather = days.forecast._replace(temperature=days.forecast.temperature + forecast_error)
        events = days.events._replace(
            is_active=days.events.is_active & (days.events.announcement_hour <= hour)
        )
        known = ControlProblem(
            buildings, replace(days, weather=weather, events=events), estimate, plant.reward
        )
        transition = plant.advance_hour(hour, state, plan_actions(known, hour, estimate))
        state, returns, model = transition.state, returns + transition.reward, known.model
        estimate = np.einsum("ijr,jr->ir", model.transition, estimate) + model.forcing[hour]
        estimate -= model.cooling_response * (estimate[0] - state[0]) / model.cooling_response[0]
    return returns


if __name__ == "__main__":
    task = BuildingTask(load_scenario(Path("scenarios/murrow.toml"), []).job.environment)
    members = np.arange(int(sys.argv[1]) if sys.argv[1:] else 2000)
    true = task.create_problem("evaluation", members, members)
    nameplate = true.buildings.nameplate
    sources = {
        "nameplate": create_nameplate_models(nameplate).create_parameters(nameplate),
        "fitted": task.create_controllers("evaluation")
        .fit_members(members)[0]
        .create_parameters(true.buildings.nameplate),
        "true": true.buildings,
    }
    for name, source in sources.items():
        print(f"{name} models: return {run_controller(true, source).mean():.3f}", flush=True)
