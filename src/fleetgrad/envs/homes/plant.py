"""The true dynamics of a simulated home, in steps of 6 minutes, which is also the minimum run time.

Unlike the controller's model, it has a third thermal node, an on/off thermostat with hysteresis, losses at
each start and from defrosting, infiltration that grows in the cold, open windows, and irregular heat gains.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.envs.homes.population import Homes
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Days
from fleetgrad.estimation.building_model.home_problem import HomeProblem
from fleetgrad.estimation.building_model.home_thermal import (
    GROUND_TEMPERATURE,
    HomeModel,
    compute_other_gains,
    create_model,
)
from fleetgrad.estimation.building_model.problem import RewardWeights, Transition
from fleetgrad.estimation.building_model.thermal import VACANT_GAIN_SHARE, ThermalModel
from fleetgrad.estimation.hashing import Keys, draw_uniform

_STEP_COUNT = 10
_START_LOSS = 0.15
"""Of a compressor's output in the first step of a run."""
_SOLAR_SHARES = (0.3, 0.25, 0.45)  # interior, envelope, mass
_OTHER_HEATING_SETPOINT = 19.0  # °C, in a home whose heating is not connected to the thermostat
_OVERRIDE_HOURS, _OVERRIDE_OFFSET = 3, 0.5  # hours, and K from the preferred temperature
_RANDOM_OVERRIDE_PROBABILITY, _OPEN_WINDOW_PROBABILITY = 0.1, 0.3  # per day
_DISTURBANCE_STREAM, _OVERRIDE_STREAM = 13, 14

Outputs = tuple[FloatArray, FloatArray, FloatArray]


