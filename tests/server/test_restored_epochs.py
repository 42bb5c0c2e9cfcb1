"""A restore of a backup whose cluster has been restored before."""

import os
import shutil
import time

import pytest

from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.rollout import find_share
from fleetgrad.errors import InputError
from tests.server import test_chained_restores
from tests.server.test_chained_restores import (
    create_backup,
    create_copy_options,
    delete_copies,
    move_cluster,
    restore_in_place,
)
from tests.server.test_receipts import create_rotation, downgrade_receipts

cluster = test_chained_restores.cluster

HOSPITAL_LABELS = {"vendor": "acme", "region": "north", "type": "hospital"}
CHANGES = {
    "the revocation of 'a'": ("agents", "revoke", "a"),
    "the key of 'a'": ("agents", "rotate-key", "a", "--public-key", "17" * 32),
    "the quarantine of 'a'": ("agents", "quarantine", "a"),
    "the exclusion of site=north": ("rollout", "set", 0, "--label", "site=north"),
    "the rollback to version=0": ("training", "rollback", 0),
}


@pytest.fixture
def advance_clock(monkeypatch):
    """The harness adds a minute for each restore, so later commands must advance further."""

    def advance(seconds):
        get_time = time.time
        monkeypatch.setattr(time, "time", lambda: get_time() + seconds)

    return advance


def set_rollout(cluster, fraction, operator=0, **labels):
    options = [text for key, value in labels.items() for text in ("--label", f"{key}={value}")]
    cluster.run_command("rollout", "set", fraction, *options, operator=operator)


def enrol_hospital(cluster):
    path = cluster.root / "hospital.csv"
    path.write_text(f"name,public_key,vendor,region,type\nhospital-1,{'18' * 32},acme,north,hospital")
    cluster.run_command("agents", "enrol", path)


def set_site(cluster, site):
    (path := cluster.root / "labels.csv").write_text(f"name,site\na,{site}")
    cluster.run_command("agents", "enrol", path)


def list_fractions(cluster):
    entries = [entry for entry in cluster.archive.iterate_admin_entries() if isinstance(entry.body, Rollout)]
    return [(entry.unix_time, entry.body.fraction) for entry in reversed(entries)]


def fail_back(cluster, original_directory, original_archive):
    shutil.rmtree(cluster.root / "cluster")
    os.renames(original_directory.parent, cluster.root / "cluster")
    cluster._open_cluster(cluster.root / "original")
    assert cluster.archive.head_hash == original_archive.head_hash


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize("creates_copy", [False, True])
def test_second_restore_keeps_an_exclusion_that_no_command_ended(cluster, creates_copy, is_old_format):
    enrol_hospital(cluster)
    set_rollout(cluster, 0, vendor="acme")
    backup_directory = cluster.create_backup()
    set_rollout(cluster, 0, operator=1, **HOSPITAL_LABELS)
    cluster.restore_backup(backup_directory, operators=[0])
    set_rollout(cluster, 1, vendor="acme", region="north")
    if creates_copy:
        set_rollout(cluster, 1, type="hospital")
        set_rollout(cluster, 0, type="hospital")
        set_rollout(cluster, 0, vendor="acme", region="north")
        set_rollout(cluster, 1, type="hospital")
    if is_old_format:
        downgrade_receipts(cluster)
    cluster.restore_backup(backup_directory)
    set_rollout(cluster, 1, vendor="acme", region="north")
    assert find_share(cluster.archive.state.rollout, HOSPITAL_LABELS).fraction == 0


@pytest.mark.parametrize("is_old_format", [False, True])
def test_second_restore_keeps_the_end_of_an_exclusion(cluster, is_old_format):
    enrol_hospital(cluster)
    set_rollout(cluster, 0, vendor="acme")
    set_rollout(cluster, 0, **HOSPITAL_LABELS)
    cluster.restore_backup(backup_directory := cluster.create_backup())
    set_rollout(cluster, 1, **HOSPITAL_LABELS)
    if is_old_format:
        downgrade_receipts(cluster)
    cluster.restore_backup(backup_directory)
    assert cluster.read_state()[1] == [str({"vendor": "acme"})]


