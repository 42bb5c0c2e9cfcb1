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
from fleetgrad.coordinator.rollback import create_restore
from fleetgrad.coordinator.state import create_entry
from fleetgrad.server.archiver.derived_tables import find_any_mismatch
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive, DamagedArchiveError
from fleetgrad.storage.archive_schema import AGENT_CHECKSUM


@pytest.fixture(scope="module")
def intact_path(tmp_path_factory):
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
        archive.append_entries([create_entry(archive.state, create_restore(archive, 1e9), 0.0)])
    verify_archive(path)


class NarrowSum:
    """SQLite's `sum`, with a limit that the fixture's rows reach as ten billion rows reach 2**63."""

    total = 0

    def step(self, value):
        self.total += value
        if self.total >= 2**36:
            raise OverflowError

    def finalize(self):
        return self.total


def test_sums_of_an_intact_archive_do_not_overflow(intact_path):
    with contextlib.closing(Archive(intact_path, read_only=True)) as archive:
        archive.connection.create_aggregate("sum", 1, NarrowSum)
        assert find_any_mismatch(archive) == ""


@pytest.mark.parametrize(
    ("statement", "is_complete"),
    [
        ("UPDATE decisions SET sequence = sequence + 64 WHERE entry_index = 80", False),
        ("UPDATE decisions SET entry_index = 82 WHERE entry_index = 81", False),
        ("UPDATE agents SET is_revoked = 0", False),
        ("UPDATE checkpoints SET data = substr(data, 1, 50) WHERE version = 64", False),
        ("DELETE FROM checkpoints WHERE version = 64", False),
        ("DELETE FROM state", False),
        ("UPDATE decisions SET sequence = sequence + 64 WHERE entry_index = 10", True),
        ("UPDATE agents SET public_key = zeroblob(32) WHERE agent_index = 9", True),
        ("UPDATE agents SET name = CAST(x'ff' AS TEXT) WHERE agent_index = 9", True),
        ("INSERT INTO decisions VALUES (1, 1000, 10)", True),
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
