"""The certificates in a cluster directory, and their rotation under a running cluster.

Certificates neither expire nor appear on a revocation list. They are revoked by replacing their authority, in
two steps. After the first, replicas trust all replica authorities and present a chain that is valid under
each, as does the administrator, so they can restart in any order. The second removes the old ones
(journal/decisions/certificate-rotation.md).
"""

import re
import shutil
import ssl
from collections.abc import Collection, Sequence
from itertools import pairwise
from pathlib import Path

from fleetgrad.config.replica import ClusterLayout, ReplicaEndpoints, load_administrator_config
from fleetgrad.deployment.certificates import (
    CertifiedKey,
    create_authority,
    cross_sign_authority,
    issue_administrator_identity,
    issue_replica_identity,
    replace_authority_key,
)
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.files import lock_directory, sync_path, write_file_durably

_ADMINISTRATOR = "administrator"
_REPLICA = "replica"
_NEXT_REPLICA = "next-replica"
"""Exists only during a rotation. Repeated first steps add `next-replica-1`, `next-replica-2` and so on."""
_CHAIN_FILE = "chain.pem"
"""Exists only during a rotation. It links the administrator authority to each of its predecessors."""
_REPLICA_AUTHORITY_PATTERN = re.compile(rf"{_REPLICA}|{_NEXT_REPLICA}(-\d+)?")


def get_credentials_path(layout: ClusterLayout, name: str) -> Path:
    return layout.directory / name / "credentials"


def _write_identity(directory: Path, identity: CertifiedKey, intermediates: bytes = b"") -> None:
    write_file_durably(directory / tls.PRIVATE_KEY_FILE, identity.encode_private_key())
    write_file_durably(directory / tls.CERTIFICATE_FILE, identity.encode_certificate() + intermediates)


def _read_authority(layout: ClusterLayout, name: str) -> CertifiedKey:
    directory = layout.authority_path / name
    try:
        return CertifiedKey.decode(
            (directory / tls.CERTIFICATE_FILE).read_bytes(), (directory / tls.PRIVATE_KEY_FILE).read_bytes()
        )
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read the certificate authority in {directory}: {error}") from error


def _create_authority(layout: ClusterLayout, name: str) -> None:
    role = _ADMINISTRATOR if name == _ADMINISTRATOR else _REPLICA
    _write_identity(layout.authority_path / name, create_authority(f"fleetgrad {role}s"))


def _read_administrator_chain(layout: ClusterLayout) -> bytes:
    path = layout.authority_path / _ADMINISTRATOR / _CHAIN_FILE
    return path.read_bytes() if path.exists() else b""


def _replace_administrator_authority(layout: ClusterLayout) -> None:
    """The name stays, because a replica that has yet to restart identifies the administrator by it."""
    try:
        old_authority = _read_authority(layout, _ADMINISTRATOR)
    except InputError:
        _create_authority(layout, _ADMINISTRATOR)
        return
    authority, directory = replace_authority_key(old_authority), layout.authority_path / _ADMINISTRATOR
    link = cross_sign_authority(authority, old_authority).encode_certificate()
    write_file_durably(directory / _CHAIN_FILE, link + _read_administrator_chain(layout))
    _write_identity(directory, authority)


def _remove_administrator_chain(layout: ClusterLayout) -> None:
    path = get_credentials_path(layout, _ADMINISTRATOR) / tls.CERTIFICATE_FILE
    write_file_durably(path, path.read_bytes().removesuffix(_read_administrator_chain(layout)))
    (layout.authority_path / _ADMINISTRATOR / _CHAIN_FILE).unlink(missing_ok=True)


def _get_generation(name: str) -> int:
    return -1 if name == _REPLICA else int(name.removeprefix(_NEXT_REPLICA).lstrip("-") or 0)


def _list_replica_authorities(layout: ClusterLayout) -> list[str]:
    """Return their names, oldest first. A certificate is written after its key, and removed before it."""
    paths = layout.authority_path.glob(f"*/{tls.CERTIFICATE_FILE}")
    names = [path.parent.name for path in paths if _REPLICA_AUTHORITY_PATTERN.fullmatch(path.parent.name)]
    if not names:
        raise InputError(f"cannot read the certificate authority in {layout.authority_path / _REPLICA}")
    return sorted(names, key=_get_generation)


def _read_replica_authorities(layout: ClusterLayout) -> list[CertifiedKey]:
    """Return the trusted authorities. The last one issues certificates."""
    return [_read_authority(layout, name) for name in _list_replica_authorities(layout)]


def check_authorities(layout: ClusterLayout) -> None:
    """Raises InputError unless `write_replica_credentials` can issue a certificate."""
    _read_replica_authorities(layout)
    _read_authority(layout, _ADMINISTRATOR)


