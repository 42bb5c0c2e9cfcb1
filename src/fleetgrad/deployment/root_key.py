"""The offline root key's file, and the public fields of the keys in `endpoints.json`."""

import os
from pathlib import Path

import msgspec

from fleetgrad.config.replica import ClusterLayout, load_endpoints
from fleetgrad.errors import InputError
from fleetgrad.protocol.certificates import Root, derive_root_public_key
from fleetgrad.protocol.envelope import KEY_SIZE
from fleetgrad.server.files import lock_directory, write_file_durably


def read_root_key(path: Path) -> bytes:
    try:
        root_key = bytes.fromhex(path.read_text("utf-8-sig"))
    except OSError as error:
        raise InputError(f"cannot read the root key: {error}; pass its file as --root-key") from error
    except ValueError:
        root_key = b""
    if len(root_key) != KEY_SIZE:
        raise InputError(f"{path} is not a root key: expected {2 * KEY_SIZE} hexadecimal digits")
    return root_key


def ensure_root_key(path: Path) -> bytes:
    """Create the key at `path` unless it exists, and return its public key."""
    try:
        with lock_directory(path.parent):
            if not path.exists():
                write_file_durably(path, f"{os.urandom(KEY_SIZE).hex()}\n".encode())
    except OSError as error:
        raise InputError(f"cannot write the root key: {error}") from error
    return derive_root_public_key(read_root_key(path))


def write_endpoint_keys(layout: ClusterLayout, server_public_key: bytes, generation: int, root: Root) -> None:
    endpoints = msgspec.structs.replace(
        load_endpoints(layout.endpoints_path),
        server_public_key=server_public_key.hex(),
        key_generation=generation,
        root_public_key=root.public_key.hex(),
        fleet_id=root.fleet_id.hex(),
    )
    write_file_durably(layout.endpoints_path, msgspec.json.format(msgspec.json.encode(endpoints)), 0o644)
