"""The learning computation, on its own thread so that it never delays the event loop."""

import asyncio
import contextlib
import logging
import sqlite3
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from fleetgrad.coordinator.commit import Action, PausingLearner, RoundCommit, commit_round, resume_commit
from fleetgrad.coordinator.early_rows import EarlyRows
from fleetgrad.coordinator.entries import Round
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import create_step_context, prepare_early_rows
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError
from fleetgrad.learning.interface import GradientBatch, IncrementalLearner, Learner, StepContext, StepResult
from fleetgrad.server.timeline import log_phase
from fleetgrad.storage.archive import open_replica_archive
from fleetgrad.storage.history import HistorySource

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class StepError(FleetgradError):
    """This learner cannot close the round, so another replica should try."""


class _GuardedLearner:
    """Turns the first exception into `StepError`, and consecutive ones into paused rounds.

    After the first, another replica takes over. If the cause is in the submissions, every replica fails
    and the leadership returns; the pause then reports the failure and in time discards those submissions.
    """

    def __init__(self, learner: Learner) -> None:
        self._learner = learner
        self._failed_version: int | None = None
        self.last_failure = (0, "")
        """The round, and the name of the exception."""
        self.is_closed = False

    @contextlib.contextmanager
    def log_preparation_failure(self, version: int) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # preparation is optional, and `compute_step` reports a lasting failure
            if self.is_closed or isinstance(error, sqlite3.DatabaseError):
                raise
            logger.exception("cannot prepare the step from version=%d", version)

    @contextlib.contextmanager
    def _record_failure(self, context: StepContext) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self.last_failure = context.round_index, type(error).__name__
            raise

    def prepare_step(self, context: StepContext) -> None:
        with self.log_preparation_failure(context.parent_version), self._record_failure(context):
            self._learner.prepare_step(context)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        try:
            with (
                self._record_failure(context),
                log_phase("compute_step", context.round_index, row_count=len(batch.agent_indexes)),
            ):
                return self._learner.compute_step(context, batch)
        except Exception as error:
            if self.is_closed or isinstance(error, sqlite3.DatabaseError):
                raise
            logger.exception("cannot compute the step from version=%d", context.parent_version)
            if self._failed_version != context.parent_version:
                self._failed_version = context.parent_version
                raise StepError(type(error).__name__) from error
            cause = f"{type(error).__name__}; see the learner's log"
            return PausingLearner(cause).compute_step(context, batch)


class StepWorker:
    def __init__(
        self, archive_path: Path, learner: Learner, slots: SlotAssigner, history: HistorySource | None = None
    ) -> None:
        self.archive_path, self.slots = archive_path, slots
        self._archive = open_replica_archive(archive_path, history=history)
        self._learner = _GuardedLearner(learner)
        self._incremental_learner = learner if isinstance(learner, IncrementalLearner) else None
        self._early_rows: EarlyRows | None = None
        self._executor = ThreadPoolExecutor(1, "step")
        self._last_call: Future[Any] | None = None
        self.on_call: Callable[[], None] = lambda: None
        """Runs before the thread gets work, which can keep the GIL."""
        self._preparation: asyncio.Future[None] | None = None
        self._preparation_start_time = self.last_preparation_seconds = 0.0
        self._previous_seconds = float("inf")
        self._prepared_key: tuple[int, int, int] | None = None

    def close(self) -> None:
        """At exit, thread pools refuse work and so abort the running call. That is no failure to log."""
        self._learner.is_closed = True
        if self._preparation:
            self._preparation.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)

    @property
    def is_busy(self) -> bool:
        return self._last_call is not None and not self._last_call.done()

    def _submit_call(self, function: Callable[..., Result], *arguments: object) -> asyncio.Future[Result]:
        self.on_call()
        self._last_call = self._executor.submit(function, *arguments)
        return asyncio.wrap_future(self._last_call)

    @property
    def preparation_seconds(self) -> float:
        """For how long the current preparation has run, or 0 if none is running."""
        is_running = self._preparation is not None and not self._preparation.done()
        return time.monotonic() - self._preparation_start_time if is_running else 0.0

    @property
    def preparation_duty_cycle(self) -> float:
        """The share of the time since the last preparation began that it took."""
        return self.last_preparation_seconds / (time.monotonic() - self._preparation_start_time)

    def describe_failure(self, state: State) -> str:
        """Return an empty string unless a preparation or a step failed in the open or the previous round."""
        round_index, cause = self._learner.last_failure
        is_recent = cause and state.round_index <= round_index + 1
        return f"the learner's step fails with {cause}; see the replica's log" if is_recent else ""

    @property
    def failed_round_index(self) -> int:
        """The last round whose preparation or step failed, or 0."""
        return self._learner.last_failure[0]

    def start_preparation(self, state: State) -> None:
        """Start the work that needs no gradients, unless it is running or done for `state`."""
        if self._preparation is not None:
            if not self._preparation.done():
                return
            self._preparation.result()
        if (key := (state.round_index, state.version, state.job_index)) != self._prepared_key:
            self._prepared_key, self._preparation_start_time = key, time.monotonic()
            self._preparation = self._submit_call(self._prepare_step)

    def _prepare_step(self) -> None:
        self._early_rows = None
        self._archive.refresh_state()
        with log_phase("prepare_step", self._archive.state.round_index):
            self._learner.prepare_step(create_step_context(self._archive))
        seconds = time.monotonic() - self._preparation_start_time
        # One long preparation is no sign of load: it may have spanned a pause of the process.
        self.last_preparation_seconds, self._previous_seconds = min(seconds, self._previous_seconds), seconds

    async def prepare_rows(self, candidates: list[Candidate]) -> None:
        """Do the per-row work for the open round's `candidates` so far."""
        await self._submit_call(self._prepare_rows, candidates)

    def _prepare_rows(self, candidates: list[Candidate]) -> None:
        self._early_rows = None  # a failure discards the learner that whitened them
        self._archive.refresh_state()
        if self._incremental_learner:
            state = self._archive.state
            with (
                self._learner.log_preparation_failure(state.version),
                log_phase("prepare_rows", state.round_index),
            ):
                self._early_rows = prepare_early_rows(
                    self._archive, self._incremental_learner, candidates, self.slots
                )

    def create_commit(self) -> RoundCommit:
        return commit_round(self._archive, self._learner, self.slots, self._early_rows)

    async def resume_commit(self, commit: RoundCommit, action_result: object) -> Action | Round | None:
        """Run `commit` to its next action, on the archive's latest state."""
        return await self._submit_call(self._resume_commit, commit, action_result)

    def _resume_commit(self, commit: RoundCommit, action_result: object) -> Action | Round | None:
        self._archive.refresh_state()
        with log_phase("resume_commit", self._archive.state.round_index) as fields:
            try:
                action = resume_commit(commit, action_result)
            except Exception:
                self._early_rows = None  # as in `_prepare_rows`
                raise
            fields["next_action"] = type(action).__name__
        return action
