"""`fleetgrad cluster`: create, start, inspect, resize and stop a cluster.

Each command imports what it needs: SciPy and aiohttp would add most of a second to `status`.
"""

import contextlib
import os
import time
from pathlib import Path
from typing import Annotated, Any

import typer

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    DirectoryOption,
    GatewayWorkersOption,
    ReplicasOption,
    add_address_options,
    print_recovery_key_note,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.replica import (
    DEFAULT_ELECTION_TIMEOUT_MS,
    DEFAULT_RETENTION_DAYS,
    ClusterLayout,
    ReplicaEndpoints,
    ReplicaPhase,
    is_loopback_host,
    load_administrator_config,
    load_replica_config,
)
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.errors import FleetgradError, InputError

OverridesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="KEY=VALUE", help="Override a scenario key, such as coordinator.time_scale=30."
    ),
]
ScenarioOption = Annotated[
    Path | None, typer.Option(help="The scenario whose job the cluster trains. Default: the default job.")
]
RepositoryOption = Annotated[
    str | None,
    typer.Option(
        "--repository",
        metavar="URL",
        help="Gets the whole log: an empty directory, or s3://BUCKET/PREFIX. Default: DIRECTORY-repository.",
    ),
]

_REPOSITORY_POLL_SECONDS = 0.1

application = create_application("Create, start, inspect, resize and stop a cluster.")


def _describe_cluster(layout: ClusterLayout) -> dict[str, Any]:
    replicas = load_administrator_config(layout.administrator_config_path).replicas
    return {
        "directory": str(layout.directory),
        "administrator_config": str(layout.administrator_config_path),
        "endpoints": str(layout.endpoints_path),
        "replicas": [
            {
                "name": replica.name,
                "host": replica.host,
                "agent_port": replica.agent_udp_port,
                "admin_port": replica.admin_port,
                "metrics_port": replica.metrics_port,
                "config": str(layout.get_replica_config_path(replica.name)),
            }
            for replica in replicas
        ],
    }


