"""A restore repeats every receipted change in its original order, or fails and names the receipt."""

import contextlib
import os
import random
import shutil
import time

import msgspec
import numpy as np
import pytest

from fleetgrad.coordinator.entries import Enrolment, OperatorPause, Rollback, RollbackPlan, Rollout, Step
from fleetgrad.coordinator.pauses import AUTOMATIC_PAUSE_PREFIX
from fleetgrad.deployment import backup, creation
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.receipts import list_copy_directories
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "south"}))
    cluster.commit_version()
    return cluster


def create_rotation(name="a"):
    return "agents", "rotate-key", name, "--public-key", os.urandom(32).hex()


def list_receipts(cluster):
    return [path for directory in cluster.operators for path in directory.glob("receipts/*")]


def downgrade_receipts(cluster, version_errors={}):  # noqa: B006
    """Rewrite the receipts as 0.6.0 wrote them, without copies. `version_errors` is by `head_index`."""
    for directory in list_copy_directories([cluster.public_key]):
        shutil.rmtree(directory)
    for path in list_receipts(cluster):
        fields = msgspec.msgpack.decode(path.read_bytes())
        for name in ("reuses_keys", "rollout_labels", "restore"):
            fields.pop(name, None)
        fields["version"] += version_errors.get(fields["head_index"], 0)
        fields["rollout_unix_time"] *= bool(fields["rollout"])
        if fields["rollout"]:
            fields["rollout"][1] = b""  # the key
        path.unlink()
        stem = f"{path.stem.rpartition('-')[0]}-{os.urandom(4).hex()}"
        path.with_stem(stem).write_bytes(msgspec.msgpack.encode(fields))


def generate_command(cluster, rng):
    name, site = rng.choice("abcdef"), rng.choice(["north", "south"])
    return rng.choice(
        [
            (
                "agents",
                "enrol",
                cluster.write_devices({name: site, rng.choice("abcdef"): site}),
                "--replace-keys",
            ),
            ("agents", "enrol", cluster.write_devices({name: site})),
            create_rotation(name),
            ("agents", "revoke", rng.choice("def")),
            ("agents", "quarantine", name),
            ("agents", "quarantine", "--label", f"site={site}"),
            ("agents", "release", "--label", f"site={site}"),
            ("rollout", "set", rng.choice([0, 0.5]), "--label", f"site={site}"),
            ("rollout", "set", rng.choice([0, 1])),
        ]
    )


@pytest.mark.parametrize(
    "seed", [0, 1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 20))]
)
def test_restore_equals_the_original_after_generated_commands_of_two_operators(cluster, seed):
    rng = random.Random(seed)

    def try_command(command, operator):
        with contextlib.suppress(InputError):
            cluster.run_command(*command, operator=operator)

    def lose_reply(request, answer):
        answer(request)
        try_command(generate_command(cluster, rng), operator=rng.randrange(2))
        cluster.commit_version()
        return answer(request)

    backup_step = rng.randrange(15)
    for step in range(40):
        if step == backup_step:
            backup_directory = cluster.create_backup()
        command, operator, fault = generate_command(cluster, rng), rng.randrange(2), rng.randrange(3)
        if fault == 1:
            with contextlib.suppress(InputError):
                cluster.interrupt_command(*command, is_committed=rng.random() < 0.8, operator=operator)
        with cluster.intercept_once(api.WriteRequest if fault == 2 else (), lose_reply):
            try_command(command, operator)
    expected = cluster.read_state()
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected
    cluster.commit_version()
    backup_directory = cluster.create_backup("second")
    for operators in ([0], [1], [0, 1]):
        cluster.restore_backup(backup_directory, operators=operators)
        assert cluster.read_state() == expected


