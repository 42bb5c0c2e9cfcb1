"""The control problem of one day per row: dynamics, the local thermostat and the reward."""

from functools import cached_property
from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days
from fleetgrad.estimation.building_model.population import BuildingParameters
from fleetgrad.estimation.building_model.thermal import ThermalModel, create_thermal_model

SETPOINT_RANGE = 5.0
"""In K per unit of action."""
MIN_DEADBAND = 1.0  # K between the heating and the cooling setpoint
COMFORT_HALF_WIDTH = 2.0  # K
REFERENCE_FLOOR_AREA = 150.0  # m²
EXCESS_DISCOMFORT_ENERGY = 2.0
"""A K·h above the limit costs as much as this many kWh per 150 m² in an event: more than it saves."""
_PEAK_THRESHOLD_RATIO = 0.85
"""Of a thermostat's highest steady-state power. Thermal mass keeps its real peak about this low."""
FREE_POWER_RATIO = 0.3
"""This share of the rated power is never charged, so that load can move freely on mild days."""
RATED_EFFICIENCY = 3.0


class RewardWeights(Protocol):
    """The fields of `config.environment.RewardConfig`, which a controller does not import."""

    @property
    def cost_weight(self) -> float: ...

    @property
    def event_charge(self) -> float: ...

    @property
    def discomfort_weight(self) -> float: ...

    @property
    def peak_charge(self) -> float: ...

    @property
    def discomfort_limit(self) -> float | None: ...


class Transition(NamedTuple):
    state: FloatArray  # (2, rows), at the end of the hour
    cooling: FloatArray  # kW of heat, negative for heating
    power: FloatArray  # kW of electricity
    violation: FloatArray  # K outside the comfort band
    reward: FloatArray
    discomfort: FloatArray | float
    """Occupied K·h since midnight. It is counted only if the reward has a `discomfort_limit`."""
    fuel_cost: FloatArray | float = 0.0


def compute_setpoints(
    preferred_temperature: FloatArray, is_heating: BoolArray | None, actions: FloatArray
) -> tuple[FloatArray, FloatArray | None]:
    """Return the (cooling, heating) setpoints. In either season, a higher action uses less energy.

    The action moves the setpoint of the day's mode. The other setpoint stays at the edge of the comfort band,
    unless the action is a setback beyond the band or the deadband displaces it.
    """
    offsets = SETPOINT_RANGE * actions
    if is_heating is None:
        return preferred_temperature + offsets, None
    other_offsets = np.maximum(np.maximum(offsets, MIN_DEADBAND - offsets), COMFORT_HALF_WIDTH)
    return (
        preferred_temperature + np.where(is_heating, other_offsets, offsets),
        preferred_temperature - np.where(is_heating, offsets, other_offsets),
    )


def compute_setpoint_slopes(is_heating: BoolArray, actions: FloatArray, cooling: FloatArray) -> FloatArray:
    """Return the derivative, with respect to the action, of the setpoint that caused `cooling`."""
    offsets = SETPOINT_RANGE * actions
    other_slopes = 1.0 * (offsets > COMFORT_HALF_WIDTH) - (MIN_DEADBAND - offsets > COMFORT_HALF_WIDTH)
    slopes: FloatArray = np.sign(cooling) * np.where(is_heating == (cooling < 0), 1.0, other_slopes)
    return SETPOINT_RANGE * slopes


