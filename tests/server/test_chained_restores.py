"""Neither a further restore nor a moved directory loses a receipt."""

import contextlib
import os
import random
import re
import shutil

import pytest

from fleetgrad.deployment import backup, restore
from fleetgrad.errors import InputError
from fleetgrad.server.admin.client.receipts import _hash_path
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_receipts import create_rotation, deny_listing, generate_command


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    os.renames(cluster.operators[0], path := tmp_path / "cluster" / "administrator")
    cluster.operators[0] = path
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "south"}))
    cluster.commit_version()
    return cluster


def create_backup(cluster, name="backup"):
    backup._write_source(AdminClient(cluster.operators[0]), directory := cluster.create_backup(name))
    return directory


def move_cluster(cluster, name="moved"):
    """Return the new `administrator` directory."""
    os.renames(cluster.root / "cluster", path := cluster.root / "other-disk" / name)
    return path / "administrator"


def restore_in_place(cluster, backup_directory, *options):
    return cluster.restore_backup(
        backup_directory, *options, operators=[], directory=cluster.root / "cluster"
    )


def create_copy_options(cluster):
    """Return the options that pass the copies of the path of operator 0, under every server key."""
    name = _hash_path(cluster.root / "cluster" / "administrator" / "receipts")
    return [text for path in cluster.root.glob(f"state/*/*/*/{name}") for text in ("--receipts", path)]


def delete_copies(cluster):
    shutil.rmtree(cluster.root / "state")


@pytest.mark.parametrize("subdirectory", [None, "..", ".", "receipts"])
def test_older_backup_gets_the_receipts_that_the_first_restore_read(cluster, subdirectory):
    older_directory = create_backup(cluster, "older")
    cluster.run_command("agents", "revoke", "a")
    newer_directory = create_backup(cluster, "newer")
    cluster.run_command(*create_rotation("b"))
    restore_in_place(cluster, newer_directory, "--receipts", move_cluster(cluster))
    cluster.run_command("rollout", "set", 0.5)
    expected_state = cluster.read_state()
    delete_copies(cluster)
    options = ["--receipts", move_cluster(cluster, "second") / subdirectory] if subdirectory else []
    cluster.restore_backup(older_directory, *options, operators=[])
    assert cluster.read_state() == expected_state


def test_old_copy_does_not_replace_the_moved_directory_that_took_the_backup(cluster):
    shutil.copytree(*cluster.operators, dirs_exist_ok=True)
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    move_cluster(cluster)
    with pytest.raises(InputError, match="has later receipts") as error:
        cluster.restore_backup(backup_directory, operators=[1])
    (copy_directory,) = cluster.root.glob("state/fleetgrad/receipt-copies/*/*")
    assert str(copy_directory) in str(error.value)
    assert not any(path.stat().st_mode & 0o077 for path in (copy_directory, *copy_directory.iterdir()))
    cluster.restore_backup(backup_directory, "--receipts", copy_directory, operators=[1])
    assert cluster.read_state()[0]["a"].is_revoked


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("new_path", ["other-disk/moved", None])
def test_restore_without_receipts_keeps_the_changes_of_a_moved_or_deleted_directory(
    cluster, is_restored, new_path
):
    backup_directory = create_backup(cluster)
    if is_restored:
        shutil.rmtree(cluster.root / "cluster")
        restore_in_place(cluster, backup_directory)
    cluster.run_command("agents", "revoke", "a")
    if new_path:
        os.renames(cluster.root / "cluster", cluster.root / ("renamed" if is_restored else new_path))
    else:
        shutil.rmtree(cluster.root / "cluster")
    options = create_copy_options(cluster) * is_restored
    if is_restored:
        with pytest.raises(InputError, match=re.escape(f"--receipts {options[1]}): the revocation of 'a'")):
            cluster.restore_backup(backup_directory, operators=[])
    cluster.restore_backup(backup_directory, *options, operators=[])
    assert cluster.read_state()[0]["a"].is_revoked


def test_receipt_that_was_written_after_a_move_fails_the_restore(cluster):
    backup_directory = create_backup(cluster)
    cluster.operators[0] = move_cluster(cluster)
    cluster.run_command("agents", "revoke", "a")
    with pytest.raises(InputError, match="has later receipts"):
        cluster.restore_backup(backup_directory, operators=[])
    assert cluster.restore_backup(backup_directory, operators=[0])["reapplied_revocation_count"] == 1


