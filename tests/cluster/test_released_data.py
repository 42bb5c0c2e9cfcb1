"""A cluster directory, its archives and a backup that an earlier release wrote must open whole.

Each fixture is a stopped cluster on three loopback addresses, with etcd's files. It has two devices, whose
private keys are 32 bytes of 1 and of 2, a revocation, a rollback, a changed setting and a pause.
`expected.json` holds that release's answers. Never regenerate it; add another for a later release.
The job of 47e2900 names initial weights, weather, a tariff and events by paths relative to the fixture.
That of 0607e47 was updated. Its fixture also has a rollout, a quarantined fourth device, an export, and the
provisioning file and state directory of a third device, whose controller ran for five days.
Those of dba63b6 and e955dcd also have an `earlier-backup`, which lacks receipted changes. That release
restored it, took `restored-backup`, and then revoked a device from `restored-administrator`.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import shutil
import sqlite3
import subprocess
import sys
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
from fleetgrad.coordinator.entries import LabelShare, hash_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.policy.basis import BlockBasis, compute_parameter_digest
from fleetgrad.protocol.messages import NO_SETTINGS_DIGEST, Fetch, OutcomeCode
from fleetgrad.server.admin.queries.log_queries import describe_entry
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage import archive_schema
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.etcd_binary import find_etcd_binary, read_minor_version
from tests.cluster.harness import wait_until
from tests.coordinator.job_harness import write_scenario
from tests.server.harness import WireDevice, run_command

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")


def assert_audit_is_unchanged(entries, expected_entries):
    """No earlier release recorded an entry's operator."""
    assert msgspec.to_builtins(entries) == [entry | {"operator": None} for entry in expected_entries]


@pytest.fixture(params=["6982be0", "47e2900", "0607e47", "dba63b6", "e955dcd"])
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
    assert archive_schema.lacks_checksums(path) == (commit == "6982be0")
    assert_archive_is_whole(path, expected, read_only=False)
    assert not archive_schema.lacks_checksums(path)


@pytest.mark.parametrize("commit", ["6982be0"])
def test_failed_migration_changes_nothing(tmp_path, expected, monkeypatch):
    path = tmp_path / "backup" / "archive.sqlite"
    with monkeypatch.context() as patch:
        patch.setattr(
            archive_schema, "_FORMAT_4_CHANGES", archive_schema._FORMAT_4_CHANGES + "SELECT failure();"
        )
        with pytest.raises(sqlite3.DatabaseError, match="failure"):
            Archive(path)
    assert archive_schema.lacks_checksums(path)
    assert_archive_is_whole(path, expected, read_only=False)


@pytest.mark.usefixtures("fixture_addresses")  # a restore is refused while the original runs
def test_backup_is_restored(tmp_path, expected):
    report = run_command(tmp_path / "restored", "backup", "restore", "--fork", tmp_path / "backup")
    assert report["backup_version"] == len(expected["policy_digests"]) - 1
    (path,) = tmp_path.glob("restored/replica-2/data/initial-archive-*.sqlite")
    assert_archive_is_whole(path, expected, True)


@pytest.mark.parametrize("commit", ["0607e47", "dba63b6", "e955dcd"])
@pytest.mark.usefixtures("fixture_addresses")
def test_receipts_of_changes_in_the_backup_are_not_listed(tmp_path, expected):
    report = run_command(
        tmp_path / "restored", "backup", "restore", "--fork", "backup", "--receipts", "cluster"
    )
    assert (report["unapplied_changes"], report["skipped_receipts"]) == ([], [])
    assert report["receipt_count"] >= 5


