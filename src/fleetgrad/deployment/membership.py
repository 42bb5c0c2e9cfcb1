"""Adding and removing replicas of a running cluster, and keeping its cluster directory up to date.

The cluster's record is the source of truth, and the files follow from it. So an interrupted command can be
repeated.
"""

import contextlib
import itertools
import time
from collections.abc import Iterator

import msgspec

from fleetgrad.config.replica import (
    ClusterLayout,
    Membership,
    ReplicaConfig,
    ReplicaEndpoints,
    ReplicaPhase,
    is_loopback_host,
    load_administrator_config,
    load_endpoints,
    load_replica_config,
)
from fleetgrad.coordinator.membership import choose_next_name, find_port_conflict
from fleetgrad.deployment.addresses import (
    PORTS_PER_REPLICA,
    create_address,
    normalize_host,
    reserve_local_ports,
)
from fleetgrad.deployment.creation import write_configs
from fleetgrad.deployment.credentials import (
    check_authorities,
    get_credentials_path,
    write_replica_credentials,
)
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server import tls
from fleetgrad.server.admin import api
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.files import lock_directory, write_file_durably
from fleetgrad.server.sockets import LOOPBACK_HOST

_POLL_SECONDS = 0.2
_OWN_SETTINGS = ("name", "listen_host", "gateway_worker_count", "data_directory", "credentials_directory")


def fetch_membership(layout: ClusterLayout) -> Membership:
    return AdminClient(layout.directory).send_request(api.GetMembership(), Membership)


def _load_template(layout: ClusterLayout) -> ReplicaConfig:
    """Return the configuration of a replica whose settings and server key a new one gets."""
    for address in load_administrator_config(layout.administrator_config_path).replicas:
        with contextlib.suppress(InputError):
            config = load_replica_config(layout.get_replica_config_path(address.name))
            tls.load_server_private_key(config)
            return config
    raise InputError(f"directory={layout.directory} has no replica's directory with an intact server key")


def _write_directory(layout: ClusterLayout, membership: Membership) -> None:
    """List the replicas that stay in every file, and create the directory of any that has none."""
    template = _load_template(layout)
    known_addresses = load_administrator_config(layout.administrator_config_path).replicas
    moved_addresses = {address.name: address for address in known_addresses}
    addresses = [moved_addresses.get(address.name, address) for address in membership.list_addresses()]
    for address in addresses:
        if not layout.get_replica_config_path(address.name).exists():
            write_replica_credentials(layout, address)
            key_path = get_credentials_path(layout, address.name) / tls.SERVER_KEY_FILE
            write_file_durably(key_path, tls.load_server_private_key(template))
    settings = {k: v for k, v in msgspec.structs.asdict(template).items() if k not in _OWN_SETTINGS}
    write_configs(layout, addresses, load_endpoints(layout.endpoints_path).server_public_key, **settings)


def _plan_address(
    membership: Membership,
    host: str | None,
    base_port: int | None,
    gateway_worker_count: int | None,
    pending_name: str,
) -> ReplicaEndpoints:
    addresses = membership.list_addresses()
    is_local = all(is_loopback_host(address.host) for address in addresses)
    if host is None and not is_local:
        raise InputError("the replicas run on several machines; pass the new one's name or address as --host")
    host = LOOPBACK_HOST if host is None else normalize_host(host)
    if is_loopback_host(host) != is_local:
        raise InputError(
            f"host={host} and host={addresses[0].host} must both be loopback addresses, or neither"
        )
    for address in reversed(addresses):
        is_requested = address.host == host and base_port in (None, address.agent_udp_port)
        phase = membership.get_phase(address.name)
        is_pending = address.name == pending_name and phase is ReplicaPhase.ACTIVE
        if is_requested and (is_pending or phase is ReplicaPhase.JOINING):
            return address
    name = choose_next_name(membership)
    worker_count = len(addresses[0].gateway_ports) if gateway_worker_count is None else gateway_worker_count
    if base_port is not None:
        return create_address(name, host, base_port, worker_count)
    if is_local:
        with reserve_local_ports() as port:
            return create_address(name, host, port, worker_count)
    ports = itertools.count(min(address.agent_udp_port for address in addresses), PORTS_PER_REPLICA)
    candidates = (create_address(name, host, port, worker_count) for port in ports)
    return next(address for address in candidates if not find_port_conflict(membership, address))


def add_replica(
    layout: ClusterLayout,
    host: str | None = None,
    base_port: int | None = None,
    gateway_worker_count: int | None = None,
) -> ReplicaEndpoints:
    """Record a new replica and write its directory. It gets its vote once it has started and caught up.

    If a replica at `host` is still joining, or its `track_addition` was interrupted, only its files are
    written. The default `host` is loopback.
    """
    with lock_directory(layout.directory):
        check_authorities(layout)
        _load_template(layout)
        path = layout.pending_addition_path
        pending_name = path.read_text() if path.exists() else ""
        address = _plan_address(fetch_membership(layout), host, base_port, gateway_worker_count, pending_name)
        request = api.ChangeMembership(added_address=address)
        _write_directory(layout, AdminClient(layout.directory).send_as_replica(request, Membership))
    return address


@contextlib.contextmanager
def track_addition(layout: ClusterLayout, name: str) -> Iterator[None]:
    """Until the context ends without an error, `add_replica` returns `name` again, even once it is active."""
    write_file_durably(layout.pending_addition_path, name.encode())
    yield
    layout.pending_addition_path.unlink(missing_ok=True)


def wait_for_phase(
    layout: ClusterLayout, names: list[str], phase: ReplicaPhase, timeout_seconds: float
) -> Membership:
    deadline = time.monotonic() + timeout_seconds
    while pending_names := set(names).difference((membership := fetch_membership(layout)).list_names(phase)):
        if time.monotonic() > deadline:
            replicas = AdminClient(layout.directory).get_status(requires_quorum=False).replicas
            states = "; ".join(f"{r.name}: {r.state} {r.detail}".rstrip() for r in replicas)
            raise FleetgradError(
                f"replicas={sorted(pending_names)} are not {phase} after timeout_seconds={timeout_seconds}, "
                f"and the cluster keeps trying; repeat the command to wait longer ({states})"
            )
        time.sleep(_POLL_SECONDS)
    return membership


def remove_replicas(layout: ClusterLayout, names: list[str], timeout_seconds: float) -> None:
    """Return once `names` have no vote. Their directories stay, but they can never run again."""
    is_cluster_directory = layout.administrator_config_path.exists()  # otherwise it is an operator's
    with lock_directory(layout.directory):
        if is_cluster_directory:
            _load_template(layout)
        AdminClient(layout.directory).send_request(api.ChangeMembership(removed_names=names), Membership)
    wait_for_phase(layout, names, ReplicaPhase.REMOVED, timeout_seconds)
    if is_cluster_directory:
        with lock_directory(layout.directory):
            _write_directory(layout, fetch_membership(layout))
