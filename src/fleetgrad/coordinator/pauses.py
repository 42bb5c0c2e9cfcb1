"""Pauses that last until an entry ends them: an operator's, and the one that goes with an automatic rollback.

An automatic rollback is two entries. The pause comes first and holds the plan of the rollback, so whichever
learner closes the next round completes it. Every release from 0.4.0 on obeys that pause.
"""

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import ChainError, OperatorPause, Rollback, RollbackPlan
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import State, create_entry
from fleetgrad.coordinator.validation import validate_entry
from fleetgrad.learning.interface import StepResult

ROLLBACK_PAUSE_ROUNDS = 20
AUTOMATIC_ROLLBACK_PREFIX = "automatic: "
AUTOMATIC_PAUSE_PREFIX = "automatic_rollback: "
_OPERATOR_PREFIX = "operator: "


def get_lasting_pause_reason(state: State) -> str:
    """Return why the open round must pause whatever its submissions, or an empty string."""
    reason = state.operator_pause_reason
    return _OPERATOR_PREFIX + reason if reason and not reason.startswith(AUTOMATIC_PAUSE_PREFIX) else reason


def get_pause_reason(state: State) -> str:
    """A lasting pause or its end shows at once, before a round records it."""
    if state.fence_reason:
        return f"fenced: {state.fence_reason}"
    has_ended = state.pause_reason.startswith((_OPERATOR_PREFIX, AUTOMATIC_PAUSE_PREFIX))
    return get_lasting_pause_reason(state) or ("" if has_ended else state.pause_reason)


def create_automatic_pause(committed: CommittedState, result: StepResult) -> OperatorPause | None:
    """Return the entry body that starts the rollback which `result` asks for, if any.

    Raises ChainError if that rollback would be invalid.
    """
    if result.rollback_version is None:
        return None
    if not committed.has_version(result.rollback_version):
        raise ChainError(f"rollback_version={result.rollback_version} does not exist")
    resume_round = None if result.requires_operator else committed.state.round_index + ROLLBACK_PAUSE_ROUNDS
    end = "`fleetgrad training resume`" if resume_round is None else f"round {resume_round}"
    plan = RollbackPlan(result.rollback_version, result.optimizer_state, result.pause_reason, resume_round)
    validate_entry(committed, create_entry(committed.state, _create_planned_rollback(committed, plan), 0.0))
    return OperatorPause(f"{AUTOMATIC_PAUSE_PREFIX}until {end}, after {result.pause_reason}", plan)


def _create_planned_rollback(committed: CommittedState, plan: RollbackPlan) -> Rollback:
    rollback = create_rollback(committed, plan.source_version, AUTOMATIC_ROLLBACK_PREFIX + plan.reason)
    return replace(rollback, step=replace(rollback.step, optimizer_state=plan.optimizer_state))


def create_planned_entry(committed: CommittedState) -> Rollback | OperatorPause | None:
    """Return the entry body that an automatic pause needs next: its rollback, or in time its end.

    An operator's pause or resume replaces the automatic pause, but not its rollback. Nor does a restore
    that keeps the weights.
    """
    state, is_rolled_back, is_replaced, is_restored = committed.state, False, False, False
    is_automatic = state.operator_pause_reason.startswith(AUTOMATIC_PAUSE_PREFIX)
    for offset, entry in enumerate(committed.iterate_admin_entries()):
        if not is_automatic and entry.index < state.head_index - offset:
            return None  # a round follows this entry, and no round closes before a planned rollback
        if isinstance(entry.body, OperatorPause) and (plan := entry.body.rollback_plan):
            if not entry.body.reason:
                return None
            if not is_rolled_back:
                # The optimizer's state cannot span the version numbers that a restore skips.
                plan = replace(plan, optimizer_state=b"") if is_restored else plan
                return _create_planned_rollback(committed, plan)
            is_due = plan.resume_round is not None and state.round_index >= plan.resume_round
            return OperatorPause("", plan) if is_due and not is_replaced else None
        if isinstance(entry.body, Rollback):
            is_restored |= entry.is_restore
            is_rolled_back |= not entry.is_restore or bool(entry.body.step.update)
        is_replaced |= isinstance(entry.body, OperatorPause)
    return None
