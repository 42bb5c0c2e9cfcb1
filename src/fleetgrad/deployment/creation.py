"""Writing the directories of a new cluster, and moving a replica to another host."""

import contextlib
import math
import shutil
import sqlite3
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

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
    Membership,
    ReplicaConfig,
    ReplicaEndpoints,
    ReplicaRecord,
    load_administrator_config,
    load_endpoints,
    load_replica_config,
)
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import (
    LOG_FORMAT,
    EntryBody,
    FormatUpgrade,
    KeyAction,
    KeyChange,
    MembershipChange,
    RepositoryChange,
    RepositoryLink,
    Restore,
    RestoreKind,
)
from fleetgrad.coordinator.genesis import create_genesis
from fleetgrad.coordinator.job import Job, list_job_changes, read_job, read_job_entry
from fleetgrad.coordinator.job_inputs import capture_job_update
from fleetgrad.coordinator.keys import create_first_keys, create_restored_keys
from fleetgrad.coordinator.rollout import INITIAL_FRACTION, create_rollout
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.addresses import normalize_host, select_listen_host
from fleetgrad.deployment.credentials import (
    create_credentials,
    get_credentials_path,
    write_replica_credentials,
)
from fleetgrad.deployment.root_key import ensure_root_key, write_endpoint_keys
from fleetgrad.deployment.staged_cluster import stage_cluster
from fleetgrad.errors import FleetgradError, InputError, UnconfirmedChangeError
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.repository.errors import UnreachableRepositoryError
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.objects import Deployment
from fleetgrad.repository.stores import normalize_url, open_store
from fleetgrad.server.archiver.initial_log import InitialLog, write_initial_log
from fleetgrad.server.archiver.verification import is_large_archive, verify_archive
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
from fleetgrad.storage.snapshot_parts import create_uploader

Result = TypeVar("Result")


def create_cluster(
    directory: Path,
    source: JobConfig | Path,
    addresses: Sequence[ReplicaEndpoints],
    server_private_key: bytes | None = None,
    election_timeout_ms: int = DEFAULT_ELECTION_TIMEOUT_MS,
    earlier_public_keys: tuple[bytes, ...] = (),
    *,
    repository_url: str | None = None,
    extra_files: Mapping[str, bytes] = {},
    replica_settings: Mapping[str, Any] = {},
    earlier_private_keys: tuple[bytes, ...] = (),
    moves_source: bool = False,
) -> ClusterLayout:
    """Write a cluster's credentials, configuration and initial archives, and upload its log.

    An interrupted call either leaves `directory` unchanged and can be repeated, or leaves a whole cluster,
    which uploads its log when it starts.

    Args:
        directory: Must be absent or empty.
        source: The job of a new log, or the path of an archive whose log the cluster continues.
        server_private_key: The key that controllers already know. The default is a new one.
        repository_url: Of a new repository, by default a directory. A takeover continues its own instead.
        extra_files: Contents by their paths in `directory`.
        replica_settings: Further keys of each `replica.toml`.
        earlier_private_keys: Those that open the log's repositories. A test cluster does not get them.
        moves_source: Rename `source`, which must be a closed archive on the same file system.
    """
    layout = ClusterLayout(directory.absolute())
    if repository_url is not None and Path(normalize_url(repository_url)).is_relative_to(layout.directory):
        raise InputError(f"the repository must outlive directory={layout.directory}; choose one outside it")
    try:
        with stage_cluster(layout.directory) as staging:
            paths = staging.layout
            server_key = PrivateKey(server_private_key or staging.derive_server_key())
            create_credentials(paths, addresses, bytes(server_key))
            archive_path = paths.directory / "archive.sqlite"
            authority_path = get_credentials_path(paths, addresses[0].name) / REPLICA_AUTHORITY_FILE
            key_digest = hash_server_key(bytes(server_key))
            deployment = Deployment(
                tuple(addresses),
                authority_path.read_text(),
                election_timeout_ms,
                **{
                    key: value
                    for key, value in replica_settings.items()
                    if key in Deployment.__struct_fields__
                },
            )
            create_link = partial(staging.create_repository, repository_url, bytes(server_key), deployment)
            if isinstance(source, Path):
                _adopt_archive(source, archive_path, moves_source)
            _write_log(
                archive_path,
                source,
                addresses,
                create_link,
                bytes(server_key),
                paths.root_key_path,
                earlier_private_keys,
            )
            with contextlib.closing(Archive(archive_path)) as archive:
                public_key, authority_pem = bytes(server_key.public_key), deployment.replica_authority_pem
                record = ClusterRecord(
                    key_digest, public_key, tuple(addresses), authority_pem, earlier_public_keys
                )
                write_cluster_record(archive, record)
                assert archive.state.repository is not None
                keys = archive.state.keys
                initial_log = InitialLog(archive.state.repository, archive.head_hash, record)
                cluster_id = read_cluster_id(archive_path)  # a reader that closes last leaves temporary files
            for address in addresses:
                write_initial_log(get_credentials_path(paths, address.name), initial_log)
            write_configs(
                paths,
                addresses,
                bytes(server_key.public_key).hex(),
                election_timeout_ms=election_timeout_ms,
                cluster_id=cluster_id,
                server_key_digest=key_digest,
                **replica_settings,
            )
            if keys:
                write_endpoint_keys(paths, public_key, keys.current.generation, keys.root)
            _distribute_archive(paths, addresses, archive_path)
            for name, content in extra_files.items():
                write_file_durably(paths.directory / name, content)
    except (OSError, sqlite3.OperationalError) as error:
        raise InputError(f"cannot create a cluster in directory={layout.directory}: {error}") from error
    try:
        with _open_initial_archive(layout) as archive:
            upload_log(archive, bytes(server_key), deployment)
    except UnreachableRepositoryError as error:
        raise UnconfirmedChangeError(f"{error}; start the cluster in {layout.directory}") from error
    return layout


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
    current, spec, coordinator_configs = _query_local_archive(layout, _read_job_settings)
    job = job.inherit_defaults(current.config)
    changes = [
        f"coordinator.{key}={value!r}"
        for key, value in current.config.coordinator.list_settings().items()
        if key not in inherited_settings
        and all(
            job.coordinator.list_settings()[key] != config.list_settings()[key]
            for config in coordinator_configs
        )
    ] + list_job_changes(Job(current.config, None), Job(job, None))
    if not changes and current.inputs is not None:
        changes = list_job_changes(current, Job(job, capture_job_update(job, current, spec).inputs))
    if changes:
        raise InputError(
            f"the cluster in {layout.directory} has another job, with {', '.join(changes)}; omit --scenario "
            "and --set and then run `fleetgrad training update`, or choose another --directory"
        )