@pytest.mark.parametrize("commit", ["e955dcd"])
@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.usefixtures("fixture_addresses")
def test_missing_directory_that_took_the_backup_is_named(tmp_path, expected, is_moved):
    path, directory = tmp_path / "earlier-backup" / "source.json", tmp_path / "cluster" / "administrator"
    source = msgspec.json.decode(path.read_bytes()) | {"receipts_directory": str(directory / "receipts")}
    path.write_bytes(msgspec.json.encode(source))
    if is_moved:
        directory.rename(tmp_path / "moved")
    report = run_command(tmp_path / "restored", "backup", "restore", "--fork", path.parent)
    assert (f"{directory}, is missing" in report["warning"]) == is_moved
    assert bool(report["unapplied_changes"]) != is_moved


@pytest.mark.parametrize("commit", ["dba63b6", "e955dcd"])
@pytest.mark.usefixtures("fixture_addresses")
def test_restore_of_that_release_is_recognized_and_exceeded(tmp_path, expected, commit):
    receipts = "--receipts", "restored-administrator"
    report = run_command(tmp_path / "restored", "backup", "restore", "--fork", "restored-backup", *receipts)
    assert 10**12 < expected["restored_version"] == report["backup_version"] < 2**42 <= report["version"]
    commands = [change["command"] for change in report["unapplied_changes"] if not change["caution"]]
    assert commands == ["fleetgrad agents revoke device-2"]
    with contextlib.closing(Archive(tmp_path / "restored-backup" / "archive.sqlite")) as archive:
        entries = list(archive.iterate_admin_entries())
        assert [entry.is_restore for entry in entries] == [True] + [False] * (len(entries) - 1)
        assert_audit_is_unchanged([describe_entry(archive, e) for e in entries], expected["restored_audit"])


@pytest.mark.cluster
@pytest.mark.slow
@pytest.mark.parametrize("commit", ["dba63b6", "e955dcd"])
@pytest.mark.usefixtures("fixture_addresses")
def test_script_applies_the_receipted_changes(tmp_path, expected):
    directory = tmp_path / "restored"
    run_command(directory, "backup", "restore", "--fork", "earlier-backup", "--receipts", "cluster")
    with LocalCluster(directory):
        admin = AdminClient(directory)
        assert not admin.get_device("device-1").is_revoked
        environment = {"PATH": f"{Path(sys.executable).parent}:{os.defpath}"}
        subprocess.run(["/bin/sh", "restored/unapplied-changes/apply.sh"], env=environment, check=True)
        for device, fields in zip(admin.iterate_devices({}), expected["devices"], strict=True):
            assert msgspec.to_builtins(device).items() >= fields.items()
        assert admin.get_coefficients().coefficients.digest.hex() == expected["policy_digests"][-1]
        rollout = admin.get_rollout()
        assert (rollout.fraction, rollout.label_shares) == (0, (LabelShare({"type": "hospital"}, 0),))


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
    if commit in ("dba63b6", "e955dcd") and read_minor_version(asyncio.run(find_etcd_binary())) < 5:
        pytest.skip(
            "etcd 3.5 wrote this fixture and cannot be downgraded; `make maintained-etcd-test` runs it"
        )
    directory = tmp_path / "cluster"
    with LocalCluster(directory):
        admin = AdminClient(directory)
        assert msgspec.to_builtins(admin.list_outcomes("device-0", 100)) == expected["outcomes"]
        devices = msgspec.to_builtins(list(admin.iterate_devices({})))
        # No release recorded acknowledgements, so a device may act on the version that was rolled back.
        flags = {(device.pop("is_permitted", None), device.pop("lacks_rollback", None)) for device in devices}
        assert flags == {(True, True)}
        assert devices == expected["devices"]
        assert_audit_is_unchanged(admin.list_admin_entries(100), expected["audit"])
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
        assert ("firmware acts even in the control group" in result.output) == (
            commit in ("6982be0", "47e2900")
        )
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
        run_command(directory, "training", "update", scenario_path, "--set", "learning.requires_margin=false")
        shutil.rmtree(inputs)
        wait_until(lambda: all(replica.state == "serving" for replica in admin.get_status().replicas))
        export = run_command(directory, "policy", "export", tmp_path / "policy.safetensors")
        assert export["checksum"] == expected["export_checksum"]
