"""A changed value in any table of an archive is detected."""

import contextlib
import shutil
import sqlite3

import pytest

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Device, Enrolment, Revocation
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.state import create_entry
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive, DamagedArchiveError
from fleetgrad.storage.archive_schema import AGENT_CHECKSUM
from fleetgrad.storage.key_pages import KeyTable, decode_page, encode_page
from tests.coordinator.harness import create_restore
from tests.storage.logs import shorten_partitions


@pytest.fixture(scope="module", autouse=True)
def short_partitions():
    with pytest.MonkeyPatch.context() as monkeypatch:
        shorten_partitions(monkeypatch)
        yield


@pytest.fixture(scope="module")
def intact_path(tmp_path_factory, short_partitions):
    path = tmp_path_factory.mktemp("archive") / "archive.sqlite"
    job = JobConfig(coordinator=CoordinatorConfig(max_version_lag=5, target_round_size=20))
    with contextlib.closing(Archive(path)) as archive:
        archive.append_entries([create_genesis_entry(job)])
        rounds = RoundGenerator(archive, seed=0)
        archive.append_entries(rounds.create_enrolments())
        archive.append_entries([rounds.create_round(is_paused=index % 7 == 0) for index in range(80)])
        devices = [Device("building-3", bytes(32), {"site": "north"}), Device("new", bytes(32))]
        for body in (Enrolment(devices), Revocation([4, 30_000]), Enrolment(devices[::-1])):
            archive.append_entries([create_entry(archive.state, body, 0.0)])
    return path


def test_intact_archive_passes_also_after_a_restore(intact_path, tmp_path):
    verify_archive(intact_path)
    path = shutil.copyfile(intact_path, tmp_path / "archive.sqlite")
    with contextlib.closing(Archive(path)) as archive:
        archive.append_entries([create_entry(archive.state, create_restore(archive, 2**42), 0.0)])
    verify_archive(path)


@pytest.mark.parametrize("table", ["decision_pages", "sequence_ranges"])
def test_wrong_page_with_a_matching_checksum_is_detected(intact_path, tmp_path, table):
    path = shutil.copyfile(intact_path, tmp_path / "archive.sqlite")
    with contextlib.closing(Archive(path)) as archive:
        pages = (
            archive.decisions.pages._pages
            if table == "decision_pages"
            else archive.decisions.pages.range_pages
        )
        keys, values = decode_page(pages.read_record(0))
        pages.write_record(0, encode_page(KeyTable(keys + 64, values)))
    with pytest.raises(DamagedArchiveError, match=f"table={table} contradicts the entries"):
        verify_archive(path)


@pytest.mark.parametrize(
    ("statement", "is_complete"),
    [
        ("UPDATE entries SET data = substr(data, 1, 900) WHERE entry_index = 80", False),
        ("UPDATE rounds SET entry_index = 82 WHERE entry_index = 81", False),
        ("UPDATE agents SET is_revoked = 0", False),
        ("UPDATE checkpoints SET data = substr(data, 1, 50) WHERE version = 64", False),
        ("DELETE FROM checkpoints WHERE version = 64", False),
        ("DELETE FROM state", False),
        ("UPDATE decision_pages SET data = substr(data, 1, 50) WHERE id = 0", True),
        ("UPDATE agents SET public_key = zeroblob(32) WHERE agent_index = 9", True),
        ("UPDATE agents SET name = CAST(x'ff' AS TEXT) WHERE agent_index = 9", True),
        ("DELETE FROM decision_pages WHERE id = 0", True),
        ("DELETE FROM sequence_ranges WHERE id = 3", True),
        ("DELETE FROM partitions WHERE id = 2", True),
        ("DELETE FROM admin_entries WHERE id = 2", True),
        ("UPDATE versions SET entry_index = 9 WHERE version = 20", True),
        ("DELETE FROM rounds WHERE round_index = 20", True),
        ("DELETE FROM entries WHERE entry_index = 20", True),
    ],
)
def test_changed_row_is_detected(intact_path, tmp_path, statement, is_complete):
    path = shutil.copyfile(intact_path, tmp_path / "archive.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        assert connection.execute(statement).rowcount > 0
    with pytest.raises(DamagedArchiveError):
        verify_archive(path, is_complete)


@pytest.mark.parametrize(
    "assignment", ["name = 'other'", "public_key = zeroblob(32)", 'labels_json = \'{"site":"south"}\'']
)
def test_changed_device_with_a_matching_checksum_is_detected(intact_path, tmp_path, assignment):
    path = shutil.copyfile(intact_path, tmp_path / "archive.sqlite")
    with contextlib.closing(Archive(path)) as archive:
        archive.connection.executescript(
            f"UPDATE agents SET {assignment} WHERE agent_index = 9; UPDATE agent_checksums SET checksum = "
            f"(SELECT {AGENT_CHECKSUM} FROM agents WHERE agent_index = 9) WHERE agent_index = 9"
        )
    with pytest.raises(DamagedArchiveError, match="table=agents contradicts the entries"):
        verify_archive(path)
