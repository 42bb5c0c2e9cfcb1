import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace
from safetensors import safe_open

from fleetgrad import __version__
from fleetgrad.deployment.creation import check_existing_cluster
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import Fetch, OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.coordinator.job_harness import TANK_JOB, create_file_job, write_scenario, write_tariff
from tests.server.harness import enrol_wire_device, fetch_public_page, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.fault]


def test_cluster_updates_exports_and_restores_without_its_input_files(tmp_path):
    inputs, directory = tmp_path / "inputs", tmp_path / "cluster"
    job = create_file_job(inputs)
    with LocalCluster(directory, job) as cluster:
        admin = AdminClient(directory)
        device = enrol_wire_device(admin, "device")
        assert device.wait_for_outcome(device.create_submission(0)).value == 1
        old_return = wait_until(lambda: admin.get_dashboard().thermostat_return)
        scenario_path = write_scenario(inputs / "scenario.toml", job)
        assert run_command(directory, "training", "update", scenario_path)["entry_index"] is None
        write_tariff(inputs, 0.9)
        with pytest.raises(InputError, match="another job, with tariff"):
            check_existing_cluster(cluster.layout, job, None, None)
        assert run_command(directory, "training", "update", scenario_path)["version"] == 2
        shutil.rmtree(inputs)
        wait_until(lambda: (admin.get_dashboard().thermostat_return or 0) < old_return)
        reply = device.wait_for_reply(admin.replicas[0], fetch=Fetch(1), highest_version_seen=1)
        assert (reply.part.target_version, reply.part.data, reply.is_rolled_back) == (2, b"", False)
        assert device.wait_for_outcome(device.create_submission(1)).code == OutcomeCode.STALE
        assert device.wait_for_outcome(device.create_submission(2)).value == 3
        export = run_command(directory, "policy", "export", tmp_path / "policy.onnx")
        description = run_command(directory, "training", "job")
        coverage = run_command(directory, "training", "coverage")
        assert coverage["coverage"] == "unknown" and not any(entry["is_off"] for entry in coverage["ranges"])
        run_command(directory, "backup", "create", tmp_path / "backup")
        assert run_command(directory, "versions", "verify")["is_valid"]
    directory = tmp_path / "restored"
    run_command(directory, "backup", "restore", tmp_path / "backup", "--take-over")
    with LocalCluster(directory):
        admin = AdminClient(directory)
        assert run_command(directory, "training", "job") == description
        assert (
            run_command(directory, "policy", "export", tmp_path / "a.onnx")["checksum"] == export["checksum"]
        )
        device, version = enrol_wire_device(admin, "new-device"), admin.resume_training().version
        assert device.wait_for_outcome(device.create_submission(version)).code == OutcomeCode.APPLIED


def test_replica_with_other_environment_code_reports_it_and_neither_steps_nor_evaluates(
    tmp_path, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    name, directory = "replica-0", tmp_path / "cluster"
    prefixes = {name: ["env", "TANK_RETENTION=0.8"], "replica-1": ["env", "TANK_RETENTION=0.8"]}
    with LocalCluster(directory, TANK_JOB, command_prefixes=prefixes) as cluster:
        admin = AdminClient(directory, replica_name=name)

        def list_states():
            return [replica.state for replica in admin.get_status().replicas]

        admin.get_dashboard()  # requests an evaluation
        wait_until(lambda: list_states() == ["degraded", "degraded", "serving"])
        device = enrol_wire_device(admin, "device")
        assert device.wait_for_outcome(device.create_submission(0)).value == 1
        status, (_, metrics) = admin.get_status(), fetch_public_page(admin.replicas[0], "/metrics")
        assert (status.leader, status.replicas[0].release) == ("replica-2", __version__)
        assert "environment mismatch" in status.replicas[0].detail
        assert "\nfleetgrad_job_mismatch 1" in metrics
        assert "\nfleetgrad_evaluated_return" not in metrics
        cluster.stop_replicas(name)
        del prefixes[name]
        cluster.start_replica(name)
        wait_until(lambda: list_states() == ["serving", "degraded", "serving"])


def test_cluster_whose_code_changed_everywhere_starts_exports_and_accepts_the_update(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    directory = tmp_path / "cluster"
    cluster = LocalCluster(directory, TANK_JOB)
    monkeypatch.setenv("TANK_RETENTION", "0.8")
    monkeypatch.setenv("TANK_MAX_LEVEL", "20")
    with cluster:
        run_command(directory, "policy", "export", tmp_path / "policy.safetensors")
        with safe_open(tmp_path / "policy.safetensors", "numpy") as file:
            assert '"offset": 5.0, "scale": 0.625' in file.metadata()["observations"]
        with pytest.raises(InputError, match="environment mismatch"):
            run_command(directory, "policy", "evaluate")
        run_command(directory, "training", "update", write_scenario(tmp_path / "scenario.toml", TANK_JOB))
        device = enrol_wire_device(AdminClient(directory), "device")
        assert device.wait_for_outcome(device.create_submission(1)).value == 2


def test_job_without_the_margin_keeps_running_and_is_updated_only_with_a_waiver(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    job = replace(TANK_JOB, learning=replace(TANK_JOB.learning, corrective_steps=0, requires_margin=True))
    directory = tmp_path / "cluster"
    arguments = ["training", "update", write_scenario(tmp_path / "scenario.toml", job)]
    arguments += ["--set", "learning.step_size=1.5"]
    with LocalCluster(directory, job):
        device = enrol_wire_device(AdminClient(directory), "device")
        assert device.wait_for_outcome(device.create_submission(0)).code == OutcomeCode.APPLIED
        with pytest.raises(InputError, match="requires_margin=false"):
            run_command(directory, *arguments)
        assert run_command(directory, *arguments, "--set", "learning.requires_margin=false")["entry_index"]