@pytest.mark.parametrize("is_survivor", [False, True])
def test_restore_names_the_copies_from_another_directory_of_the_same_cluster(cluster, is_survivor):
    backup_directory = cluster.create_backup() if is_survivor else create_backup(cluster)
    cluster.operators.append(cluster.operators[1])
    cluster.run_command("agents", "revoke", "a", operator=2)
    cluster.run_command(*create_rotation("b"), operator=2)
    expected_state = cluster.read_state()
    with pytest.raises(InputError, match=r"(?=.*the revocation of 'a')(?=.*the key of 'b')") as error:
        cluster.restore_backup(backup_directory, operators=[])
    copy_directory = re.search(r"--receipts (\S+)\)", str(error.value))[1]
    cluster.restore_backup(backup_directory, "--receipts", copy_directory, operators=[])
    assert cluster.read_state() == expected_state


@pytest.mark.parametrize("has_outdated_copy", [False, True])
@pytest.mark.parametrize("depth", [0, 1, 2], ids=["file", "path_directory", "key_directory"])
def test_unreadable_copy_of_a_moved_directory_fails_the_restore(
    cluster, monkeypatch, depth, has_outdated_copy
):
    shutil.copytree(*cluster.operators, dirs_exist_ok=True)
    backup_directory, old_paths = create_backup(cluster), set(cluster.root.glob("state/**/*.msgpack"))
    cluster.run_command("agents", "revoke", "a")
    move_cluster(cluster)
    (path,) = set(cluster.root.glob("state/**/*.msgpack")) - old_paths
    if depth:
        deny_listing([path, path.parent][depth - 1], monkeypatch)
    else:
        path.write_bytes(b"")
    with pytest.raises(InputError, match=r"cannot (read|list)"):
        cluster.restore_backup(backup_directory, operators=[1] * has_outdated_copy)


def test_damaged_copy_of_an_intact_receipt_is_ignored(cluster):
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    for path in cluster.root.glob("state/**/*.msgpack"):
        path.write_bytes(b"")
    assert cluster.restore_backup(backup_directory, operators=[])["reapplied_revocation_count"] == 1


def test_bundle_in_a_relative_directory_counts_as_passed(cluster, monkeypatch):
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    (cluster.root / "cluster").rename(cluster.root / "failed")
    restore_in_place(cluster, backup_directory, "--receipts", cluster.root / "failed")
    monkeypatch.chdir(cluster.root)
    report = cluster.restore_backup(backup_directory, "--receipts", "cluster/administrator", operators=[])
    assert report["reapplied_revocation_count"] == 1


def test_bundle_beside_a_passed_receipts_directory_applies_while_the_original_is_present(cluster):
    backup_directory = create_backup(cluster)
    for index in (1, 2):
        cluster.restore_backup(backup_directory, operators=[-1])
        cluster.operators.append(cluster.root / f"restored-{index}" / "administrator")
        cluster.run_command("agents", "revoke", "ab"[index - 1], operator=-1)
    delete_copies(cluster)
    report = cluster.restore_backup(
        backup_directory, "--receipts", cluster.operators[-1] / "receipts", operators=[]
    )
    assert report["reapplied_revocation_count"] == 2


def test_receipts_of_a_deleted_trial_are_not_applied(cluster):
    backup_directory = create_backup(cluster)
    move_cluster(cluster)
    restore_in_place(cluster, backup_directory, "--allow-running-original")
    cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "cluster")
    assert restore_in_place(cluster, backup_directory)["reapplied_revocation_count"] == 0


def test_receipts_of_another_cluster_at_the_same_path_are_not_applied(cluster, monkeypatch):
    backup_directory = create_backup(cluster)
    move_cluster(cluster)
    other_cluster = ArchiveCluster(cluster.root / "other", monkeypatch)
    other_cluster.operators[0] = shutil.copytree(other_cluster.operators[0], cluster.operators[0])
    other_cluster.run_command("agents", "enrol", other_cluster.write_devices({"a": "north"}))
    other_cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "cluster")
    assert restore_in_place(cluster, backup_directory)["reapplied_revocation_count"] == 0


def test_commands_need_no_writable_state_directory(cluster):
    delete_copies(cluster)
    (cluster.root / "state").touch()
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    assert cluster.restore_backup(backup_directory, operators=[])["reapplied_revocation_count"] == 1


