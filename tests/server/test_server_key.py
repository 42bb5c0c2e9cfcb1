"""The procedure of docs/runbook.md for a leaked server key."""

import os

import pytest

from fleetgrad.config.replica import load_endpoints
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import Fetch, OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, WireDevice, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.slow]


def test_restore_with_a_new_server_key_keeps_history_and_devices_and_refuses_the_old_key(tmp_path):
    device_key, backup_directory, directory = os.urandom(32), tmp_path / "backup", tmp_path / "restored"
    with LocalCluster(tmp_path / "leaked", JOB):
        admin = AdminClient(tmp_path / "leaked")
        old_device, old_key = WireDevice(admin, "device", device_key), admin.get_server_key()
        admin.enrol_devices([old_device.device])
        run_command(tmp_path / "leaked", "backup", "create", backup_directory)
        submission = old_device.create_submission(0)
        outcome = old_device.wait_for_outcome(submission)
        run_command(tmp_path / "leaked", "backup", "create", backup_directory)
        expected_digest = admin.get_coefficients(outcome.value).coefficients.digest
    logs = "".join(path.read_text() for path in tmp_path.glob("leaked/*/replica.log"))
    assert logs.count("exported the server key") == 1

    report = run_command(
        directory, "backup", "restore", backup_directory, "--take-over", "--replace-server-key"
    )
    with LocalCluster(directory) as cluster:
        admin = AdminClient(directory)
        new_key, replica = admin.get_server_key(), admin.replicas[0]
        assert load_endpoints(cluster.layout.endpoints_path).server_public_key == new_key.public_key.hex()
        assert new_key.public_key != old_key.public_key
        assert new_key.metrics_token != old_key.metrics_token
        device = WireDevice(admin, "device", device_key)
        assert device.wait_for_reply(replica, fetch=Fetch(0)).part.policy_digest == expected_digest
        assert old_device.send_request(replica, fetch=Fetch(0)) is None
        assert device.wait_for_outcome(submission) == outcome
        next_submission = old_device.create_submission(report["version"])
        assert device.wait_for_outcome(next_submission).code == OutcomeCode.APPLIED
