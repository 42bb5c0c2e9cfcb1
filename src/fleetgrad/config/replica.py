"""The files that `fleetgrad cluster init` writes: one per replica, administrator and fleet."""

import contextlib
import enum
import ipaddress
import math
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fleetgrad.config.files import Section, convert_table, read_toml
from fleetgrad.errors import InputError

REPLICA_COUNTS = (3, 5)
"""Of a new cluster. `cluster add` and `cluster remove` pass through the even counts."""
MIN_REPLICA_COUNT, MAX_REPLICA_COUNT = 2, 5
MAX_GATEWAY_WORKER_COUNT = 32
DEFAULT_RETENTION_DAYS = math.inf
DEFAULT_ELECTION_TIMEOUT_MS = 500
WILDCARD_HOSTS = ("0.0.0.0", "::")
INITIAL_ARCHIVE_NAME = "initial-archive-{cluster_id}.sqlite"

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
ReplicaName = Annotated[str, msgspec.Meta(pattern="^[a-z][a-z0-9-]{0,31}$")]
OptionalHex128 = Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{32})?$")]


def format_url(host: str, port: int, scheme: str = "https") -> str:
    return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"


def is_loopback_host(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


def compute_majority(count: int) -> int:
    return count // 2 + 1


class ReplicaEndpoints(Section, frozen=True):
    """The host and ports of one replica. All ports but the agents' and `metrics_port` use mutual TLS."""

    name: ReplicaName
    host: str
    agent_udp_port: Port
    agent_http_port: Port
    admin_port: Port
    metrics_port: Port
    supervisor_port: Port
    archiver_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port
    gateway_ports: tuple[Port, ...]
    """The internal port of each gateway worker."""

    def format_url(self, port: int, scheme: str = "https") -> str:
        return format_url(self.host, port, scheme)


class ReplicaPhase(enum.StrEnum):
    JOINING = "joining"
    ACTIVE = "active"
    LEAVING = "leaving"
    REMOVED = "removed"


class ReplicaRecord(msgspec.Struct, frozen=True):
    """The replica grants leases only from a head of the log in [`first_index`, `end_index`)."""

    address: ReplicaEndpoints
    phase: ReplicaPhase = ReplicaPhase.ACTIVE
    first_index: int = 0
    end_index: int | None = None


class Membership(msgspec.Struct, frozen=True):
    """Every replica that a cluster has had. `coordinator.membership` has the transitions."""

    version: int
    """0 for the replicas with which the cluster was created, which only their files list."""
    records: tuple[ReplicaRecord, ...]

    def get_phase(self, name: str) -> ReplicaPhase | None:
        return next((record.phase for record in self.records if record.address.name == name), None)

    def list_names(self, *phases: ReplicaPhase) -> list[str]:
        return [record.address.name for record in self.records if record.phase in phases]

    def list_addresses(self) -> list[ReplicaEndpoints]:
        """Omit the removed replicas."""
        return [record.address for record in self.records if record.phase is not ReplicaPhase.REMOVED]


class ReplicaConfig(Section, frozen=True):
    """The contents of `replica.toml`."""

    name: ReplicaName
    listen_host: str
    gateway_worker_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_GATEWAY_WORKER_COUNT)]
    replicas: tuple[ReplicaEndpoints, ...]
    """In the file, the replicas at the time when it was written. See `apply_membership`."""
    data_directory: str = "data"
    credentials_directory: str = "credentials"
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=100, le=50_000)] = DEFAULT_ELECTION_TIMEOUT_MS
    """The longest election timeout of any etcd member: at least five round trips between replicas."""
    retained_entry_count: Annotated[int, msgspec.Meta(ge=1)] = 128
    """The number of entries that stay in etcd after a majority of archives have synced them."""
    retention_days: Annotated[float, msgspec.Meta(ge=0)] = DEFAULT_RETENTION_DAYS
    """The archive keeps the rounds of this many days. Older ones are only in the repository. It bounds the
    archive, but is off because a version must survive with a majority of the replicas. Set it for a
    replicated store if the archive would fill its disk (journal/decisions/retention-by-choice.md)."""
    trusts_directory_repository: bool = False
    """Lets a directory hold the only copy of old rounds. It bounds the archive, but is off because a
    directory may be on one disk. Set it for a replicated one (journal/decisions/bounded-archive.md)."""
    format_version: Literal[1] = 1
    cluster_id: OptionalHex128 = ""
    """See `storage.cluster_id`. Empty if a release before 0.7.0 created or restored the cluster."""
    server_key_digest: OptionalHex128 = ""
    """Empty like `cluster_id`. The replica then compares its server key with those of its peers."""
    membership: Membership | None = None
    """Only `apply_membership` sets it."""

    def __post_init__(self) -> None:
        names = [replica.name for replica in self.replicas]
        if not MIN_REPLICA_COUNT <= len(self.active_names) <= MAX_REPLICA_COUNT or len(set(names)) < len(
            names
        ):
            raise ValueError(
                f"replicas={names} must be {MIN_REPLICA_COUNT} to {MAX_REPLICA_COUNT} distinct names"
            )
        if self.name not in names:
            raise ValueError(f"name={self.name!r} is not one of replicas={names}")
        if len(self.address.gateway_ports) != self.gateway_worker_count:
            raise ValueError(
                f"gateway_ports={list(self.address.gateway_ports)} must have one port for each of "
                f"gateway_worker_count={self.gateway_worker_count} workers"
            )

    @property
    def address(self) -> ReplicaEndpoints:
        return next(replica for replica in self.replicas if replica.name == self.name)

    @property
    def peers(self) -> tuple[ReplicaEndpoints, ...]:
        return tuple(replica for replica in self.replicas if replica.name != self.name)

    @property
    def active_names(self) -> list[str]:
        return [r.name for r in self.replicas if self.get_phase(r.name) is ReplicaPhase.ACTIVE]

    @property
    def inactive_names(self) -> list[str]:
        return [replica.name for replica in self.replicas if replica.name not in self.active_names]

    @property
    def majority_count(self) -> int:
        """Of the active replicas. etcd's quorum is never smaller."""
        return compute_majority(len(self.active_names))

    def get_phase(self, name: str) -> ReplicaPhase:
        """A name that is missing from the record belongs to a later one."""
        return (
            (self.membership.get_phase(name) or ReplicaPhase.JOINING)
            if self.membership
            else ReplicaPhase.ACTIVE
        )

    def has_left(self, name: str) -> bool:
        return self.get_phase(name) in (ReplicaPhase.LEAVING, ReplicaPhase.REMOVED)

    def resolve_membership(self, membership: Membership | None) -> Membership:
        """The file's addresses replace the record's, so that `cluster move` works without a quorum."""
        if membership is None:
            return Membership(0, tuple(map(ReplicaRecord, self.replicas)))
        addresses = {replica.name: replica for replica in self.replicas}
        records = (
            msgspec.structs.replace(record, address=addresses.get(record.address.name, record.address))
            for record in membership.records
        )
        return Membership(membership.version, tuple(records))

    def apply_membership(self, *memberships: Membership | None) -> "ReplicaConfig":
        """Return the configuration with this replica, and every other that is not known to be removed.

        Every list of peers comes from here. The file may be later than the latest of `memberships`, so its
        replicas that the record lacks stay, as joining: they may be the only members that remain.
        """
        membership = max(filter(None, memberships), key=lambda record: record.version, default=None)
        if membership is None:
            return self
        addresses = self.resolve_membership(membership).list_addresses()
        later_addresses = [replica for replica in self.replicas if not membership.get_phase(replica.name)]
        replicas = tuple(dict.fromkeys([*addresses, *later_addresses, self.address]))
        return msgspec.structs.replace(self, replicas=replicas, membership=membership)

    @property
    def data_path(self) -> Path:
        return Path(self.data_directory)

    @property
    def credentials_path(self) -> Path:
        return Path(self.credentials_directory)

    @property
    def archive_path(self) -> Path:
        return self.data_path / "archive" / "archive.sqlite"

    @property
    def initial_archive_path(self) -> Path:
        """Becomes `archive_path` at the first start. Copying it to a host overwrites no other archive."""
        return self.data_path / INITIAL_ARCHIVE_NAME.format(cluster_id=self.cluster_id)

    @property
    def marker_path(self) -> Path:
        return self.data_path / "marker.json"

    @property
    def devices_path(self) -> Path:
        """Its log indexes are valid only for this cluster."""
        return self.data_path / f"devices-{self.cluster_id}"

    @property
    def session_keys_path(self) -> Path:
        return self.devices_path / "session-keys"

    @property
    def releases_path(self) -> Path:
        return self.data_path / "releases.json"

    @property
    def repository_contact_path(self) -> Path:
        return self.data_path / "repository-contact.json"

    @property
    def etcd_path(self) -> Path:
        return self.data_path / "etcd"

    @property
    def etcd_gate_path(self) -> Path:
        return self.data_path / "etcd-verified"

    def format_local_url(self, port: int, scheme: str = "https") -> str:
        """Return the URL at which a process of this replica reaches the replica's own `port`."""
        host = "127.0.0.1" if self.listen_host in WILDCARD_HOSTS else self.listen_host
        return format_url(host, port, scheme)


