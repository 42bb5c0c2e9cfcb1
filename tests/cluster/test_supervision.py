"""What the supervisor does for an operator: bounding the log, and reporting a process that cannot start."""

import os
import signal

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.supervisor.log_file import MAX_LOG_BYTES, ROTATED_LOG_COUNT, get_log_path, rotate_log
from tests.cluster.harness import wait_until
from tests.server.harness import JOB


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
