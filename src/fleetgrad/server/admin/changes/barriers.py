"""Entries that order a command which changes nothing against the delayed writes of earlier commands.

A barrier is a `JobPart` that no entry lists, so every release applies it as no change.
"""

import enum
import os

from fleetgrad.coordinator.entries import (
    COMMIT_ID_SIZE,
    EntryBody,
    JobPart,
    JobUpdate,
    KeyAction,
    KeyChange,
    RepositoryChange,
)


class Subject(enum.Enum):
    """The values are the prefixes of a barrier's data."""

    JOB = b"fleetgrad barrier: job "
    ROOT_KEY = b"fleetgrad barrier: root key "
    REPOSITORY = b"fleetgrad barrier: repository "


def create_barrier_data(subject: Subject) -> bytes:
    """The result is unique, because a part that the log already holds is not committed again."""
    return subject.value + os.urandom(COMMIT_ID_SIZE)


def find_barrier_subject(data: bytes) -> Subject | None:
    return next((subject for subject in Subject if data.startswith(subject.value)), None)


def find_subject(body: EntryBody) -> Subject | None:
    """Return what `body` replaces, or confirms as a barrier."""
    match body:
        case JobUpdate():
            return Subject.JOB
        case KeyChange(action=KeyAction.ROOT):
            return Subject.ROOT_KEY
        case RepositoryChange():
            return Subject.REPOSITORY
        case JobPart(data=data):
            return find_barrier_subject(data)
        case _:
            return None
