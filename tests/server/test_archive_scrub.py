"""The archiver finds a damaged entry that no request reads, and reacts to a reader's report without that."""

import asyncio
import contextlib
import math
import shutil
import sqlite3
import threading

import pytest

from fleetgrad.server.archiver import __main__ as archiver_main
from fleetgrad.server.archiver import verification
from fleetgrad.server.archiver.verification import scrub_entries
from fleetgrad.storage.archive import DamagedArchiveError
from fleetgrad.storage.archive_database import get_damage_report_path
from tests.storage.logs import PARTITION_ROUND_COUNT, shorten_partitions
from tests.storage.pruned_log import PrunedLog


@pytest.fixture
def log(tmp_path, monkeypatch):
    shorten_partitions(monkeypatch)
    pruned_log = PrunedLog(tmp_path)
    pruned_log.commit_rounds(6 * PARTITION_ROUND_COUNT + 3)
    return pruned_log


def damage_entry(path, index):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        [(data,)] = connection.execute("SELECT data FROM entries WHERE entry_index = ?", (index,))
        row = data[:-1] + bytes([data[-1] ^ 1]), index
        connection.execute("UPDATE entries SET data = ? WHERE entry_index = ?", row)


def count_scrub_steps(path):
    step_count, index = 1, 0
    while index := scrub_entries(path, index):
        step_count += 1
    return step_count


@pytest.mark.parametrize("is_pruned", [False, True])
@pytest.mark.parametrize("limit_name", ["_SCRUB_STEP_BYTES", "_SCRUB_STEP_ENTRY_COUNT"])
def test_one_cycle_of_bounded_steps_finds_every_damaged_entry(log, monkeypatch, limit_name, is_pruned):
    monkeypatch.setattr(verification, limit_name, 1)
    assert not is_pruned or log.prune_archive()
    indexes = range(log.archive.first_index, log.archive.head_index + 1)
    assert count_scrub_steps(log.path) == math.ceil(len(indexes) / verification._SCRUB_BATCH_ENTRY_COUNT) > 1
    log.archive.close()
    for index in indexes:
        damage_entry(path := shutil.copyfile(log.path, log.directory / f"copy-{index}.sqlite"), index)
        with pytest.raises(DamagedArchiveError, match="hash chain is broken"):
            count_scrub_steps(path)


def test_step_continues_after_its_entries_are_pruned(log):
    assert log.prune_archive()
    assert scrub_entries(log.path, log.archive.first_index - 1) == 0


@pytest.mark.parametrize("trigger", ["scrub", "report"])
def test_each_trigger_alone_starts_the_verification(log, monkeypatch, trigger):
    monkeypatch.setattr(archiver_main, "_SCRUB_INTERVAL_SECONDS", 0.0 if trigger == "scrub" else math.inf)
    damage_entry(log.path, 3)
    if trigger == "report":
        get_damage_report_path(log.path).touch()
    verification_loop = archiver_main._verify_periodically(log.path, math.inf, threading.Event())
    with pytest.raises(DamagedArchiveError, match="hash chain is broken"):
        asyncio.run(asyncio.wait_for(verification_loop, 60))
