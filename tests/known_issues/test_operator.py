import os
import shutil
import time

import pytest

from fleetgrad.deployment import backup
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import LEASE_SECONDS, Fetch
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from fleetgrad.server.admin_client import AdminClient
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_monitoring_counts import ReportingFleet
from tests.server.test_receipts import move_source_directory, restore_at_source_path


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="admin-11: a backup lacks the devices' releases"
)
def test_offline_firmware_without_a_lease_is_unstopped_long_after_a_restore(tmp_path):
    fleet, restore_time = ReportingFleet(tmp_path), time.time() - LEASE_SECONDS - 1
    fleet.coordinator.clients[0].request(1, fetch=Fetch(0))  # as release 0.4.0, which sends no report
    fleet.collect_reports(1)
    fleet.set_rollout(0.0)
    original_count = fleet.summarize_devices().release_counts[UNREPORTED_RELEASE]
    fleet.reports = DeviceReports(tmp_path / "restored", [], None)
    assert fleet.summarize_devices(restore_time, restore_time).unstopped_count >= original_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="window-1: only later receipts are saved")
def test_restore_of_an_older_backup_keeps_a_revocation_that_the_first_restore_read(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    backup._write_source(AdminClient(cluster.operators[0]), older_directory := cluster.create_backup("older"))
    cluster.run_command("agents", "revoke", "a")
    backup._write_source(AdminClient(cluster.operators[0]), newer_directory := cluster.create_backup("newer"))
    move_source_directory(cluster)
    restore_at_source_path(cluster, newer_directory, [1])
    cluster.restore_backup(older_directory, operators=[])
    assert cluster.read_state()[0]["a"].is_revoked
