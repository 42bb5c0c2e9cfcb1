"""Checking a backup against what is known of its cluster, before a restore."""

import contextlib
import ssl
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleetgrad.config.replica import (
    ClusterLayout,
    ReplicaEndpoints,
    is_loopback_host,
    load_administrator_config,
    load_endpoints,
)
from fleetgrad.deployment.backup import RECEIPTS_DIRECTORY, BackupSource, check_key_digest
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.objects import Deployment
from fleetgrad.server import tls
from fleetgrad.storage.cluster_record import ClusterRecord


class OriginalCluster:
    """The evidence is the archive's record, `source.json`, and the operators' `administrator` directories."""

    def __init__(
        self, record: ClusterRecord | None, source: BackupSource | None, receipts_directories: Sequence[Path]
    ) -> None:
        self._record = record
        documents = [document for document in (source, record) if document]
        self._replicas = [replica for document in documents for replica in document.replicas]
        self._authority_pem = "".join(document.replica_authority_pem for document in documents)
        self._cluster_directories: list[Path] = []
        if source:
            receipts_directories = [*receipts_directories, Path(source.receipts_directory)]
        for directory in receipts_directories:
            with contextlib.suppress(InputError, OSError):  # It may be lost, or hold only receipts.
                config = load_administrator_config(
                    directory.parent if directory.name == RECEIPTS_DIRECTORY else directory
                )
                self._replicas += config.replicas
                self._cluster_directories.append(config.credentials_path.parent.parent)
                self._authority_pem += (config.credentials_path / tls.REPLICA_AUTHORITY_FILE).read_text()

    def add_deployment(self, deployment: Deployment) -> None:
        self._replicas += deployment.replicas
        self._authority_pem += deployment.replica_authority_pem

    def _iterate_public_keys(self, backup_directory: Path) -> Iterator[tuple[str, Path]]:
        for directory in (backup_directory, *self._cluster_directories):
            path = ClusterLayout(directory).endpoints_path
            with contextlib.suppress(InputError):
                yield load_endpoints(path).server_public_key, path

    def find_public_key(self, private_key: bytes, backup_directory: Path) -> bytes:
        """Return the cluster's key, even if `private_key` is damaged."""
        if self._record:
            return self._record.server_public_key
        keys = [bytes.fromhex(key) for key, _ in self._iterate_public_keys(backup_directory)]
        public_key = derive_public_key(private_key)
        return keys[0] if keys and public_key not in keys else public_key

    def check_server_key(self, private_key: bytes, backup_directory: Path) -> None:
        if self._record:
            check_key_digest(private_key, self._record, backup_directory)
            return
        paths = dict(self._iterate_public_keys(backup_directory))
        if paths and derive_public_key(private_key).hex() not in paths:
            raise InputError(
                f"the server key in {backup_directory / tls.SERVER_KEY_FILE} is damaged, unless "
                f"{min(paths.values())} is another cluster's; copy the key from a replica's credentials "
                "or another backup, or move that file away"
            )

    def check_stopped(self, new_addresses: Sequence[ReplicaEndpoints]) -> None:
        """Devices cannot tell two clusters with one server key apart."""
        if description := find_running_replica(self._replicas, self._authority_pem, new_addresses):
            raise InputError(
                f"{description}; stop every replica, or pass --allow-running-original to make a test cluster"
            )


def find_running_replica(
    old_addresses: Sequence[ReplicaEndpoints], authority_pem: str, new_addresses: Sequence[ReplicaEndpoints]
) -> str:
    """Describe a replica that answers at one of the addresses, or return an empty string.

    Any certificate counts, since a rotation or a restore replaces the authority. The exception is an old
    loopback port, which an unrelated cluster of this machine may have taken.
    """
    new_ports = {(replica.host, replica.admin_port) for replica in new_addresses}
    names = {
        (replica.host, port): replica.name
        for replica in (*old_addresses, *new_addresses)
        for port in (replica.admin_port, replica.supervisor_port)
    }

    def is_running(address: tuple[str, int]) -> bool:
        try:
            tls.verify_server_certificate(*address, authority_pem)
        except ssl.SSLCertVerificationError:
            return address in new_ports or not is_loopback_host(address[0])
        except OSError as error:
            return isinstance(error, tls.HandshakeTimeoutError)
        return True

    with ThreadPoolExecutor(len(names) or 1) as executor:
        for (host, port), result in zip(names, executor.map(is_running, names), strict=True):
            if result:
                return (
                    f"{names[host, port]} of the backup's cluster still runs at host={host} port={port}, "
                    "or another process uses that address"
                )
    return ""
