"""Pulling a round's submissions from every gateway worker, with a bounded wait."""

import asyncio
import logging
import os
import time
from collections.abc import Callable, Iterable

import aiohttp
import msgspec

from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.state import State
from fleetgrad.server.gateway.peer_api import CANDIDATES_PATH, CURSOR_HEADER, CandidateQuery
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.timeline import log_phase

DEFAULT_WAIT_SECONDS = 0.4
SUSPECTED_WAIT_SECONDS = 0.1
UNRESPONSIVE_WAIT_SECONDS = 0.05
MAX_WAIT_SECONDS = 3.0
MIN_LEAD_SECONDS, MAX_LEAD_SECONDS, _MAX_LEAD_SHARE = 0.005, 0.1, 0.02
"""How long before the close the request to a distant worker leaves. The share is of a round."""
FETCH_ERRORS = (aiohttp.ClientError, OSError, msgspec.DecodeError)

_DECODER = msgspec.msgpack.Decoder(list[Candidate])

logger = logging.getLogger(__name__)


async def fetch_candidates(
    session: aiohttp.ClientSession, url: str, query: CandidateQuery
) -> tuple[list[Candidate], str]:
    """Return the candidates and the cursor, if the response has one. Raises one of `FETCH_ERRORS`."""
    async with (
        asyncio.timeout(MAX_WAIT_SECONDS),
        session.post(
            url + CANDIDATES_PATH, data=msgspec.msgpack.encode(query), raise_for_status=True
        ) as response,
    ):
        return _DECODER.decode(await response.read()), response.headers.get(CURSOR_HEADER, "")


def _create_query(state: State, pull_id: bytes = b"") -> CandidateQuery:
    return CandidateQuery(state.slot_span, state.active_block, pull_id, key_index=state.key_index)


