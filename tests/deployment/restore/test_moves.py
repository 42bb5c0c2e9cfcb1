"""The histories of `repository init` that release 0.8.0 could not restore, or restored incompletely."""

import shutil
from pathlib import Path

import pytest

from fleetgrad.deployment.restore.source_log import SourceLog
from fleetgrad.deployment.restore.staging import StagedRestore
from fleetgrad.errors import FleetgradError, InputError, UnconfirmedChangeError
from fleetgrad.repository.errors import FencedError, RepositoryError, UnreachableRepositoryError
from fleetgrad.repository.stores import DirectoryStore
from fleetgrad.server.admin import api
from fleetgrad.storage.archive import Archive
from tests.deployment.restore.harness import read_files
from tests.deployment.restore.moving_cluster import MovingCluster, hide_directories, mount_directory


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    cluster = MovingCluster(tmp_path, monkeypatch)
    cluster.enrol_device("a")
    cluster.commit_rounds()
    return cluster


def commit_move(cluster, name="new", abandons_current=False):
    """Commit the entry, and upload nothing."""
    write_id, link = (
        api.WriteId(name.encode().ljust(16), cluster.archive.head_index),
        cluster.archive.state.repository,
    )
    cluster.answer_request(
        api.CreateRepository(write_id, link.repository_id, str(cluster.root / name), None, abandons_current)
    )
    return cluster.root / name


def close_old_repository(cluster, link):
    cluster.get_uploader(link).close_repository(cluster.archive, cluster.archive.head_index)


@pytest.mark.parametrize("is_pruned", [False, True])
@pytest.mark.parametrize("source", ["repository", "backup"])
def test_closed_repository_leads_to_its_empty_successor(cluster, is_pruned, source):
    """Release 0.8.0 closed the old repository first."""
    assert not is_pruned or cluster.prune_archive()
    link, backup_directory = cluster.archive.state.repository, cluster.create_backup()
    url = commit_move(cluster)
    close_old_repository(cluster, link)
    with pytest.raises(RepositoryError, match="restore from the cluster's previous repository"):
        cluster.restore_source(url, "--take-over")
    report = cluster.restore_source(link.url if source == "repository" else backup_directory, "--take-over")
    assert report["repository"] == cluster.verify_repository(link.url)["replaced_by"] == str(url)
    cluster.restore_source(url, "--take-over")
    assert list(cluster.read_state()[0]) == ["a"]


def test_closed_repository_is_forked_if_its_successor_is_lost(cluster):
    cluster.move_repository("new")
    shutil.rmtree(cluster.root / "new")
    with pytest.raises(RepositoryError, match=r"new is unreachable.*--fork"):
        cluster.take_over()
    assert "is missing" in cluster.restore_repository("--fork")["warning"]
    assert list(cluster.read_state()[0]) == ["a"]


def test_nothing_is_confirmed_until_the_old_repository_is_closed_or_abandoned(cluster):
    url = commit_move(cluster)
    with hide_directories(cluster.repository_url):
        with pytest.raises(InputError, match="waits for the previous repository"):
            cluster.move_repository("new")
        with pytest.raises(UnconfirmedChangeError, match="waits for the previous repository"):
            cluster.enrol_device("b")
        assert not cluster.verify_repository(url)["has_whole_history"]
        cluster.move_repository("new", "--abandon-current")
        cluster.enrol_device("c")
    cluster.close_abandoned_repositories()
    cluster.take_over()
    assert sorted(cluster.read_state()[0]) == ["a", "b", "c"]


def test_takeover_of_the_old_repository_fences_a_moving_cluster(cluster):
    original_directory = cluster.directory
    commit_move(cluster)
    backup_directory = cluster.create_backup()
    cluster.take_over()
    with pytest.raises(InputError, match="restore from that repository"):
        cluster.restore_backup(backup_directory, "--take-over")
    cluster.open_cluster(original_directory)
    with pytest.raises(FencedError):
        cluster.upload_log()


