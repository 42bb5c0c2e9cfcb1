import configparser
import socket
import uuid
from pathlib import Path

import pytest

from tests.cluster.harness import StorageCluster

UNIT_PATH = Path(__file__).parents[2] / "deploy" / "systemd" / "fleetgrad-replica.service"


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
            for _ in range(3):
                assert receiver.recv(100).split() == [b"READY=1", b"WATCHDOG=1"]
            assert "NOTIFY_SOCKET" not in cluster.list_processes("replica-0")["etcd"].environ()
