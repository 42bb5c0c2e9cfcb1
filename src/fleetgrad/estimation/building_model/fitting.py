"""Fits a building's parameters to its controller's own log.

The fit simulates the building and its thermostat from the logged setpoints, which are exact, and compares
the result with the measured temperature and cooling. Noisy measurements are never inputs of the model, so
their noise does not bias the parameters. A row of a log is one day; a building's days are adjacent rows.
"""

from dataclasses import dataclass, fields, is_dataclass
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, Days, select_cold_days
from fleetgrad.estimation.building_model.home_thermal import create_model
from fleetgrad.estimation.building_model.population import BuildingParameters, HomeParameters, Nameplate
from fleetgrad.estimation.building_model.thermal import (
    NOMINAL_CARNOT_FRACTION,
    ThermalModel,
)

Rows = TypeVar("Rows")

PRIOR_STD = 0.4
"""Of the logarithm of each thermal parameter, around its nameplate value."""
_HOME_PRIOR_STDS = np.array(
    [0.7, 0.7, 0.7, 0.5, 0.5, 0.6, 0.5, 0.35, 0.2, 0.2, 1.0, 0.4, 0.4, 0.4, 0.3, 0.3, 1.0]
)
"""The same for a home, followed by the fields of `HomeParameters` in the units of `FittedModels`."""
_HOME_ESTIMATE_STD = 0.6
_TYPICAL_SWING = 0.5  # K
_TYPICAL_GROUND_CONDUCTANCE, _TYPICAL_GAIN = 0.15, 5.0  # W/K and W, per m² of floor
TEMPERATURE_STD = 0.6  # K
LOAD_RATIO_STD = 0.12
"""Of the cooling over the rated capacity."""
_RESIDUAL_CORRELATION = 0.4
"""From one hour to the next: unmeasured heat gains last for hours."""
_OUTLIER_RESIDUAL = 2.0
"""In standard deviations. Huber's loss is linear beyond it."""
_WARM_UP_HOURS = 6
_MAX_METERED_HEATING_RATIO = 0.8
_MAX_POWER_RATIO, _MAX_AUXILIARY_POWER_SHARE = 3.0, 0.25
"""A plausible hour's power is at most this multiple of the nominal one, plus this share of the rated one."""
_MAX_STEP = 0.5
_DIFFERENCE_STEP = 1e-5


@dataclass(frozen=True)
class BuildingLog:
    """Hourly values with shape (24, rows). A missing measurement is NaN."""

    days: Days
    """As the controller knew them: the irradiance of `days.weather` is a forecast."""
    setpoints: FloatArray  # °C, including the occupants' overrides
    indoor_temperatures: FloatArray  # °C, at the end of the hour
    cooling: FloatArray  # kW of heat, estimated from run times; negative for heating
    power: FloatArray  # kW of electricity
    heating_setpoints: FloatArray | None = None
    second_stage: FloatArray | None = None  # kW of heat from the resistance heater or the furnace
    has_unmeasured_heating: BoolArray | None = None
    """By row. Such a day is left out, and the model does not predict the state in which it ends."""


class FittedModels(NamedTuple):
    """Each array's last axis is the building."""

    log_parameters: FloatArray
    """The logarithms of the seven thermal fields of `BuildingParameters`, in order.

    A home adds `HomeParameters`: offsets in K, gains over a typical one, and else logarithms of such ratios.
    """
    carnot_fraction: FloatArray

    def create_parameters(self, nameplate: Nameplate) -> BuildingParameters:
        interior, envelope, coupling, conduction, ventilation, aperture, gain = np.exp(
            self.log_parameters[:7]
        )
        return BuildingParameters(
            nameplate, interior, envelope, coupling, conduction, ventilation, aperture, gain,
            self.carnot_fraction, lift_sensitivity=1.0, home=self._create_home_parameters(nameplate),
        )  # fmt: skip

    def _create_home_parameters(self, nameplate: Nameplate) -> HomeParameters | None:
        if nameplate.backup_droop is None or nameplate.heating_capacity is None:
            return None
        droop, cooling_output, heating_output, ground = np.exp(self.log_parameters[7:11])
        scale = nameplate.floor_area / 1000
        constant_gain, sine_gain, cosine_gain = _TYPICAL_GAIN * scale * self.log_parameters[13:16]
        cooling_offset, heating_offset = self.log_parameters[11:13]
        return HomeParameters(
            droop * nameplate.backup_droop * (nameplate.heating_capacity > 0),
            cooling_output,
            heating_output,
            ground * _TYPICAL_GROUND_CONDUCTANCE * scale,
            cooling_offset,
            heating_offset,
            constant_gain,
            sine_gain,
            cosine_gain,
            _TYPICAL_SWING * np.exp(self.log_parameters[16]),
        )


