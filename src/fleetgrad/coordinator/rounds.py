"""Closing a round: choose the submissions that count, bound the adversaries, step or pause.

A paused round leaves its slots open, so that rows accumulate. Two invariants keep a pause from prolonging
itself: the open slots are limited, and a round that lacks rows for all of them tries its own slots alone.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import replace
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.coordinator.adversary_bound import compute_min_row_count, compute_required_count
from fleetgrad.coordinator.classification import SubmissionClassifier
from fleetgrad.coordinator.cohorts import advance_sampling_plan, select_cohort_rows
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.diagnosis import encode_diagnosis
from fleetgrad.coordinator.early_rows import EarlyRows, RowValues
from fleetgrad.coordinator.entries import Forecast, Round, Step
from fleetgrad.coordinator.manifest import encode_decisions
from fleetgrad.coordinator.pauses import get_lasting_pause_reason
from fleetgrad.coordinator.pending import MAX_PENDING_PER_AGENT, Candidate, get_agent_indexes
from fleetgrad.coordinator.population import advance_forecast, count_active_agents, read_forecast
from fleetgrad.coordinator.sampling import (
    compute_sampling_rate,
    create_span_table,
    get_sample_size,
    has_sampled_slots,
)
from fleetgrad.coordinator.selection import MAX_ROWS_PER_ROUND, Selection
from fleetgrad.coordinator.slots import SlotAssigner, SlotSpan
from fleetgrad.coordinator.state import State
from fleetgrad.coordinator.surplus import select_unsampled_rows
from fleetgrad.learning.interface import GradientBatch, IncrementalLearner, Learner, StepContext, StepResult
from fleetgrad.policy.quantizer import decode_gradients
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import OutcomeCode

MAX_REFUSALS_PER_ROUND = 10_000
"""Of submissions that are no rows. The others stay pending."""
_MAX_OPEN_SAMPLES = 3.5
"""A pause discards its rows once it has opened this many times the sample size of slots."""
_MAX_REFILL_COUNT = 2
"""Each refill repeats the learning step."""


class RoundResult(NamedTuple):
    body: Round
    has_too_few_rows: bool
    """True if the round pauses on its row count, before or after the filter, so more rows could help."""
    step_result: StepResult | None
    """None if the round paused before the learner saw it."""


def _split_rows(
    committed: CommittedState, submissions: list[Candidate]
) -> tuple[list[Candidate], list[Candidate]]:
    """Return each agent's oldest usable submission, and the unusable ones."""
    quarantined, min_base_version = committed.list_quarantined(), committed.state.min_base_version
    rows: dict[int, Candidate] = {}
    stale: list[Candidate] = []
    stale_counts: Counter[int] = Counter()
    for candidate in submissions:
        agent_index = candidate.agent_index
        is_within_lag = candidate.base_version >= min_base_version
        if is_within_lag and agent_index in rows:
            continue  # it has a later slot, in which another block may be active
        if is_within_lag and candidate.gradient and agent_index not in quarantined:
            rows[agent_index] = candidate
        elif stale_counts[agent_index] < MAX_PENDING_PER_AGENT:
            stale_counts[agent_index] += 1
            stale.append(candidate)
    return list(rows.values()), stale


def _select_rows(
    committed: CommittedState,
    slots: SlotAssigner | None,
    forecast: Forecast,
    span: SlotSpan,
    rows: list[Candidate],
    seen_agents: set[int],
) -> Selection:
    """All `rows`, and some of `seen_agents`, have a sampled slot in `span`."""
    sampling_rate = compute_sampling_rate(forecast.sampling, span)
    if sampling_rate == 1:
        return select_unsampled_rows(committed, slots, forecast, span, rows)
    table = create_span_table(forecast.sampling, span)
    other_agents = np.fromiter(seen_agents.difference(row.agent_index for row in rows), np.int64)
    cohort_size = len(rows) + (int(has_sampled_slots(slots, table, other_agents).sum()) if slots else 0)
    probability = sampling_rate * span.slot_probability
    selection = select_cohort_rows(committed.state, forecast, probability, rows, cohort_size)
    return replace(selection, cohort_size=cohort_size)


class RoundCandidates(NamedTuple):
    rows: list[Candidate]
    """The oldest usable submission of each agent that has an open sampled slot."""
    open_slots: Selection
    own_slots: Selection | None
    """Set if the open slots lack rows, but the slots of the last round alone do not."""
    stale: list[Candidate]
    """Refused without the learner. It includes the submissions of quarantined agents."""
    unsampled: list[Candidate]
    """The submissions of agents whose slot is open, but was not sampled."""


