"""A rolling upgrade from the source of release 0.8.0, and a restore of what that release stored."""

import io
import os
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from fleetgrad.coordinator.entries import LOG_FORMAT, Device, FormatUpgrade, RolloutCommand, decode_entry
from fleetgrad.deployment.addresses import reserve_local_ports
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import Fetch
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.cluster.test_rolling_upgrade import create_old_cluster
from tests.repository.clusters import commit_version
from tests.server.harness import enrol_wire_device, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

ROOT = Path(__file__).parents[2]
NATIVE_PATH = Path("src/fleetgrad/native")


@pytest.fixture
def old_prefix(tmp_path):
    """A command prefix with which Python imports release 0.8.0. It reuses this checkout's native module."""
    archive = subprocess.run(["git", "archive", "7c718498", "src"], cwd=ROOT, capture_output=True, check=True)
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as source:
        source.extractall(directory := tmp_path / "release", filter="data")
    for name in ("datagrams.c", "cipher.zig"):
        assert (directory / NATIVE_PATH / name).read_bytes() == (ROOT / NATIVE_PATH / name).read_bytes()
    for path in (ROOT / NATIVE_PATH).glob("*.so"):
        shutil.copy(path, directory / NATIVE_PATH)
    return ["/usr/bin/env", f"PYTHONPATH={directory / 'src'}"]


def list_bodies(admin):
    return [decode_entry(data).body for data in admin.read_entries()]


def test_cluster_keeps_serving_and_its_backup_and_repository_are_restored(tmp_path, old_prefix):
    directory, prefixes = tmp_path / "cluster", {f"replica-{index}": old_prefix for index in range(3)}

    def run_old_command(*arguments):
        command = [*old_prefix, sys.executable, "-m", "fleetgrad", *arguments, f"--directory={directory}"]
        subprocess.run(command, check=True)

    with reserve_local_ports() as base_port:
        create_old_cluster(old_prefix, directory, base_port)
        with LocalCluster(directory, command_prefixes=prefixes) as cluster:
            admin = AdminClient(directory)
            assert {replica.release for replica in admin.get_status().replicas} == {"0.8.0"}
            device = enrol_wire_device(admin, "device")
            admin.enrol_devices(Device(name, os.urandom(32), {"site": name}) for name in cluster.names)
            commit_version(admin, device)
            run_old_command("rollout", "set", "1")
            run_old_command("rollout", "promote", "0")
            run_old_command("rollout", "canary", "1")
            assert device.wait_for_reply(admin.replicas[0], fetch=Fetch(0)).may_act
            for index in range(40):  # the rollout then exceeds the size of a whole entry of log format 3
                admin.set_rollout(0.0, {"site": f"{index:0120}"})
            run_old_command("rollout", "set", "0.5", "--label=site=replica-0", "--ramp-seconds=3000")
            run_old_command("backup", "create", str(tmp_path / "backup"))
            for name in cluster.names:
                assert not any(
                    isinstance(body, FormatUpgrade | RolloutCommand) for body in list_bodies(admin)
                )
                cluster.stop_replicas(name)
                del prefixes[name]
                cluster.start_replica(name)
                cluster.wait_until_ready()
                commit_version(admin, device)
                if prefixes:
                    run_command(directory, "rollout", "set", 0, "--label", f"site={name}")
                    run_old_command("rollout", "show")
                run_command(directory, "agents", "revoke", name)
                for replica in admin.replicas:
                    assert device.wait_for_reply(replica, fetch=Fetch(0)).part
            wait_until(lambda: FormatUpgrade(LOG_FORMAT) in list_bodies(admin))
            run_command(directory, "rollout", "set", 0)
            assert any(isinstance(body, RolloutCommand) for body in list_bodies(admin))
            assert wait_until(lambda: admin.get_dashboard().rollout).unstopped_count >= 1
            run_command(directory, "versions", "verify")
            head_index = admin.set_rollout(1.0).head_index
            entries = admin.read_entries()[:head_index]
        restored = tmp_path / "restored"
        run_command(restored, "backup", "restore", tmp_path / "backup", "--take-over")
        with LocalCluster(restored):
            assert AdminClient(restored).read_entries()[: len(entries)] == entries
            assert len(run_command(restored, "agents", "list", "--revoked")) == 3
