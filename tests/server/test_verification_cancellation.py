"""A verification's read transaction blocks a peer's copy of the archive, so it must end on request."""

import asyncio
import os
import threading
from unittest.mock import Mock

import psutil
import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.process_pool import ProcessPoolError
from fleetgrad.server.archiver import __main__ as archiver_main
from fleetgrad.server.archiver import derived_tables, verification
from fleetgrad.storage.archive_database import DamagedArchiveError, get_damage_report_path
from fleetgrad.storage.cancellation import QueryCancelledError
from tests.server.harness import await_condition
from tests.storage.logs import create_coordinator

TIMEOUT_SECONDS = 60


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


@pytest.fixture
def large_path(tmp_path, monkeypatch):
    """An archive that counts as large, with a wrong row that only a complete verification finds."""
    coordinator = create_coordinator(path := tmp_path / "archive.sqlite")
    coordinator.archive.connection.execute("UPDATE agents SET labels_json = '{ }' WHERE agent_index = 1")
    monkeypatch.setattr(verification, "_LARGE_ARCHIVE_BYTES", 0)
    return path


def test_scheduled_verification_of_a_large_archive_runs_outside_the_archiver(large_path, monkeypatch):
    monkeypatch.setattr(verification, "find_any_mismatch", Mock(side_effect=AssertionError))
    with pytest.raises(DamagedArchiveError, match="table=agents"):
        asyncio.run(archiver_main._verify_periodically(large_path, 0.0, threading.Event()))


def test_verification_continues_in_the_archiver_if_its_child_fails(large_path, monkeypatch):
    monkeypatch.setattr(verification, "ProcessPool", Mock(side_effect=ProcessPoolError("no memory")))
    with pytest.raises(DamagedArchiveError, match="table=agents"):
        verification.verify_archive_in_background(large_path, threading.Event())


def block_verification(path):
    path.with_name("started").touch()
    threading.Event().wait()


def test_child_has_a_low_priority_and_ends_on_request(large_path, monkeypatch):
    async def run_test():
        task = asyncio.create_task(
            asyncio.to_thread(verification.verify_archive_in_background, large_path, blocks_copy)
        )
        try:
            await await_condition(large_path.with_name("started").exists)
            [child] = set(psutil.Process().children()) - other_children
            assert child.nice() == min(os.nice(0) + 10, 19)
        finally:
            blocks_copy.set()
        with pytest.raises(QueryCancelledError):
            await task
        assert not child.is_running()

    blocks_copy, other_children = threading.Event(), set(psutil.Process().children())
    monkeypatch.setattr(verification, "verify_archive", block_verification)
    asyncio.run(run_test())


@pytest.mark.parametrize("event", ["damage report", "stopped child"])
def test_unfinished_child_does_not_delay_the_detection_of_damage(large_path, monkeypatch, event):
    """scrub-child-1. The archiver's own verification, or that of the next child, finds the wrong row."""

    async def run_test():
        task = asyncio.create_task(archiver_main._verify_periodically(large_path, 0.0, blocks_copy))
        try:
            await await_condition(large_path.with_name("started").exists)
            [child] = set(psutil.Process().children()) - other_children
            monkeypatch.setattr(verification, "verify_archive", archiver_main.verify_archive)
            if event == "damage report":
                get_damage_report_path(large_path).touch()
            else:
                child.suspend()
            with pytest.raises(DamagedArchiveError, match="table=agents"):
                await asyncio.wait_for(task, TIMEOUT_SECONDS)
            assert not child.is_running()
        finally:
            blocks_copy.set()

    blocks_copy, other_children = threading.Event(), set(psutil.Process().children())
    monkeypatch.setattr(verification, "verify_archive", block_verification)
    monkeypatch.setattr(archiver_main, "_LARGE_ARCHIVE_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(verification, "_lower_priority", None)  # a busy machine would starve the child
    asyncio.run(run_test())