@pytest.mark.parametrize("kind", ["enrol", "release", "rotate-key"])
def test_repeating_an_interrupted_command_leaves_its_receipt(cluster, tmp_path, kind):
    cluster.run_command("agents", "quarantine", "a")
    backup_directory, old_state = cluster.create_backup(), cluster.read_state()
    arguments = {
        "enrol": (cluster.write_devices({"a": "north", "c": "south"}), "--replace-keys"),
        "release": ("a",),
        "rotate-key": ("a", "--output-directory", tmp_path / "keys"),
    }[kind]
    cluster.interrupt_command("agents", kind, *arguments, is_committed=True)
    with (
        pytest.raises(InputError, match="has the enrolled key")
        if kind == "rotate-key"
        else contextlib.nullcontext()
    ):
        cluster.run_command("agents", kind, *arguments)
    expected = cluster.read_state()
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected != old_state


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize("is_backup_later", [False, True])
def test_receipt_of_a_retried_write_keeps_its_position(cluster, is_old_format, is_backup_later):
    backup_directory, index = cluster.create_backup(), cluster.archive.head_index + 1

    def lose_reply(request, answer):
        nonlocal backup_directory
        result = answer(request)
        cluster.run_command(*create_rotation(), operator=1)
        backup_directory = cluster.create_backup("later") if is_backup_later else backup_directory
        cluster.commit_version()
        assert answer(request) == result
        return result

    with cluster.intercept_once(api.EnrolDevices, lose_reply):
        cluster.run_command(*create_rotation())
    if is_old_format:
        downgrade_receipts(cluster, {index: 1})
    expected = cluster.read_state()
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected


def deny_listing(path, monkeypatch):
    def list_directory(directory, scandir=os.scandir):
        if str(directory) == str(path.parent):
            raise PermissionError(13, "Permission denied", str(directory))
        return scandir(directory)

    monkeypatch.setattr(os, "scandir", list_directory)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (deny_listing, "cannot list the receipts in"),
        (lambda path, _: path.write_bytes(path.read_bytes().replace(b"\xa1a", b"\xa1b")), "checksum"),
        (lambda path, _: path.rename(path.with_name("0" + path.name)), "lacks prefix="),
    ],
)
def test_unreadable_receipt_fails_the_restore(cluster, monkeypatch, damage, message):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "revoke", "a", operator=1)
    damage(list_receipts(cluster)[-1], monkeypatch)
    with pytest.raises(InputError, match=message):
        cluster.restore_backup(backup_directory)
    assert not (cluster.root / "restored-1").exists()
    [failure] = cluster.restore_backup(backup_directory, "--skip-failed-receipts")["skipped_receipts"]
    assert message in failure


def test_command_without_a_receipt_commits_everything_and_fails(cluster, monkeypatch):
    (cluster.operators[1] / "receipts").touch()
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    with pytest.raises(FleetgradError, match="is committed, but has no receipt"):
        cluster.run_command("agents", "revoke", "a", "b", operator=1)
    assert [device.is_revoked for device in cluster.read_state()[0].values()] == [True, True]


@pytest.mark.parametrize(("command", "noun"), [("revoke", "revocation"), ("quarantine", "quarantine")])
def test_receipt_for_an_unknown_device_fails_the_restore(cluster, command, noun):
    backup_directory, path = cluster.create_backup(), cluster.write_devices({"stolen": "north"})
    cluster.interrupt_command("agents", "enrol", path, is_committed=True, operator=1)
    cluster.run_command("agents", command, "stolen")
    cluster.run_command("agents", "enrol", path, operator=1)
    expected = cluster.read_state()
    with pytest.raises(InputError, match=f"the {noun} of 'stolen'"):
        cluster.restore_backup(backup_directory, operators=[0])
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected


@pytest.mark.parametrize("is_old_format", [False, True])
@pytest.mark.parametrize(
    ("command", "description"),
    [
        (("agents", "rotate-key", "a", "--public-key", "17" * 32), "the key of 'a'"),
        (("agents", "quarantine", "a"), "the quarantine of 'a'"),
        (("rollout", "set", "0", "--label", "site=north"), "the exclusion of site=north"),
    ],
)
def test_receipt_that_an_earlier_restore_lacked_fails_the_restore(
    cluster, command, description, is_old_format
):
    cluster.run_command("agents", "quarantine", "a")
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "release", "a")
    cluster.run_command(*command, operator=1)
    if is_old_format:
        downgrade_receipts(cluster)
    expected = cluster.read_state()
    cluster.restore_backup(backup_directory, operators=[0])
    with pytest.raises(InputError, match=f"a restore that lacked it: {description}"):
        cluster.restore_backup(cluster.create_backup("incomplete"), operators=[1])
    cluster.run_command(*command)
    cluster.restore_backup(cluster.create_backup("repaired"))
    assert cluster.read_state() == expected


