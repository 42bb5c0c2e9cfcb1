"""Decisions of `EtcdMember`, with a mock etcd process, mock peers and a mock clock for its watchdogs."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleetgrad.server.supervisor import etcd_member, watchdog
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
        self.process.get_report.return_value = PROCESS_REPORT
        self.etcd = AsyncMock()
        self.etcd.get_status.return_value = MemberStatus(ResponseHeader(), leader=1)
        replacements = {
            "EtcdClient": Mock(return_value=self.etcd),
            "create_etcd_client": Mock(return_value=self.etcd),
            "ArchiverClient": lambda *_: Mock(fetch_status=AsyncMock(return_value=ARCHIVE)),
            "WalReader": lambda _: Mock(
                read_position=lambda: POSITION, last_required_entry=None, has_replaced_segment=False
            ),
            "CpuWaitMeter": lambda: Mock(measure_wait_seconds=lambda _: 0),
            "NonVoterDetector": lambda *_: Mock(detect_non_voter=AsyncMock(return_value=False)),
            "fetch_timed_reports": AsyncMock(side_effect=lambda *_: [(peer, 0.01) for peer in self.peers]),
            "count_received_bytes": lambda *_: {},
            "list_outbound_inodes": lambda *_: set(),
            "set_connection_timeouts": Mock(),
            "reset_connections_at_exit": Mock(),
            "replace_unresolvable_urls": AsyncMock(),
        }
        for name, replacement in replacements.items():
            monkeypatch.setattr(etcd_member, name, replacement)
        monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: self.elapsed_seconds))
        config = replace(EtcdMembership(3).configs[A], data_directory=str(data_path))
        MarkerStore(config).save_marker(Marker(disk_id=A))
        key_check = Mock(digest="", find_fault=AsyncMock(return_value=""))
        self.member = etcd_member.EtcdMember(config, Mock(), data_path / "etcd", self.process, "", key_check)
        self.member._find_external_fault = AsyncMock(return_value="")
        self.member._probe_peer_port = AsyncMock(return_value=True)

    def run_steps(self, step_count):
        """Run one step per second of the mock clock. Like `EtcdMember.run`, continue after an `EtcdError`."""
        for _ in range(step_count):
            self.elapsed_seconds += 1
            with contextlib.suppress(EtcdError):
                asyncio.run(self.member._run_step())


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
        replica.member._watchdog.record_failure()
    replica.etcd.confirm_revision.side_effect = [100] * committed_write_count + [EtcdError("timeout")] * 100
    replica.peers = [create_peer_report(B, EtcdRole.LEADER, 11), create_peer_report(C, EtcdRole.FOLLOWER, 10)]
    replica.run_steps(30)
    assert replica.process.start.called, replica.member.report.marker.defect
    assert replica.member.report.position == POSITION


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
        etcd_member,
        "count_received_bytes",
        lambda *_: {1: bytes_per_second * (replica.elapsed_seconds - start_seconds)},
    )
    replica.run_steps(60)
    assert replica.process.stop.called == expects_restart


def test_receiving_member_is_not_restarted_while_it_misses_the_reports_of_the_leader(monkeypatch, tmp_path):
    replica = MockReplica(monkeypatch, tmp_path)
    replica.etcd.confirm_revision.side_effect = replica.etcd.list_members.side_effect = EtcdError("timeout")
    monkeypatch.setattr(
        etcd_member, "count_received_bytes", lambda *_: {1: 100_000 * replica.elapsed_seconds}
    )
    follower = replace(create_peer_report(C, EtcdRole.FOLLOWER, 99), position=LogPosition(2, 99, (2, 99)))
    for replica.peers in ([follower], [], [follower]):
        replica.run_steps(20)
    assert not replica.process.stop.called
