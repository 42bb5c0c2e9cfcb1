"""`fleetgrad simulate`."""

from functools import partial
from typing import Annotated

import typer

from fleetgrad.cli import runs
from fleetgrad.cli.output import JsonOption, create_application

application = create_application()


@application.command()
def run_simulation(
    scenario_path: runs.ScenarioArgument,
    attack: runs.AttackOption = None,
    algorithm: Annotated[str | None, typer.Option(help="default, unfiltered or fedpg-br.")] = None,
    seed: runs.SeedOption = None,
    hours: runs.HoursOption = None,
    overrides: runs.OverridesOption = None,
    worker_count: runs.WorkersOption = None,
    output_directory: runs.OutputDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario in seeded virtual time, with the same agent and coordinator code as a live cluster."""
    from fleetgrad.simulation.runner import simulate_scenario

    options = {"fleet.attack": attack, "learning.algorithm": algorithm, "seed": seed, "hours": hours}
    scenario = runs.load_scenario_with_options(scenario_path, overrides, options)
    runs.run_scenario(scenario, partial(simulate_scenario, scenario, worker_count), output_directory, as_json)
