"""A read returns the right answer or reports damage, whichever value of the archive changes."""

import contextlib
import random
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin import api
from fleetgrad.server.admin.monitoring.returns import sample_versions
from fleetgrad.server.admin.queries.device_queries import count_devices, list_outcomes
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.admin.queries.selection import select_devices
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive, DamagedArchiveError, open_replica_archive
from fleetgrad.storage.archive_database import get_damage_report_path
from tests.coordinator.harness import Coordinator, create_restore
from tests.storage.logs import shorten_partitions

PRIMARY_KEYS = {
    "entries": "entry_index",
    "state": "id",
    "rounds": "round_index",
    "versions": "version",
    "checkpoints": "block_index, version",
    "agents": "agent_index",
    "state_checksums": "id",
    "agent_checksums": "agent_index",
    "revocations": "agent_index",
    "admin_entries": "id",
    "partitions": "id",
    "partition_summary": "id",
    "decision_pages": "id",
    "sequence_ranges": "id",
    "pinned_versions": "id",
}
CHANGES_PER_TABLE = 16


@pytest.fixture(scope="module", autouse=True)
def short_partitions():
    with pytest.MonkeyPatch.context() as monkeypatch:
        shorten_partitions(monkeypatch)
        yield


@pytest.fixture(scope="module")
def intact_path(tmp_path_factory, short_partitions):
    path = tmp_path_factory.mktemp("archive") / "archive.sqlite"
    coordinator = Coordinator(path=path)
    coordinator.commit_versions(17)
    rollback = create_rollback(coordinator.archive, 5, "")
    coordinator.commit(replace(rollback, step=replace(rollback.step, update=b""), omits_update=True))
    coordinator.commit(create_restore(coordinator.archive, 45))
    coordinator.commit_versions(4)
    coordinator.commit(Revocation([2, 3]))
    coordinator.archive.close()
    return path


def list_reads(archive):
    """Return every kind of read, with arguments that exist in `archive` and some that do not."""
    names = [name for (name,) in archive.connection.execute("SELECT name FROM agents")] + ["absent"]
    agents, versions = range(1, len(names) + 1), range(archive.state.version + 2)
    keys = [(agent, sequence) for agent in agents for sequence in range(24)]
    log_queries = [api.ListVersions(None, 100), api.ListAdminEntries(None, 100), api.ReadEntries(1, 100)]
    device_queries = [api.SelectDevices({}, revoked_only, 0, 100) for revoked_only in (False, True)]
    return [
        lambda a: a.state,
        lambda a: list(a.iterate_rounds(0)),
        lambda a: a.find_revoked(agents),
        lambda a: a.find_decided_keys(keys),
        lambda a: [a.find_decision(*key) for key in keys],
        lambda a: [list(a.iterate_used_ranges(agent)) for agent in agents],
        lambda a: [a.find_agent(compute_agent_id(name)) for name in names],
        lambda a: [a.has_version(version) for version in versions],
        lambda a: [a.get_coefficients(version).digest for version in (16, 18, 45, 48)],
        lambda a: answer_log_query(a, api.GetVersion(16)),
        lambda a: list_outcomes(a, names[0], 100),
        Archive.find_rollback_version,
        count_devices,
        sample_versions,
        *(lambda a, query=query: answer_log_query(a, query) for query in log_queries),
        *(lambda a, query=query: select_devices(a, query) for query in device_queries),
    ]


def run_read(path, read):
    try:
        with contextlib.closing(open_replica_archive(path)) as archive:
            return read(archive)
    except (DamagedArchiveError, InputError) as error:
        return error


def flip_bit(value, rng):
    if isinstance(value, int):
        return value ^ 1 << rng.randrange(6)
    data = bytearray(value.encode() if isinstance(value, str) else value)
    data[rng.randrange(len(data))] ^= 1 << rng.randrange(7)
    return data.decode() if isinstance(value, str) else bytes(data)


def damage_row(path, table, change_index, rng):
    """Delete a row, or flip one bit of one of its values. The columns take turns."""
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("PRAGMA ignore_check_constraints = ON")
        key = PRIMARY_KEYS[table]
        key_values = rng.choice(connection.execute(f"SELECT {key} FROM {table}").fetchall())
        condition = f"WHERE ({key}) = ({', '.join(map(str, key_values))})"
        columns = [row[1] for row in connection.execute(f"PRAGMA table_info({table})") if row[1] != "id"]
        column = [*columns, None][change_index % (len(columns) + 1)]
        if column is None:
            connection.execute(f"DELETE FROM {table} {condition}")
            return
        [(value,)] = connection.execute(f"SELECT {column} FROM {table} {condition}")
        connection.execute(f"UPDATE OR REPLACE {table} SET {column} = ? {condition}", (flip_bit(value, rng),))


def test_every_table_is_covered(intact_path):
    with contextlib.closing(sqlite3.connect(intact_path)) as connection:
        tables = connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
    assert {name for (name,) in tables} == {*PRIMARY_KEYS, "snapshot", "pinned_rounds"}


@pytest.mark.parametrize("table", PRIMARY_KEYS)
def test_damaged_row_is_never_served_and_starts_a_verification_that_fails(intact_path, tmp_path, table):
    with contextlib.closing(Archive(intact_path, read_only=True)) as archive:
        reads = list_reads(archive)
        expected_results = [read(archive) for read in reads]
    rng, detected_count = random.Random(table), 0
    for change_index in range(CHANGES_PER_TABLE):
        (directory := tmp_path / str(change_index)).mkdir()
        path = shutil.copyfile(intact_path, directory / "archive.sqlite")
        damage_row(path, table, change_index, rng)
        is_detected = False
        for read_index, (read, expected) in enumerate(zip(reads, expected_results, strict=True)):
            result = run_read(path, read)
            is_detected |= isinstance(result, DamagedArchiveError)
            assert isinstance(result, DamagedArchiveError) or result == expected, (change_index, read_index)
        assert get_damage_report_path(path).exists() == is_detected
        if is_detected:
            detected_count += 1
            with pytest.raises(DamagedArchiveError):
                verify_archive(path)
    assert detected_count >= CHANGES_PER_TABLE // 2


def test_enrolment_does_not_give_a_damaged_row_a_valid_checksum(tmp_path):
    coordinator = Coordinator(path=tmp_path / "archive.sqlite")
    [enrolment] = [e.body for e in coordinator.archive.iterate_entries(2, 2)]
    coordinator.archive.connection.execute("UPDATE agents SET name = 'other' WHERE agent_index = 1")
    with pytest.raises(DamagedArchiveError, match="table=agents"):
        coordinator.commit(enrolment)
