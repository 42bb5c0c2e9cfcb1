"""The provisioning file: what a controller must know before its first request."""

import json
import struct
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import get_args

from fleetgrad.agent.store import Document, write_private_file
from fleetgrad.errors import InputError
from fleetgrad.policy.spec import ActionKind, PolicySpec
from fleetgrad.protocol.envelope import KEY_SIZE

IDENTITY_FORMAT_VERSION = 1


@dataclass(frozen=True)
class ReplicaAddress:
    host: str
    udp_port: int
    http_port: int


@dataclass(frozen=True)
class Identity:
    name: str
    private_key: bytes = field(repr=False)
    server_public_key: bytes
    replicas: tuple[ReplicaAddress, ...]
    spec: PolicySpec


def convert_to_document(identity: Identity) -> Document:
    return {
        "format_version": IDENTITY_FORMAT_VERSION,
        **asdict(identity),
        "private_key": identity.private_key.hex(),
        "server_public_key": identity.server_public_key.hex(),
    }


def write_identity(path: Path, identity: Identity) -> None:
    write_private_file(path, json.dumps(convert_to_document(identity), indent=2).encode())


def read_identity(path: Path) -> Identity:
    try:
        document = json.loads(path.read_bytes())
        if document["format_version"] != IDENTITY_FORMAT_VERSION:
            raise ValueError(f"format_version={document['format_version']} is not {IDENTITY_FORMAT_VERSION}")
        identity = Identity(
            name=document["name"],
            private_key=bytes.fromhex(document["private_key"]),
            server_public_key=bytes.fromhex(document["server_public_key"]),
            replicas=tuple(ReplicaAddress(**replica) for replica in document["replicas"]),
            spec=PolicySpec(**{**document["spec"], "hidden_sizes": tuple(document["spec"]["hidden_sizes"])}),
        )
        _validate_identity(identity)
    except KeyError as error:
        raise InputError(f"{path}: field {error} is missing") from error
    except (OSError, TypeError, ValueError, struct.error) as error:
        raise InputError(f"{path}: {error}") from error
    return identity


def _validate_identity(identity: Identity) -> None:
    spec = identity.spec
    if not (isinstance(identity.name, str) and identity.name):
        raise ValueError(f"name={identity.name!r} is not a nonempty string")
    if {len(identity.private_key), len(identity.server_public_key)} != {KEY_SIZE}:
        raise ValueError(f"private_key and server_public_key must each have {KEY_SIZE} bytes")
    if not identity.replicas:
        raise ValueError("replicas is empty")
    for replica in identity.replicas:
        ports = (replica.udp_port, replica.http_port)
        if not (isinstance(replica.host, str) and all(type(p) is int and 0 < p < 2**16 for p in ports)):
            raise ValueError(f"{replica} needs a host and two ports from 1 to 65535")
    # Computing the fingerprint checks the type and range of every number.
    if not (
        spec.fingerprint and spec.action_kind in get_args(ActionKind) and spec.block_count.bit_count() == 1
    ):
        raise ValueError(f"action_kind={spec.action_kind!r} or block_count={spec.block_count} is invalid")
