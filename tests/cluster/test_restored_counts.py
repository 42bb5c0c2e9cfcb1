"""A restored cluster has no reports, but its devices keep the leases that the original granted."""

import os

import pytest

from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, run_command


@pytest.mark.cluster
@pytest.mark.fault
def test_restored_cluster_counts_and_lists_a_device_without_a_report(tmp_path):
    original, restored = tmp_path / "original", tmp_path / "restored"
    with LocalCluster(original, JOB):
        AdminClient(original).enrol_devices([Device("offline", os.urandom(32))])
        assert run_command(original, "rollout", "set", "0")["unstopped_count"] == 0
        run_command(original, "backup", "create", tmp_path / "backup")
    run_command(restored, "backup", "restore", tmp_path / "backup", "--take-over")
    with LocalCluster(restored):
        summary = run_command(restored, "rollout", "show")
        assert (summary["unstopped_count"], summary["rolled_back_count"]) == (1, 1)
        assert [row["name"] for row in run_command(restored, "rollout", "devices", "--unstopped")] == [
            "offline"
        ]
