"""Devices that got their first permission just before replicas ended are counted."""

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, enrol_wire_device, run_command

REQUEST = {"fetch": Fetch(0), "report": DeviceReport(DeviceActivity.OFF, (0, 6, 0))}


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize(
    ("fault", "expected_count"), [("stop_all", 2), ("kill_all", 3), ("kill_one_permanently", 3)]
)
def test_uncollected_permissions_are_counted(tmp_path, fault, expected_count):
    """After a crash, the third device cannot be told from those that fetched."""
    with LocalCluster(tmp_path, JOB) as cluster:
        admin = AdminClient(tmp_path)
        devices = [enrol_wire_device(admin, f"device-{index}") for index in range(3)]
        admin.set_rollout(1)
        assert all(device.wait_for_reply(admin.replicas[2], **REQUEST).may_act for device in devices[:2])
        if fault == "kill_one_permanently":
            cluster.kill_replicas(cluster.names[2])
        else:
            (cluster.stop_replicas if fault == "stop_all" else cluster.kill_replicas)(*cluster.names)
            for name in cluster.names:
                cluster.start_replica(name)
            cluster.wait_until_ready()
        admin.roll_back_policy(0, reason="test")
        summary = run_command(tmp_path, "rollout", "set", 0)
        assert summary["unstopped_count"] == summary["rolled_back_count"] == expected_count
        for device in devices:
            assert not device.wait_for_reply(admin.replicas[0], **REQUEST).may_act
        summary = run_command(tmp_path, "rollout", "show")
        assert summary["unstopped_count"] == summary["rolled_back_count"] == 0


@pytest.mark.cluster
@pytest.mark.fault
def test_devices_that_release_0_6_0_may_have_permitted_between_two_runs_are_counted(tmp_path):
    with LocalCluster(tmp_path, JOB) as cluster:
        admin, name = AdminClient(tmp_path), cluster.names[2]
        enrol_wire_device(admin, "device")
        admin.set_rollout(1)
        cluster.stop_replicas(name)
        # A short run of that release changes this file, and leaves those with reports as they are.
        (cluster.configs[name].data_path / "disk-probe").write_bytes(bytes(4096))
        cluster.start_replica(name)
        cluster.wait_until_ready()
        assert run_command(tmp_path, "rollout", "set", 0)["unstopped_count"] == 1
