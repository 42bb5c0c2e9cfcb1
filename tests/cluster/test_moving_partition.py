"""A replica is connected as soon as its partition ends, so the quorum may depend on it at once."""

import subprocess

import psutil
import pytest

from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.private_network import run_in_private_network
from tests.server.harness import JOB

pytestmark = [pytest.mark.cluster, pytest.mark.fault]


def change_rule(rule):
    subprocess.run(["ip", "rule", *rule.split()], check=True)


@run_in_private_network
def test_partition_leaves_no_peer_connection_that_waits_for_a_retransmission(tmp_path):
    change_rule("add priority 100 lookup local")
    change_rule("delete priority 0")
    with StorageCluster(tmp_path / "cluster", JOB) as cluster:
        port = cluster.configs["replica-0"].address.etcd_peer_port

        def count_connections():
            connections = [c for c in psutil.net_connections("tcp") if c.status == psutil.CONN_ESTABLISHED]
            return sum(port in (connection.laddr.port, connection.raddr.port) for connection in connections)

        assert count_connections() > 0
        rules = [f"priority 10 ipproto tcp {selector} {port} blackhole" for selector in ("sport", "dport")]
        for rule in rules:
            change_rule(f"add {rule}")
        wait_until(lambda: count_connections() == 0, 30)
        for rule in rules:
            change_rule(f"delete {rule}")
        cluster.kill_replicas("replica-1")
        cluster.assert_recovered()
