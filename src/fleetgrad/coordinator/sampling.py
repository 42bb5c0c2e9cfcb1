"""Sampling the slots of a large fleet, so that the size of a round does not depend on that of the fleet.

Each agent has a secret **sample key** for each window. Its slot is **sampled** if that key is below the
threshold of the slot's round. The log commits each threshold `HORIZON_ROUNDS` ahead.

Invariant: an agent learns whether a slot is sampled only from the answer to its own authenticated request,
and at most `HORIZON_ROUNDS` before that slot. The draw is therefore among the agents that were seen since
then, and independent of which agents the adversaries brought online. `cohorts` derives the bound from that.
"""

import math
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import SamplingPlan
from fleetgrad.coordinator.slots import (
    SAMPLE_KEY_COUNT,
    SlotAssigner,
    SlotSpan,
    Window,
    WindowTable,
    create_window_table,
    list_windows,
)

HORIZON_ROUNDS = 72
"""Long enough for links of 600 s. A longer one would add more departed agents to each cohort."""
_SAMPLE_SIZE_FACTOR = 12
_MIN_SAMPLE_SIZE = 120
"""In a much smaller sample, chance alone often raises the adversary bound to half of the rows."""
_START_FACTOR = 4 / 3
"""Of the sample size. Sampling starts above it, and ends below the sample size, so it does not alternate."""
_WITHDRAWAL_FACTOR = 3
"""Of the sample size. Slots that would make a round larger are withdrawn, although they were announced."""


def get_sample_size(config: CoordinatorConfig) -> int:
    """Return the rows that a sampled round aims for: 3,000 by default."""
    min_size = _MIN_SAMPLE_SIZE if config.max_adversary_fraction else 1
    return max(_SAMPLE_SIZE_FACTOR * config.target_round_size, min_size)


def _list_round_windows(window: Window, planned_rounds: tuple[int, ...], last_round: int) -> list[Window]:
    windows = list_windows(window, planned_rounds, last_round - window.first_round + 1)
    return [window for window in windows if window.first_round <= last_round]


def plan_sampled_windows(planned_rounds: tuple[int, ...], target_rounds: int) -> tuple[int, tuple[int, ...]]:
    """Return the next window's length and the later ones. Only windows beyond the horizon change.

    An agent fetches about once per horizon, so it would not learn in time of a slot that moved.
    """
    lengths = list(planned_rounds)
    while sum(lengths) < HORIZON_ROUNDS:
        lengths.append(lengths[-1])
    while sum(lengths[1:]) < HORIZON_ROUNDS:
        lengths.append(min(target_rounds, 2 * lengths[-1]))
    return lengths[0], tuple(lengths[1:])


def get_thresholds(plan: SamplingPlan | None, first_round: int, last_round: int) -> IntArray:
    """Return the thresholds of these rounds. No slot beyond the plan's horizon is sampled yet."""
    thresholds = np.full(last_round - first_round + 1, SAMPLE_KEY_COUNT, np.int64)
    if plan is not None:
        offsets = np.arange(first_round, last_round + 1) - plan.first_round
        planned = np.array([SAMPLE_KEY_COUNT, *plan.thresholds, 0], np.int64)
        thresholds = planned[np.clip(offsets + 1, 0, len(planned) - 1)]
    return thresholds


def extend_sampling_plan(
    config: CoordinatorConfig,
    plan: SamplingPlan | None,
    span: SlotSpan,
    planned_rounds: tuple[int, ...],
    agent_count: int,
    announced_round: int,
) -> SamplingPlan | None:
    """Return the plan from the first open slot to the horizon of `span`, or None if every slot is sampled.

    Args:
        planned_rounds: The lengths of the windows after the last one of `span`.
        agent_count: How many agents are expected to use a sampled slot.
        announced_round: The last round whose threshold `plan` has fixed.
    """
    sample_size, last_round = get_sample_size(config), span.last_round + HORIZON_ROUNDS
    if plan is None and agent_count <= _START_FACTOR * sample_size * min(planned_rounds):
        return None
    windows = [*span.windows[:-1], *_list_round_windows(span.windows[-1], planned_rounds, last_round)]
    first_round, lengths = max(span.first_round, windows[0].first_round), [w.round_count for w in windows]
    window_rounds = np.repeat(lengths, lengths)[first_round - windows[0].first_round :]
    rates = sample_size * window_rounds[: last_round - first_round + 1] / agent_count
    announced = get_thresholds(plan, first_round, announced_round)
    is_sampling = plan is not None and plan.thresholds[-1] < SAMPLE_KEY_COUNT
    if not is_sampling and _START_FACTOR * rates[-1] >= 1:
        rates[len(announced) :] = 1
    open_count = span.last_round - first_round  # the rows of earlier rounds have already arrived
    rates[:open_count], rates[open_count : len(announced)] = (
        1,
        _WITHDRAWAL_FACTOR * rates[open_count : len(announced)],
    )
    thresholds = np.ceil(np.minimum(rates, 1) * SAMPLE_KEY_COUNT).astype(np.int64)
    thresholds[: len(announced)] = np.minimum(thresholds[: len(announced)], announced)
    if thresholds.min() == SAMPLE_KEY_COUNT:
        return None
    return SamplingPlan(first_round, tuple(thresholds.tolist()), plan.silent_counts if plan else (0, 0))