def test_takeover_from_a_backup_of_an_unfinished_move_closes_the_old_repository(cluster):
    commit_move(cluster)
    cluster.restore_backup(cluster.create_backup(), "--take-over")
    cluster.enrol_device("b")
    cluster.take_over()
    assert sorted(cluster.read_state()[0]) == ["a", "b"]


@pytest.mark.parametrize("later_step", ["move", "takeover", "rehearsal"])
def test_abandoned_repository_is_closed_whenever_it_returns(cluster, later_step):
    with hide_directories(cluster.repository_url):
        cluster.move_repository("second", "--abandon-current")
        if later_step == "move":
            cluster.move_repository("third")
        else:
            option = "--take-over" if later_step == "takeover" else "--allow-running-original"
            cluster.restore_source(cluster.root / "second", option)
        cluster.enrol_device("b")
    files = read_files(cluster.repository_url)
    cluster.close_abandoned_repositories()
    if later_step == "rehearsal":
        assert read_files(cluster.repository_url) == files
    else:
        cluster.take_over()
        assert sorted(cluster.read_state()[0]) == ["a", "b"]


def test_empty_repository_has_no_whole_history(cluster):
    assert cluster.prune_archive()
    url, names = commit_move(cluster), ("is_restorable", "has_whole_history")
    assert [cluster.verify_repository(url)[name] for name in names] == [False, False]
    cluster.upload_log()
    assert [cluster.verify_repository(url)[name] for name in names] == [True, False]
    cluster.copy_history()
    assert [cluster.verify_repository(url)[name] for name in names] == [True, True]


def copy_archive(cluster):
    return Archive(cluster.create_backup("other-replica") / "archive.sqlite")


def copy_new_entries(source, target):
    target.append_entries(source.read_entries(target.head_index + 1, source.head_index))


def test_pruned_replica_reads_every_version_from_a_repository_that_an_unpruned_one_filled(cluster):
    cluster.commit_rounds()
    unpruned_archive = copy_archive(cluster)
    assert cluster.prune_archive()
    url = commit_move(cluster)
    copy_new_entries(cluster.archive, unpruned_archive)
    cluster.upload_log(unpruned_archive)
    assert cluster.verify_repository(url)["has_whole_history"]
    shutil.rmtree(cluster.repository_url)
    cluster.open_cluster(cluster.directory)  # empties the caches
    cluster.copy_history()
    for version in range(60):
        assert cluster.archive.get_coefficients(version).digest == cluster.archive.state.policy_digest


def test_replica_with_the_only_copy_of_old_rounds_uploads_them_and_prunes_again(cluster):
    unpruned_archive = copy_archive(cluster)
    assert cluster.prune_archive()
    shutil.rmtree(cluster.repository_url)
    cluster.move_repository("new", "--abandon-current")
    copy_new_entries(cluster.archive, unpruned_archive)
    cluster.copy_history(unpruned_archive)
    assert cluster.verify_repository(cluster.root / "new")["has_whole_history"]
    assert cluster.prune_archive(unpruned_archive)


@pytest.mark.parametrize("options", [[], ["--replace-server-key"]])
def test_repeated_takeover_returns_its_report_only_while_the_cluster_has_confirmed_nothing(cluster, options):
    directory = cluster.root / "restored"
    report = cluster.take_over(*options, directory=directory)
    assert cluster.take_over(*options, directory=directory) == report
    cluster.open_cluster(Path(shutil.copytree(directory, cluster.root / "hosts")))
    cluster.enrol_device("b")
    with pytest.raises(InputError, match="is not empty"):
        cluster.take_over(*options, directory=directory)


