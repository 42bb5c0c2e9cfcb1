"""The fault `network/move_partition` tests the same on real processes."""

import asyncio
import socket
import subprocess
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleetgrad.server.supervisor import watchdog
from fleetgrad.server.supervisor.liveness import LivenessMonitor
from fleetgrad.server.supervisor.reports import EtcdRole, ProcessReport, ReplicaReport, ReplicaState
from fleetgrad.server.supervisor.tcp_reset import reset_connections_at_exit
from fleetgrad.storage.etcd_client import EtcdError

CONFIG = SimpleNamespace(election_timeout_ms=500, majority_count=2)


@pytest.mark.parametrize(
    ("partition_end", "later_pid", "leaderless_seconds", "majority_count", "expected_restart_times"),
    [
        pytest.param(40, 1, range(11, 300), 2, [44], id="no leader after a partition"),
        pytest.param(40, 1, range(60, 300), 2, [64], id="the leader fails before the retransmission"),
        pytest.param(40, 1, range(11, 43), 2, [], id="an election succeeds"),
        pytest.param(40, 1, range(170, 300), 2, [], id="the partition is long past"),
        pytest.param(40, 2, range(11, 300), 2, [], id="the peer has restarted"),
        pytest.param(13, 1, range(11, 300), 2, [], id="a short gap"),
        pytest.param(40, 1, range(11, 300), 3, [], id="only a minority answers"),
    ],
)
def test_member_restarts_once_and_only_for_stale_connections(
    monkeypatch, partition_end, later_pid, leaderless_seconds, majority_count, expected_restart_times
):
    connection_watchdog, restart_times = watchdog.ConnectionWatchdog(majority_count, timeout_seconds=3), []
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    for now in range(1, 300):
        process = ProcessReport(1 if now < partition_end else later_pid, start_count=1)
        peers = [] if 10 <= now < partition_end else [ReplicaReport("b", None, processes={"etcd": process})]
        if connection_watchdog.detect_stall(now in leaderless_seconds, peers):
            restart_times.append(now)
            connection_watchdog.reset_connections()
    assert restart_times == expected_restart_times


@pytest.mark.parametrize(("first_blocked_second", "expected_restart_time"), [(11, 41), (60, 64)])
def test_member_that_returns_to_a_leader_restarts_sooner(
    monkeypatch, first_blocked_second, expected_restart_time
):
    connection_watchdog = watchdog.ConnectionWatchdog(2, timeout_seconds=3)
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    leader = ReplicaReport("b", None, etcd_role=EtcdRole.LEADER, processes={"etcd": ProcessReport(1, 1)})
    for now in range(1, 300):
        if connection_watchdog.detect_stall(now >= first_blocked_second, [] if 10 <= now < 40 else [leader]):
            break
    assert now == expected_restart_time


@pytest.mark.parametrize(("state", "expected"), [(ReplicaState.NO_QUORUM, True), (ReplicaState.READY, False)])
def test_member_that_hears_its_leader_again_stays_blocked_until_it_can_write(state, expected):
    etcd = SimpleNamespace(confirm_revision=AsyncMock(side_effect=EtcdError("no quorum")))
    report, status = ReplicaReport("a", None, state=state), SimpleNamespace(leader=1, is_learner=False)
    assert asyncio.run(LivenessMonitor(CONFIG, None, etcd)._is_blocked(report, status)) == expected


@pytest.mark.parametrize(
    ("role", "write_seconds", "expected_restart_time"),
    [
        pytest.param(EtcdRole.FOLLOWER, 1.2, None, id="round trips of 0.6 s"),
        pytest.param(EtcdRole.FOLLOWER, 2.2, None, id="round trips of 1.1 s"),
        pytest.param(EtcdRole.FOLLOWER, float("inf"), 47, id="a silent stream to the leader"),
        pytest.param(EtcdRole.DISCONNECTED, float("inf"), 44, id="no leader"),
    ],
)
def test_member_is_restarted_after_a_partition_only_if_it_cannot_commit(
    monkeypatch, role, write_seconds, expected_restart_time
):
    async def confirm_revision(timeout_seconds):
        clock.now += min(write_seconds, timeout_seconds)
        if write_seconds > timeout_seconds:
            raise EtcdError("no quorum")

    async def find_restart_time():
        peer = ReplicaReport("b", None, processes={"etcd": ProcessReport(1, 1)})
        while clock.now < 300:
            clock.now += 1
            peers = [] if 10 <= clock.now < 40 else [peer]
            if await monitor._needs_new_connections(
                ReplicaReport("a", None, etcd_role=role), peers, clock.now > 10
            ):
                return clock.now
        return None

    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monitor = LivenessMonitor(CONFIG, None, SimpleNamespace(confirm_revision=confirm_revision))
    assert asyncio.run(find_restart_time()) == expected_restart_time


def test_killed_child_resets_its_connections():
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as connection:
            child = subprocess.Popen(["sleep", "10"], pass_fds=[connection.fileno()])
        with child, server.accept()[0] as peer:
            reset_connections_at_exit(child.pid)
            child.kill()
            with pytest.raises(ConnectionResetError):
                peer.recv(1)
