import asyncio
import contextlib
import itertools
import time
from types import SimpleNamespace

import pytest

from fleetgrad.server.learner import election
from fleetgrad.storage.etcd_client import EtcdError


class LaggingMember:
    """The leader renews its heartbeat between every local read and the reader's next transaction."""

    def __init__(self, leader_priority, write_seconds):
        self._write_seconds = write_seconds
        self._heartbeats = (b"leader 1 %d %d" % (index, leader_priority) for index in itertools.count())
        self.value = next(self._heartbeats)

    def _create_response(self, value, succeeded=True):
        return SimpleNamespace(
            get_value=lambda _: value, header=SimpleNamespace(raft_term=1), succeeded=succeeded
        )

    async def read_local(self, operation):
        stale_value, self.value = self.value, next(self._heartbeats)
        return self._create_response(stale_value)

    async def confirm_revision(self, timeout_seconds):
        if self._write_seconds > timeout_seconds:
            raise EtcdError("no quorum")

    async def run_transaction(self, comparison, on_success, on_failure, timeout_seconds):
        succeeded = comparison.get("value") == self.value
        for operation in on_success if succeeded else on_failure:
            if "request_put" in operation:
                self.value = operation["request_put"]["value"]
        return self._create_response(self.value, succeeded)


@pytest.mark.parametrize(
    ("leader_priority", "write_seconds", "expected_name"),
    [
        (1, 0.16, "standby"),
        (3, 0.16, "leader"),
        pytest.param(1, 1.1, "leader", id="unless the standby's renewals would be late"),
    ],
)
def test_higher_priority_preempts_a_heartbeat_that_is_always_read_late(
    monkeypatch, leader_priority, write_seconds, expected_name
):
    monkeypatch.setattr(election, "PREEMPTION_SECONDS", 0.0)
    member = LaggingMember(leader_priority, write_seconds)
    standby = election.LearnerElection(SimpleNamespace(name="standby"), get_priority=lambda: 3)
    standby._archive_current_time = time.monotonic() + 3600
    with contextlib.suppress(EtcdError):
        asyncio.run(standby._run_election_step(member))
    assert (standby.leader_name, member.value.split()[0].decode()) == (expected_name, expected_name)


@pytest.mark.parametrize(
    ("leader_priority", "is_distant", "etcd_leader_id", "expected_name"),
    [(3, True, 7, "standby"), (4, True, 7, "leader"), (3, False, 7, "leader"), (3, True, 8, "leader")],
)
def test_replica_of_etcds_leader_preempts_only_a_distant_leader_of_equal_priority(
    monkeypatch, leader_priority, is_distant, etcd_leader_id, expected_name
):
    monkeypatch.setattr(election, "PREEMPTION_SECONDS", 0.0)
    member = LaggingMember(leader_priority, 0.0)
    standby = election.LearnerElection(
        SimpleNamespace(name="standby"), get_priority=lambda: 3, may_relocate_from=lambda name: is_distant
    )
    standby._archive_current_time = time.monotonic() + 3600

    async def get_status():
        return SimpleNamespace(leader=etcd_leader_id, header=SimpleNamespace(member_id=7))

    async def run_test():
        await standby._run_election_step(member)
        monitor = asyncio.create_task(standby._monitor_location(SimpleNamespace(get_status=get_status)))
        await asyncio.sleep(0)
        monitor.cancel()
        await standby._run_election_step(member)

    asyncio.run(run_test())
    assert standby.leader_name == expected_name


@pytest.mark.parametrize("interruption", ["new_election", "leadership", "stalled_archive"])
def test_standby_replaces_a_distant_leader_only_after_an_uninterrupted_period(monkeypatch, interruption):
    """observed-2. A commit timeout starts a new election."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(election, "time", SimpleNamespace(monotonic=lambda: clock.now))
    member = LaggingMember(3, 0.0)

    def create_standby():
        standby = election.LearnerElection(SimpleNamespace(name="standby"), get_priority=lambda: 3)
        standby._get_min_standby_seconds, standby._is_better_located = lambda: 300.0, True
        return standby

    def run_until(end_time, is_archive_current=True):
        while clock.now < end_time:
            clock.now += 1
            if is_archive_current:
                standby._archive_current_time = clock.now
            asyncio.run(standby._run_election_step(member))
            yield standby.leader_name

    standby = create_standby()
    assert set(run_until(280)) == {"leader"}
    if interruption == "new_election":
        standby = create_standby()
    elif interruption == "leadership":
        standby._record_heartbeat(b"standby 1 0 3", 1)
    else:
        assert set(run_until(290, is_archive_current=False)) == {"leader"}
    assert set(run_until(580)) == {"leader"}
    assert "standby" in run_until(600)
