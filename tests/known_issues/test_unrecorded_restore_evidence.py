"""Restores that cannot tell which receipts to apply, because nothing within their reach shows it."""

import contextlib
import shutil

import pytest

from fleetgrad.errors import InputError
from tests.server import test_chained_restores
from tests.server.test_chained_restores import create_backup, delete_copies, move_cluster, restore_in_place

cluster = test_chained_restores.cluster


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def check_revocation_is_kept_or_named(cluster, backup_directory):
    with contextlib.suppress(InputError):
        cluster.restore_backup(backup_directory, operators=[])
    assert cluster.read_state()[0]["a"].is_revoked


@pytest.mark.parametrize(
    "has_copies", [True, pytest.param(False, marks=expect_failure("variant-4: the directory looks lost"))]
)
def test_restore_keeps_a_revocation_in_a_moved_directory(cluster, has_copies):
    backup_directory = create_backup(cluster)
    cluster.run_command("agents", "revoke", "a")
    move_cluster(cluster)
    if not has_copies:  # as on another account, or with receipts of release 0.6.0
        delete_copies(cluster)
    check_revocation_is_kept_or_named(cluster, backup_directory)


@pytest.mark.parametrize(
    "has_copies", [True, pytest.param(False, marks=expect_failure("repeat-5: the directory is not read"))]
)
def test_restore_keeps_a_revocation_in_a_renamed_restored_cluster(cluster, has_copies):
    backup_directory = create_backup(cluster)
    shutil.rmtree(cluster.root / "cluster")
    restore_in_place(cluster, backup_directory)
    cluster.run_command("agents", "revoke", "a")
    (cluster.root / "cluster").rename(cluster.root / "renamed")
    if not has_copies:
        delete_copies(cluster)
    check_revocation_is_kept_or_named(cluster, backup_directory)


@expect_failure("chain-2: the test cluster cannot be told from a production cluster that was restored there")
def test_restore_ignores_a_test_cluster_that_still_has_the_path_of_the_original(cluster):
    backup_directory = create_backup(cluster)
    move_cluster(cluster)
    restore_in_place(cluster, backup_directory)
    cluster.run_command("agents", "revoke", "a")
    assert cluster.restore_backup(backup_directory, operators=[])["reapplied_revocation_count"] == 0


@expect_failure("copies-2: a clone at the original's path writes the same copies as the original")
def test_restore_ignores_a_deleted_clone_that_had_the_path_of_the_original(cluster):
    backup_directory = create_backup(cluster)
    shutil.copytree(move_cluster(cluster), cluster.operators[0])
    cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "cluster")
    assert cluster.restore_backup(backup_directory, operators=[])["reapplied_revocation_count"] == 0
