import asyncio
import itertools
import time
from types import SimpleNamespace

import pytest

from fleetgrad.server.learner import election


class LaggingMember:
    """The leader renews its heartbeat between every local read and the reader's next transaction."""

    def __init__(self, leader_priority):
        self._heartbeats = (b"leader 1 %d %d" % (index, leader_priority) for index in itertools.count())
        self.value = next(self._heartbeats)

    def _create_response(self, value, succeeded=True):
        return SimpleNamespace(
            get_value=lambda _: value, header=SimpleNamespace(raft_term=1), succeeded=succeeded
        )

    async def read_local(self, operation):
        stale_value, self.value = self.value, next(self._heartbeats)
        return self._create_response(stale_value)

    async def run_transaction(self, comparison, on_success, on_failure, timeout_seconds):
        succeeded = comparison.get("value") == self.value
        for operation in on_success if succeeded else on_failure:
            if "request_put" in operation:
                self.value = operation["request_put"]["value"]
        return self._create_response(self.value, succeeded)


@pytest.mark.parametrize(("leader_priority", "expected_name"), [(1, "standby"), (3, "leader")])
def test_higher_priority_preempts_a_heartbeat_that_is_always_read_late(
    monkeypatch, leader_priority, expected_name
):
    monkeypatch.setattr(election, "PREEMPTION_SECONDS", 0.0)
    member = LaggingMember(leader_priority)
    standby = election.LearnerElection(SimpleNamespace(name="standby"), get_priority=lambda: 3)
    standby._archive_current_time = time.monotonic() + 3600
    asyncio.run(standby._run_election_step(member))
    assert (standby.leader_name, member.value.split()[0].decode()) == (expected_name, expected_name)