@application.command("init")
@add_address_options
def initialize_cluster(
    addresses: list[ReplicaEndpoints],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    scenario: ScenarioOption = None,
    overrides: OverridesOption = None,
    repository_url: RepositoryOption = None,
    election_timeout_ms: Annotated[
        int, typer.Option(min=100, max=50_000, help="etcd's. At least five round trips between replicas.")
    ] = DEFAULT_ELECTION_TIMEOUT_MS,
    retention_days: Annotated[
        float, typer.Option(min=0, help="Replicas leave older rounds to the repository alone.")
    ] = DEFAULT_RETENTION_DAYS,
    trusts_directory_repository: Annotated[
        bool, typer.Option("--trust-directory-repository", help="Do so even if it is a directory.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Write a directory for each replica, one for the administrator, and the controllers' endpoints."""
    from fleetgrad.config.scenario import load_scenario
    from fleetgrad.deployment.creation import create_cluster, read_repository_url
    from fleetgrad.learning.margin import check_job_margin
    from fleetgrad.repository.stores import is_directory_url

    job = load_scenario(scenario, overrides or ()).job
    check_job_margin(job)
    layout = create_cluster(
        directory,
        job,
        addresses,
        election_timeout_ms=election_timeout_ms,
        repository_url=repository_url,
        replica_settings={
            "retention_days": retention_days,
            "trusts_directory_repository": trusts_directory_repository,
        },
    )
    url = read_repository_url(layout)
    print_result(
        {**_describe_cluster(layout), "repository": url, "recovery_key": str(layout.recovery_key_path)},
        as_json,
    )
    print_recovery_key_note(layout.recovery_key_path, url)
    if is_directory_url(url) and not all(is_loopback_host(address.host) for address in addresses):
        typer.echo(
            f"warning: no change is confirmed unless the replicas' hosts share the directory {url}. Mount it "
            "there, but never copy it; or create the cluster again with --repository s3://BUCKET/PREFIX",
            err=True,
        )


def _wait_for_repository(layout: ClusterLayout, timeout_seconds: float) -> tuple[str, str]:
    """Return its URL, and why it cannot confirm changes, or an empty string.

    Only an archiver knows the repository's state, so the wait lasts until one answers.
    """
    from fleetgrad.server.admin.documents import NO_ARCHIVER_DETAIL
    from fleetgrad.server.admin_client import AccessDeniedError, AdminClient

    client, deadline = AdminClient(layout.directory, timeout_seconds=0), time.monotonic() + timeout_seconds
    while True:
        with contextlib.suppress(FleetgradError):
            client.confirm_log()
        try:
            status = client.get_status(requires_quorum=False).repository
        except AccessDeniedError as error:  # a revoked certificate must not stop the replicas
            return "", str(error)
        if status is None:
            return "", "a replica runs a release without a repository; run `fleetgrad cluster down` and `up`"
        if status.detail != NO_ARCHIVER_DETAIL or time.monotonic() >= deadline:
            return status.url, status.detail and f"the repository's state is {status.state}: {status.detail}"
        time.sleep(_REPOSITORY_POLL_SECONDS)


@application.command("up")
def start_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    scenario: ScenarioOption = None,
    overrides: OverridesOption = None,
    replicas: ReplicasOption = None,
    gateway_workers: GatewayWorkersOption = None,
    repository_url: RepositoryOption = None,
    timeout_seconds: Annotated[float, typer.Option(min=0, help="How long to wait for readiness.")] = 120.0,
    as_json: JsonOption = False,
) -> None:
    """Start all replicas on this machine in the background, creating the cluster if needed."""
    import asyncio

    from fleetgrad.config.scenario import find_inherited_settings, load_scenario
    from fleetgrad.deployment import launcher
    from fleetgrad.deployment.creation import (
        check_existing_cluster,
        check_existing_repository,
        create_cluster,
    )
    from fleetgrad.learning.margin import check_job_margin
    from fleetgrad.server.repository_setup import FIRST_REPOSITORY_VARIABLE
    from fleetgrad.storage.etcd_binary import find_etcd_binary

    layout = ClusterLayout(directory.absolute())
    job = load_scenario(scenario, overrides or ()).job
    had_recovery_key = layout.recovery_key_path.exists()
    if layout.administrator_config_path.exists():
        inherited_settings = find_inherited_settings(scenario, overrides or ())
        requested_job = job if scenario or overrides else None
        check_existing_cluster(layout, requested_job, replicas, gateway_workers, inherited_settings)
        if repository_url is not None:
            os.environ[FIRST_REPOSITORY_VARIABLE] = check_existing_repository(layout, repository_url)
    else:
        check_job_margin(job)
        addresses = plan_addresses(None, replicas, None, gateway_workers)
        create_cluster(directory, job, addresses, repository_url=repository_url)
    for config in map(load_replica_config, launcher.list_config_paths(layout).values()):
        if config.listen_host in ("0.0.0.0", "::"):
            raise InputError(
                f"{config.name} has host={config.address.host}; run `fleetgrad replica --config` on that host"
            )
    asyncio.run(find_etcd_binary())
    reports = launcher.start_cluster(layout, timeout_seconds)
    problems = [f"{report.name} {report.job_problem}" for report in reports if report.job_problem]
    url, repository_problem = _wait_for_repository(layout, timeout_seconds)
    problems += [repository_problem] if repository_problem else []
    if not had_recovery_key and layout.recovery_key_path.exists():
        print_recovery_key_note(layout.recovery_key_path, url)
    for problem in problems:
        typer.echo(f"warning: {problem}", err=True)
    state = "degraded" if problems else "ready"
    print_result({"state": state, **_describe_cluster(layout), "repository": url}, as_json)


@application.command("status")
def print_status(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the training state and every replica. This also works without a quorum."""
    from fleetgrad.server.admin_client import AdminClient

    print_result(AdminClient(directory).get_status(requires_quorum=False), as_json)


@application.command("metrics-token")
def print_metrics_token(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the bearer token with which /metrics includes the devices' labels."""
    from fleetgrad.server.admin_client import AdminClient

    if not (metrics_token := AdminClient(directory).get_server_key().metrics_token):
        raise InputError(f"a replica of directory={directory} has no metrics token; upgrade all replicas")
    print_result({"metrics_token": metrics_token}, as_json)


@application.command("down")
def stop_cluster(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Stop the replicas that `up` started. Their data stays."""
    from fleetgrad.deployment import launcher

    config_paths = launcher.list_config_paths(ClusterLayout(directory))
    supervisors = {
        name: supervisor
        for name, path in config_paths.items()
        if (supervisor := launcher.find_supervisor(path))
    }
    launcher.stop_supervisors(list(supervisors.values()))
    print_result({"stopped_replicas": list(supervisors)}, as_json)


@application.command("add")
def add_replica_to_cluster(
    host: Annotated[
        str | None, typer.Option(help="The DNS name or IP address of its machine. Default: this machine.")
    ] = None,
    base_port: Annotated[
        int | None, typer.Option(help="Its first port. Default: that of the others, or a free one.")
    ] = None,
    gateway_workers: GatewayWorkersOption = None,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait for a replica on this machine to vote.")
    ] = 600.0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Add one replica while training continues. A replica on this machine is also started."""
    from fleetgrad.deployment import launcher, membership
    from fleetgrad.server.admin_client import AdminClient

    layout = ClusterLayout(directory.absolute())
    address = membership.add_replica(layout, host, base_port, gateway_workers)
    config_path = layout.get_replica_config_path(address.name).resolve()
    phase, next_step = (
        ReplicaPhase.JOINING,
        f"copy {config_path.parent} to {address.host}, and start it there",
    )
    with membership.track_addition(layout, address.name):
        if is_loopback_host(address.host):
            launcher.start_cluster(layout, timeout_seconds, [address.name])
            membership.wait_for_phase(layout, [address.name], ReplicaPhase.ACTIVE, timeout_seconds)
            phase, next_step = ReplicaPhase.ACTIVE, ""
        result = {
            "name": address.name,
            "phase": phase.value,
            "config": str(config_path),
            "next_step": next_step,
        }
        # The replica is added even if the confirmation fails, and the operator needs its directory.
        print_result(result | _describe_cluster(layout), as_json)
        AdminClient(directory).confirm_log()


@application.command("remove")
def remove_replicas_from_cluster(
    names: Annotated[list[str], typer.Argument(help="The replicas, such as replica-3 replica-4.")],
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="How long to wait until they have no vote.")
    ] = 120.0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Remove running or lost replicas while training continues. Those on this machine are also stopped."""
    from fleetgrad.deployment import launcher, membership
    from fleetgrad.server.admin_client import AdminClient

    layout = ClusterLayout(directory.absolute())
    membership.remove_replicas(layout, names, timeout_seconds)
    config_paths = [layout.get_replica_config_path(name).resolve() for name in names]
    launcher.stop_supervisors(list(filter(None, map(launcher.find_supervisor, config_paths))))
    AdminClient(directory).confirm_log()
    description = _describe_cluster(layout) if layout.administrator_config_path.exists() else {}
    print_result({"removed_replicas": names, **description}, as_json)


@application.command("move")
def move_replica_to_host(
    name: Annotated[str, typer.Argument(help="The replica, such as replica-2.")],
    host: Annotated[str, typer.Option(help="The DNS name or IP address of its new machine.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Rewrite the cluster directory for a replica's new host. See docs/membership.md for the next steps."""
    from fleetgrad.deployment.creation import move_replica

    layout = ClusterLayout(directory.absolute())
    move_replica(layout, name, host)
    print_result(_describe_cluster(layout), as_json)


@application.command("rotate-certificates")
def rotate_certificates(
    finish: Annotated[bool, typer.Option("--finish", help="The second step: revoke the old ones.")] = False,
    skipped_names: Annotated[
        list[str] | None,
        typer.Option("--skip", metavar="NAME", help="With --finish: a lost or storage-only replica."),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Replace and revoke all certificates, in two steps, while training continues."""
    from fleetgrad.deployment.credentials import begin_rotation, finish_rotation

    layout = ClusterLayout(directory.absolute())
    next_step = "copy each `credentials` directory to its machine, and restart the replicas one at a time"
    if finish:
        finish_rotation(layout, skipped_names or ())
    elif skipped_names:
        raise InputError(f"skip={skipped_names} applies only with --finish")
    else:
        begin_rotation(layout)
        next_step += "; then repeat this command with --finish"
    print_result({"directory": str(layout.directory), "next_step": next_step}, as_json)
