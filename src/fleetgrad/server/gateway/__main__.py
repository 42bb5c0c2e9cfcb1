"""Run one gateway worker of a replica."""

import asyncio
import contextlib

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.connections import open_commit_log, serve_internal_routes
from fleetgrad.server.devices.contact_ring import ContactWriter, get_ring_path
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.http import HttpListener, raise_connection_limit
from fleetgrad.server.gateway.key_table import KeyDeriver, KeyTable
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.server.gateway.udp import UdpListener
from fleetgrad.server.heartbeat import send_heartbeats
from fleetgrad.server.repository_contact import RepositoryContact
from fleetgrad.server.runtime import create_argument_parser, run_process
from fleetgrad.server.server_keys import exit_at_replacement, get_key_table_path, wait_for_current_key
from fleetgrad.server.worker_channels import open_inherited_channels


async def serve_gateway(config: ReplicaConfig, worker_index: int) -> None:
    address = config.address
    follower = ArchiveFollower(config.archive_path)
    contacts = ContactWriter(get_ring_path(config.devices_path, worker_index), config.name)

    def close_run() -> None:
        if follower.state.log_format > 1:  # otherwise release 0.7.0 may run next, and it records no grant
            contacts.close_run()

    async with (
        open_commit_log(config) as log,
        contextlib.AsyncExitStack() as peer_cleanup,  # ends after the devices' sockets have closed
        contextlib.AsyncExitStack() as cleanup,
    ):
        private_key = await wait_for_current_key(config, follower)
        channels = open_inherited_channels()
        service = GatewayService(follower, log, private_key, contacts, config.cluster_id, channels)
        cleanup.callback(close_run)
        exit_at_replacement(follower, close_run)
        table_path = get_key_table_path(config, follower.state.keys.current if follower.state.keys else None)
        keys = cleanup.enter_context(contextlib.closing(KeyTable(table_path, private_key)))
        service.sessions.get_keys = keys.get_keys
        deriver = KeyDeriver(keys, follower.archive.agents, worker_index, len(address.gateway_ports))
        contact = RepositoryContact(config.repository_contact_path)
        service.may_grant_leases, service.is_lease_undecided = contact.may_grant_leases, contact.is_undecided
        with contextlib.suppress(Exception):  # it only fills a cache; a stop needs no old, damaged round
            follower.archive.decisions.get_highest_sequences()  # a first call would block requests
        udp_transport = UdpListener(config.listen_host, address.agent_udp_port)
        cleanup.callback(udp_transport.close)
        service.responder.transmit_replies = udp_transport.transmit_replies
        admission = service.admission
        admission.read_datagrams = udp_transport.read_datagrams
        http_transport = HttpListener(admission.receive_datagram, raise_connection_limit())
        await peer_cleanup.enter_async_context(
            serve_internal_routes(config, address.gateway_ports[worker_index], service.list_peer_routes())
        )
        peer_cleanup.push_async_callback(service.wait_for_mirrors)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(send_heartbeats())
            tasks.create_task(service.serve_batches())
            tasks.create_task(deriver.derive_keys())
            tasks.create_task(
                udp_transport.serve_datagrams(
                    admission.receive_batch, lambda: admission.has_scheduled_admission
                )
            )
            tasks.create_task(http_transport.serve_connections(config.listen_host, address.agent_http_port))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--worker-index", type=int, default=0)
    arguments = parser.parse_args()
    config, worker_index = load_replica_config(arguments.config), arguments.worker_index
    run_process(config.name, f"gateway-{worker_index}", lambda: serve_gateway(config, worker_index))


if __name__ == "__main__":
    main()
