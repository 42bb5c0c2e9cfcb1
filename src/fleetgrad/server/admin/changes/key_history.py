"""Every public key that a log has enrolled, including the replaced ones, as a log-structured index.

Invariant: the runs hold exactly the (key hash, agent ID) pairs of the enrolments up to `_head_index`.
Each run is over four times as long as the next, so a pair is rewritten a logarithmic number of times.
The files are a cache. A run that fails its checksum, or follows another log, is rebuilt with all later ones.
"""

import contextlib
import threading
import zlib
from collections.abc import Iterator
from itertools import chain, repeat
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Entry, decode_entry
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.changes.devices import compute_agent_ids, hash_public_keys, list_name_kinds
from fleetgrad.server.admin.changes.enrolment_chain import EnrolmentChain
from fleetgrad.server.enrolment_pool import EnrolmentPool
from fleetgrad.server.files import write_file_durably
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive

_LOCK_TIMEOUT_SECONDS = 1.0
_MIN_SAVED_PAIR_COUNT = 1 << 16
_MAX_MERGED_PAIR_COUNT = 1 << 21
"""It bounds the memory and the time of a merge."""
_RUN_LENGTH_RATIO = 4
_UNPOOLED_ENTRY_COUNT = 32
"""The newest entries, for which a plan should not wait for a child process."""
_NICENESS = 19
"""After a restore, the device table's children come first."""

_Pairs = tuple[IntArray, frozenset[bool]]
"""An enrolment's sorted pairs, and its kinds of devices."""


class _Header(msgspec.Struct, frozen=True):
    after_index: int
    last_index: int
    last_hash: bytes
    device_kinds: frozenset[bool]


class _Run(NamedTuple):
    header: _Header
    pairs: IntArray
    """(2, pair_count): sorted key hashes, and agent IDs."""
    path: Path | None = None


def _sort_pairs(pairs: IntArray) -> IntArray:
    return np.asarray(pairs.take(pairs[0].argsort(kind="stable"), axis=1))  # linear for two sorted runs


def _read_run(path: Path) -> _Run:
    """The file has the pairs, the header, the pairs' size and a checksum. Raises OSError or ValueError."""
    data = np.memmap(path, np.uint8, "r").data
    if zlib.crc32(data[:-4]) != int.from_bytes(data[-4:]):
        raise ValueError(f"{path} fails its checksum")
    size = int.from_bytes(data[-12:-4])
    header = msgspec.msgpack.decode(data[size:-12], type=_Header)
    return _Run(header, np.frombuffer(data[:size], np.int64).reshape(2, -1), path)


def _save_run(run: _Run, directory: Path) -> _Run:
    """The mapped file replaces the run in memory. A full disk only costs that memory."""
    path = directory / str(run.header.after_index)
    data = b"".join([run.pairs.tobytes(), msgspec.msgpack.encode(run.header), run.pairs.nbytes.to_bytes(8)])
    with contextlib.suppress(OSError, ValueError):
        write_file_durably(path, data + zlib.crc32(data).to_bytes(4))
        return _read_run(path)
    return run


def _list_pairs(archive: Archive, entry: Entry) -> _Pairs:
    body = entry.body
    assert isinstance(body, Enrolment)
    names, keys = [d.name for d in body.devices], [d.public_key for d in body.devices]
    pairs = _sort_pairs(np.array([hash_public_keys(keys), compute_agent_ids(names)]))
    return pairs, frozenset(list_name_kinds(names))


