"""Writing an operator's directory. The private key is generated here, and no replica ever sees it."""

import contextlib
import hashlib
import re
import shutil
import ssl
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from fleetgrad.config.replica import AdministratorConfig
from fleetgrad.coordinator.entries import Role
from fleetgrad.coordinator.operators import OperatorState, create_active_name_error
from fleetgrad.deployment.certificates import create_operator_identity
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import OperatorRecord, WriteResult
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.files import create_directory_durably, lock_directory, write_file_durably

DEFAULT_VALID_DAYS = 365.0
_CONFIG_FILE, _CREDENTIALS_DIRECTORY = "administrator.toml", "credentials"


def read_operator_certificate(credentials_directory: Path) -> tuple[str | None, bytes]:
    """Return the operator's name, or None for another kind of certificate, and its DER encoding."""
    certificate = x509.load_pem_x509_certificate((credentials_directory / tls.CERTIFICATE_FILE).read_bytes())
    name = tls.parse_operator_name(str(next(iter(certificate.subject)).value))
    return name, certificate.public_bytes(Encoding.DER)


def _read_certificate(client: AdminClient, output_directory: Path, name: str) -> bytes | None:
    """Return None for an unused directory. Only one of the same operator and cluster may be overwritten."""
    directory = output_directory / _CREDENTIALS_DIRECTORY
    if set(output_directory.iterdir()) <= {directory} and not (directory / tls.PRIVATE_KEY_FILE).exists():
        return None
    with contextlib.suppress(OSError, ValueError):
        owner_name, certificate = read_operator_certificate(directory)
        if owner_name == name and _read_newest_authority(directory) == _read_newest_authority(
            client.credentials_path
        ):
            return certificate
    raise InputError(
        f"output_directory={output_directory} is not empty, and is not that of operator={name!r} in this "
        "cluster; choose another one"
    )


def _read_authorities(credentials_directory: Path) -> list[bytes]:
    """Return the PEM certificates, oldest first. There are several only during a rotation."""
    data = (credentials_directory / tls.REPLICA_AUTHORITY_FILE).read_bytes()
    return [certificate.public_bytes(Encoding.PEM) for certificate in x509.load_pem_x509_certificates(data)]


def _read_newest_authority(credentials_directory: Path) -> bytes:
    """An operator trusts only this one, because no later step of a rotation updates their directory."""
    return _read_authorities(credentials_directory)[-1]


def _check_replicas_have_restarted(client: AdminClient) -> None:
    """A replica with its old certificate would add an operator that its restart invalidates."""
    *old_authorities, authority = _read_authorities(client.credentials_path)
    for replica in client.replicas if old_authorities else ():
        with contextlib.suppress(OSError):
            try:
                tls.verify_server_certificate(replica.host, replica.admin_port, authority.decode())
            except ssl.SSLCertVerificationError as error:
                raise InputError(
                    f"{replica.name} presents its old certificate; copy its credentials and restart it "
                    "before you add an operator"
                ) from error


def _write_directory(client: AdminClient, output_directory: Path, name: str) -> bytes:
    identity, directory = create_operator_identity(name), output_directory / _CREDENTIALS_DIRECTORY
    write_file_durably(
        directory / tls.REPLICA_AUTHORITY_FILE, _read_newest_authority(client.credentials_path)
    )
    write_file_durably(directory / tls.CERTIFICATE_FILE, identity.encode_certificate())
    write_file_durably(directory / tls.PRIVATE_KEY_FILE, identity.encode_private_key())
    config = AdministratorConfig(tuple(client.fetch_replicas()))
    write_file_durably(output_directory / _CONFIG_FILE, msgspec.toml.encode(config))
    return identity.certificate.public_bytes(Encoding.DER)


def _find_operator(client: AdminClient, name: str) -> OperatorRecord | None:
    return next((operator for operator in client.list_operators() if operator.name == name), None)


def add_operator(
    client: AdminClient, name: str, role: Role, output_directory: Path, valid_days: float = DEFAULT_VALID_DAYS
) -> OperatorRecord:
    """Write the directory, and only then commit its certificate. Repeat the call after an interruption."""
    if not re.match(api.OPERATOR_NAME_PATTERN, name):
        raise InputError(f"name={name!r} must have 1 to 40 letters, digits or the characters . _ @ + -")
    if not 0 < valid_days <= api.MAX_VALID_DAYS:
        raise InputError(f"valid_days={valid_days} must be above 0 and at most {api.MAX_VALID_DAYS}")
    _check_replicas_have_restarted(client)
    write_id = client.create_write_id()
    try:
        create_directory_durably(output_directory)
        with lock_directory(output_directory):
            old_certificate = _read_certificate(client, output_directory, name)
            record = _find_operator(client, name)
            if record and record.state == OperatorState.ACTIVE:
                fingerprint = old_certificate and hashlib.sha256(old_certificate).hexdigest()
                if fingerprint and (record.fingerprint, record.role) == (fingerprint, role):
                    return record
                raise create_active_name_error(name)
            certificate = _write_directory(client, output_directory, name)
            try:
                client.send_request(
                    api.AddOperator(write_id, name, role, certificate, valid_days), WriteResult
                )
            except InputError:
                (output_directory / _CONFIG_FILE).unlink()
                shutil.rmtree(output_directory / _CREDENTIALS_DIRECTORY)
                raise
    except OSError as error:
        raise InputError(f"cannot write to output_directory={output_directory}: {error}") from error
    record = _find_operator(client, name)
    assert record is not None
    return record