def select_rows(record: Rows, indexes: IntArray) -> Rows:
    """Index the last axis of every array in nested dataclasses and named tuples."""
    value = cast(Any, record)
    if value is None:
        return record
    if isinstance(value, np.ndarray):
        return cast(Rows, value.take(indexes, axis=-1))
    items = [getattr(value, field.name) for field in fields(value)] if is_dataclass(value) else value
    return type(record)(*(select_rows(item, indexes) for item in items))


def create_nameplate_models(nameplate: Nameplate) -> FittedModels:
    """Return the prior: typical proportions of the estimated capacitance and heat loss, and of the area."""
    capacitance, resistance = nameplate.estimated_capacitance, 1 / nameplate.estimated_heat_loss
    area = nameplate.floor_area
    values = [0.15 * capacitance, 0.85 * capacitance, 100 / area, 1.4 * resistance, 2.5 * resistance]
    parameters = np.zeros((len(create_prior_covariance(nameplate)), len(area)))
    parameters[:7] = np.log([*values, area / 40, area / 180])
    return FittedModels(parameters, np.full(len(area), NOMINAL_CARNOT_FRACTION))


def create_prior_covariance(nameplate: Nameplate) -> FloatArray:
    if not nameplate.is_home:
        return PRIOR_STD**2 * np.eye(7)
    covariance = np.diag(_HOME_PRIOR_STDS**2)
    for indexes in (
        slice(0, 2),
        slice(3, 5),
    ):  # the capacitances share one estimate, and so do the heat losses
        covariance[indexes, indexes] += _HOME_ESTIMATE_STD**2
    return covariance


def simulate_days(
    model: ThermalModel, state: FloatArray, setpoints: FloatArray, heating_setpoints: FloatArray | None
) -> tuple[FloatArray, FloatArray]:
    """Return the (indoor temperatures, cooling), with shape (2, 24, rows), and the final state."""
    outputs = np.empty((2, *setpoints.shape))
    for hour in range(HOUR_COUNT):
        heating = None if heating_setpoints is None else heating_setpoints[hour]
        state, outputs[1, hour] = model.advance_state(hour, state, setpoints[hour], heating)
        outputs[0, hour] = state[0]
    return outputs, state


