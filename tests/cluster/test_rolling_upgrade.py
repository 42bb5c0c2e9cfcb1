"""A rolling upgrade from the source of release 0.7.0, which comes from this checkout's history."""

import io
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from fleetgrad.agent.identity import read_identity
from fleetgrad.coordinator.entries import Role
from fleetgrad.deployment.addresses import reserve_local_ports
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.operators import add_operator
from fleetgrad.errors import InputError, UnconfirmedChangeError
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin.api import AddOperator, SetRootKey, UnavailableError
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.devices import provision_device, run_device
from tests.cluster.harness import TIMEOUT_SECONDS, StorageCluster, wait_until
from tests.repository.clusters import assert_log_is_stored, commit_version
from tests.server.harness import enrol_wire_device, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

SETTINGS = (
    *("policy.hidden_sizes=[16]", "policy.block_count=4", "policy.initial_schedule=none"),
    *(
        "learning.algorithm=unfiltered",
        "learning.requires_margin=false",
        "coordinator.max_adversary_fraction=0",
        "coordinator.round_seconds=0.2",
    ),
    *(
        "coordinator.min_window_rounds=1",
        "coordinator.max_window_rounds=1",
        "coordinator.min_active_agents=1",
    ),
    *("coordinator.min_accepted_count=1", "coordinator.rotation_versions=10000"),
)


@pytest.fixture
def old_prefix(tmp_path):
    """A command prefix with which Python imports release 0.7.0."""
    result = subprocess.run(
        ["git", "archive", "e955dcd", "src"], cwd=Path(__file__).parents[2], capture_output=True
    )
    if result.returncode:
        pytest.skip(f"this checkout lacks commit e955dcd: {result.stderr.decode()}")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as source:
        source.extractall(tmp_path / "release", filter="data")
    return ["/usr/bin/env", f"PYTHONPATH={tmp_path / 'release' / 'src'}"]


def create_old_cluster(old_prefix, directory, base_port):
    options = [f"--directory={directory}", f"--base-port={base_port}", *(f"--set={s}" for s in SETTINGS)]
    subprocess.run([*old_prefix, sys.executable, "-m", "fleetgrad", "cluster", "init", *options], check=True)


@pytest.mark.parametrize("has_authority", [True, False], ids=["one machine", "several hosts"])
def test_cluster_gains_a_repository_with_its_whole_log(tmp_path, old_prefix, has_authority, request):
    directory = tmp_path / "cluster"
    url = f"{directory}-repository" if has_authority else request.getfixturevalue("minio").url
    prefixes = {f"replica-{index}": old_prefix for index in range(3)}
    with reserve_local_ports() as base_port:
        create_old_cluster(old_prefix, directory, base_port)
        if not has_authority:
            (directory / "authority").rename(tmp_path / "authority")
        with LocalCluster(directory, command_prefixes=prefixes) as cluster:
            admin = AdminClient(directory, confirms_writes=False)
            assert {replica.release for replica in admin.get_status().replicas} == {"0.7.0"}
            device = enrol_wire_device(admin, "device")
            with pytest.raises(UnconfirmedChangeError, match="upgrade every replica"):
                admin.confirm_log()
            for name in cluster.names:
                commit_version(admin, device)
                admin.set_rollout(0.0)
                request = AddOperator(admin.create_write_id(), "ann", Role.OPERATOR, b"", 1)
                with pytest.raises(UnavailableError, match="upgrade every replica"):
                    admin.send_request(request, object, timeout_seconds=0)
                cluster.stop_replicas(name)
                prefixes[name] = []
                cluster.start_replica(name)
                cluster.wait_until_ready()
            if not has_authority:
                assert admin.get_status().repository.state == "absent"
                (tmp_path / "authority").rename(directory / "authority")
                run_command(directory, "repository", "init", url)
            wait_until(lambda: admin.get_status().repository.state == "available")
            commit_version(admin, device)
            add_operator(admin, "ann", Role.OPERATOR, tmp_path / "ann")
            entry_index = run_command(tmp_path / "ann", "training", "pause")["entry_index"]
            assert_log_is_stored(directory, url, entry_index)
            assert admin.list_admin_entries(1)[0].operator == "ann"
            run_command(directory, "versions", "verify")


