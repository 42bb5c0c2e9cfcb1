"""The adversary bound of a round in which every slot counts, so that agents know theirs long in advance.

Invariant: the bound is at least the rows that remain after those that must be honest, as far as a fifth of
the enrolled devices could supply them. So it holds however the adversaries choose their active devices.
docs/architecture.md states the assumptions.
"""

from dataclasses import replace

from fleetgrad.coordinator.adversary_bound import (
    compute_adversary_bound,
    compute_full_span_surplus_bound,
    compute_min_honest_slots,
    compute_min_row_count,
    compute_surplus_bound,
)
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Forecast
from fleetgrad.coordinator.expected_agents import ExpectedAgents, find_expected_agents
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.population import find_agents_in_rounds
from fleetgrad.coordinator.selection import (
    MAX_ROWS_PER_ROUND,
    Selection,
    exclude_rows,
    limit_row_count,
    sample_rows,
)
from fleetgrad.coordinator.slots import SlotAssigner, SlotSpan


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
    return exclude_rows(selection, sample_rows(remaining_rows, max(excess_count, 0)))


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
    committed: CommittedState,
    span: SlotSpan,
    population: int,
    row_count: int,
    min_honest_rows: int,
    missing_count: int,
) -> int:
    """Cover adversaries that choose their active devices, from their share of the enrolled ones, by slot."""
    config = committed.state.config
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
    kept_count = min(kept_count, max(MAX_ROWS_PER_ROUND, expected_row_count))
    selection = exclude_rows(selection, sample_rows(other_rows, len(selection.rows) - kept_count))
    return replace(selection, adversary_bound=kept_count - min_honest_rows)


def _exclude_filtered_rows(
    selection: Selection, unexpected_agents: frozenset[int], min_honest_rows: int, min_bound: int
) -> Selection:
    """Leave out the rows of `unexpected_agents`, which lowers the surplus but not `min_honest_rows`."""
    kept = exclude_rows(selection, [row for row in selection.rows if row.agent_index in unexpected_agents])
    bound = max(len(kept.rows) - min_honest_rows, min_bound)
    if bound >= selection.adversary_bound:
        return selection
    return replace(kept, adversary_bound=bound)


def select_unsampled_rows(
    committed: CommittedState,
    slots: SlotAssigner | None,
    forecast: Forecast,
    span: SlotSpan,
    rows: list[Candidate],
) -> Selection:
    """Bound the adversaries among `rows`, whose agents have a slot in `span`."""
    config, slot_probability = committed.state.config, span.slot_probability
    # The arrivals count too, so that the bound follows a surge before the window ends.
    population = max(forecast.population, round(len(rows) / slot_probability))
    participation = len(rows) / (population * slot_probability)
    active_count = forecast.recent_active_count or forecast.population
    expected = (
        find_expected_agents(committed, slots, span, active_count) if slots else ExpectedAgents(active_count)
    )
    missing_count = len(
        expected.agent_indexes.difference(row.agent_index for row in rows)
    )  # all may be honest
    honest_slot_count = compute_min_honest_slots(config, expected.active_count, slot_probability)
    min_honest_rows = max(honest_slot_count - missing_count, 0)
    chosen_slot_bound = _compute_chosen_slot_bound(
        committed, span, forecast.population, len(rows), min_honest_rows, missing_count
    )
    random_slot_bound = compute_adversary_bound(config, population, slot_probability)
    selection = Selection(rows, max(random_slot_bound, chosen_slot_bound), participation)
    if slot_probability == 1 and 0 < len(rows) <= 2 * chosen_slot_bound:
        return replace(selection, requires_new_rows=True)
    # Rows that are left out do not raise the population, just as if they had not arrived.
    kept_population = min(population, max(forecast.population, round(2 * min_honest_rows / slot_probability)))
    min_bound = compute_adversary_bound(config, kept_population, slot_probability)
    has_enough_honest_rows = 2 * min_honest_rows > compute_min_row_count(config, min_bound)
    has_expected_rows = len(expected.agent_indexes) - missing_count >= min_honest_rows
    may_exclude_rows = has_enough_honest_rows and has_expected_rows
    if may_exclude_rows and 2 * min_honest_rows <= len(rows) <= 2 * chosen_slot_bound:
        selection = _limit_unexpected_agents(selection, expected, min_honest_rows)

    def limit_rows(filtered_agents: frozenset[int]) -> Selection:
        limited = selection
        if may_exclude_rows and (unexpected_agents := filtered_agents - expected.agent_indexes):
            limited = _exclude_filtered_rows(limited, unexpected_agents, min_honest_rows, min_bound)
        if population < config.min_active_agents:
            limited = _limit_remaining_agents(committed, forecast, limited, slot_probability, filtered_agents)
        return limit_row_count(config, limited)

    return replace(limit_rows(frozenset()), refill_rows=limit_rows)