def test_skipped_receipt_does_not_fail_the_restore_of_the_next_backup(cluster):
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "enrol", cluster.write_devices({"c": "north"}), operator=1)
    cluster.run_command("agents", "revoke", "c")
    options = "--receipts", move_cluster(cluster), "--skip-failed-receipts"
    assert (
        "the revocation of" in restore_in_place(cluster, backup_directory, *options)["skipped_receipts"][-1]
    )
    assert cluster.restore_backup(create_backup(cluster, "next"), operators=[])["skipped_receipts"] == []


def run_discarded_cluster(cluster, backup_directory, options, commands):
    """Restore at the path of operator 0, run `commands` there, and delete the directory."""
    restore_in_place(cluster, backup_directory, *options)
    for command in commands:
        with contextlib.suppress(InputError):
            cluster.run_command(*command)
    shutil.rmtree(cluster.root / "cluster")


@pytest.fixture
def collected_files(monkeypatch):
    """The result of `collect_receipts` in each restore, oldest first."""
    results, collect_receipts = [], restore.collect_receipts

    def record_result(*arguments):
        results.append(collect_receipts(*arguments))
        return results[-1]

    monkeypatch.setattr(restore, "collect_receipts", record_result)
    return results


@pytest.mark.parametrize("starts_without_receipts", [False, True])
@pytest.mark.parametrize("has_skips", [False, True])
@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 20))])
def test_generated_chain_of_restores_loses_no_change(
    cluster, collected_files, seed, has_skips, starts_without_receipts
):
    """Each restore gets only the previous cluster's directory, or only the user's copies.

    With `has_skips`, discarded clusters use the same path, and only their receipts may be named.
    With `starts_without_receipts`, a first attempt has no --receipts, and must refuse or lose nothing.
    """
    rng, backup_directories, discarded_names = random.Random(seed), [], set()
    omitted_names = set()
    for restore_index in range(5):
        backup_step = rng.randrange(5)
        for step in range(5):
            if step == backup_step:
                backup_directories.append(create_backup(cluster, f"backup-{restore_index}"))
            with contextlib.suppress(InputError):
                cluster.run_command(*generate_command(cluster, rng))
            if rng.random() < 0.5:
                cluster.commit_version()
        expected_state, backup_directory = cluster.read_state(), rng.choice(backup_directories)
        moved_directory = move_cluster(cluster, f"moved-{restore_index}")
        passes_directory = rng.random() < 0.5
        if passes_directory and not (has_skips and rng.random() < 0.75) and not starts_without_receipts:
            delete_copies(cluster)
        options = ["--receipts", moved_directory] if passes_directory else create_copy_options(cluster)
        options += ["--skip-failed-receipts"] * has_skips
        if rng.random() < 0.25:
            options.append("--replace-server-key")
            backup_directories.clear()
        if has_skips and passes_directory:
            old_names = {path.name for path in cluster.root.glob("state/**/*.msgpack")}
            commands = [generate_command(cluster, rng) for _ in range(5)]
            run_discarded_cluster(cluster, backup_directory, options, commands)
            discarded_names |= {path.name for path in cluster.root.glob("state/**/*.msgpack")} - old_names
        report = None
        if starts_without_receipts:
            with contextlib.suppress(InputError):
                key_options = [option for option in options if option == "--replace-server-key"]
                report = restore_in_place(cluster, backup_directory, *key_options)
                omitted_names |= {path.name for path in collected_files[-1].omitted_receipts}
        try:
            report = report or restore_in_place(cluster, backup_directory, *options)
        except InputError as error:
            # Only the copies have the recent shares that an earlier restore without --receipts omitted.
            if not starts_without_receipts or has_skips or "the rollout change" not in str(error):
                raise
            for failure in str(error).partition(". Pass --receipts")[0].split("; "):
                match = re.fullmatch(r"cannot apply .*/(\S+\.msgpack), .*\): the rollout change", failure)
                assert match[1] in omitted_names if match else failure.endswith("has later receipts"), failure
            report = restore_in_place(cluster, backup_directory, *options, *create_copy_options(cluster))
        assert cluster.read_state() == expected_state
        for failure in report["skipped_receipts"]:
            assert "has later receipts" in failure or any(name in failure for name in discarded_names)
