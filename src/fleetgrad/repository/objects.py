"""The names and the encoding of a repository's objects. docs/repository.md describes the format."""

import zlib

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import Aead

from fleetgrad.config.replica import DEFAULT_ELECTION_TIMEOUT_MS, DEFAULT_RETENTION_DAYS, ReplicaEndpoints
from fleetgrad.coordinator.entries import GENESIS_PARENT_HASH, ChainError, decode_entry, hash_entry

FORMAT_VERSION = 1
DESCRIPTOR_KEY = "repository.json"
LOG_PREFIX = "log"
WITNESS_PREFIX = "witness"
"""An empty object below it proves that the log object of the same name existed."""

_MAGIC = b"FGLOG" + bytes([FORMAT_VERSION])


class Descriptor(msgspec.Struct, frozen=True):
    """The contents of `repository.json`."""

    format_version: int
    repository_id: str
    sealed_data_key: bytes
    checksum: int = 0
    """Distinguishes damage from a wrong recovery key."""

    def compute_checksum(self) -> int:
        return zlib.crc32(f"{self.format_version} {self.repository_id}".encode() + self.sealed_data_key)


class Secrets(msgspec.Struct, frozen=True):
    """What only the recovery key opens. A restore creates new certificate authorities."""

    server_private_key: bytes
    earlier_public_keys: tuple[bytes, ...] = ()


class Deployment(msgspec.Struct, frozen=True):
    """The configuration of an object's writer, with which a restore finds and replaces that cluster."""

    replicas: tuple[ReplicaEndpoints, ...]
    replica_authority_pem: str = ""
    election_timeout_ms: int = DEFAULT_ELECTION_TIMEOUT_MS
    retention_days: float = DEFAULT_RETENTION_DAYS
    trusts_directory_repository: bool = False


class LogObject(msgspec.Struct, frozen=True, omit_defaults=True):
    """A segment has `entries`, and a fence has `sealed_secrets`. A skip has neither: it continues
    the log at a snapshot, because its writer has pruned the entries before that.

    `head_index`, `head_hash` and `version` describe the log through this object. The numbers never fall along
    the sequence, so a bisection finds the object of any index, version or epoch.
    """

    sequence: int
    parent_hash: bytes
    """The `object_hash` of the previous object."""
    epoch: int
    head_index: int
    head_hash: bytes
    version: int
    deployment: Deployment
    entries: tuple[bytes, ...] = ()
    sealed_secrets: bytes = b""

    @property
    def is_fence(self) -> bool:
        return bool(self.sealed_secrets)

    @property
    def is_skip(self) -> bool:
        return not (self.entries or self.sealed_secrets)

    @property
    def first_index(self) -> int:
        return self.head_index - len(self.entries) + 1

    @property
    def key(self) -> str:
        return format_key(self.sequence)

    @property
    def object_hash(self) -> bytes:
        """`head_hash` covers the entries."""
        numbers = b"%d %d %d " % (self.sequence, self.epoch, self.head_index)
        return hash_entry(numbers + self.parent_hash + self.head_hash + self.sealed_secrets)

    def find_entry_hash(self, index: int) -> bytes | None:
        """Return None unless this object has the entry at `index`, or ends there."""
        if index == self.head_index:
            return self.head_hash
        return (
            hash_entry(self.entries[index - self.first_index])
            if self.first_index <= index < self.head_index
            else None
        )


def format_key(sequence: int, prefix: str = LOG_PREFIX) -> str:
    """No level has more than 1,000 names, so three listings find the last of a billion objects."""
    return f"{prefix}/{sequence // 10**6:06d}/{sequence // 1000 % 1000:03d}/{sequence:012d}"


def create_first_fence(epoch: int, sealed_secrets: bytes, deployment: Deployment) -> LogObject:
    return LogObject(0, b"", epoch, 0, GENESIS_PARENT_HASH, 0, deployment, (), sealed_secrets)


def create_successor(
    parent: LogObject, deployment: Deployment, entries: tuple[bytes, ...] = (), sealed_secrets: bytes = b""
) -> LogObject:
    """Return a segment, or without `entries` a fence. Raises ChainError unless they continue `parent`."""
    head_index, head_hash, version = parent.head_index, parent.head_hash, parent.version
    for data in entries:
        entry = decode_entry(data)
        if (entry.index, entry.parent_hash) != (head_index + 1, head_hash):
            raise ChainError(f"the entry with index={entry.index} does not follow that at index={head_index}")
        head_index, head_hash = entry.index, hash_entry(data)
        version = entry.step.version if entry.step else version
    return LogObject(
        parent.sequence + 1,
        parent.object_hash,
        parent.epoch if entries else parent.epoch + 1,
        head_index,
        head_hash,
        version,
        deployment,
        entries,
        sealed_secrets,
    )


def create_skip(
    parent: LogObject, deployment: Deployment, head_index: int, head_hash: bytes, version: int
) -> LogObject:
    if head_index <= parent.head_index or version < parent.version:
        raise ChainError(f"the snapshot at index={head_index} does not follow index={parent.head_index}")
    return LogObject(
        parent.sequence + 1, parent.object_hash, parent.epoch, head_index, head_hash, version, deployment
    )


def encrypt_object(plaintext: bytes, key: str, data_key: bytes) -> bytes:
    return _MAGIC + Aead(data_key).encrypt(plaintext, _MAGIC + key.encode())


def decrypt_object(data: bytes, key: str, data_key: bytes) -> bytes:
    """Raises ValueError unless a holder of `data_key` wrote exactly `data` for `key`."""
    if not data.startswith(_MAGIC):
        raise ValueError(f"it starts with {data[: len(_MAGIC)]!r}, and this release reads {_MAGIC!r}")
    try:
        return Aead(data_key).decrypt(data[len(_MAGIC) :], _MAGIC + key.encode())
    except CryptoError as error:
        raise ValueError("it fails its authentication") from error


def encode_object(log_object: LogObject, data_key: bytes) -> bytes:
    return encrypt_object(msgspec.msgpack.encode(log_object), log_object.key, data_key)


def decode_object(data: bytes, key: str, data_key: bytes) -> LogObject:
    return msgspec.msgpack.decode(decrypt_object(data, key, data_key), type=LogObject)
