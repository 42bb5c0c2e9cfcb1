"""What the supervisor does for an operator: bounding the log, and reporting a process that cannot start."""

import os
import re
import signal
import sys

import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.verification import verify_replicas
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.supervisor.log_file import MAX_LOG_BYTES, ROTATED_LOG_COUNT, get_log_path, rotate_log
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, fetch_public_page


def test_rotation_keeps_the_newest_logs_and_the_writers_descriptor(tmp_path):
    path = tmp_path / "replica.log"
    with path.open("ab", buffering=0) as writer:
        for number in range(5):
            writer.write(b"%d" % number)
            rotate_log(path)
        writer.write(b"5")
    assert [p.read_bytes() for p in sorted(tmp_path.iterdir())] == [b"5", b"4", b"3", b"2"]
    assert len(list(tmp_path.iterdir())) == ROTATED_LOG_COUNT + 1


@pytest.mark.cluster
@pytest.mark.slow
def test_supervisor_rotates_a_full_log(cluster):
    path = get_log_path(cluster.config_paths["replica-0"])
    with path.open("ab") as log_file:
        log_file.write(b"\n" * MAX_LOG_BYTES)
    wait_until(path.with_name("replica.log.1").exists)
    cluster.signal_process("replica-0", "archiver", signal.SIGKILL)
    wait_until(lambda: b"archiver exited" in path.read_bytes())
    assert path.stat().st_size < MAX_LOG_BYTES < path.with_name("replica.log.1").stat().st_size


@pytest.mark.cluster
@pytest.mark.slow
def test_cluster_whose_learners_cannot_start_is_not_ready(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os\n"
        f"if os.environ.get('FLEETGRAD_PROCESS') == 'learner' and os.path.exists('{tmp_path}/broken'):\n"
        "    os._exit(1)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        (tmp_path / "broken").touch()
        for name in cluster.names:
            cluster.signal_process(name, "learner", signal.SIGKILL)
        admin = AdminClient(cluster.layout.directory)
        wait_until(lambda: all("process=learner exits" in r.detail for r in admin.get_status().replicas))
        assert "serving" not in [replica.state for replica in admin.get_status().replicas]
        with pytest.raises(FleetgradError, match="process=learner exits repeatedly"):
            cluster.wait_until_ready(timeout_seconds=2)


@pytest.mark.cluster
@pytest.mark.fault
def test_every_hung_process_is_restarted_while_another_replica_is_down(tmp_path):
    names = ("archiver", "gateway-0", "learner", "admin")
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        cluster.stop_replicas("replica-2")
        hung_processes = [cluster.list_processes("replica-1")[name] for name in names]
        for process in hung_processes:
            process.suspend()
        admin, expected_detail = AdminClient(cluster.layout.directory), f"process={','.join(names)} hangs"
        wait_until(lambda: expected_detail in admin.get_status().replicas[1].detail)
        wait_until(lambda: admin.get_status().replicas[1].state == "serving")
        assert not any(process.is_running() for process in hung_processes)
        assert "killing" not in get_log_path(cluster.config_paths["replica-0"]).read_text()


@pytest.mark.cluster
@pytest.mark.slow
def test_working_directory_provides_plug_ins_but_replaces_no_standard_module(tmp_path, monkeypatch):
    (tmp_path / "secrets.py").write_text("raise SystemExit(1)")
    (tmp_path / "local_plant.py").write_text("from gymnasium.envs.classic_control import PendulumEnv")
    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
    monkeypatch.chdir(tmp_path)
    job = replace(JOB, environment=EnvironmentConfig(name="local_plant:PendulumEnv", horizon=5))
    with LocalCluster(tmp_path / "cluster", job) as cluster:
        admin = AdminClient(cluster.layout.directory)
        wait_until(lambda: admin.get_status().round_index > 0)
        wait_until(
            lambda: "\nfleetgrad_evaluated_return " in fetch_public_page(admin.replicas[0], "/metrics")[1]
        )


@pytest.mark.cluster
@pytest.mark.slow
def test_storage_only_replica_is_named_and_verified(tmp_path):
    prefixes = {"replica-2": ["sh", "-c", 'exec "$@" --storage-only', "sh"]}
    with LocalCluster(tmp_path / "cluster", JOB, command_prefixes=prefixes) as cluster:
        admin = AdminClient(cluster.layout.directory)
        wait_until(lambda: admin.get_status().replicas[2].state == "storage_only")
        assert verify_replicas(cluster.layout.directory).is_valid


@pytest.mark.cluster
@pytest.mark.fault
def test_serving_replica_exports_the_state_of_a_storage_only_replica(tmp_path):
    prefixes = {"replica-2": ["sh", "-c", 'exec "$@" --storage-only', "sh"]}
    with LocalCluster(tmp_path / "cluster", JOB, command_prefixes=prefixes) as cluster:
        replica = AdminClient(cluster.layout.directory).replicas[0]
        series = 'fleetgrad_storage_ready{replica="replica-2"}'
        wait_until(lambda: f"{series} 1.0" in fetch_public_page(replica, "/metrics")[1])
        disk_series = [series.replace("ready", name) for name in ("disk_free_bytes", "disk_sync_seconds")]
        wait_until(lambda: all(name in fetch_public_page(replica, "/metrics")[1] for name in disk_series))
        cluster.kill_replicas("replica-2")
        wait_until(lambda: f"{series} 0.0" in fetch_public_page(replica, "/metrics")[1])


@pytest.mark.cluster
@pytest.mark.fault
def test_learner_that_reaches_more_gateways_takes_over(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", JOB)
    first, second, third = cluster.configs["replica-0"].replicas
    for replica, peer in ((first, second), (second, first)):
        # The supervisor's port serves none of a gateway's paths, so these two cannot pull from each other.
        path, setting = cluster.config_paths[replica.name], rf"(gateway_ports = \[\s*){peer.gateway_ports[0]}"
        text, change_count = re.subn(setting, rf"\g<1>{peer.supervisor_port}", path.read_text())
        assert change_count == 1
        path.write_text(text)
    with cluster:
        cluster.stop_replicas(third.name)
        wait_until(lambda: cluster.find_learner_leader() != third.name)
        cluster.start_replica(third.name)
        wait_until(lambda: cluster.find_learner_leader() == third.name)
