"""Every learner's copy of the pending submissions, so that a replica's loss costs its agents no slot.

Invariant: up to `_MAX_ROUND_SIZE`, the copy has each submission with a sampled slot that a gateway held at
its last poll, until a round decides it or the active block changes to one that the copy lacks. It has the
blocks that were active and next at that poll. A poll transfers only the new arrivals
(journal/decisions/pending-mirror.md, journal/decisions/incremental-mirror.md).
"""

import time
from collections import defaultdict, deque
from collections.abc import Iterable
from itertools import compress

import aiohttp
from msgspec.structs import replace

from fleetgrad.coordinator.keys import open_secrets
from fleetgrad.coordinator.pending import Candidate, get_agent_indexes
from fleetgrad.coordinator.sampling import get_sample_size
from fleetgrad.coordinator.state import State
from fleetgrad.server.connections import fetch_document
from fleetgrad.server.gateway.peer_api import STATUS_PATH, CandidateQuery, GatewayStatus
from fleetgrad.server.learner.candidates import FETCH_ERRORS, MAX_WAIT_SECONDS, fetch_candidates
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.storage.archive import Archive

_MAX_ROUND_SIZE = 5000
"""Above the default sample size. A larger one is set for throughput, which the copies would lower."""
_MAX_FORMAT_1_ROUND_SIZE = 1000
"""A gateway of release 0.7.0 has no cursor, and answers each poll with all that it holds."""
_POLLS_PER_ROUND = 60
_MIN_INTERVAL_SECONDS, _MAX_INTERVAL_SECONDS = 0.35, 2.0
_MAX_DUTY_CYCLE = 0.05
_MIN_RESPONSE_COUNT, _MAX_RESPONSE_COUNT = 4, 32


def estimate_round_size(state: State) -> float:
    slot_count = max(state.active_count, state.config.min_active_agents) / state.window.round_count
    return min(slot_count, get_sample_size(state.config)) if state.log_format > 1 else slot_count


def _get_next_block(state: State, block_index: int) -> int:
    return (block_index + 1) % state.spec.block_count


class PendingMirror:
    def __init__(self, archive: Archive, server_private_key: bytes) -> None:
        self._archive = archive
        self._slots = open_secrets(archive.state, server_private_key).create_slot_assigner()
        self._candidates: dict[tuple[int, int], Candidate] = {}
        self._block_index = archive.state.active_block
        self._pruned_index, self._key_index = archive.head_index, archive.state.key_index
        self.is_reachable: dict[str, bool] = {}
        """By gateway URL: whether its last poll succeeded."""
        self._response_seconds: dict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=_MAX_RESPONSE_COUNT)
        )
        self._round_trip_seconds: dict[str, float] = {}

    def get_round_trip_seconds(self, url: str) -> float:
        """Return the shortest recent response time, or 0 if few polls have succeeded. It is thread-safe."""
        return self._round_trip_seconds.get(url, 0.0)

    def _record_response(self, url: str, seconds: float) -> None:
        samples = self._response_seconds[url]
        samples.append(seconds)
        if len(samples) >= _MIN_RESPONSE_COUNT:  # the first one includes a TLS handshake
            self._round_trip_seconds[url] = min(samples)

    def _select_active_block(self, state: State) -> dict[tuple[int, int], Candidate]:
        """Return the copies with the gradients of `state.active_block`."""
        if state.active_block == self._block_index:
            return self._candidates
        if state.active_block != _get_next_block(state, self._block_index):
            return {}
        return {
            key: replace(candidate, gradient=candidate.next_gradient, next_gradient=b"")
            for key, candidate in self._candidates.items()
            if candidate.next_gradient
        }

    def add_candidates(self, block_index: int, candidates: list[Candidate]) -> None:
        """Keep `candidates` until they are decided, even if their gateway restarts without them."""
        state = self._archive.state
        self._candidates, self._block_index = self._select_active_block(state), state.active_block
        if block_index == self._block_index:
            self._candidates.update({(c.agent_index, c.sequence): c for c in candidates})
        if state.head_index != self._pruned_index:
            self._pruned_index = state.head_index
            decided_keys = self._archive.find_decided_keys(list(self._candidates))
            revoked = self._archive.find_revoked({agent_index for agent_index, _ in self._candidates})
            self._candidates = {
                key: candidate
                for key, candidate in self._candidates.items()
                if key not in decided_keys and candidate.agent_index not in revoked
            }

    def list_candidates(self, state: State, pulled: Iterable[Candidate] = ()) -> list[Candidate]:
        """Return those with a slot in the open span, except `pulled`. `compute_round` drops decided keys."""
        if state.key_index != self._key_index:
            return []
        pulled_keys = {(candidate.agent_index, candidate.sequence) for candidate in pulled}
        copies = self._select_active_block(state)
        candidates = [candidate for key, candidate in copies.items() if key not in pulled_keys]
        has_slots = self._slots.has_slots(get_agent_indexes(candidates), state.slot_span)
        return list(compress(candidates, has_slots.tolist()))

    async def poll_gateway(self, session: aiohttp.ClientSession, url: str) -> None:
        previous_seconds, cursor = 0.0, ""
        while True:
            state, response_seconds = self._archive.state, 0.0
            candidates: list[Candidate] = []
            max_round_size = _MAX_ROUND_SIZE if state.log_format > 1 else _MAX_FORMAT_1_ROUND_SIZE
            start_time = time.monotonic()
            if estimate_round_size(state) <= max_round_size:
                try:
                    query = CandidateQuery(
                        None,
                        state.active_block,
                        cursor=cursor,
                        key_index=self._key_index,
                        next_block_index=_get_next_block(state, state.active_block),
                    )
                    candidates, cursor = await fetch_candidates(session, url, query)
                    response_seconds = 0.0 if cursor else time.monotonic() - start_time
                    self.is_reachable[url] = True
                except FETCH_ERRORS:
                    self.is_reachable[url] = False
            else:  # The connection stays open, so that the next pull needs no TLS handshake.
                status = await fetch_document(session, url + STATUS_PATH, GatewayStatus, MAX_WAIT_SECONDS)
                self.is_reachable[url] = status is not None
            if self.is_reachable[url]:
                self._record_response(url, time.monotonic() - start_time)
            self.add_candidates(state.active_block, candidates)
            interval_seconds = max(get_round_wall_seconds(state) / _POLLS_PER_ROUND, _MIN_INTERVAL_SECONDS)
            # One slow response is no sign of load: it may have spanned a pause of either process.
            busy_seconds, previous_seconds = min(response_seconds, previous_seconds), response_seconds
            await wait_for_next_poll(
                max(min(interval_seconds, _MAX_INTERVAL_SECONDS), busy_seconds / _MAX_DUTY_CYCLE)
            )
