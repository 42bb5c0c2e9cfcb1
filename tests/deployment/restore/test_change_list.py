"""The receipts of releases before 0.8.0 become commands."""

import contextlib
import json
import os
import random
import shlex
import subprocess
import sys
import zlib
from pathlib import Path

import msgspec
import pytest

from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment import backup, creation
from fleetgrad.deployment.restore.change_list import SCRIPT_FILE
from fleetgrad.deployment.restore.history import get_state_directory
from fleetgrad.deployment.restore.receipts import Receipt, RestoreRecord
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from tests.deployment.restore.harness import (
    apply_changes,
    create_rotation,
    restore_with_receipts,
    run_generated_command,
    use_receipts,
    write_receipt,
)
from tests.server.operator_harness import ArchiveCluster

REVOCATION = Receipt(5, 50, revoked_names=["a"])
OTHER_KEY = bytes(32)


def list_descriptions(report):
    return [change["description"] for change in report["unapplied_changes"]]


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 20))])
def test_listed_commands_reproduce_the_generated_changes_of_one_cluster(cluster, seed):
    use_receipts(cluster, "0.6.0" if seed % 2 else "0.7.0")
    backup_step = (rng := random.Random(seed)).randrange(15)
    for step in range(40):
        if step == backup_step:
            backup_directory = cluster.create_backup()
        run_generated_command(cluster, rng)
    expected_state = cluster.read_state()
    apply_changes(cluster, restore_with_receipts(cluster, backup_directory))
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("is_ended", [False, True])
def test_applied_exclusion_is_listed_again_only_if_the_log_lacks_it(cluster, is_ended):
    backup_directory, answer_request = cluster.create_backup(), cluster.answer_request
    use_receipts(cluster)
    cluster.run_command("rollout", "set", 0, "--label", "site=north")
    cluster.answer_request = answer_request  # this release writes no receipts
    apply_changes(cluster, restore_with_receipts(cluster, backup_directory))
    if is_ended:
        cluster.run_command("rollout", "set", 1, "--label", "site=north")
    report = restore_with_receipts(cluster, cluster.create_backup("later"))
    assert list_descriptions(report) == ["the exclusion of site=north"] * is_ended


@pytest.mark.parametrize("location", ["source", "copies", "cluster", "bundle", "replaced_key"])
def test_receipt_is_found(cluster, monkeypatch, location):
    monkeypatch.chdir(cluster.root)
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    public_key, directory, options = cluster.public_key, Path("old/administrator/receipts"), []
    if location == "replaced_key":
        record = Receipt(4, 4, restore=RestoreRecord(public_key := OTHER_KEY))
        write_receipt(cluster.operators[0] / "receipts", cluster.public_key, record)
        with pytest.raises(InputError, match="replaced this server key"):
            cluster.restore_backup(backup_directory, "--take-over")
        options = ["--replace-server-key"]
    if location in ("cluster", "bundle"):
        options = ["--receipts", "old" if location == "cluster" else directory]
    else:
        copies = get_state_directory("receipt-copies", public_key) / "hash"
        directory = cluster.operators[0] / "receipts" if location == "source" else copies
    path = write_receipt(directory, public_key, REVOCATION)
    if location == "bundle":
        bundle = zlib.compress(msgspec.msgpack.encode({path.name: REVOCATION}))
        path.rename(directory.with_name("replayed-receipts-00-version-4")).write_bytes(bundle)
    [change] = cluster.restore_backup(backup_directory, "--take-over", *options)["unapplied_changes"]
    assert (change["command"], change["caution"]) == ("fleetgrad agents revoke a", "")


@pytest.mark.parametrize("damage", ["changed", "bundle", "unlistable", "duplicate"])
def test_unreadable_receipt_is_named(cluster, monkeypatch, damage):
    def list_directory(directory, scandir=os.scandir):
        if str(directory) == str(path):
            raise PermissionError(13, "Permission denied", str(directory))
        return scandir(directory)

    path = write_receipt(cluster.operators[0] / "receipts", cluster.public_key, REVOCATION)
    path.write_bytes(path.read_bytes().replace(b"\xa1a", b"\xa1b"))
    if damage == "bundle":
        path = path.rename(path.with_name("replayed-receipts-00"))
    elif damage == "unlistable":
        path = path.parent
        monkeypatch.setattr(os, "scandir", list_directory)
    elif damage == "duplicate":
        write_receipt(cluster.operators[1] / "receipts", cluster.public_key, REVOCATION)
    report = restore_with_receipts(cluster, cluster.create_backup())
    assert [str(path) in text for text in report["skipped_receipts"]] == [True] * (damage != "duplicate")
    assert ("skipped_receipts" in report["warning"]) == (damage != "duplicate")
    assert list_descriptions(report) == ["the revocation of 'a'"] * (damage == "duplicate")


