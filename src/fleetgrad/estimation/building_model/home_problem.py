"""The control problem of homes: staged equipment, fuel, temperature swings and a limit on recovery."""

import copy
from functools import cached_property

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import Days
from fleetgrad.estimation.building_model.home_thermal import HomeModel, create_model
from fleetgrad.estimation.building_model.population import BuildingParameters, Nameplate
from fleetgrad.estimation.building_model.problem import (
    COMFORT_HALF_WIDTH,
    SETPOINT_RANGE,
    ControlProblem,
    RewardWeights,
    Transition,
    compute_setpoint_slopes,
    compute_setpoints,
)
from fleetgrad.estimation.building_model.thermal import ThermalModel

_RECOVERY_DROOP_SHARE = 0.6
_MIN_RECOVERY_RATE = 0.3  # K per hour


def limit_recovery(
    nameplate: Nameplate,
    setpoints: FloatArray,
    previous_setpoints: FloatArray,
    temperatures: FloatArray,
    max_ramp_setpoints: FloatArray,
) -> FloatArray:
    """Return heating `setpoints` that rise slowly enough for the heat pump, without its resistance heater.

    A setpoint stays within the droop of the indoor temperature, or else rises at `_MIN_RECOVERY_RATE` up to
    `max_ramp_setpoints`. For a policy, that is the comfort band's edge, so only the heat pump pre-heats.
    """
    assert nameplate.backup_droop is not None
    ramp = np.maximum(
        previous_setpoints, np.minimum(previous_setpoints + _MIN_RECOVERY_RATE, max_ramp_setpoints)
    )
    limits = np.fmax(temperatures + _RECOVERY_DROOP_SHARE * nameplate.backup_droop, ramp)
    return np.where(nameplate.has_staged_backup, np.fmin(setpoints, limits), setpoints)


