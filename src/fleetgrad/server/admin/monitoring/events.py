"""The latest changes to training, such as rollbacks and job updates, read from the log on demand."""

from collections import Counter
from itertools import takewhile

from fleetgrad.coordinator.entries import Enrolment, Entry, Rollback
from fleetgrad.coordinator.pauses import AUTOMATIC_ROLLBACK_PREFIX
from fleetgrad.server.admin.documents import TrainingEvent
from fleetgrad.server.admin.queries.log_queries import describe_entry, is_audited
from fleetgrad.storage.archive import Archive

MAX_EVENTS_PER_ACTION = 10
"""By action, so that many revocations do not hide a rollback."""


def _create_event(archive: Archive, entry: Entry) -> TrainingEvent:
    description, body = describe_entry(archive, entry), entry.body
    return TrainingEvent(
        index=entry.index,
        unix_time=entry.unix_time,
        action=description.action,
        details=description.details,
        version=entry.step.version if entry.step else None,
        is_automatic=isinstance(body, Rollback) and body.reason.startswith(AUTOMATIC_ROLLBACK_PREFIX),
    )


class EventHistory:
    """Not thread-safe: the caller serializes `update_events`."""

    def __init__(self) -> None:
        self._head_index = 0
        self._events: list[TrainingEvent] = []

    def update_events(self, archive: Archive) -> list[TrainingEvent]:
        """Return the events, newest first."""
        entries = takewhile(lambda e: e.index > self._head_index, archive.entries.iterate_admin_entries())
        new_events = [
            _create_event(archive, entry)
            for entry in entries
            if is_audited(entry.body) and not isinstance(entry.body, Enrolment)
        ]
        counts, events = Counter[tuple[str, bool]](), []
        for event in new_events + self._events:
            counts[event.action, event.is_automatic] += 1
            if counts[event.action, event.is_automatic] <= MAX_EVENTS_PER_ACTION:
                events.append(event)
        self._head_index, self._events = archive.head_index, events
        return events