@pytest.mark.parametrize("option", ["--take-over", "--fork", "--allow-running-original"])
def test_every_restore_publishes_its_addresses(cluster, option):
    backup_directory = cluster.create_backup()
    with hide_directories(*[cluster.repository_url] * (option == "--fork")):
        cluster.restore_backup(backup_directory, option, "--hosts", "127.0.0.2,127.0.0.3,127.0.0.4")
    assert cluster.archive.state.membership.list_addresses() == list(cluster.config.replicas)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_restore_with_a_new_server_key_still_copies_the_pruned_rounds(cluster, monkeypatch, is_repeated):
    assert cluster.prune_archive()
    cluster.move_repository("new")
    arguments = cluster.root / "new", "--take-over", "--replace-server-key"
    if is_repeated:
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(StagedRestore, "write_cluster", lambda *_: 1 / 0)
            cluster.restore_source(*arguments)
    cluster.restore_source(*arguments)
    cluster.copy_history()
    assert cluster.verify_repository(cluster.root / "new")["has_whole_history"]


def test_rehearsal_gets_no_key_of_production(cluster):
    production_key = cluster.private_key
    cluster.restore_repository("--allow-running-original", "--replace-server-key")
    assert production_key not in cluster.list_keys()


@pytest.mark.parametrize("is_lost", [False, True])
def test_unfilled_repository_does_not_hide_the_history_before_it(cluster, is_lost):
    assert cluster.prune_archive()
    url = commit_move(cluster, "unfilled")
    if is_lost:
        shutil.rmtree(url)
    cluster.move_repository("third", "--abandon-current")
    cluster.open_cluster(cluster.directory)  # empties the caches
    cluster.copy_history()
    assert cluster.verify_repository(cluster.root / "third")["has_whole_history"]


def test_repository_that_was_replaced_at_its_url_is_closed_when_it_returns(cluster):
    url = Path(cluster.repository_url)
    old_path = url.rename(cluster.root / "unmounted")
    cluster.move_repository(url, "--abandon-current")
    cluster.enrol_device("b")
    new_files = read_files(url)
    cluster.close_abandoned_repositories()
    assert read_files(url) == new_files
    with mount_directory(old_path, url):
        cluster.close_abandoned_repositories()
        with pytest.raises(RepositoryError, match="has repository_id="):
            cluster.take_over()
    cluster.take_over()
    assert sorted(cluster.read_state()[0]) == ["a", "b"]


def test_move_waits_for_log_format_3_unless_it_abandons(tmp_path, monkeypatch):
    monkeypatch.setattr("fleetgrad.coordinator.genesis.LOG_FORMAT", 2)
    cluster = MovingCluster(tmp_path, monkeypatch)
    with pytest.raises(api.UnavailableError, match="upgrade every replica first"):
        cluster.move_repository("new")
    assert not (tmp_path / "new").exists()
    cluster.move_repository("new", "--abandon-current")
    assert cluster.archive.state.repository.url == str(tmp_path / "new")


def test_move_is_not_sent_to_a_replica_of_an_earlier_release(cluster, monkeypatch):
    monkeypatch.setattr("tests.server.operator_harness.__version__", "0.8.0")
    with pytest.raises(InputError, match=r"replica-0 runs release 0\.8\.0"):
        cluster.move_repository("new")
    assert not (cluster.root / "new").exists()


@pytest.mark.parametrize("source", ["backup", "repository"])
def test_takeover_across_a_move_keeps_the_replaced_key_without_a_root_key(tmp_path, monkeypatch, source):
    monkeypatch.setattr("fleetgrad.deployment.creation.create_first_keys", lambda *_: None)
    cluster = MovingCluster(tmp_path, monkeypatch)
    cluster.upload_log()
    backup_directory, leaked_key = cluster.create_backup(), cluster.public_key
    if source == "repository":
        cluster.move_repository("second")
    cluster.take_over("--replace-server-key")
    new_key = cluster.public_key
    cluster.move_repository("third")
    cluster.restore_source(backup_directory if source == "backup" else cluster.repository_url, "--take-over")
    assert cluster.archive.state.keys is None and cluster.public_key == new_key != leaked_key


