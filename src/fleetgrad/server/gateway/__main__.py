"""Run one gateway worker of a replica."""

import asyncio
import contextlib

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.connections import open_commit_log, serve_internal_routes
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.http import HttpListener, raise_connection_limit
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.server.gateway.udp import serve_udp
from fleetgrad.server.heartbeat import send_heartbeats
from fleetgrad.server.runtime import create_argument_parser, run_process
from fleetgrad.server.tls import load_server_private_key


async def serve_gateway(config: ReplicaConfig, worker_index: int) -> None:
    address = config.address
    follower = ArchiveFollower(config.archive_path)
    reports_path = config.get_worker_reports_path(worker_index)
    async with open_commit_log(config) as log, contextlib.AsyncExitStack() as cleanup:
        service = GatewayService(
            follower, log, load_server_private_key(config), reports_path, config.cluster_id
        )
        cleanup.callback(service.reports.save_reports)
        receive = service.admission.receive_datagram
        http_transport = HttpListener(receive, raise_connection_limit())
        async with (
            serve_internal_routes(config, address.gateway_ports[worker_index], service.list_peer_routes()),
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(send_heartbeats())
            tasks.create_task(follower.poll_archive())
            tasks.create_task(service.serve_batches())
            tasks.create_task(serve_udp(config.listen_host, address.agent_udp_port, receive))
            tasks.create_task(http_transport.serve_connections(config.listen_host, address.agent_http_port))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--worker-index", type=int, default=0)
    arguments = parser.parse_args()
    config, worker_index = load_replica_config(arguments.config), arguments.worker_index
    run_process(config.name, f"gateway-{worker_index}", lambda: serve_gateway(config, worker_index))


if __name__ == "__main__":
    main()
