import contextlib
import shutil

import pytest

from fleetgrad.deployment import backup
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_receipts import restore_at_source_path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-5: only --receipts enables the check")
def test_restore_without_receipts_keeps_a_renamed_restored_clusters_revocation(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    shutil.rmtree(cluster.operators[0])
    restore_at_source_path(cluster, backup_directory, [])
    cluster.run_command("agents", "revoke", "a")
    cluster.operators[0].rename(tmp_path / "renamed")
    with contextlib.suppress(InputError):
        cluster.restore_backup(backup_directory, operators=[])
    assert cluster.read_state()[0]["a"].is_revoked