@dataclass(frozen=True)
class Plant(HomeModel):
    """The state is the interior, envelope and mass temperature, then whether each stage runs."""

    homes: Homes
    days: Days
    episode_keys: Keys

    @cached_property
    def _inputs(self) -> tuple[FloatArray, FloatArray]:
        """Return each hour's heat flow into each node at 0 °C, and the node's conductance to outside."""
        homes, days, outdoor = self.homes, self.days, self.days.weather.temperature
        chances, levels, *noise = draw_uniform(self.episode_keys, 2 + HOUR_COUNT // 3, _DISTURBANCE_STREAM)
        gains = homes.occupied_gain * np.where(days.is_occupied, 1.0, VACANT_GAIN_SHARE)
        gains *= 1 + 0.3 * levels + 0.6 * np.repeat(noise, 3, axis=0)
        difference = outdoor - homes.nameplate.preferred_temperature
        may_open = days.is_occupied & (days.load_signs > 0) & (np.abs(difference + 1.5) < 2.5)
        is_open = may_open & ((chances < 2 * _OPEN_WINDOW_PROBABILITY - 1) | (self.cooling_limit[0] == 0))
        ventilation = (0.8 + 0.012 * np.abs(difference) + 3 * is_open) / homes.ventilation_resistance
        heat = np.multiply.outer(_SOLAR_SHARES, homes.solar_aperture * days.weather.irradiance)
        heat[0] += ventilation * outdoor + self.home.ground_conductance * GROUND_TEMPERATURE
        heat[0] += gains + compute_other_gains(self.home)
        heat[1] += outdoor / homes.envelope_resistance
        conductances = np.zeros_like(heat)
        conductances[0], conductances[1] = (
            ventilation + self.home.ground_conductance,
            1 / homes.envelope_resistance,
        )
        return heat.swapaxes(0, 1), conductances.swapaxes(0, 1)

    def simulate_hour(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray
    ) -> tuple[FloatArray, Outputs, FloatArray]:
        """Return the next state, each stage's output in rated kW, and the temperature after each step."""
        homes, home, heater, rates = self.homes, self.home, self.heater, 1 / (_STEP_COUNT * self.capacitances)
        capacities = np.array(
            [self.cooling_limit[hour], heater.heat_pump_limit[hour], heater.total_limit[hour]]
        )
        capacities[2] -= capacities[1]
        defrost_factors = 1 - 0.1 * np.exp(-(((self.days.weather.temperature[hour] - 1) / 5) ** 2))
        warming = rates[0] * capacities
        warming[:2] *= [-home.cooling_output, home.heating_output * defrost_factors]
        start_losses = warming * [[_START_LOSS], [_START_LOSS], [0]]
        # A stage runs while its signed temperature is below its start threshold, or once on, its stop one.
        signs, target = np.array([[-1.0], [1], [1]]), heating_setpoints + home.heating_offset
        starts = np.array([-setpoints - home.cooling_offset, target, target]) - homes.hysteresis
        starts[2] = target - np.maximum(home.droop * (capacities[1] > 0), homes.hysteresis)
        stops = starts + 2 * homes.hysteresis
        stops[2] = np.where(homes.is_latching, np.maximum(target, stops[2]), stops[2])
        floors = np.where(heater.total_limit[hour] > 0, -np.inf, _OTHER_HEATING_SETPOINT)

        forcing, decay = rates * self._inputs[0][hour], 1 - rates * self._inputs[1][hour]
        conductances = np.array([1 / homes.coupling_resistance, homes.mass_conductance])
        nodes, is_running = state[:3].copy(), state[3:6] > 0
        temperatures, run_counts = np.empty((_STEP_COUNT, nodes.shape[1])), np.zeros(nodes.shape, np.uint8)
        for step in range(_STEP_COUNT):
            signed, was_running = signs * nodes[0], is_running
            is_running = (signed < starts) | (was_running & (signed < stops))
            run_counts += is_running
            flows = conductances * (nodes[0] - nodes[1:])
            delivered = is_running * (warming - start_losses * ~was_running)
            nodes *= decay
            nodes[0] += delivered.sum(axis=0) - rates[0] * (flows[0] + flows[1])
            nodes[1:] += rates[1:] * flows
            nodes += forcing
            temperatures[step] = np.maximum(nodes[0], floors, out=nodes[0])
        cooling, heat_pump, second_stage = capacities * run_counts / _STEP_COUNT
        return np.concatenate([nodes, is_running]), (cooling, heat_pump, second_stage), temperatures

    def run_hour(
        self, hour: int, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray
    ) -> tuple[FloatArray, Outputs]:
        next_state, outputs, _ = self.simulate_hour(hour, state, setpoints, heating_setpoints)
        return np.concatenate([next_state, state[len(next_state) :]]), outputs


class PlantProblem(HomeProblem):
    """A `Plant` and its occupants. Only attacks use its derivatives, which are those of an hourly model.

    The state's last row but one counts down the hours of an override, and is negative for cooling.
    """

    model: Plant
    buildings: Homes

    def __init__(
        self, homes: Homes, days: Days, initial_state: FloatArray, reward: RewardWeights, episode_keys: Keys
    ) -> None:
        self._episode_keys = episode_keys
        state = np.vstack([initial_state, initial_state[0], np.zeros((4, len(episode_keys)))])
        super().__init__(homes, days, state, reward)

    def _create_model(self) -> ThermalModel:
        model = create_model(self.buildings, self.days)
        fields: dict[str, Any] = vars(model) | {
            "capacitances": np.vstack([model.capacitances, self.buildings.mass_capacitance])
        }
        return Plant(**fields, homes=self.buildings, days=self.days, episode_keys=self._episode_keys)

    @cached_property
    def _is_random_override(self) -> BoolArray:
        fractions = (draw_uniform(self._episode_keys, 1, _OVERRIDE_STREAM)[0] + 1) / 2
        is_selected: BoolArray = np.floor(fractions * HOUR_COUNT / _RANDOM_OVERRIDE_PROBABILITY) == HOURS
        return is_selected

    def update_overrides(self, hour: int, state: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the overrides' remaining hours, as in the state, and their setpoints, which are else NaN."""
        preferred, remaining = self.buildings.nameplate.preferred_temperature, state[-2] - np.sign(state[-2])
        is_uncomfortable = np.abs(state[0] - preferred) > self.buildings.override_deviation
        signs = np.where(is_uncomfortable, np.sign(preferred - state[0]), -self.days.load_signs)
        is_starting = self.days.is_occupied[hour] & (is_uncomfortable | self._is_random_override[hour])
        remaining = np.where(is_starting, _OVERRIDE_HOURS * signs, remaining)
        return remaining, np.where(remaining, preferred - _OVERRIDE_OFFSET * np.sign(remaining), np.nan)

    def hold_setpoints(
        self,
        hour: int,
        state: FloatArray,
        setpoints: FloatArray,
        heating_setpoints: FloatArray,
        discomfort: FloatArray | float,
    ) -> tuple[Transition, Outputs]:
        """Run an hour under the controller's setpoints, the occupants' overrides and their switch."""
        remaining, overrides = self.update_overrides(hour, state)
        heating_setpoints = np.where(remaining > 0, overrides, heating_setpoints)
        switches = self.get_switches(remaining)
        next_state, outputs, temperatures = self.model.simulate_hour(
            hour,
            state,
            np.where(switches > 0, np.inf, np.where(remaining < 0, overrides, setpoints)),
            np.where(switches < 0, -np.inf, heating_setpoints),
        )
        violations = np.maximum(self.compute_excess(temperatures), 0)
        means = violations.mean(axis=0), np.square(violations).mean(axis=0)
        next_state = np.vstack([next_state, remaining, heating_setpoints])
        return self._price_stages(hour, next_state, outputs, means, discomfort), outputs

    def get_switches(self, remaining_hours: FloatArray) -> FloatArray:
        """Return 1 for heat, -1 for cool and 0 for auto. Occupants who override also set the switch."""
        manual_switches = -self.days.load_signs * self.buildings.has_manual_switch
        return np.where(remaining_hours, np.sign(remaining_hours), manual_switches)

    def advance_hour(
        self, hour: int, state: FloatArray, actions: FloatArray, discomfort: FloatArray | float = 0.0
    ) -> Transition:
        return self.hold_setpoints(hour, state, *self.choose_setpoints(state, actions), discomfort)[0]

    @cached_property
    def _hourly_problem(self) -> HomeProblem:
        """The same homes, with the mass at the temperature of the interior."""
        homes = self.buildings
        homes = replace(homes, interior_capacitance=homes.interior_capacitance + homes.mass_capacitance)
        return HomeProblem(homes, self.days, self.initial_state[:2], self.reward)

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
        problem, hourly_state = self._hourly_problem, state[[2, 1, -1]]
        transition = problem.advance_hour(hour, hourly_state, actions)._replace(
            discomfort=transition.discomfort
        )
        return problem.backpropagate_hour(
            hour,
            hourly_state,
            actions,
            transition,
            reward_gradients,
            cooling_gradients,
            carried_gradients[:4],
        )