@pytest.mark.parametrize("state", ["backup", "repository", "unfinished_move"])
def test_repository_that_refuses_writes_is_forked_with_every_change(cluster, monkeypatch, state):
    def create_object(store, key, data, create=DirectoryStore.create_object):
        if store.url == cluster.repository_url:
            raise UnreachableRepositoryError("No space left on device")
        return create(store, key, data)

    source = cluster.create_backup() if state == "backup" else cluster.repository_url
    cluster.enrol_device("b")
    if state == "unfinished_move":
        commit_move(cluster)
        source = cluster.create_backup()
    monkeypatch.setattr(DirectoryStore, "create_object", create_object)
    with pytest.raises(RepositoryError, match="No space left"):
        cluster.restore_source(source, "--take-over")
    warning = cluster.restore_source(source, "--fork")["warning"]
    assert "is not fenced" in warning and "is missing" not in warning
    assert sorted(cluster.read_state()[0]) == ["a", "b"]


@pytest.mark.parametrize("is_lost", [False, True])
def test_half_filled_repository_is_forked_only_if_the_previous_one_is_lost(cluster, is_lost):
    last_index = cluster.archive.head_index
    cluster.enrol_device("b")
    url = commit_move(cluster)
    cluster.get_uploader(cluster.archive.state.repository).upload_segment(cluster.archive, last_index)
    with pytest.raises(RepositoryError, match="Only if those are lost, --fork"):
        cluster.restore_source(url, "--take-over")
    if is_lost:
        shutil.rmtree(cluster.repository_url)
        assert "is missing" in cluster.restore_source(url, "--fork")["warning"]
    else:
        with pytest.raises(InputError, match=f"previous repository={cluster.repository_url} is readable"):
            cluster.restore_source(url, "--fork")
        cluster.take_over()
    assert sorted(cluster.read_state()[0]) == (["a"] if is_lost else ["a", "b"])


@pytest.mark.parametrize("unfinished_move_count", [1, 2])
def test_fork_finds_the_previous_repository_that_a_short_prefix_does_not_name(cluster, unfinished_move_count):
    """backup-6 (0.8.0)."""
    last_index, first_url = cluster.archive.head_index, cluster.repository_url
    cluster.move_repository("second")
    shutil.rmtree(first_url)
    cluster.enrol_device("b")
    for number in range(unfinished_move_count):
        url = commit_move(cluster, f"new-{number}", abandons_current=number > 0)
        cluster.get_uploader(cluster.archive.state.repository).upload_segment(cluster.archive, last_index)
    with pytest.raises(InputError, match=f"previous repository={cluster.root / 'second'} is readable"):
        cluster.restore_source(url, "--fork")
    cluster.restore_source(cluster.root / "second", "--take-over")
    assert sorted(cluster.read_state()[0]) == ["a", "b"]


@pytest.mark.parametrize("takeover_count", [1, 2])
def test_new_server_key_without_a_root_key_still_copies_the_pruned_rounds(
    tmp_path, monkeypatch, takeover_count
):
    """tools-8 (0.8.0)."""
    monkeypatch.setattr("fleetgrad.deployment.creation.create_first_keys", lambda *_: None)
    cluster = MovingCluster(tmp_path, monkeypatch)
    cluster.enrol_device("a")
    cluster.commit_rounds()
    assert cluster.prune_archive()
    cluster.move_repository("new")
    for _ in range(takeover_count):
        cluster.restore_source(cluster.root / "new", "--take-over", "--replace-server-key")
    cluster.copy_history()
    assert cluster.verify_repository(cluster.root / "new")["has_whole_history"]


def test_fork_with_a_new_server_key_and_no_root_key_still_copies_the_pruned_rounds(tmp_path, monkeypatch):
    """t-losses-2."""
    monkeypatch.setattr("fleetgrad.deployment.creation.create_first_keys", lambda *_: None)
    cluster = MovingCluster(tmp_path, monkeypatch)
    cluster.enrol_device("a")
    cluster.commit_rounds()
    assert cluster.prune_archive()
    backup = cluster.create_backup()
    with monkeypatch.context() as patch:
        patch.setattr(SourceLog, "_find_write_error", lambda _: "the repository is read-only")
        report = cluster.restore_source(backup, "--fork", "--replace-server-key")
    cluster.copy_history()
    shutil.copy(cluster.directory / "authority" / "recovery.key", cluster.root)
    assert cluster.verify_repository(report["repository"])["has_whole_history"]


