"""Choosing a restored cluster's addresses from the options, and from those of the old cluster."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaEndpoints, is_loopback_host
from fleetgrad.deployment.addresses import create_address, plan_addresses


def _set_worker_count(address: ReplicaEndpoints, worker_count: int) -> ReplicaEndpoints:
    ports = create_address(address.name, address.host, address.agent_udp_port, worker_count).gateway_ports
    return replace(address, gateway_ports=ports)


class AddressOptions(NamedTuple):
    """The arguments of `plan_addresses`. None means not given."""

    hosts: Sequence[str] | None = None
    replica_count: int | None = None
    base_port: int | None = None
    gateway_worker_count: int | None = None

    def change_addresses(self, old_addresses: Sequence[ReplicaEndpoints]) -> tuple[ReplicaEndpoints, ...]:
        """Change only what the options name, because devices know the rest."""
        hosts, replica_count, base_port, worker_count = self
        keeps_count = replica_count in (None, len(old_addresses))
        if hosts is None and base_port is None and keeps_count:
            return tuple(
                a if worker_count is None else _set_worker_count(a, worker_count) for a in old_addresses
            )
        is_local = all(is_loopback_host(address.host) for address in old_addresses)
        if base_port is None and (hosts is None or not is_local):  # a local cluster's ports are arbitrary
            base_port = min(address.agent_udp_port for address in old_addresses)
        if hosts is None and (keeps_count or not is_local):
            hosts = [address.host for address in old_addresses]
        if worker_count is None:
            worker_count = len(old_addresses[0].gateway_ports)
        return tuple(plan_addresses(hosts, replica_count, base_port, worker_count))
