"""A bulk load must give the tables of applying each entry in order."""

import _multiprocessing
import contextlib
import errno
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.coordinator.entries import Device, Enrolment, Revocation
from fleetgrad.coordinator.state import create_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.process_pool import ProcessPool
from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage import agent_bulk_load, agent_store
from fleetgrad.storage.agent_bulk_load import load_agents
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from fleetgrad.storage.repository_download import download_log
from tests.storage.logs import create_coordinator
from tests.storage.pruned_log import PrunedLog

GENESIS = create_coordinator(IN_MEMORY).archive.read_entries(1, 1)
NAMES = [*"abcdefgh", "a'", "a\0b", "é\n", "aa", "bb"]
devices = st.builds(
    Device,
    st.sampled_from(NAMES),
    st.binary(min_size=32, max_size=32),
    st.dictionaries(st.sampled_from("xy"), st.sampled_from(["1", "'\n"])),
)
bodies = st.one_of(
    st.builds(Enrolment, st.lists(devices, max_size=5)),
    st.builds(Revocation, st.lists(st.integers(0, len(NAMES) + 1), max_size=3)),
)


def hash_first_letters(names):
    return np.array([ord(name[0]) for name in names], np.int64)


def read_tables(archive):
    tables = ("agents", "agent_checksums", "revocations")
    rows = [archive.connection.execute(f"SELECT * FROM {table}").fetchall() for table in tables]
    return rows, sorted(archive.connection.execute("SELECT name, sql FROM sqlite_master"))


def create_archives(log_bodies):
    """Return one that applied each entry, and one that awaits `load_agents`."""
    expected, actual = Archive(IN_MEMORY), Archive(IN_MEMORY)
    expected.append_entries(GENESIS)
    for body in log_bodies:
        expected.append_entries([create_entry(expected.state, body, 0.0)])
    actual.defers_agents = True
    actual.append_entries(expected.read_entries(1, expected.head_index))
    return expected, actual


@settings(deadline=None)
@given(st.lists(bodies, max_size=12), st.sampled_from([1, 200, 1 << 20]), st.booleans())
def test_tables_equal_those_of_applying_each_entry(log_bodies, batch_bytes, has_collisions):
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(agent_bulk_load, "_BATCH_BYTES", batch_bytes))
        for module in (agent_bulk_load, agent_store) if has_collisions else ():
            stack.enter_context(mock.patch.object(module, "hash_device_names", hash_first_letters))
        expected, actual = create_archives(log_bodies)
        load_agents(actual)
    assert read_tables(actual) == read_tables(expected)


@pytest.fixture
def parallel_archives(monkeypatch):
    monkeypatch.setattr(agent_bulk_load, "_MIN_PARALLEL_BYTES", 0)
    monkeypatch.setattr(agent_bulk_load, "_BATCH_BYTES", 1)
    monkeypatch.setattr(agent_bulk_load, "count_threads", lambda: 2)
    log_bodies = []
    for page in range(30):
        indexes = range(250 * page, 250 * page + 300)
        log_bodies.append(Enrolment([Device(f"device-{i}", bytes([page]) * 32) for i in indexes]))
        log_bodies.append(Revocation([indexes.start, indexes.stop + 1]))
    return create_archives(log_bodies)


def test_child_processes_give_the_same_tables(parallel_archives):
    expected, actual = parallel_archives
    load_agents(actual)
    assert read_tables(actual) == read_tables(expected)


def test_children_need_no_semaphore_and_no_working_directory(parallel_archives, monkeypatch, tmp_path):
    """t-restore-2. Semaphores are files in /dev/shm."""
    expected, actual = parallel_archives
    (directory := tmp_path / "deleted").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(_multiprocessing, "SemLock", mock.Mock(side_effect=OSError(errno.ENOSPC, "full")))
        patch.chdir(directory)
        directory.rmdir()
        load_agents(actual)
    assert read_tables(actual) == read_tables(expected)


def test_killed_child_process_fails_the_load(parallel_archives, monkeypatch):
    pools, find_masks = [], agent_bulk_load._find_first_enrolments

    def create_pool(*arguments):
        pools.append(ProcessPool(*arguments))
        return pools[0]

    monkeypatch.setattr(agent_bulk_load, "ProcessPool", create_pool)

    def kill_children(agent_ids):
        for child in pools[0].list_processes():
            child.kill()
        return find_masks(agent_ids)

    monkeypatch.setattr(agent_bulk_load, "_find_first_enrolments", kill_children)
    with pytest.raises(FleetgradError, match="child process"):
        load_agents(parallel_archives[1])


def test_download_that_fails_has_the_devices_of_its_prefix_and_a_durable_mode(tmp_path, monkeypatch):
    log = PrunedLog(tmp_path)
    for name in "abc":
        log.coordinator.commit(Enrolment([Device(name, bytes(32))]))
        log.upload_log()
    head, read_object = log.repository.read_head(), log.repository.read_object

    def read_unless_last(sequence):
        if sequence == head.sequence:
            raise DamagedRepositoryError(log.repository.url, head.key, "is missing")
        return read_object(sequence)

    monkeypatch.setattr(log.repository, "read_object", read_unless_last)
    with contextlib.closing(Archive(path := log.directory / "download.sqlite")) as archive:
        with pytest.raises(DamagedRepositoryError):
            download_log(log.repository, archive, head)
        assert archive.count_enrolled_agents() == log.archive.count_enrolled_agents() - 1
        modes = "SELECT * FROM pragma_journal_mode, pragma_synchronous"
        assert archive.connection.execute(modes).fetchall() == [("wal", 2)]
        monkeypatch.setattr(log.repository, "read_object", read_object)
        download_log(log.repository, archive)
        assert read_tables(archive) == read_tables(log.archive)
    verify_archive(path)
