"""`fleetgrad fleet`."""

from pathlib import Path
from typing import Annotated

import typer

from fleetgrad.cli import runs
from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption
from fleetgrad.cli.output import JsonOption, create_application
from fleetgrad.errors import InputError

application = create_application()


@application.command()
def run_fleet(
    scenario_path: runs.ScenarioArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    attack: runs.AttackOption = None,
    seed: runs.SeedOption = None,
    hours: runs.HoursOption = None,
    overrides: runs.OverridesOption = None,
    worker_count: runs.WorkersOption = None,
    shard_index: Annotated[int, typer.Option(min=0, help="This machine's share of the fleet, from 0.")] = 0,
    shard_count: Annotated[int, typer.Option(min=1, help="How many machines share the fleet.")] = 1,
    history: Annotated[
        Path | None,
        typer.Option(file_okay=False, help="Records client histories here, for `fleetgrad check`."),
    ] = None,
    # Off by default because simulated gradients are applied like any others. Turn it on to test real
    # firmware among a simulated fleet (journal/decisions/unsafe-defaults.md).
    allows_real_devices: Annotated[
        bool, typer.Option("--allow-real-devices", help="Run although the cluster has other devices.")
    ] = False,
    output_directory: runs.OutputDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Enrol a scenario's controllers and run them against a live cluster, on the cluster's clock."""
    from fleetgrad.simulation.live import run_live_fleet

    if shard_index >= shard_count:
        raise InputError(f"--shard-index {shard_index} is not below --shard-count {shard_count}")
    options = {"fleet.attack": attack, "seed": seed, "hours": hours}
    scenario = runs.load_scenario_with_options(scenario_path, overrides, options)
    runs.run_scenario(
        scenario,
        lambda report_progress: run_live_fleet(
            scenario,
            directory,
            worker_count=worker_count,
            machine_index=shard_index,
            machine_count=shard_count,
            history_directory=history,
            allows_real_devices=allows_real_devices,
            report_progress=report_progress,
        ),
        output_directory,
        as_json,
    )
