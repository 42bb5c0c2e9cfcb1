import configparser
import resource
import socket
import uuid
from pathlib import Path

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import StorageCluster
from tests.server.harness import JOB

UNIT_PATH = Path(__file__).parents[2] / "deploy" / "systemd" / "fleetgrad-replica.service"
STARTING_FIELDS = [b"EXTEND_TIMEOUT_USEC=60000000", b"WATCHDOG=1"]


@pytest.mark.cluster
@pytest.mark.fault
def test_supervisor_sends_the_heartbeats_that_its_unit_expects(tmp_path):
    unit = configparser.ConfigParser()
    unit.read(UNIT_PATH)
    assert (unit["Service"]["Type"], unit["Service"]["Restart"]) == ("notify", "always")
    socket_name = uuid.uuid4().hex
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(f"\0{socket_name}")
        receiver.settimeout(unit["Service"].getint("WatchdogSec") / 2)
        prefixes = {"replica-0": ["env", f"NOTIFY_SOCKET=@{socket_name}"]}
        with StorageCluster(tmp_path / "cluster", command_prefixes=prefixes) as cluster:
            assert receiver.recv(100).split() == STARTING_FIELDS
            while receiver.recv(100).split() == STARTING_FIELDS:
                pass
            for _ in range(3):
                assert receiver.recv(100).split() == [b"READY=1", b"WATCHDOG=1"]
            assert "NOTIFY_SOCKET" not in cluster.list_processes("replica-0")["etcd"].environ()


@pytest.mark.cluster
@pytest.mark.fault
def test_restarted_replica_serves_when_it_reports_readiness_and_cannot_dump_core(tmp_path):
    socket_name = uuid.uuid4().hex
    prefixes = {"replica-2": ["env", f"NOTIFY_SOCKET=@{socket_name}"]}
    with (
        LocalCluster(tmp_path / "cluster", JOB, command_prefixes=prefixes) as cluster,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver,
    ):
        cluster.kill_replicas("replica-2")
        receiver.bind(f"\0{socket_name}")
        receiver.settimeout(30)
        cluster.start_replica("replica-2")
        while receiver.recv(100).split() == STARTING_FIELDS:
            pass
        assert AdminClient(tmp_path / "cluster").get_status().replicas[2].state == "serving"
        for process in cluster.list_processes("replica-2").values():
            assert process.rlimit(resource.RLIMIT_CORE) == (0, 0)
