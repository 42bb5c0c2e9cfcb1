import os
import shutil

import pytest

from fleetgrad.deployment import backup
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="variant-4: an old copy passes for the original"
)
def test_old_copy_does_not_replace_the_moved_directory_that_took_the_backup(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    shutil.copytree(*cluster.operators, dirs_exist_ok=True)
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    cluster.run_command("agents", "revoke", "a")
    os.renames(cluster.operators[0], tmp_path / "other-disk" / "moved")
    with pytest.raises(InputError):
        cluster.restore_backup(backup_directory, operators=[1])
