"""What a controller sees: its own sensors, its nameplate, schedules, and forecasts with error."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Days
from fleetgrad.estimation.building_model.home_thermal import compute_available_heating
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.thermal import compute_heating_limit
from fleetgrad.estimation.episode_source import ObservationField

_PRICE = ObservationField("price over the day's mean absolute price", 1.0, 0.7)
_EVENT = ObservationField("1 if an announced event covers that hour", 0.0, 0.5)
_OCCUPANCY = ObservationField("1 if that hour is scheduled as occupied", 0.7, 0.5)
OBSERVATION_SCHEMA = {
    "indoor_temperature": ObservationField("K above preferred", 0.5, 2.0),
    "smoothed_indoor_temperature": ObservationField("K above preferred, weight 0.2 on each hour", 0.5, 1.5),
    "previous_load_ratio": ObservationField("cooling over rated capacity in the previous hour", 0.3, 0.35),
    "hour_sine": ObservationField("sin(2 pi hour / 24)", 0.0, 1.0),
    "hour_cosine": ObservationField("cos(2 pi hour / 24)", 0.0, 1.0),
    "hour": ObservationField("local hour", 11.5, 8.0),
    "outdoor_temperature": ObservationField("K above preferred", 3.5, 5.0),
    "outdoor_temperature_in_3h": ObservationField("K above preferred, forecast", 3.5, 5.0),
    "maximum_outdoor_temperature": ObservationField("K above preferred, forecast for the day", 9.0, 4.0),
    "irradiance": ObservationField("kW/m2, forecast", 0.25, 0.3),
    **dict.fromkeys(("price", "price_in_1h", "price_in_2h", "price_in_4h"), _PRICE),
    "peak_price": ObservationField("the day's highest price over its mean absolute price", 2.0, 0.6),
    **dict.fromkeys(("event", "event_in_1h", "event_in_2h", "event_in_4h"), _EVENT),
    "remaining_event_hours": ObservationField("announced event hours until midnight", 0.0, 2.0),
    **dict.fromkeys(("occupied", "occupied_in_1h", "occupied_in_3h"), _OCCUPANCY),
    "comfort_priority": ObservationField("ln(multiplier on the discomfort weight)", 0.0, 0.8),
    "cooling_capacity": ObservationField("ln(W/m2)", 4.2, 0.4),
    "estimated_heat_loss": ObservationField("ln(W/K/m2)", 0.8, 0.6),
    "estimated_capacitance": ObservationField("ln(Wh/K/m2)", 4.4, 0.4),
}
_MIRRORED_SCALING = {
    "indoor_temperature": (1.0, 1.5),
    "smoothed_indoor_temperature": (1.0, 1.5),
    "previous_load_ratio": (0.3, 0.45),
    "outdoor_temperature": (9.0, 10.0),
    "outdoor_temperature_in_3h": (9.0, 10.0),
    "maximum_outdoor_temperature": (14.0, 10.0),
}
ALL_YEAR_OBSERVATION_SCHEMA = {
    **OBSERVATION_SCHEMA,
    **{
        name: ObservationField(f"{OBSERVATION_SCHEMA[name].description}; mirrored on a heating day", *scaling)
        for name, scaling in _MIRRORED_SCALING.items()
    },
    "heating": ObservationField("1 on a heating day", 0.5, 0.5),
    "heating_demand": ObservationField(
        "estimated heat loss over the heat pump's limit, at least 0", 0.4, 0.5
    ),
    "maximum_heating_demand": ObservationField("the same at the day's lowest forecast", 0.6, 0.6),
}
"""With heating. Mirrored values are computed from negated temperature differences and negated cooling."""
HOME_OBSERVATION_SCHEMA = {
    **ALL_YEAR_OBSERVATION_SCHEMA,
    "compressor": ObservationField("1 if a compressor can serve the day's mode in this hour", 1.0, 1.0),
    "resistance_heater": ObservationField(
        "its capacity over the reference capacity, on a heating day", 0, 1.5
    ),
    "staged_backup": ObservationField("the droop in K of a heat pump's back-up, on a heating day", 0, 1.0),
    "furnace": ObservationField("1 if a furnace can heat on a heating day", 0, 1.0),
    "fuel_price": ObservationField("over the day's mean absolute price, up to 2, on a heating day", 0, 1.0),
}

_SUMMER_SCALING, _ALL_YEAR_SCALING, _HOME_SCALING = (
    np.array([(field.offset, field.scale) for field in schema.values()], np.float32).T.copy()
    for schema in (OBSERVATION_SCHEMA, ALL_YEAR_OBSERVATION_SCHEMA, HOME_OBSERVATION_SCHEMA)
)
_SENSOR_COUNT = 3
_SMOOTHING_WEIGHT = 0.2


def _look_ahead(
    values: FloatArray, lead_hours: tuple[int, ...], repeats_daily: bool = True
) -> list[FloatArray]:
    """Shift hourly values by each lead. Tomorrow's values are today's if `repeats_daily`, otherwise zero."""
    extended = np.concatenate([values, values[: max(lead_hours)] * repeats_daily])
    return [extended[lead : lead + HOUR_COUNT] for lead in lead_hours]


def _estimate_heating_demand(nameplate: Nameplate, outdoor_temperature: FloatArray) -> FloatArray:
    difference = np.maximum(nameplate.preferred_temperature - outdoor_temperature, 0)
    loss: FloatArray = nameplate.estimated_heat_loss * difference
    limit = compute_heating_limit(nameplate, outdoor_temperature)
    return loss / (
        np.where(limit > 0, limit, 2 * nameplate.reference_capacity) if nameplate.is_home else limit
    )


def _describe_equipment(nameplate: Nameplate, days: Days) -> list[FloatArray]:
    fields, is_heating = vars(nameplate), days.load_signs < 0
    fuel_prices = np.minimum(fields["fuel_price"] / np.maximum(np.abs(days.prices).mean(axis=0), 1e-9), 2)
    heating_limit = compute_available_heating(nameplate, days.weather.temperature)
    has_furnace = is_heating & (fields["furnace_capacity"] > 0)
    return [
        np.sign(np.where(is_heating, heating_limit, nameplate.cooling_capacity)),
        is_heating * fields["backup_capacity"] / nameplate.reference_capacity,
        is_heating * nameplate.has_staged_backup * fields["backup_droop"],
        has_furnace,
        has_furnace * fuel_prices,
    ]


class Observer:
    """Builds one day's observations. It has no access to the true building parameters."""

    def __init__(self, nameplate: Nameplate, days: Days, indoor_temperature: FloatArray) -> None:
        self._nameplate = nameplate
        preferred = nameplate.preferred_temperature
        self._signs = signs = days.load_signs
        self._signed_capacity = signs * nameplate.reference_capacity
        self._offsets, self._scales = _SUMMER_SCALING if days.is_heating is None else _ALL_YEAR_SCALING
        forecast_temperature = signs * (days.forecast.temperature - preferred)
        relative_prices = days.prices / np.maximum(np.abs(days.prices).mean(axis=0), 1e-9)
        events = days.events.is_active.astype(np.float64)
        is_announced = days.events.announcement_hour <= HOURS
        angle = HOURS * (2 * np.pi / HOUR_COUNT)
        per_area = 1000 / nameplate.floor_area
        features = [
            np.sin(angle),
            np.cos(angle),
            HOURS,
            signs * (days.weather.temperature - preferred),
            *_look_ahead(forecast_temperature, (3,)),
            forecast_temperature.max(axis=0),
            days.forecast.irradiance,
            *_look_ahead(relative_prices, (0, 1, 2, 4)),
            relative_prices.max(axis=0),
            *(values * is_announced for values in _look_ahead(events, (0, 1, 2, 4), repeats_daily=False)),
            np.cumsum(events[::-1], axis=0)[::-1] * is_announced,
            *_look_ahead(days.is_occupied.astype(np.float64), (0, 1, 3)),
            np.log(nameplate.comfort_priority),
            np.log(nameplate.reference_capacity * per_area),
            np.log(nameplate.estimated_heat_loss * per_area),
            np.log(nameplate.estimated_capacitance * per_area),
        ]
        if days.is_heating is not None:
            features += [
                days.is_heating,
                _estimate_heating_demand(nameplate, days.weather.temperature),
                _estimate_heating_demand(nameplate, days.forecast.temperature.min(axis=0)),
            ]
        if nameplate.is_home:
            self._offsets, self._scales = _HOME_SCALING
            features += _describe_equipment(nameplate, days)
        self._values = np.empty((HOUR_COUNT, len(self._scales), len(preferred)), np.float32)
        for index, feature in enumerate(features, _SENSOR_COUNT):
            self._values[:, index] = feature
        self._indoor = self._smoothed_indoor = signs * (indoor_temperature - preferred)
        self._load_ratio = np.zeros_like(preferred)
        self._smoothed_gradients = np.zeros_like(preferred)

    def record_hour(self, indoor_temperature: FloatArray, cooling: FloatArray) -> None:
        """Record the temperature at the end of an hour, in °C, and the hour's mean cooling, in kW of heat."""
        self._indoor = self._signs * (indoor_temperature - self._nameplate.preferred_temperature)
        change = self._indoor - self._smoothed_indoor
        self._smoothed_indoor = self._smoothed_indoor + _SMOOTHING_WEIGHT * change
        self._load_ratio = cooling / self._signed_capacity

    def backpropagate_hour(self, observation_gradients: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the gradients with respect to the arguments of `record_hour`. Call it last hour first."""
        scales = self._scales[:_SENSOR_COUNT]
        indoor, smoothed, load_ratio = (observation_gradients[:, :_SENSOR_COUNT] / scales).T
        self._smoothed_gradients = (1 - _SMOOTHING_WEIGHT) * self._smoothed_gradients + smoothed
        return (
            self._signs * (indoor + _SMOOTHING_WEIGHT * self._smoothed_gradients),
            load_ratio / self._signed_capacity,
        )

    def _fill_sensors(self, hour: int) -> FloatArray:
        values: FloatArray = self._values[hour % HOUR_COUNT]
        values[0], values[1], values[2] = self._indoor, self._smoothed_indoor, self._load_ratio
        return values

    def get_unscaled_observations(self, hour: int) -> FloatArray:
        return self._fill_sensors(hour).T.copy()

    def get_observations(self, hour: int) -> FloatArray:
        observations: FloatArray = np.subtract(self._fill_sensors(hour).T, self._offsets, order="C")
        observations /= self._scales
        return observations