class HomeProblem(ControlProblem):
    """The last row of the state is the heating setpoint of the hour before."""

    model: HomeModel
    _cycling_margin = 0.04
    """A back-up that cycles exceeds its modelled hourly power by about this share of its capacity."""

    def __init__(
        self, buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
    ) -> None:
        nameplate = buildings.nameplate
        assert nameplate.fuel_price is not None and nameplate.furnace_capacity is not None
        assert days.is_heating is not None
        self._is_heating, has_furnace = days.is_heating, nameplate.furnace_capacity > 0
        self._max_ramp_setpoints = lower_edge = nameplate.preferred_temperature - COMFORT_HALF_WIDTH
        super().__init__(buildings, days, np.vstack([initial_state, lower_edge]), reward)
        self._fuel_prices = nameplate.fuel_price * has_furnace
        self._can_cool, self._can_heat = nameplate.cooling_capacity > 0, self.model.heater.total_limit[0] > 0
        is_fuel_marginal = has_furnace & (
            self.stored_heat_efficiency * self.model.heater.backup_power_ratio < -0.5
        )
        self.stored_heat_price = self.stored_heat_price - self._fuel_prices * is_fuel_marginal

    def _create_model(self) -> ThermalModel:
        return create_model(self.buildings, self.days)

    @cached_property
    def peak_charge(self) -> tuple[FloatArray, FloatArray]:
        (thresholds, prices), nameplate = super().peak_charge, self.buildings.nameplate
        assert nameplate.backup_capacity is not None
        margins = self._cycling_margin * nameplate.backup_capacity * nameplate.has_staged_backup
        return thresholds - margins * self._is_heating, prices

    def choose_setpoints(self, state: FloatArray, actions: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the controller's (cooling, heating) setpoints."""
        nameplate = self.buildings.nameplate
        cooling, heating = compute_setpoints(nameplate.preferred_temperature, self._is_heating, actions)
        assert heating is not None
        return cooling, limit_recovery(nameplate, heating, state[-1], state[0], self._max_ramp_setpoints)

    def compute_excess(self, temperatures: FloatArray) -> FloatArray:
        """Return the K beyond the comfort band. A side for which the home has no equipment does not count."""
        deviations = temperatures - self.buildings.nameplate.preferred_temperature
        excess: FloatArray = (
            np.maximum(deviations * self._can_cool, -deviations * self._can_heat) - COMFORT_HALF_WIDTH
        )
        return excess

    def _compute_swing_limits(self, temperatures: FloatArray) -> tuple[FloatArray, FloatArray]:
        excess = self.compute_excess(temperatures)
        return np.maximum(excess - self.model.home.swing, 0), np.maximum(excess + self.model.home.swing, 0)

    def advance_hour(
        self, hour: int, state: FloatArray, actions: FloatArray, discomfort: FloatArray | float = 0.0
    ) -> Transition:
        setpoints = self.choose_setpoints(state, actions)
        temperatures, outputs = self.model.run_hour(hour, state, *setpoints)
        low, high = self._compute_swing_limits(temperatures[0])
        violations = (
            (high * high - low * low) / (4 * self.model.home.swing),
            (high**2 * high - low**2 * low) / (6 * self.model.home.swing),
        )
        next_state = np.concatenate([temperatures, setpoints[1][None]])
        return self._price_stages(hour, next_state, outputs, violations, discomfort)

    def _price_stages(
        self,
        hour: int,
        state: FloatArray,
        outputs: tuple[FloatArray, FloatArray, FloatArray],
        violations: tuple[FloatArray, FloatArray],
        discomfort: FloatArray | float,
    ) -> Transition:
        cooling, heat_pump, second_stage = outputs
        power, fuel_cost = self.model.compute_stage_power(hour, *outputs), self._fuel_prices * second_stage
        transition = self._price_hour(
            hour, state, cooling - heat_pump - second_stage, power, *violations, discomfort
        )
        reward = transition.reward - self.reward.cost_weight * fuel_cost
        return transition._replace(reward=reward, fuel_cost=fuel_cost)

    def backpropagate_hour(
        self,
        hour: int,
        state: FloatArray,
        actions: FloatArray,
        transition: Transition,
        reward_gradients: FloatArray,
        cooling_gradients: FloatArray,
        carried_gradients: FloatArray,
    ) -> FloatArray:
        model, home, heater, gradients = self.model, self.model.home, self.model.heater, carried_gradients[:2]
        setpoints, heating_setpoints = self.choose_setpoints(state, actions)
        _, cooling, heat_pump, second_stage, start_demand = model.run_stages(
            hour, state, setpoints, heating_setpoints
        )
        low, high = self._compute_swing_limits(transition.state[0])
        power_gradients = self._backpropagate_reward(
            hour, transition, (high - low) / (2 * self.model.home.swing), reward_gradients, carried_gradients
        )
        # Each stage's gradient is per K by which its output moves the indoor temperature.
        response = model.cooling_response[0]
        heat_gradients = response * gradients[0] + model.cooling_response[1] * gradients[1]
        rated_gradients = cooling_gradients + power_gradients / model.coefficient_of_performance[hour]
        is_modulating = (cooling > 0) & (cooling < home.cooling_output * model.cooling_limit[hour])
        cooler_gradients = is_modulating * (rated_gradients / home.cooling_output - heat_gradients) / response
        rated_gradients = power_gradients / heater.coefficient_of_performance[hour] - cooling_gradients
        is_modulating = (heat_pump > 0) & (heat_pump < home.heating_output * heater.heat_pump_limit[hour])
        pump_gradients = is_modulating * (rated_gradients / home.heating_output + heat_gradients) / response
        rated_gradients = power_gradients * heater.backup_power_ratio - cooling_gradients
        rated_gradients -= reward_gradients * self.reward.cost_weight * self._fuel_prices
        is_modulating = (second_stage > 0) & (
            second_stage < heater.total_limit[hour] - heater.heat_pump_limit[hour]
        )
        second_gradients = is_modulating * ((rated_gradients + heat_gradients) / response - pump_gradients)
        start_gradients = second_gradients * (second_stage == start_demand)
        setpoint_gradients = pump_gradients + second_gradients + carried_gradients[2]

        gradients[0] += cooler_gradients - pump_gradients - second_gradients + start_gradients
        np.add(model.transition[0] * gradients[0], model.transition[1] * gradients[1], out=gradients)
        preferred = self.buildings.nameplate.preferred_temperature
        is_limited = heating_setpoints != compute_setpoints(preferred, self._is_heating, actions)[1]
        is_ramp = is_limited & (
            (heating_setpoints == state[-1] + _MIN_RECOVERY_RATE) | (heating_setpoints == state[-1])
        )
        follows_room = is_limited & ~is_ramp & (heating_setpoints != self._max_ramp_setpoints)
        gradients[0] += setpoint_gradients * follows_room - start_gradients
        carried_gradients[2] = setpoint_gradients * is_ramp
        cooling_slopes, heating_slopes = (
            compute_setpoint_slopes(self._is_heating, actions, np.array(sign)) for sign in (1.0, -1.0)
        )
        action_gradients: FloatArray = (
            heating_slopes * setpoint_gradients * ~is_limited - cooling_slopes * cooler_gradients
        )
        return action_gradients

    def run_schedule(self, actions: FloatArray) -> list[Transition]:
        """A thermostat ramps up to its setpoint even if that lies inside the comfort band."""
        problem, preferred = copy.copy(self), self.buildings.nameplate.preferred_temperature
        problem._max_ramp_setpoints = np.maximum(
            self._max_ramp_setpoints, preferred - SETPOINT_RANGE * actions.max(axis=0)
        )
        transitions = [problem.advance_hour(0, self.initial_state, actions[0])]
        for hour, hour_actions in enumerate(actions[1:], 1):
            previous = transitions[-1]
            transitions.append(problem.advance_hour(hour, previous.state, hour_actions, previous.discomfort))
        return transitions


def create_control_problem(
    buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
) -> ControlProblem:
    return (HomeProblem if buildings.home else ControlProblem)(buildings, days, initial_state, reward)
