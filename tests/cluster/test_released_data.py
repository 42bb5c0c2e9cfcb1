"""A cluster directory, its archives and a backup that an earlier release wrote must open whole.

Each fixture is a stopped cluster on three loopback addresses, with etcd's files. It has two devices, whose
private keys are 32 bytes of 1 and of 2, a revocation, a rollback, a changed setting and a pause.
`expected.json` holds that release's answers. Never regenerate it; add another for a later release.
The job of 47e2900 names initial weights, weather, a tariff and events by paths relative to the fixture.
That of 0607e47 was updated. Its fixture also has a rollout, a quarantined fourth device, an export, and the
provisioning file and state directory of a third device, whose controller ran for five days.
"""

import contextlib
import fcntl
import json
import shutil
import sqlite3
import tarfile
import tempfile
from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

from examples.controller.run_controller import SimulatedBuilding, run_hour
from fleetgrad.agent.building import BuildingController
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.agent.store import FileStore
from fleetgrad.bench.controllers.fleet import AgentLog
from fleetgrad.cli import rollout
from fleetgrad.config.weights_file import read_parameters
from fleetgrad.coordinator.entries import hash_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.policy.basis import BlockBasis, compute_parameter_digest
from fleetgrad.protocol.messages import NO_SETTINGS_DIGEST, Fetch, OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage import archive_schema
from fleetgrad.storage.archive import Archive
from tests.cluster.harness import wait_until
from tests.coordinator.job_harness import write_scenario
from tests.server.harness import WireDevice, run_command

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")


@pytest.fixture(params=["6982be0", "47e2900", "0607e47"])
def commit(request):
    return request.param