class ControlProblem:
    """Holds no episode state, so several controllers can be run on the same days."""

    def __init__(
        self, buildings: BuildingParameters, days: Days, initial_state: FloatArray, reward: RewardWeights
    ) -> None:
        self.buildings = buildings
        self.days = days
        self.reward = reward
        self.initial_state = initial_state
        self.model = model = self._create_model()
        nameplate = buildings.nameplate
        self.power_prices = reward.cost_weight * days.prices + reward.event_charge * days.events.is_active
        efficiency = model.coefficient_of_performance
        if days.is_heating is not None:  # that of one more kWh of heat, which may come from the back-up
            heating_slopes = model.compute_power_slopes(np.minimum(self._thermostat_cooling, -1e-9))
            efficiency = np.where(days.is_heating, -1 / heating_slopes, efficiency)
        prices, efficiency = self._select_restoring_rates(efficiency)
        self.stored_heat_efficiency = days.load_signs * efficiency
        self.stored_heat_price = np.maximum(prices, 0) / self.stored_heat_efficiency
        # Trapezoid rule: the temperature at the end of an hour also starts the next one.
        self.occupied_hours = 0.5 * days.is_occupied + 0.5 * np.roll(days.is_occupied, -1, axis=0)
        importance = nameplate.comfort_priority * nameplate.floor_area / REFERENCE_FLOOR_AREA
        self.discomfort_prices = reward.discomfort_weight * importance * self.occupied_hours

    def _create_model(self) -> ThermalModel:
        return create_thermal_model(self.buildings, self.days)

    def _select_restoring_rates(self, efficiency: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the (price, efficiency) at which the next day removes or replaces heat: the day's cheapest.

        Without this charge, a policy could spend the initial state for free.
        """
        cheapest_hours = (self.days.prices / efficiency).argmin(axis=0), np.arange(efficiency.shape[1])
        return self.days.prices[cheapest_hours], efficiency[cheapest_hours]

    @cached_property
    def terminal_prices(self) -> FloatArray:
        """Per K by which each node ends the day warmer than it began."""
        prices: FloatArray = self.reward.cost_weight * self.stored_heat_price * self.model.capacitances
        return prices

    @cached_property
    def _thermostat_cooling(self) -> FloatArray:
        edge = self.buildings.nameplate.preferred_temperature + COMFORT_HALF_WIDTH * self.days.load_signs
        return self.model.compute_steady_cooling(edge)

    @cached_property
    def excess_discomfort_prices(self) -> FloatArray:
        """Per K·h by which a day exceeds `reward.discomfort_limit`, with shape (rows,)."""
        price = self.reward.cost_weight * np.abs(self.days.prices).max(axis=0) + self.reward.event_charge
        size = self.buildings.nameplate.floor_area / REFERENCE_FLOOR_AREA
        prices: FloatArray = EXCESS_DISCOMFORT_ENERGY * size * price
        return prices

    def estimate_thermostat_peaks(self) -> FloatArray:
        signs = self.days.load_signs
        steady_power = self.model.compute_power(signs * np.maximum(signs * self._thermostat_cooling, 0))
        peaks: FloatArray = _PEAK_THRESHOLD_RATIO * steady_power.max(axis=0)
        return peaks

    @cached_property
    def peak_charge(self) -> tuple[FloatArray, FloatArray]:
        """Each row's (threshold, price): an hour costs price * (kW above the threshold)².

        The threshold follows the power that a thermostat needs in the day's hardest hour. Those hours
        coincide across the fleet, so buildings that stay below their thresholds make no new fleet peak.
        """
        nameplate, signs = self.buildings.nameplate, self.days.load_signs
        rated_power = nameplate.reference_capacity / RATED_EFFICIENCY
        if nameplate.heating_capacity is not None and nameplate.backup_capacity is not None:
            heating_power = nameplate.heating_capacity / RATED_EFFICIENCY + nameplate.backup_capacity
            rated_power = np.where((signs < 0) & (heating_power > 0), heating_power, rated_power)
        thresholds = np.maximum(self.estimate_thermostat_peaks(), FREE_POWER_RATIO * rated_power)
        return thresholds, self.reward.peak_charge / rated_power

    def advance_hour(
        self, hour: int, state: FloatArray, actions: FloatArray, discomfort: FloatArray | float = 0.0
    ) -> Transition:
        """`state` and `discomfort` are those of the previous hour's transition."""
        preferred = self.buildings.nameplate.preferred_temperature
        setpoints = compute_setpoints(preferred, self.days.is_heating, actions)
        return self._create_transition(hour, *self.model.advance_state(hour, state, *setpoints), discomfort)

    def _create_transition(
        self, hour: int, state: FloatArray, cooling: FloatArray, discomfort: FloatArray | float
    ) -> Transition:
        preferred = self.buildings.nameplate.preferred_temperature
        power = self.model.compute_power(cooling, hour)
        violation = np.maximum(np.abs(state[0] - preferred) - COMFORT_HALF_WIDTH, 0.0)
        return self._price_hour(hour, state, cooling, power, violation, violation * violation, discomfort)

    def _price_hour(
        self,
        hour: int,
        state: FloatArray,
        cooling: FloatArray,
        power: FloatArray,
        violation: FloatArray,
        squared_violation: FloatArray,
        discomfort: FloatArray | float,
    ) -> Transition:
        penalty = self.power_prices[hour] * power + self.discomfort_prices[hour] * squared_violation
        if self.reward.peak_charge:
            thresholds, prices = self.peak_charge
            penalty += prices * np.maximum(power - thresholds, 0.0) ** 2
        if (limit := self.reward.discomfort_limit) is not None:
            increase = violation * self.occupied_hours[hour]
            discomfort = discomfort + increase
            penalty += self.excess_discomfort_prices * np.minimum(
                np.maximum(discomfort - limit, 0.0), increase
            )
        if hour == HOUR_COUNT - 1:
            changes = (state - self.initial_state)[: len(self.terminal_prices)]
            penalty += (self.terminal_prices * changes).sum(axis=0)
        return Transition(state, cooling, power, violation, -penalty, discomfort)

    def _backpropagate_reward(
        self,
        hour: int,
        transition: Transition,
        violation_slopes: FloatArray | BoolArray,
        reward_gradients: FloatArray,
        gradients: FloatArray,
    ) -> FloatArray:
        """Add the terms of `_price_hour` to the carried `gradients`, and return that for the power."""
        violation_gradients = -2 * reward_gradients * self.discomfort_prices[hour] * transition.violation
        if (limit := self.reward.discomfort_limit) is not None:
            excess_gradients = -reward_gradients * self.excess_discomfort_prices
            weights = self.occupied_hours[hour] * violation_slopes
            gradients[-1] += excess_gradients * (transition.discomfort > limit)
            violation_gradients += gradients[-1] * weights
            previous_discomfort = transition.discomfort - self.occupied_hours[hour] * transition.violation
            gradients[-1] -= excess_gradients * (previous_discomfort > limit)
        deviation = transition.state[0] - self.buildings.nameplate.preferred_temperature
        gradients[0] += violation_gradients * np.sign(deviation)
        if hour == HOUR_COUNT - 1:
            gradients[:2] -= reward_gradients * self.terminal_prices
        power_prices = self.power_prices[hour]
        if self.reward.peak_charge:
            thresholds, prices = self.peak_charge
            power_prices = power_prices + 2 * prices * np.maximum(transition.power - thresholds, 0.0)
        power_gradients: FloatArray = -reward_gradients * power_prices
        return power_gradients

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
        """Turn gradients with respect to the result of `advance_hour` into ones for its actions.

        The rows of `carried_gradients` are for the state and then the discomfort, at the end of the hour.
        They are overwritten with those for its start.
        """
        model, cooling, gradients = self.model, transition.cooling, carried_gradients[:2]
        power_gradients = self._backpropagate_reward(
            hour, transition, transition.violation > 0, reward_gradients, carried_gradients
        )
        cooling_gradients = (
            cooling_gradients
            + power_gradients * model.compute_power_slopes(cooling, hour)
            - (model.cooling_response[0] * gradients[0] + model.cooling_response[1] * gradients[1])
        )
        is_modulating = (cooling > 0) & (cooling < model.cooling_limit[hour])
        if model.heater:
            is_modulating |= (cooling < 0) & (-cooling < model.heater.total_limit[hour])
        demand_gradients: FloatArray = cooling_gradients * is_modulating / model.cooling_response[0]
        gradients[0] += demand_gradients
        np.add(model.transition[0] * gradients[0], model.transition[1] * gradients[1], out=gradients)
        if self.days.is_heating is None:
            return -SETPOINT_RANGE * demand_gradients
        return -compute_setpoint_slopes(self.days.is_heating, actions, cooling) * demand_gradients

    def run_setpoints(self, setpoints: FloatArray, heating_setpoints: FloatArray | None) -> list[Transition]:
        """Apply cooling and heating setpoints with shape (24, rows)."""
        transitions: list[Transition] = []
        state = self.initial_state
        for hour in range(HOUR_COUNT):
            heating = None if heating_setpoints is None else heating_setpoints[hour]
            state, cooling = self.model.advance_state(hour, state, setpoints[hour], heating)
            discomfort = transitions[-1].discomfort if transitions else 0.0
            transitions.append(self._create_transition(hour, state, cooling, discomfort))
        return transitions

    def run_schedule(self, actions: FloatArray) -> list[Transition]:
        """Apply actions with shape (24, rows) that are fixed in advance."""
        preferred = self.buildings.nameplate.preferred_temperature
        return self.run_setpoints(*compute_setpoints(preferred, self.days.is_heating, actions))

    def compute_schedule_returns(self, actions: FloatArray) -> FloatArray:
        returns: FloatArray = np.sum([transition.reward for transition in self.run_schedule(actions)], axis=0)
        return returns
