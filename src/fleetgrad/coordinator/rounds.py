"""Closing a round: choose the submissions that count, bound the adversaries, step or pause."""

import hashlib
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.coordinator.adversary_bound import (
    compute_adversary_bound,
    compute_full_span_surplus_bound,
    compute_min_honest_slots,
    compute_min_row_count,
    compute_required_count,
    compute_sampling_bound,
    compute_surplus_bound,
)
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.diagnosis import encode_diagnosis
from fleetgrad.coordinator.early_rows import EarlyRows, RowValues
from fleetgrad.coordinator.entries import Forecast, Round, Step
from fleetgrad.coordinator.expected_agents import ExpectedAgents, find_expected_agents
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.coordinator.pauses import get_lasting_pause_reason
from fleetgrad.coordinator.pending import MAX_PENDING_PER_AGENT, Candidate
from fleetgrad.coordinator.population import (
    advance_forecast,
    count_active_agents,
    find_agents_in_rounds,
    read_forecast,
)
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import State
from fleetgrad.learning.interface import GradientBatch, IncrementalLearner, Learner, StepContext, StepResult
from fleetgrad.policy.quantizer import decode_gradients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import OutcomeCode

# With both limits reached, a round's entry still fits one etcd transaction of 1 MB.
MAX_ROWS_PER_ROUND = 30_000
MAX_STALE_PER_ROUND = 10_000
_MAX_REFILL_COUNT = 2
"""Each refill repeats the learning step."""


@dataclass(frozen=True)
class Selection:
    rows: list[Candidate]
    """The oldest usable submission of each agent that has a slot."""
    stale: list[Candidate]
    """Refused without the learner. It includes the submissions of quarantined agents."""
    excess: list[Candidate]
    """Usable submissions that are left out, so that possible adversaries cannot dominate the round."""
    adversary_bound: int
    participation: float
    """The rows, as a fraction of the slots that the population is expected to have."""
    requires_new_rows: bool = False
    """True if half of the rows that a pause accumulated may be adversarial. Waiting cannot lower that."""
    refill_rows: Callable[[frozenset[int]], "Selection"] | None = field(default=None, compare=False)
    """Selects again, given the agents whose rows failed the filter."""


class RoundResult(NamedTuple):
    body: Round
    has_too_few_rows: bool
    """True if the round pauses on its row count, before or after the filter, so more rows could help."""
    step_result: StepResult | None
    """None if the round paused before the learner saw it."""


