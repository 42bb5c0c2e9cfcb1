"""`--wait`, `--ramp-seconds` and `lease_hours` on a running cluster."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, RefusalReason
from fleetgrad.server.admin.rollout import read_device_arms
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.files import read_archive_log
from fleetgrad.simulation.history.findings import Findings, Promise
from fleetgrad.simulation.history.logs import LogView
from tests.server.harness import JOB, WireDevice, enrol_wire_device, run_command, wait_until
from tests.server.operator_harness import ArchiveCluster

POLL = {"is_poll": True, "report": DeviceReport(DeviceActivity.LATEST_VERSION, (0, 8, 0))}


def acknowledge_stop(device, replica):
    """Return whether the device had to stop."""
    reply = device.wait_for_reply(replica, **POLL)
    device.wait_for_reply(replica, **POLL, stop_token=reply.stop_token)
    return not reply.may_act


@pytest.mark.cluster
def test_operator_waits_for_a_stop_and_ramps_one_through_the_loss_of_replicas(tmp_path):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, JOB) as cluster, ThreadPoolExecutor(1) as executor:
        admin = AdminClient(directory)
        replica, devices = admin.replicas[2], [WireDevice(admin, f"device-{index}") for index in range(20)]
        admin.enrol_devices(device.device for device in devices)

        def start_devices():
            run_command(directory, "rollout", "set", 1, "--wait", 0)
            return {device.wait_for_reply(replica, **POLL).lease_seconds for device in devices}

        for arguments in (["--wait", "95"], ["--ramp-seconds", "-1"], ["--ramp-seconds", "nan"]):
            with pytest.raises(InputError, match="is not from 0 to"):
                run_command(directory, "rollout", "set", 0, *arguments)
        assert run_command(directory, "training", "configure")["lease_hours"] == 96
        run_command(directory, "training", "configure", "lease_hours=2")
        assert start_devices() == {7200}
        with pytest.raises(FleetgradError, match="0 of 20 online devices have stopped"):
            run_command(directory, "rollout", "set", 0, "--wait", "--timeout-seconds", 0)
        assert all(acknowledge_stop(device, replica) for device in devices[1:])
        stop = run_command(directory, "rollout", "show", "--wait")["stop"]
        assert (stop["stopped_count"], stop["online_unstopped_count"]) == (19, 1)

        start_devices()
        ramp_seconds, start_time = 8 * JOB.coordinator.time_scale, time.monotonic()
        [ramp] = run_command(directory, "rollout", "set", 0, "--ramp-seconds", ramp_seconds)["ramps"]
        assert ramp["progress"] < 1
        cluster.kill_replicas("replica-0")
        result = executor.submit(
            run_command, directory, "rollout", "show", "--wait", 1, "--timeout-seconds", 120
        )
        while not result.done():
            for device in devices:
                acknowledge_stop(device, replica)
        assert result.result()["stop"]["stopped_count"] == 20
        wait_until(lambda: not admin.get_rollout().ramps)
        assert time.monotonic() - start_time > 7
        assert len(read_device_arms(admin)["device-0"].changes[-1].ramp_steps) > 8

        start_devices()
        admin.set_rollout(0.0)
        assert not devices[1].wait_for_reply(replica, **POLL).may_act
        cluster.kill_replicas("replica-1")
        wait_until(
            lambda: (
                getattr(devices[1].send_request(replica, **POLL), "reason", None) == RefusalReason.NO_QUORUM
            )
        )
        assert devices[0].send_request(replica, **POLL).stop_token
    findings = Findings()
    LogView([read_archive_log(cluster.configs["replica-2"].archive_path)], (), findings)
    results = {result.promise: result for result in findings.list_results()}
    assert results[Promise.RAMP_GRADUAL].checked_count >= 8 and not results[Promise.RAMP_GRADUAL].examples


def test_immediate_stop_has_only_the_fields_that_release_0_7_0_accepts(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    request = cluster.interrupt_command("rollout", "set", 0, is_committed=False)
    expected_names = {"type", "write_id", "fraction", "labels", "keeps_label_shares", "reason"}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(request)).keys() == expected_names


@pytest.mark.cluster
def test_runtime_holds_a_promoted_version_while_training_continues(tmp_path):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, JOB):
        admin = AdminClient(directory)
        trainer, spec = enrol_wire_device(admin, "trainer"), admin.get_job().spec
        private_key, replica = os.urandom(32), admin.replicas[0]
        admin.enrol_devices([Device("holder", derive_public_key(private_key))])
        identity = Identity(
            "holder", private_key, admin.get_server_key().public_key, admin.list_agent_addresses(), spec
        )

        def train_version():
            return trainer.wait_for_outcome(trainer.create_submission(admin.get_status().version)).value

        def read_digest(version):
            return admin.get_coefficients(version).coefficients.digest

        admin.set_rollout(1.0)
        with pytest.raises(InputError, match="run `rollout promote VERSION` first"):
            run_command(directory, "rollout", "canary", 0.5)
        with pytest.raises(InputError, match="version=99 does not exist"):
            run_command(directory, "rollout", "promote", 99)
        source_version, candidate_version = train_version(), train_version()
        with AgentRuntime(
            identity, tmp_path / "state", BlockBasis(spec), runtime_directory=tmp_path
        ) as runtime:
            stable_version = run_command(directory, "rollout", "promote", source_version)["version"]
            assert (
                read_digest(stable_version) == read_digest(source_version) != read_digest(candidate_version)
            )
            assert read_digest(None) == read_digest(candidate_version)
            assert train_version() == stable_version + 2
            wait_until(
                lambda: (policy := runtime.policy) and policy.may_act and policy.version == stable_version
            )
            trainer.wait_for_reply(replica, **POLL)
            wait_until(lambda: admin.summarize_rollout().stable_policy.stable_count == 1)
            assert run_command(directory, "rollout", "show")["stable_policy"]["unsupported_count"] == 1
            assert runtime.policy.coefficients.digest == read_digest(source_version)
            newest_version = run_command(directory, "rollout", "canary", 1)["version"] + 1
            wait_until(lambda: (policy := runtime.policy) and policy.version == newest_version)
        assert run_command(directory, "versions", "verify")["is_valid"]
        assert run_command(directory, "versions", "list")[1]["origin"] == f"promotion of {source_version}"
