"""The control problem of one day per row: dynamics, the local thermostat and the reward."""

from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.days import HOUR_COUNT, Days
from fleetgrad.envs.buildings.population import BuildingParameters
from fleetgrad.envs.buildings.thermal import create_thermal_model

SETPOINT_RANGE = 5.0
"""setpoint = preferred temperature + SETPOINT_RANGE * action, in K."""
COMFORT_HALF_WIDTH = 2.0  # K
REFERENCE_FLOOR_AREA = 150.0  # m²


class RewardWeights(Protocol):
    """The fields of `config.environment.RewardConfig`, which a controller does not import."""

    @property
    def cost_weight(self) -> float: ...

    @property
    def event_charge(self) -> float: ...

    @property
    def discomfort_weight(self) -> float: ...


class Transition(NamedTuple):
    state: FloatArray  # (2, rows), at the end of the hour
    cooling: FloatArray  # kW of heat
    violation: FloatArray  # K outside the comfort band
    reward: FloatArray


class ControlProblem:
    """Holds no episode state, so several controllers can be run on the same days."""

    def __init__(
        self, buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
    ) -> None:
        self.buildings = buildings
        self.days = days
        self.reward = reward
        self.initial_state = initial_state
        self.model = create_thermal_model(buildings, days)
        efficiency = self.model.coefficient_of_performance
        energy_prices = reward.cost_weight * days.prices / efficiency
        self.cooling_prices = energy_prices + reward.event_charge * days.events.is_active / efficiency
        # Heat left in the building at midnight is charged at the day's cheapest rate of removing it. Without
        # this a policy could spend the initial cooling for free; at a higher rate, overcooling would earn.
        cheapest_hours = (days.prices / efficiency).argmin(axis=0), np.arange(efficiency.shape[1])
        self.stored_heat_efficiency = efficiency[cheapest_hours]
        self.stored_heat_price = np.maximum(days.prices[cheapest_hours], 0) / self.stored_heat_efficiency
        self.terminal_prices = reward.cost_weight * self.stored_heat_price * self.model.capacitances
        # Trapezoid rule: the temperature at the end of an hour also starts the next one.
        self.occupied_hours = 0.5 * days.is_occupied + 0.5 * np.roll(days.is_occupied, -1, axis=0)
        importance = (
            buildings.nameplate.comfort_priority * buildings.nameplate.floor_area / REFERENCE_FLOOR_AREA
        )
        self.discomfort_prices = reward.discomfort_weight * importance * self.occupied_hours

    def advance_hour(self, hour: int, state: FloatArray, actions: FloatArray) -> Transition:
        preferred = self.buildings.nameplate.preferred_temperature
        state, cooling = self.model.advance_state(hour, state, preferred + SETPOINT_RANGE * actions)
        violation = np.maximum(np.abs(state[0] - preferred) - COMFORT_HALF_WIDTH, 0.0)
        penalty = self.cooling_prices[hour] * cooling + self.discomfort_prices[hour] * violation * violation
        if hour == HOUR_COUNT - 1:
            penalty += (self.terminal_prices * (state - self.initial_state)).sum(axis=0)
        return Transition(state, cooling, violation, -penalty)

    def backpropagate_hour(
        self,
        hour: int,
        transition: Transition,
        reward_gradients: FloatArray,
        state_gradients: FloatArray,
        cooling_gradients: FloatArray,
    ) -> tuple[FloatArray, FloatArray]:
        """Turn gradients with respect to the result of `advance_hour` into ones for its (state, actions)."""
        model = self.model
        deviation = transition.state[0] - self.buildings.nameplate.preferred_temperature
        gradients = state_gradients.copy()
        gradients[0] -= (
            2 * reward_gradients * self.discomfort_prices[hour] * np.copysign(transition.violation, deviation)
        )
        if hour == HOUR_COUNT - 1:
            gradients -= reward_gradients * self.terminal_prices
        cooling_gradients = (
            cooling_gradients
            - reward_gradients * self.cooling_prices[hour]
            - (model.cooling_response * gradients).sum(axis=0)
        )
        is_modulating = (transition.cooling > 0) & (transition.cooling < model.cooling_limit[hour])
        excess_gradients = cooling_gradients * is_modulating / model.cooling_response[0]
        gradients[0] += excess_gradients
        previous_gradients = model.transition[0] * gradients[0] + model.transition[1] * gradients[1]
        return previous_gradients, -SETPOINT_RANGE * excess_gradients

    def run_schedule(self, actions: FloatArray) -> list[Transition]:
        """Apply actions with shape (24, rows) that are fixed in advance."""
        transitions = [self.advance_hour(0, self.initial_state, actions[0])]
        for hour in range(1, HOUR_COUNT):
            transitions.append(self.advance_hour(hour, transitions[-1].state, actions[hour]))
        return transitions

    def compute_schedule_returns(self, actions: FloatArray) -> FloatArray:
        returns: FloatArray = np.sum([transition.reward for transition in self.run_schedule(actions)], axis=0)
        return returns