@pytest.mark.parametrize("source", ["repository", "backup"])
@pytest.mark.parametrize("option", ["--take-over", "--fork"])
def test_repository_with_a_damaged_closure_names_its_successor(cluster, source, option):
    """observed-5."""
    old_url, backup_directory = cluster.repository_url, cluster.create_backup()
    cluster.move_repository("new")
    cluster.enrol_device("b")
    max(read_files(Path(old_url, "log"))).write_bytes(b"damaged")
    source = old_url if source == "repository" else backup_directory
    with pytest.raises(InputError, match=f"moved to repository={cluster.root / 'new'}, which is readable"):
        cluster.restore_source(source, option)
    with hide_directories(cluster.root / "new"):
        assert "every change after" in cluster.restore_source(source, "--fork")["warning"]
    assert list(cluster.read_state()[0]) == ["a"]


def test_repository_that_lost_its_closure_and_witness_names_its_successor(cluster):
    old_url = cluster.repository_url
    cluster.move_repository("new")
    for name in ("log", "witness"):
        max(read_files(Path(old_url, name))).unlink()
    with pytest.raises(InputError, match=f"moved to repository={cluster.root / 'new'}, which is readable"):
        cluster.restore_source(old_url, "--take-over")
    with pytest.raises(RepositoryError, match="is missing, and with it the move"):
        cluster.verify_repository(old_url)


@pytest.mark.parametrize("key", ["first-fence", "successor"])
def test_verification_names_a_damaged_copy(cluster, key):
    old_url = cluster.repository_url
    cluster.move_repository("new")
    Path(old_url, key).write_bytes(b"damaged")
    with pytest.raises(RepositoryError, match=f"object {key} of .* is damaged"):
        cluster.verify_repository(old_url)


def recreate_repository(cluster):
    """Return a backup from before the loss of the repository."""
    backup_directory = cluster.create_backup()
    shutil.rmtree(cluster.repository_url)
    cluster.move_repository(Path(cluster.repository_url), "--abandon-current")
    cluster.enrol_device("b")
    return backup_directory


@pytest.mark.parametrize("option", ["--take-over", "--fork"])
def test_older_backup_leads_to_the_repository_that_was_created_again(cluster, option):
    """recreated-1."""
    backup_directory = recreate_repository(cluster)
    with pytest.raises(InputError, match=r"has later changes; restore from that URL$"):
        cluster.restore_backup(backup_directory, option, "--recovery-key", cluster.root / "recovery.key")
    cluster.take_over()
    assert sorted(cluster.read_state()[0]) == ["a", "b"]


def test_backup_that_ends_among_pruned_rounds_leads_to_the_recreated_repository(cluster):
    """recreated-3."""
    backup_directory = cluster.create_backup()
    cluster.commit_rounds(60)
    assert cluster.prune_archive()
    shutil.rmtree(cluster.repository_url)
    cluster.move_repository(Path(cluster.repository_url), "--abandon-current")
    cluster.enrol_device("b")
    with pytest.raises(InputError, match=r"has later changes; restore from that URL$"):
        cluster.restore_backup(backup_directory, "--fork", "--recovery-key", cluster.root / "recovery.key")


def test_early_backup_leads_to_a_successor_that_has_only_the_copied_history(cluster):
    """recreated-4."""
    backup_directory, old_url = cluster.create_backup(), cluster.repository_url
    cluster.commit_rounds(60)
    assert cluster.prune_archive()
    cluster.move_repository("new")
    cluster.copy_history()
    cluster.enrol_device("b")
    shutil.rmtree(cluster.root / "new/snapshots")
    for path in sorted(Path(old_url).glob("log/*/*/*"))[2:]:
        path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match="restore from that URL"):
        cluster.restore_backup(backup_directory, "--fork", "--recovery-key", cluster.root / "recovery.key")


