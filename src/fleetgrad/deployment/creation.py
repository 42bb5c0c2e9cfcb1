"""Writing the directories of a new cluster, and moving a replica to another host."""

import contextlib
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from nacl.public import PrivateKey

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.files import convert_table, read_toml
from fleetgrad.config.replica import (
    DEFAULT_ELECTION_TIMEOUT_MS,
    AdministratorConfig,
    AgentEndpoint,
    ClusterLayout,
    Endpoints,
    ReplicaConfig,
    ReplicaEndpoints,
    load_administrator_config,
    load_endpoints,
    load_replica_config,
)
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.job import Job, list_job_changes, read_job, read_job_entry
from fleetgrad.coordinator.job_inputs import capture_job_update
from fleetgrad.coordinator.rollout import INITIAL_FRACTION, create_rollout
from fleetgrad.deployment.addresses import normalize_host, select_listen_host
from fleetgrad.deployment.credentials import (
    create_credentials,
    get_credentials_path,
    write_replica_credentials,
)
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.files import (
    create_directory_durably,
    lock_directory,
    sync_path,
    write_file_durably,
)
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE, hash_server_key
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_id import read_cluster_id
from fleetgrad.storage.cluster_record import ClusterRecord, write_cluster_record
from fleetgrad.storage.entry_store import GENESIS_INDEX


def create_cluster(
    directory: Path,
    source: JobConfig | Path,
    addresses: Sequence[ReplicaEndpoints],
    server_private_key: bytes | None = None,
    election_timeout_ms: int = DEFAULT_ELECTION_TIMEOUT_MS,
    earlier_public_keys: tuple[bytes, ...] = (),
    write_extra_files: Callable[[ClusterLayout], None] = lambda staging: None,
) -> ClusterLayout:
    """Write a cluster's credentials, configuration and initial archives. On an error, nothing is written.

    Args:
        directory: Must be absent or empty.
        source: The job of a new log, or the path of an archive whose log the cluster continues.
        server_private_key: The key that controllers already know. The default is a new one.
        write_extra_files: Gets the complete staging directory, before it is renamed to `directory`.
    """
    directory = directory.absolute()
    try:
        if directory.exists() and any(directory.iterdir()):
            raise InputError(f"directory={directory} is not empty; a cluster is never overwritten")
        create_directory_durably(directory.parent, 0o777)
        with tempfile.TemporaryDirectory(dir=directory.parent, prefix=f".{directory.name}-") as temporary:
            staging = ClusterLayout(Path(temporary) / "cluster")
            server_key = PrivateKey(server_private_key) if server_private_key else PrivateKey.generate()
            create_credentials(staging, addresses, bytes(server_key))
            archive_path = Path(temporary) / "archive.sqlite"
            authority_path = get_credentials_path(staging, addresses[0].name) / REPLICA_AUTHORITY_FILE
            key_digest = hash_server_key(bytes(server_key))
            _write_archive(
                archive_path,
                source,
                ClusterRecord(
                    key_digest,
                    bytes(server_key.public_key),
                    tuple(addresses),
                    authority_path.read_text(),
                    earlier_public_keys,
                ),
            )
            _write_configs(
                staging,
                addresses,
                bytes(server_key.public_key).hex(),
                election_timeout_ms=election_timeout_ms,
                cluster_id=read_cluster_id(archive_path),
                server_key_digest=key_digest,
            )
            _distribute_archive(staging, addresses, archive_path)
            write_extra_files(staging)
            staging.directory.rename(directory)
        sync_path(directory.parent)
    except (OSError, sqlite3.OperationalError) as error:
        raise InputError(f"cannot create a cluster in directory={directory}: {error}") from error
    return ClusterLayout(directory)


def check_existing_cluster(
    layout: ClusterLayout,
    job: JobConfig | None,
    replica_count: int | None,
    gateway_worker_count: int | None,
    inherited_settings: frozenset[str] = frozenset(),
) -> None:
    """Refuse creation options that the existing cluster would silently ignore. None means not given.

    The coordinator keys in `inherited_settings` keep the cluster's values.
    """
    addresses = load_administrator_config(layout.administrator_config_path).replicas
    for name, value, existing_value in (
        ("replicas", replica_count, len(addresses)),
        ("gateway_workers", gateway_worker_count, len(addresses[0].gateway_ports)),
    ):
        if value not in (None, existing_value):
            raise InputError(f"{name}={value}, but the cluster in {layout.directory} has {existing_value}")
    if job is None:
        return
    current, spec, coordinator_configs = _read_local_job(layout, addresses)
    job = job.inherit_defaults(current.config)
    changes = [
        f"coordinator.{key}={value!r}"
        for key, value in msgspec.structs.asdict(current.config.coordinator).items()
        if key not in inherited_settings
        and all(getattr(job.coordinator, key) != getattr(config, key) for config in coordinator_configs)
    ] + list_job_changes(Job(current.config, None), Job(job, None))
    if not changes and current.inputs is not None:
        changes = list_job_changes(current, Job(job, capture_job_update(job, current, spec).inputs))
    if changes:
        raise InputError(
            f"the cluster in {layout.directory} has another job, with {', '.join(changes)}; omit --scenario "
            "and --set and then run `fleetgrad training update`, or choose another --directory"
        )


