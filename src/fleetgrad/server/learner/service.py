"""Closing rounds on schedule while this replica is elected."""

import asyncio
import logging
import time
from typing import Protocol

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, Round
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import RoundResult
from fleetgrad.coordinator.state import State, create_entry
from fleetgrad.errors import FleetgradError
from fleetgrad.server.follower import POLL_SECONDS, ArchiveFollower
from fleetgrad.server.learner.candidates import CandidateCollector
from fleetgrad.server.learner.mirror import PendingMirror
from fleetgrad.server.learner.worker import StepWorker
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.storage.commit_log import CommitLog, EtcdError, TrimmedError

MIN_STEP_TIMEOUT_SECONDS = 30.0
APPEND_TIMEOUT_SECONDS = 2.0
ARCHIVE_TIMEOUT_SECONDS = 1.0
LATE_WAIT_SHARE = 0.1
"""Of a round: how much longer late gateways are awaited if the round would pause without them."""

logger = logging.getLogger(__name__)


class StepTimeoutError(FleetgradError):
    """The step's thread is stuck. Only a new process recovers."""


class Election(Protocol):
    @property
    def is_leader(self) -> bool: ...


class LearnerService:
    def __init__(
        self,
        follower: ArchiveFollower,
        log: CommitLog,
        collector: CandidateCollector,
        mirror: PendingMirror,
        worker: StepWorker,
    ) -> None:
        self._follower = follower
        self._log = log
        self._collector = collector
        self._mirror = mirror
        self._worker = worker

    async def close_rounds(self, election: Election) -> None:
        """Run until a step fails.

        Raises:
            StepError, StepTimeoutError
        """
        follower = self._follower
        self._worker.start_preparation(follower.state.version)  # a standby's first step is then warm
        while True:
            remaining_seconds = follower.clock.close_time - time.monotonic()
            if not election.is_leader:
                await asyncio.sleep(2 * POLL_SECONDS)
            elif remaining_seconds > 0:
                if not follower.state.operator_pause_reason:
                    self._worker.start_preparation(follower.state.version)
                await asyncio.sleep(min(remaining_seconds, 2 * POLL_SECONDS))
            else:
                await self._close_round(election)

    async def _close_round(self, election: Election) -> None:
        """Commit the open round, or return once that needs a new attempt or another replica."""
        pulled_state, close_time = self._follower.state, self._follower.clock.close_time
        start_time = time.monotonic()
        candidates = await self._collector.collect_candidates(pulled_state)
        candidates += self._mirror.list_candidates(pulled_state)
        pull_end_time = time.monotonic()
        state, (body, has_too_few_rows) = await self._compute_round(candidates)
        if has_too_few_rows:
            wait_seconds = LATE_WAIT_SHARE * get_round_wall_seconds(state)
            if late_candidates := await self._collector.collect_late_candidates(wait_seconds):
                pull_end_time = time.monotonic()
                state, (body, _) = await self._compute_round(candidates + late_candidates)
        step_end_time = time.monotonic()
        self._follower.refresh_state()
        if (state.slot_span, state.active_block) != (pulled_state.slot_span, pulled_state.active_block):
            return  # the candidates are those of another round or block
        if not await self._commit_round(election, state, body, start_time):
            return
        fields = {
            "round_index": body.round_index,
            "version": body.step.version if body.step else None,
            "pause_reason": body.pause_reason,
            "row_count": body.row_count,
            "pull_seconds": round(pull_end_time - start_time, 4),
            "step_seconds": round(step_end_time - pull_end_time, 4),
            "close_to_commit_seconds": round(time.monotonic() - close_time, 4),
        }
        logger.info("committed a round", extra={"fields": fields})

    async def _compute_round(self, candidates: list[Candidate]) -> tuple[State, RoundResult]:
        timeout_seconds = max(MIN_STEP_TIMEOUT_SECONDS, get_round_wall_seconds(self._follower.state))
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._worker.close_round(candidates)
        except TimeoutError as error:
            raise StepTimeoutError(f"the step exceeded timeout_seconds={timeout_seconds}") from error

    async def _commit_round(self, election: Election, parent: State, body: Round, start_time: float) -> bool:
        """Append `body` after `parent`, or after later entries that cannot have changed it."""
        follower, clock = self._follower, self._follower.clock
        while election.is_leader:
            later_entries = follower.archive.iterate_entries(parent.head_index + 1, follower.state.head_index)
            if not all(isinstance(entry.body, Enrolment) for entry in later_entries):
                return False
            parent, now = follower.state, time.monotonic()
            next_close_time = clock.choose_next_close_time(parent, start_time, now)
            body = replace(body, next_close_seconds=(next_close_time - now) * parent.config.time_scale)
            index = parent.head_index + 1
            is_committed = await self._append_entry(election, index, create_entry(parent, body, time.time()))
            # Whichever entry has the index, nothing can be built until the archive holds it.
            while election.is_leader and not await follower.wait_for_index(index, ARCHIVE_TIMEOUT_SECONDS):
                logger.warning("the archive has not reached index=%d", index)
            if is_committed:
                if follower.state.round_index <= body.round_index + 1:
                    # Not in the past, or the next close would take a slow commit for an outage.
                    clock.set_close_time(body.round_index + 1, max(next_close_time, time.monotonic()))
                return True
        return False

    async def _append_entry(self, election: Election, index: int, entry: bytes) -> bool:
        """Repeat an append with an unknown outcome. False means lost or, after a lost election, unknown."""
        while election.is_leader:
            try:
                return await self._log.append(index, entry, APPEND_TIMEOUT_SECONDS)
            except TrimmedError:
                break
            except EtcdError as error:
                logger.warning("the outcome of the append at index=%d is unknown: %s", index, error)
        return False
