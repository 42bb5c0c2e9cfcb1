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
from tests.server.test_receipts import change_weights, create_rotation, downgrade_receipts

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


def run_abandoned_cluster(cluster, advance_clock, commands, operator=1):
    """Run `commands` on a restored cluster, delete it, and return a later backup of the original."""
    backup_directory, archive = create_backup(cluster), cluster.archive
    original_directory = move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    for command in commands:
        cluster.run_command(*command, operator=operator)
    advance_clock(3600)
    fail_back(cluster, original_directory, archive)
    cluster.commit_version()
    return create_backup(cluster, "later")


@pytest.mark.parametrize("record", ["skipped", "absent"])
def test_abandoned_share_without_its_restore_record_ends_no_exclusion(cluster, advance_clock, record):
    run_abandoned_cluster(cluster, advance_clock, [("rollout", "set", 0.5, "--label", "site=north")])
    set_rollout(cluster, 0, site="north")
    backup_directory, expected_state, options = create_backup(cluster, "last"), cluster.read_state(), []
    if record == "skipped":
        options = ["--receipts", cluster.restore_backup(backup_directory, operators=[1])["directory"]]
    else:
        delete_copies(cluster)
    cluster.restore_backup(backup_directory, *options, operators=[1])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize("description", CHANGES)
def test_abandoned_change_in_an_operator_directory_stays_skipped(
    cluster, advance_clock, description, is_old_format
):
    run_abandoned_cluster(cluster, advance_clock, [CHANGES[description]])
    if is_old_format:
        downgrade_receipts(cluster)
        delete_copies(cluster)
    backup_directory, expected_state = create_backup(cluster, "last"), cluster.read_state()
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts")
    options, next_directory = ("--receipts", report["directory"]), cluster.create_backup("next")
    with pytest.raises(InputError, match=description):
        cluster.restore_backup(backup_directory, *options)
    cluster.restore_backup(next_directory, *options)
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize("description", [text for text in CHANGES if "revocation" not in text])
def test_abandoned_receipts_do_not_hide_a_missed_change(cluster, advance_clock, description, is_old_format):
    first_key = cluster.read_state()[0]["a"].public_key
    rollback_command = ("training", "rollback", change_weights(cluster))
    cluster.commit_version()
    commands = [
        ("rollout", "set", 0.5, "--label", "site=north"),
        ("agents", "quarantine", "a"),
        ("agents", "release", "a"),
        ("agents", "rotate-key", "a", "--public-key", "19" * 32),
        ("agents", "rotate-key", "a", "--public-key", first_key, "--reuse-keys"),
        rollback_command,
    ]
    run_abandoned_cluster(cluster, advance_clock, commands)
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "remote" / "operator"))
    backup_directory = cluster.create_backup("last")
    cluster.run_command(*CHANGES[description], operator=2)
    for path in cluster.operators[2].glob("receipts/*"):  # as on another account
        for copy_path in list(cluster.root.glob(f"state/**/{path.name}")):
            copy_path.unlink()
    if is_old_format:
        downgrade_receipts(cluster)
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0, 1])
    with pytest.raises(InputError, match=f"lacked it: {description}"):
        cluster.restore_backup(
            cluster.create_backup("next"), "--receipts", report["directory"], operators=[0, 1, 2]
        )


