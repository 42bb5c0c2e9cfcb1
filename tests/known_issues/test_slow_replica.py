from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor import watchdog
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="load-3: a slow replica's etcd is restarted")
def test_member_that_follows_the_log_keeps_running_while_its_verification_times_out(monkeypatch):
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    stall_watchdog = watchdog.Watchdog()
    for now in range(1, 60):
        position = SimpleNamespace(commit_index=now)
        report = ReplicaReport(
            "a", None, position, etcd_role=EtcdRole.FOLLOWER, database_state=DatabaseState.UNVERIFIED
        )
        assert not stall_watchdog.detect_stall(report, peers_can_serve=True)
