"""Options shared by the commands that create and administer a cluster."""

from pathlib import Path
from typing import Annotated

import typer

from fleetgrad.errors import InputError

DEFAULT_DIRECTORY = Path("fleetgrad-cluster")
MAX_NUMBER = 2**63 - 1

DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        envvar="FLEETGRAD_CLUSTER",
        help="The cluster directory.",
    ),
]
LimitOption = Annotated[int, typer.Option("--limit", min=1, max=10_000, help="The most rows to print.")]
ReasonOption = Annotated[str, typer.Option("--reason", help="Stored in the audit trail.")]
HostsOption = Annotated[
    str | None, typer.Option(help="Comma-separated DNS names or IP addresses. Default: this machine.")
]
BasePortOption = Annotated[
    int | None, typer.Option(help="The first port on each host. Default: 7400, or free ports locally.")
]
ReplicasOption = Annotated[int | None, typer.Option(help="3 or 5. Default: 3, or the number of hosts.")]
GatewayWorkersOption = Annotated[int | None, typer.Option(help="Gateway processes per replica. Default: 1.")]


def parse_assignments(texts: list[str] | None) -> dict[str, str]:
    assignments: dict[str, str] = {}
    for text in texts or []:
        key, separator, value = (part.strip() for part in text.partition("="))
        if not (key and separator and value):
            raise InputError(f"{text!r} is not of the form key=value")
        if assignments.setdefault(key, value) != value:
            raise InputError(f"key={key!r} has two values: {assignments[key]!r} and {value!r}")
    return assignments
