"""Options shared by the commands that create and administer a cluster."""

import contextlib
import functools
import inspect
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from fleetgrad.config.labels import normalize_label
from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.deployment.addresses import plan_addresses, split_hosts
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient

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
ReplicasOption = Annotated[int | None, typer.Option(help="3 or 5. Default: 3, or the number of hosts.")]
HostsOption = Annotated[
    str | None, typer.Option(help="Comma-separated DNS names or IP addresses. Default: this machine.")
]
BasePortOption = Annotated[
    int | None, typer.Option(help="The first port on each host. Default: 7400, or free ports locally.")
]
GatewayWorkersOption = Annotated[int | None, typer.Option(help="Gateway processes per replica. Default: 1.")]


@contextlib.contextmanager
def confirm_changes(directory: Path) -> Iterator[AdminClient]:
    """Yield the client of a command that writes. The block ends once the repository holds the log.

    That includes the entries that a command which changes nothing has read. The command prints its result
    within the block, so that an unreachable repository delays neither the change nor its report.
    """
    client = AdminClient(directory, confirms_writes=False).start_command()
    yield client
    sys.stdout.flush()
    client.confirm_log()


def print_recovery_key_note(path: Path, url: str) -> None:
    typer.echo(
        f"note: keep {path} offline. A restore needs only that key and repository={url}, "
        "and is impossible without the key",
        err=True,
    )


def _parse_address_options(
    replicas: ReplicasOption = None,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    gateway_workers: GatewayWorkersOption = None,
) -> list[ReplicaEndpoints]:
    return plan_addresses(split_hosts(hosts), replicas, base_port, gateway_workers)


def add_address_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of `command` with the options that choose a new cluster's addresses."""
    address_parameters = inspect.signature(_parse_address_options).parameters
    _, *own_parameters = inspect.signature(command).parameters.values()
    parameters = [*own_parameters, *address_parameters.values()]

    @functools.wraps(command)
    def run_command(**options: Any) -> None:
        values = [options.pop(name) for name in address_parameters]
        command(_parse_address_options(*values), **options)

    vars(run_command)["__signature__"] = inspect.Signature(parameters)
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def _add_assignment(assignments: dict[str, str], key: str, value: str) -> None:
    if assignments.setdefault(key, value) != value:
        raise InputError(f"key={key!r} has two values: {assignments[key]!r} and {value!r}")


def parse_assignments(texts: list[str] | None) -> dict[str, str]:
    assignments: dict[str, str] = {}
    for text in texts or []:
        key, separator, value = (part.strip() for part in text.partition("="))
        if not (key and separator and value):
            raise InputError(f"{text!r} is not of the form key=value")
        _add_assignment(assignments, key, value)
    return assignments


def parse_labels(texts: list[str] | None) -> dict[str, str]:
    """Normalize each label as `agents enrol` does."""
    labels: dict[str, str] = {}
    for label in parse_assignments(texts).items():
        _add_assignment(labels, *normalize_label(label))
    return labels
