"""The certificates in a cluster directory, and their rotation under a running cluster.

Certificates neither expire nor appear on a revocation list. They are revoked by replacing their authority, in
two steps. After the first, replicas trust both replica authorities and present a chain that is valid under
either, so they can restart in any order. The second removes the old one (journal/certificate-rotation.md).
"""

import shutil
import socket
import ssl
from collections.abc import Collection, Sequence
from pathlib import Path

from fleetgrad.config.replica import ClusterLayout, ReplicaAddress, load_administrator_config
from fleetgrad.errors import InputError
from fleetgrad.server.cluster import tls
from fleetgrad.server.cluster.certificates import (
    Identity,
    create_authority,
    cross_sign_authority,
    issue_administrator_identity,
    issue_replica_identity,
)
from fleetgrad.server.cluster.files import sync_path, write_file_durably

_ADMINISTRATOR = "administrator"
_REPLICA = "replica"
_NEXT_REPLICA = "next-replica"
"""The directory of this authority exists only during a rotation."""
_CONNECT_TIMEOUT_SECONDS = 3.0


def get_credentials_path(layout: ClusterLayout, name: str) -> Path:
    return layout.directory / name / "credentials"


def _write_identity(directory: Path, identity: Identity, intermediates: bytes = b"") -> None:
    write_file_durably(directory / tls.PRIVATE_KEY_FILE, identity.encode_private_key())
    write_file_durably(directory / tls.CERTIFICATE_FILE, identity.encode_certificate() + intermediates)


def _read_authority(layout: ClusterLayout, name: str) -> Identity:
    directory = layout.authority_path / name
    try:
        return Identity.decode(
            (directory / tls.CERTIFICATE_FILE).read_bytes(), (directory / tls.PRIVATE_KEY_FILE).read_bytes()
        )
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read the certificate authority in {directory}: {error}") from error


def _create_authority(layout: ClusterLayout, name: str) -> None:
    _write_identity(
        layout.authority_path / name, create_authority(f"fleetgrad {name.removeprefix('next-')}s")
    )


def _is_rotating(layout: ClusterLayout) -> bool:
    return (layout.authority_path / _NEXT_REPLICA / tls.CERTIFICATE_FILE).exists()


def _read_replica_authorities(layout: ClusterLayout) -> list[Identity]:
    """Return the trusted authorities. The last one issues certificates."""
    names = [_REPLICA, _NEXT_REPLICA] if _is_rotating(layout) else [_REPLICA]
    return [_read_authority(layout, name) for name in names]


def _write_trusted_replica_authorities(directory: Path, authorities: Sequence[Identity]) -> None:
    certificates = b"".join(authority.encode_certificate() for authority in authorities)
    write_file_durably(directory / tls.REPLICA_AUTHORITY_FILE, certificates)


def write_replica_credentials(layout: ClusterLayout, address: ReplicaAddress) -> None:
    """Give the replica a new key and certificate, and the authorities that it must trust."""
    *previous_authorities, authority = authorities = _read_replica_authorities(layout)
    administrator_certificate = _read_authority(layout, _ADMINISTRATOR).encode_certificate()
    directory = get_credentials_path(layout, address.name)
    intermediates = (cross_sign_authority(authority, a).encode_certificate() for a in previous_authorities)
    _write_identity(
        directory, issue_replica_identity(authority, address.name, address.host), b"".join(intermediates)
    )
    _write_trusted_replica_authorities(directory, authorities)
    write_file_durably(directory / tls.ADMINISTRATOR_AUTHORITY_FILE, administrator_certificate)


def _write_all_credentials(layout: ClusterLayout, addresses: Sequence[ReplicaAddress]) -> None:
    directory = get_credentials_path(layout, _ADMINISTRATOR)
    _write_identity(directory, issue_administrator_identity(_read_authority(layout, _ADMINISTRATOR)))
    _write_trusted_replica_authorities(directory, _read_replica_authorities(layout))
    for address in addresses:
        write_replica_credentials(layout, address)


def create_credentials(layout: ClusterLayout, addresses: Sequence[ReplicaAddress], server_key: bytes) -> None:
    _create_authority(layout, _REPLICA)
    _create_authority(layout, _ADMINISTRATOR)
    _write_all_credentials(layout, addresses)
    for address in addresses:
        write_file_durably(get_credentials_path(layout, address.name) / tls.SERVER_KEY_FILE, server_key)


def begin_rotation(layout: ClusterLayout) -> None:
    """Issue all certificates from new authorities. Repeating the call issues them from the same ones."""
    addresses = load_administrator_config(layout.administrator_config_path).replicas
    if not _is_rotating(layout):
        _read_authority(layout, _REPLICA)  # a directory without it stays unchanged
        _create_authority(layout, _ADMINISTRATOR)
        _create_authority(layout, _NEXT_REPLICA)
    _write_all_credentials(layout, addresses)


def _find_handshake_error(address: ReplicaAddress, authority: Identity) -> str:
    """A process presents the certificate that it loaded at its start, when it also loaded its authorities."""
    context = ssl.create_default_context(cadata=authority.encode_certificate().decode())
    context.check_hostname = False
    try:
        with socket.create_connection((address.host, address.admin_port), _CONNECT_TIMEOUT_SECONDS) as stream:
            context.wrap_socket(stream).close()
    except ssl.SSLCertVerificationError:
        return "presents its old certificate"
    except OSError as error:
        return f"does not answer at admin_port={address.admin_port} ({error})"
    return ""


def finish_rotation(layout: ClusterLayout, skipped_names: Collection[str] = ()) -> None:
    """Stop trusting the old replica authority. Repeat the call after an interruption.

    Args:
        skipped_names: Replicas that need not show their new certificate first.
    """
    addresses = load_administrator_config(layout.administrator_config_path).replicas
    if unknown_names := set(skipped_names).difference(address.name for address in addresses):
        raise InputError(f"skip={min(unknown_names)!r} is not one of replicas={[a.name for a in addresses]}")
    if not _is_rotating(layout):
        raise InputError(f"no rotation has begun in directory={layout.directory}; run it without --finish")
    authority = _read_authority(layout, _NEXT_REPLICA)
    for address in addresses:
        if address.name not in skipped_names and (error := _find_handshake_error(address, authority)):
            raise InputError(
                f"{address.name} {error}; copy its credentials and restart it, or pass --skip {address.name}"
            )
    for name in (_ADMINISTRATOR, *(address.name for address in addresses)):
        _write_trusted_replica_authorities(get_credentials_path(layout, name), [authority])
    _write_identity(layout.authority_path / _REPLICA, authority)
    (layout.authority_path / _NEXT_REPLICA / tls.CERTIFICATE_FILE).unlink()
    shutil.rmtree(layout.authority_path / _NEXT_REPLICA)
    sync_path(layout.authority_path)
