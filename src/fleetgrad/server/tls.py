"""SSL contexts for the credentials that `fleetgrad cluster init` creates.

There are two private certificate authorities. Internal ports and etcd trust only the replica authority; the
admin port also trusts the administrator authority, and each operator's own certificate.
Any certificate of the replica authority identifies a replica of this cluster, so clients verify the chain and
not the host name.
"""

import os
import re
import secrets
import socket
import ssl
from pathlib import Path

from fleetgrad.config.replica import AdministratorConfig, ReplicaConfig
from fleetgrad.coordinator.keys import hash_server_key as hash_server_key
from fleetgrad.errors import InputError

CERTIFICATE_FILE = "certificate.pem"
PRIVATE_KEY_FILE = "private-key.pem"
REPLICA_AUTHORITY_FILE = "replica-authority.pem"
ADMINISTRATOR_AUTHORITY_FILE = "administrator-authority.pem"
SERVER_KEY_FILE = "server-key.x25519"
SERVER_KEY_BYTES = 32
SERVER_KEY_DIGEST_VARIABLE = "FLEETGRAD_SERVER_KEY_DIGEST"
"""The supervisor sets it for its children, since `replica.toml` may have no `server_key_digest`."""

_HANDSHAKE_TIMEOUT_SECONDS = 3.0


def create_operator_subject(name: str) -> str:
    """The random part distinguishes an operator's certificates, which a verifier finds by this name."""
    return f"operator {secrets.token_hex(6)} {name}"


def parse_operator_name(common_name: str) -> str | None:
    match = re.fullmatch("operator [0-9a-f]{12} (.+)", common_name)
    return match[1] if match else None


def _create_context(protocol: ssl._SSLMethod, directory: Path, *authority_files: str) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_cert_chain(directory / CERTIFICATE_FILE, directory / PRIVATE_KEY_FILE)
        for authority_file in authority_files:
            context.load_verify_locations(directory / authority_file)
    except OSError as error:
        raise InputError(f"cannot load credentials_directory={directory}: {error}") from error
    return context


def create_client_context(config: ReplicaConfig | AdministratorConfig) -> ssl.SSLContext:
    """Return the context with which a replica or an administrator connects to replicas."""
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, config.credentials_path, REPLICA_AUTHORITY_FILE)


def create_internal_server_context(config: ReplicaConfig) -> ssl.SSLContext:
    """Return the context of a port that only replicas may use."""
    return _create_context(ssl.PROTOCOL_TLS_SERVER, config.credentials_path, REPLICA_AUTHORITY_FILE)


def create_admin_server_context(config: ReplicaConfig) -> ssl.SSLContext:
    """Return the context of the admin port, which administrators and replicas may use."""
    return _create_context(
        ssl.PROTOCOL_TLS_SERVER, config.credentials_path, REPLICA_AUTHORITY_FILE, ADMINISTRATOR_AUTHORITY_FILE
    )


class HandshakeTimeoutError(TimeoutError):
    """The port accepts connections, but its process is frozen or overloaded."""


def verify_server_certificate(host: str, port: int, authority_pem: str) -> None:
    """Raises `ssl.SSLCertVerificationError` for another authority's certificate, and OSError for none."""
    context = ssl.create_default_context(cadata=authority_pem)
    context.check_hostname = False
    with socket.create_connection((host, port), _HANDSHAKE_TIMEOUT_SECONDS) as stream:
        try:
            context.wrap_socket(stream).close()
        except TimeoutError as error:
            raise HandshakeTimeoutError("the TLS handshake timed out") from error


def load_server_private_key(config: ReplicaConfig) -> bytes:
    """Return the X25519 key with which the cluster was created or restored. See `server.server_keys`."""
    path = config.credentials_path / SERVER_KEY_FILE
    try:
        key = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read the server key: {error}") from error
    if len(key) != SERVER_KEY_BYTES:
        raise InputError(f"{path} has {len(key)} bytes, expected {SERVER_KEY_BYTES}")
    expected_digest = config.server_key_digest or os.environ.get(SERVER_KEY_DIGEST_VARIABLE)
    if expected_digest and hash_server_key(key) != expected_digest:
        raise InputError(f"the server key in {path} is damaged: expected server_key_digest={expected_digest}")
    return key
