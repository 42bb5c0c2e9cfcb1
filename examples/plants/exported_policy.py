"""Drives a study's houses through its cooling seasons with an unchecked ONNX policy."""

from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import onnxruntime

from fleetgrad.config.environment import RewardConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.observations import OBSERVATION_SCHEMA, Observer
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE

from .baselines import run_band_edge
from .command import create_parser, open_study
from .metrics import compute_metrics
from .plant import Plant, Run
from .report import Row, format_table, summarize_metrics
from .study import MIN_SETPOINT, Case


def run_exported_policy(case: Case, path: Path) -> Run:
    session = onnxruntime.InferenceSession(path.read_bytes())
    size = session.get_inputs()[0].shape[1]
    days = replace(case.days, is_heating=None) if size == len(OBSERVATION_SCHEMA) else case.days
    with Plant(case) as plant:
        for day_index in range(case.season.day_count):
            temperature = np.array([plant.last_hour.sensor_temperature])
            observer = Observer(plant.nameplate, select_rows(days, [day_index]), temperature)
            for hour in range(HOUR_COUNT):
                observations = observer.get_unscaled_observations(hour)[:, :size]
                action = session.run(None, {"observations": observations})[0].item()
                plant.run_hour(MIN_SETPOINT, case.house.preferred_temperature + SETPOINT_RANGE * action)
                cooling = plant.last_hour.cooling_ratio * plant.nameplate.cooling_capacity
                observer.record_hour(np.array([plant.last_hour.sensor_temperature]), cooling)
    return plant.get_run()


def _compare_with_thermostat(case: Case, path: Path, reward: RewardConfig) -> list[Row]:
    thermostat_run = run_band_edge(case)
    runs = {"thermostat": thermostat_run, "policy": run_exported_policy(case, path)}
    metrics = {name: compute_metrics(case, reward, run, thermostat_run) for name, run in runs.items()}
    return [
        {"period": period.name, "house": case.house_name} | row
        for period, days in case.season.list_period_days()
        for row in summarize_metrics([metrics], days)
    ]


def main() -> None:
    parser = create_parser("python -m examples.plants.exported_policy", __doc__)
    parser.add_argument("policy", type=Path, help="the result of `fleetgrad policy export policy.onnx`")
    arguments = parser.parse_args()
    with open_study(arguments) as (cases, pool):
        reward = load_scenario(arguments.scenario).environment.reward
        compare_case = partial(_compare_with_thermostat, path=arguments.policy, reward=reward)
        for rows in pool.map(compare_case, [case for case in cases if not case.season.is_heating]):
            print(format_table(rows), end="\n\n")


if __name__ == "__main__":
    main()
