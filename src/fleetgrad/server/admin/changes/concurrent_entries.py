"""The entries that a write's author has not seen, and that can concern the write."""

import threading
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Entry, FirmwareRecord, JobPart, decode_entry
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.admin.changes.enrolment_chain import EnrolmentChain, have_common_value
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive

_MAX_CACHED_ID_COUNT = 1 << 24
_ENTRY_OVERHEAD_ID_COUNT = 64


class _ListedDevices(NamedTuple):
    commit_id: bytes
    agent_ids: IntArray
    """Sorted, and including the unchanged devices."""


class _SummaryCache:
    """Each batch of an enrolment is compared with every entry of a concurrent one, which is decoded once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._summaries: dict[bytes, _ListedDevices] = {}
        self._id_count = 0

    def get_summary(self, archive: Archive, record: AdminRecord) -> _ListedDevices:
        if summary := self._summaries.get(record.entry_hash):
            return summary
        entry = decode_entry(archive.entries.read_admin_entry(record))
        assert isinstance(entry.body, Enrolment)
        agent_ids = compute_agent_ids([device.name for device in entry.body.devices])
        agent_ids = np.sort(np.append(agent_ids, np.array(entry.body.unchanged_agent_ids, np.int64)))
        summary = _ListedDevices(entry.commit_id, agent_ids)
        with self._lock:
            if self._id_count > _MAX_CACHED_ID_COUNT:
                self._summaries, self._id_count = {}, 0
            self._summaries[record.entry_hash] = summary
            self._id_count += len(agent_ids) + _ENTRY_OVERHEAD_ID_COUNT
        return summary


_CACHE = _SummaryCache()


def read_concurrent_entries(
    archive: Archive, request: api.WriteRequest, chain: EnrolmentChain
) -> list[Entry]:
    """Omit the rounds, and the large entries that can neither be `request`'s own nor conflict with it."""
    records = archive.entries.admin_index.list_records(request.write_id.after_index, archive.state)
    if not isinstance(request, api.EnrolDevices):
        types = (Enrolment, FirmwareRecord, JobPart) if isinstance(request, api.StopRequest) else (Enrolment,)
        records = [record for record in records if not record.has_body_type(types)]
    elif records:
        own_indexes = set(request.own_entry_indexes)
        agent_ids = np.sort(compute_agent_ids([device.name for device in request.devices]))

        def is_relevant(record: AdminRecord) -> bool:
            if not record.has_body_type((Enrolment,)):
                return True
            summary = chain.find_summary(record.entry_hash) or _CACHE.get_summary(archive, record)
            is_own = summary.commit_id == request.write_id.commit_id
            return is_own or have_common_value(summary.agent_ids, agent_ids)

        records = [r for r in records if r.entry_index not in own_indexes and is_relevant(r)]
    return [decode_entry(archive.entries.read_admin_entry(record)) for record in records]