def select_candidates(
    committed: CommittedState,
    candidates: Iterable[Candidate],
    slots: SlotAssigner | None = None,
    classifier: SubmissionClassifier | None = None,
) -> RoundCandidates:
    """`candidates` are what the gateways hold for the open slots.

    Without `slots`, each has a sampled slot, and every recently active agent is assumed to have used its own.
    """
    state, forecast, candidates = committed.state, read_forecast(committed), list(candidates)
    submissions, unsampled = (classifier or SubmissionClassifier()).split_submissions(
        committed, slots, forecast, [c for c in candidates if not c.is_invitation]
    )
    rows, stale = _split_rows(committed, submissions)
    seen_agents = {c.agent_index for c in candidates} if forecast.sampling else set()
    span = state.slot_span
    selection, own_selection = _select_rows(committed, slots, forecast, span, rows, seen_agents), None
    # Once every slot is open, the rows may be those of several windows' adversaries.
    if (
        slots
        and span.round_count > 1
        and span.slot_probability < 1
        and not selection.has_enough_rows(state.config)
    ):
        own_span = SlotSpan(span.last_round, span.last_round, span.windows)
        is_own = has_sampled_slots(
            slots, create_span_table(forecast.sampling, own_span), get_agent_indexes(rows)
        )
        own_rows = list(compress(rows, is_own.tolist()))
        own_selection = _select_rows(committed, slots, forecast, own_span, own_rows, seen_agents)
        if not own_selection.has_enough_rows(state.config):
            own_selection = None
    return RoundCandidates(rows, selection, own_selection, stale, unsampled)


def create_step_context(committed: CommittedState) -> StepContext:
    state = committed.state
    return StepContext(
        state.version,
        state.active_block,
        committed,
        state.optimizer_state,
        state.round_index,
        state.log_format > 1,
    )


def create_gradient_batch(
    state: State, selection: Selection, values: RowValues | None = None
) -> GradientBatch:
    rows, spec = selection.rows, state.spec
    return GradientBatch(
        gradients=values.gradients if values else decode_gradients(spec, [row.gradient for row in rows]),
        base_versions=np.array([row.base_version for row in rows], np.int64),
        agent_indexes=np.array([row.agent_index for row in rows], np.int64),
        adversary_bound=selection.adversary_bound,
        whitened_rows=values.whitened_rows if values else None,
        adversary_share=state.config.max_adversary_fraction / max(selection.participation, 1e-9),
    )


def prepare_early_rows(
    committed: CommittedState,
    learner: IncrementalLearner,
    candidates: Iterable[Candidate],
    slots: SlotAssigner | None = None,
) -> EarlyRows | None:
    """Do the per-row work of `compute_round` for the `candidates` that have arrived so far."""
    state, classifier = committed.state, SubmissionClassifier()
    rows = select_candidates(committed, candidates, slots, classifier).open_slots.rows
    if not rows or get_lasting_pause_reason(state):
        return None
    space = learner.prepare_rows(create_step_context(committed), np.array([row.base_version for row in rows]))
    return EarlyRows(state.spec, space, state.head_index, rows, classifier) if space else None


def _find_shortage_before_filter(state: State, selection: Selection) -> str:
    required_count = compute_min_row_count(state.config, selection.adversary_bound)
    if len(selection.rows) < required_count:
        return f"too_few_agents: {len(selection.rows)} submitted, {required_count} required"
    return ""


def _find_shortage_after_filter(state: State, selection: Selection, result: StepResult) -> str:
    accepted_count = int(result.accepted.sum())
    required_count = compute_required_count(state.config, selection.adversary_bound)
    if accepted_count < required_count:
        return f"too_few_passed: {accepted_count} passed the filter, {required_count} required"
    return ""


def _compute_step(
    committed: CommittedState, learner: Learner, selection: Selection, early_rows: EarlyRows | None
) -> tuple[Selection, RowValues | None, GradientBatch, StepResult]:
    """If too few rows pass, select again, since filtered rows can displace valid ones and raise the bound."""
    state, refill_rows = committed.state, selection.refill_rows
    filtered_agents: frozenset[int] = frozenset()
    for attempt in range(_MAX_REFILL_COUNT + 1):
        values = early_rows.merge_rows(state.head_index, selection.rows) if early_rows else None
        batch = create_gradient_batch(state, selection, values)
        result = learner.compute_step(create_step_context(committed), batch)
        has_shortage = _find_shortage_after_filter(state, selection, result)
        if not (has_shortage and refill_rows) or attempt == _MAX_REFILL_COUNT:
            break
        filtered_agents |= frozenset(batch.agent_indexes[~result.accepted].tolist())
        refilled = refill_rows(filtered_agents)
        if refilled == selection or _find_shortage_before_filter(state, refilled):
            break
        selection = refilled
    return selection, values, batch, result


def _create_step(committed: CommittedState, result: StepResult) -> Step:
    state = committed.state
    deltas = {state.active_block: result.delta}
    digest = committed.get_coefficients(state.version).add_deltas(deltas).digest
    return Step(state.version + 1, encode_update(deltas), digest, result.optimizer_state)