@pytest.mark.parametrize(
    "caution", ["another server key", "--allow-running-original", "enrolment is missing"]
)
def test_doubtful_change_is_listed_as_a_comment(cluster, caution):
    receipt = Receipt(5, 50, revoked_names=["stolen"]) if "missing" in caution else REVOCATION
    path = write_receipt(cluster.operators[0], OTHER_KEY if "key" in caution else cluster.public_key, receipt)
    if "original" in caution:
        path.with_name("trial").touch()
    [change] = restore_with_receipts(cluster, cluster.create_backup())["unapplied_changes"]
    assert caution in change["caution"]
    assert f"\n# {change['command']}\n" in (cluster.directory / SCRIPT_FILE).read_text()


def test_script_passes_names_and_reasons_as_text(cluster):
    text, directory = "-'$(touch injected)';`touch injected`", cluster.operators[0] / "x\ntouch injected"
    reason = f"{text}\ntouch injected"
    for receipt in (
        Receipt(5, 50, enrolled_devices=[Device(text, os.urandom(32))]),
        Receipt(5, 51, revoked_names=[text, "unknown"], reason=reason),
    ):
        write_receipt(directory, cluster.public_key, receipt)
    restore_with_receipts(cluster, cluster.create_backup())
    (program := cluster.root / "fleetgrad").write_text(
        f"#!{sys.executable}\nimport json, sys\nprint(json.dumps(sys.argv[1:]))"
    )
    program.chmod(0o700)
    environment = {"PATH": f"{cluster.root}:{os.defpath}"}
    lines = subprocess.check_output(
        ["/bin/sh", cluster.directory / SCRIPT_FILE], env=environment
    ).splitlines()
    assert list(map(json.loads, lines[1:])) == [["agents", "revoke", f"--reason={reason}", "--", text]]
    assert list(cluster.root.rglob("injected")) == []


def test_many_devices_are_listed_in_tables(cluster):
    backup_directory, _ = cluster.create_backup(), use_receipts(cluster)
    cluster.run_command("agents", "enrol", cluster.write_devices({f"d{i}": "east" for i in range(50)}))
    cluster.run_command("agents", "revoke", "--label", "site=east")
    expected_state = cluster.read_state()
    apply_changes(cluster, report := restore_with_receipts(cluster, backup_directory))
    assert cluster.read_state() == expected_state
    assert [text.endswith("and 30 more") for text in list_descriptions(report)] == [True, True]


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_lost_groups_of_a_first_rollout_are_named(tmp_path, monkeypatch, release):
    monkeypatch.setattr(creation, "create_rollout", lambda fraction: None)  # as in release 0.4.0
    use_receipts(cluster := ArchiveCluster(tmp_path, monkeypatch), release)
    backup_directory = cluster.create_backup()
    for fraction in (0.5, 1):
        cluster.run_command("rollout", "set", fraction)
    changes = restore_with_receipts(cluster, backup_directory)["unapplied_changes"]
    assert ["other devices" in change["caution"] for change in changes] == [True, False]


def test_rollback_to_a_version_that_the_backup_lacks_is_listed_without_a_command(cluster):
    backup_directory, _ = cluster.create_backup(), use_receipts(cluster)
    cluster.run_command("training", "rollback", 0)
    cluster.run_command("training", "rollback", version := cluster.change_weights())
    changes = restore_with_receipts(cluster, backup_directory)["unapplied_changes"]
    assert [(c["description"], c["command"], c["caution"]) for c in changes] == [
        ("the rollback to version=0", "fleetgrad training rollback 0", ""),
        (f"the rollback to version={version}", "", "the backup lacks that version"),
    ]


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_unedited_script_repeats_every_change_except_one_that_lets_devices_act(cluster, release):
    """The other tests run every listed command, whether or not the script has it as a comment."""
    backup_directory, _ = cluster.create_backup(), use_receipts(cluster, release)
    for command in (
        ("agents", "enrol", cluster.write_devices({"c": "north"})),
        create_rotation("c"),
        ("agents", "quarantine", "a"),
        ("agents", "revoke", "b"),
        ("rollout", "set", 0, "--label", "site=north"),
        ("rollout", "set", 1),
        ("training", "rollback", 0),
    ):
        cluster.run_command(*command)
    expected = cluster.read_state(), cluster.archive.state.policy_digest
    with contextlib.chdir(restore_with_receipts(cluster, backup_directory)["directory"]):
        for line in Path(SCRIPT_FILE).read_text().splitlines():
            if line.startswith("fleetgrad "):
                cluster.run_command(*shlex.split(line)[1:])
    assert (cluster.read_state(), cluster.archive.state.policy_digest) == expected
    assert cluster.archive.state.rollout.fraction == 0
