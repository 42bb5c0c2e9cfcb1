"""An environment that hangs pauses training with its cause, and training resumes once it is repaired."""

import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import LearningConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, enrol_wire_device

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

ENVIRONMENT_SOURCE = """
import pathlib, threading, gymnasium

class Hanging(gymnasium.Wrapper):
    def step(self, action):
        if pathlib.Path(__file__).with_name("hangs").exists():
            threading.Event().wait()
        return super().step(action)

def create_environment():
    return Hanging(gymnasium.make("Pendulum-v1"))
"""


def test_training_resumes_after_the_repair(tmp_path, monkeypatch):
    (tmp_path / "hanging.py").write_text(ENVIRONMENT_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    environment = EnvironmentConfig(name="hanging:create_environment", horizon=5)
    job = replace(JOB, environment=environment, learning=LearningConfig())
    with LocalCluster(tmp_path / "cluster", job) as cluster:
        admin = AdminClient(cluster.layout.directory, timeout_seconds=90)
        device = enrol_wire_device(admin, "device")

        def submit_and_get_status():
            device.send_request(
                admin.replicas[0], submission=device.create_submission(admin.get_status().version)
            )
            return admin.get_status()

        wait_until(lambda: submit_and_get_status().version > 0)
        (tmp_path / "hangs").touch()
        wait_until(lambda: "exceeded timeout_seconds" in submit_and_get_status().pause_reason)
        (tmp_path / "hangs").unlink()
        version = admin.get_status().version
        wait_until(lambda: submit_and_get_status().version > version)
