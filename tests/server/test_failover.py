"""Failures, restarts and a restore, with real processes."""

import shutil
import signal
import stat
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.messages import Fetch, OutcomeCode, RefusalReason
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, enrol_wire_device, fetch_public_page, run_command

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("failover") / "cluster", JOB) as running_cluster:
        yield running_cluster


@pytest.fixture
def cluster(shared_cluster):
    for name in set(shared_cluster.names).difference(shared_cluster.running_names):
        shared_cluster.start_replica(name)
    shared_cluster.wait_until_ready()
    return shared_cluster


@pytest.fixture
def admin(cluster):
    return AdminClient(cluster.layout.directory, timeout_seconds=90)


def test_killed_leader_applies_pending_submission_once_and_never_a_revoked_one(cluster, admin):
    honest, revoked = enrol_wire_device(admin, "honest"), enrol_wire_device(admin, "revoked")
    version = admin.pause_training("hold the submissions").version
    submissions = {device: device.create_submission(version) for device in (honest, revoked)}
    for device, submission in submissions.items():
        for replica in admin.replicas:
            assert not device.wait_for_reply(replica, submission=submission).outcomes[0].code.is_terminal
    assert admin.revoke_devices(["revoked"]) == 1
    leader = wait_until(cluster.find_learner_leader)
    cluster.kill_replicas(leader)
    admin.resume_training()

    wait_until(lambda: admin.get_status().version > version)  # without any retry by the agent
    assert [record.name for record in admin.get_version(version + 1).submissions] == ["honest"]
    for replica in (replica for replica in admin.replicas if replica.name != leader):
        assert honest.wait_for_outcome(submissions[honest], [replica]).value == version + 1
        assert revoked.wait_for_outcome(submissions[revoked], [replica]).code == OutcomeCode.REVOKED
    assert {replica.name: replica.state for replica in admin.get_status().replicas}[leader] == "unreachable"
    assert not run_command(cluster.layout.directory, "versions", "verify")["is_valid"]


def test_lost_majority_is_refused_explicitly_and_service_resumes(cluster, admin):
    device = enrol_wire_device(admin, "isolated")
    survivor, *others = admin.replicas
    device.wait_for_reply(survivor, fetch=Fetch(0))  # a replica can refuse only the devices that it knows
    for replica in others:
        cluster.signal_replica(replica.name, signal.SIGSTOP)
    try:
        assert device.send_request(survivor, fetch=Fetch(0)).reason == RefusalReason.NO_QUORUM
        wait_until(lambda: fetch_public_page(survivor, "/readyz") == (503, "no_quorum\n"))
        assert not run_command(cluster.layout.directory, "cluster", "status")["has_quorum"]
    finally:
        for replica in others:
            cluster.signal_replica(replica.name, signal.SIGCONT)
    assert (
        device.wait_for_outcome(device.create_submission(admin.get_status().version)).code
        == OutcomeCode.APPLIED
    )


@pytest.mark.slow
def test_rolling_restart_under_load_loses_nothing(cluster, admin):
    device, first_version = enrol_wire_device(admin, "rolling"), admin.get_status().version
    acknowledged, is_finished = [], Event()

    def submit_continuously():
        while not is_finished.is_set():
            submission = device.create_submission(first_version + len(acknowledged))
            acknowledged.append((submission, device.wait_for_outcome(submission)))

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(submit_continuously)
        try:
            for name in cluster.names:
                cluster.stop_replicas(name)
                expected_count = len(acknowledged) + 2
                wait_until(lambda count=expected_count: len(acknowledged) >= count or load.done())
                cluster.start_replica(name)
                cluster.wait_until_ready()
        finally:
            is_finished.set()
        load.result()
    expected_versions = list(range(first_version + 1, first_version + 1 + len(acknowledged)))
    assert [outcome.value for _, outcome in acknowledged] == expected_versions
    assert [record.version for record in admin.list_outcomes("rolling", 10_000)] == expected_versions[::-1]
    for replica in admin.replicas:
        assert device.query_outcome(replica, acknowledged[0][0]) == acknowledged[0][1]
    assert run_command(cluster.layout.directory, "versions", "verify")["is_valid"]


@pytest.mark.slow
def test_restore_keeps_deduplication_and_revocation_and_reuses_no_version(cluster, admin, tmp_path):
    device, revoked = enrol_wire_device(admin, "restored"), enrol_wire_device(admin, "restored-revoked")
    backup_directory, directory = tmp_path / "backup", tmp_path / "restored"
    first_backup = run_command(cluster.layout.directory, "backup", "create", backup_directory)
    submission = device.create_submission(admin.get_status().version)
    outcome = device.wait_for_outcome(submission)
    admin.revoke_devices([revoked.name], "stolen-device")
    backup = run_command(cluster.layout.directory, "backup", "create", backup_directory)
    assert backup["copied_entry_count"] == backup["head_index"] - first_backup["head_index"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in backup_directory.iterdir()} == {0o600}
    lost_submission = device.create_submission(outcome.value)
    lost_version = device.wait_for_outcome(lost_submission).value
    backup_digest = admin.get_coefficients(outcome.value).coefficients.digest

    damaged_directory = shutil.copytree(backup_directory, tmp_path / "damaged")
    archive_path = damaged_directory / "archive.sqlite"
    intact_content = archive_path.read_bytes()
    for text, expected_message in ((b"restored-revoked", "table=agents"), (b"stolen-device", "hash chain")):
        archive_path.write_bytes(intact_content.replace(text, text.upper()))
        with pytest.raises(FleetgradError, match=expected_message):
            run_command(directory, "backup", "restore", damaged_directory, "--allow-running-original")
    earlier_directory = shutil.copytree(backup_directory, tmp_path / "earlier")
    run_command(cluster.layout.directory, "backup", "create", backup_directory)
    repository_url = admin.get_repository().url
    cluster.stop_replicas(*cluster.names)
    shutil.rmtree(repository_url)
    report = run_command(directory, "backup", "restore", earlier_directory, "--fork")
    assert report["source_version"] == outcome.value < lost_version < report["version"]

    with LocalCluster(directory):
        restored_admin = AdminClient(directory)
        device.replicas = revoked.replicas = restored_admin.replicas
        reply = device.wait_for_reply(
            device.replicas[0], fetch=Fetch(lost_version), highest_version_seen=lost_version
        )
        assert (reply.part.target_version, reply.part.policy_digest) == (report["version"], backup_digest)
        assert device.wait_for_outcome(submission) == outcome
        assert device.wait_for_outcome(lost_submission).code == OutcomeCode.STALE
        assert (
            revoked.wait_for_outcome(revoked.create_submission(report["version"])).code == OutcomeCode.REVOKED
        )
        assert (
            device.wait_for_outcome(device.create_submission(report["version"])).value
            == report["version"] + 1
        )
        assert run_command(directory, "versions", "verify")["is_valid"]
        with pytest.raises(InputError, match="not in this cluster's log"):
            run_command(directory, "backup", "create", backup_directory)
