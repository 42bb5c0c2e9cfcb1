"""The entries that a write's author has not seen, and that can concern the write."""

import threading
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Enrolment, Entry, FirmwareRecord, JobPart, decode_entry
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.storage.admin_index import AdminRecord
from fleetgrad.storage.archive import Archive

_MAX_CACHED_ID_COUNT = 1 << 24
_ENTRY_OVERHEAD_ID_COUNT = 64


class _EnrolmentSummary(NamedTuple):
    commit_id: bytes
    agent_ids: IntArray
    """Sorted, and including the unchanged devices."""

    def has_any_device(self, sorted_ids: IntArray) -> bool:
        """Large files are enrolled in agent ID order, so the ranges of two batches rarely overlap."""
        if not len(self.agent_ids):
            return False
        start = sorted_ids.searchsorted(self.agent_ids[0])
        agent_ids = sorted_ids[start : sorted_ids.searchsorted(self.agent_ids[-1], "right")]
        return bool((self.agent_ids[self.agent_ids.searchsorted(agent_ids)] == agent_ids).any())


class _SummaryCache:
    """Each batch of an enrolment is compared with every entry of a concurrent one, which is decoded once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._summaries: dict[bytes, _EnrolmentSummary] = {}
        self._id_count = 0

    def get_summary(self, archive: Archive, record: AdminRecord) -> _EnrolmentSummary:
        if summary := self._summaries.get(record.entry_hash):
            return summary
        entry = decode_entry(archive.entries.read_admin_entry(record))
        assert isinstance(entry.body, Enrolment)
        agent_ids = compute_agent_ids([device.name for device in entry.body.devices])
        agent_ids = np.sort(np.append(agent_ids, np.array(entry.body.unchanged_agent_ids, np.int64)))
        summary = _EnrolmentSummary(entry.commit_id, agent_ids)
        with self._lock:
            if self._id_count > _MAX_CACHED_ID_COUNT:
                self._summaries, self._id_count = {}, 0
            self._summaries[record.entry_hash] = summary
            self._id_count += len(agent_ids) + _ENTRY_OVERHEAD_ID_COUNT
        return summary


_CACHE = _SummaryCache()


def read_concurrent_entries(archive: Archive, request: api.WriteRequest) -> list[Entry]:
    """Omit the rounds, and the large entries that can neither be `request`'s own nor conflict with it."""
    records = archive.entries.admin_index.list_records(request.write_id.after_index, archive.state)
    if not isinstance(request, api.EnrolDevices):
        types = (Enrolment, FirmwareRecord, JobPart) if isinstance(request, api.StopRequest) else (Enrolment,)
        records = [record for record in records if not record.has_body_type(types)]
    elif records:
        own_indexes = set(request.own_entry_indexes)
        agent_ids = np.sort(compute_agent_ids([device.name for device in request.devices]))
        records = [
            record
            for record in records
            if record.entry_index not in own_indexes
            and (
                not record.has_body_type((Enrolment,))
                or (summary := _CACHE.get_summary(archive, record)).commit_id == request.write_id.commit_id
                or summary.has_any_device(agent_ids)
            )
        ]
    return [decode_entry(archive.entries.read_admin_entry(record)) for record in records]
