"""`backup restore PATH`: later changes are kept or named, and no version is reused."""

import contextlib
import json
import re
import shutil
import time
from pathlib import Path

import pytest

from fleetgrad.cli.repository import verify_repository
from fleetgrad.config.replica import load_endpoints
from fleetgrad.coordinator.entries import Fenced
from fleetgrad.deployment import backup
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import FencedError, RepositoryError, UnreachableRepositoryError
from fleetgrad.repository.stores import DirectoryStore
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.archive import Archive
from tests.deployment.restore.harness import lose_repository, read_files, suspend_repository


@pytest.mark.parametrize("options", [["--allow-running-original"], ["--take-over"]])
def test_later_changes_are_read_from_the_repository(cluster, options):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "revoke", "a")
    cluster.take_over()
    cluster.run_command("training", "pause", "--reason", "poisoning")
    expected_state, backup_files = cluster.read_state(), read_files(backup_directory)
    repository_files = read_files(cluster.repository_url)
    report = cluster.restore_backup(backup_directory, *options)
    assert (cluster.read_state(), cluster.archive.state.operator_pause_reason) == (
        expected_state,
        "poisoning",
    )
    assert "missing" not in report["warning"] and (report["backup_version"], report["source_version"]) == (
        1,
        2**42,
    )
    cluster.run_command("agents", "revoke", "b")
    assert (read_files(cluster.repository_url) != repository_files) == (
        "--allow-running-original" not in options
    )
    assert read_files(backup_directory) == backup_files


def test_later_takeover_on_another_machine_has_the_changes_of_a_restored_backup(cluster):
    original_directory = cluster.directory
    version = cluster.restore_backup(cluster.create_backup(), "--take-over")["version"]
    cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "state", ignore_errors=True)
    assert (version, cluster.take_over()["version"]) == (2**42, 2**42 + 2**26)
    assert cluster.read_state()[0]["a"].is_revoked
    cluster.open_cluster(original_directory)
    with pytest.raises(FencedError):
        cluster.upload_log()


@pytest.mark.parametrize("is_reachable", [True, False])
@pytest.mark.parametrize(
    "options", [[], ["--hosts", "127.0.0.2,127.0.0.3,127.0.0.4"], ["--repository", "new"]]
)
def test_restore_without_a_choice_changes_nothing_and_names_the_three(
    cluster, monkeypatch, options, is_reachable
):
    monkeypatch.chdir(cluster.root)
    if not is_reachable:
        lose_repository(cluster)
    backup_directory, files = cluster.create_backup(), read_files(cluster.root)
    with pytest.raises(InputError, match=r"--take-over.* --allow-running-original.* --fork"):
        cluster.restore_backup(backup_directory, *options)
    assert read_files(cluster.root) == files


def test_takeover_from_a_backup_keeps_the_addresses(cluster):
    expected_endpoints = load_endpoints(cluster.directory)
    cluster.restore_backup(cluster.create_backup(), "--take-over")
    assert load_endpoints(cluster.directory) == expected_endpoints


def test_fork_of_a_readable_repository_is_refused(cluster):
    backup_directory, files = cluster.create_backup(), read_files(cluster.root)
    with pytest.raises(InputError, match="is readable"):
        cluster.restore_backup(backup_directory, "--fork")
    assert read_files(cluster.root) == files


@pytest.mark.parametrize("replaces_key", [False, True])
def test_repaired_repository_names_the_cluster_that_was_restored_without_it(cluster, replaces_key):
    backup_directory, options = cluster.create_backup(), ["--replace-server-key"] * replaces_key
    path = max(read_files(Path(cluster.repository_url, "log")))
    path.rename(cluster.root / "object")
    fork = cluster.restore_backup(backup_directory, "--fork", *options)
    (cluster.root / "object").rename(path)
    shutil.rmtree(cluster.root / "state")
    if replaces_key:
        with pytest.raises(InputError, match="replaced this server key"):
            cluster.take_over()
    files = read_files(cluster.repository_url)
    with pytest.raises(InputError, match=f"only in repository={fork['repository']}"):
        cluster.take_over(*options)
    assert read_files(cluster.repository_url) == files
    report = cluster.take_over("--abandon-forks", *options)
    assert fork["repository"] in report["warning"] and report["version"] == fork["version"] + 2**26
    Path(cluster.repository_url, key := f"forks/{fork['version']}").write_text("{}")
    with pytest.raises(RepositoryError, match=key):
        verify_repository(cluster.repository_url, cluster.root / "recovery.key")
    assert f"{key} is damaged" in cluster.take_over()["warning"]  # its fork is already abandoned


def test_test_of_a_forked_cluster_records_nothing_in_the_old_repository(cluster):
    backup_directory, url = cluster.create_backup(), Path(cluster.repository_url)
    url.rename(cluster.root / "unmounted")
    cluster.restore_backup(backup_directory, "--fork")
    assert [fork.url for fork in cluster.archive.state.forks] == [str(url)]
    files = read_files((cluster.root / "unmounted").rename(url))
    cluster.restore_backup(cluster.create_backup("fork"), "--allow-running-original")
    assert (cluster.archive.state.forks, read_files(url)) == ((), files)


