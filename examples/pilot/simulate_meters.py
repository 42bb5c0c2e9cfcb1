"""Simulates the meter export for docs/walkthrough.md, from the cluster in ./fleetgrad-cluster.

    python examples/pilot/simulate_meters.py OUTPUT_DIRECTORY

It writes `meters.csv` from a week before today to a week after it, and `scenario.toml` with the tariff and
events of those days. Every building holds its occupants' setpoint, except that the acting devices have the
latest version's load from the next hour on.
"""

import csv
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import tomli_w

from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job_inputs import load_basis
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.reports.fleet_load import continue_problem
from fleetgrad.server.admin.rollout import read_device_arms
from fleetgrad.server.admin_client import AdminClient

APPLIANCE_KW = 0.5


def write_scenario(output_directory, dates):
    (output_directory / "tariff.csv").write_text("start,price\n00:00,0.12\n15:00,0.36\n20:00,0.12\n")
    events = "".join(f"{date} 16:00,{date} 19:00\n" for date in dates[::3])
    (output_directory / "events.csv").write_text(f"start,end\n{events}")
    calendar = {
        "time_zone": "UTC",
        "first_day": dates[0],
        "last_day": dates[-1],
        "tariff_file": "tariff.csv",
        "events_file": "events.csv",
    }
    path = output_directory / "scenario.toml"
    path.write_text(tomli_w.dumps({"environment": {"calendar": calendar}}))
    return path


def hold_setpoint(problem):
    return problem.run_schedule(np.zeros_like(problem.days.prices))


def iterate_readings(client, task, dates, rollout_time):
    """Yield (meter, start, kWh) for every device and hour."""
    spec, devices = client.get_job().spec, read_device_arms(client)
    _, coefficients = client.get_coefficients(None)
    parameters = load_basis(client.read_job().inputs, spec).reconstruct(coefficients)
    controllers, names = create_controllers(task, spec, parameters), list(devices)
    for may_act in (False, True):
        members = np.flatnonzero(
            [device.list_history()[-1].may_act == may_act for device in devices.values()]
        )
        transitions = []
        for day_index, date in enumerate(dates):
            day_indexes = np.full(len(members), day_index)
            problem = task.create_problem("evaluation", members, day_indexes, day_indexes)
            problem = continue_problem(problem, transitions) if transitions else problem
            transitions = hold_setpoint(problem)
            if may_act and date >= rollout_time.date():
                first_hour = rollout_time.hour + 1 if date == rollout_time.date() else 0
                transitions[first_hour:] = controllers["policy"](problem)[first_hour:]
            for hour, transition in enumerate(transitions):
                for member, power in zip(members, transition.power, strict=True):
                    yield names[member], f"{date} {hour:02}:00", f"{power + APPLIANCE_KW:.4f}"


def main():
    output_directory, now = Path(sys.argv[1]), datetime.now(UTC)
    output_directory.mkdir(parents=True, exist_ok=True)
    dates = [now.date() + timedelta(days=offset) for offset in range(-7, 8)]
    task = BuildingTask(load_scenario(write_scenario(output_directory, dates)).environment)
    with (output_directory / "meters.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["meter", "start", "kwh"])
        writer.writerows(iterate_readings(AdminClient("fleetgrad-cluster"), task, dates, now))


if __name__ == "__main__":
    main()