class _Replay:
    """Simulates a log with candidate models, all days at once.

    A day starts from the state in which the day before ended in the previous simulation, so that the days
    join up as the fit converges. A building's first day starts from its own end, and has a warm-up.
    """

    def __init__(self, nameplate: Nameplate, log: BuildingLog, variant_count: int) -> None:
        self._building_count, row_count = len(nameplate.floor_area), log.setpoints.shape[1]
        day_count = row_count // self._building_count
        rows = np.tile(np.arange(row_count), variant_count)
        self._building_indexes = rows // day_count
        self._is_first_day = rows % day_count == 0
        self._nameplate, self._log = select_rows(nameplate, self._building_indexes), select_rows(log, rows)
        self._measurements = np.array([self._log.indoor_temperatures, self._log.cooling])
        if (is_excluded := self._log.has_unmeasured_heating) is not None:
            self._measurements[..., is_excluded] = np.nan
            self._is_first_day |= np.roll(is_excluded, 1)
        self._previous_rows = rows - ~self._is_first_day
        if nameplate.is_home:  # a home that only cools has some other heating, which is not measured
            is_cold = select_cold_days(self._nameplate, self._log.days.weather)
            self._measurements[..., (self._nameplate.total_heating_capacity == 0) & is_cold] = np.nan
        self._start_state = np.array([self._nameplate.preferred_temperature + 1.5] * 2)

    def compute_errors(self, models: FittedModels, offsets: FloatArray) -> FloatArray:
        """Return measured minus simulated values, in standard deviations, for each column of `offsets`.

        The shape is (variants, buildings, 2, hours). `offsets` are added to `models.log_parameters`.
        """
        variant_count = offsets.shape[1]
        models = select_rows(models, self._building_indexes)
        models.log_parameters[:] += offsets.repeat(len(self._building_indexes) // variant_count, axis=1)
        model = create_model(models.create_parameters(self._nameplate), self._log.days)
        errors, final_state = simulate_days(
            model, self._start_state, self._log.setpoints, self._log.heating_setpoints
        )
        self._start_state = final_state[:, self._previous_rows]
        np.subtract(self._measurements, errors, out=errors)
        errors[0] /= TEMPERATURE_STD
        errors[1] /= LOAD_RATIO_STD * self._nameplate.reference_capacity
        errors[:, :_WARM_UP_HOURS, self._is_first_day] = np.nan
        by_day = errors.reshape(2, HOUR_COUNT, variant_count, self._building_count, -1)
        return by_day.transpose(2, 3, 0, 4, 1).reshape(variant_count, self._building_count, 2, -1)


def fit_carnot_fraction(nameplate: Nameplate, log: BuildingLog, keeps_outliers: bool = False) -> FloatArray:
    """Match the metered energy. The nominal value has the weight of an hour at full load.

    An outlier is an hour whose power is far above the nominal one, or below that of the Carnot limit.
    """
    building_count = len(nameplate.floor_area)
    daily = select_rows(nameplate, np.arange(building_count).repeat(log.power.shape[1] // building_count))
    model = create_model(create_nameplate_models(daily).create_parameters(daily), log.days)
    powers = np.array([model.compute_power(log.cooling), log.power])
    if model.heater:  # near the heat pump's limit, the meter may include the back-up
        powers[:, -log.cooling > _MAX_METERED_HEATING_RATIO * model.heater.heat_pump_limit] = 0
    if log.second_stage is not None:
        powers[:, log.second_stage > 0] = 0
    powers[:, np.isnan(powers).any(axis=0)] = 0
    if not keeps_outliers:
        max_powers = _MAX_POWER_RATIO * powers[0] + _MAX_AUXILIARY_POWER_SHARE * daily.reference_capacity / 3
        powers[:, (powers[1] > max_powers) | (powers[1] < NOMINAL_CARNOT_FRACTION * powers[0])] = 0
    hourly_powers = np.ascontiguousarray(powers.swapaxes(1, 2)).reshape(2, building_count, -1)
    nominal, metered = hourly_powers.sum(axis=2) + nameplate.reference_capacity / 3
    fractions: FloatArray = NOMINAL_CARNOT_FRACTION * nominal / metered
    return fractions


def estimate_swing(temperature_errors: FloatArray) -> FloatArray:
    """Return the swing that explains the errors' changes along their last axis, which is the hour.

    The typical swing has the weight of half a day. Two uniform draws differ by sqrt(2 / 3) of the swing.
    """
    squares, weight = 1.5 * np.diff(temperature_errors) ** 2, HOUR_COUNT / 2
    total = np.nansum(squares, axis=-1) + weight * _TYPICAL_SWING**2
    swing: FloatArray = np.sqrt(total / (np.isfinite(squares).sum(axis=-1) + weight))
    return swing


def fit_models(
    nameplate: Nameplate, log: BuildingLog, iteration_count: int = 4
) -> tuple[FittedModels, FloatArray]:
    """Return each building's most probable model, by Gauss-Newton steps from its nameplate, and its errors.

    The errors of temperature and cooling are in standard deviations, with shape (buildings, 2, hours).
    """
    prior = create_nameplate_models(nameplate)
    size, precision = len(prior.log_parameters), np.linalg.inv(create_prior_covariance(nameplate))
    models = FittedModels(prior.log_parameters.copy(), fit_carnot_fraction(nameplate, log))
    replay, offsets = _Replay(nameplate, log, size + 1), _DIFFERENCE_STEP * np.eye(size, size + 1, 1)
    for _ in range(iteration_count):
        errors = replay.compute_errors(models, offsets)
        innovations = errors[..., 1:] - _RESIDUAL_CORRELATION * errors[..., :-1]
        innovations[np.isnan(innovations)] = 0
        innovations = innovations.reshape(*errors.shape[:2], -1).swapaxes(0, 1)
        innovations *= (_OUTLIER_RESIDUAL / np.maximum(np.abs(innovations[:, :1]), _OUTLIER_RESIDUAL)) ** 0.5
        residuals = innovations[:, :1]
        jacobian = (residuals - innovations[:, 1:]) / _DIFFERENCE_STEP
        hessian = jacobian @ jacobian.swapaxes(1, 2) + precision
        prior_gradient = precision @ (prior.log_parameters - models.log_parameters).T[..., None]
        steps = np.linalg.solve(hessian, jacobian @ residuals.swapaxes(1, 2) + prior_gradient)[..., 0].T
        models.log_parameters[:] += steps * _MAX_STEP / np.maximum(np.abs(steps).max(axis=0), _MAX_STEP)
    if nameplate.is_home:
        is_running = (log.cooling != 0).T.reshape(errors[0, :, 0].shape)
        swings = estimate_swing(np.where(is_running, TEMPERATURE_STD * errors[0, :, 0], np.nan))
        models.log_parameters[-1] = np.log(swings / _TYPICAL_SWING)
    return models, errors[0]
