"""A verification's read transaction blocks a peer's copy of the archive, so it must end on request."""

import asyncio
import threading

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.server.archiver import __main__ as archiver_main
from fleetgrad.server.archiver import derived_tables
from tests.storage.logs import create_coordinator


def test_verification_gives_way_between_enrolments_and_is_repeated(tmp_path, monkeypatch):
    coordinator = create_coordinator(path := tmp_path / "archive.sqlite")
    for index in range(20):
        coordinator.commit(Enrolment([Device(f"new-device-{index}", bytes(32))]))
    blocks_copy, read_indexes = threading.Event(), []

    class RepeatedVerificationError(Exception):
        pass

    def add_entry(_, entry):
        if entry.index in read_indexes:
            raise RepeatedVerificationError
        read_indexes.append(entry.index)
        blocks_copy.set()

    monkeypatch.setattr(derived_tables._ExpectedAgents, "add_entry", add_entry)
    monkeypatch.setattr(archiver_main, "_LARGE_ARCHIVE_DELAY_SECONDS", 0.0)
    with pytest.raises(RepeatedVerificationError):
        asyncio.run(archiver_main._verify_periodically(path, 0.0, blocks_copy))
    assert read_indexes == [1]
