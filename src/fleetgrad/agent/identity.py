"""The provisioning file: what a controller must know before its first request."""

import json
import os
import struct
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import get_args

from fleetgrad.agent.store import Document, write_private_file
from fleetgrad.errors import InputError
from fleetgrad.policy.spec import ActionKind, PolicySpec
from fleetgrad.protocol.certificates import FLEET_ID_SIZE, Root
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key

IDENTITY_FORMAT_VERSION = 1
_SCALING_NAMES = ("observation_offset", "observation_scale")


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
    root: Root | None = None
    """Without it, the device cannot follow a replacement of the server key."""
    key_generation: int = 0
    """Of `server_public_key`."""
    observation_offset: tuple[float, ...] = ()
    observation_scale: tuple[float, ...] = ()
    """The policy's input is (observation - offset) / scale. Both are empty if the file lacks them."""


def encode_server_fields(server_public_key: bytes, root: Root | None, key_generation: int) -> Document:
    document: Document = {"server_public_key": server_public_key.hex()}
    if root:
        document |= {"root_public_key": root.public_key.hex(), "fleet_id": root.fleet_id.hex()}
        document["key_generation"] = key_generation
    return document


def convert_to_document(identity: Identity) -> Document:
    scaling = {name: getattr(identity, name) for name in _SCALING_NAMES if identity.observation_scale}
    return {
        "format_version": IDENTITY_FORMAT_VERSION,
        "name": identity.name,
        "private_key": identity.private_key.hex(),
        **encode_server_fields(identity.server_public_key, identity.root, identity.key_generation),
        "replicas": tuple(map(asdict, identity.replicas)),
        "spec": asdict(identity.spec),
        **scaling,
    }


def write_identity(path: Path, identity: Identity) -> None:
    write_private_file(path, json.dumps(convert_to_document(identity), indent=2).encode())


def ensure_private_key(path: Path) -> bytes:
    """Return the device's own key, which the first call generates. Enrol `derive_public_key` of it."""
    try:
        if not path.exists():
            write_private_file(path, f"{os.urandom(KEY_SIZE).hex()}\n".encode())
        private_key = bytes.fromhex(path.read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error
    if len(private_key) != KEY_SIZE:
        raise InputError(f"{path} has a key of {len(private_key)} bytes, expected {KEY_SIZE}")
    return private_key


def _choose_private_key(document: Document, private_key: bytes | None) -> bytes:
    if private_key is None:
        if "private_key" not in document:
            raise ValueError("field 'private_key' is missing; pass the device's own key to read_identity")
        private_key = bytes.fromhex(document["private_key"])
    enrolled_key = document.get("public_key")
    if (
        enrolled_key
        and len(private_key) == KEY_SIZE
        and derive_public_key(private_key) != bytes.fromhex(enrolled_key)
    ):
        raise ValueError(f"private_key is not that of the enrolled public_key={enrolled_key}")
    return private_key


def _read_root(document: Document) -> Root | None:
    if document.get("root_public_key") is None:
        return None
    return Root(bytes.fromhex(document["root_public_key"]), bytes.fromhex(document["fleet_id"]))


def read_identity(path: Path, private_key: bytes | None = None) -> Identity:
    """A device that has generated its own key passes it as `private_key`, since its file has none."""
    try:
        document = json.loads(path.read_bytes())
        if document["format_version"] != IDENTITY_FORMAT_VERSION:
            raise ValueError(f"format_version={document['format_version']} is not {IDENTITY_FORMAT_VERSION}")
        identity = Identity(
            name=document["name"],
            private_key=_choose_private_key(document, private_key),
            server_public_key=bytes.fromhex(document["server_public_key"]),
            replicas=tuple(ReplicaAddress(**replica) for replica in document["replicas"]),
            spec=PolicySpec(**{**document["spec"], "hidden_sizes": tuple(document["spec"]["hidden_sizes"])}),
            root=_read_root(document),
            key_generation=document.get("key_generation", 0),
            observation_offset=tuple(map(float, document.get("observation_offset", ()))),
            observation_scale=tuple(map(float, document.get("observation_scale", ()))),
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
    if identity.root and tuple(map(len, identity.root)) != (KEY_SIZE, FLEET_ID_SIZE):
        raise ValueError(f"root_public_key must have {KEY_SIZE} bytes, and fleet_id {FLEET_ID_SIZE}")
    if not (type(identity.key_generation) is int and 0 <= identity.key_generation < 2**64):
        raise ValueError(f"key_generation={identity.key_generation!r} is not an unsigned 64-bit integer")
    sizes = {len(identity.observation_offset), len(identity.observation_scale)}
    if sizes not in ({0}, {spec.observation_size}) or 0 in identity.observation_scale:
        raise ValueError(
            f"observation_offset and observation_scale need observation_size={spec.observation_size} values "
            "each, and no scale of 0"
        )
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
