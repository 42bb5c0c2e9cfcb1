import re
import shutil
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.coordinator import validation
from fleetgrad.deployment import backup
from fleetgrad.errors import InputError
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_receipts import change_weights

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


@pytest.mark.xfail(strict=True, raises=InputError, reason="scale-2, reading-6: a rollback must fit one entry")
def test_rollback_succeeds_if_the_weights_differ_by_more_than_one_entry(tmp_path, monkeypatch):
    cluster, rng = ArchiveCluster(tmp_path, monkeypatch), np.random.default_rng(0)
    spec = cluster.archive.state.spec
    for block_index in range(spec.block_count):
        change_weights(cluster, {block_index: rng.integers(-1000, 1000, spec.block_size, np.int32)})
    # Each version fits the limit, which stands for 1 MiB with a larger policy.
    monkeypatch.setattr(validation, "MAX_ENTRY_BYTES", max(map(len, cluster.archive.read_entries(2, 100))))
    assert cluster.run_command("training", "rollback", 0)["version"] == spec.block_count + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reading-7: a failing backup is silent")
def test_failing_backup_has_an_alert_or_a_failure_handler():
    alerts = re.findall(r"alert: (\w*Backup\w*)", (DEPLOY_DIRECTORY / "alerts" / "rules.yml").read_text())
    assert alerts or "OnFailure=" in (DEPLOY_DIRECTORY / "systemd" / "fleetgrad-backup.service").read_text()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="variant-4: an old copy passes for the original"
)
def test_old_copy_does_not_replace_the_moved_directory_that_took_the_backup(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    shutil.copytree(*cluster.operators, dirs_exist_ok=True)
    backup._write_source(AdminClient(cluster.operators[0]), backup_directory := cluster.create_backup())
    cluster.run_command("agents", "revoke", "a")
    cluster.operators[0].rename(tmp_path / "moved")
    with pytest.raises(InputError):
        cluster.restore_backup(backup_directory, operators=[1])
