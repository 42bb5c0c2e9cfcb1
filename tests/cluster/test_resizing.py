"""`cluster add` and `cluster remove` on running clusters."""

import json
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleetgrad.config.replica import ReplicaPhase, load_administrator_config, load_endpoints
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment import membership
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.restore.from_repository import restore_repository
from fleetgrad.deployment.restore.request import RestoreRequest
from fleetgrad.deployment.verification import verify_replicas
from fleetgrad.errors import InputError
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import StorageCluster, wait_until
from tests.server.harness import JOB

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

A, B, C, D, E, F, G = (f"replica-{index}" for index in range(7))


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "fleetgrad", "cluster", *arguments, "--directory", directory, "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def start_new_replica(cluster):
    name = membership.add_replica(cluster.layout).name
    cluster.reload_configs()
    cluster.start_replica(name)
    return name


def wait_until_active(cluster, name):
    membership.wait_for_phase(cluster.layout, [name], ReplicaPhase.ACTIVE, 120)


def list_voter_names(cluster, name):
    return sorted(
        member.name for member in StorageCluster.list_members(cluster, name) if not member.is_learner
    )


def wait_for_round(admin):
    round_index = admin.get_status().round_index
    wait_until(lambda: admin.get_status().round_index > round_index)


def test_commands_grow_and_shrink_a_cluster_without_restarting_a_process_or_changing_a_share(tmp_path):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, JOB) as cluster:
        try:
            AdminClient(directory).set_rollout(0.25)
            rollout, reports = AdminClient(directory).get_rollout(), cluster.fetch_reports()
            with pytest.raises(InputError, match="one failure would cost the quorum"):
                membership.remove_replicas(cluster.layout, [A], 1)
            assert [run_command(directory, "add")["name"] for _ in range(2)] == [D, E]
            assert list_voter_names(cluster, A) == [A, B, C, D, E]
            with pytest.raises(InputError, match="which is the limit"):
                membership.add_replica(cluster.layout)
            for name, report in cluster.fetch_reports().items():
                assert {n: p.pid for n, p in report.processes.items()} == {
                    n: p.pid for n, p in reports[name].processes.items()
                }
            removed_names = sorted({cluster.find_etcd_leader(), A, B})[-2:]
            for _ in range(2):
                result = run_command(directory, "remove", *removed_names)
            names = sorted({A, B, C, D, E}.difference(removed_names))
            assert [replica["name"] for replica in result["replicas"]] == names
            assert [replica.name for replica in load_endpoints(directory).replicas] == names
            assert list_voter_names(cluster, names[0]) == names
            cluster.kill_replicas(names[0])
            admin = AdminClient(directory)
            wait_for_round(admin)
            assert admin.get_rollout() == rollout
            assert [(r.name, r.phase) for r in admin.get_status().replicas] == [(n, "active") for n in names]
            assert run_command(directory, "down")["stopped_replicas"] == [D, E]
            assert run_command(directory, "up")["state"] == "ready"
            assert verify_replicas(directory).is_valid
        finally:
            run_command(directory, "down")


def test_interrupted_addition_keeps_its_replica_and_is_not_done_twice(tmp_path):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, JOB) as cluster:
        try:
            with pytest.raises(subprocess.CalledProcessError):
                run_command(directory, "add", "--timeout-seconds", "0")
            wait_until_active(cluster, D)
            assert run_command(directory, "add")["name"] == D
            assert list_voter_names(cluster, A) == [A, B, C, D]
            assert membership.add_replica(cluster.layout).name == E
        finally:
            run_command(directory, "down")


def test_lost_site_is_replaced_and_the_survivors_keep_their_files(tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB, replica_count=5) as cluster:
        files = {cluster.config_paths[n]: cluster.config_paths[n].read_text() for n in (A, B, C)}
        cluster.kill_replicas(D, E)
        cluster.wait_until_ready()
        with pytest.raises(InputError, match="limit"):
            membership.add_replica(cluster.layout)
        membership.remove_replicas(cluster.layout, [D, E], 60)
        for expected_name in (F, G):
            assert start_new_replica(cluster) == expected_name
            wait_until_active(cluster, expected_name)
        assert [a.name for a in load_administrator_config(cluster.layout.directory).replicas] == [
            A,
            B,
            C,
            F,
            G,
        ]
        cluster.kill_replicas(A, B, C)
        for path, content in files.items():
            path.write_text(content)
        StorageCluster.wipe_disk(cluster, A)
        for name in (A, C, D):
            cluster.start_replica(name)
        cluster.wait_until_ready([A, C, F, G])
        wait_until(lambda: (r := cluster.fetch_reports().get(D)) and "was removed" in r.detail)
        wait_for_round(AdminClient(cluster.layout.directory, replica_name=A))
        assert list_voter_names(cluster, A) == [A, B, C, F, G]


def test_lost_replica_of_three_is_removed_before_its_replacement_is_added(tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        cluster.kill_replicas(C)
        cluster.wait_until_ready()
        with pytest.raises(InputError, match=r"replicas=\['replica-2'\] are not ready"):
            membership.add_replica(cluster.layout)
        membership.remove_replicas(cluster.layout, [C], 60)
        assert membership.add_replica(cluster.layout).name == D
        membership.remove_replicas(cluster.layout, [D], 60)  # It never started.
        assert membership.add_replica(cluster.layout).name == E
        wait_until_active(cluster, start_new_replica(cluster))
        cluster.kill_replicas(A)
        wait_for_round(AdminClient(cluster.layout.directory))
        assert list_voter_names(cluster, B) == [A, B, E]
        AdminClient(cluster.layout.directory).set_rollout(0.5)
        original_version = membership.fetch_membership(cluster.layout).version
    request = RestoreRequest(tmp_path / "restored", kind=RestoreKind.TAKEOVER)
    recovery_key = read_recovery_key(cluster.layout.recovery_key_path)
    restore_repository(open_store(str(tmp_path / "cluster-repository")), recovery_key, request)
    assert load_endpoints(request.directory) == load_endpoints(cluster.layout.directory)
    with LocalCluster(request.directory) as restored:
        assert membership.fetch_membership(restored.layout).version > original_version
        wait_until_active(restored, start_new_replica(restored))
        assert list_voter_names(restored, A) == [A, B, E, F]


def test_kills_during_an_addition_and_a_removal_keep_the_quorum(tmp_path):
    generator = random.Random(0)
    with LocalCluster(tmp_path / "cluster", JOB) as cluster, ThreadPoolExecutor(1) as executor:
        admin = AdminClient(cluster.layout.directory)

        def kill_and_restart(name):
            time.sleep(generator.uniform(0, 0.3))
            cluster.kill_replicas(name)
            admin.set_rollout(generator.random())
            cluster.start_replica(name)

        start_new_replica(cluster)
        for name in (D, cluster.find_etcd_leader()):
            wait_until(lambda: len(StorageCluster.list_members(cluster, A)) == 4)
            kill_and_restart(name)
            cluster.wait_until_ready()
        wait_until_active(cluster, D)
        removal = executor.submit(membership.remove_replicas, cluster.layout, [A], 120)
        wait_until(
            lambda: membership.fetch_membership(cluster.layout).get_phase(A) is not ReplicaPhase.ACTIVE
        )
        kill_and_restart(B)
        removal.result()
        cluster.wait_until_ready([B, C, D])
        assert list_voter_names(cluster, B) == [B, C, D]
