"""Which slots a gateway announces, and its record of the agents that it told of a sampled one.

An agent computes a gradient only for an announced slot, and fetches just before it. In a sampled fleet the
last announced slot is a **placeholder** near the horizon. The fetch before it brings the following slots and
another placeholder, so firmware of any release learns its draws and submits for nothing else. If that fetch
is lost, the agent's policy is over 60 rounds old, which is too old for a gradient at the default lag limit.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import pairwise, repeat

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.population import read_forecast
from fleetgrad.coordinator.sampling import (
    HORIZON_ROUNDS,
    SlotTable,
    create_horizon_table,
    create_slot_table,
    find_sampled_slots,
    has_sampled_slots,
)
from fleetgrad.coordinator.slots import MAX_OVERDUE_ROUNDS, SlotAssigner, SlotSpan, list_windows
from fleetgrad.protocol.messages import SCHEDULED_SLOT_COUNT, Schedule

_PLACEHOLDER_PHASE_COUNT = 8
"""Agents that connected together fetch again in this many different rounds."""
_MAX_DRAWN_AGENTS = 5000

Timing = tuple[int, int, tuple[int, ...]]
"""(round_index, remaining_milliseconds, slot_rounds): the fields of a `Schedule` that differ at one head."""


class Scheduler:
    def __init__(self, committed: CommittedState, slots: SlotAssigner) -> None:
        self._committed = committed
        self._slots = slots
        self._get_table = lru_cache(4)(self._create_table)
        self._drawn_head_index = 0
        self._drawn_slots: dict[tuple[int, int], tuple[int, ...]] = {}
        """By (agent_index, first_round), as of `_drawn_head_index`. Drawing them invites no agent."""
        self._invited_agents: defaultdict[int, set[int]] = defaultdict(set)
        """By round: the agents that this gateway told of a sampled slot in it."""

    def _create_table(self, head_index: int, first_round: int) -> SlotTable:
        """Return the table of the slots that can be announced from `first_round` on, as of `head_index`."""
        state, forecast = self._committed.state, read_forecast(self._committed)
        if forecast.sampling:
            return create_horizon_table(
                forecast.sampling, state.slot_span, forecast.window_rounds, first_round
            )
        count = SCHEDULED_SLOT_COUNT + 1
        windows = list_windows(state.window, forecast.window_rounds, count + MAX_OVERDUE_ROUNDS)
        windows = [window for window in (*state.windows[:-1], *windows) if window.last_round >= first_round]
        return create_slot_table(None, windows[:count], first_round)

    @property
    def is_sampling(self) -> bool:
        state = self._committed.state
        return self._get_table(state.head_index, state.round_index).thresholds is not None

    def _find_announced_slots(self, agent_indexes: IntArray, first_round: int) -> tuple[IntArray, BoolArray]:
        state = self._committed.state
        table = self._get_table(state.head_index, first_round)
        slot_rounds, is_announced = find_sampled_slots(self._slots, table, agent_indexes)
        if table.thresholds is None:
            return slot_rounds, is_announced
        horizon_round = state.round_index + HORIZON_ROUNDS
        placeholders = horizon_round - (horizon_round - agent_indexes[:, None]) % _PLACEHOLDER_PHASE_COUNT
        is_announced &= slot_rounds < placeholders
        return (
            np.concatenate([slot_rounds, placeholders], axis=1),
            np.concatenate([is_announced, np.ones((len(agent_indexes), 1), bool)], axis=1),
        )

    def _record_invitations(self, first_round: int, slots: Iterable[tuple[int, int]]) -> None:
        """`slots` has (agent_index, slot_round) of each announced slot but the last of its agent."""
        if self._get_table(self._committed.state.head_index, first_round).thresholds is not None:
            for agent_index, slot_round in slots:
                self._invited_agents[slot_round].add(agent_index)

    def announce_slots(self, agent_indexes: IntArray, first_round: int) -> tuple[IntArray, BoolArray]:
        """Return candidate rounds by agent, ascending, and which of them are its slots from `first_round` on.

        The caller may reveal these to the agents, and nothing else about their draws.
        """
        slot_rounds, is_announced = self._find_announced_slots(agent_indexes, first_round)
        rows, columns = is_announced[:, :-1].nonzero()
        slots = zip(agent_indexes[rows].tolist(), slot_rounds[rows, columns].tolist(), strict=True)
        self._record_invitations(first_round, slots)
        return slot_rounds, is_announced

    def expects_submissions(self, agent_indexes: IntArray) -> BoolArray:
        """Return whether each agent has a sampled slot that is open or announced. These deserve priority."""
        state = self._committed.state
        table = self._get_table(state.head_index, state.first_open_round)
        if table.thresholds is None:
            return np.ones(len(agent_indexes), bool)
        return has_sampled_slots(self._slots, table, agent_indexes)

    def remove_closed_invitations(self) -> None:
        state = self._committed.state
        first_round = max(state.first_open_round, state.windows[0].first_round)
        for slot_round in [slot_round for slot_round in self._invited_agents if slot_round < first_round]:
            del self._invited_agents[slot_round]

    def list_invited_agents(self, span: SlotSpan) -> list[int]:
        """Return the agents that this gateway told of a sampled slot in `span`."""
        groups = self._invited_agents.items()
        return sorted({i for r, agents in groups if span.first_round <= r <= span.last_round for i in agents})

    def _draw_slots(self, agent_indexes: list[int], first_round: int) -> None:
        head_index = self._committed.state.head_index
        if head_index != self._drawn_head_index or len(self._drawn_slots) > _MAX_DRAWN_AGENTS:
            self._drawn_head_index, self._drawn_slots = head_index, {}
        if agent_indexes := [i for i in agent_indexes if (i, first_round) not in self._drawn_slots]:
            slot_rounds, is_announced = self._find_announced_slots(np.array(agent_indexes), first_round)
            announced, ends = (
                tuple(slot_rounds[is_announced].tolist()),
                is_announced.sum(axis=1).cumsum().tolist(),
            )
            slots = [announced[start:end] for start, end in pairwise([0, *ends])]
            self._drawn_slots.update(zip(zip(agent_indexes, repeat(first_round)), slots, strict=True))

    def prepare_decision_rounds(self, agent_indexes: list[int]) -> None:
        """Draw the slots of many agents at once. That only makes `find_decision_round` cheaper."""
        self._draw_slots(agent_indexes, self._committed.state.round_index)

    def find_decision_round(self, agent_index: int, slot_index: int) -> int:
        """Return the round that should decide a held submission for which `slot_index` slots are taken."""
        state = self._committed.state
        [slot_rounds] = self._list_slots([agent_index], state.round_index)
        if slot_index < len(slot_rounds) - 1 or not self.is_sampling:
            return slot_rounds[slot_index]
        table = self._get_table(state.head_index, state.round_index)
        # Its first slot after the sampled ones refuses it.
        min_round = slot_rounds[-2] + 1 if len(slot_rounds) > 1 else state.round_index
        unsampled_rounds = self._slots.draw_slot_rounds(np.array([agent_index]), table.windows)[0].tolist()
        return next((r for r in unsampled_rounds if r >= min_round), slot_rounds[-1])

    def _list_slots(self, agent_indexes: list[int], first_round: int) -> list[tuple[int, ...]]:
        self._draw_slots(agent_indexes, first_round)
        slots = list(map(self._drawn_slots.__getitem__, zip(agent_indexes, repeat(first_round))))
        invitations = (
            (i, r)
            for i, rounds in zip(agent_indexes, slots, strict=True)
            if len(rounds) > 1
            for r in rounds[:-1]
        )
        self._record_invitations(first_round, invitations)
        return slots

    def list_timings(
        self, agent_indexes: IntArray, remaining_seconds: FloatArray, has_submission: Callable[[int], bool]
    ) -> list[Timing]:
        """`remaining_seconds` runs until the open round is due. It is negative if that round is overdue."""
        state, timings = self._committed.state, dict[int, Timing]()
        round_seconds = state.config.round_seconds
        # Later rounds keep their times while the open one is overdue, so agents get the next one due.
        remaining_seconds = np.minimum(remaining_seconds, round_seconds)
        overdue_counts = np.minimum(
            np.maximum(np.ceil(remaining_seconds / -round_seconds), 0), MAX_OVERDUE_ROUNDS
        )
        milliseconds = np.rint(
            np.maximum(remaining_seconds + overdue_counts * round_seconds, 0) * 1000
        ).astype(int)
        for overdue_count in set(overdue_counts.tolist()):
            rows, round_index = (
                (overdue_counts == overdue_count).nonzero()[0],
                state.round_index + int(overdue_count),
            )
            slots = self._list_slots(agents := agent_indexes[rows].tolist(), round_index)
            if overdue_count == 1:
                # A submission that aims at the next round arrives while the open one still waits for rows.
                late = [
                    i
                    for i, rounds in enumerate(slots)
                    if rounds[0] > round_index and not has_submission(agents[i])
                ]
                open_slots = self._list_slots([agents[i] for i in late], state.first_open_round)
                for index, open_rounds in zip(late, open_slots, strict=True):
                    if open_rounds[0] < round_index:
                        slots[index] = (round_index, *slots[index])
            timings.update(
                zip(rows.tolist(), zip(repeat(round_index), milliseconds[rows].tolist(), slots), strict=True)
            )
        return list(map(timings.__getitem__, range(len(timings))))

    def create_schedule(self, timing: Timing) -> Schedule:
        state, (round_index, remaining_milliseconds, slot_rounds) = self._committed.state, timing
        return Schedule(
            round_index,
            round(state.config.round_seconds * 1000),
            remaining_milliseconds,
            int(self._get_table(state.head_index, round_index).windows.round_counts[0]),
            state.config.max_version_lag,
            state.config.rotation_versions,
            slot_rounds[:SCHEDULED_SLOT_COUNT],
        )
