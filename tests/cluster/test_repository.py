"""Confirmation, outages and fencing on real replicas, through the command line."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from fleetgrad.deployment.addresses import plan_addresses, reserve_local_ports
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError, UnconfirmedChangeError
from fleetgrad.protocol.messages import Fetch
from fleetgrad.repository.forks import read_fork_records
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.repository.clusters import (
    assert_log_is_stored,
    commit_version,
    open_with_recovery_key,
    read_stored_entries,
)
from tests.repository.minio import SECRET_KEY
from tests.server.harness import JOB, enrol_wire_device, fetch_public_page, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.slow]


def start_command(directory, *arguments):
    command = [sys.executable, "-m", "fleetgrad", *map(str, arguments), "--directory", directory, "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def list_permissions(admin, device):
    return [device.wait_for_reply(r, fetch=Fetch(0)).may_act for r in admin.replicas]


def wait_for_metric(admin, sample):
    wait_until(lambda: f"fleetgrad_{sample}" in fetch_public_page(admin.replicas[1], "/metrics")[1])


def test_stop_takes_effect_while_the_store_hangs_and_the_upload_catches_up(tmp_path, minio):
    directory = tmp_path / "cluster"
    with reserve_local_ports() as base_port:
        create_cluster(directory, JOB, plan_addresses(base_port=base_port), repository_url=minio.url)
        with LocalCluster(directory) as cluster:
            admin = AdminClient(directory)
            device = enrol_wire_device(admin, "device")
            assert_log_is_stored(
                directory, minio.url, run_command(directory, "rollout", "set", 1)["entry_index"]
            )
            assert all(list_permissions(admin, device))
            with minio.suspend_process():
                command = start_command(directory, "rollout", "set", 0)
                stop_index = json.loads(command.stdout.readline())["entry_index"]
                assert not any(list_permissions(admin, device))
                commit_version(admin, device)
                assert "is in effect, but is not yet in the repository" in command.communicate()[1]
                assert command.returncode == 3
                status = run_command(directory, "cluster", "status")["repository"]
                assert (status["url"], status["state"]) == (minio.url, "unreachable")
                assert status["lag_entries"] > 0
                wait_for_metric(admin, "repository_available 0")
                cluster.kill_replicas("replica-0")
            wait_until(lambda: len(read_stored_entries(directory, minio.url)) > stop_index)
            assert_log_is_stored(directory, minio.url, stop_index)
            wait_for_metric(admin, "repository_available 1")
    paths = [path for path in directory.rglob("*") if path.is_file() and "etcd" not in path.parts]
    assert not [path for path in paths if SECRET_KEY.encode() in path.read_bytes()]


def test_fence_ends_writes_rounds_and_leases_permanently(tmp_path):
    directory, url = tmp_path / "cluster", tmp_path / "cluster-repository"
    with LocalCluster(directory, JOB) as cluster:
        admin = AdminClient(directory)
        device = enrol_wire_device(admin, "device")
        admin.set_rollout(1.0)
        assert all(list_permissions(admin, device))
        repository, recovery_key = open_with_recovery_key(directory, url)
        fence = repository.create_fence(
            repository.read_secrets(recovery_key), repository.read_head().deployment
        )
        with pytest.raises(InputError, match="fenced") as error:
            admin.pause_training("maintenance")
        is_committed = "pause" in [entry.action for entry in admin.list_admin_entries(10)]
        assert ("may be committed here" in str(error.value)) == is_committed
        wait_until(lambda: admin.get_status().pause_reason.startswith("fenced"))
        assert repository.read_head() == fence
        head_index = admin.get_head_index()

        cluster.kill_replicas(*cluster.names)
        shutil.rmtree(url)
        for name in cluster.names:
            cluster.start_replica(name)
        cluster.wait_until_ready()
        assert not any(list_permissions(admin, device))
        for arguments in (("rollout", "set", 1), ("repository", "init", url, "--abandon-current")):
            with pytest.raises(InputError, match="fenced"):
                run_command(directory, *arguments)
        wait_for_metric(admin, "fenced 1")
        assert admin.get_head_index() == head_index
        assert run_command(directory, "training", "audit")[0]["action"] == "fence"


def test_repository_is_moved_and_a_lost_one_is_replaced(tmp_path):
    directory, first_url, second_url = (
        tmp_path / "cluster",
        tmp_path / "cluster-repository",
        tmp_path / "second",
    )
    with LocalCluster(directory, JOB):
        admin = AdminClient(directory)
        enrol_wire_device(admin, "device")
        for _ in range(2):
            assert run_command(directory, "repository", "init", second_url)["url"] == str(second_url)
        [change] = [entry for entry in admin.list_admin_entries(10) if entry.action == "repository"]
        for url in (first_url, second_url):
            assert_log_is_stored(directory, url, change.index)

        shutil.rmtree(second_url.rename(tmp_path / "lost"))
        AdminClient(directory, confirms_writes=False).revoke_devices(["device"])
        repetition = start_command(directory, "agents", "revoke", "device")
        with pytest.raises(InputError, match="--abandon-current"):
            run_command(directory, "repository", "init", second_url)
        assert "repository.json is missing" in repetition.communicate()[1]
        assert (repetition.returncode, second_url.exists()) == (3, False)
        head_index = admin.get_head_index()
        run_command(directory, "repository", "init", second_url, "--abandon-current")
        assert_log_is_stored(directory, second_url, head_index)


def test_cluster_that_was_restored_during_an_outage_records_itself_in_the_old_repository(tmp_path):
    directory, url, restored = tmp_path / "cluster", tmp_path / "cluster-repository", tmp_path / "restored"
    with LocalCluster(directory, JOB):
        run_command(directory, "backup", "create", tmp_path / "backup")
    url.rename(tmp_path / "unmounted")
    report = run_command(restored, "backup", "restore", tmp_path / "backup", "--fork")
    with LocalCluster(restored):
        enrol_wire_device(AdminClient(restored), "device")
        assert not url.exists()
        (tmp_path / "unmounted").rename(url)
        [record] = wait_until(lambda: read_fork_records(open_store(str(url))))
    assert (record.version, record.repository) == (report["version"], report["repository"])


def test_copy_of_a_cluster_directory_cannot_write_the_repository_of_the_original(tmp_path):
    directory, url = tmp_path / "cluster", tmp_path / "cluster-repository"
    with LocalCluster(directory, JOB) as cluster:
        enrol_wire_device(AdminClient(directory), "device")
        cluster.stop_replicas(*cluster.names)
        expected_entries = read_stored_entries(directory, url)
        copy = Path(shutil.copytree(directory, tmp_path / "copy"))
        with LocalCluster(copy):
            with pytest.raises(UnconfirmedChangeError, match="of which this is a copy"):
                AdminClient(copy).revoke_devices(["device"])
            run_command(copy, "repository", "init", tmp_path / "own", "--abandon-current")
            AdminClient(copy).revoke_devices(["device"])
    assert read_stored_entries(directory, url) == expected_entries


def test_isolated_cluster_grants_no_lease_after_24_fleet_hours_until_it_uploads_again(tmp_path):
    directory, url = tmp_path / "cluster", tmp_path / "cluster-repository"
    job = replace(JOB, coordinator=replace(JOB.coordinator, time_scale=20_000, round_seconds=10_000))
    with LocalCluster(directory, job):
        admin = AdminClient(directory)
        device = enrol_wire_device(admin, "device")
        wait_until(lambda: all(list_permissions(admin, device)))
        url.rename(tmp_path / "unmounted")
        wait_until(lambda: not any(list_permissions(admin, device)))
        assert admin.get_status().repository.contact_age_seconds >= 4.3
        (tmp_path / "unmounted").rename(url)
        wait_until(lambda: all(list_permissions(admin, device)))
