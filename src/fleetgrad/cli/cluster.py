"""`fleetgrad cluster`: create, start, inspect and stop a cluster."""

import asyncio
from pathlib import Path
from typing import Annotated, Any

import psutil
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.replica import ClusterLayout, load_administrator_config, load_replica_config
from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.cluster import launcher
from fleetgrad.server.cluster.addresses import plan_addresses, split_hosts
from fleetgrad.server.cluster.creation import check_existing_cluster, create_cluster, move_replica
from fleetgrad.storage.etcd_binary import find_etcd_binary

OverridesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="KEY=VALUE", help="Override a scenario key, such as coordinator.time_scale=30."
    ),
]
HostsOption = Annotated[
    str | None, typer.Option(help="Comma-separated DNS names or IP addresses. Default: this machine.")
]
BasePortOption = Annotated[
    int | None, typer.Option(help="The first port on each host. Default: 7400, or free ports locally.")
]
ScenarioOption = Annotated[
    Path | None, typer.Option(help="The scenario whose job the cluster trains. Default: the default job.")
]
ReplicasOption = Annotated[int | None, typer.Option(help="3 or 5. Default: 3, or the number of hosts.")]
GatewayWorkersOption = Annotated[int | None, typer.Option(help="Gateway processes per replica. Default: 1.")]

application = create_application("Create, start, inspect and stop a cluster.")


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
def initialize_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    scenario: ScenarioOption = None,
    overrides: OverridesOption = None,
    replicas: ReplicasOption = None,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    gateway_workers: GatewayWorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a directory for each replica, one for the administrator, and the controllers' endpoints."""
    addresses = plan_addresses(split_hosts(hosts), replicas, base_port, gateway_workers)
    print_result(
        _describe_cluster(create_cluster(directory, load_scenario(scenario, overrides or ()).job, addresses)),
        as_json,
    )


@application.command("up")
def start_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    scenario: ScenarioOption = None,
    overrides: OverridesOption = None,
    replicas: ReplicasOption = None,
    gateway_workers: GatewayWorkersOption = None,
    timeout_seconds: Annotated[float, typer.Option(min=0, help="How long to wait for readiness.")] = 120.0,
    as_json: JsonOption = False,
) -> None:
    """Start all replicas on this machine in the background, creating the cluster if needed."""
    layout = ClusterLayout(directory.absolute())
    job = load_scenario(scenario, overrides or ()).job
    if layout.administrator_config_path.exists():
        check_existing_cluster(layout, job if scenario or overrides else None, replicas, gateway_workers)
    else:
        create_cluster(directory, job, plan_addresses(None, replicas, None, gateway_workers))
    config_paths = launcher.list_config_paths(layout).values()
    configs = [load_replica_config(path) for path in config_paths]
    for config in configs:
        if config.listen_host in ("0.0.0.0", "::"):
            raise InputError(
                f"{config.name} has host={config.address.host}; run `fleetgrad replica --config` on that host"
            )
    asyncio.run(find_etcd_binary())
    supervisors = {
        path: launcher.start_supervisor(path) for path in config_paths if not launcher.find_supervisor(path)
    }
    try:
        asyncio.run(launcher.wait_until_ready(configs, supervisors, timeout_seconds))
    except BaseException:
        launcher.stop_supervisors([psutil.Process(s.pid) for s in supervisors.values() if s.poll() is None])
        raise
    print_result({"state": "ready", **_describe_cluster(layout)}, as_json)


@application.command("status")
def print_status(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the training state and every replica. This also works without a quorum."""
    print_result(AdminClient(directory).get_status(requires_quorum=False), as_json)


@application.command("down")
def stop_cluster(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Stop the replicas that `up` started. Their data stays."""
    config_paths = launcher.list_config_paths(ClusterLayout(directory))
    supervisors = {
        name: supervisor
        for name, path in config_paths.items()
        if (supervisor := launcher.find_supervisor(path))
    }
    launcher.stop_supervisors(list(supervisors.values()))
    print_result({"stopped_replicas": list(supervisors)}, as_json)


@application.command("move")
def move_replica_to_host(
    name: Annotated[str, typer.Argument(help="The replica, such as replica-2.")],
    host: Annotated[str, typer.Option(help="The DNS name or IP address of its new machine.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Rewrite the cluster directory for a replica's new host. See docs/deployment.md for the next steps."""
    layout = ClusterLayout(directory.absolute())
    move_replica(layout, name, host)
    print_result(_describe_cluster(layout), as_json)
