"""A restore names the copies that may be of another cluster, and a skipped receipt stays skipped."""

import re
import shutil

import pytest

from fleetgrad.deployment import restore
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.errors import InputError
from tests.server import test_restored_epochs
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_chained_restores import (
    create_backup,
    create_copy_options,
    move_cluster,
    restore_in_place,
    run_discarded_cluster,
)
from tests.server.test_receipts import create_rotation
from tests.server.test_restored_epochs import CHANGES, list_fractions, set_rollout

cluster, advance_clock = test_restored_epochs.cluster, test_restored_epochs.advance_clock


def check_change_is_named_and_skipped(cluster, backup_directory, description, expected_state, *options):
    with pytest.raises(InputError, match=description):
        restore_in_place(cluster, backup_directory, *options)
    report = restore_in_place(cluster, backup_directory, *options, "--skip-failed-receipts")
    assert cluster.read_state() == expected_state and report["source_version"] == report["backup_version"]


@pytest.mark.parametrize("description", CHANGES)
@pytest.mark.parametrize("passes_copies", [False, True])
def test_skipped_change_does_not_return_with_the_same_backup(cluster, description, passes_copies):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, [], [CHANGES[description]])
    check_change_is_named_and_skipped(cluster, backup_directory, description, expected_state)
    options = ["--receipts", move_cluster(cluster, "second"), *create_copy_options(cluster) * passes_copies]
    pattern = f"an earlier restore skipped it: {description}"
    check_change_is_named_and_skipped(cluster, backup_directory, pattern, expected_state, *options)


@pytest.mark.parametrize("options", [[], ["--replace-server-key"]])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_skipped_revocation_does_not_return_with_a_later_backup(cluster, options, is_deleted):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    original_directory = move_cluster(cluster)
    options = ["--receipts", original_directory, *options]
    run_discarded_cluster(cluster, backup_directory, options, [("agents", "revoke", "a")])
    restore_in_place(cluster, backup_directory, *options, "--skip-failed-receipts")
    for index in range(2):
        backup_directory = create_backup(cluster, f"backup-{index}")
        if is_deleted:
            shutil.rmtree(cluster.root / "cluster")
        directory = cluster.root / "cluster" if is_deleted else None
        cluster.restore_backup(backup_directory, operators=[], directory=directory)
        assert cluster.read_state() == expected_state


@pytest.mark.parametrize("description", CHANGES)
def test_change_of_a_deleted_clone_is_named_and_not_applied(cluster, description):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "clone"))
    cluster.run_command(*CHANGES[description], operator=2)
    shutil.rmtree(cluster.operators[2])
    with pytest.raises(InputError, match=description):
        cluster.restore_backup(backup_directory, operators=[])
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[])
    assert cluster.read_state() == expected_state and report["source_version"] == report["backup_version"]


@pytest.mark.parametrize("description", CHANGES)
def test_change_of_a_deleted_restored_cluster_at_the_source_path_is_named(cluster, description):
    """Its restore is later than the backup, so no time shows whether it was a test or was abandoned."""
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, [], [CHANGES[description]])
    check_change_is_named_and_skipped(cluster, backup_directory, description, expected_state)


def test_pilot_of_an_omitted_restored_cluster_fails_the_restore(cluster, advance_clock):
    backup_directory = create_backup(cluster)
    cluster.operators.append(f"{cluster.restore_backup(backup_directory)['directory']}/administrator")
    advance_clock(3600)
    set_rollout(cluster, 0.5, operator=2)
    advance_clock(86_400)
    with pytest.raises(InputError, match="the rollout change"):
        cluster.restore_backup(backup_directory, operators=[])
    cluster.restore_backup(backup_directory, operators=[2])
    assert list_fractions(cluster)[-2][1] == 0.5


def test_omitted_end_of_an_exclusion_fails_the_restore(cluster):
    set_rollout(cluster, 0, site="north")
    backup_directory = create_backup(cluster)
    cluster.operators.append(f"{cluster.restore_backup(backup_directory)['directory']}/administrator")
    set_rollout(cluster, 1, operator=2, site="north")
    with pytest.raises(InputError, match="the end of the exclusion of site=north"):
        cluster.restore_backup(backup_directory, operators=[])


def test_replaced_server_key_does_not_silently_return(cluster):
    backup_directory = create_backup(cluster)
    cluster.restore_backup(backup_directory, "--replace-server-key")
    with pytest.raises(InputError, match="the replacement of the server key"):
        cluster.restore_backup(backup_directory)
    assert cluster.restore_backup(backup_directory, "--replace-server-key")["skipped_receipts"] == []