def test_receipts_of_an_incomplete_restore_undo_nothing_in_a_complete_one(cluster, tmp_path):
    backup_directory = cluster.create_backup()
    cluster.run_command(*create_rotation(), operator=1)
    cluster.run_command("rollout", "set", "0", "--label", "site=north", operator=1)
    devices, exclusions = cluster.read_state()
    cluster.restore_backup(backup_directory, operators=[0])
    cluster.run_command("rollout", "set", "1")
    (tmp_path / "labels.csv").write_text("name,site\na,east")
    cluster.run_command("agents", "enrol", tmp_path / "labels.csv")
    cluster.restore_backup(backup_directory)
    devices["a"] = msgspec.structs.replace(devices["a"], labels={"site": "east"})
    assert cluster.read_state() == (devices, exclusions)


def change_weights(cluster, deltas=None):
    state = cluster.archive.state
    deltas = deltas or {0: np.ones(state.spec.block_size, np.int32)}
    digest = cluster.archive.get_coefficients(state.version).add_deltas(deltas).digest
    cluster.append_body(Rollback(0, Step(state.version + 1, encode_update(deltas), digest)))
    return state.version + 1


@pytest.mark.parametrize("is_undone", [False, True])
def test_restore_follows_the_ancestry_of_the_last_rollback(cluster, is_undone):
    backup_version, backup_directory = change_weights(cluster), cluster.create_backup()
    earlier_version = change_weights(cluster)
    cluster.run_command("training", "rollback", 0)
    later_version = change_weights(cluster)
    cluster.run_command("training", "rollback", earlier_version if is_undone else later_version)
    assert cluster.restore_backup(backup_directory)["source_version"] == (backup_version if is_undone else 0)