@pytest.mark.parametrize("fault", ["unreachable", "damaged"])
def test_unreadable_later_changes_are_announced(cluster, fault):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "revoke", "a")
    cluster.run_command("agents", "quarantine", "b")
    if fault == "damaged":
        (path := max(read_files(Path(cluster.repository_url, "log")))).unlink()
    else:
        lose_repository(cluster)
    with pytest.raises(RepositoryError):
        cluster.restore_backup(backup_directory, "--take-over")
    report = cluster.restore_backup(backup_directory, "--fork")
    assert f"every change after {report['backup_time']} is missing" in report["warning"]
    assert (path.name if fault == "damaged" else cluster.repository_url) in report["warning"]
    assert cluster.read_state()[0]["a"].is_revoked == (fault == "damaged")
    (path := cluster.root / "new.csv").write_text("name\nnew")
    with pytest.raises(InputError, match="may have a key that the restore"):
        cluster.run_command("agents", "enrol", path, "--output-directory", cluster.root / "keys")


def test_takeover_from_a_survivor_adds_its_unarchived_entries_to_the_repository(cluster):
    cluster.uploads_log, original_directory = False, cluster.directory
    cluster.run_command("agents", "revoke", "a")
    cluster.append_body(Fenced("an interrupted takeover"))
    cluster.restore_backup(cluster.create_backup(), "--take-over")
    cluster.take_over()
    assert cluster.read_state()[0]["a"].is_revoked and not cluster.archive.state.fence_reason
    cluster.uploads_log = True
    cluster.open_cluster(original_directory)
    with pytest.raises(FencedError):
        cluster.upload_log()


@pytest.mark.parametrize("options", [["--fork"], ["--take-over"]])
def test_backup_of_a_replaced_cluster_is_refused(cluster, options):
    cluster.change_weights()
    backup_directory = cluster.create_backup()
    cluster.take_over()
    with pytest.raises(InputError, match="restore from that repository"):
        cluster.restore_backup(backup_directory, *options)


@pytest.mark.parametrize("evidence", ["record", "clock"])
def test_repeated_restores_of_one_backup_reuse_no_version(cluster, advance_clock, evidence):
    lose_repository(cluster)
    backup_directory = cluster.create_backup()
    for index in range(3):
        cluster.commit_version()
        state = cluster.archive.state
        advance_clock(-7200 if evidence == "record" else 1)
        if evidence == "clock":  # as on another machine
            shutil.rmtree(cluster.root / "state", ignore_errors=True)
        report = cluster.restore_backup(
            shutil.copytree(backup_directory, cluster.root / f"copy-{index}"), "--fork"
        )
        assert state.version + 10**6 < report["version"] < 2**53
        assert evidence == "clock" or state.repository.url in report["warning"]


def test_clock_before_the_creation_or_the_last_restore_reuses_no_version(cluster, monkeypatch):
    max_version = int(time.time() * 1000)  # that of a restore by release 0.7.0
    for index, unix_time in enumerate([60.0, time.time() + 2 * 86_400, time.time()]):
        monkeypatch.setattr(time, "time", lambda unix_time=unix_time: unix_time)
        lose_repository(cluster)
        version = cluster.restore_backup(cluster.create_backup(f"backup-{index}"), "--fork")["version"]
        assert version >= max_version + 2**26
        max_version = version


@pytest.mark.parametrize("is_takeover", [False, True])
def test_replaced_server_key_does_not_silently_return(cluster, is_takeover):
    backup_directory, leaked_key = cluster.create_backup(), cluster.public_key
    if not is_takeover:
        lose_repository(cluster)
    arguments = backup_directory, "--take-over" if is_takeover else "--fork"
    cluster.restore_backup(*arguments, "--replace-server-key")
    with pytest.raises(InputError, match=r"replaced th\w+ server key"):
        cluster.restore_backup(*arguments)
    cluster.restore_backup(*arguments, "--replace-server-key")
    assert cluster.public_key != leaked_key


def test_restore_needs_no_writable_state_directory(cluster):
    (cluster.root / "state").touch()
    lose_repository(cluster)
    assert cluster.restore_backup(cluster.create_backup(), "--fork")["backup_version"] == 1


@pytest.mark.parametrize("url", ["s3://bucket/path", "gs://bucket", "https://host/path"])
def test_backup_is_never_written_to_a_url(cluster, monkeypatch, url):
    monkeypatch.chdir(cluster.root)
    with pytest.raises(InputError, match=re.escape("not a URL")):
        cluster.run_command("backup", "create", url)
    assert list(cluster.root.glob("*:")) == []


