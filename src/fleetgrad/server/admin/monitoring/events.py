"""The latest changes to training, such as rollbacks and job updates, read from the log on demand."""

from collections import Counter

from fleetgrad.coordinator.entries import Enrolment, Entry, FirmwareRecord, JobPart, Rollback, decode_entry
from fleetgrad.coordinator.pauses import AUTOMATIC_ROLLBACK_PREFIX
from fleetgrad.server.admin.documents import TrainingEvent
from fleetgrad.server.admin.queries.log_queries import describe_entry, is_audited
from fleetgrad.storage.archive import Archive

MAX_EVENTS_PER_ACTION = 10
"""By action, so that many revocations do not hide a rollback."""
_MAX_READS_PER_TYPE = 500
_OMITTED_TYPES = (Enrolment, FirmwareRecord, JobPart)


def _create_event(archive: Archive, entry: Entry) -> TrainingEvent:
    description, body = describe_entry(archive, entry), entry.body
    return TrainingEvent(
        index=entry.index,
        unix_time=entry.unix_time,
        action=description.action,
        details=description.details,
        version=entry.step.version if entry.step else None,
        is_automatic=isinstance(body, Rollback)
        and not entry.operator
        and body.reason.startswith(AUTOMATIC_ROLLBACK_PREFIX),
    )


class EventHistory:
    """Not thread-safe: the caller serializes `update_events`."""

    def __init__(self) -> None:
        self._head_index = 0
        self._events: list[TrainingEvent] = []

    def update_events(self, archive: Archive) -> list[TrainingEvent]:
        """Return the events, newest first."""
        new_events, read_counts = [], Counter[str]()
        for record in reversed(archive.entries.admin_index.list_records(self._head_index, archive.state)):
            read_counts[record.body_tag] += 1
            if read_counts[record.body_tag] <= _MAX_READS_PER_TYPE and not record.has_body_type(
                _OMITTED_TYPES
            ):
                entry = decode_entry(archive.entries.read_admin_entry(record))
                new_events += [_create_event(archive, entry)] if is_audited(entry.body) else []
        counts, events = Counter[tuple[str, bool]](), []
        for event in new_events + self._events:
            counts[event.action, event.is_automatic] += 1
            if counts[event.action, event.is_automatic] <= MAX_EVENTS_PER_ACTION:
                events.append(event)
        self._head_index, self._events = archive.head_index, events
        return events