@pytest.mark.parametrize("passes_original", [False, True])
@pytest.mark.parametrize("description", [None, *CHANGES])
def test_abandoned_copies_fail_a_restore_only_with_a_lost_change(
    cluster, advance_clock, description, passes_original
):
    command = CHANGES.get(description, ("rollout", "set", 0.5))
    backup_directory = run_abandoned_cluster(cluster, advance_clock, [command], operator=0)
    expected_state, options = cluster.read_state(), ["--receipts", move_cluster(cluster)] * passes_original
    if description:
        with pytest.raises(InputError, match=description):
            restore_in_place(cluster, backup_directory, *options)
        options.append("--skip-failed-receipts")
    restore_in_place(cluster, backup_directory, *options)
    next_directory = create_backup(cluster, "next")
    shutil.rmtree(cluster.root / "cluster")
    restore_in_place(cluster, next_directory)
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("is_abandoned", [False, True])
@pytest.mark.parametrize(
    "description", ["the key of 'a'", "the quarantine of 'a'", "the rollback to version=0"]
)
def test_replaced_change_without_unix_time_is_named_unless_the_restore_had_it(
    cluster, description, is_abandoned
):
    version = change_weights(cluster)
    cluster.commit_version()
    backup_directory = cluster.create_backup()
    cluster.run_command(*CHANGES[description], operator=1)
    downgrade_receipts(cluster)
    # The files are the same if the change follows the restore.
    cluster.restore_backup(backup_directory, operators=[] if is_abandoned else [1])
    cluster.run_command(*create_rotation())
    cluster.run_command("training", "rollback", version)
    for action in ("quarantine", "release"):
        cluster.run_command("agents", action, "a")
    expected_state = cluster.read_state()
    if is_abandoned:
        with pytest.raises(InputError, match=f"has no time.*: {description}"):
            cluster.restore_backup(backup_directory)
    cluster.restore_backup(backup_directory, *["--skip-failed-receipts"] * is_abandoned)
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


def test_replayed_receipt_without_unix_time_hides_no_missed_change(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command(*create_rotation())
    downgrade_receipts(cluster)
    cluster.run_command("agents", "rotate-key", "a", "--public-key", "19" * 32, operator=1)
    delete_copies(cluster)
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    with pytest.raises(InputError, match="lacked it: the key of 'a'"):
        cluster.restore_backup(cluster.create_backup("next"), "--receipts", report["directory"])


@pytest.mark.xfail(strict=True, raises=InputError, reason="abandon-2: a replay changes head_index")
def test_complete_chain_without_unix_times_is_restored(cluster):
    backup_directory = cluster.create_backup()
    for action in ("quarantine", "release"):
        cluster.commit_version()
        cluster.run_command("agents", action, "a")
        cluster.restore_backup(backup_directory)
    downgrade_receipts(cluster)
    delete_copies(cluster)
    expected_state = cluster.read_state()
    cluster.restore_backup(cluster.create_backup("next"))
    assert cluster.read_state() == expected_state


def test_first_attempt_does_not_make_a_kept_receipt_unordered(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "quarantine", "a", operator=1)
    downgrade_receipts(cluster)
    attempt = cluster.restore_backup(backup_directory, operators=[])
    report = cluster.restore_backup(backup_directory, operators=[1])
    cluster.run_command("agents", "release", "a")
    expected_state = cluster.read_state()
    cluster.restore_backup(
        backup_directory, "--receipts", attempt["directory"], "--receipts", report["directory"]
    )
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("evidence", ["directory", "old_format", "copies"])
def test_end_of_an_exclusion_in_an_abandoned_cluster_is_named(cluster, advance_clock, evidence):
    set_rollout(cluster, 0, site="north")
    commands = [("rollout", "set", 1, "--label", "site=north"), ("rollout", "set", 0)]
    backup_directory = run_abandoned_cluster(cluster, advance_clock, commands, int(evidence != "copies"))
    if evidence == "old_format":
        downgrade_receipts(cluster)
        backup_directory = create_backup(cluster, "last")
    with pytest.raises(InputError, match="the end of the exclusion of site=north"):
        cluster.restore_backup(backup_directory, operators=[1])
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[1])
    cluster.restore_backup(cluster.create_backup("next"), "--receipts", report["directory"])
    assert cluster.read_state()[1] == [str({"site": "north"})]


@pytest.mark.parametrize("operator", [0, 1])
@pytest.mark.parametrize("excluding_cluster", ["abandoned", "original"])
def test_end_of_an_exclusion_that_was_set_again_is_not_named(
    cluster, advance_clock, excluding_cluster, operator
):
    set_rollout(cluster, 0, site="north")
    fractions = (1, 0) if excluding_cluster == "abandoned" else (1,)
    commands = [("rollout", "set", fraction, "--label", "site=north") for fraction in fractions]
    run_abandoned_cluster(cluster, advance_clock, commands, operator)
    if excluding_cluster == "original":
        set_rollout(cluster, 0, site="north")
    cluster.restore_backup(create_backup(cluster, "last"))
    assert cluster.read_state()[1] == [str({"site": "north"})]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("description", CHANGES)
