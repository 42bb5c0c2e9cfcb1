import os

import pytest

from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB


@pytest.mark.cluster
def test_archives_do_not_need_the_temporary_directory(tmp_path, monkeypatch):
    """outside-8 (0.8.0): it may be full. SQLite unlinks its files at once, which changes the directory."""
    (temporary_directory := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    monkeypatch.delenv("SQLITE_TMPDIR", raising=False)
    with LocalCluster(tmp_path / "cluster", JOB):
        admin, modification_time = AdminClient(tmp_path / "cluster"), temporary_directory.stat().st_mtime_ns
        for batch in range(2):
            admin.enrol_devices([Device(f"{batch}-{index}", os.urandom(32)) for index in range(5000)])
        admin.revoke_devices([f"0-{index}" for index in range(0, 5000, 5)])
        assert temporary_directory.stat().st_mtime_ns == modification_time
