"""The request to a distant gateway worker leaves before the close, so that it arrives at the close."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.pending import Candidate
from fleetgrad.server.learner import candidates
from tests.coordinator.harness import Coordinator

ROUND_TRIP_SECONDS = {"near": 0.001, "far": 0.08, "stalled": 5.0}


class Gateways:
    """Each response has one candidate, whose sequence number counts that worker's requests."""

    def __init__(self, monkeypatch):
        self.request_times = {url: [] for url in ROUND_TRIP_SECONDS}
        self.state = Coordinator(round_seconds=30).state
        self.collector = candidates.CandidateCollector(
            None, lambda: ROUND_TRIP_SECONDS, ROUND_TRIP_SECONDS.get
        )
        self.now = time.monotonic()
        monkeypatch.setattr(candidates, "fetch_candidates", self._fetch_candidates)
        monkeypatch.setattr(candidates, "DEFAULT_WAIT_SECONDS", 60.0)
        monkeypatch.setattr(candidates, "time", self)

    def monotonic(self):
        return self.now

    async def _fetch_candidates(self, session, url, query):
        self.request_times[url].append(self.now)
        return [Candidate(1, len(self.request_times[url]), 0, url.encode(), b"")], ""

    async def schedule_pull(self):
        for _ in range(2):
            self.collector.schedule_pull(self.state, self.now)
            await asyncio.gather(*self.collector._scheduled_requests.values())

    async def collect_sequences(self, state):
        return {c.digest.decode(): c.sequence for c in await self.collector.collect_candidates(state)}


def test_requests_leave_half_a_round_trip_early_up_to_a_limit(monkeypatch):
    gateways, delays, sleep = Gateways(monkeypatch), [], asyncio.sleep

    async def run_test():
        monkeypatch.setattr(asyncio, "sleep", lambda seconds: delays.append(seconds) or sleep(0))
        await gateways.schedule_pull()

    asyncio.run(run_test())
    assert delays == pytest.approx([-0.04, -candidates.MAX_LEAD_SECONDS])
    assert gateways.request_times["near"] == []


def test_each_response_serves_one_attempt_to_close(monkeypatch):
    gateways = Gateways(monkeypatch)

    async def run_test():
        await gateways.schedule_pull()
        assert await gateways.collect_sequences(gateways.state) == dict.fromkeys(ROUND_TRIP_SECONDS, 1)
        assert await gateways.collect_sequences(gateways.state) == dict.fromkeys(ROUND_TRIP_SECONDS, 2)

    asyncio.run(run_test())


@pytest.mark.parametrize(("delay_seconds", "changes"), [(1.0, {}), (0.0, {"round_index": 1})])
def test_response_is_discarded_after_a_delay_or_for_another_query(monkeypatch, delay_seconds, changes):
    gateways = Gateways(monkeypatch)

    async def run_test():
        await gateways.schedule_pull()
        gateways.now += delay_seconds
        sequences = await gateways.collect_sequences(replace(gateways.state, **changes))
        assert sequences == {"near": 1, "far": 2, "stalled": 2}

    asyncio.run(run_test())
