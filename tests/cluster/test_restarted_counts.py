"""Devices that got their first permission just before replicas ended are counted."""

import signal

import pytest

from fleetgrad.coordinator.entries import FirmwareRecord, decode_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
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
            reply = device.wait_for_reply(admin.replicas[0], **REQUEST, has_sections=True)
            assert not reply.may_act
            device.wait_for_reply(admin.replicas[1], stop_token=reply.stop_token)
        summary = run_command(tmp_path, "rollout", "show")
        assert summary["unstopped_count"] == summary["rolled_back_count"] == 0


@pytest.mark.cluster
@pytest.mark.fault
def test_dashboard_shows_a_stop_as_an_upper_bound_while_a_replica_hangs(tmp_path):
    with LocalCluster(tmp_path, JOB) as cluster:
        admin, name = AdminClient(tmp_path, replica_name=cluster.names[0]), cluster.names[2]
        devices = [enrol_wire_device(admin, f"device-{index}") for index in range(3)]
        admin.set_rollout(1)
        assert devices[0].wait_for_reply(admin.replicas[0], **REQUEST).may_act
        assert wait_until(lambda: admin.get_dashboard().rollout).acting_count == 3
        cluster.signal_replica(name, signal.SIGSTOP)
        admin.set_rollout(0)
        summary = wait_until(lambda: admin.get_dashboard().rollout)
        cluster.signal_replica(name, signal.SIGCONT)
        assert (summary.acting_count, summary.unstopped_count, summary.permitted_count) == (0, 3, 3)
        assert name in summary.incomplete_replicas
        wait_until(lambda: (rollout := admin.get_dashboard().rollout) and rollout.unstopped_count == 1)


@pytest.mark.cluster
@pytest.mark.fault
def test_restore_keeps_counting_revoked_firmware_that_ignores_the_rollout(tmp_path):
    directory, restored_directory = tmp_path / "cluster", tmp_path / "restored"
    with LocalCluster(directory, JOB):
        admin = AdminClient(directory)
        enrol_wire_device(admin, "device").wait_for_reply(admin.replicas[0], fetch=Fetch(0))
        wait_until(
            lambda: any(isinstance(decode_entry(data).body, FirmwareRecord) for data in admin.read_entries()),
            timeout_seconds=120,
        )
        assert [entry.action for entry in admin.list_admin_entries(9)] == ["enrol", "create"]
        admin.revoke_devices(["device"])
    options = ["--recovery-key", directory / "authority" / "recovery.key", "--take-over"]
    run_command(restored_directory, "backup", "restore", f"{directory}-repository", *options)
    with LocalCluster(restored_directory):
        summary = run_command(restored_directory, "rollout", "show")
        assert (summary["unstopped_count"], summary["presumed_unstopped_count"]) == (1, 0)
