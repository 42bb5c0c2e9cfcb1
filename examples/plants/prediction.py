"""Next-day errors of the controller's fitted model and of a linear autoregression.

At each midnight, both are fitted to the earlier days. They then predict 24 hours of indoor temperature and
of the equipment's output from the day's setpoints, occupancy, outdoor temperature and irradiance forecast.
"""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Days
from fleetgrad.estimation.building_model.fitting import select_rows, simulate_days
from fleetgrad.estimation.building_model.home_thermal import create_model
from fleetgrad.estimation.building_model.thermal import compute_heating_limit
from fleetgrad.estimation.own_building import LOG_DAY_COUNT, OwnBuildingTask

from .device import ControllerLog
from .plant import Run
from .study import Case

_LAG_COUNT = 2
_RIDGE = 0.1
_WARM_UP_DAY_COUNT = 3


def predict_autoregression(outputs: FloatArray, inputs: FloatArray) -> FloatArray:
    """Continue `outputs`, with shape (hours, count), for the hours by which `inputs` is longer."""
    known_count, means = len(outputs), outputs.mean(axis=0)
    outputs = np.resize(outputs - means, (len(inputs), len(means)))
    inputs = inputs - inputs[:known_count].mean(axis=0)

    def get_features(hour: int) -> FloatArray:
        return np.concatenate([outputs[hour - _LAG_COUNT : hour], inputs[hour - 1 : hour + 1], 1], axis=None)

    features = np.array([get_features(hour) for hour in range(_LAG_COUNT, known_count)])
    gram_matrix = features.T @ features + _RIDGE * np.eye(features.shape[1])
    weights = np.linalg.solve(gram_matrix, features.T @ outputs[_LAG_COUNT:known_count])
    for hour in range(known_count, len(inputs)):
        outputs[hour] = get_features(hour) @ weights
    return outputs[known_count:] + means


def _predict_model(
    task: OwnBuildingTask, days: Days, run: Run, day_index: int, temperature: float
) -> FloatArray:
    """The days before `day_index` are replayed to estimate the envelope's temperature."""
    parameters, state = task.models.create_parameters(task.nameplate), np.full((2, 1), temperature)
    for index in range(day_index - _WARM_UP_DAY_COUNT, day_index + 1):
        if index == day_index:
            state[0] = temperature
        setpoints = (run.values[name][:, [index]] for name in ("cooling_setpoint", "heating_setpoint"))
        outputs, state = simulate_days(
            create_model(parameters, select_rows(days, [index])), state, *setpoints
        )
    return outputs[..., 0].T


def compute_squared_errors(case: Case, run: Run, log: ControllerLog) -> dict[str, FloatArray]:
    """Return each day's mean squared errors, in K² and in kW² of heat. Training days have NaN."""
    values, ratings = run.values, run.description
    days = replace(case.days, weather=case.days.forecast._replace(temperature=case.days.weather.temperature))
    cooling = (
        values["cooling_ratio"] * ratings.cooling_capacity
        - values["heating_ratio"] * compute_heating_limit(log.tasks[0].nameplate, days.weather.temperature)
        - values["backup_ratio"] * (ratings.backup_capacity + ratings.furnace_capacity)
    )
    temperatures = [readings.indoor_temperature for readings in log.readings[1:]]
    outputs = np.column_stack([[*temperatures, values["sensor_temperature"][-1, -1]], cooling.T.ravel()])
    angles = HOURS * (2 * np.pi / HOUR_COUNT)
    columns = (*days.weather, days.is_occupied, values["cooling_setpoint"], values["heating_setpoint"])
    inputs = np.array(np.broadcast_arrays(*columns, np.sin(angles), np.cos(angles))).T.reshape(
        len(outputs), -1
    )
    errors = np.full((4, case.season.day_count), np.nan)
    for index in range(case.season.training_day_count, case.season.day_count):
        start, midnight, end = (HOUR_COUNT * day for day in (max(index - LOG_DAY_COUNT, 0), index, index + 1))
        predictions = [
            _predict_model(log.tasks[midnight], days, run, index, outputs[midnight - 1, 0]),
            predict_autoregression(outputs[start:midnight], inputs[start:end]),
        ]
        errors[:, index] = ((predictions - outputs[midnight:end]) ** 2).mean(axis=1).ravel()
    names = [f"{method}_error_{unit}" for method in ("model", "autoregression") for unit in ("kelvin", "kw")]
    return dict(zip(names, errors, strict=True))
