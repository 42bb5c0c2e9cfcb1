"""What a restore must know about an archive's cluster. It is in the database file, so every copy has it.

The table is optional: it is absent if a release before 0.7.0 created the file, or if the log rebuilt it.
"""

import zlib

import msgspec

from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.storage.archive import Archive


class ClusterRecord(msgspec.Struct, frozen=True):
    server_key_digest: str
    server_public_key: bytes
    replicas: tuple[ReplicaEndpoints, ...]
    replica_authority_pem: str
    earlier_public_keys: tuple[bytes, ...] = ()
    """The server keys that restores have replaced."""


def write_cluster_record(archive: Archive, record: ClusterRecord) -> None:
    execute, data = archive.connection.execute, msgspec.msgpack.encode(record)
    execute("CREATE TABLE IF NOT EXISTS cluster_record (id INTEGER PRIMARY KEY, data BLOB, checksum INTEGER)")
    execute("INSERT OR REPLACE INTO cluster_record VALUES (1, ?, ?)", (data, zlib.crc32(data)))


def read_cluster_record(archive: Archive) -> ClusterRecord | None:
    """Return None if the record is absent or fails its checksum."""
    execute = archive.connection.execute
    if execute("SELECT 1 FROM sqlite_master WHERE name = 'cluster_record'").fetchall():
        for data, checksum in execute("SELECT CAST(data AS BLOB), checksum FROM cluster_record").fetchall():
            if data and zlib.crc32(data) == checksum:
                return msgspec.msgpack.decode(data, type=ClusterRecord)
    return None