@pytest.mark.parametrize("unix_time", [60.0, 1_735_689_601.0])
def test_forks_on_two_machines_with_an_early_clock_get_distinct_versions(cluster, monkeypatch, unix_time):
    lose_repository(cluster)
    backup_directory, versions = cluster.create_backup(), []
    monkeypatch.setattr(time, "time", lambda: unix_time)
    for _ in range(2):
        shutil.rmtree(cluster.root / "state", ignore_errors=True)
        versions.append(cluster.restore_backup(backup_directory, "--fork")["version"])
    assert versions[0] != versions[1] and min(versions) >= 2**42


@pytest.mark.parametrize("option", ["--allow-running-original", "--take-over"])
def test_only_a_successor_of_production_extends_its_backup(cluster, option):
    backup_directory = cluster.create_backup()
    cluster.run_command("agents", "revoke", "a")
    cluster.restore_repository(option)
    with contextlib.closing(Archive(backup_directory / backup.ARCHIVE_FILE)) as archive:
        expected_hash = cluster.archive.head_hash if option == "--take-over" else archive.head_hash
        with (
            contextlib.nullcontext()
            if option == "--take-over"
            else pytest.raises(InputError, match="another cluster")
        ):
            backup._copy_new_entries(AdminClient(cluster.operators[0]), archive)
        assert archive.head_hash == expected_hash


def test_takeover_after_a_failed_fork_has_no_recovery_key(cluster, monkeypatch):
    def refuse_write(*_):
        raise UnreachableRepositoryError("injected outage")

    backup_directory, directory = cluster.create_backup(), cluster.root / "restored"
    with monkeypatch.context() as patch, suspend_repository(cluster), pytest.raises(RepositoryError):
        patch.setattr(DirectoryStore, "create_object", refuse_write)
        cluster.restore_backup(backup_directory, "--fork", directory=directory)
    cluster.take_over(directory=directory)
    assert not list(directory.rglob("recovery.key"))


def test_fenced_cluster_extends_only_a_new_backup(cluster):
    """fenced-1."""
    backup_directory, client = cluster.create_backup(), AdminClient(cluster.operators[0])
    cluster.append_body(Fenced("a takeover"))
    with contextlib.closing(Archive(backup_directory / backup.ARCHIVE_FILE)) as archive:
        expected_hash = archive.head_hash
        with pytest.raises(InputError, match="is fenced: a takeover"):
            backup._copy_new_entries(client, archive)
        assert archive.head_hash == expected_hash
        backup._copy_new_entries(client, archive, is_new=True)
        assert archive.head_hash == cluster.archive.head_hash


def test_fork_of_a_fenced_log_does_not_date_the_loss_by_its_last_entry(cluster):
    """fenced-1."""
    cluster.append_body(Fenced("a takeover"))
    lose_repository(cluster)
    report = cluster.restore_backup(cluster.create_backup(), "--fork")
    assert f"unknown time before {report['backup_time']}" in report["warning"]
    assert "every change after" not in report["warning"]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_takeover_from_a_backup_names_an_earlier_damaged_object(cluster, is_damaged):
    """prefix-1."""
    cluster.run_command("agents", "revoke", "a")
    path = max(read_files(Path(cluster.repository_url, "log")))
    cluster.run_command("agents", "quarantine", "b")
    backup_directory = cluster.create_backup()
    if is_damaged:
        path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(RepositoryError, match="takeover from a backup"):
            cluster.take_over()
    warning = cluster.restore_backup(backup_directory, "--take-over")["warning"]
    assert (path.name in warning, "repository init" in warning) == (is_damaged, is_damaged)
    assert cluster.read_state()[0]["a"].is_revoked


def test_verification_names_a_fork_record_with_a_changed_url(cluster):
    """fork-record-2."""
    backup_directory, arguments = (
        cluster.create_backup(),
        (cluster.repository_url, cluster.root / "recovery.key"),
    )
    object_path = max(read_files(Path(cluster.repository_url, "log")))
    object_path.rename(cluster.root / "object")
    fork = cluster.restore_backup(backup_directory, "--fork")
    (cluster.root / "object").rename(object_path)
    path = Path(cluster.repository_url, key := f"forks/{fork['version']}")
    verify_repository(*arguments)
    record = json.loads(path.read_text())
    path.write_text(json.dumps(record | {"repository": "/other"}))
    with pytest.raises(RepositoryError, match=key):
        verify_repository(*arguments)
    del record["checksum"]  # as in release 0.8.0
    path.write_text(json.dumps(record))
    verify_repository(*arguments)


@pytest.mark.xfail(reason="fenced-2", raises=AssertionError, strict=True)
def test_replaced_cluster_extends_no_backup_before_it_finds_the_fence(cluster):
    backup_directory, original_directory = cluster.create_backup(), cluster.directory
    cluster.take_over()
    cluster.open_cluster(original_directory)
    cluster.commit_version()
    with contextlib.closing(Archive(backup_directory / backup.ARCHIVE_FILE)) as archive:
        expected_hash = archive.head_hash
        with contextlib.suppress(InputError):
            backup._copy_new_entries(AdminClient(cluster.operators[0]), archive)
        assert archive.head_hash == expected_hash