def compute_sampling_rate(plan: SamplingPlan | None, span: SlotSpan) -> float:
    """Return the probability of a sampled slot in `span`, divided by that of any slot."""
    miss_probability, is_sampled = 1.0, False
    for window in span.windows:
        first_round, last_round = (
            max(span.first_round, window.first_round),
            min(span.last_round, window.last_round),
        )
        if plan is not None and first_round <= last_round:
            rates = get_thresholds(plan, first_round, last_round) / SAMPLE_KEY_COUNT
            miss_probability *= 1 - float(rates.sum()) / window.round_count
            is_sampled |= bool(rates.min() < 1)
    return (1 - miss_probability) / span.slot_probability if is_sampled else 1.0


class SlotTable(NamedTuple):
    """What decides the sampled slots of a range of rounds."""

    windows: WindowTable
    first_round: int
    thresholds: IntArray | None
    """For each round of `windows`: 0 outside the range. None if all slots from `first_round` are sampled."""


def create_slot_table(
    plan: SamplingPlan | None, windows: list[Window], first_round: int, last_round: float = math.inf
) -> SlotTable:
    """Return the table of the rounds from `first_round` to `last_round`, or to the plan's horizon."""
    if plan is not None:
        last_round = min(last_round, plan.first_round + len(plan.thresholds) - 1)
    if last_round == math.inf:
        return SlotTable(create_window_table(windows), first_round, None)
    windows = [window for window in windows if window.first_round <= last_round]
    rounds = np.arange(windows[0].first_round, windows[-1].last_round + 1)
    thresholds = get_thresholds(plan, windows[0].first_round, windows[-1].last_round)
    thresholds[(rounds < first_round) | (rounds > last_round)] = 0
    return SlotTable(create_window_table(windows), first_round, thresholds)


def find_sampled_slots(
    slots: SlotAssigner, table: SlotTable, agent_indexes: IntArray
) -> tuple[IntArray, BoolArray]:
    """Return the slots by agent and window, and which of them are sampled. The others may be omitted as 0."""
    if table.thresholds is None:
        slot_rounds = slots.draw_slot_rounds(agent_indexes, table.windows)
        return slot_rounds, slot_rounds >= table.first_round
    keys = slots.draw_sample_keys(agent_indexes, table.windows)
    slot_rounds, is_sampled = np.zeros(keys.shape, np.int64), keys < table.thresholds.max()
    # A slot costs far more than a key, and few agents of a large fleet have a key that is low enough.
    if len(rows := np.flatnonzero(is_sampled.any(axis=1))):
        slot_rounds[rows] = slots.draw_slot_rounds(agent_indexes[rows], table.windows)
        is_sampled[rows] = keys[rows] < table.thresholds[slot_rounds[rows] - table.windows.first_rounds[0]]
    return slot_rounds, is_sampled


def has_sampled_slots(slots: SlotAssigner, table: SlotTable, agent_indexes: IntArray) -> BoolArray:
    return np.asarray(find_sampled_slots(slots, table, agent_indexes)[1].any(axis=1))


def create_span_table(plan: SamplingPlan | None, span: SlotSpan) -> SlotTable:
    return create_slot_table(plan, list(span.windows), span.first_round, span.last_round)


def create_horizon_table(
    plan: SamplingPlan, span: SlotSpan, planned_rounds: tuple[int, ...], first_round: int
) -> SlotTable:
    """Return the table of the rounds from `first_round` to the horizon of `span`."""
    later_windows = _list_round_windows(span.windows[-1], planned_rounds, span.last_round + HORIZON_ROUNDS)
    windows = [window for window in (*span.windows[:-1], *later_windows) if window.last_round >= first_round]
    return create_slot_table(plan, windows, first_round)
