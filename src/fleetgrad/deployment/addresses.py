"""Assigning hosts and ports to the replicas of a new cluster."""

import contextlib
import ipaddress
import random
import re
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

from fleetgrad.config.replica import (
    MAX_GATEWAY_WORKER_COUNT,
    REPLICA_COUNTS,
    ReplicaEndpoints,
    is_loopback_host,
)
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.sockets import LOOPBACK_HOST

DEFAULT_BASE_PORT = 7400

_FIXED_PORT_COUNT = 7
PORTS_PER_REPLICA = 40
_LOCAL_BLOCK_SIZE = PORTS_PER_REPLICA * max(REPLICA_COUNTS) + 1
_LOCAL_PORTS = range(10_000, 65_536 - _LOCAL_BLOCK_SIZE, _LOCAL_BLOCK_SIZE)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_HOST_NAME = re.compile(r"[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?")


def normalize_host(host: str) -> str:
    """Return an IP address or a DNS name in canonical form."""
    text = host.strip().lower().removeprefix("[").removesuffix("]")
    with contextlib.suppress(ValueError):
        return str(ipaddress.ip_address(text))
    if not _HOST_NAME.fullmatch(text):
        raise InputError(f"host={host!r} is not an IP address or a DNS name without a port")
    return text


def split_hosts(text: str | None) -> list[str] | None:
    """Parse the value of `--hosts`."""
    return None if text is None else text.replace(",", " ").split()


def select_listen_host(host: str) -> str:
    """A loopback replica stays private. Any other listens on all interfaces, as `host` may be translated."""
    if host == "localhost":
        return LOOPBACK_HOST
    if is_loopback_host(host):
        return host
    return "::" if ":" in host else "0.0.0.0"


def create_address(name: str, host: str, port: int, gateway_worker_count: int) -> ReplicaEndpoints:
    """Return the address of a replica whose ports start at `port`."""
    if not 1 <= gateway_worker_count <= MAX_GATEWAY_WORKER_COUNT:
        raise InputError(
            f"gateway_worker_count={gateway_worker_count} must be between 1 and {MAX_GATEWAY_WORKER_COUNT}"
        )
    if not 1 <= port <= 65_536 - PORTS_PER_REPLICA:
        raise InputError(f"base_port={port} must be between 1 and {65_536 - PORTS_PER_REPLICA}")
    first_gateway_port = port + _FIXED_PORT_COUNT
    return ReplicaEndpoints(
        name=name,
        host=host,
        agent_udp_port=port,
        agent_http_port=port,
        admin_port=port + 1,
        metrics_port=port + 2,
        supervisor_port=port + 3,
        archiver_port=port + 4,
        etcd_client_port=port + 5,
        etcd_peer_port=port + 6,
        gateway_ports=tuple(range(first_gateway_port, first_gateway_port + gateway_worker_count)),
    )


def assign_addresses(
    hosts: Sequence[str], base_port: int, gateway_worker_count: int
) -> list[ReplicaEndpoints]:
    """Return one address per host. Replicas that share a host get consecutive port ranges."""
    if len(hosts) not in REPLICA_COUNTS:
        raise InputError(f"replica_count={len(hosts)} must be 3 or 5")
    if not 1 <= base_port <= 65_536 - _LOCAL_BLOCK_SIZE:
        raise InputError(f"base_port={base_port} must be between 1 and {65_536 - _LOCAL_BLOCK_SIZE}")
    hosts = [normalize_host(host) for host in hosts]
    ports = [base_port + PORTS_PER_REPLICA * hosts[:index].count(host) for index, host in enumerate(hosts)]
    return [
        create_address(f"replica-{i}", host, ports[i], gateway_worker_count) for i, host in enumerate(hosts)
    ]


def _check_ports_free(ports: range) -> None:
    for port in ports:
        for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with socket.socket(type=socket_type) as probe:
                probe.bind((LOOPBACK_HOST, port))


@contextlib.contextmanager
def reserve_local_ports() -> Iterator[int]:
    """Yield the base of a free block of loopback ports. No other call gets that block meanwhile."""
    first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    # An outgoing connection could take a port in the ephemeral range while its replica restarts.
    blocks = [port for port in _LOCAL_PORTS if port + _LOCAL_BLOCK_SIZE <= first_port or port > last_port]
    for reservation_port in random.SystemRandom().sample(blocks, len(blocks)):
        with socket.socket() as reservation:
            try:
                reservation.bind((LOOPBACK_HOST, reservation_port))
                _check_ports_free(range(reservation_port + 1, reservation_port + _LOCAL_BLOCK_SIZE))
            except OSError:
                continue
            yield reservation_port + 1
            return
    raise FleetgradError(
        f"no {_LOCAL_BLOCK_SIZE} consecutive loopback ports are free outside the ephemeral range "
        f"{first_port}-{last_port}; pass --base-port"
    )


def plan_addresses(
    hosts: Sequence[str] | None = None,
    replica_count: int | None = None,
    base_port: int | None = None,
    gateway_worker_count: int | None = None,
) -> list[ReplicaEndpoints]:
    """Apply the defaults of `cluster init`: three replicas, one gateway worker, free loopback ports."""
    worker_count = 1 if gateway_worker_count is None else gateway_worker_count
    if hosts is not None:
        if replica_count not in (None, len(hosts)):
            raise InputError(f"replicas={replica_count} differs from the number of hosts={list(hosts)}")
        return assign_addresses(hosts, DEFAULT_BASE_PORT if base_port is None else base_port, worker_count)
    if replica_count not in (None, *REPLICA_COUNTS):
        raise InputError(f"replicas={replica_count} must be 3 or 5")
    with reserve_local_ports() if base_port is None else contextlib.nullcontext(base_port) as first_port:
        return assign_addresses([LOOPBACK_HOST] * (replica_count or 3), first_port, worker_count)
