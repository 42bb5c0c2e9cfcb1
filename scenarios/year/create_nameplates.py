"""Writes nameplates.csv: the records that a utility would have of 1,000 of the simulated buildings."""

from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task

if __name__ == "__main__":
    directory, members = Path(__file__).parent, np.arange(0, 20_000, 20)
    task = create_task(load_scenario(directory.with_suffix(".toml")).environment)
    nameplate = task.create_problem("fleet", members, members).buildings.nameplate
    fields = {name: values for name, values in vars(nameplate).items() if values is not None}
    table = np.column_stack(list(fields.values()))
    np.savetxt(directory / "nameplates.csv", table, "%.3g", ",", header=",".join(fields), comments="")
