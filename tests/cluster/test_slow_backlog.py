"""A replica that receives its backlog over a link of limited bandwidth keeps its etcd running."""

import subprocess
from types import SimpleNamespace

import psutil
import pytest

from fleetgrad.server.supervisor import watchdog
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.private_network import run_in_private_network
from tests.cluster.test_hung_disk import move_leadership
from tests.cluster.test_membership import A, B, C


@pytest.mark.parametrize(
    ("get_read_bytes", "expected_restart_time"),
    [
        pytest.param(lambda t: 4_000 * t, 16, id="only heartbeats and probes"),
        pytest.param(lambda t: 250_000 * min(t, 100), 116, id="the transfer stalls"),
        pytest.param(lambda t: 250_000 * t, 301, id="the transfer never advances the commit index"),
        pytest.param(lambda t: 25_000 * t, 301, id="a link of 25 KB/s"),
    ],
)
def test_transfer_defers_a_restart_only_within_limits(monkeypatch, get_read_bytes, expected_restart_time):
    now, meter, stall_watchdog = 0, watchdog.TransferMeter(), watchdog.Watchdog()
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    report = ReplicaReport(A, None, SimpleNamespace(commit_index=7), etcd_role=EtcdRole.DISCONNECTED)
    while now < 1000 and not stall_watchdog.detect_stall(
        report, True, is_receiving=meter.detect_transfer({1: get_read_bytes(now)})
    ):
        now += 1
    assert now == expected_restart_time


def limit_packet_size():
    """It applies to later connections."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)


def limit_bandwidth(bytes_per_second, filters):
    """Limit the loopback traffic that the tc `filters` assign to class 1:1."""
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {bytes_per_second}bps quantum 1500",
        f"qdisc add dev lo parent 1:1 bfifo limit {max(bytes_per_second // 5, 20_000)}",
        *(f"filter add dev lo parent 1: protocol ip {text}" for text in filters),
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def limit_new_connections(source_port, destination_port, bytes_per_second):
    """Limit loopback traffic to `destination_port`, and from `source_port` on new connections."""
    connections = psutil.net_connections("tcp")
    exempt_ports = [c.raddr.port for c in connections if c.raddr and c.laddr.port == source_port]
    filters = [
        *(f"priority 1 u32 match ip dport {port} 0xffff flowid 1:0" for port in exempt_ports),
        f"priority 2 u32 match ip sport {source_port} 0xffff flowid 1:1",
        f"priority 2 u32 match ip dport {destination_port} 0xffff flowid 1:1",
    ]
    limit_packet_size()
    limit_bandwidth(bytes_per_second, filters)


def restart_with_backlog(cluster):
    """Start replica C with a backlog of 3 MB, which its link carries in 4 s."""
    move_leadership(cluster, A)
    cluster.kill_replicas(C)
    cluster.commit_entries(60, [A, B], size=50_000)
    # The leader sends on streams that the member opens, and in requests of its own.
    ports = [cluster.configs[name].address.etcd_peer_port for name in (A, C)]
    limit_new_connections(*ports, bytes_per_second=800_000)
    cluster.start_replica(C)


@pytest.mark.cluster
@pytest.mark.fault
@run_in_private_network
def test_etcd_is_not_restarted_while_copies_of_its_first_message_fill_the_link(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        member_id = cluster.get_member_id(C)
        restart_with_backlog(cluster)

        def fetch_final_start_count():
            report = cluster.fetch_reports().get(C)
            start_count = report.processes["etcd"].start_count if report and "etcd" in report.processes else 0
            return start_count if start_count > 1 or (report and report.is_verified_voter) else 0

        assert wait_until(fetch_final_start_count, timeout_seconds=240) == 1
        cluster.assert_recovered()
        assert cluster.get_member_id(C) == member_id