def test_older_backup_is_forked_if_the_recreated_repository_is_damaged(cluster):
    """recreated-2."""
    backup_directory = recreate_repository(cluster)
    [path] = Path(cluster.repository_url).glob("log/*/*/*01")
    path.write_bytes(path.read_bytes()[:-1])
    cluster.restore_backup(backup_directory, "--fork", "--recovery-key", cluster.root / "recovery.key")
    assert "a" in cluster.read_state()[0]


def test_older_backup_without_the_recovery_key_names_the_url_before_a_fork(cluster):
    """recreated-1."""
    backup_directory = recreate_repository(cluster)
    with pytest.raises(RepositoryError, match=r"restore from that URL with its recovery key.*--fork"):
        cluster.restore_backup(backup_directory, "--take-over")
    assert "restore from that URL" in cluster.restore_backup(backup_directory, "--fork")["warning"]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_fork_of_a_backup_names_the_pruned_rounds_that_it_lacks(cluster, is_pruned):
    """pruned-fork-1."""
    cluster.commit_rounds(60)
    assert not is_pruned or cluster.prune_archive()
    backup_directory = cluster.create_backup()
    shutil.rmtree(cluster.repository_url)
    assert ("pruned" in cluster.restore_backup(backup_directory, "--fork")["warning"]) == is_pruned


def move_pruned_cluster(cluster):
    """Delete the old repository once the new one has the whole history."""
    old_url = cluster.repository_url
    cluster.commit_rounds(60)
    assert cluster.prune_archive()
    cluster.move_repository("new")
    cluster.copy_history()
    url = cluster.root / "new"
    assert cluster.verify_repository(url)["has_whole_history"]
    shutil.rmtree(old_url)
    cluster.enrol_device("b")
    cluster.repository_url = str(url)
    return url


@pytest.mark.parametrize("pattern", ["snapshots/*", "log/*/*/*01"])
def test_moved_repository_is_restored_without_its_snapshot_or_its_skip(cluster, pattern):
    """snapshot-1."""
    [path] = move_pruned_cluster(cluster).glob(pattern)
    expected_state, state = cluster.read_state(), cluster.archive.state
    path.write_bytes(path.read_bytes()[:-1])
    for _ in range(2):
        cluster.take_over()
        assert cluster.read_state() == expected_state
        assert cluster.archive.find_hash(state.head_index) == state.head_hash


def test_only_a_fork_restores_a_copied_history_with_a_missing_partition(cluster):
    """snapshot-1."""
    url = move_pruned_cluster(cluster)
    shutil.rmtree(url / "snapshots")
    sorted((url / "history").iterdir())[1].unlink()
    with pytest.raises(RepositoryError, match="skips to"):
        cluster.take_over()
    assert "is missing, because" in cluster.restore_repository("--fork")["warning"]
    assert sorted(cluster.read_state()[0]) == ["a"]


def test_early_backup_is_forked_if_the_recreated_repository_ends_at_its_snapshot(cluster):
    """recreated-5."""
    backup_directory = cluster.create_backup()
    cluster.commit_rounds(60)
    assert cluster.prune_archive()
    shutil.rmtree(cluster.repository_url)
    cluster.move_repository(Path(cluster.repository_url), "--abandon-current")
    cluster.enrol_device("b")
    path = sorted(Path(cluster.repository_url).glob("log/*/*/*"))[2]
    path.write_bytes(path.read_bytes()[:-1])
    cluster.restore_backup(backup_directory, "--fork", "--recovery-key", cluster.root / "recovery.key")


@pytest.mark.xfail(strict=True, raises=FleetgradError, reason="recreated-6: the fork needs a pruned entry")
def test_recreated_repository_that_ends_at_its_snapshot_is_forked(cluster):
    cluster.commit_rounds(60)
    assert cluster.prune_archive()
    shutil.rmtree(cluster.repository_url)
    cluster.move_repository(Path(cluster.repository_url), "--abandon-current")
    cluster.enrol_device("b")
    path = sorted(Path(cluster.repository_url).glob("log/*/*/*"))[2]
    path.write_bytes(path.read_bytes()[:-1])
    cluster.restore_repository("--fork")
