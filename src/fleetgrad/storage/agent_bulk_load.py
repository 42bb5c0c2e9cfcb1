"""Deriving the empty agent tables from all entries at once. See journal/decisions/takeover-speed.md.

Applying each entry changes a random page of two indexes for each device, on one core. Here, child processes
write the rows of the new devices, and the indexes are sorted afterwards.

Invariant: the tables equal those of applying each entry in order. `AgentStore` writes every row. The first
enrolment of an ID fixes its agent index, and no later change affects another device. So later changes
can follow all first enrolments, in their own order, if a revocation omits the indexes that did not exist yet.
"""

import contextlib
import sqlite3
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from itertools import chain, compress
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

from fleetgrad.arrays import IntArray, count_threads
from fleetgrad.coordinator.entries import Device, Enrolment, Revocation, decode_entry
from fleetgrad.process_pool import ProcessPool
from fleetgrad.protocol.envelope import hash_device_names
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.agent_store import AgentStore
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import ArchiveDatabase
from fleetgrad.storage.archive_schema import AGENT_ID_INDEXES, IN_MEMORY

Result = TypeVar("Result")
Mask = npt.NDArray[np.bool_]

_BATCH_BYTES = 1 << 20
_MIN_PARALLEL_BYTES = 1 << 24
"""Loading less is faster than starting the child processes."""
_TIMEOUT_SECONDS = 300.0
_TABLES = ("agents", "agent_checksums")


def _decode_devices(entries: list[bytes]) -> list[Device]:
    bodies = (decode_entry(data).body for data in entries)
    return [device for body in bodies if isinstance(body, Enrolment) for device in body.devices]


def _compute_agent_ids(entries: list[bytes]) -> list[IntArray]:
    return [hash_device_names([device.name for device in _decode_devices([data])]) for data in entries]


def _drop_indexes(connection: sqlite3.Connection) -> None:
    for name in AGENT_ID_INDEXES:
        connection.execute(f"DROP INDEX {name}")


def _serialize_new_devices(entries: list[bytes], agent_ids: IntArray, is_new: Mask, last_index: int) -> bytes:
    """Return a database with the rows of the new devices, whose agent indexes follow `last_index`."""
    database = ArchiveDatabase(IN_MEMORY, read_only=False, reports_damage=False)
    with contextlib.closing(connection := database.connection):
        _drop_indexes(connection)
        devices = list(compress(_decode_devices(entries), is_new.tolist()))
        AgentStore(database).insert_devices(last_index, agent_ids[is_new].tolist(), devices)
        connection.commit()
        return connection.serialize()


def _map_in_order(
    pool: ProcessPool | None, function: Callable[..., Result], arguments: Iterable[tuple[Any, ...]]
) -> Iterator[Result]:
    """Unlike `Executor.map`, hold only a bounded count of arguments and results."""
    futures = deque[Future[Result]]()
    for argument in arguments:
        if pool is None:
            yield function(*argument)
            continue
        futures.append(pool.submit_call(function, *argument))
        if len(futures) > 4 * count_threads():
            yield futures.popleft().result()
    yield from (future.result() for future in futures)


def _split_records(archive: Archive, records: list[AdminRecord]) -> list[list[AdminRecord]]:
    """A batch ends with the entry that reaches `_BATCH_BYTES`."""
    batches, byte_count = list[list[AdminRecord]](), _BATCH_BYTES
    for record in records:
        if byte_count >= _BATCH_BYTES:
            batches.append([])
            byte_count = 0
        batches[-1].append(record)
        byte_count += archive.entries.read_entry_size(record)
    return batches


def _find_first_enrolments(agent_ids: list[IntArray]) -> list[Mask]:
    all_ids = np.concatenate(agent_ids)
    is_new = np.zeros(len(all_ids), np.bool_)
    is_new[np.unique(all_ids, return_index=True)[1]] = True
    return np.split(is_new, np.cumsum([len(ids) for ids in agent_ids[:-1]], dtype=np.intp))


def _copy_rows(archive: Archive, databases: Iterable[bytes]) -> None:
    connection = archive.connection
    _drop_indexes(connection)
    connection.execute("ATTACH ':memory:' AS batch")
    for data in databases:
        connection.deserialize(data, name="batch")
        with archive.write_transaction():
            for table in _TABLES:
                connection.execute(f"INSERT INTO main.{table} SELECT * FROM batch.{table}")
    connection.execute("DETACH batch")
    connection.execute(f"PRAGMA threads = {count_threads()}")
    for statement in AGENT_ID_INDEXES.values():
        connection.execute(statement)


def _insert_new_devices(
    archive: Archive, records: list[AdminRecord], pool: ProcessPool | None
) -> dict[AdminRecord, Mask]:
    """Return which devices of each enrolment were new."""
    batches = _split_records(archive, records)

    def read_entries(batch: list[AdminRecord]) -> list[bytes]:
        return list(map(archive.entries.read_admin_entry, batch))

    results = _map_in_order(pool, _compute_agent_ids, zip(map(read_entries, batches)))
    agent_ids = dict(zip(records, chain.from_iterable(results), strict=True))
    masks = dict(zip(records, _find_first_enrolments(list(agent_ids.values())), strict=True))

    def iterate_arguments() -> Iterator[tuple[list[bytes], IntArray, Mask, int]]:
        last_index = 0
        for batch in batches:
            if (is_new := np.concatenate([masks[record] for record in batch])).any():
                yield read_entries(batch), np.concatenate([agent_ids[r] for r in batch]), is_new, last_index
                last_index += int(is_new.sum())

    _copy_rows(archive, _map_in_order(pool, _serialize_new_devices, iterate_arguments()))
    return masks


def _start_processes(byte_count: int) -> contextlib.AbstractContextManager[ProcessPool | None]:
    if byte_count < _MIN_PARALLEL_BYTES or count_threads() == 1:
        return contextlib.nullcontext()
    return contextlib.closing(ProcessPool(count_threads(), _TIMEOUT_SECONDS))


def load_agents(archive: Archive) -> None:
    """Apply the entries that `archive.defers_agents` skipped. After an error, discard `archive`."""
    records = archive.entries.admin_index.list_records(0, archive.state) if archive.head_index else []
    if not (enrolments := [record for record in records if record.has_body_type((Enrolment,))]):
        return
    with _start_processes(sum(map(archive.entries.read_entry_size, enrolments))) as pool:
        masks = _insert_new_devices(archive, enrolments, pool)
    enrolled_count = 0
    for record in records:
        if (is_new := masks.get(record)) is not None:
            enrolled_count += int(is_new.sum())
            if not is_new.all():
                devices = _decode_devices([archive.entries.read_admin_entry(record)])
                with archive.write_transaction():
                    archive.agents.add_devices(list(compress(devices, (~is_new).tolist())))
        elif record.has_body_type((Revocation,)):
            body = decode_entry(archive.entries.read_admin_entry(record)).body
            assert isinstance(body, Revocation)
            with archive.write_transaction():
                archive.agents.revoke_agents([i for i in body.agent_indexes if i <= enrolled_count])
