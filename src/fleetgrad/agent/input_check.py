"""Finds the faults of a device without a model, from its observations, actions and rewards.

Its gradients are too noisy to show most of them to the coordinator. See journal/decisions/suspects.md.
"""

import math
from collections import deque
from typing import Self

import numpy as np

from fleetgrad.agent.store import Document
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.observations import (
    ALL_YEAR_OBSERVATION_SCHEMA,
    HOME_OBSERVATION_SCHEMA,
    OBSERVATION_SCHEMA,
)
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, SETPOINT_RANGE
from fleetgrad.estimation.diagnosis import is_wrong_output
from fleetgrad.policy.heads import SampleArray
from fleetgrad.protocol.messages import DeviceFault

_SCHEMAS = {len(s): s for s in (OBSERVATION_SCHEMA, ALL_YEAR_OBSERVATION_SCHEMA, HOME_OBSERVATION_SCHEMA)}
_EQUIPMENT_FIELDS = ("compressor", "resistance_heater", "furnace")
"""If all are 0, the home has nothing with which to follow a setpoint in this hour."""
WINDOW_STEP_COUNT, _STUCK_STEP_COUNT, _MIN_CONTRADICTION_COUNT = 96, 46, 8
_MAX_INVALID_SHARE = 0.25
# These four are in K. The last two are relative to the preferred temperature.
_MAX_STUCK_CHANGE = 0.01
_SETPOINT_TOLERANCE = 1.0
_MAX_TEMPERATURE = 30.0
_CONSTANT_SETPOINTS = np.arange(-_MAX_TEMPERATURE, _MAX_TEMPERATURE, 0.5)[:, None]
_MIN_CONTRADICTION_RATIO = 4
"""Of the requested setpoints to the best constant one. An occupant's short overrides contradict both."""


def _decode_building_observation(observation: FloatArray) -> dict[str, float] | None:
    """Return None unless `observation` has the size and the clock fields of a building's."""
    if (schema := _SCHEMAS.get(len(observation))) is None or not np.isfinite(observation).all():
        return None
    pairs = zip(schema.items(), observation.tolist(), strict=True)
    values = {name: field.offset + field.scale * value for (name, field), value in pairs}
    angle = math.tau * values["hour"] / HOUR_COUNT
    error = math.dist((values["hour_sine"], values["hour_cosine"]), (math.sin(angle), math.cos(angle)))
    return values if error < 0.01 else None


def _diagnose_building(hours: FloatArray) -> DeviceFault:
    """`hours` has the rows of `InputCheck._hours`."""
    start_temperatures, temperatures, load_ratios, is_heating, prices, setpoints, rewards = hours.T
    if np.mean(np.abs(temperatures) > _MAX_TEMPERATURE) > _MAX_INVALID_SHARE:
        return DeviceFault.INVALID_SENSOR
    is_constant = np.abs(temperatures - start_temperatures)[-_STUCK_STEP_COUNT:] < _MAX_STUCK_CHANGE
    is_acting = np.isfinite(setpoints)  # a fallback may hold one temperature all day
    if np.sum(is_constant & is_acting[-_STUCK_STEP_COUNT:]) == _STUCK_STEP_COUNT:
        return DeviceFault.STUCK_SENSOR

    # A comfort limit of the thermostat may end a setback anywhere outside the comfort band.
    requested = np.minimum(setpoints, np.maximum(temperatures, COMFORT_HALF_WIDTH))
    deficits = np.vstack([temperatures - requested, temperatures - _CONSTANT_SETPOINTS])
    is_missed = is_acting & (np.abs(deficits) > _SETPOINT_TOLERANCE)
    count, *other_counts = (is_missed & is_wrong_output(deficits, load_ratios, is_heating > 0.5)).sum(axis=1)
    constant_count = min(other_counts) if np.ptp(load_ratios) else 0
    if count >= _MIN_CONTRADICTION_COUNT + _MIN_CONTRADICTION_RATIO * constant_count:
        return DeviceFault.STUCK_ACTUATOR
    if np.nansum(np.sign(rewards[prices >= 0])) >= _MIN_CONTRADICTION_COUNT:
        return DeviceFault.INVALID_REWARD
    return DeviceFault.NONE


class InputCheck:
    """Judges the most recent steps. Unless they are a building's, they need only be finite."""

    def __init__(self) -> None:
        self._invalid_steps: deque[tuple[bool, bool]] = deque(maxlen=WINDOW_STEP_COUNT)
        """Whether the observation and the reward were not finite."""
        self._hours: deque[list[float]] = deque(maxlen=WINDOW_STEP_COUNT)
        """Without the last hour of each episode, whose reward has a credit for stored heat."""
        self._previous: dict[str, float] | None = None
        self._setpoint = self._reward = math.nan

    def to_document(self) -> Document:
        """Call it between episodes."""
        return {"invalid_steps": list(self._invalid_steps), "hours": np.array(self._hours, float).tolist()}

    @classmethod
    def from_document(cls, document: Document) -> Self:
        check = cls()
        check._invalid_steps.extend(
            (bool(sensor), bool(reward)) for sensor, reward in document["invalid_steps"]
        )
        check._hours.extend(document["hours"])
        return check

    def record_step(self, observation: FloatArray, action: SampleArray | None) -> None:
        previous, current = self._previous, _decode_building_observation(observation)
        if previous and current:
            temperatures = previous["indoor_temperature"], current["indoor_temperature"]
            conditions = current["previous_load_ratio"], current.get("heating", 0), previous["price"]
            self._hours.append([*temperatures, *conditions, self._setpoint, self._reward])
        self._invalid_steps.append((not np.isfinite(observation).all(), False))
        self._previous, self._setpoint, self._reward = current, math.nan, math.nan
        if current and action is not None and max(current.get(name, 1) for name in _EQUIPMENT_FIELDS) > 0.01:
            self._setpoint = SETPOINT_RANGE * float(action.flat[0])

    def record_reward(self, reward: float) -> None:
        self._reward = reward
        self._invalid_steps[-1] = self._invalid_steps[-1][0], not math.isfinite(reward)

    def end_episode(self) -> DeviceFault:
        self._previous = None
        if self._invalid_steps:
            sensor_share, reward_share = np.mean(self._invalid_steps, axis=0)
            if sensor_share > _MAX_INVALID_SHARE:
                return DeviceFault.INVALID_SENSOR
            if reward_share > _MAX_INVALID_SHARE:
                return DeviceFault.INVALID_REWARD
        return _diagnose_building(np.array(self._hours)) if self._hours else DeviceFault.NONE