class AdministratorConfig(Section, frozen=True):
    """The contents of `administrator.toml`."""

    replicas: tuple[ReplicaEndpoints, ...]
    credentials_directory: str = "credentials"
    format_version: Literal[1] = 1

    @property
    def credentials_path(self) -> Path:
        return Path(self.credentials_directory)


class AgentEndpoint(Section, frozen=True):
    name: str
    host: str
    udp_port: Port
    http_port: Port


class Endpoints(Section, frozen=True):
    """The contents of `endpoints.json`, the public file for controllers."""

    server_public_key: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    """The X25519 public key, in hexadecimal."""
    replicas: tuple[AgentEndpoint, ...]
    format_version: Literal[1] = 1
    key_generation: int | msgspec.UnsetType = msgspec.UNSET
    root_public_key: str | msgspec.UnsetType = msgspec.UNSET
    fleet_id: str | msgspec.UnsetType = msgspec.UNSET
    """These three are absent until the cluster has a root key."""


class ClusterLayout(msgspec.Struct, frozen=True):
    """The paths inside a directory that `fleetgrad cluster init` wrote."""

    directory: Path

    @property
    def administrator_config_path(self) -> Path:
        return self.directory / "administrator" / "administrator.toml"

    @property
    def authority_path(self) -> Path:
        return self.directory / "authority"

    @property
    def recovery_key_path(self) -> Path:
        return self.authority_path / "recovery.key"

    @property
    def root_key_path(self) -> Path:
        return self.authority_path / "root.key"

    @property
    def endpoints_path(self) -> Path:
        return self.directory / "endpoints.json"

    @property
    def pending_addition_path(self) -> Path:
        return self.directory / "pending-addition"

    def get_replica_config_path(self, name: str) -> Path:
        return self.directory / name / "replica.toml"


