"""The recently active agents that have a slot in the open round, and so should have a row.

Adversaries can replace the rows of honest agents that were cut off, so a round's size does not show the
cut-off. They cannot submit as those agents, so the unused slots do.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.slots import SlotAssigner, SlotSpan, Window, create_window_table
from fleetgrad.protocol.messages import OutcomeCode

_MAX_SEARCHED_ROUNDS = 480
"""Limits the search for the agents that were active before an outage."""
_ROW_CODES = (OutcomeCode.APPLIED, OutcomeCode.FILTERED, OutcomeCode.SUPERSEDED)


class ExpectedAgents(NamedTuple):
    active_count: int
    """The recently active agents."""
    agent_indexes: frozenset[int] = frozenset()
    """Those of them that have a slot in the open span. Empty if no row has ever been decided."""


def find_expected_agents(
    committed: CommittedState, slots: SlotAssigner, span: SlotSpan, active_count: int
) -> ExpectedAgents:
    """Draw the slots of the last `active_count` agents that had a row before each window of `span`."""
    state, quarantined = committed.state, committed.list_quarantined()
    first_round, found_count = state.windows[0].first_round, active_count
    expected_agents: set[int] = set()
    for window in state.windows:
        if window.last_round < span.first_round:
            continue
        end_round = _find_decision_end(committed, window.first_round)
        agents = find_recent_agents(committed, first_round, end_round, active_count, quarantined)
        if agents or end_round > _MAX_SEARCHED_ROUNDS:
            found_count = min(found_count, len(agents))
        agent_indexes, slot_rounds = _draw_slot_rounds(slots, agents, window)
        has_slot = (span.first_round <= slot_rounds) & (slot_rounds <= span.last_round)
        expected_agents.update(agent_indexes[has_slot].tolist())
    return ExpectedAgents(found_count, frozenset(expected_agents))


def _find_decision_end(committed: CommittedState, first_round: int) -> int:
    """Return the round after the last one that decided rows of the slots before `first_round`."""
    if first_round == 0 or committed.state.first_open_round <= first_round:
        return min(first_round, committed.state.first_open_round)
    rounds = committed.iterate_rounds(first_round - 1)
    return next(body.round_index + 1 for body in rounds if body.consumes_slots)


@lru_cache(maxsize=2)
def find_recent_agents(
    committed: CommittedState, first_round: int, end_round: int, min_count: int, quarantined: frozenset[int]
) -> frozenset[int]:
    """Return the agents with a row from `first_round` until before `end_round`.

    Earlier rounds are added until there are `min_count` agents.
    """
    agents: set[int] = set()
    for round_index in reversed(range(max(end_round - _MAX_SEARCHED_ROUNDS, 0), end_round)):
        if round_index < first_round and len(agents) >= min_count:
            break
        body = next(committed.iterate_rounds(round_index))
        if body.row_count > min_count:
            continue  # a long pause may have accumulated the adversaries of several windows
        table = decode_manifest_table(body.manifest)
        agents |= set(table["agent_index"][np.isin(table["code"], _ROW_CODES)].tolist()) - quarantined
    return frozenset(agents)


@lru_cache(maxsize=2)
def _draw_slot_rounds(
    slots: SlotAssigner, agents: frozenset[int], window: Window
) -> tuple[IntArray, IntArray]:
    agent_indexes = np.fromiter(agents, np.int64, len(agents))
    return agent_indexes, slots.draw_slot_rounds(agent_indexes, create_window_table([window]))[:, 0]