def _write_trusted_replica_authorities(directory: Path, authorities: Sequence[CertifiedKey]) -> None:
    certificates = b"".join(authority.encode_certificate() for authority in authorities)
    write_file_durably(directory / tls.REPLICA_AUTHORITY_FILE, certificates)


def write_replica_credentials(layout: ClusterLayout, address: ReplicaEndpoints) -> None:
    """Give the replica a new key and certificate, and the authorities that it must trust."""
    authorities = _read_replica_authorities(layout)
    administrator_certificate = _read_authority(layout, _ADMINISTRATOR).encode_certificate()
    directory = get_credentials_path(layout, address.name)
    chain = b"".join(cross_sign_authority(*pair).encode_certificate() for pair in pairwise(authorities[::-1]))
    _write_identity(directory, issue_replica_identity(authorities[-1], address.name, address.host), chain)
    _write_trusted_replica_authorities(directory, authorities)
    write_file_durably(directory / tls.ADMINISTRATOR_AUTHORITY_FILE, administrator_certificate)


def _write_all_credentials(layout: ClusterLayout, addresses: Sequence[ReplicaEndpoints]) -> None:
    directory = get_credentials_path(layout, _ADMINISTRATOR)
    identity = issue_administrator_identity(_read_authority(layout, _ADMINISTRATOR))
    _write_identity(directory, identity, _read_administrator_chain(layout))
    _write_trusted_replica_authorities(directory, _read_replica_authorities(layout))
    for address in addresses:
        write_replica_credentials(layout, address)


def create_credentials(
    layout: ClusterLayout, addresses: Sequence[ReplicaEndpoints], server_key: bytes
) -> None:
    _create_authority(layout, _REPLICA)
    _create_authority(layout, _ADMINISTRATOR)
    _write_all_credentials(layout, addresses)
    for address in addresses:
        write_file_durably(get_credentials_path(layout, address.name) / tls.SERVER_KEY_FILE, server_key)


def begin_rotation(layout: ClusterLayout) -> None:
    """Issue all certificates from new authorities.

    Every call creates its own, since those of an unfinished rotation may have leaked too.
    """
    with lock_directory(layout.directory):
        addresses = load_administrator_config(layout.administrator_config_path).replicas
        _read_replica_authorities(layout)  # a directory without them stays unchanged
        generation = _get_generation(_list_replica_authorities(layout)[-1]) + 1
        _replace_administrator_authority(layout)
        _create_authority(layout, f"{_NEXT_REPLICA}-{generation}" if generation else _NEXT_REPLICA)
        _write_all_credentials(layout, addresses)


def _find_handshake_error(address: ReplicaEndpoints, authority: CertifiedKey) -> str:
    """A process presents the certificate that it loaded at its start, when it also loaded its authorities."""
    try:
        tls.verify_server_certificate(
            address.host, address.admin_port, authority.encode_certificate().decode()
        )
    except ssl.SSLCertVerificationError:
        return "presents its old certificate"
    except OSError as error:
        return f"does not answer at admin_port={address.admin_port} ({error})"
    return ""


def finish_rotation(layout: ClusterLayout, skipped_names: Collection[str] = ()) -> None:
    """Stop trusting the old replica authorities. Repeat the call after an interruption.

    Args:
        skipped_names: Replicas that need not show their new certificate first.
    """
    with lock_directory(layout.directory):
        addresses = load_administrator_config(layout.administrator_config_path).replicas
        replica_names = [address.name for address in addresses]
        if unknown_names := set(skipped_names).difference(replica_names):
            raise InputError(f"skip={min(unknown_names)!r} is not one of replicas={replica_names}")
        newest_name = _list_replica_authorities(layout)[-1]
        if newest_name == _REPLICA:
            raise InputError(
                f"no rotation has begun in directory={layout.directory}; run it without --finish"
            )
        authority = _read_authority(layout, newest_name)
        for address in addresses:
            if address.name not in skipped_names and (error := _find_handshake_error(address, authority)):
                advice = f"copy its credentials and restart it, or pass --skip {address.name}"
                raise InputError(f"{address.name} {error}; {advice}")
        for name in (_ADMINISTRATOR, *replica_names):
            _write_trusted_replica_authorities(get_credentials_path(layout, name), [authority])
        _remove_administrator_chain(layout)
        _remove_old_authorities(layout, newest_name)


def _remove_old_authorities(layout: ClusterLayout, newest_name: str) -> None:
    """The final rename ends the rotation, so an interruption leaves one that can be finished or restarted."""
    for directory in list(layout.authority_path.iterdir()):
        if _REPLICA_AUTHORITY_PATTERN.fullmatch(directory.name) and directory.name != newest_name:
            (directory / tls.CERTIFICATE_FILE).unlink(missing_ok=True)
            sync_path(directory)
            shutil.rmtree(directory)
    (layout.authority_path / newest_name).rename(layout.authority_path / _REPLICA)
    sync_path(layout.authority_path)