def test_rollback_that_an_earlier_restore_lacked_fails_the_restore(cluster):
    change_weights(cluster)
    backup_directory = cluster.create_backup()
    cluster.run_command("training", "rollback", 0, operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    with pytest.raises(InputError, match="lacked it: the rollback to version=0"):
        cluster.restore_backup(cluster.create_backup("incomplete"))


def test_repeated_changes_keep_their_order_and_times(cluster):
    def list_changes():
        entries = cluster.archive.iterate_admin_entries()
        return [(e.unix_time, e.body) for e in entries if isinstance(e.body, Enrolment | Rollout)]

    backup_directory = cluster.create_backup()
    cluster.run_command("rollout", "set", "0.5")
    cluster.run_command("agents", "enrol", cluster.write_devices({"c": "north"}), operator=1)

    def overtake_reply(request, answer):
        result = answer(request)
        cluster.run_command("rollout", "set", "0.3", operator=1)
        return result

    with cluster.intercept_once(api.SetRollout, overtake_reply):
        cluster.run_command("rollout", "set", "0.7")
    expected = list_changes()
    cluster.restore_backup(backup_directory)
    assert list_changes()[1:] == expected


def test_first_rollout_of_a_cluster_keeps_its_key(tmp_path, monkeypatch):
    monkeypatch.setattr(creation, "create_rollout", lambda fraction: None)  # as in release 0.4.0
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    backup_directory = cluster.create_backup()
    cluster.run_command("rollout", "set", "0.5")
    expected_key, unix_time = cluster.archive.state.rollout.key, time.time()
    cluster.restore_backup(backup_directory)
    assert cluster.archive.state.rollout.key == expected_key
    downgrade_receipts(cluster)
    with pytest.raises(InputError, match="lacks the rollout's key"):
        cluster.restore_backup(backup_directory)
    cluster.restore_backup(backup_directory, "--skip-failed-receipts")
    entries = [e for e in cluster.archive.iterate_admin_entries() if isinstance(e.body, Rollout)]
    assert min(entry.unix_time for entry in entries) > unix_time


def test_keyless_rollout_receipt_takes_the_key_of_a_later_one(tmp_path, monkeypatch):
    monkeypatch.setattr(creation, "create_rollout", lambda fraction: None)
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    backup_directory = cluster.create_backup()
    cluster.run_command("rollout", "set", "0.25")
    downgrade_receipts(cluster)
    cluster.run_command("rollout", "set", "0.5")
    expected_key = cluster.archive.state.rollout.key
    cluster.restore_backup(backup_directory)
    assert cluster.archive.state.rollout.key == expected_key


def test_keyless_rollout_receipts_without_a_partial_share_need_no_key(tmp_path, monkeypatch):
    monkeypatch.setattr(creation, "create_rollout", lambda fraction: None)
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    backup_directory = cluster.create_backup()
    for fraction in ("0", "1"):
        cluster.run_command("rollout", "set", fraction)
    downgrade_receipts(cluster)
    assert cluster.restore_backup(backup_directory)["skipped_receipts"] == []


def test_key_reuse_in_a_receipt_without_reuses_keys_fails_the_restore(cluster):
    backup_directory, first_key = cluster.create_backup(), cluster.read_state()[0]["a"].public_key
    cluster.run_command(*create_rotation())
    cluster.restore_backup(backup_directory)
    cluster.run_command("agents", "rotate-key", "a", "--public-key", first_key, "--reuse-keys")
    downgrade_receipts(cluster)
    with pytest.raises(InputError, match="the key of 'a'"):
        cluster.restore_backup(backup_directory)


def test_later_receipt_under_a_replaced_server_key_fails_the_restore(cluster):
    backup_directory = cluster.create_backup()
    cluster.restore_backup(backup_directory, "--replace-server-key")
    cluster.run_command("agents", "revoke", "a")
    cluster.restore_backup(cluster.create_backup("replaced"))
    with pytest.raises(InputError, match="the server key was replaced"):
        cluster.restore_backup(backup_directory)


def test_receipt_of_a_trial_restore_is_not_applied_to_production(cluster):
    backup_directory = cluster.create_backup()
    cluster.restore_backup(backup_directory, "--allow-running-original")
    cluster.operators.append(cluster.root / "restored-1" / "administrator")
    cluster.run_command("agents", "revoke", "a", operator=2)
    cluster.restore_backup(cluster.create_backup("trial"), operators=[2])
    with pytest.raises(InputError, match="--allow-running-original"):
        cluster.restore_backup(backup_directory, operators=[2])
    cluster.restore_backup(backup_directory, "--skip-failed-receipts", operators=[2])
    assert not cluster.read_state()[0]["a"].is_revoked


def test_restore_completes_an_automatic_rollback_that_the_backup_interrupted(cluster):
    change_weights(cluster)
    cluster.append_body(OperatorPause(f"{AUTOMATIC_PAUSE_PREFIX}test", RollbackPlan(0, b"", "test", 20)))
    cluster.restore_backup(cluster.create_backup())
    assert cluster.archive.state.policy_digest == cluster.archive.get_coefficients(0).digest


@pytest.mark.parametrize("is_backup_later", [False, True])
@pytest.mark.parametrize(
    "description", ["the label 'opt_out' of 'a'", "the key of 'a'", "the quarantine of 'a'"]
)
def test_value_that_an_incomplete_restore_repeats_does_not_silently_return(
    cluster, description, is_backup_later
):
    def enrol_label(key, *options, operator):
        (path := cluster.root / "labels.csv").write_text(f"name,{key}\na,yes")
        cluster.run_command("agents", "enrol", path, *options, operator=operator)

    backup_directory = cluster.create_backup()
    enrol_label("opt_out", operator=1)
    cluster.run_command(*create_rotation(), operator=1)
    cluster.run_command("agents", "quarantine", "a", operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    enrol_label("upgraded", "--reuse-keys", operator=0)
    cluster.run_command("agents", "release", "--label", "site=north")
    with pytest.raises(InputError, match=description):
        cluster.restore_backup(cluster.create_backup("later") if is_backup_later else backup_directory)


def test_late_receipt_under_an_earlier_server_key_is_applied(cluster):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "revoke", "a", operator=1)
    cluster.restore_backup(backup_directory, "--replace-server-key", operators=[0])
    cluster.run_command("rollout", "set", "1", operator=1)
    cluster.restore_backup(cluster.create_backup("replaced"))
    assert cluster.read_state()[0]["a"].is_revoked


def test_receipts_directories_must_include_that_of_the_backup_if_it_has_moved(cluster):
    backup_directory = cluster.create_backup()
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory)
    cluster.operators[0] = cluster.operators[0].rename(cluster.root / "moved")
    with pytest.raises(InputError, match="which took the backup, is missing"):
        cluster.restore_backup(backup_directory, operators=[1])
    cluster.restore_backup(backup_directory)