def test_skipped_change_is_named_if_its_operator_directory_is_passed_later(cluster, description, is_restored):
    change_weights(cluster)
    backup_directory = cluster.create_backup()
    if is_restored:
        cluster.restore_backup(backup_directory)
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.run_command(*CHANGES[description], operator=2)
    expected_state = cluster.read_state()
    copy_options = [text for path in cluster.root.glob("state/*/*/*/*") for text in ("--receipts", path)]
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    assert report["skipped_receipts"]
    # Without that directory, the skip holds.
    report = cluster.restore_backup(
        cluster.create_backup("next"), "--receipts", report["directory"], operators=[0]
    )
    arguments = cluster.create_backup("third"), "--receipts", report["directory"]
    if is_restored or "revocation" not in description:  # that of the backup's own cluster is applied
        for options in ([], copy_options):
            with pytest.raises(InputError, match=f"a restore that skipped it: {description}"):
                cluster.restore_backup(*arguments, *options, operators=[0, 2])
        report = cluster.restore_backup(*arguments, "--skip-failed-receipts", operators=[0, 2])
        cluster.run_command(*CHANGES[description])
        arguments = cluster.create_backup("last"), "--receipts", report["directory"]
    cluster.restore_backup(*arguments, operators=[0, 2])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("evidence", ["entry", "receipt"])
def test_replayed_release_without_unix_time_hides_no_missed_quarantine(cluster, evidence):
    backup_directory = cluster.create_backup()
    for action in ("quarantine", "release"):
        cluster.run_command("agents", action, "a")
    downgrade_receipts(cluster)
    cluster.run_command("agents", "quarantine", "a", operator=1)
    if evidence == "receipt":  # a successor that has a time, but appends no entry
        set_site(cluster, "north")
    cluster.restore_backup(backup_directory, operators=[0])
    with pytest.raises(InputError, match="lacked it: the quarantine of 'a'"):
        cluster.restore_backup(
            cluster.create_backup("next"), operators=[0, 1] if evidence == "receipt" else [1]
        )


