"""Creating a cluster's repository and its recovery key, and recognizing a copy of a cluster directory."""

import contextlib
import itertools
import time
from collections.abc import Sequence
from pathlib import Path

from fleetgrad.config.replica import (
    ClusterLayout,
    ReplicaConfig,
    ReplicaEndpoints,
    is_loopback_host,
    load_replica_config,
)
from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import UsedStoreError
from fleetgrad.repository.keys import create_recovery_key, encode_recovery_key, read_recovery_key
from fleetgrad.repository.log import create_repository
from fleetgrad.repository.objects import Deployment, Secrets
from fleetgrad.repository.stores import open_store
from fleetgrad.server.files import lock_directory, write_file_durably
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE

FIRST_REPOSITORY_VARIABLE = "FLEETGRAD_FIRST_REPOSITORY"
"""`cluster up --repository` sets it for the replicas of a cluster that has no repository yet."""


def describe_deployment(config: ReplicaConfig) -> Deployment:
    authority_pem = (config.credentials_path / REPLICA_AUTHORITY_FILE).read_text()
    return Deployment(
        tuple(r for r in config.replicas if r.name in config.active_names),
        authority_pem,
        config.election_timeout_ms,
        config.retention_days,
        config.trusts_directory_repository,
    )


def get_owner_directory(directory: Path, addresses: Sequence[ReplicaEndpoints]) -> str:
    """Return a `RepositoryLink.cluster_directory`. Only a cluster on one machine runs in its directory."""
    return str(directory.resolve()) if all(is_loopback_host(a.host) for a in addresses) else ""


def is_copied_cluster(config: ReplicaConfig, link: RepositoryLink) -> bool:
    """Return whether the same replica has also run in the original directory, and still has data there."""
    if link.cluster_directory:
        with contextlib.suppress(InputError, OSError):
            path = ClusterLayout(Path(link.cluster_directory)).get_replica_config_path(config.name)
            original = load_replica_config(path)
            has_run = original.cluster_id == config.cluster_id and original.etcd_path.exists()
            return has_run and not original.data_path.samefile(config.data_path)
    return False


def ensure_recovery_key(path: Path) -> bytes:
    """Create the key at `path` unless it exists, and return its public key."""
    with lock_directory(path.parent):
        try:
            if not path.exists():
                write_file_durably(path, encode_recovery_key(create_recovery_key()))
        except OSError as error:
            raise InputError(f"cannot write the recovery key: {error}") from error
    return derive_public_key(read_recovery_key(path))


def create_cluster_repository(
    url: str | None,
    directory: Path,
    recovery_public_key: bytes,
    secrets: Secrets,
    deployment: Deployment,
    seed: bytes | None = None,
) -> RepositoryLink:
    """The default `url` is beside the cluster's `directory`, so that it outlives that directory.

    It gets a number if an earlier cluster with that directory has left its repository.
    """
    for number in itertools.count(1):
        default_url = f"{directory.resolve()}-repository" + (f"-{number}" if number > 1 else "")
        try:
            store = open_store(default_url if url is None else url)
            repository = create_repository(store, recovery_public_key, secrets, deployment, seed=seed)
            break
        except UsedStoreError:
            if url is not None:
                raise
    owner_directory = get_owner_directory(directory, deployment.replicas)
    return repository.create_link(0, secrets.server_private_key, time.time(), owner_directory)
