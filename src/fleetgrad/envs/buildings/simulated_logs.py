"""The noisy logs of simulated controllers, and the models that they fit to them."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.estimation.building_model.baselines import plan_tuned_precooling
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, LOG_STREAM, Days
from fleetgrad.estimation.building_model.fitting import (
    BuildingLog,
    FittedModels,
    fit_models,
    select_rows,
    simulate_days,
)
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE, ControlProblem, compute_setpoints
from fleetgrad.estimation.hashing import Keys, derive_keys, derive_member_keys, draw_uniform
from fleetgrad.estimation.own_building import LOG_DAY_COUNT, OwnBuildingTask

FITTED_DAY_COUNT = 7
"""A device fits its whole log. The last week gives nearly the same policy at a fraction of the cost."""
_JOINING_PASS_COUNT = 4
FIRST_LOG_SEED = 2**40
"""Above the seeds of training and evaluation episodes."""
_MEMBERS_PER_FIT = 32
_MAX_CACHED_COUNT = 200_000

# Standard deviations of the measurement errors.
_TEMPERATURE_NOISE, _HOME_TEMPERATURE_NOISE = 0.3, 0.1  # K; a home adds its own cycling
_COOLING_NOISE, _COOLING_BIAS, _POWER_NOISE = 0.1, 0.1, 0.05
_UNMEASURED_GAIN = 0.5
"""Relative to the occupied gain. It is an autoregression with this correlation:"""
_GAIN_CORRELATION = 0.7
_OVERRIDE_PROBABILITY = _GAP_PROBABILITY = 0.3
"""Per day. An override holds a setpoint within 3 K of the preferred one; either lasts 1 to 7 hours."""

MemberFits = dict[int, FloatArray]
"""By member index: the midnight temperatures of its log, then the fields of `FittedModels`."""


def simulate_log(problem: ControlProblem, member_keys: Keys) -> BuildingLog:
    """Return what the controllers record under the tuned schedule. A member's rows are consecutive days."""
    day_count = problem.initial_state.shape[1] // len(member_keys)
    day_indexes = np.tile(np.arange(day_count), len(member_keys))
    draws = draw_uniform(
        derive_keys(member_keys.repeat(day_count), day_indexes), 7 + 4 * HOUR_COUNT, LOG_STREAM
    )
    gain_noise, temperature_noise, cooling_noise, power_noise = 3**0.5 * draws[7:].reshape(4, HOUR_COUNT, -1)
    is_overridden, is_missing = (
        (chance < 2 * probability - 1) & (np.abs(HOURS - 12 - 12 * middle) < 2 + 1.5 * length)
        for probability, (chance, middle, length) in (
            (_OVERRIDE_PROBABILITY, draws[:3]),
            (_GAP_PROBABILITY, draws[3:6]),
        )
    )
    actions = np.where(is_overridden, 3 * draws[6] / SETPOINT_RANGE, plan_tuned_precooling(problem.days))
    preferred = problem.buildings.nameplate.preferred_temperature
    setpoints, heating_setpoints = compute_setpoints(preferred, problem.days.is_heating, actions)

    for hour in range(1, HOUR_COUNT):
        gain_noise[hour] *= (1 - _GAIN_CORRELATION**2) ** 0.5
        gain_noise[hour] += _GAIN_CORRELATION * gain_noise[hour - 1]
    gains = _UNMEASURED_GAIN * problem.buildings.occupied_gain * gain_noise
    model = problem.model
    model = replace(model, forcing=model.forcing + model.cooling_response * gains[:, None])
    state = problem.initial_state
    for _ in range(_JOINING_PASS_COUNT):  # after pass n, a day follows from the n days before it
        (temperatures, cooling), final_state = simulate_days(model, state, setpoints, heating_setpoints)
        state = np.where(day_indexes == 0, problem.initial_state, np.roll(final_state, 1, axis=1))

    cooling_bias = 3**0.5 * _COOLING_BIAS * draw_uniform(member_keys, 1, LOG_STREAM).repeat(day_count)
    measurements = [
        temperatures
        + (_HOME_TEMPERATURE_NOISE if problem.buildings.home else _TEMPERATURE_NOISE) * temperature_noise,
        cooling * (1 + cooling_bias) * (1 + _COOLING_NOISE * cooling_noise),
        model.compute_power(cooling) * (1 + _POWER_NOISE * power_noise),
    ]
    known_days = _select_known_days(problem.days)
    temperatures, cooling, power = np.where(is_missing, np.nan, measurements)
    return BuildingLog(known_days, setpoints, temperatures, cooling, power, heating_setpoints)


