"""`fleetgrad replica`: one replica on this machine."""

from pathlib import Path
from typing import Annotated

import typer

from fleetgrad.cli.output import JsonOption, create_application, print_result

application = create_application()


@application.command()
def run_replica(
    config: Annotated[Path, typer.Option(help="The replica.toml that `fleetgrad cluster init` wrote.")],
    # Off by default because the replica then serves no agents. It saves the memory of the gateways and the
    # learner; turn it on for a small machine that only completes the majority
    # (journal/decisions/recovery.md).
    storage_only: Annotated[
        bool, typer.Option("--storage-only", help="Store and vote, but serve no agents and do not learn.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run one replica in the foreground until SIGTERM or Ctrl-C. Logs go to standard error."""
    import asyncio

    from fleetgrad.server.supervisor.service import run_supervisor

    asyncio.run(run_supervisor(config, storage_only))
    print_result({"config": str(config), "state": "stopped"}, as_json)