def _read_local_job(
    layout: ClusterLayout, addresses: Sequence[ReplicaEndpoints]
) -> tuple[Job, PolicySpec, list[CoordinatorConfig]]:
    """Return the job of the first intact archive, with its first and its current coordinator settings."""
    for address in addresses:
        config = load_replica_config(layout.get_replica_config_path(address.name))
        path = config.archive_path if config.archive_path.exists() else config.initial_archive_path
        with (
            contextlib.suppress(FleetgradError, sqlite3.Error),
            contextlib.closing(Archive(path, read_only=True)) as archive,
        ):
            first_config = read_job_entry(archive.entries.read_entry, GENESIS_INDEX).config.coordinator
            return read_job(archive), archive.state.spec, [first_config, archive.state.config]
    raise InputError(f"no archive in {layout.directory} has a readable job; omit --scenario and --set")


def move_replica(layout: ClusterLayout, name: str, host: str) -> None:
    """Issue replica `name` a certificate for `host`, and write `host` into every configuration file."""
    with lock_directory(layout.directory):
        addresses = load_administrator_config(layout.administrator_config_path).replicas
        if name not in (names := [address.name for address in addresses]):
            raise InputError(f"name={name!r} is not one of replicas={names}")
        host = normalize_host(host)
        server_public_key = load_endpoints(layout.endpoints_path).server_public_key
        addresses = tuple(msgspec.structs.replace(a, host=host) if a.name == name else a for a in addresses)
        write_replica_credentials(layout, addresses[names.index(name)])
        _write_configs(layout, addresses, server_public_key, moved_name=name)


def _write_configs(
    layout: ClusterLayout,
    addresses: Sequence[ReplicaEndpoints],
    server_public_key: str,
    moved_name: str = "",
    **settings: object,
) -> None:
    """An existing `replica.toml` keeps its settings, except the `listen_host` of `moved_name`."""
    for address in addresses:
        path = layout.get_replica_config_path(address.name)
        table = {
            "name": address.name,
            "gateway_worker_count": len(address.gateway_ports),
            **settings,
            **(read_toml(path) if path.exists() else {}),
            "replicas": msgspec.to_builtins(addresses),
        }
        if address.name == moved_name or "listen_host" not in table:
            table["listen_host"] = select_listen_host(address.host)
        table = msgspec.to_builtins(convert_table(table, ReplicaConfig, str(path)))
        # An earlier release refuses keys that it does not know, and its clusters have no value for them.
        write_file_durably(path, msgspec.toml.encode({k: v for k, v in table.items() if v != ""}))
    write_file_durably(
        layout.administrator_config_path, msgspec.toml.encode(AdministratorConfig(tuple(addresses)))
    )
    endpoints = Endpoints(
        server_public_key,
        tuple(AgentEndpoint(a.name, a.host, a.agent_udp_port, a.agent_http_port) for a in addresses),
    )
    write_file_durably(layout.endpoints_path, msgspec.json.format(msgspec.json.encode(endpoints)), 0o644)


def _distribute_archive(
    layout: ClusterLayout, addresses: Sequence[ReplicaEndpoints], archive_path: Path
) -> None:
    """Give every replica the same archive. etcd's log starts after its last entry."""
    paths = [
        load_replica_config(layout.get_replica_config_path(a.name)).initial_archive_path for a in addresses
    ]
    for path in paths:
        create_directory_durably(path.parent)
    for path in paths[1:]:
        sync_path(shutil.copyfile(archive_path, path))
    archive_path.rename(paths[0])
    for path in paths:
        sync_path(path.parent)


def _write_archive(path: Path, source: JobConfig | Path, record: ClusterRecord) -> None:
    if isinstance(source, Path):
        verify_archive(source)
        with (
            contextlib.closing(Archive(source, read_only=True)) as source_archive,
            contextlib.closing(sqlite3.connect(path)) as connection,
        ):
            if source_archive.head_index == 0:
                raise InputError(f"archive={source} has no entries")
            source_archive.connection.backup(connection)
    with contextlib.closing(Archive(path)) as archive:
        write_cluster_record(archive, record)
        if not isinstance(source, Path):
            # A cluster on a faster clock has only simulated devices.
            rollout = create_rollout(INITIAL_FRACTION) if source.coordinator.time_scale == 1 else None
            archive.append_entries([create_genesis_entry(source, time.time(), rollout)])
