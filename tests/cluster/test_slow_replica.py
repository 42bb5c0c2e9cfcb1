"""A replica whose own links are slow completes its verification, so that no watchdog restarts its etcd."""

import asyncio
from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor import verification, watchdog
from fleetgrad.server.supervisor.liveness import LivenessMonitor
from fleetgrad.server.supervisor.reports import (
    DatabaseState,
    EtcdRole,
    ProcessReport,
    ReplicaReport,
    ReplicaState,
)
from fleetgrad.storage.etcd_client import (
    EtcdError,
    MemberStatus,
    OperationResponse,
    ResponseHeader,
    TransactionResponse,
)

HEADER = ResponseHeader(revision=7)
LEADER = ReplicaReport(
    "b",
    None,
    etcd_role=EtcdRole.LEADER,
    database_state=DatabaseState.VERIFIED,
    processes={"etcd": ProcessReport(1, 1)},
)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    for module in (watchdog, verification):
        monkeypatch.setattr(module, "time", clock)
    return clock


class DelayedEtcd:
    def __init__(self, clock, write_seconds):
        self._clock, self._write_seconds = clock, write_seconds

    async def confirm_revision(self, timeout_seconds):
        self._clock.now += min(self._write_seconds, timeout_seconds)
        if self._write_seconds > timeout_seconds:
            raise EtcdError("no quorum")
        return HEADER.revision

    async def get_status(self):
        return MemberStatus(HEADER, leader=1)

    async def read_local(self, operation, timeout_seconds=None):
        return TransactionResponse(HEADER, True, [OperationResponse()])


@pytest.mark.parametrize(
    ("round_trip_seconds", "write_seconds", "expects_restart"),
    [
        pytest.param(0.6, 1.25, False, id="links of 0.3 s"),
        pytest.param(0.9, 1.85, False, id="links of 0.45 s"),
        pytest.param(0.99, 2.5, False, id="links of 0.5 s and a slow disk"),
        pytest.param(0.9, float("inf"), True, id="the member applies no write"),
    ],
)
def test_member_that_follows_the_log_is_restarted_only_if_it_applies_no_write(
    tmp_path, monkeypatch, clock, round_trip_seconds, write_seconds, expects_restart
):
    # A request to the leader needs a TCP and a TLS handshake.
    monkeypatch.setattr(
        verification, "create_etcd_client", lambda *_: DelayedEtcd(clock, 3 * round_trip_seconds)
    )
    (tmp_path / "member/snap").mkdir(parents=True)
    (tmp_path / "member/snap/db").touch()
    config = SimpleNamespace(
        peers=[LEADER],
        majority_count=2,
        election_timeout_ms=500,
        etcd_path=tmp_path,
        etcd_gate_path=tmp_path / "gate",
    )
    etcd = DelayedEtcd(clock, write_seconds)
    verifier, stall_watchdog = verification.DatabaseVerifier(config, None, etcd), watchdog.Watchdog()
    monitor = LivenessMonitor(config, None, etcd)

    async def detect_restart():
        while clock.now < 60:
            clock.now += round_trip_seconds
            report = ReplicaReport(
                "a",
                None,
                SimpleNamespace(commit_index=int(clock.now)),
                etcd_role=EtcdRole.FOLLOWER,
                database_state=verifier.state,
                state=ReplicaState.NO_QUORUM,
                peer_response_seconds={"b": round_trip_seconds},
            )
            if stall_watchdog.detect_stall(report, peers_can_serve=True):
                return True
            if not await monitor._is_blocked(report, await etcd.get_status()):
                await verifier.verify_database(report, [LEADER])
        return False

    assert asyncio.run(detect_restart()) == expects_restart
    assert (verifier.state is DatabaseState.VERIFIED) != expects_restart


@pytest.mark.parametrize(
    ("last_growth_time", "expected_restart_time"),
    [
        pytest.param(200, 76, id="it stores the backlog, and still does not serve"),
        pytest.param(30, 46, id="the transfer stalls"),
    ],
)
def test_member_is_not_restarted_while_it_receives_its_backlog(
    clock, last_growth_time, expected_restart_time
):
    stall_watchdog = watchdog.Watchdog()
    for clock.now in range(200):
        position = SimpleNamespace(commit_index=min(clock.now, last_growth_time))
        report = ReplicaReport("a", None, position, etcd_role=EtcdRole.DISCONNECTED)
        if stall_watchdog.detect_stall(report, peers_can_serve=True, catch_up_index=60):
            break
    assert clock.now == expected_restart_time


def test_long_verification_between_two_polls_is_no_partition(clock):
    connection_watchdog = watchdog.ConnectionWatchdog(2, timeout_seconds=3)
    for clock.now in (1, 9, 10, 11, 12, 13, 14):
        assert not connection_watchdog.detect_stall(is_blocked=True, peers=[LEADER])