@pytest.mark.parametrize("evidence", ["directory", "copies", "version"])
def test_second_restore_repeats_the_stop_of_the_first(cluster, advance_clock, evidence):
    set_rollout(cluster, 0.5)
    backup_directory = create_backup(cluster)
    advance_clock(86_400)
    first_directory = cluster.restore_backup(backup_directory)["directory"]
    advance_clock(86_400)
    if evidence == "version":  # a restore by release 0.6.0 has no receipt
        set_rollout(cluster, 0.5)
    if evidence != "copies":
        delete_copies(cluster)
    expected_fractions = list_fractions(cluster)
    advance_clock(86_400)
    cluster.restore_backup(backup_directory, *["--receipts", first_directory] * (evidence == "directory"))
    assert list_fractions(cluster)[:-1] == [(pytest.approx(t, abs=0.01), f) for t, f in expected_fractions]


def test_values_that_a_complete_restore_sets_back_are_repeated(cluster):
    backup_directory, first_key = create_backup(cluster), cluster.read_state()[0]["a"].public_key
    cluster.run_command("agents", "quarantine", "a")
    set_site(cluster, "east")
    cluster.run_command(*create_rotation())
    cluster.restore_backup(backup_directory)
    cluster.run_command("agents", "release", "a")
    set_site(cluster, "north")
    cluster.run_command("agents", "rotate-key", "a", "--public-key", first_key, "--reuse-keys")
    expected_state = cluster.read_state()
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("description", [None, "the label 'site' of 'a'", "the quarantine of 'a'"])
def test_restore_of_an_older_backup_does_not_set_back_a_newer_one(cluster, description):
    older_directory = cluster.create_backup("older")
    cluster.run_command(*create_rotation(), operator=1)
    cluster.run_command("agents", "quarantine", "a", operator=1)
    (path := cluster.root / "owner.csv").write_text("name,site\na,east")
    if description and "label" in description:
        cluster.run_command("agents", "enrol", path, operator=1)
    expected_device, newer_directory = cluster.read_state()[0]["a"], cluster.create_backup("newer")
    cluster.restore_backup(older_directory, operators=[0])
    path.write_text("name,owner\na,city")
    cluster.run_command("agents", "enrol", path)
    if description:
        cluster.run_command("agents", "release", "--label", "site=north")
        with pytest.raises(InputError, match=description):
            cluster.restore_backup(newer_directory)
    cluster.restore_backup(newer_directory, *["--skip-failed-receipts"] * bool(description))
    device = cluster.read_state()[0]["a"]
    assert (device.public_key, device.is_quarantined) == (expected_device.public_key, True)
    assert device.labels == expected_device.labels | {"owner": "city"}


@pytest.mark.parametrize("description", CHANGES)
@pytest.mark.parametrize("evidence", ["backup", "receipt", "directory"])
def test_changes_of_an_abandoned_restore_are_named_and_not_applied(
    cluster, advance_clock, description, evidence
):
    backup_directory, archive = create_backup(cluster), cluster.archive
    original_directory = move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    cluster.run_command(*CHANGES[description])
    advance_clock(3600)
    fail_back(cluster, original_directory, archive)
    if evidence == "backup":
        cluster.commit_version()
        backup_directory = create_backup(cluster, "later")
    elif evidence == "receipt":
        cluster.run_command(*create_rotation())
    if evidence != "directory":
        shutil.rmtree(cluster.root / "cluster")
    expected_state = cluster.read_state()
    with pytest.raises(InputError, match=description):
        cluster.restore_backup(backup_directory, operators=[])
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[])
    assert cluster.read_state() == expected_state and report["source_version"] == report["backup_version"]
    cluster.restore_backup(cluster.create_backup("next"), "--receipts", report["directory"], operators=[])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("passes_original", [False, True])
