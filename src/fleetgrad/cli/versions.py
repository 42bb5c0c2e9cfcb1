"""`fleetgrad versions`: list, inspect and verify committed versions."""

from typing import Annotated

import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, MAX_NUMBER, DirectoryOption, LimitOption
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.deployment.verification import verify_replicas
from fleetgrad.server.admin_client import AdminClient

application = create_application("List, inspect and verify committed versions.")


@application.command("list")
def list_versions(
    max_version: Annotated[
        int | None, typer.Option(min=0, max=MAX_NUMBER, help="Start here instead of at the latest version.")
    ] = None,
    limit: LimitOption = 20,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List versions, newest first."""
    versions = AdminClient(directory).list_versions(limit, max_version)
    rows = [
        {"version": v.version, "time": v.time, "origin": v.origin}
        | {"applied": v.applied_count, "filtered": v.filtered_count, "stale": v.stale_count}
        for v in versions
    ]
    print_result(versions if as_json else rows, as_json)


@application.command("show")
def show_version(
    version: Annotated[int | None, typer.Argument(min=0, max=MAX_NUMBER, help="Default: the latest.")] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Show a version and every submission that its round decided."""
    print_result(AdminClient(directory).get_version(version), as_json)


@application.command("verify")
def verify_versions(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Verify the hash chain and all weights on every replica. Exits with 1 unless all of them pass."""
    report = verify_replicas(directory)
    print_result(report, as_json)
    raise typer.Exit(0 if report.is_valid else 1)
