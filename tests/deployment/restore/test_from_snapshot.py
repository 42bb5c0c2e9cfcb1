"""The operator's commands on a cluster that has pruned its old rounds."""

import json
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fleetgrad.cli.repository import application
from fleetgrad.coordinator.entries import ChainError, Reconfiguration, decode_entry
from fleetgrad.deployment.verification import verify_retained_log
from fleetgrad.repository.errors import DamagedRepositoryError
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.snapshots import SnapshotWriter
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin import api
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.tls import SERVER_KEY_FILE
from fleetgrad.storage.history_copy import copy_skipped_history
from fleetgrad.storage.repository_history import attach_history
from tests.deployment.restore.harness import create_rotation, lose_repository, suspend_repository
from tests.storage.logs import shorten_partitions
from tests.storage.pruned_log import prune_archive


def attach_repository(cluster):
    link, key = cluster.archive.state.repository, next(cluster.directory.rglob(SERVER_KEY_FILE)).read_bytes()
    attach_history(
        cluster.archive, repository := open_linked_repository(open_store(link.url), link, key), key
    )
    return repository


def commit_and_prune(cluster):
    for _ in range(100):
        cluster.commit_version()
    cluster.upload_log()
    assert prune_archive(cluster.archive, cluster.archive, attach_repository(cluster))


@pytest.fixture
def cluster(cluster, monkeypatch):
    shorten_partitions(monkeypatch)
    cluster.run_command("agents", "revoke", "b")
    cluster.append_body(Reconfiguration(replace(cluster.archive.state.config, max_version_lag=5)))
    commit_and_prune(cluster)
    return cluster


def test_repeated_takeovers_start_from_snapshots_and_keep_the_history(cluster):
    expected = cluster.read_state(), cluster.run_command("versions", "show", 5)
    for _ in range(2):
        first_index = cluster.archive.first_index
        cluster.take_over()
        assert cluster.archive.first_index == first_index
        commit_and_prune(cluster)
        assert (cluster.read_state(), cluster.run_command("versions", "show", 5)) == expected
    cluster.run_command("training", "rollback", 5)
    assert cluster.archive.state.policy_digest.hex() == expected[1]["policy_digest"]


def test_drill_gets_a_repository_that_can_be_restored(cluster):
    expected = cluster.read_state()
    cluster.repository_url = cluster.restore_repository("--allow-running-original")["repository"]
    cluster.root = cluster.directory / "authority"
    cluster.take_over(directory=cluster.directory.with_name("second"))
    assert cluster.read_state() == expected


@pytest.mark.parametrize("has_repository", [True, False])
def test_backup_of_a_pruned_archive_is_restored(cluster, has_repository):
    backup_directory, expected = cluster.create_backup(), cluster.read_state()
    commit_and_prune(cluster)
    if not has_repository:
        lose_repository(cluster)
    report = cluster.restore_backup(backup_directory, "--take-over" if has_repository else "--fork")
    assert (report["source_version"], cluster.read_state()) == (201 if has_repository else 101, expected)
    if has_repository:
        attach_repository(cluster)
        assert cluster.run_command("versions", "show", 5)["version"] == 5


def test_fork_without_the_last_object_starts_from_the_snapshot_despite_earlier_damage(cluster):
    """t-restore-3."""
    cluster.run_command(*create_rotation("a"))
    expected = cluster.read_state()
    cluster.run_command("agents", "revoke", "a")
    paths = sorted(path for path in Path(cluster.repository_url, "log").rglob("*") if path.is_file())
    for path in (paths[2], paths[-1]):
        path.unlink()
    assert paths[-1].name in cluster.restore_repository("--fork")["warning"]
    assert cluster.read_state() == expected


def test_takeover_from_a_backup_ignores_damage_that_a_snapshot_covers(cluster):
    """prefix-1."""
    sorted(path for path in Path(cluster.repository_url, "log").rglob("*") if path.is_file())[2].unlink()
    assert "repository init" not in cluster.restore_backup(cluster.create_backup(), "--take-over")["warning"]


def has_whole_history(url, key_directory):
    arguments = ["verify", url, "--recovery-key", str(key_directory / "recovery.key"), "--json"]
    result = CliRunner().invoke(application, arguments, catch_exceptions=False)
    return json.loads(result.stdout)["has_whole_history"]


def assert_missing_objects_are_named(url, key_directory, prefix):
    paths = sorted(Path(url, prefix).iterdir())
    assert paths
    for path in paths:
        moved_path = path.rename(key_directory / "moved")
        with pytest.raises(DamagedRepositoryError, match=f"{prefix}/{path.name}.* is missing"):
            has_whole_history(url, key_directory)
        moved_path.rename(path)


def test_verification_names_the_missing_policy_of_any_pruned_partition(cluster):
    assert has_whole_history(cluster.repository_url, cluster.root)
    assert_missing_objects_are_named(cluster.repository_url, cluster.root, "policies")


def test_verification_of_a_repository_that_starts_at_a_snapshot_names_each_missing_object(cluster):
    backup_directory = cluster.create_backup()
    with suspend_repository(cluster):
        url = cluster.restore_backup(backup_directory, "--fork")["repository"]
    key_directory, writer = cluster.directory / "authority", SnapshotWriter(attach_repository(cluster))
    Path(url, "skips").rename(cluster.root / "skips")
    assert not has_whole_history(url, key_directory)
    (cluster.root / "skips").rename(Path(url, "skips"))
    assert not has_whole_history(url, key_directory)
    copy_skipped_history(cluster.archive, cluster.archive.entries.history.source, writer)
    assert has_whole_history(url, key_directory)
    for prefix in ("snapshots", "history", "policies"):
        assert_missing_objects_are_named(url, key_directory, prefix)


def test_rehearsal_verifies_the_rounds_that_it_has(cluster):
    def answer_status(request, answer):
        return SimpleNamespace(replicas=[SimpleNamespace(name="replica-0", state="serving")])

    cluster.restore_repository("--allow-running-original")
    cluster.change_weights()
    with cluster.intercept_once(api.GetStatus, answer_status):
        report = cluster.run_command("versions", "verify")
    first_index, head_index = cluster.archive.first_index, cluster.archive.head_index
    assert report["is_valid"] and report["log"]["first_index"] == first_index > 1
    assert report["log"]["head_hash"] == cluster.archive.head_hash.hex()
    entries = cluster.archive.read_entries(first_index, head_index)
    entries[1] = entries[1].replace(decode_entry(entries[1]).commit_id, bytes(16))
    with pytest.raises(ChainError, match=f"index={first_index + 2}"):
        verify_retained_log(AdminClient(cluster.operators[0]), [entries], first_index)