def test_interrupted_restore_leaves_no_cluster_without_its_receipts(cluster, monkeypatch):
    def interrupt_write(*arguments):
        raise KeyboardInterrupt

    monkeypatch.setattr(restore, "save_receipts", interrupt_write)
    with pytest.raises(KeyboardInterrupt):
        restore.restore_backup(create_backup(cluster), cluster.root / "trial", plan_addresses())
    assert not (cluster.root / "trial").exists()


def test_unrelated_cluster_at_the_source_path_does_not_fail_the_restore(cluster, monkeypatch):
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    moved_directory = move_cluster(cluster)
    other_cluster = ArchiveCluster(cluster.root / "other", monkeypatch)
    other_cluster.operators[0] = shutil.copytree(other_cluster.operators[0], cluster.operators[0])
    other_cluster.run_command("agents", "enrol", other_cluster.write_devices({"c": "north"}))
    report = cluster.restore_backup(backup_directory, "--receipts", moved_directory, operators=[])
    assert report["reapplied_revocation_count"] == 1


@pytest.mark.parametrize(
    ("is_renamed", "test_options"), [(False, []), (True, []), (False, ["--replace-server-key"])]
)
def test_skipped_copy_is_not_applied_by_another_account(cluster, monkeypatch, is_renamed, test_options):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, test_options, [("agents", "revoke", "a")])
    run_discarded_cluster(cluster, backup_directory, [*test_options, "--skip-failed-receipts"], [])
    options = create_copy_options(cluster)
    if is_renamed:
        options[1] = options[1].rename(cluster.root / "saved-copies")
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.root / "other-state"))
    pattern = "an earlier restore skipped it: the revocation of 'a'"
    check_change_is_named_and_skipped(
        cluster, backup_directory, pattern, expected_state, *options, *test_options
    )


@pytest.mark.parametrize("is_deleted", [False, True])
def test_revocation_that_a_trial_skipped_does_not_return_with_its_backup(cluster, is_deleted):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, [], [("agents", "revoke", "a")])
    restore_in_place(cluster, backup_directory, "--skip-failed-receipts", "--allow-running-original")
    trial_backup_directory = create_backup(cluster, "trial-backup")
    if is_deleted:
        shutil.rmtree(cluster.root / "cluster")
    cluster.restore_backup(trial_backup_directory, operators=[])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("is_deleted", [False, True])
def test_stop_and_skips_of_a_trial_do_not_apply_to_the_backup_of_the_original(cluster, is_deleted):
    backup_directory = create_backup(cluster)
    original_directory = move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, [], [("agents", "revoke", "a")])
    options = ["--receipts", original_directory, *create_copy_options(cluster)]
    cluster.restore_backup(backup_directory, *options, "--allow-running-original", operators=[])
    expected_state, expected_head_index = cluster.read_state(), cluster.archive.head_index
    restore_in_place(cluster, backup_directory, "--skip-failed-receipts", "--allow-running-original")
    if is_deleted:
        shutil.rmtree(cluster.root / "cluster")
    cluster.restore_backup(backup_directory, *options, operators=[])
    assert expected_state[0]["a"].is_revoked
    assert (cluster.read_state(), cluster.archive.head_index) == (expected_state, expected_head_index)


def test_receipt_that_no_restore_named_can_be_passed_later(cluster, advance_clock):
    backup_directory = create_backup(cluster)
    move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    advance_clock(600)
    set_rollout(cluster, 0.5)
    shutil.rmtree(cluster.root / "cluster")
    assert restore_in_place(cluster, backup_directory)["skipped_receipts"] == []
    advance_clock(7200)
    with pytest.raises(InputError, match=r"may be from a test or a clone.*the rollout change") as error:
        cluster.restore_backup(backup_directory, operators=[])
    copy_directory = re.search(r"--receipts (\S+)\)", str(error.value))[1]
    cluster.restore_backup(backup_directory, "--receipts", copy_directory, operators=[])
    assert 0.5 in [fraction for _, fraction in list_fractions(cluster)]


def test_change_that_a_skipped_change_superseded_is_also_skipped(cluster):
    backup_directory, expected_state = create_backup(cluster), cluster.read_state()
    move_cluster(cluster)
    run_discarded_cluster(cluster, backup_directory, [], [create_rotation("b"), create_rotation("b")])
    run_discarded_cluster(cluster, backup_directory, ["--skip-failed-receipts"], [])
    options = create_copy_options(cluster)
    check_change_is_named_and_skipped(cluster, backup_directory, "the key of 'b'", expected_state, *options)
