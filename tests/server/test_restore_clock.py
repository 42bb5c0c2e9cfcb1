"""A restore numbers its version by the clock."""

import shutil
import time
from types import SimpleNamespace

import pytest

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.deployment import restore
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.errors import InputError
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.tls import SERVER_KEY_FILE
from tests.server.harness import JOB

DAY_SECONDS = 86_400


def test_clock_before_the_creation_or_the_last_restore_is_refused(tmp_path, monkeypatch):
    def restore_cluster(source_name, target_name, unix_time):
        """Restore from a stopped replica's files, as docs/recovery.md does."""
        config = load_replica_config(
            ClusterLayout(tmp_path / source_name).get_replica_config_path("replica-0")
        )
        backup_directory = tmp_path / f"backup-of-{source_name}"
        backup_directory.mkdir(exist_ok=True)
        prepare_data_directory(config)
        for path in (config.archive_path, config.credentials_path / SERVER_KEY_FILE):
            shutil.copy(path, backup_directory)
        monkeypatch.setattr(restore, "time", SimpleNamespace(time=lambda: unix_time))
        return restore.restore_backup(backup_directory, tmp_path / target_name, plan_addresses()).version

    create_cluster(tmp_path / "first", JOB, plan_addresses())
    restore_time = int(time.time()) + 2 * DAY_SECONDS
    with pytest.raises(InputError, match="clock has unix_time=60,"):
        restore_cluster("first", "second", 60)
    assert restore_cluster("first", "second", restore_time) == 1000 * restore_time
    with pytest.raises(InputError, match=f"last restored at unix_time={restore_time};"):
        restore_cluster("second", "third", restore_time - DAY_SECONDS)
    assert restore_cluster("second", "third", restore_time + 1) == 1000 * (restore_time + 1)
