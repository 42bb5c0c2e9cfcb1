"""Closing rounds on schedule while this replica is elected."""

import asyncio
import logging
import time
from collections.abc import Awaitable
from dataclasses import dataclass
from typing import Protocol, TypeVar

from fleetgrad.config.replica import Membership
from fleetgrad.coordinator.commit import (
    Action,
    AppendEntry,
    AppendOutcome,
    ClockReading,
    PausingLearner,
    PullCandidates,
    PullLateCandidates,
    ReadClock,
    WaitForEntry,
    WaitForRows,
)
from fleetgrad.coordinator.entries import Round
from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.messages import ROW_WAIT_ROUNDS
from fleetgrad.server.follower import POLL_SECONDS, ArchiveFollower
from fleetgrad.server.learner.candidates import MAX_LEAD_SECONDS, CandidateCollector
from fleetgrad.server.learner.mirror import PendingMirror, estimate_round_size
from fleetgrad.server.learner.worker import StepError, StepWorker
from fleetgrad.server.pacing import (
    detect_starvation,
    extend_if_starved,
    extend_timeout_if_starved,
    wait_for_next_poll,
)
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.timeline import log_phase
from fleetgrad.storage.commit_log import CommitLog, EtcdError, TrimmedError

MAX_STANDBY_ROUND_SHARE = 0.5
"""A standby prepares every step that takes less than this share of a round, so a takeover does not wait."""
STANDBY_DUTY_CYCLE = 0.1
"""The share of its time that it spends on longer preparations, as on a scaled clock."""
PREPARATION_DELAY_SHARE, MAX_PREPARATION_DELAY_SECONDS = 0.1, 0.9
"""Of a round. In this time after a close, the archiver and the acknowledgements have all cores."""
EARLY_PULL_SHARE = 0.07
"""Of a round: how long before the close the leader starts on its rows. Agents aim to arrive by 0.2."""
MIN_EARLY_ROUND_SIZE = 200
"""The per-row work of a smaller round takes under 10 ms."""
MIN_STEP_TIMEOUT_SECONDS = 30.0
APPEND_TIMEOUT_SECONDS = 2.0
ARCHIVE_TIMEOUT_SECONDS = 1.0
COMMIT_TIMEOUT_SECONDS = 20.0
"""For all attempts to append a computed entry and to read it from the archive."""
LATE_WAIT_SHARE = 0.1
"""Of a round: how much longer late gateways are awaited if the round would pause without them."""
_ROW_POLLS_PER_ROUND = 120
_MIN_ROW_POLL_SECONDS, _MAX_ROW_POLL_SECONDS = 0.1, 1.0

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class StepTimeoutError(FleetgradError):
    """The step's thread is stuck. Only a new process recovers."""


class Election(Protocol):
    @property
    def is_leader(self) -> bool: ...

    @property
    def is_leader_suspected(self) -> bool: ...

    def list_suspected_gateway_urls(self, membership: Membership | None) -> list[str]: ...


def get_step_timeout_seconds(state: State) -> float:
    return max(MIN_STEP_TIMEOUT_SECONDS, get_round_wall_seconds(state))


def _may_commit(election: Election) -> bool:
    return election.is_leader_suspected or election.is_leader