class KeyHistory:
    def __init__(self, directory: Path | None = None) -> None:
        self.chain = EnrolmentChain()
        """It has the pairs of this process's last entries, which are thus not decoded again."""
        self._directory, self._pool = directory, EnrolmentPool(_NICENESS)
        self._lock = threading.Lock()
        self._runs: list[_Run] = []
        self._read_index = 0

    @property
    def _head_index(self) -> int:
        return self._runs[-1].header.last_index if self._runs else 0

    @property
    def device_kinds(self) -> frozenset[bool]:
        """The values of `is_simulated_name` among the enrolled devices."""
        return frozenset[bool]().union(*(run.header.device_kinds for run in self._runs))

    def _load_runs(self, directory: Path, archive: Archive) -> None:
        with contextlib.suppress(OSError, ValueError):
            while True:
                run = _read_run(directory / str(self._head_index))
                if run.header.last_index > archive.head_index:
                    return
                record = archive.entries.admin_index.find_record(run.header.last_index, archive.state)
                if record is None or record.entry_hash != run.header.last_hash:
                    return
                self._runs = [*self._runs, run]

    def _add_run(self, run: _Run) -> None:
        runs, merged_paths = list(self._runs), []
        while runs and runs[-1].pairs.shape[1] <= min(
            _RUN_LENGTH_RATIO * run.pairs.shape[1], _MAX_MERGED_PAIR_COUNT - run.pairs.shape[1]
        ):
            header, pairs, path = runs.pop()
            kinds = header.device_kinds | run.header.device_kinds
            header = _Header(header.after_index, run.header.last_index, run.header.last_hash, kinds)
            run = _Run(header, _sort_pairs(np.hstack([pairs, run.pairs])))
            merged_paths.append(path)
        if self._directory and run.pairs.shape[1] >= _MIN_SAVED_PAIR_COUNT:
            run = _save_run(run, self._directory)
        self._runs = [*runs, run]
        for path in set(merged_paths) - {run.path}:
            if path:
                with contextlib.suppress(OSError):
                    path.unlink()

    @contextlib.contextmanager
    def _hold_lock(self) -> Iterator[None]:
        """A request must not keep a reader thread for the duration of a rebuild."""
        if not self._lock.acquire(timeout=_LOCK_TIMEOUT_SECONDS):
            raise UnavailableError("the index of the public keys is catching up with the log")
        try:
            yield
        finally:
            self._lock.release()

    def _read_pairs(self, archive: Archive, record: AdminRecord) -> _Pairs:
        if summary := self.chain.find_summary(record.entry_hash):
            return summary.key_pairs, summary.device_kinds
        return _list_pairs(archive, decode_entry(archive.entries.read_admin_entry(record)))

    def read_new_entries(self, archive: Archive) -> None:
        with self._hold_lock():
            if self._directory and not (self._runs or self._read_index):
                self._load_runs(self._directory, archive)
            after_index = max(self._head_index, self._read_index)
            records = archive.entries.admin_index.list_records(after_index, archive.state)
            old_count = max(len(records) - _UNPOOLED_ENTRY_COUNT, 0)
            old_results = self._pool.map_records(_list_pairs, archive, records[:old_count])
            for record, result in chain(old_results, zip(records[old_count:], repeat(None))):
                if record.has_body_type((Enrolment,)):
                    pairs, kinds = result or self._read_pairs(archive, record)
                    header = _Header(self._head_index, record.entry_index, record.entry_hash, kinds)
                    self._add_run(_Run(header, pairs))
                self._read_index = record.entry_index

    def find_holders(self, key_hashes: IntArray) -> list[tuple[int, int]]:
        """Pair the index of each of `key_hashes` with the agent ID of each present or past holder."""
        order = key_hashes.argsort()
        sorted_hashes, holders = key_hashes[order], set()
        for hashes, agent_ids in (run.pairs for run in self._runs if run.pairs.size):
            starts = hashes.searchsorted(sorted_hashes)
            indexes = np.flatnonzero(hashes.take(starts, mode="clip") == sorted_hashes)
            ends = hashes.searchsorted(sorted_hashes[indexes], "right")
            for index, start, end in zip(order[indexes].tolist(), starts[indexes], ends, strict=True):
                holders |= {(index, agent_id) for agent_id in agent_ids[start:end].tolist()}
        return sorted(holders)