def _limit_remaining_agents(
    committed: CommittedState,
    forecast: Forecast,
    selection: Selection,
    slot_probability: float,
    filtered_agents: frozenset[int],
) -> Selection:
    """Cover the case that all adversaries of the usual fleet stayed online while it shrank.

    They are then among the remaining agents: those that were active in `forecast.reference_rounds`.
    The rows of `filtered_agents` are kept for their outcome, but displace no other row.
    """
    state, bound = committed.state, selection.adversary_bound
    rows = [row for row in selection.rows if row.agent_index not in filtered_agents]
    reference_agents = find_agents_in_rounds(committed, *forecast.reference_rounds)
    remaining_rows = [row for row in rows if row.agent_index in reference_agents]
    usual_bound = compute_adversary_bound(state.config, state.config.min_active_agents, slot_probability)
    remaining_bound = min(usual_bound, len(remaining_rows))
    # If almost all agents are remaining ones, leaving some out would not lower their share.
    has_other_agents = 2 * (len(rows) - len(remaining_rows)) > bound
    max_adversary_count = state.config.max_adversary_fraction * state.config.min_active_agents
    if remaining_rows and not has_other_agents and state.active_count <= max_adversary_count:
        return replace(selection, adversary_bound=usual_bound)  # the adversaries alone may be the fleet
    if 2 * remaining_bound < len(rows) or not has_other_agents:
        return replace(selection, adversary_bound=max(bound, min(remaining_bound, (len(rows) - 1) // 2)))
    excess_count = min(len(remaining_rows) - bound, len(rows) - compute_min_row_count(state.config, bound))
    return _exclude_rows(selection, _sample_rows(remaining_rows, max(excess_count, 0)))


def _exclude_rows(selection: Selection, excess: list[Candidate]) -> Selection:
    excess_agents = {row.agent_index for row in excess}
    kept_rows = [row for row in selection.rows if row.agent_index not in excess_agents]
    return replace(selection, rows=kept_rows, excess=selection.excess + excess)


def _sample_rows(rows: list[Candidate], count: int) -> list[Candidate]:
    """Draw `count` rows, with a seed that only those who see every submission can predict."""
    generator = np.random.default_rng(list(hashlib.blake2b(b"".join(row.digest for row in rows)).digest()))
    return [rows[index] for index in generator.choice(len(rows), count, replace=False)]


def _compute_accumulated_bound(
    committed: CommittedState, population: int, row_count: int, min_honest_rows: int
) -> int:
    """Once a pause has opened every slot, each of its windows may have added other adversaries' rows."""
    state = committed.state
    if state.first_open_round >= state.window.first_round:
        return 0
    carried = next(committed.iterate_rounds(state.window.first_round - 1))
    carried_bound = min(carried.adversary_bound, carried.row_count)
    bound = compute_full_span_surplus_bound(state.config, row_count, min_honest_rows, carried_bound)
    # A majority discards the rows. That requires more of them than a pause for too few rows accumulates,
    # so that neither adversaries nor slow agents can repeat it. Nor can they repeat a pause that began within
    # a window, because the discard ends it with a window.
    may_discard = carried.row_count > population or state.first_open_round > state.windows[0].first_round
    return bound if may_discard else min(bound, max(row_count - 1, 0) // 2)


def _compute_chosen_slot_bound(
    committed: CommittedState, population: int, row_count: int, min_honest_rows: int, missing_count: int
) -> int:
    """Cover adversaries that choose their active devices, from their share of the enrolled ones, by slot."""
    config, span = committed.state.config, committed.state.slot_span
    return min(
        compute_surplus_bound(config, span, row_count, min_honest_rows, missing_count)
        if span.slot_probability < 1
        else _compute_accumulated_bound(committed, population, row_count, min_honest_rows),
        compute_adversary_bound(config, committed.count_enrolled_agents(), span.slot_probability),
    )


def _limit_unexpected_agents(
    selection: Selection, expected: ExpectedAgents, min_honest_rows: int
) -> Selection:
    """Leave out just enough rows of other agents to make `min_honest_rows` a majority, if possible."""
    other_rows = [row for row in selection.rows if row.agent_index not in expected.agent_indexes]
    expected_row_count, kept_count = len(selection.rows) - len(other_rows), 2 * min_honest_rows - 1
    if expected_row_count > kept_count:
        return selection
    selection = _exclude_rows(selection, _sample_rows(other_rows, len(selection.rows) - kept_count))
    return replace(selection, adversary_bound=kept_count - min_honest_rows)


def _exclude_filtered_rows(
    selection: Selection, unexpected_agents: frozenset[int], min_honest_rows: int, min_bound: int
) -> Selection:
    """Leave out the rows of `unexpected_agents`, which lowers the surplus but not `min_honest_rows`."""
    kept = _exclude_rows(selection, [row for row in selection.rows if row.agent_index in unexpected_agents])
    bound = max(len(kept.rows) - min_honest_rows, min_bound)
    if bound >= selection.adversary_bound:
        return selection
    return replace(kept, adversary_bound=bound)


def remove_replaced_keys(committed: CommittedState, candidates: list[Candidate]) -> list[Candidate]:
    """Return `candidates` without those that a replaced key authenticated."""
    public_keys = committed.find_public_keys({c.agent_index for c in candidates if c.public_key})
    return [c for c in candidates if not c.public_key or c.public_key == public_keys.get(c.agent_index)]


def select_candidates(
    committed: CommittedState, candidates: Iterable[Candidate], slots: SlotAssigner | None = None
) -> Selection:
    """Reduce what the gateways hold to undecided keys, with one digest per key and one row per agent.

    Without `slots`, the adversary bound assumes that every recently active agent has used its slot.
    """
    state = committed.state
    by_key = {(c.agent_index, c.sequence): c for c in remove_replaced_keys(committed, list(candidates))}
    keys = sorted(by_key)  # in order, the index lookups touch each page once
    decided_keys = committed.find_decided_keys(keys)
    undecided_keys = [key for key in keys if key not in decided_keys]
    revoked = committed.find_revoked({agent_index for agent_index, _ in undecided_keys})
    quarantined = committed.list_quarantined()
    rows: dict[int, Candidate] = {}
    stale: list[Candidate] = []
    stale_counts: Counter[int] = Counter()
    version, min_base_version = state.version, state.min_base_version
    for key in undecided_keys:
        candidate = by_key[key]
        agent_index = candidate.agent_index
        if agent_index in revoked or candidate.base_version > version:
            continue
        is_within_lag = candidate.base_version >= min_base_version
        if is_within_lag and agent_index in rows:
            continue  # it has a later slot, in which another block may be active
        if is_within_lag and candidate.gradient and agent_index not in quarantined:
            rows[agent_index] = candidate
        elif stale_counts[agent_index] < MAX_PENDING_PER_AGENT:
            stale_counts[agent_index] += 1
            stale.append(candidate)
    slot_probability = state.slot_span.slot_probability
    forecast = read_forecast(committed)
    # The arrivals count too, so that the bound follows a surge before the window ends.
    population = max(forecast.population, round(len(rows) / slot_probability))
    participation = len(rows) / (population * slot_probability)
    row_list = list(rows.values())
    active_count = forecast.recent_active_count or forecast.population
    expected = find_expected_agents(committed, slots, active_count) if slots else ExpectedAgents(active_count)
    missing_count = len(expected.agent_indexes.difference(rows))  # all of them may be honest
    honest_slot_count = compute_min_honest_slots(state.config, expected.active_count, slot_probability)
    min_honest_rows = max(honest_slot_count - missing_count, 0)
    chosen_slot_bound = _compute_chosen_slot_bound(
        committed, forecast.population, len(rows), min_honest_rows, missing_count
    )
    if len(row_list) > MAX_ROWS_PER_ROUND:
        sampled_fraction = MAX_ROWS_PER_ROUND / len(row_list)
        slot_probability *= sampled_fraction
        chosen_slot_bound = compute_sampling_bound(state.config, chosen_slot_bound, sampled_fraction)
        row_list = _sample_rows(row_list, MAX_ROWS_PER_ROUND)
    random_slot_bound = compute_adversary_bound(state.config, population, slot_probability)
    adversary_bound = max(random_slot_bound, chosen_slot_bound)
    selection = Selection(row_list, stale[:MAX_STALE_PER_ROUND], [], adversary_bound, participation)
    if state.slot_span.slot_probability == 1 and 0 < len(row_list) <= 2 * chosen_slot_bound:
        return replace(selection, requires_new_rows=True)
    # Rows that are left out do not raise the population, just as if they had not arrived.
    kept_population = min(population, max(forecast.population, round(2 * min_honest_rows / slot_probability)))
    min_bound = compute_adversary_bound(state.config, kept_population, slot_probability)
    has_enough_honest_rows = 2 * min_honest_rows > compute_min_row_count(state.config, min_bound)
    has_expected_rows = len(expected.agent_indexes) - missing_count >= min_honest_rows
    may_exclude_rows = has_enough_honest_rows and has_expected_rows and len(rows) <= MAX_ROWS_PER_ROUND
    if may_exclude_rows and 2 * min_honest_rows <= len(rows) <= 2 * chosen_slot_bound:
        selection = _limit_unexpected_agents(selection, expected, min_honest_rows)

    def limit_rows(filtered_agents: frozenset[int]) -> Selection:
        limited = selection
        if may_exclude_rows and (unexpected_agents := filtered_agents - expected.agent_indexes):
            limited = _exclude_filtered_rows(limited, unexpected_agents, min_honest_rows, min_bound)
        if population >= state.config.min_active_agents:
            return limited
        return _limit_remaining_agents(committed, forecast, limited, slot_probability, filtered_agents)

    return replace(limit_rows(frozenset()), refill_rows=limit_rows)


def create_step_context(committed: CommittedState) -> StepContext:
    state = committed.state
    return StepContext(state.version, state.active_block, committed, state.optimizer_state, state.round_index)


def create_gradient_batch(
    spec: PolicySpec, selection: Selection, values: RowValues | None = None
) -> GradientBatch:
    rows = selection.rows
    return GradientBatch(
        gradients=values.gradients if values else decode_gradients(spec, [row.gradient for row in rows]),
        base_versions=np.array([row.base_version for row in rows], np.int64),
        agent_indexes=np.array([row.agent_index for row in rows], np.int64),
        adversary_bound=selection.adversary_bound,
        whitened_rows=values.whitened_rows if values else None,
    )


def prepare_early_rows(
    committed: CommittedState,
    learner: IncrementalLearner,
    candidates: Iterable[Candidate],
    slots: SlotAssigner | None = None,
) -> EarlyRows | None:
    """Do the per-row work of `compute_round` for the `candidates` that have arrived so far."""
    state, rows = committed.state, select_candidates(committed, candidates, slots).rows
    if not rows or get_lasting_pause_reason(state):
        return None
    space = learner.prepare_rows(create_step_context(committed), np.array([row.base_version for row in rows]))
    return EarlyRows(state.spec, space, state.head_index, rows) if space else None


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
        batch = create_gradient_batch(state.spec, selection, values)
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
    state = committed.state
    selection = select_candidates(committed, candidates, slots)
    quarantined = committed.list_quarantined()
    decisions = [
        (candidate, OutcomeCode.FILTERED if candidate.agent_index in quarantined else candidate.refusal_code)
        for candidate in selection.stale
    ]
    decided_result = values = None
    # Slots that were this sparsely used stay closed: open ones would add more to 2f + 1 than to the rows.
    consumes_slots = selection.participation <= 2 * state.config.max_adversary_fraction
    step, result, diagnostics, shortage = None, None, {}, ""
    if not (pause_reason := get_lasting_pause_reason(state)):
        pause_reason = shortage = _find_shortage_before_filter(state, selection)
        if selection.requires_new_rows:
            consumes_slots = True
            decisions += [(candidate, OutcomeCode.SUPERSEDED) for candidate in selection.rows]
    if not pause_reason:
        selection, values, batch, result = _compute_step(committed, learner, selection, early_rows)
        diagnostics = {name: float(value) for name, value in result.diagnostics.items()}
        shortage = _find_shortage_after_filter(state, selection, result)
        pause_reason = shortage or result.pause_reason
        step = None if pause_reason else _create_step(committed, result)
        # Once every agent has had a slot, waiting adds nothing: only new gradients can end the pause.
        consumes_slots = not pause_reason or state.slot_span.slot_probability == 1
        accepted_code = OutcomeCode.SUPERSEDED if pause_reason else OutcomeCode.APPLIED
        if consumes_slots:
            decided_result = replace(result, rows=batch.gradients) if result.rows is None else result
            codes = [
                accepted_code if accepted else OutcomeCode.FILTERED for accepted in result.accepted.tolist()
            ]
            decisions += zip(selection.rows, codes, strict=True)
            decisions += [(candidate, OutcomeCode.SUPERSEDED) for candidate in selection.excess]
    row_count = len(selection.rows) + len(selection.excess)
    active_count, next_window_rounds, forecast = state.active_count, 0, read_forecast(committed)
    if state.round_index == state.window.last_round:
        active_count = count_active_agents(committed, forecast, row_count)
        next_window_rounds, forecast = advance_forecast(committed, forecast, active_count, row_count)
    body = Round(
        round_index=state.round_index,
        step=step,
        manifest=encode_manifest(
            (c.agent_index, c.sequence, c.base_version, c.digest, code) for c, code in decisions
        ),
        pause_reason=pause_reason,
        consumes_slots=consumes_slots,
        row_count=row_count,
        adversary_bound=selection.adversary_bound,
        active_count=active_count,
        next_window_rounds=next_window_rounds,
        next_close_seconds=state.config.round_seconds,
        diagnostics=diagnostics,
        forecast=forecast,
        diagnosis=encode_diagnosis(
            state, decisions, selection.rows, decided_result, values.raw_statistics if values else None
        ),
    )
    return RoundResult(body, has_too_few_rows=bool(shortage), step_result=result)
