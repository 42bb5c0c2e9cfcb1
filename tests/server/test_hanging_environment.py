"""An environment that hangs pauses training with its cause, and training resumes once it is repaired."""

import signal
import sys

import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import LearningConfig
from fleetgrad.deployment.launcher import wait_for_exit
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, enrol_wire_device, fetch_public_page, run_command

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

ENVIRONMENT_SOURCE = """
import ctypes, os, pathlib, threading, gymnasium

class Hanging(gymnasium.Wrapper):
    def step(self, action):
        if pathlib.Path(__file__).with_name("hangs").exists():
            pathlib.Path(__file__).with_name(f"hung-{os.environ['FLEETGRAD_PROCESS']}-{os.getpid()}").touch()
            BLOCKING_CALL
        return super().step(action)

def create_environment():
    return Hanging(gymnasium.make("Pendulum-v1"))
"""


def create_cluster(tmp_path, monkeypatch, blocking_call):
    (tmp_path / "hanging.py").write_text(ENVIRONMENT_SOURCE.replace("BLOCKING_CALL", blocking_call))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "hanging", raising=False)  # another test imported other source
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    environment = EnvironmentConfig(name="hanging:create_environment", horizon=5)
    job = replace(JOB, environment=environment, learning=LearningConfig())
    return LocalCluster(tmp_path / "cluster", job)


def submit_and_get_status(admin, device):
    device.send_request(admin.replicas[0], submission=device.create_submission(admin.get_status().version))
    return admin.get_status()


def test_training_resumes_after_the_repair(tmp_path, monkeypatch):
    with create_cluster(tmp_path, monkeypatch, "threading.Event().wait()") as cluster:
        admin = AdminClient(cluster.layout.directory, timeout_seconds=90)
        device = enrol_wire_device(admin, "device")
        wait_until(lambda: submit_and_get_status(admin, device).version > 0)
        (tmp_path / "hangs").touch()
        wait_until(lambda: "exceeded timeout_seconds" in submit_and_get_status(admin, device).pause_reason)
        (tmp_path / "hangs").unlink()
        version = admin.get_status().version
        wait_until(lambda: submit_and_get_status(admin, device).version > version)


def test_hang_that_keeps_the_gil_blocks_no_stop_and_training_resumes(tmp_path, monkeypatch):
    with create_cluster(tmp_path, monkeypatch, "ctypes.PyDLL(None).sleep(3600)") as cluster:
        admin = AdminClient(cluster.layout.directory)
        device = enrol_wire_device(admin, "device")
        wait_until(lambda: submit_and_get_status(admin, device).version > 0)
        run_command(cluster.layout.directory, "rollout", "set", 1)
        (tmp_path / "hangs").touch()
        try:
            for replica in admin.replicas:
                assert fetch_public_page(replica, "/metrics")[0] == 200
                cluster.signal_process(replica.name, "learner", signal.SIGKILL)  # the next one runs the probe
            wait_until(lambda: len(list(tmp_path.glob("hung-admin-*"))) >= 3)
            wait_until(lambda: all("process=learner hangs" in r.detail for r in admin.get_status().replicas))
            assert "serving" not in [replica.state for replica in admin.get_status().replicas]
            run_command(cluster.layout.directory, "rollout", "set", 0)
            assert admin.get_rollout().fraction == 0
        finally:
            (tmp_path / "hangs").unlink()
        version = admin.get_status().version
        wait_until(lambda: submit_and_get_status(admin, device).version > version)
        evaluators = [p for name in cluster.names for p in cluster.list_processes(name)["admin"].children()]
    assert wait_for_exit(evaluators, 30) == []