@pytest.mark.parametrize("operators", [[], [1]])
def test_renamed_directory_of_the_backup_must_be_passed_if_it_has_later_receipts(cluster, operators):
    shutil.copytree(*cluster.operators, dirs_exist_ok=True)
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    cluster.run_command("agents", "revoke", "a")
    backup._write_source(AdminClient(cluster.operators[0]), last_directory := cluster.create_backup("last"))
    cluster.operators[0] = cluster.operators[0].rename(cluster.root / "renamed")
    with pytest.raises(InputError, match="renamed/receipts has later receipts"):
        cluster.restore_backup(backup_directory, operators=operators)
    assert cluster.restore_backup(backup_directory)["reapplied_revocation_count"] == 1
    assert cluster.restore_backup(last_directory, operators=[])["skipped_receipts"] == []


def test_renamed_directory_is_found_after_a_restored_cluster_took_its_path(cluster):
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    cluster.run_command("agents", "revoke", "a")
    cluster.operators[1] = cluster.operators[0].rename(cluster.root / "renamed")
    restored_directory = cluster.restore_backup(backup_directory, operators=[1])["directory"]
    shutil.copytree(f"{restored_directory}/administrator", cluster.operators[0])
    cluster.run_command("rollout", "set", 0.5)
    with pytest.raises(InputError, match="renamed/receipts has later receipts"):
        cluster.restore_backup(backup_directory, operators=[])


def test_missed_rollback_still_fails_the_restore_after_another_incomplete_restore(cluster):
    change_weights(cluster)
    backup_directory = cluster.create_backup()
    cluster.run_command("training", "rollback", 0, operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    cluster.commit_version()
    cluster.restore_backup(cluster.create_backup("second"), operators=[0])
    with pytest.raises(InputError, match="lacked it: the rollback to version=0"):
        cluster.restore_backup(cluster.create_backup("third"))


def test_repeated_enrolment_after_an_incomplete_restore_does_not_silently_remove_a_label(cluster):
    backup_directory, path = cluster.create_backup(), cluster.write_devices({"c": "excluded"})
    cluster.run_command("agents", "enrol", path, operator=1)
    cluster.restore_backup(backup_directory, operators=[0])
    path.write_text(path.read_text().replace("excluded", ""))
    cluster.run_command("agents", "enrol", path)
    with pytest.raises(InputError, match="the label 'site' of 'c'"):
        cluster.restore_backup(backup_directory)


def restore_at_source_path(cluster, backup_directory, operators):
    restored_directory = cluster.restore_backup(backup_directory, operators=operators)["directory"]
    shutil.copytree(f"{restored_directory}/administrator", cluster.operators[0])


def move_source_directory(cluster):
    os.renames(cluster.operators[0], path := cluster.root / "other-disk" / "moved")
    cluster.operators[1] = path


def test_second_restore_keeps_the_receipts_that_the_first_one_applied(cluster):
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    cluster.run_command("agents", "revoke", "a")
    cluster.run_command(*create_rotation("b"))
    move_source_directory(cluster)
    restore_at_source_path(cluster, backup_directory, [1])
    cluster.run_command("rollout", "set", 0.5)
    expected_state = cluster.read_state()
    cluster.restore_backup(backup_directory, operators=[])
    assert cluster.read_state() == expected_state and expected_state[0]["a"].is_revoked
    (path,) = cluster.operators[0].glob("replayed-*")
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match="cannot read the receipts in"):
        cluster.restore_backup(backup_directory, operators=[])


def test_backup_of_a_lost_machine_is_restored_repeatedly_without_receipts(cluster):
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    for _ in range(2):
        shutil.rmtree(cluster.operators[0])
        restore_at_source_path(cluster, backup_directory, [])
        cluster.run_command("rollout", "set", 0.5)
        assert cluster.restore_backup(backup_directory, operators=[])["skipped_receipts"] == []
    cluster.operators[0].rename(cluster.root / "renamed")
    assert cluster.restore_backup(backup_directory, operators=[])["skipped_receipts"] == []


@pytest.mark.parametrize("command", [("agents", "revoke", "a"), create_rotation()], ids=["revoke", "rotate"])
def test_receipts_directories_must_include_a_renamed_restored_cluster(cluster, command):
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    move_source_directory(cluster)
    restore_at_source_path(cluster, backup_directory, [1])
    cluster.run_command(*command)
    expected_state = cluster.read_state()
    cluster.operators[0] = cluster.operators[0].rename(cluster.root / "renamed")
    with pytest.raises(InputError, match="renamed/receipts has later receipts"):
        cluster.restore_backup(backup_directory, operators=[1])
    cluster.restore_backup(backup_directory)
    assert cluster.read_state() == expected_state