def test_skipped_revocation_of_a_test_at_the_same_path_stays_skipped(cluster, advance_clock, passes_original):
    backup_directory, archive = create_backup(cluster), cluster.archive
    original_directory = move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    cluster.run_command("agents", "revoke", "a")
    fail_back(cluster, original_directory, archive)
    advance_clock(3600)
    cluster.run_command(*create_rotation())
    moved_directory = move_cluster(cluster)
    options = ["--receipts", moved_directory] * passes_original
    restore_in_place(cluster, backup_directory, *options, "--skip-failed-receipts")
    cluster.restore_backup(create_backup(cluster, "next"), operators=[])
    assert not cluster.read_state()[0]["a"].is_revoked


def test_abandoned_restore_without_a_lost_change_leaves_no_trace(cluster, advance_clock):
    backup_directory, archive = create_backup(cluster), cluster.archive
    original_directory = move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    commands = list(CHANGES.values())[::-1]
    for command in [*commands, ("rollout", "set", 1)]:
        cluster.run_command(*command)
    advance_clock(3600)
    fail_back(cluster, original_directory, archive)
    for command in [*commands[:-1], create_rotation(), commands[-1]]:
        cluster.run_command(*command)
    expected = cluster.read_state(), list_fractions(cluster)
    cluster.restore_backup(backup_directory, operators=[])
    assert (cluster.read_state(), list_fractions(cluster)[:-1]) == expected


@pytest.mark.parametrize("change", ["share", "quarantine"])
def test_superseded_change_of_an_abandoned_restore_does_not_fail_a_later_backup(
    cluster, advance_clock, change
):
    abandoned_command, *original_commands = {
        "share": [("rollout", "set", fraction, "--label", "site=north") for fraction in (0.5, 0)],
        "quarantine": [("agents", action, "a") for action in ("quarantine", "quarantine", "release")],
    }[change]
    set_rollout(cluster, 1)
    backup_directory, archive = create_backup(cluster), cluster.archive
    original_directory = move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    cluster.run_command(*abandoned_command)
    advance_clock(3600)
    fail_back(cluster, original_directory, archive)
    for command in original_commands:
        cluster.run_command(*command)
    cluster.commit_version()
    expected_state = cluster.read_state()
    for restore_index in range(3):
        backup_directory = create_backup(cluster, f"backup-{restore_index}")
        shutil.rmtree(cluster.root / "cluster")
        assert restore_in_place(cluster, backup_directory)["skipped_receipts"] == []
        assert cluster.read_state() == expected_state


def test_replica_clock_that_is_ahead_does_not_make_a_restore_abandoned(cluster, advance_clock):
    advance_clock(3600)
    cluster.commit_version()
    backup_directory = create_backup(cluster)
    cluster.run_command(*create_rotation())
    advance_clock(-3600)
    cluster.restore_backup(backup_directory)
    cluster.run_command("agents", "revoke", "a")
    assert cluster.restore_backup(backup_directory)["reapplied_revocation_count"] == 1


@pytest.mark.parametrize("description", CHANGES)
def test_omitted_restored_cluster_at_another_path_fails_the_restore(cluster, description):
    backup_directory = create_backup(cluster)
    cluster.restore_backup(backup_directory)
    cluster.operators.append(cluster.root / "restored-1" / "administrator")
    cluster.run_command(*CHANGES[description], operator=2)
    expected_state = cluster.read_state()
    with pytest.raises(InputError, match=description):
        cluster.restore_backup(backup_directory, operators=[])
    cluster.restore_backup(backup_directory, operators=[2])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("restore_count", [1, 2])
def test_changes_under_a_replaced_server_key_survive_the_loss_of_their_directory(cluster, restore_count):
    first_directory = backup_directory = create_backup(cluster)
    for index in range(restore_count):
        move_cluster(cluster, f"moved-{index}")
        restore_in_place(cluster, backup_directory, "--replace-server-key")
        backup_directory = create_backup(cluster, f"backup-{index}")
    cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "cluster")
    with pytest.raises(InputError, match="the revocation of 'a'"):
        restore_in_place(cluster, first_directory)
    restore_in_place(cluster, first_directory, "--replace-server-key", *create_copy_options(cluster))
    assert cluster.read_state()[0]["a"].is_revoked
    assert cluster.restore_backup(create_backup(cluster, "last"), operators=[])["skipped_receipts"] == []