class CandidateCollector:
    """Waits for each worker according to its last response time.

    A frozen worker delays one round, not every round. A slow worker misses one round, and is then given
    twice the time that it needed. Submissions that miss a round stay pending. If the round cannot do
    without them, the caller waits longer with `collect_late_candidates`.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        list_gateway_urls: Callable[[], Iterable[str]],
        get_round_trip_seconds: Callable[[str], float] = lambda url: 0.0,
    ) -> None:
        self._get_round_trip_seconds = get_round_trip_seconds
        self._session = session
        self._list_gateway_urls = list_gateway_urls
        self._wait_seconds: dict[str, float] = {}
        self._pulled_round_index = 0
        self._requests: set[asyncio.Task[list[Candidate]]] = set()
        self._late_requests: list[asyncio.Task[list[Candidate]]] = []
        self._timed_out_urls: set[str] = set()
        """The workers that did not answer their last request even within `MAX_WAIT_SECONDS`."""
        self._early_responses: dict[str, tuple[CandidateQuery, list[Candidate]]] = {}
        self._scheduled_pull: tuple[CandidateQuery, float] | None = None
        """The query and the close time of `_scheduled_requests`."""
        self._scheduled_requests: dict[str, asyncio.Task[list[Candidate]]] = {}

    def schedule_pull(self, state: State, close_time: float) -> None:
        """Send each distant worker's request so that it arrives at `close_time`, on the monotonic clock.

        `collect_candidates` uses the responses only if it is called at about that time, for the same round.
        """
        query = _create_query(state)
        if self._scheduled_pull == (query, close_time):
            return
        self._take_scheduled_requests(None)
        self._start_round(state)
        self._scheduled_pull = query, close_time
        max_seconds = min(MAX_LEAD_SECONDS, _MAX_LEAD_SHARE * get_round_wall_seconds(state))

        async def fetch_at_close(url: str, lead_seconds: float) -> list[Candidate]:
            await asyncio.sleep(close_time - lead_seconds - time.monotonic())
            return await self._fetch_timed_candidates(url, query)

        for url in self._wait_seconds:
            if (seconds := min(self._get_round_trip_seconds(url) / 2, max_seconds)) >= MIN_LEAD_SECONDS:
                self._scheduled_requests[url] = asyncio.create_task(fetch_at_close(url, seconds))

    def _take_scheduled_requests(
        self, query: CandidateQuery | None
    ) -> dict[str, asyncio.Task[list[Candidate]]]:
        """Cancel them and return none, unless they have `query` and their close was just now."""
        pull, requests = self._scheduled_pull, self._scheduled_requests
        self._scheduled_pull, self._scheduled_requests = None, {}
        if pull and pull[0] == query and abs(time.monotonic() - pull[1]) < MAX_LEAD_SECONDS:
            return requests
        for request in requests.values():
            request.cancel()
        return {}

    def _start_round(self, state: State) -> None:
        if state.round_index > self._pulled_round_index + 1:  # as a standby, it has not seen workers recover
            self._wait_seconds.clear()
            self._timed_out_urls.clear()
        self._wait_seconds = {
            url: self._wait_seconds.get(url, DEFAULT_WAIT_SECONDS) for url in self._list_gateway_urls()
        }
        self._pulled_round_index = state.round_index

    async def collect_candidates(
        self, state: State, suspected_urls: Iterable[str] = (), is_early: bool = False
    ) -> list[Candidate]:
        """`suspected_urls` are the workers of a replica whose learner has stopped its heartbeat.

        After a call with `is_early`, the next one for the same round transfers only the later arrivals.
        """
        self._start_round(state)
        query = _create_query(state, os.urandom(8) if is_early else b"")
        start_time = time.monotonic()
        wait_seconds = self._wait_seconds | dict.fromkeys(suspected_urls, SUSPECTED_WAIT_SECONDS)
        scheduled_requests = self._take_scheduled_requests(query)
        requests = {
            url: scheduled_requests.get(url) or asyncio.create_task(self._fetch_timed_candidates(url, query))
            for url in wait_seconds
        }
        for url, request in requests.items():
            self._requests.add(request)  # a late request keeps running, to measure the response time
            request.add_done_callback(self._requests.discard)
            await asyncio.wait([request], timeout=max(start_time + wait_seconds[url] - time.monotonic(), 0))
        candidates, self._late_requests = [], []
        for url, request in requests.items():
            if request.done():
                candidates += request.result()
            else:
                self._record_failure(url, f"no response within {wait_seconds[url]:.2f} s")
                if url not in self._timed_out_urls:
                    self._late_requests.append(request)
        return candidates

    async def collect_late_candidates(self, timeout_seconds: float) -> list[Candidate]:
        """Wait for the responses that the last `collect_candidates` left out, except from frozen workers."""
        requests, self._late_requests = self._late_requests, []
        if requests:
            await asyncio.wait(requests, timeout=timeout_seconds)
        return [candidate for request in requests if request.done() for candidate in request.result()]

    async def _fetch_timed_candidates(self, url: str, query: CandidateQuery) -> list[Candidate]:
        start_time = time.monotonic()
        try:
            candidates = await self._fetch_new_candidates(url, query)
        except TimeoutError:
            self._timed_out_urls.add(url)
            return []
        except FETCH_ERRORS as error:
            self._record_failure(url, f"{type(error).__name__}: {error}")
            return []
        self._timed_out_urls.discard(url)
        response_seconds = time.monotonic() - start_time
        self._wait_seconds[url] = min(max(2 * response_seconds, DEFAULT_WAIT_SECONDS), MAX_WAIT_SECONDS)
        return candidates

    async def _fetch_new_candidates(self, url: str, query: CandidateQuery) -> list[Candidate]:
        """Return the worker's early candidates for the same slots and block, and those that followed."""
        early_query, candidates = self._early_responses.pop(url, (query, []))
        if candidates and msgspec.structs.replace(early_query, pull_id=query.pull_id) == query:
            query = msgspec.structs.replace(query, omits_pull_id=early_query.pull_id)
        else:
            candidates = []
        with log_phase(
            "early_pull" if query.pull_id else "pull", self._pulled_round_index, url=url
        ) as fields:
            candidates = candidates + (await fetch_candidates(self._session, url, query))[0]
            fields["row_count"] = len(candidates)
        if query.pull_id:
            self._early_responses[url] = query, candidates
        return candidates

    def _record_failure(self, url: str, cause: str) -> None:
        if self._wait_seconds.get(url) != UNRESPONSIVE_WAIT_SECONDS:
            logger.warning("closing rounds without the gateway at %s: %s", url, cause)
        self._wait_seconds[url] = UNRESPONSIVE_WAIT_SECONDS
