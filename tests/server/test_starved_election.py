"""A learner that gets almost no CPU time suspects and replaces the leader later, and keeps its own term."""

import asyncio
from types import SimpleNamespace

import pytest

from fleetgrad.server import pacing
from fleetgrad.server.learner import election
from tests.server.test_learner_service import Replica
from tests.server.test_preemption import LaggingMember

EXTENSION_SECONDS = pacing.MAX_EXTENSION_SECONDS


class SilentLeaderMember(LaggingMember):
    """The leader has written one heartbeat, and no further one."""

    def __init__(self):
        super().__init__(leader_priority=0, write_seconds=0)

    async def read_local(self, operation):
        return self._create_response(self.value)


class Standby:
    def __init__(self, monkeypatch, is_starved):
        self.now, self.member = 0.0, SilentLeaderMember()
        monkeypatch.setattr(pacing, "detector", SimpleNamespace(detect_starvation=lambda: is_starved))
        monkeypatch.setattr(election, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.election = election.LearnerElection(SimpleNamespace(name="standby"))
        self.election._thread = SimpleNamespace(is_alive=lambda: True)
        self.run_step(0.0)

    def run_step(self, now, archive_delay_seconds=0.0):
        self.now, self.election._archive_current_time = now, now - archive_delay_seconds
        asyncio.run(self.election._run_election_step(self.member))


@pytest.mark.parametrize("is_starved", [False, True])
def test_starvation_delays_the_suspicion_and_the_takeover_by_a_bounded_time(monkeypatch, is_starved):
    standby, extension_seconds = Standby(monkeypatch, is_starved), EXTENSION_SECONDS * is_starved
    for offset_seconds in (-0.01, 0.01):
        standby.run_step(election.SUSPICION_SECONDS + extension_seconds + offset_seconds)
        assert standby.election.is_leader_suspected == (offset_seconds > 0)
    for offset_seconds in (-0.01, 0.01):
        standby.run_step(election.TAKEOVER_SECONDS + extension_seconds + offset_seconds)
        assert standby.election.is_leader == (offset_seconds > 0)


@pytest.mark.parametrize("is_starved", [False, True])
@pytest.mark.parametrize("offset_seconds", [-0.01, 0.01])
def test_starved_leader_keeps_its_term_longer_without_a_renewal(monkeypatch, is_starved, offset_seconds):
    standby = Standby(monkeypatch, is_starved)
    standby.run_step(10.0)
    standby.now += 2 * election.TAKEOVER_SECONDS + EXTENSION_SECONDS * is_starved + offset_seconds
    assert standby.election.is_leader == (offset_seconds < 0)


@pytest.mark.parametrize("is_starved", [False, True])
@pytest.mark.parametrize("offset_seconds", [-0.01, 0.01])
def test_starved_standby_stays_eligible_with_a_later_archive(monkeypatch, is_starved, offset_seconds):
    standby = Standby(monkeypatch, is_starved)
    standby.run_step(
        10.0, election.MAX_ARCHIVE_DELAY_SECONDS + EXTENSION_SECONDS * is_starved + offset_seconds
    )
    assert standby.election.is_leader == (offset_seconds < 0)


@pytest.mark.parametrize(("is_starved", "is_leader"), [(False, False), (True, False), (True, True)])
def test_starved_standby_prepares_no_step(tmp_path, monkeypatch, is_starved, is_leader):
    monkeypatch.setattr(pacing, "detector", SimpleNamespace(detect_starvation=lambda: is_starved))
    replica = Replica(tmp_path / "archive.sqlite", round_seconds=30)
    replica.election.is_leader = is_leader
    assert replica._service._is_preparation_due(replica.election, 1.0) == (is_leader or not is_starved)