def _has_max_open_slots(state: State, forecast: Forecast, row_count: int, sampling_rate: float) -> bool:
    slot_count = forecast.population * state.slot_span.slot_probability * sampling_rate
    return max(slot_count, row_count) >= _MAX_OPEN_SAMPLES * get_sample_size(state.config)


def _list_other_rows(rows: list[Candidate], subset: list[Candidate]) -> list[Candidate]:
    if len(subset) == len(rows):
        return []
    return list(compress(rows, (~np.isin(get_agent_indexes(rows), get_agent_indexes(subset))).tolist()))


def compute_round(
    committed: CommittedState,
    learner: Learner,
    candidates: Iterable[Candidate],
    early_rows: EarlyRows | None = None,
    slots: SlotAssigner | None = None,
) -> RoundResult:
    """Compute the entry body that closes the open round. It is valid only directly after `committed.state`.

    The caller shortens `next_close_seconds` by the time that has passed since the round was due to close.
    """
    state, forecast = committed.state, read_forecast(committed)
    selected = select_candidates(committed, candidates, slots, early_rows.classifier if early_rows else None)
    selection, quarantined = selected.open_slots, committed.list_quarantined()
    sampling_rate = compute_sampling_rate(forecast.sampling, state.slot_span)
    decided = [*selected.stale, *selected.unsampled]
    codes: list[int] = [
        OutcomeCode.FILTERED if c.agent_index in quarantined else c.refusal_code for c in selected.stale
    ]
    codes += [OutcomeCode.SUPERSEDED] * len(selected.unsampled)
    del decided[MAX_REFUSALS_PER_ROUND:], codes[MAX_REFUSALS_PER_ROUND:]
    decides_rows = _has_max_open_slots(state, forecast, len(selected.rows), sampling_rate)
    # Slots that were this sparsely used close, and their rows wait for the next window: open ones would add
    # more to 2f + 1 than to the rows. A sampled agent has no slot in the next window.
    is_sparse = sampling_rate == 1 and selection.participation <= 2 * state.config.max_adversary_fraction
    decides_rows &= not is_sparse
    decided_result = values = None
    step, result, diagnostics, shortage, row_codes = None, None, {}, "", list[int]()
    if not (pause_reason := get_lasting_pause_reason(state)):
        selection = selected.own_slots or selection
        pause_reason = shortage = _find_shortage_before_filter(state, selection)
        decides_rows |= selection.requires_new_rows
    if not pause_reason:
        selection, values, batch, result = _compute_step(committed, learner, selection, early_rows)
        diagnostics = {name: float(value) for name, value in result.diagnostics.items()}
        shortage = _find_shortage_after_filter(state, selection, result)
        pause_reason = shortage or result.pause_reason
        step = None if pause_reason else _create_step(committed, result)
        # Once no more slots may open, waiting adds nothing: only new gradients can end the pause.
        decides_rows |= not pause_reason or state.slot_span.slot_probability == 1
        if decides_rows:
            decided_result = replace(result, rows=batch.gradients) if result.rows is None else result
            accepted_code = OutcomeCode.SUPERSEDED if pause_reason else OutcomeCode.APPLIED
            row_codes = np.where(result.accepted, accepted_code, OutcomeCode.FILTERED).tolist()
        elif selected.own_slots:
            selection = selected.open_slots  # the entry's bound is that of the rows that stay pending
    if decides_rows:
        judged_rows = selection.rows if decided_result else []
        other_rows = _list_other_rows(selected.rows, judged_rows)[: MAX_ROWS_PER_ROUND - len(judged_rows)]
        decided += judged_rows + other_rows
        codes += row_codes + [OutcomeCode.SUPERSEDED] * len(other_rows)
    active_count, next_window_rounds = state.active_count, 0
    if state.round_index == state.window.last_round:
        represented_count = round(len(selected.rows) / sampling_rate)
        active_count = count_active_agents(committed, forecast, represented_count)
        next_window_rounds, forecast = advance_forecast(committed, forecast, active_count, represented_count)
    body = Round(
        round_index=state.round_index,
        step=step,
        manifest=encode_decisions(decided, codes),
        pause_reason=pause_reason,
        consumes_slots=decides_rows or is_sparse,
        row_count=len(selected.rows),
        adversary_bound=selection.adversary_bound,
        active_count=active_count,
        next_window_rounds=next_window_rounds,
        next_close_seconds=state.config.round_seconds,
        diagnostics=diagnostics,
        forecast=forecast,
        diagnosis=encode_diagnosis(
            state, decided, codes, selection.rows, decided_result, values.raw_statistics if values else None
        ),
        sampling_rate=sampling_rate,
        cohort_size=selected.open_slots.cohort_size,
    )
    forecast = msgspec.structs.replace(forecast, sampling=advance_sampling_plan(state, body))
    body = msgspec.structs.replace(body, forecast=forecast)
    return RoundResult(body, has_too_few_rows=bool(shortage), step_result=result)
