"""The state machine that commits one round: pull, compute, validate, append, retry and rebase.

It is a generator without I/O. A driver performs each action that it yields, refreshes the committed state
and sends the result back. The server, the simulator and the fault model are the drivers. A driver may stop
at any action, and several may run at once: each append is a compare-and-swap of the log's head.
"""

import enum
from collections.abc import Generator, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from fleetgrad.coordinator.classification import remove_replaced_keys
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.early_rows import EarlyRows
from fleetgrad.coordinator.entries import ChainError, Enrolment, EntryBody, Round
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.pauses import create_automatic_pause, create_planned_entry
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.promotion import create_resumption
from fleetgrad.coordinator.rotation import create_rotation_change
from fleetgrad.coordinator.rounds import RoundResult, compute_round
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import State, create_entry
from fleetgrad.coordinator.validation import validate_entry
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext, StepResult


class PullCandidates(NamedTuple):
    """The result is the gateways' candidates for the open round of `state`."""

    state: State


class PullLateCandidates(NamedTuple):
    """The round would pause. The result is the candidates of the gateways that answered late."""

    state: State


class WaitForRows(NamedTuple):
    """The round has too few rows for a step. The result is True if the driver waited and will try again."""

    state: State


class ReadClock(NamedTuple):
    """The result is a `ClockReading` for the entry that follows `state`."""

    state: State


class AppendEntry(NamedTuple):
    """Store `data` if the head of the log is `entry_index - 1`. The result is an `AppendOutcome`."""

    entry_index: int
    data: bytes


class WaitForEntry(NamedTuple):
    """Wait, for a limited time, until the committed state reaches `entry_index`. There is no result."""

    entry_index: int


class ClockReading(NamedTuple):
    unix_time: float
    next_close_seconds: float
    """Fleet seconds from now to the close of the next round."""
    elapsed_seconds: float = 0.0
    """Since the driver saw the previous round committed, on a clock that cannot be set."""


class AppendOutcome(enum.Enum):
    COMMITTED = enum.auto()
    """The index holds this entry, through this attempt or an earlier one."""
    ASSIGNED = enum.auto()
    """The index holds another entry, or one that is no longer readable."""
    UNKNOWN = enum.auto()


Action = PullCandidates | PullLateCandidates | WaitForRows | ReadClock | AppendEntry | WaitForEntry
_Result = TypeVar("_Result")
_Machine = Generator[Action, Any, _Result]
RoundCommit = _Machine[Round | None]


class PausingLearner:
    """Replaces a learner that failed, so that the round reports the cause and in time discards its rows."""

    def __init__(self, cause: str) -> None:
        self._pause_reason = f"step_failed: {cause}"

    def prepare_step(self, context: StepContext) -> None:
        pass

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        row_count, block_size = batch.gradients.shape
        return StepResult(
            np.ones(row_count, bool), np.zeros(block_size, np.int32), pause_reason=self._pause_reason
        )


def commit_round(
    committed: CommittedState, learner: Learner, slots: SlotAssigner, early_rows: EarlyRows | None = None
) -> RoundCommit:
    """End with the committed round, or with None if this attempt is obsolete or the round stays open."""
    pulled = committed.state
    candidates: list[Candidate] = yield PullCandidates(pulled)
    while planned_body := create_resumption(committed) or create_planned_entry(committed):
        if not (yield from _append_body(committed, committed.state.head_index, planned_body)):
            return None
    if not _has_same_candidates(pulled, committed.state):
        return None
    parent, result = committed.state, compute_round(committed, learner, candidates, early_rows, slots)
    if result.has_too_few_rows and (late_candidates := (yield PullLateCandidates(pulled))):
        if not _has_same_candidates(pulled, committed.state):
            return None
        candidates = candidates + late_candidates
        parent, result = committed.state, compute_round(committed, learner, candidates, early_rows, slots)
    if result.has_too_few_rows and result.step_result is None and (yield WaitForRows(pulled)):
        return None
    try:
        return (yield from _append_result(committed, parent.head_index, result, candidates))
    except ChainError as error:
        if not _has_same_candidates(pulled, committed.state):
            return None
        result = compute_round(committed, PausingLearner(f"invalid entry: {error}"), candidates, slots=slots)
    return (yield from _append_result(committed, committed.state.head_index, result, candidates))


def resume_commit(commit: RoundCommit, action_result: object) -> Action | Round | None:
    """Return the next action, or what `commit` ends with. The first `action_result` is None."""
    try:
        return commit.send(action_result)
    except StopIteration as stop:
        body: Round | None = stop.value
        return body


def _has_same_candidates(pulled: State, state: State) -> bool:
    is_same_key = state.key_index == pulled.key_index
    return is_same_key and (state.slot_span, state.active_block) == (pulled.slot_span, pulled.active_block)


def _append_result(
    committed: CommittedState, parent_index: int, result: RoundResult, candidates: list[Candidate]
) -> RoundCommit:
    """An automatic rollback or change of the rotation precedes its round.

    A rollback is certain once its pause is appended.
    """
    body = result.body
    if pause := result.step_result and create_automatic_pause(committed, result.step_result):
        body = replace(body, pause_reason=pause.reason)
        parent_index = yield from _append_body(committed, parent_index, pause)
        rollback = create_planned_entry(committed) if parent_index else None
        parent_index = (yield from _append_body(committed, parent_index, rollback)) if rollback else 0
    elif change := create_rotation_change(committed, result.has_too_few_rows):
        parent_index = yield from _append_body(committed, parent_index, change)
    is_appended = parent_index and (yield from _append_body(committed, parent_index, body, candidates))
    return body if is_appended else None


def _has_replaced_key(committed: CommittedState, body: Round, candidates: Sequence[Candidate]) -> bool:
    """Return whether `body` decides a submission that no current key has authenticated."""
    valid_keys = {
        (c.agent_index, c.sequence, c.digest) for c in remove_replaced_keys(committed, list(candidates))
    }
    return any(
        (r.agent_index, r.sequence, r.digest) not in valid_keys for r in decode_manifest(body.manifest)
    )


def _append_body(
    committed: CommittedState, parent_index: int, body: EntryBody, candidates: Sequence[Candidate] = ()
) -> _Machine[int]:
    """Append `body` after `parent_index`, or after later entries that cannot have changed it.

    End with its index, or with 0 if it is obsolete.
    """
    while True:
        reading: ClockReading = yield ReadClock(committed.state)
        state = committed.state
        later_entries = committed.iterate_entries(parent_index + 1, state.head_index)
        if not all(isinstance(entry.body, Enrolment) for entry in later_entries):
            return 0
        if isinstance(body, Round):
            if state.head_index > parent_index and _has_replaced_key(committed, body, candidates):
                return 0
            body = replace(
                body, next_close_seconds=reading.next_close_seconds, elapsed_seconds=reading.elapsed_seconds
            )
        parent_index, index = state.head_index, state.head_index + 1
        data = create_entry(state, body, reading.unix_time)
        outcome = AppendOutcome.UNKNOWN
        try:
            validate_entry(committed, data)
        except ChainError:
            if not any(committed.iterate_entries(index, index)):
                raise
            outcome = AppendOutcome.ASSIGNED  # the lookups already reflect another writer's entry
        while outcome is AppendOutcome.UNKNOWN:
            outcome = yield AppendEntry(index, data)
        # Whichever entry has the index, nothing can be built until the committed state includes it.
        while committed.state.head_index < index:
            yield WaitForEntry(index)
        if outcome is AppendOutcome.COMMITTED:
            return index