def _resolve_directory(config_path: Path, directory: str) -> str:
    return str((config_path.parent / directory).absolute())


def load_replica_config(path: Path) -> ReplicaConfig:
    """Read `replica.toml`. Relative directories are resolved against the file's directory."""
    config = convert_table(read_toml(path), ReplicaConfig, str(path))
    return msgspec.structs.replace(
        config,
        data_directory=_resolve_directory(path, config.data_directory),
        credentials_directory=_resolve_directory(path, config.credentials_directory),
    )


def load_administrator_config(path: Path) -> AdministratorConfig:
    """Read `administrator.toml`. `path` is the file, its directory or the cluster directory."""
    if path.is_dir():
        file_path = path / "administrator.toml"
        path = file_path if file_path.exists() else ClusterLayout(path).administrator_config_path
    elif not path.exists() and (path.parent.parent / "administrator.toml").exists():
        raise InputError(
            f"directory={path.parent.parent} is an operator's; this command needs the cluster directory"
        )
    config = convert_table(read_toml(path), AdministratorConfig, str(path))
    return msgspec.structs.replace(
        config, credentials_directory=_resolve_directory(path, config.credentials_directory)
    )


def load_endpoints(path: Path) -> Endpoints:
    """Read `endpoints.json`. `path` is the file or the cluster directory."""
    if path.is_dir():
        path = ClusterLayout(path).endpoints_path
    try:
        return msgspec.json.decode(path.read_bytes(), type=Endpoints)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error
