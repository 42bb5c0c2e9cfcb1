"""The provisioning file: what a controller must know before its first request."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from fleetgrad.agent.store import Document, write_private_file
from fleetgrad.errors import InputError
from fleetgrad.policy.spec import PolicySpec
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
    except KeyError as error:
        raise InputError(f"{path}: field {error} is missing") from error
    except (OSError, TypeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error
    if {len(identity.private_key), len(identity.server_public_key)} != {KEY_SIZE} or not identity.replicas:
        raise InputError(f"{path}: expected two keys of {KEY_SIZE} bytes and at least one replica")
    return identity