@pytest.fixture
def expected(tmp_path, commit, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with tarfile.open(FIXTURE_DIRECTORY / f"written-by-{commit}.tar.xz") as fixture:
        fixture.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


@pytest.fixture
def fixture_addresses():
    """etcd's files hold the addresses, so test runs on one machine take turns."""
    with (Path(tempfile.gettempdir()) / "fleetgrad-released-data.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def assert_archive_is_whole(path, expected, read_only):
    with contextlib.closing(Archive(path, read_only)) as archive:
        entry_count, digests = expected["entry_count"], expected["policy_digests"]
        assert hash_entry(archive.read_entries(1, entry_count)[-1]).hex() == expected["head_hash"]
        assert [archive.get_coefficients(v).digest.hex() for v in range(len(digests))] == digests
        for outcome in expected["outcomes"]:
            assert archive.find_decision(1, outcome["sequence"]).version == outcome["version"]
        assert archive.find_revoked([1, 2]) == {2}
    verify_archive(path)


@pytest.mark.parametrize("name", ["backup", "cluster/replica-1/data/archive"])
def test_archive_is_read_unchanged_and_migrated_by_a_writer(tmp_path, expected, commit, name):
    path = tmp_path / name / "archive.sqlite"
    assert_archive_is_whole(path, expected, read_only=True)
    assert archive_schema.needs_migration(path) == (commit == "6982be0")
    assert_archive_is_whole(path, expected, read_only=False)
    assert not archive_schema.needs_migration(path)


@pytest.mark.parametrize("commit", ["6982be0"])
def test_failed_migration_changes_nothing(tmp_path, expected, monkeypatch):
    path = tmp_path / "backup" / "archive.sqlite"
    with monkeypatch.context() as patch:
        patch.setattr(archive_schema, "_MIGRATION", archive_schema._MIGRATION + "SELECT failure();")
        with pytest.raises(sqlite3.DatabaseError, match="failure"):
            Archive(path)
    assert archive_schema.needs_migration(path)
    assert_archive_is_whole(path, expected, read_only=False)


@pytest.mark.usefixtures("fixture_addresses")  # a restore is refused while the original runs
def test_backup_is_restored(tmp_path, expected):
    report = run_command(tmp_path / "restored", "backup", "restore", tmp_path / "backup")
    assert report["backup_version"] == len(expected["policy_digests"]) - 1
    (path,) = tmp_path.glob("restored/replica-2/data/initial-archive-*.sqlite")
    assert_archive_is_whole(path, expected, True)


@pytest.mark.parametrize("commit", ["0607e47"])
def test_export_and_agent_state_hold_the_committed_policy(tmp_path, expected):
    identity = read_identity(tmp_path / "device-2.json")
    basis = BlockBasis(identity.spec)
    policy = Agent(identity, 0, store=FileStore(tmp_path / "device-2")).get_policy(0)
    assert policy.coefficients.digest.hex() == expected["policy_digests"][-1]
    exported = read_parameters(identity.spec, tmp_path / "policy.safetensors")
    for parameters in (exported, basis.reconstruct(policy.coefficients)):
        assert compute_parameter_digest(parameters) == expected["export_checksum"]


def assert_controller_continues(directory, expected):
    """Its stored days alone give it a model, and the cluster applies the next sequence number."""
    identity, building, log = read_identity(directory / "device-2.json"), SimulatedBuilding(), AgentLog()
    basis, state_directory = BlockBasis(identity.spec), directory / "device-2"
    controller = BuildingController(
        basis, building.nameplate, state_directory, min_setpoint=20, max_setpoint=29
    )
    building.start_day(5)
    with AgentRuntime(
        identity, state_directory, basis, controller, listener=log, compute_seconds=0.1
    ) as runtime:
        run_hour(building, controller, runtime.policy, 0)
        wait_until(lambda: any(item[1].sequence >= expected["next_sequence"] for item in log.list_applied()))
        assert runtime.policy.may_act
    assert "conflict" not in log.count_outcomes()


@pytest.mark.cluster
@pytest.mark.usefixtures("fixture_addresses")
def test_cluster_answers_as_before_trains_and_extends_its_backup(tmp_path, expected, commit):
    directory = tmp_path / "cluster"
    with LocalCluster(directory):
        admin = AdminClient(directory)
        assert msgspec.to_builtins(admin.list_outcomes("device-0", 100)) == expected["outcomes"]
        devices = msgspec.to_builtins(list(admin.iterate_devices({})))
        # These releases kept no reports, so a device may be acting on the version that was rolled back.
        flags = {(device.pop("is_permitted", None), device.pop("lacks_rollback", None)) for device in devices}
        assert flags == {(True, True)}
        assert devices == expected["devices"]
        assert msgspec.to_builtins(admin.list_admin_entries(100)) == expected["audit"]
        wait_until(lambda: admin.get_status().job_index)
        shutil.rmtree(tmp_path / "inputs", ignore_errors=True)
        version = admin.resume_training().version
        device = WireDevice(admin, "device-0", bytes([1]) * 32)
        assert device.wait_for_reply(admin.replicas[0]).may_act
        assert device.wait_for_outcome(device.create_submission(version)).code == OutcomeCode.CONFLICT
        *_, submission = (device.create_submission(version) for _ in expected["outcomes"])
        settings = device.wait_for_reply(
            admin.replicas[0], fetch=Fetch(0), settings_digest=NO_SETTINGS_DIGEST
        ).settings
        outcome = device.wait_for_outcome(
            submission, settings_digest=settings.digest if commit == "0607e47" else None
        )
        assert (outcome.code, outcome.value) == (OutcomeCode.APPLIED, version + 1)
        assert run_command(directory, "backup", "create", tmp_path / "backup")["version"] == version + 1
        assert run_command(directory, "versions", "verify")["is_valid"]
        result = CliRunner().invoke(
            rollout.application, ["report", "meters.csv", "--directory", str(directory)]
        )
        assert ("firmware acts even in the control group" in result.output) == (commit != "0607e47")
        if commit == "0607e47":
            assert admin.read_job().inputs.digests == expected["input_digests"]
            rows = run_command(directory, "rollout", "devices")
            assert [{key: row[key] for key in ("name", "labels")} for row in rows] == expected[
                "acting_devices"
            ]
            assert_controller_continues(tmp_path, expected)
    assert list(directory.glob("*/data/damaged-archive-*")) == []
    assert_archive_is_whole(tmp_path / "backup" / "archive.sqlite", expected, read_only=True)


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.usefixtures("fixture_addresses")
@pytest.mark.parametrize("commit", ["47e2900"])
def test_update_supplies_the_inputs_that_have_moved_since_an_earlier_release(tmp_path, expected):
    directory, inputs = tmp_path / "cluster", (tmp_path / "inputs").rename(tmp_path / "moved")
    with LocalCluster(directory):
        admin = AdminClient(directory)
        wait_until(lambda: all("inputs/" in replica.detail for replica in admin.get_status().replicas))
        scenario_path = tmp_path / "scenario.toml"
        write_scenario(scenario_path, admin.get_job().config)
        scenario_path.write_text(scenario_path.read_text().replace("inputs/", "moved/"))
        run_command(directory, "training", "update", scenario_path)
        shutil.rmtree(inputs)
        wait_until(lambda: all(replica.state == "serving" for replica in admin.get_status().replicas))
        export = run_command(directory, "policy", "export", tmp_path / "policy.safetensors")
        assert export["checksum"] == expected["export_checksum"]
