"""Decisions of `EtcdMember`, with a mock etcd process, mock peers and a mock clock for its watchdogs."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleetgrad.server.supervisor import etcd_member, liveness, member_disk, tcp_reset, watchdog
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ProcessReport, ReplicaReport
from fleetgrad.storage.etcd_client import EtcdError, MemberStatus, ResponseHeader
from fleetgrad.storage.etcd_wal import LogPosition
from tests.cluster.test_decisions import ARCHIVE
from tests.cluster.test_membership import A, B, C, EtcdMembership

POSITION = LogPosition(2, 10, (2, 10))
PROCESS_REPORT = ProcessReport(pid=1234, start_count=1)


def create_peer_report(name, role, last_index):
    position = LogPosition(2, 10, (2, last_index))
    report = ReplicaReport(name, Marker(disk_id=name), position, ARCHIVE, role, DatabaseState.VERIFIED)
    return replace(report, processes={"etcd": PROCESS_REPORT})


class MockReplica:
    """Replica A, whose etcd directory is intact and whose log ends at `POSITION`."""

    def __init__(self, monkeypatch, data_path):
        self.elapsed_seconds, self.peers = 0, []
        self.process = Mock(is_running=True, stop=AsyncMock(), start_time=0)
        self.process.reap.return_value = None
        self.process.get_report = lambda: (
            PROCESS_REPORT if self.process.is_running else ProcessReport(None, 1)
        )
        self.etcd = AsyncMock()
        self.etcd.get_status.return_value = MemberStatus(ResponseHeader(), leader=1)
        self.reconciler = AsyncMock()
        self.reconciler.reconcile_members.side_effect = EtcdError("timeout")
        wal = {"last_required_entry": None, "has_replaced_segment": False, "segment_inodes": {}}
        replacements = {
            etcd_member: {
                "EtcdClient": Mock(return_value=self.etcd),
                "create_etcd_client": Mock(return_value=self.etcd),
                "ArchiverClient": lambda *_: Mock(fetch_status=AsyncMock(return_value=ARCHIVE)),
                "NonVoterDetector": lambda *_: Mock(detect_non_voter=AsyncMock(return_value=False)),
                "MemberReconciler": lambda: self.reconciler,
                "fetch_timed_reports": AsyncMock(
                    side_effect=lambda *_: [(peer, 0.01) for peer in self.peers]
                ),
                "fetch_replica_reports": AsyncMock(side_effect=lambda *_: self.peers),
                "find_missing_resource": lambda _: "",
                "reset_connections_at_exit": Mock(),
            },
            member_disk: {"WalReader": lambda _: Mock(read_position=lambda: POSITION, **wal)},
            liveness: {
                "CpuWaitMeter": lambda: Mock(measure_wait_seconds=lambda _: 0),
                "fetch_cluster_version": AsyncMock(return_value="3.5.0"),
            },
            tcp_reset: {
                "count_received_bytes": lambda *_: {},
                "list_outbound_inodes": lambda *_: set(),
                "set_connection_timeouts": Mock(),
            },
        }
        for module, attributes in replacements.items():
            for name, replacement in attributes.items():
                monkeypatch.setattr(module, name, replacement)
        monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: self.elapsed_seconds))
        config = replace(EtcdMembership(3).configs[A], data_directory=str(data_path))
        MarkerStore(config).save_marker(Marker(disk_id=A))
        key_check = Mock(digest="", find_fault=lambda _: "")
        self.member = etcd_member.EtcdMember(config, Mock(), data_path / "etcd", self.process, "", key_check)
        self.member._find_external_fault = AsyncMock(return_value="")

    def run_steps(self, step_count):
        """Run one step per second of the mock clock. Like `EtcdMember.run`, continue after an `EtcdError`."""
        for _ in range(step_count):
            self.elapsed_seconds += 1
            with contextlib.suppress(EtcdError):
                asyncio.run(self.member.run_step())


@pytest.mark.parametrize(
    ("crash_count", "committed_write_count"),
    [
        pytest.param(1, 1, id="one crash"),
        pytest.param(2, 0, id="the disk hangs before the confirming write"),
        pytest.param(2, 1, id="the disk hangs after the confirming write"),
    ],
)
def test_crashed_member_restarts_while_the_disk_of_a_peer_hangs(
    monkeypatch, tmp_path, crash_count, committed_write_count
):
    """C's disk hangs after `committed_write_count` writes, so B has no quorum without A."""
    replica = MockReplica(monkeypatch, tmp_path)
    replica.process.is_running = False
    for _ in range(crash_count):
        replica.member._liveness.watchdog.record_failure()
    replica.etcd.confirm_revision.side_effect = [100] * committed_write_count + [EtcdError("timeout")] * 100
    replica.peers = [create_peer_report(B, EtcdRole.LEADER, 11), create_peer_report(C, EtcdRole.FOLLOWER, 10)]
    replica.run_steps(30)
    assert replica.process.start.called, replica.member.report.marker.defect
    assert replica.member.report.position == POSITION


def test_member_that_fails_repeatedly_resumes_in_the_step_whose_confirming_write_fails(monkeypatch, tmp_path):
    """C's disk has just hung, so it still reports its role."""
    replica = MockReplica(monkeypatch, tmp_path)
    replica.process.is_running = False
    for _ in range(2):
        replica.member._liveness.watchdog.record_failure()
    assert replica.member._liveness.watchdog.fails_repeatedly
    replica.etcd.confirm_revision.side_effect = EtcdError("timeout")
    replica.peers = [create_peer_report(B, EtcdRole.LEADER, 11), create_peer_report(C, EtcdRole.FOLLOWER, 10)]
    replica.run_steps(1)
    replica.process.start.assert_called_once()
    replica.reconciler.reconcile_members.assert_not_called()
    assert replica.member.report.position == POSITION


