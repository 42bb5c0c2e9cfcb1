"""Bounds the winter cost saving in a study's houses, by a linear program with perfect foresight.

    python -m experiments.plant_cost_bound STUDY PYTHON REPORT

REPORT is the `--output-file` of `python -m examples.plants`. Each house gets the discomfort that the policy
has there, and a model that is fitted in hindsight to a run with varied setpoints. The program chooses every
stage's output in every hour, free of the thermostat, the recovery limit and the reward. It is a bound on
those models, against their thermostat with the same discomfort. Its temperatures are then the plant's
setpoints, which shows how much of the saving is real.
"""

import json
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.optimize import brentq, linprog

from examples.plants.baselines import run_band_edge, run_schedule
from examples.plants.command import create_parser, open_study
from examples.plants.comparison import run_tuned_thermostats
from examples.plants.metrics import compute_metrics
from examples.plants.plant import Plant, create_nameplate
from examples.plants.report import format_table, summarize_metrics
from examples.plants.study import MAX_SETPOINT, MIN_SETPOINT
from fleetgrad.config.environment import RewardConfig
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import BuildingLog, fit_models, select_rows
from fleetgrad.estimation.building_model.home_thermal import create_model
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH
from fleetgrad.estimation.building_model.thermal import compute_heating_limit

SWING_SHARES = np.linspace(-0.875, 0.875, 8)
"""Quadrature points of the temperature's uniform swing."""
LIMITS = {
    "cost alone": (10, 10, np.inf),
    "event load halved, and no higher peak": (0.5, 1, np.inf),
    "also at most 1.5 K below the band": (0.5, 1, 1.5),
}
"""Arguments of `minimize_cost`. The last solution runs in the plant."""


def fit_house(case):
    """Return parameters that are fitted to the true weather and to measurements without noise."""
    run = run_schedule(case, PrecoolingSchedule())
    nameplate, values = create_nameplate(case, run.description), run.values
    second_stage = values["backup_ratio"] * (nameplate.backup_capacity + nameplate.furnace_capacity)
    heat_pump = values["heating_ratio"] * compute_heating_limit(nameplate, case.days.weather.temperature)
    cooling = values["cooling_ratio"] * nameplate.cooling_capacity - heat_pump - second_stage
    log = BuildingLog(
        case.days, values["cooling_setpoint"], values["sensor_temperature"], cooling, values["power"],
        values["heating_setpoint"], second_stage,
    )  # fmt: skip
    return fit_models(nameplate, log, iteration_count=20)[0], nameplate