class SimulatedControllers:
    """Gives members the task that their controllers build from a log. Each is fitted on first use.

    In `create_problem`, consecutive seeds must be consecutive days.
    """

    def __init__(
        self,
        create_problem: Callable[[IntArray, IntArray], ControlProblem],
        seed: int,
        mass_factor: float = 1.0,
    ) -> None:
        self._create_problem, self._seed, self._mass_factor = create_problem, seed, mass_factor
        self._fits: MemberFits = {}

    def create_own_task(self, member_indexes: IntArray) -> tuple[OwnBuildingTask, IntArray]:
        """Return the task of the distinct members, and each row's building index in it."""
        distinct_members, building_indexes = np.unique(member_indexes, return_inverse=True)
        values = np.stack(list(self.compute_fits(distinct_members.tolist()).values()), axis=1)
        problem = self._create_logged_problem(distinct_members)
        task = OwnBuildingTask(
            _select_nameplates(problem),
            FittedModels(values[LOG_DAY_COUNT:-1], values[-1]),
            _select_known_days(problem.days),
            values[:LOG_DAY_COUNT].T.ravel(),
            problem.reward,
        )
        return task, building_indexes

    def compute_fits(self, members: list[int]) -> MemberFits:
        """Return the fits of `members` in order, and cache those that are new."""
        if len(self._fits) > _MAX_CACHED_COUNT:
            self._fits = {}
        cache = self._fits
        missing = [member for member in members if member not in cache]
        for start in range(0, len(missing), _MEMBERS_PER_FIT):
            chunk = missing[start : start + _MEMBERS_PER_FIT]
            models, temperatures = self.fit_members(np.array(chunk))
            cache.update(zip(chunk, np.vstack([temperatures.T, *models]).T, strict=True))
        return {member: cache[member] for member in members}

    def add_fits(self, fits: MemberFits) -> None:
        """Cache the result of `compute_fits` in another process."""
        self._fits.update(fits)

    def fit_members(
        self, member_indexes: IntArray, day_count: int = FITTED_DAY_COUNT
    ) -> tuple[FittedModels, FloatArray]:
        """Return the models of the logs' last days, and the midnight temperatures by (member, day)."""
        problem = self._create_logged_problem(member_indexes)
        log = simulate_log(problem, derive_member_keys(self._seed, "fleet", member_indexes))
        rows = np.arange(len(member_indexes) * LOG_DAY_COUNT).reshape(-1, LOG_DAY_COUNT)
        models, _ = fit_models(_select_nameplates(problem), select_rows(log, rows[:, -day_count:].ravel()))
        models.log_parameters[:2] += np.log(self._mass_factor)
        return models, np.where(rows % LOG_DAY_COUNT, log.indoor_temperatures[-1, rows - 1], np.nan)

    def _create_logged_problem(self, member_indexes: IntArray) -> ControlProblem:
        seeds = np.tile(FIRST_LOG_SEED + np.arange(LOG_DAY_COUNT), len(member_indexes))
        return self._create_problem(member_indexes.repeat(LOG_DAY_COUNT), seeds)


def _select_nameplates(problem: ControlProblem) -> Nameplate:
    nameplate = problem.buildings.nameplate
    return select_rows(nameplate, np.arange(0, len(nameplate.floor_area), LOG_DAY_COUNT))


def _select_known_days(days: Days) -> Days:
    """A controller does not measure the irradiance."""
    return replace(days, weather=days.weather._replace(irradiance=days.forecast.irradiance))
