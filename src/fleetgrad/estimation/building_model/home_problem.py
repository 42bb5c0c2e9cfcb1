"""The control problem of homes: staged equipment, fuel, temperature swings and a limit on recovery."""

from functools import cached_property

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days
from fleetgrad.estimation.building_model.home_thermal import HomeModel, create_model
from fleetgrad.estimation.building_model.population import BuildingParameters, Nameplate
from fleetgrad.estimation.building_model.problem import (
    COMFORT_HALF_WIDTH,
    ControlProblem,
    RewardWeights,
    Transition,
    compute_setpoint_slopes,
    compute_setpoints,
)
from fleetgrad.estimation.building_model.thermal import ThermalModel

_RECOVERY_DROOP_SHARE = 0.6
_MIN_RECOVERY_RATE = 0.3  # K per hour
_HEATING_PEAK_RATIO = 0.7
"""Of a thermostat's peak. It is below 1 because a quadratic charge does not deter a small excess."""
_TOLERATED_EXCESS = 1.0  # K beyond the comfort band, at which occupants begin to override
_OVERRIDE_RATE = 0.008  # per occupied hour and K² beyond that
_MORNING_EVENT_SHARE, _COLD_NIGHT_RANGE = 0.1, (-6.0, 2.0)
"""The share of midnight's stored heat that replaces event load falls to 0 across these °C outdoors."""
_MORNING_LOAD_RATIO = 1.25  # over the heat demand at midnight


def limit_recovery(
    nameplate: Nameplate, setpoints: FloatArray, previous_setpoints: FloatArray, temperatures: FloatArray
) -> FloatArray:
    """Return heating `setpoints` that rise slowly enough for the heat pump, without its resistance heater.

    A setpoint stays within the droop of the indoor temperature, or else rises at `_MIN_RECOVERY_RATE`.
    """
    assert nameplate.backup_droop is not None
    ramp = previous_setpoints + _MIN_RECOVERY_RATE
    limits = np.fmax(temperatures + _RECOVERY_DROOP_SHARE * nameplate.backup_droop, ramp)
    return np.where(nameplate.has_staged_backup, np.fmin(setpoints, limits), setpoints)