class House:
    """Arrays have a value per reported hour. So has each variable: pump, second stage, Ti, Te, discomfort."""

    def __init__(self, case, models, nameplate, daily_discomfort):
        indexes = np.arange(case.season.training_day_count, case.season.day_count)
        days, rows = select_rows(case.days, indexes), 0 * indexes
        parameters = select_rows(models, rows).create_parameters(select_rows(nameplate, rows))
        self.model = model = create_model(parameters, days)
        heater, self.home = model.heater, select_rows(model.home, 0)
        self.preferred, self.discomfort = case.house.preferred_temperature, daily_discomfort * len(indexes)

        def flatten(values):
            return np.broadcast_to(values, days.prices.shape).T.ravel()

        output = self.home.heating_output
        self.is_occupied, self.is_event = flatten(days.is_occupied), flatten(days.events.is_active)
        self.forcing = np.array([flatten(model.forcing[:, node]) for node in range(2)])
        limits = output * heater.heat_pump_limit, heater.total_limit - heater.heat_pump_limit
        power_ratios = 1 / (output * heater.coefficient_of_performance), heater.backup_power_ratio
        self.limits, self.power_ratios = (np.array([*map(flatten, pair)]) for pair in (limits, power_ratios))
        self.prices = self.power_ratios * flatten(days.prices) + [[0], nameplate.fuel_price]
        self.transition, self.response = model.transition[..., 0], model.cooling_response[:, 0]

    def run_thermostat(self, offset):
        """Return the stages' outputs and the discomfort. The first pass finds the initial state."""
        state, rows = np.full((2, 1), self.preferred - offset), []
        for day, hour in 2 * [*np.ndindex(len(self.is_event) // HOUR_COUNT, HOUR_COUNT)]:
            outputs = self.model.run_stages(hour, state, np.inf, self.preferred - offset)
            state = outputs.state[:, [day]]
            rows.append((outputs.heat_pump[day], outputs.second_stage[day], state[0, 0]))
        *stages, temperatures = np.transpose(rows[len(rows) // 2 :])
        deficits = (
            self.preferred - COMFORT_HALF_WIDTH - temperatures + self.home.swing * SWING_SHARES[:, None]
        )
        return np.array(stages), np.maximum(deficits, 0).mean(axis=0) @ self.is_occupied

    def match_thermostat(self):
        offset = brentq(lambda offset: self.run_thermostat(offset)[1] - self.discomfort, -1, 4, xtol=1e-3)
        return self.run_thermostat(offset)[0]

    def create_dynamics(self):
        """Return (matrix, values) of the equalities. The period is cyclic, so no heat is free."""
        identity = sparse.eye_array(len(self.is_event))
        previous = identity.tocsr()[np.roll(np.arange(len(self.is_event)), 1)]
        current = np.column_stack([-self.response, -self.response, np.eye(2), np.zeros(2)])
        earlier = np.pad(self.transition, ((0, 0), (2, 1)))
        return sparse.kron(current, identity) - sparse.kron(earlier, previous), self.forcing.ravel()

    def create_comfort_limits(self):
        """Return (matrix, upper bounds). Discomfort is convex, and counts only below the band."""
        hour_count, point_count = len(self.is_event), len(SWING_SHARES)
        edges = self.preferred - COMFORT_HALF_WIDTH + self.home.swing * SWING_SHARES[::-1]
        segments = [[0, 0, -(index + 1) / point_count, 0, -1] for index in range(point_count)]
        total = np.kron([[0, 0, 0, 0, 1]], self.is_occupied)
        matrix = sparse.vstack([sparse.kron(segments, sparse.eye_array(hour_count)), total])
        return matrix, np.append((-edges.cumsum() / point_count).repeat(hour_count), self.discomfort)


def minimize_cost(houses, max_event_ratio, max_peak_ratio, max_discomfort):
    """Return the lowest cost over the thermostats', and each house's variables; or NaN if infeasible.

    `max_discomfort` is in K below the comfort band, in any occupied hour.
    """

    def stack_variables(stage_values, fill_value=0.0):
        return np.pad(stage_values, ((0, 0), (0, 3), (0, 0)), constant_values=fill_value).ravel()

    hour_count = len(houses[0].is_event)
    thermostat = stack_variables([house.match_thermostat() for house in houses])
    prices = stack_variables([house.prices for house in houses])
    hours = sparse.hstack([sparse.eye_array(hour_count)] * 5 * len(houses))
    power = hours @ sparse.diags_array(stack_variables([house.power_ratios for house in houses]))
    event_energy = houses[0].is_event[None] @ power
    dynamics, forcing = zip(*(house.create_dynamics() for house in houses), strict=True)
    comfort, comfort_limits = zip(*(house.create_comfort_limits() for house in houses), strict=True)
    peak_limits = np.full(hour_count, max_peak_ratio * (power @ thermostat).max())
    low = np.tile(np.repeat([0, 0, MIN_SETPOINT, -np.inf, 0], hour_count), len(houses))
    high = stack_variables([house.limits for house in houses], np.inf).reshape(len(houses), 5, hour_count)
    high[:, -1] = [np.where(house.is_occupied, max_discomfort, np.inf) for house in houses]
    result = linprog(
        prices,
        sparse.vstack([sparse.block_diag(comfort), power, event_energy]),
        np.concatenate([*comfort_limits, peak_limits, max_event_ratio * event_energy @ thermostat]),
        sparse.block_diag(dynamics),
        np.concatenate(forcing),
        np.column_stack([low, high.ravel()]),
    )
    if not result.success:
        return np.nan, None
    return result.fun / (prices @ thermostat), result.x.reshape(high.shape)


def replay_setpoints(case, setpoints):
    with Plant(case) as plant:
        for setpoint in [
            *[case.house.own_setpoints[0]] * HOUR_COUNT * case.season.training_day_count,
            *setpoints,
        ]:
            plant.run_hour(min(setpoint, MAX_SETPOINT - 1), MAX_SETPOINT)

    def measure_run(run):
        return compute_metrics(case, RewardConfig(), run, run_band_edge(case))

    matched = run_tuned_thermostats(case, measure_run, plant.get_run())["matched_thermostat"]
    return {"matched_thermostat": measure_run(matched), "policy": measure_run(plant.get_run())}


def main():
    parser = create_parser("python -m experiments.plant_cost_bound", __doc__.splitlines()[0])
    parser.add_argument("report", type=Path)
    arguments = parser.parse_args()
    discomforts = {
        (row["period"], row["house"]): row["discomfort_kelvin_hours"]
        for row in json.loads(arguments.report.read_text())["controllers"]
        if row["controller"] == "policy"
    }
    with open_study(arguments) as (cases, pool):
        season = next(case.season for case in cases if case.season.is_heating)
        cases = [case for case in cases if case.season is season]
        houses = [
            House(case, *fit, discomforts[season.periods[0].name, case.house_name])
            for case, fit in zip(cases, pool.map(fit_house, cases), strict=True)
        ]
        for name, limits in LIMITS.items():
            ratio, solution = minimize_cost(houses, *limits)
            print(f"{name}: cost {ratio - 1:+.1%}", flush=True)
        if solution is not None:
            setpoints = solution[:, 2] - [[house.home.heating_offset] for house in houses]
            metrics = list(pool.map(replay_setpoints, cases, setpoints.tolist()))
            print(
                format_table(summarize_metrics(metrics, range(season.training_day_count, season.day_count)))
            )


if __name__ == "__main__":
    main()
