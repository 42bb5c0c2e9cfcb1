"""The first start of a cluster whose replicas have only their configuration and credentials.

`cluster init` has uploaded the log with which the cluster begins, so any replica can download it.

Invariant: that happens only while the repository ends with exactly that log. Otherwise the cluster has run,
and a start from its beginning would serve old versions.
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.errors import InputError
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.stores import open_store
from fleetgrad.server.archiver.verification import remove_database
from fleetgrad.server.files import sync_path, write_file_durably
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_record import ClusterRecord, write_cluster_record
from fleetgrad.storage.repository_download import download_log

INITIAL_LOG_FILE = "initial-log.json"
"""It is among the credentials, since it holds the repository's wrapped data key."""

logger = logging.getLogger(__name__)


class InitialLog(msgspec.Struct, frozen=True):
    repository: RepositoryLink
    head_hash: bytes
    cluster_record: ClusterRecord


def write_initial_log(credentials_path: Path, initial_log: InitialLog) -> None:
    write_file_durably(credentials_path / INITIAL_LOG_FILE, msgspec.json.encode(initial_log))


def download_initial_archive(config: ReplicaConfig) -> None:
    """Create the absent archive, unless the cluster has run or its credentials name no initial log.

    Raises:
        FleetgradError: The repository is unreachable or damaged.
    """
    path = config.credentials_path / INITIAL_LOG_FILE
    try:
        initial_log = msgspec.json.decode(path.read_bytes(), type=InitialLog)
    except FileNotFoundError:
        return
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    link = initial_log.repository
    repository = open_linked_repository(open_store(link.url), link, load_server_private_key(config))
    if (head := repository.read_head()).head_hash != initial_log.head_hash:
        logger.warning(
            "the archive is missing, and repository=%s has head_index=%d; waiting for a peer's archive. "
            "If every disk is lost, restore the cluster (docs/recovery.md)",
            link.url,
            head.head_index,
        )
        return
    staging_path = config.archive_path.with_name("initial.sqlite")
    remove_database(staging_path)
    with contextlib.closing(Archive(staging_path)) as archive:
        download_log(repository, archive, head)
        write_cluster_record(archive, initial_log.cluster_record)
    sync_path(staging_path)
    sync_path(staging_path.rename(config.archive_path).parent)
    logger.info("downloaded the initial log from repository=%s", link.url)