@pytest.mark.parametrize(
    ("intervals_seconds", "expects_rejoin"),
    [
        pytest.param([80] * 4, False, id="four crashes"),
        pytest.param([80] * 5, True, id="five crashes at intervals of 80 s"),
        pytest.param([299] * 5, True, id="five crashes at intervals of 299 s"),
        pytest.param([1, 1, 1, 1, 301, 1], False, id="an interval of 301 s resets the count"),
    ],
)
def test_member_that_crashes_periodically_fails_repeatedly(
    monkeypatch, tmp_path, intervals_seconds, expects_rejoin
):
    replica = MockReplica(monkeypatch, tmp_path)
    for interval_seconds in intervals_seconds:
        replica.member._liveness.watchdog.record_recovery()
        replica.elapsed_seconds += interval_seconds
        replica.member._liveness.watchdog.record_failure()
    assert replica.member._liveness.watchdog.fails_repeatedly == expects_rejoin


@pytest.mark.parametrize(
    ("get_index", "expected_stop_seconds"),
    [
        pytest.param(lambda t: 10 + t // 40 * 40, None, id="the log advances behind the leader's"),
        pytest.param(lambda t: 10 + min(t, 50), 351, id="the log stops advancing"),
        pytest.param(lambda t: min(10 + 2 * t, 100 + t), 105, id="it catches up, but does not serve"),
        pytest.param(lambda t: 100 + t - t % 2, 18, id="it lags at every other poll"),
    ],
)
def test_stall_timeout_follows_a_backlog_that_writes_extend(
    monkeypatch, tmp_path, get_index, expected_stop_seconds
):
    replica = MockReplica(monkeypatch, tmp_path)
    replica.etcd.get_status.side_effect = EtcdError("timeout")
    monkeypatch.setattr(tcp_reset, "count_received_bytes", lambda *_: {1: 100_000 * replica.elapsed_seconds})
    stop_seconds = None
    for seconds in range(1, 700):
        index = get_index(seconds)
        replica.member._disk.wal.read_position = Mock(return_value=LogPosition(2, index, (2, index)))
        replica.peers = [
            create_peer_report(B, EtcdRole.LEADER, 100 + seconds),
            create_peer_report(C, EtcdRole.FOLLOWER, 100 + seconds),
        ]
        replica.run_steps(1)
        if replica.process.stop.called:
            stop_seconds = seconds
            break
    assert stop_seconds == expected_stop_seconds


@pytest.mark.parametrize(
    ("partition_seconds", "bytes_per_second", "expects_restart"),
    [
        pytest.param(0, 100_000, False, id="a transfer without a partition"),
        pytest.param(30, 0, True, id="no transfer after a partition"),
        pytest.param(30, 100_000, False, id="a transfer after a partition"),
    ],
)
def test_member_is_restarted_only_if_its_backlog_does_not_arrive(
    monkeypatch, tmp_path, partition_seconds, bytes_per_second, expects_restart
):
    """A's etcd reports a leader, but its writes time out behind the backlog."""
    replica = MockReplica(monkeypatch, tmp_path)
    replica.etcd.confirm_revision.side_effect = EtcdError("timeout")
    replica.etcd.list_members.side_effect = EtcdError("timeout")
    peers = [create_peer_report(B, EtcdRole.LEADER, 99), create_peer_report(C, EtcdRole.FOLLOWER, 99)]
    replica.peers = peers
    replica.run_steps(1)
    replica.peers = []
    replica.run_steps(partition_seconds)
    replica.peers, start_seconds = peers, replica.elapsed_seconds
    monkeypatch.setattr(
        tcp_reset,
        "count_received_bytes",
        lambda *_: {1: bytes_per_second * (replica.elapsed_seconds - start_seconds)},
    )
    replica.run_steps(60)
    assert replica.process.stop.called == expects_restart


def test_receiving_member_is_not_restarted_while_it_misses_the_reports_of_the_leader(monkeypatch, tmp_path):
    replica = MockReplica(monkeypatch, tmp_path)
    replica.etcd.confirm_revision.side_effect = replica.etcd.list_members.side_effect = EtcdError("timeout")
    monkeypatch.setattr(tcp_reset, "count_received_bytes", lambda *_: {1: 100_000 * replica.elapsed_seconds})
    follower = replace(create_peer_report(C, EtcdRole.FOLLOWER, 99), position=LogPosition(2, 99, (2, 99)))
    for replica.peers in ([follower], [], [follower]):
        replica.run_steps(20)
    assert not replica.process.stop.called


@pytest.mark.parametrize(("bytes_per_second", "expects_restart"), [(25_000, False), (2_000, True)])
def test_follower_is_not_restarted_while_a_large_entry_arrives(
    monkeypatch, tmp_path, bytes_per_second, expects_restart
):
    """Its etcd reports a leader, but `LogWatchdog` changes its role to `DISCONNECTED`."""
    replica = MockReplica(monkeypatch, tmp_path)
    monkeypatch.setattr(
        tcp_reset, "count_received_bytes", lambda *_: {1: bytes_per_second * replica.elapsed_seconds}
    )
    replica.peers = [create_peer_report(B, EtcdRole.LEADER, 11), create_peer_report(C, EtcdRole.FOLLOWER, 11)]
    replica.run_steps(60)
    assert replica.member.report.etcd_role is EtcdRole.DISCONNECTED or expects_restart
    assert replica.process.stop.called == expects_restart
