"""Runs held-out buildings through all of scenarios/year.toml, with no reset and no value on stored heat.

    python experiments/continuous_year.py run/policy.safetensors

It shows whether one-day episodes overstate a policy. Four in five of these days are training days.
"""

import json
import sys
from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.config.weights_file import read_parameters
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis
from fleetgrad.reports.buildings import ControllerTrace
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.reports.fleet_load import continue_problem

scenario = load_scenario(Path("scenarios/year.toml"))
task, members = create_task(scenario.environment), np.arange(200)
spec = create_basis(scenario.policy, task).spec
problems = [
    task.create_problem("evaluation", members, *np.full((2, len(members)), day)) for day in range(365)
]
prices, is_event = np.array(
    [(problem.days.prices, problem.days.events.is_active) for problem in problems]
).swapaxes(0, 1)
for name, run_day in create_controllers(task, spec, read_parameters(spec, Path(sys.argv[1]))).items():
    transitions, records = run_day(problems[-1]), []
    for problem in problems:
        transitions = run_day(continue_problem(problem, transitions))
        records.append(ControllerTrace(problem, transitions))
    power = np.array([record.power for record in records])
    metrics = {
        "cost": (power * prices).sum(axis=1).mean(),
        "event_kw": power[is_event > 0].mean(),
        "discomfort_kelvin_hours": np.mean([record.discomfort for record in records]),
        "fleet_peak_kw": power.mean(axis=2).max(),
    }
    print(json.dumps({"controller": name} | {key: round(value, 3) for key, value in metrics.items()}))