def _read_job_settings(archive: Archive) -> tuple[Job, PolicySpec, list[CoordinatorConfig]]:
    """Return the job, with its first and its current coordinator settings."""
    first_config = read_job_entry(archive.entries.read_entry, GENESIS_INDEX).config.coordinator
    return read_job(archive), archive.state.spec, [first_config, archive.state.config]


def _query_local_archive(layout: ClusterLayout, query: Callable[[Archive], Result]) -> Result:
    """Return the result for the first intact archive."""
    for address in load_administrator_config(layout.administrator_config_path).replicas:
        config = load_replica_config(layout.get_replica_config_path(address.name))
        path = config.archive_path if config.archive_path.exists() else config.initial_archive_path
        with (
            contextlib.suppress(FleetgradError, sqlite3.Error),
            contextlib.closing(Archive(path, read_only=True)) as archive,
        ):
            return query(archive)
    raise InputError(f"no archive in {layout.directory} is readable; omit --scenario, --set and --repository")


def _open_initial_archive(layout: ClusterLayout) -> contextlib.closing[Archive]:
    """The cluster must not have started. A read-only connection would leave SQLite's temporary files."""
    name = load_administrator_config(layout.administrator_config_path).replicas[0].name
    path = load_replica_config(layout.get_replica_config_path(name)).initial_archive_path
    return contextlib.closing(Archive(path))


def read_repository_url(layout: ClusterLayout) -> str:
    """The cluster must not have started."""
    with _open_initial_archive(layout) as archive:
        return _get_repository_url(archive)


def _get_repository_url(archive: Archive) -> str:
    return archive.state.repository.url if archive.state.repository else ""


def check_existing_repository(layout: ClusterLayout, url: str) -> str:
    """Return the normalized `url` if it is the cluster's repository, or can become its first one."""
    url, current_url = normalize_url(url), _query_local_archive(layout, _get_repository_url)
    if current_url not in ("", url):
        raise InputError(
            f"repository={url}, but the cluster in {layout.directory} has {current_url}; "
            "omit --repository, and then run `fleetgrad repository init`"
        )
    if not current_url and open_store(url).list_names(""):
        raise InputError(f"repository={url} is not empty, and is never overwritten")
    return url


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
        write_configs(layout, addresses, server_public_key, moved_name=name)