def test_lease_that_release_0_7_0_granted_between_two_runs_is_counted(tmp_path, old_prefix):
    directory, prefixes = tmp_path / "cluster", {f"replica-{index}": old_prefix for index in range(3)}
    with reserve_local_ports() as base_port:
        create_old_cluster(old_prefix, directory, base_port)
        with LocalCluster(directory, command_prefixes=prefixes) as cluster:

            def restart_replica(name, prefix):
                cluster.stop_replicas(name)
                if prefix:  # release 0.7.0 cannot open archive format 4, and copies a peer's archive
                    shutil.rmtree(cluster.configs[name].archive_path.parent)
                prefixes[name] = prefix
                cluster.start_replica(name)
                cluster.wait_until_ready()

            admin, name = AdminClient(directory, confirms_writes=False), cluster.names[2]
            restart_replica(name, [])
            device = enrol_wire_device(admin, "device")
            admin.set_rollout(1.0)
            restart_replica(name, old_prefix)
            report = DeviceReport(DeviceActivity.OFF, (0, 7, 0))
            assert device.wait_for_reply(admin.replicas[2], fetch=Fetch(0), report=report).may_act
            cluster.kill_replicas(name)  # release 0.7.0 saves its reports at a shutdown
            prefixes[name] = []
            cluster.start_replica(name)
            cluster.wait_until_ready()
            for other_name in cluster.names[:2]:
                restart_replica(other_name, [])
            wait_until(lambda: admin.get_status().repository.state == "available")
            assert run_command(directory, "rollout", "set", 0)["unstopped_count"] == 1


def test_supervisors_of_both_releases_rejoin_and_reinstate_together(tmp_path, old_prefix):
    directory, old_name, new_name = tmp_path / "cluster", "replica-0", "replica-2"
    with reserve_local_ports() as base_port:
        create_old_cluster(old_prefix, directory, base_port)
        prefixes = {old_name: old_prefix, "replica-1": old_prefix}
        with StorageCluster(directory, command_prefixes=prefixes) as cluster:
            for name in (new_name, old_name):
                cluster.kill_replicas(name)
                shutil.rmtree(cluster.configs[name].etcd_path)
                cluster.start_replica(name)
                cluster.wait_until_ready()
            cluster.commit_entries(5)
            cluster.kill_replicas(*cluster.names)
            for name in cluster.names:
                cluster.copy_disk(name)
                cluster.restore_disk(name)
            cluster.start_replicas(*cluster.names)
            cluster.wait_until_ready()
            for name in cluster.names:
                cluster.commit_entries(1, [name])


_OLD_FIRMWARE = """
import pathlib, sys, time
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.policy.basis import BlockBasis

identity = read_identity(pathlib.Path(sys.argv[1]))
with AgentRuntime(identity, pathlib.Path(sys.argv[2]), BlockBasis(identity.spec)) as runtime:
    while not (runtime.policy and runtime.policy.may_act):
        time.sleep(0.05)
"""


def test_upgraded_fleet_gets_a_root_and_follows_a_replacement(tmp_path, old_prefix):
    directory, path = tmp_path / "cluster", tmp_path / "files" / "device.json"

    def run_old_firmware(state_name):
        command = [*old_prefix, sys.executable, "-c", _OLD_FIRMWARE, path, tmp_path / state_name]
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)

    prefixes = {f"replica-{index}": old_prefix for index in range(3)}
    with reserve_local_ports() as base_port:
        create_old_cluster(old_prefix, directory, base_port)
        with LocalCluster(directory, command_prefixes=prefixes) as cluster:
            admin = AdminClient(directory, confirms_writes=False)
            admin.set_rollout(1.0)
            with pytest.raises(UnconfirmedChangeError):
                provision_device(directory, "device")
            assert read_identity(path).root is None
            run_old_firmware("state")
            token = admin.get_server_key().metrics_token
            for name in cluster.names:
                with pytest.raises(UnavailableError, match="upgrade every replica"):
                    AdminClient(directory, 0).change_keys(SetRootKey, bytes(32))
                cluster.stop_replicas(name)
                del prefixes[name]
                cluster.start_replica(name)
                cluster.wait_until_ready()
            wait_until(admin.get_repository)
            with pytest.raises(InputError, match="keys init"):
                run_command(directory, "keys", "replace")
            for _ in range(2):
                assert run_command(directory, "keys", "init")["key_generation"] == 0
            assert admin.get_server_key().metrics_token == token
            assert run_command(directory, "keys", "update-files", path)["updated_count"] == 1

            run_old_firmware("other-state")
            wait_until(lambda: admin.count_key_reach().stranded_count == 1)
            with pytest.raises(InputError, match="stranded_count=1"):
                run_command(directory, "keys", "replace")
            with run_device(read_identity(path), tmp_path / "state", 0):
                wait_until(lambda: admin.count_key_reach().following_count == 1)
            run_command(directory, "keys", "replace")
            assert admin.get_server_key().metrics_token != token
            with run_device(read_identity(path), tmp_path / "state", 1):
                commit_version(admin, enrol_wire_device(admin, "new"))