class HomeProblem(ControlProblem):
    """The last row of the state is the heating setpoint of the hour before."""

    model: HomeModel
    premium_weight = override_weight = 1.0
    """These scale the premium of `terminal_prices`, and `override_prices`. Set them before the first hour."""

    def __init__(
        self, buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
    ) -> None:
        nameplate = buildings.nameplate
        assert nameplate.fuel_price is not None and nameplate.furnace_capacity is not None
        assert days.is_heating is not None
        self._is_heating, has_furnace = days.is_heating, nameplate.furnace_capacity > 0
        lower_edge = nameplate.preferred_temperature - COMFORT_HALF_WIDTH
        super().__init__(buildings, days, np.vstack([initial_state, lower_edge]), reward)
        self._thermostat_state = state = self.initial_state.copy()
        state[: len(self.model.capacitances)] += (lower_edge - state[0]) * self._is_heating
        self.fuel_prices = nameplate.fuel_price * has_furnace
        self._can_cool, self._can_heat = nameplate.cooling_capacity > 0, self.model.heater.total_limit[0] > 0
        is_fuel_marginal = has_furnace & (
            self.stored_heat_efficiency * self.model.heater.backup_power_ratio < -0.5
        )
        self.stored_heat_price = self.stored_heat_price - self.fuel_prices * is_fuel_marginal

    def _create_model(self) -> ThermalModel:
        return create_model(self.buildings, self.days)

    def _select_restoring_rates(self, efficiency: FloatArray) -> tuple[FloatArray, FloatArray]:
        """A heated home cannot wait for the cheapest hour: it replaces missing heat right after midnight."""
        midnight_rates = self.days.prices[0], efficiency[-1]
        rates = np.where(self._is_heating, midnight_rates, super()._select_restoring_rates(efficiency))
        return rates[0], rates[1]

    @cached_property
    def terminal_prices(self) -> FloatArray:
        """Before a cold night, stored heat also lowers the next morning's event and peak charges."""
        shares = np.interp(self.days.weather.temperature[-1], _COLD_NIGHT_RANGE, (_MORNING_EVENT_SHARE, 0))
        morning_cooling = np.minimum(_MORNING_LOAD_RATIO * self._thermostat_cooling[-1], -1e-9)
        slopes = self.model.compute_power_slopes(morning_cooling, HOUR_COUNT - 1) * self._is_heating
        premiums: FloatArray = self.reward.event_charge * shares * slopes * self.model.capacitances
        return super().terminal_prices + self.premium_weight * premiums

    def estimate_thermostat_peaks(self) -> FloatArray:
        """Simulate the heating. The steady state overstates it, because the droop delays the second stage."""
        edge, peaks = self.buildings.nameplate.preferred_temperature - COMFORT_HALF_WIDTH, np.zeros(1)
        state = self._thermostat_state
        for hour in range(HOUR_COUNT):
            state, outputs = self.model.run_hour(hour, state, edge + np.inf, edge)
            peaks = np.maximum(peaks, self.model.compute_stage_power(hour, *outputs))
        return np.maximum(
            _HEATING_PEAK_RATIO * peaks, super().estimate_thermostat_peaks() * ~self._is_heating
        )

    @cached_property
    def override_prices(self) -> FloatArray:
        """The expected cost of overrides per K² beyond `_TOLERATED_EXCESS`. Each is an hour at full power."""
        (thresholds, peak_prices), model = self.peak_charge, self.model
        power = model.compute_power(
            np.where(self._is_heating, -model.heater.total_limit, model.cooling_limit)
        )
        costs = self.power_prices * power + peak_prices * np.maximum(power - thresholds, 0) ** 2
        prices: FloatArray = self.override_weight * _OVERRIDE_RATE * self.occupied_hours * costs
        return prices

    def choose_setpoints(self, state: FloatArray, actions: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the controller's (cooling, heating) setpoints."""
        nameplate = self.buildings.nameplate
        cooling, heating = compute_setpoints(nameplate.preferred_temperature, self._is_heating, actions)
        assert heating is not None
        return cooling, limit_recovery(nameplate, heating, state[-1], state[0])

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
        transition = self._price_stages(hour, next_state, outputs, violations, discomfort)
        override_costs = self.override_prices[hour] * np.maximum(high - _TOLERATED_EXCESS, 0) ** 2
        return transition._replace(reward=transition.reward - override_costs)

    def _price_stages(
        self,
        hour: int,
        state: FloatArray,
        outputs: tuple[FloatArray, FloatArray, FloatArray],
        violations: tuple[FloatArray, FloatArray],
        discomfort: FloatArray | float,
    ) -> Transition:
        cooling, heat_pump, second_stage = outputs
        power, fuel_cost = self.model.compute_stage_power(hour, *outputs), self.fuel_prices * second_stage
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
        preferred = self.buildings.nameplate.preferred_temperature
        override_slopes = 2 * self.override_prices[hour] * np.maximum(high - _TOLERATED_EXCESS, 0)
        gradients[0] -= reward_gradients * override_slopes * np.sign(transition.state[0] - preferred)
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
        rated_gradients -= reward_gradients * self.reward.cost_weight * self.fuel_prices
        is_modulating = (second_stage > 0) & (
            second_stage < heater.total_limit[hour] - heater.heat_pump_limit[hour]
        )
        second_gradients = is_modulating * ((rated_gradients + heat_gradients) / response - pump_gradients)
        start_gradients = second_gradients * (second_stage == start_demand)
        setpoint_gradients = pump_gradients + second_gradients + carried_gradients[2]

        gradients[0] += cooler_gradients - pump_gradients - second_gradients + start_gradients
        np.add(model.transition[0] * gradients[0], model.transition[1] * gradients[1], out=gradients)
        is_limited = heating_setpoints != compute_setpoints(preferred, self._is_heating, actions)[1]
        is_ramp = is_limited & (heating_setpoints == state[-1] + _MIN_RECOVERY_RATE)
        follows_room = is_limited & ~is_ramp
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
        transitions = [self.advance_hour(0, self.initial_state, actions[0])]
        for hour, hour_actions in enumerate(actions[1:], 1):
            previous = transitions[-1]
            transitions.append(self.advance_hour(hour, previous.state, hour_actions, previous.discomfort))
        return transitions


def create_control_problem(
    buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
) -> ControlProblem:
    return (HomeProblem if buildings.home else ControlProblem)(buildings, days, initial_state, reward)