def write_configs(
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
        table = {key: value for key, value in table.items() if value not in ("", None, math.inf)}
        write_file_durably(path, msgspec.toml.encode(table))
    write_file_durably(
        layout.administrator_config_path, msgspec.toml.encode(AdministratorConfig(tuple(addresses)))
    )
    replicas = tuple(AgentEndpoint(a.name, a.host, a.agent_udp_port, a.agent_http_port) for a in addresses)
    endpoints = Endpoints(server_public_key, replicas)
    if layout.endpoints_path.exists():
        endpoints = msgspec.structs.replace(load_endpoints(layout.endpoints_path), replicas=replicas)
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
    with ThreadPoolExecutor() as executor:
        copies = executor.map(lambda path: sync_path(shutil.copyfile(archive_path, path)), paths[1:])
        sync_path(archive_path)
        list(copies)
    archive_path.rename(paths[0])
    for path in paths:
        sync_path(path.parent)


def _ends_with_takeover(archive: Archive) -> bool:
    body = archive.entries.read_entry(archive.head_index).body
    return isinstance(body, Restore) and body.repository is not None


def _create_key_change(
    archive: Archive, private_key: bytes, root_key_path: Path, earlier_private_keys: tuple[bytes, ...]
) -> KeyChange | None:
    """A test cluster is a fleet of its own, so that no certificate for it can be valid for real devices."""
    keys, body = archive.state.keys, archive.entries.read_entry(archive.head_index).body
    if keys is None or keys.current.digest == hash_server_key(private_key):
        return None
    if isinstance(body, Restore) and body.kind is RestoreKind.TEST:
        keys = create_first_keys(private_key, ensure_root_key(root_key_path), keys.max_generation + 1)
        return KeyChange(KeyAction.REPLACEMENT, keys)
    return create_restored_keys(archive, keys, private_key, time.time(), earlier_private_keys)


def _adopt_archive(source: Path, path: Path, moves_source: bool) -> None:
    """A write-ahead log beside `source` may have entries, which a rename would omit."""
    moves_source = moves_source and not source.with_name(f"{source.name}-wal").exists()
    verify_archive(source, is_complete=not is_large_archive(source))
    with contextlib.closing(Archive(source, read_only=True)) as source_archive:
        if source_archive.head_index == 0:
            raise InputError(f"archive={source} has no entries")
        if not moves_source:
            with contextlib.closing(sqlite3.connect(path)) as connection:
                source_archive.connection.backup(connection)
    if moves_source:
        source.rename(path)


def _write_log(
    path: Path,
    source: JobConfig | Path,
    addresses: Sequence[ReplicaEndpoints],
    create_link: Callable[[], RepositoryLink],
    private_key: bytes,
    root_key_path: Path,
    earlier_private_keys: tuple[bytes, ...],
) -> None:
    """`create_link` is called last, so that an invalid `source` leaves no repository behind."""
    with contextlib.closing(Archive(path)) as archive:
        bodies: list[EntryBody] = []
        if not isinstance(source, Path):
            # A cluster on a faster clock has only simulated devices.
            rollout = create_rollout(INITIAL_FRACTION) if source.coordinator.time_scale == 1 else None
            genesis = create_genesis(source, rollout)
            keys = create_first_keys(private_key, ensure_root_key(root_key_path))
            bodies = [msgspec.structs.replace(genesis, keys=keys, repository=create_link())]
        elif not _ends_with_takeover(archive):
            bodies = [FormatUpgrade(LOG_FORMAT)] if archive.state.log_format < LOG_FORMAT else []
            bodies.append(RepositoryChange(create_link(), is_automatic=True))
            records = tuple(map(ReplicaRecord, addresses))
            if (membership := archive.state.membership) and membership.records != records:
                bodies.append(MembershipChange(Membership(membership.version + 1, records)))
        if isinstance(source, Path) and (
            change := _create_key_change(archive, private_key, root_key_path, earlier_private_keys)
        ):
            bodies.append(change)
        for body in bodies:
            archive.append_entries([create_entry(archive.entries.state, body, time.time())])


def upload_log(archive: Archive, server_private_key: bytes, deployment: Deployment) -> None:
    link = archive.state.repository
    assert link is not None
    repository = open_linked_repository(open_store(link.url), link, server_private_key)
    create_uploader(archive, repository, link.epoch, deployment).upload_log(archive)
