"""The records of clusters that continue a repository's log in another repository.

A restore that cannot read its repository cannot fence it either, so it forks the log. Invariant: a restore
from a repository names every fork whose cluster has reached that repository since. A record holds no secret,
and is not encrypted, because a fork may have replaced the server key that opens the repository.
"""

import zlib

import msgspec

from fleetgrad.coordinator.entries import Fork
from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.repository.log import check_repository_id
from fleetgrad.repository.stores import Store

_FORK_PREFIX = "forks"


class ForkRecord(msgspec.Struct, frozen=True):
    version: int
    """The first version of the fork."""
    repository: str
    """The URL to which the fork uploads."""
    replaces_server_key: bool
    checksum: int | None = None
    """Release 0.8.0 wrote none."""

    def compute_checksum(self) -> int:
        return zlib.crc32(msgspec.json.encode((self.version, self.repository, self.replaces_server_key)))


def write_fork_record(store: Store, fork: Fork, new_url: str) -> None:
    """`store` is that of `fork.url`. The call can be repeated."""
    check_repository_id(store, fork.repository_id)
    record = ForkRecord(fork.version, new_url, fork.replaces_server_key)
    record = msgspec.structs.replace(record, checksum=record.compute_checksum())
    store.create_object(f"{_FORK_PREFIX}/{fork.version}", msgspec.json.encode(record))


def _read_fork_record(store: Store, name: str) -> ForkRecord:
    key = f"{_FORK_PREFIX}/{name}"
    try:
        record = msgspec.json.decode(store.read_object(key) or b"", type=ForkRecord)
        if record.version != int(name):
            raise ValueError(f"it has version={record.version}")
        if record.checksum not in (None, record.compute_checksum()):
            raise ValueError("it fails its checksum")
    except ValueError as error:
        raise DamagedRepositoryError(store.url, key, f"is damaged: {error}") from error
    return record


def read_fork_records(store: Store, accepts_damage: bool = True) -> list[ForkRecord]:
    """The name of a damaged record still proves its fork, and gives its version."""
    records = []
    for name in filter(str.isdecimal, store.list_names(_FORK_PREFIX)):
        try:
            records.append(_read_fork_record(store, name))
        except DamagedRepositoryError:
            if not accepts_damage:
                raise
            url = (
                f"unknown ({store.url}/{_FORK_PREFIX}/{name} is damaged, so it is also unknown whether "
                "that fork replaced the server key)"
            )
            records.append(ForkRecord(int(name), url, replaces_server_key=False))
    return records