@dataclass
class _CloseTimes:
    """Of one attempt to close a round, on the monotonic clock."""

    due_time: float
    start_time: float
    pull_end_time: float = 0.0
    step_end_time: float = 0.0
    next_close_time: float = 0.0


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
        self._early_round_index = -1

    async def close_rounds(self, election: Election) -> None:
        """Run until a step fails.

        Raises:
            StepError, StepTimeoutError
        """
        try:
            await self._close_rounds(election)
        except StepTimeoutError as error:
            # Operators and agents learn the cause from a paused round, which another thread commits.
            await self._close_round(
                election,
                StepWorker(self._worker.archive_path, PausingLearner(str(error)), self._worker.slots),
            )
            raise

    async def _close_rounds(self, election: Election) -> None:
        follower, worker = self._follower, self._worker
        worker.start_preparation(follower.state)
        while True:
            # A standby also checks, or it would notice its stuck thread only after its election.
            timeout_seconds = get_round_wall_seconds(follower.state) + get_step_timeout_seconds(
                follower.state
            )
            if worker.preparation_seconds > extend_if_starved(timeout_seconds, timeout_seconds):
                raise StepTimeoutError(f"the preparation exceeded timeout_seconds={timeout_seconds}")
            close_time = follower.clock.get_earliest_close_time(follower.state)
            remaining_seconds = close_time - time.monotonic()
            if follower.state.fence_reason:
                await asyncio.Event().wait()
            elif remaining_seconds > 0:
                if self._is_preparation_due(election, remaining_seconds):
                    worker.start_preparation(follower.state)
                if self._is_early_pull_due(election, remaining_seconds):
                    await self._prepare_rows(election)
                else:
                    if remaining_seconds < MAX_LEAD_SECONDS + 2 * POLL_SECONDS and election.is_leader:
                        self._collector.schedule_pull(follower.state, close_time)
                    await asyncio.sleep(min(remaining_seconds, extend_if_starved(2 * POLL_SECONDS)))
            elif _may_commit(election):
                await self._close_round(election, worker)
            else:
                await wait_for_next_poll(2 * POLL_SECONDS)

    def _is_preparation_due(self, election: Election, remaining_seconds: float) -> bool:
        round_seconds = get_round_wall_seconds(self._follower.state)
        delay_seconds = min(PREPARATION_DELAY_SHARE * round_seconds, MAX_PREPARATION_DELAY_SECONDS)
        is_affordable = not detect_starvation() and (
            self._worker.last_preparation_seconds < MAX_STANDBY_ROUND_SHARE * round_seconds
            or self._worker.preparation_duty_cycle < STANDBY_DUTY_CYCLE
        )
        return remaining_seconds < round_seconds - delay_seconds and (election.is_leader or is_affordable)

    def _is_early_pull_due(self, election: Election, remaining_seconds: float) -> bool:
        state = self._follower.state
        return (
            election.is_leader
            and remaining_seconds < EARLY_PULL_SHARE * get_round_wall_seconds(state)
            and state.round_index != self._early_round_index
            and estimate_round_size(state) >= MIN_EARLY_ROUND_SIZE
            and not self._worker.preparation_seconds  # an overloaded learner cannot afford a second pass
        )

    async def _prepare_rows(self, election: Election) -> None:
        state = self._follower.state
        self._early_round_index = state.round_index
        candidates = await self._collector.collect_candidates(
            state, election.list_suspected_gateway_urls(state.membership), is_early=True
        )
        await self._wait_for_worker(self._worker.prepare_rows(candidates))

    async def _wait_for_worker(self, work: Awaitable[Result]) -> Result:
        timeout_seconds = get_step_timeout_seconds(self._follower.state)
        try:
            async with extend_timeout_if_starved(timeout_seconds):
                return await work
        except TimeoutError as error:
            raise StepTimeoutError(f"the step exceeded timeout_seconds={timeout_seconds}") from error

    async def _close_round(self, election: Election, worker: StepWorker) -> None:
        """Commit the open round, or return once that needs a new attempt or another replica."""
        times = _CloseTimes(self._follower.clock.close_time, time.monotonic())
        round_index, commit = self._follower.state.round_index, worker.create_commit()
        action_result: object = None
        while _may_commit(election):
            action = await self._wait_for_worker(worker.resume_commit(commit, action_result))
            if action is None or isinstance(action, Round):
                self._follower.refresh_state()
                if action is not None:
                    self._record_commit(action, times)
                return
            is_committing = isinstance(action, AppendEntry | WaitForEntry)
            if is_committing and time.monotonic() - times.step_end_time > COMMIT_TIMEOUT_SECONDS:
                raise StepError(f"the commit exceeded timeout_seconds={COMMIT_TIMEOUT_SECONDS}")
            if isinstance(action, PullCandidates):
                self._follower.refresh_state()
                if self._follower.clock.get_earliest_close_time(self._follower.state) > time.monotonic():
                    return  # another learner has just closed the round that was due
            close_time = time.time() - (time.monotonic() - times.due_time)
            with log_phase(type(action).__name__, round_index, close_time=close_time):
                action_result = await self._perform_action(election, action, times)

    async def _perform_action(self, election: Election, action: Action, times: _CloseTimes) -> object:
        match action:
            case PullCandidates(state):
                candidates = await self._collector.collect_candidates(
                    state, election.list_suspected_gateway_urls(state.membership)
                )
                times.pull_end_time = time.monotonic()
                return candidates + self._mirror.list_candidates(state, candidates)
            case PullLateCandidates(state):
                wait_seconds = LATE_WAIT_SHARE * get_round_wall_seconds(state)
                if candidates := await self._collector.collect_late_candidates(wait_seconds):
                    times.pull_end_time = time.monotonic()
                return candidates
            case WaitForRows(state):
                round_seconds = get_round_wall_seconds(state)
                wait_seconds = max(round_seconds / _ROW_POLLS_PER_ROUND, _MIN_ROW_POLL_SECONDS)
                wait_seconds = min(wait_seconds, _MAX_ROW_POLL_SECONDS)  # `round_seconds` may be shortened
                if time.monotonic() + wait_seconds > times.due_time + ROW_WAIT_ROUNDS * round_seconds:
                    return False
                self._worker.start_preparation(state)
                return await asyncio.sleep(wait_seconds, True)
            case ReadClock(state):
                times.step_end_time = now = time.monotonic()
                clock = self._follower.clock
                times.next_close_time = clock.choose_next_close_time(state, times.start_time, now)
                return ClockReading(
                    time.time(),
                    (times.next_close_time - now) * state.config.time_scale,
                    self._follower.measure_open_seconds(state.round_index),
                )
            case AppendEntry(index, data):
                return await self._append_entry(index, data)
            case WaitForEntry(index):
                if not await self._follower.wait_for_index(index, ARCHIVE_TIMEOUT_SECONDS):
                    logger.warning("the archive has not reached index=%d", index)
                return None

    async def _append_entry(self, index: int, data: bytes) -> AppendOutcome:
        try:
            is_committed = await self._log.append(index, data, APPEND_TIMEOUT_SECONDS)
        except TrimmedError:
            return AppendOutcome.ASSIGNED
        except EtcdError as error:
            logger.warning("the outcome of the append at index=%d is unknown: %s", index, error)
            return AppendOutcome.UNKNOWN
        return AppendOutcome.COMMITTED if is_committed else AppendOutcome.ASSIGNED

    def _record_commit(self, body: Round, times: _CloseTimes) -> None:
        now = time.monotonic()
        if self._follower.state.round_index <= body.round_index + 1:
            # Only after an outage is it in the past, or a slow commit would be taken for one.
            is_catching_up = times.next_close_time < times.step_end_time
            close_time = times.next_close_time if is_catching_up else max(times.next_close_time, now)
            self._follower.clock.set_close_time(body.round_index + 1, close_time)
        fields = {
            "round_index": body.round_index,
            "version": body.step.version if body.step else None,
            "pause_reason": body.pause_reason,
            "row_count": body.row_count,
            "pull_seconds": round(times.pull_end_time - times.start_time, 4),
            "step_seconds": round(times.step_end_time - times.pull_end_time, 4),
            "close_to_commit_seconds": round(now - times.due_time, 4),
        }
        logger.info("committed a round", extra={"fields": fields})