def test_replayed_label_change_hides_no_missed_key_rotation(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command(*create_rotation(), operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    set_site(cluster, "east")
    cluster.restore_backup(backup_directory, operators=[0])
    with pytest.raises(InputError, match="lacked it: the key of 'a'"):
        cluster.restore_backup(cluster.create_backup("next"))


def test_replayed_change_is_superseded_without_the_later_receipt(cluster):
    backup_directory = cluster.create_backup()
    for operator in (0, 1):
        cluster.run_command(*create_rotation(), operator=operator)
    expected_state = cluster.read_state()
    cluster.restore_backup(backup_directory)
    delete_copies(cluster)
    cluster.restore_backup(cluster.create_backup("next"), operators=[0])
    assert cluster.read_state() == expected_state


def test_bundle_after_the_replacing_epoch_does_not_order_a_receipt(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command(*create_rotation(), operator=1)
    downgrade_receipts(cluster)
    for _ in range(2):
        cluster.restore_backup(backup_directory, operators=[0])
    cluster.run_command(*create_rotation())
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts")
    with pytest.raises(InputError, match=r"has no time.*: the key of 'a'"):
        cluster.restore_backup(backup_directory, "--receipts", report["directory"])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="abandon-1: nothing shows that the time is substituted"
)
def test_unread_release_without_unix_time_hides_no_missed_quarantine(cluster):
    backup_directory = cluster.create_backup()
    for action in ("quarantine", "release"):
        cluster.run_command("agents", action, "a")
    downgrade_receipts(cluster)
    cluster.run_command("agents", "quarantine", "a", operator=1)
    set_site(cluster, "north")  # a successor that has a time, but appends no entry
    cluster.restore_backup(backup_directory, operators=[0])
    with pytest.raises(InputError, match="lacked it: the quarantine of 'a'"):
        cluster.restore_backup(cluster.create_backup("next"), operators=[1])


@pytest.mark.parametrize("is_restored_again", [False, True])
@pytest.mark.parametrize(
    "description",
    [
        text
        if "revocation" in text
        else pytest.param(text, marks=pytest.mark.xfail(strict=True, raises=InputError, reason="replay-1"))
        for text in CHANGES
    ],
)
def test_skipped_change_that_was_repeated_after_the_backup_is_not_named(
    cluster, advance_clock, description, is_restored_again
):
    change_weights(cluster)
    backup_directory = cluster.create_backup()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.run_command(*CHANGES[description], operator=2)
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    arguments = cluster.create_backup("next"), "--receipts", report["directory"]
    if is_restored_again:
        cluster.restore_backup(*arguments, operators=[0])
    advance_clock(3600)
    cluster.run_command(*CHANGES[description])
    expected_state = cluster.read_state()
    cluster.restore_backup(*arguments, operators=[0, 2])
    assert cluster.read_state() == expected_state


def test_older_key_of_a_later_cluster_hides_no_missed_key_rotation(cluster):
    backup_directory = cluster.create_backup()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    for operator in (1, 2):
        cluster.run_command(*create_rotation(), operator=operator)
    delete_copies(cluster)
    cluster.restore_backup(backup_directory, operators=[0])
    next_directory = cluster.create_backup("next")
    cluster.restore_backup(backup_directory, operators=[0, 1])
    set_site(cluster, "east")
    with pytest.raises(InputError, match="lacked it: the key of 'a'"):
        cluster.restore_backup(next_directory, operators=[0, 1, 2])


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize(
    ("description", "ending_command"),
    [
        ("the quarantine of 'a'", ("agents", "release", "a")),
        ("the exclusion of site=north", ("rollout", "set", 1, "--label", "site=north")),
    ],
)
def test_missed_end_is_superseded_by_a_replayed_repetition(
    cluster, advance_clock, description, ending_command, is_repeated
):
    cluster.run_command(*CHANGES[description])
    backup_directory = cluster.create_backup()
    cluster.run_command(*ending_command, operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    advance_clock(3600)
    cluster.run_command(*(CHANGES[description] if is_repeated else ("rollout", "set", 1)))
    expected_state = cluster.read_state()
    cluster.restore_backup(backup_directory, operators=[0])
    if is_repeated:
        cluster.restore_backup(cluster.create_backup("next"))
        assert cluster.read_state() == expected_state
    else:
        with pytest.raises(InputError, match=f"lacked it: {description}"):
            cluster.restore_backup(cluster.create_backup("next"))


@pytest.mark.parametrize("description", CHANGES)
def test_copied_bundle_hides_no_skipped_change(cluster, description):
    change_weights(cluster)
    backup_directory = cluster.create_backup()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.run_command(*CHANGES[description], operator=2)
    expected_state = cluster.read_state()
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    [bundle_path] = (cluster.root / report["directory"]).rglob("replayed-receipts-*")
    shutil.copy(bundle_path, cluster.operators[2])
    if "revocation" in description:
        cluster.restore_backup(cluster.create_backup("next"), operators=[0, 2])
        assert cluster.read_state() == expected_state
    else:
        with pytest.raises(InputError, match=f"a restore that skipped it: {description}"):
            cluster.restore_backup(cluster.create_backup("next"), operators=[0, 2])


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize("is_end_in_backup", [False, True])
def test_outdated_exclusion_of_a_restored_cluster_is_named(cluster, is_end_in_backup, is_old_format):
    set_rollout(cluster, 0, site="north")
    older_directory = cluster.create_backup()
    set_rollout(cluster, 1, operator=1, site="north")
    backup_directory = cluster.create_backup("newer") if is_end_in_backup else older_directory
    cluster.restore_backup(older_directory, operators=[0])
    set_rollout(cluster, 1)
    if is_old_format:
        downgrade_receipts(cluster)
    with pytest.raises(
        InputError, match=r"may have lacked: the end of the exclusion of site=north \(repeat it only if"
    ):
        cluster.restore_backup(backup_directory)
    cluster.restore_backup(backup_directory, "--skip-failed-receipts")
    assert cluster.read_state()[1] == [str({"site": "north"})]
    set_rollout(cluster, 1, site="north")
    cluster.restore_backup(backup_directory)
    assert cluster.read_state()[1] == []


@pytest.mark.parametrize("is_old_format", [False, True])
def test_exclusion_that_a_restored_cluster_set_again_is_not_named(cluster, is_old_format):
    set_rollout(cluster, 0, site="north")
    backup_directory = cluster.create_backup()
    set_rollout(cluster, 1, site="north")
    cluster.restore_backup(backup_directory)
    set_rollout(cluster, 0, site="north")
    set_rollout(cluster, 1)
    if is_old_format:
        downgrade_receipts(cluster)
    cluster.restore_backup(backup_directory)
    assert cluster.read_state()[1] == [str({"site": "north"})]


def test_replayed_receipt_without_unix_time_hides_no_omitted_change(cluster):
    backup_directory = cluster.create_backup()
    for action in ("quarantine", "release"):
        cluster.run_command("agents", action, "a")
    downgrade_receipts(cluster)
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.run_command("agents", "quarantine", "a", operator=2)
    with pytest.raises(InputError, match=r"a test or a clone.*: the quarantine of 'a'"):
        cluster.restore_backup(backup_directory, operators=[0])


def test_skipped_change_that_a_later_restore_applied_is_named(cluster):
    backup_directory = cluster.create_backup()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.run_command("agents", "quarantine", "a", operator=2)
    cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    next_directory = cluster.create_backup("next")
    cluster.restore_backup(backup_directory, operators=[0, 2])
    copy_options = [text for path in cluster.root.glob("state/*/*/*/*") for text in ("--receipts", path)]
    with pytest.raises(InputError, match="a restore that skipped it: the quarantine of 'a'"):
        cluster.restore_backup(next_directory, *copy_options, operators=[0])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="replay-4: the receipt equals that of an exclusion"
)
def test_outdated_exclusion_in_a_stop_without_rollout_labels_is_named(cluster):
    set_rollout(cluster, 0, site="north")
    backup_directory = cluster.create_backup()
    set_rollout(cluster, 1, operator=1, site="north")
    cluster.restore_backup(backup_directory, operators=[0])
    set_rollout(cluster, 0)
    downgrade_receipts(cluster)
    with pytest.raises(InputError, match="the exclusion of site=north"):
        cluster.restore_backup(backup_directory)


@pytest.mark.parametrize(
    "is_release_in_backup",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bundle-1")
        ),
    ],
)
def test_earlier_release_in_a_restored_cluster_hides_no_quarantine(
    cluster, advance_clock, is_release_in_backup
):
    backup_directory = cluster.create_backup()
    report = cluster.restore_backup(backup_directory)
    if not is_release_in_backup:
        backup_directory = cluster.create_backup("next")
    for action in ("quarantine", "release"):
        cluster.run_command("agents", action, "a")
    if is_release_in_backup:
        backup_directory = cluster.create_backup("next")
    advance_clock(3600)
    cluster._open_cluster(cluster.root / "original")
    cluster.run_command("agents", "quarantine", "a", operator=1)
    with pytest.raises(InputError, match="the quarantine of 'a'"):
        cluster.restore_backup(backup_directory, "--receipts", report["directory"])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bundle-2: the directory overrides the skip"
)
def test_skipped_revocation_of_a_test_cluster_stays_skipped(cluster):
    backup_directory = cluster.create_backup()
    cluster.operators.append(shutil.copytree(cluster.operators[0], cluster.root / "second" / "operator"))
    cluster.restore_backup(backup_directory, operators=[0])
    cluster.run_command("agents", "revoke", "a", operator=2)
    report = cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[0])
    assert not cluster.read_state()[0]["a"].is_revoked
    shutil.copytree(
        os.path.join(report["directory"], "administrator"), cluster.operators[2], dirs_exist_ok=True
    )
    cluster.restore_backup(
        backup_directory, "--skip-failed-receipts", "--receipts", report["directory"], operators=[2]
    )
    if cluster.read_state()[0]["a"].is_revoked:
        pytest.fail("the restore applied the skipped revocation")
