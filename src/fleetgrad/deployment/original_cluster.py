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
from fleetgrad.deployment.backup import BackupSource, check_key_digest
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server import tls
from fleetgrad.server.admin.client.receipts import RECEIPTS_DIRECTORY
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
        for directory in [*receipts_directories, *([Path(source.receipts_directory)] if source else [])]:
            with contextlib.suppress(InputError, OSError):  # It may be lost, or hold only receipts.
                config = load_administrator_config(
                    directory.parent if directory.name == RECEIPTS_DIRECTORY else directory
                )
                self._replicas += config.replicas
                self._cluster_directories.append(config.credentials_path.parent.parent)
                self._authority_pem += (config.credentials_path / tls.REPLICA_AUTHORITY_FILE).read_text()

    def _iterate_public_keys(self, backup_directory: Path) -> Iterator[tuple[str, Path]]:
        for directory in (backup_directory, *self._cluster_directories):
            path = ClusterLayout(directory).endpoints_path
            with contextlib.suppress(InputError):
                yield load_endpoints(path).server_public_key, path

    def find_public_key(self, private_key: bytes, backup_directory: Path) -> bytes:
        """Return the key that names the cluster's receipts, even if `private_key` is damaged."""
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
        """Devices cannot tell two clusters with one server key apart.

        Any certificate counts, since a rotation or a restore replaces the authority. The exception is an old
        loopback port, which an unrelated cluster of this machine may have taken.
        """
        new_ports = {(replica.host, replica.admin_port) for replica in new_addresses}
        names = {
            (replica.host, port): replica.name
            for replica in (*self._replicas, *new_addresses)
            for port in (replica.admin_port, replica.supervisor_port)
        }

        def is_running(address: tuple[str, int]) -> bool:
            try:
                tls.verify_server_certificate(*address, self._authority_pem)
            except ssl.SSLCertVerificationError:
                return address in new_ports or not is_loopback_host(address[0])
            except OSError as error:
                return isinstance(error, tls.HandshakeTimeoutError)
            return True

        with ThreadPoolExecutor(len(names)) as executor:
            for (host, port), result in zip(names, executor.map(is_running, names), strict=True):
                if result:
                    raise InputError(
                        f"{names[host, port]} of the backup's cluster still runs at host={host} port={port}, "
                        "or another process uses that address; stop every replica, or pass "
                        "--allow-running-original to test the backup at addresses that no device uses"
                    )
