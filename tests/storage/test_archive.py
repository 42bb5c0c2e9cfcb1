import sqlite3

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import ChainError, FormatUpgrade, OperatorPause, decode_entry, encode_entry
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.state import create_entry
from fleetgrad.errors import InputError
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY, ArchiveFormatError, check_archive_format
from tests.coordinator.harness import Coordinator, create_restore


@pytest.mark.parametrize("restore_version", [2**42, 2**42 + 5])
def test_every_version_is_readable_after_rollback_restore_and_reopening(tmp_path, restore_version):
    coordinator = Coordinator(path=tmp_path / "archive.sqlite")
    coordinator.commit_versions(47)
    coordinator.commit(create_rollback(coordinator.archive, 5, ""))
    coordinator.commit_versions(7)
    coordinator.commit(create_restore(coordinator.archive, restore_version))
    coordinator.commit_versions(40)
    steps = [entry.step for entry in coordinator.archive.iterate_entries(1, 1000) if entry.step]
    assert len(steps) == 96
    for step in steps:
        reader = Archive(tmp_path / "archive.sqlite", read_only=True)
        assert reader.get_coefficients(step.version).digest == step.policy_digest
        reader.close()
    with pytest.raises(InputError, match="version=100 does not exist"):
        coordinator.archive.get_coefficients(100)


def test_reader_sees_new_entries_after_refresh(tmp_path):
    coordinator = Coordinator(path=tmp_path / "archive.sqlite")
    reader = Archive(tmp_path / "archive.sqlite", read_only=True)
    coordinator.commit_versions(2)
    assert reader.state.version == 0
    assert reader.refresh_state()
    assert reader.state == coordinator.state
    assert not reader.refresh_state()


def test_altered_entry_breaks_the_chain_and_nothing_is_applied():
    coordinator = Coordinator()
    coordinator.commit_versions(3)
    entries = coordinator.archive.read_entries(1, 100)
    altered = encode_entry(replace(decode_entry(entries[2]), unix_time=1.0))
    replica = Archive(IN_MEMORY)
    with pytest.raises(ChainError, match="index=4"):
        replica.append_entries([*entries[:2], altered, *entries[3:]])
    assert (replica.head_index, replica.read_entries(1, 100)) == (0, [])
    replica.append_entries(entries)
    assert replica.state == coordinator.state


def test_entry_built_on_an_old_head_is_rejected():
    coordinator = Coordinator()
    entry = create_entry(coordinator.state, OperatorPause("late"), 0.0)
    coordinator.commit_versions(1)
    with pytest.raises(ChainError, match="breaks the chain"):
        coordinator.archive.append_entries([entry])


def test_second_decision_of_a_key_is_rejected():
    coordinator = Coordinator()
    coordinator.clients[0].submit(coordinator.clients[0].create_submission())
    manifest = coordinator.close_round().manifest
    body = replace(compute_round(coordinator.archive, coordinator.learner, []).body, manifest=manifest)
    with pytest.raises(ChainError, match="second time"):
        coordinator.commit(body)


def test_step_with_a_wrong_digest_is_rejected():
    coordinator = Coordinator()
    coordinator.commit_versions(2)
    body = create_rollback(coordinator.archive, 1, "")
    with pytest.raises(ChainError, match="policy_digest"):
        coordinator.commit(replace(body, step=replace(body.step, policy_digest=bytes(16))))
    assert not coordinator.archive.has_version(3)


def test_newer_formats_are_refused(tmp_path):
    connection = sqlite3.connect(tmp_path / "archive.sqlite")
    connection.execute("PRAGMA user_version = 99")
    connection.close()
    with pytest.raises(ArchiveFormatError, match="format 99"):
        Archive(tmp_path / "archive.sqlite")
    with pytest.raises(ChainError, match="format version 0x02"):
        decode_entry(b"\x02")


def test_archive_has_format_5_exactly_from_log_format_3(tmp_path):
    """t-restore-4. Release 0.8.0 starts on format 4, and refuses a later one whose two copies agree."""
    genesis = replace(
        Coordinator(0, tmp_path / "source.sqlite").archive.entries.read_entry(1).body, log_format=2
    )
    archive = Archive(path := tmp_path / "archive.sqlite")

    def read_format_versions():
        connection = Archive(path, read_only=True).connection
        return connection.execute("SELECT * FROM pragma_user_version, pragma_application_id").fetchall()

    archive.append_entries([create_entry(None, genesis, 0.0)])
    upgrade = create_entry(archive.state, FormatUpgrade(3), 0.0)
    with pytest.raises(ChainError), archive.write_transaction():
        archive._append_entry(upgrade)
        archive.entries.save_state()
        raise ChainError("the transaction is rolled back")
    assert read_format_versions() == [(4, 4)]
    archive.append_entries([upgrade])
    assert read_format_versions() == [(5, 5)]
    assert Archive(path, read_only=True).has_indexes and Archive(path).head_index == 2


def test_replica_refuses_to_start_on_an_archive_of_a_later_release(tmp_path):
    path = tmp_path / "archive.sqlite"
    check_archive_format(path)
    archive = Archive(path)
    assert archive.connection.execute("PRAGMA user_version").fetchone()[0] > 2  # what release 0.5.0 opens
    check_archive_format(path)
    archive.connection.execute("PRAGMA user_version = 99")
    with pytest.raises(ArchiveFormatError, match="install the later release"):
        check_archive_format(path)
