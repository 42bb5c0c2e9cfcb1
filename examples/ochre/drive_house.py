"""Drives houses in NREL's OCHRE simulator with an exported policy, on Denver's typical July and August.

OCHRE needs NumPy 1, so it gets its own virtual environment:

    python -m venv ../ochre-venv
    ../ochre-venv/bin/pip install ochre-nrel==0.9.2 'pyarrow<21' onnxruntime msgspec
    PYTHONPATH=src ../ochre-venv/bin/python examples/ochre/drive_house.py policy.onnx

Only the observation builder and the baselines come from fleetgrad. The house, its air conditioner and its
thermostat are OCHRE's, and the run is continuous: nothing is reset at midnight.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import onnxruntime
from conditions import (
    FIRST_TEST_DAY,
    FIXED_ACTIONS,
    HOUSES,
    PREFERRED_TEMPERATURE,
    compute_daily_metrics,
    create_nameplate,
    print_results,
    read_days,
)
from house import WEATHER_FILE, House

from fleetgrad.estimation.building_model.baselines import plan_tuned_precooling
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.building_model.observations import Observer
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE


def run_house(name, controller, policy_path):
    """`controller` is "policy", "precooling" or a constant action. Return each metric per day."""
    days = read_days(WEATHER_FILE, FIRST_TEST_DAY)
    house = House(name, FIRST_TEST_DAY, days.prices.shape[1])
    nameplate, session = create_nameplate(house.description), onnxruntime.InferenceSession(policy_path)
    indoor_temperature, results = np.array([house.description["indoor_temperature"]]), []
    for day_index, schedule in enumerate(plan_tuned_precooling(days).T):
        observer = Observer(nameplate, select_rows(days, [day_index]), indoor_temperature)
        for hour, action in enumerate(schedule):
            if controller == "policy":
                inputs = {"observations": observer.get_unscaled_observations(hour)}
                action = session.run(None, inputs)[0].item()
            elif controller != "precooling":
                action = controller
            results.append(house.run_hour(PREFERRED_TEMPERATURE + SETPOINT_RANGE * action))
            indoor_temperature = np.array([results[-1]["indoor_temperature"]])
            observer.record_hour(indoor_temperature, np.array([results[-1]["cooling"]]))
    return compute_daily_metrics(days, nameplate, results)


def main():
    controllers = ["policy", "precooling", *FIXED_ACTIONS]
    with ProcessPoolExecutor(4) as pool:
        for name in HOUSES:
            futures = {key: pool.submit(run_house, name, key, sys.argv[1]) for key in controllers}
            print_results(name, {key: future.result() for key, future in futures.items()})


if __name__ == "__main__":
    main()
