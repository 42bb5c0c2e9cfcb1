"""`fleetgrad dashboard`."""

import contextlib
import sys
from typing import Annotated

import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.server.admin.dashboard.proxy import DashboardProxy
from fleetgrad.server.admin.dashboard.source import DashboardSource
from fleetgrad.server.admin_client import AdminClient

application = create_application()


@application.command()
def serve_dashboard(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    port: Annotated[int, typer.Option(min=0, max=65_535, help="On 127.0.0.1. Default: a free port.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Print a private URL, and serve the dashboard there until interrupted."""
    source = DashboardSource(AdminClient(directory, timeout_seconds=0))  # The page repeats its requests.
    queries = {"data": source.get_dashboard, "suspects": source.list_suspects}
    with DashboardProxy(queries, port) as proxy, source.follow_membership():
        print_result({"url": proxy.url}, as_json)
        sys.stdout.flush()
        with contextlib.suppress(KeyboardInterrupt):
            proxy.serve_forever()
