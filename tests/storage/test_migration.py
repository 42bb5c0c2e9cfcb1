"""A migration is one transaction: after an interruption the archive is whole, in either format."""

import contextlib
import os
import resource
import shutil
import signal
import sqlite3

import pytest

from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.decision_store import DecisionStore
from tests.coordinator.harness import Coordinator
from tests.storage.logs import commit_round, convert_to_format_3

ROUND_COUNT = 40
KEYS = [(agent, sequence) for agent in range(1, 1_500_000, 500_000) for sequence in range(1, ROUND_COUNT + 1)]


def dump_tables(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return sorted(connection.iterdump())


@pytest.fixture
def paths(tmp_path, short_partitions):
    """An archive of format 3, and one that applied the same entries in the current format."""
    coordinator = Coordinator(path=(new_path := tmp_path / "new.sqlite"))
    for sequence in range(1, ROUND_COUNT + 1):
        commit_round(coordinator, [key for key in KEYS if key[1] == sequence])
        if sequence % 15 == 0:
            coordinator.commit(create_rollback(coordinator.archive, 3, ""))
    coordinator.archive.close()
    convert_to_format_3(old_path := shutil.copyfile(new_path, tmp_path / "old.sqlite"))
    return old_path, new_path


def migrate_in_child_process(path, prepare):
    if not (pid := os.fork()):
        try:
            prepare()
            Archive(path).close()
            os._exit(0)
        finally:
            os._exit(1)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def assert_migration_can_be_repeated(old_path, new_path):
    with contextlib.closing(Archive(old_path, read_only=True)) as archive:
        assert archive.find_decided_keys([*KEYS, (1, 99)]) == set(KEYS)
        assert archive.find_rollback_version() == 32
    verify_archive(old_path)
    Archive(old_path).close()
    assert dump_tables(old_path) == dump_tables(new_path)


@pytest.mark.parametrize("killed_round", [0, 20, ROUND_COUNT - 1])
def test_killed_migration_changes_nothing(paths, monkeypatch, killed_round):
    add_round, tables = DecisionStore.add_round, dump_tables(paths[0])

    def add_round_and_die(store, entry, *arguments):
        store._database.connection.execute("PRAGMA cache_size = 1")  # uncommitted pages reach the disk
        add_round(store, entry, *arguments)
        if entry.body.round_index == killed_round:
            os.kill(os.getpid(), signal.SIGKILL)

    exit_code = migrate_in_child_process(
        paths[0], lambda: monkeypatch.setattr(DecisionStore, "add_round", add_round_and_die)
    )
    assert (exit_code, dump_tables(paths[0])) == (-signal.SIGKILL, tables)
    assert_migration_can_be_repeated(*paths)


@pytest.mark.parametrize(("max_file_bytes", "expected_exit_code"), [(5000, 1), (40_000, 1), (120_000, 0)])
def test_migration_on_a_full_disk_loses_nothing(paths, max_file_bytes, expected_exit_code):
    """The largest limit lets the migration commit to the write-ahead log, but fails its checkpoint."""
    assert paths[0].stat().st_size > max_file_bytes
    limits = resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes)
    assert migrate_in_child_process(paths[0], lambda: resource.setrlimit(*limits)) == expected_exit_code
    assert_migration_can_be_repeated(*paths)
