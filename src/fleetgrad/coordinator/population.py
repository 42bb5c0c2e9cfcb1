"""The population that the adversary bound assumes, and the window lengths that follow from it.

Row counts here are those that the rounds would have had without sampling.
docs/architecture.md states the assumptions. journal/decisions/population.md has the measurements behind the
constants.
"""

import math
from functools import lru_cache
from itertools import islice

import numpy as np
from msgspec.structs import replace

from fleetgrad.coordinator.adversary_bound import find_max_window_rounds
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Forecast
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.row_delay import are_most_rows_slow
from fleetgrad.coordinator.sampling import extend_sampling_plan, plan_sampled_windows
from fleetgrad.coordinator.slots import choose_first_window_rounds, choose_window_rounds, plan_window_rounds
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import OutcomeCode

MIN_PARTICIPATION = 0.85
"""The population falls only to the active count divided by this: some online agents miss their slot."""
MIN_POPULATION_FRACTION = 0.25
"""Of `min_active_agents`: the lower limit of the population."""
HALF_LIFE_SECONDS = 3600.0
"""The population halves in no less than this time."""
_DITHER_INCREMENT = (5**0.5 - 1) / 2
"""Its multiples modulo 1 are evenly spread."""
ARRIVAL_SECONDS = 600.0
"""How long a new fleet must be active before its count is trusted, so that slow links are included."""
_MAX_CUT_OFF_SECONDS = 1800.0
"""A fleet that falls from its usual size to an untrusted count within this time was cut off."""
_OUTAGE_ONLINE_FRACTION = 0.6
_OUTAGE_SHORTAGE_PROBABILITY = 0.3
"""Windows react too late for an outage, so they keep this margin (journal/decisions/carrier-outages.md)."""
_MAX_OUTAGE_FRACTION = 0.7
"""Of `min_active_agents`. With fewer active agents, a window may be shorter than `min_window_rounds`."""
_MIN_SERVED_FRACTION = 0.4
"""Of a window's mean rows per round. Adversaries that concentrate a fifth of the rows leave twice as many."""
_MAX_EMPTY_FRACTION = 0.1
"""Of the population's slots in a round."""
_MAX_WINDOW_DIVISOR = 4
"""Limits how far a shortage of rows can raise each agent's traffic."""
_SLOW_ROW_ROUNDS, _SLOW_ROW_SEARCH_ROUNDS = 16, 60
"""An agent whose rows are older than the first has already submitted for the slots of two usual windows."""
_MIN_SKIPPING_DELAY_ROUNDS = 4
"""An agent with less delay has a row in nearly every window, however short."""


def read_forecast(committed: CommittedState) -> Forecast:
    """Return the forecast for the open round."""
    state = committed.state
    config, window_rounds = state.config, state.window.round_count
    sampling = None
    if state.round_index == 0:
        target_rounds = choose_window_rounds(config, config.min_active_agents)
        planned_rounds = plan_window_rounds(config, window_rounds, (), target_rounds)
        if state.log_format > 1:
            agent_count = config.min_active_agents
            sampling = extend_sampling_plan(config, None, state.slot_span, planned_rounds, agent_count, -1)
    elif (forecast := next(committed.iterate_rounds(state.round_index - 1)).forecast) is None:
        # Releases before 0.5.0 announced slots for windows of the current length.
        planned_rounds = plan_window_rounds(config, window_rounds, (), window_rounds)
    elif forecast.min_active_agents != config.min_active_agents:
        return _change_min_active_agents(state, forecast)
    else:
        return forecast
    return Forecast(planned_rounds, config.min_active_agents, config.min_active_agents, sampling=sampling)


def _change_min_active_agents(state: State, forecast: Forecast) -> Forecast:
    """The population follows the new setting at once, and falls below it only as slowly as usual."""
    usual_count = state.config.min_active_agents
    if usual_count < forecast.min_active_agents:
        forecast = replace(forecast, population=state.active_count, reference_rounds=(0, 0))
    return replace(forecast, population=max(forecast.population, usual_count), min_active_agents=usual_count)


def _list_row_counts(committed: CommittedState, row_count: int) -> list[tuple[int, int]]:
    """Return (rows, new rows) for each round of the window that ends with the open round's `row_count` rows.

    Only a rise over the highest count of a pause is new, because an agent can withdraw a row and add another.
    """
    first_round = committed.state.window.first_round
    counts, carried_count = [], 0
    for body in committed.iterate_rounds(max(first_round - 1, 0)):
        if body.round_index >= first_round:
            counts.append((body.represented_count, max(body.represented_count - carried_count, 0)))
        carried_count = 0 if body.consumes_slots else max(body.represented_count, carried_count)
    return [*counts, (row_count, max(row_count - carried_count, 0))]


def count_active_agents(committed: CommittedState, forecast: Forecast, row_count: int) -> int:
    """Count the agents with a row in the window that ends with the open round, which has `row_count` rows."""
    active_count = sum(new_count for _, new_count in _list_row_counts(committed, row_count))
    # A long pause also accumulates the rows of agents that have left, so those cannot raise the population.
    return max(active_count, min(row_count, forecast.population))


def _extrapolate_active_count(committed: CommittedState, row_count: int) -> int:
    """Return what the window's active count would have been without an outage or a long pause."""
    row_counts, new_counts = np.transpose(_list_row_counts(committed, row_count))
    is_served = row_counts >= _MIN_SERVED_FRACTION * new_counts.mean()
    return int(max(round(new_counts[is_served].mean() * len(new_counts)), row_counts.max()))


def advance_forecast(
    committed: CommittedState, forecast: Forecast, active_count: int, row_count: int
) -> tuple[int, Forecast]:
    """Return the next window's length and its forecast, given the `active_count` of the current window.

    If rounds may lack rows, later windows are cut, although that moves their slots. Most agents learn of it
    at their slot in the next window, and the submissions of the others wait for a slot. If most agents
    would learn of it too late, announced windows stay: unused slots would cause further cuts.
    """
    state, config = committed.state, committed.state.config
    extrapolated_count = _extrapolate_active_count(committed, row_count)
    forecast = _update_population(committed, forecast, active_count, extrapolated_count)
    expected_count = forecast.population
    if forecast.arrival_seconds >= ARRIVAL_SECONDS:
        expected_count = max(active_count, round(MIN_PARTICIPATION * forecast.population))
    recent_count = min(extrapolated_count, forecast.population)
    if recent_count <= 2 * config.max_adversary_fraction * forecast.population:
        recent_count = 0  # too few for a version, so the agents from before the outage stay expected
    forecast = replace(forecast, recent_active_count=recent_count)
    if forecast.sampling:
        target_rounds = choose_window_rounds(config, expected_count)
        next_rounds, planned_rounds = plan_sampled_windows(forecast.window_rounds, target_rounds)
        return next_rounds, replace(forecast, window_rounds=planned_rounds)
    next_rounds, *later_rounds = forecast.window_rounds
    if state.version == active_count == 0 and state.window.round_count == choose_first_window_rounds(config):
        next_rounds, later_rounds = state.window.round_count, []  # the short windows await the first agents
    target_rounds = choose_window_rounds(config, expected_count)
    if state.round_index > 2 * config.max_version_lag:  # every link within the lag limit has contributed
        online_count = round(_OUTAGE_ONLINE_FRACTION * max(active_count, state.active_count))
        margin_rounds = find_max_window_rounds(
            config, forecast.population, online_count, _OUTAGE_SHORTAGE_PROBABILITY
        )
        target_rounds = min(target_rounds, max(margin_rounds, config.min_window_rounds))
    if forecast.arrival_seconds >= ARRIVAL_SECONDS and not _is_fleet_returning(
        committed, forecast, row_count
    ):
        max_rounds = _choose_max_window_rounds(state, forecast.population, active_count, row_count)
        max_rounds = max(max_rounds, next_rounds // _MAX_WINDOW_DIVISOR)
        min_rounds = config.min_window_rounds if _are_short_windows_unused(committed, forecast) else 1
        lengths = [target_rounds, *later_rounds]
        cut_lengths = [max(min(n, max_rounds), min_rounds) for n in lengths]
        if cut_lengths != lengths and are_most_rows_slow(
            committed, _SLOW_ROW_ROUNDS, _SLOW_ROW_SEARCH_ROUNDS
        ):
            target_rounds = max(cut_lengths[0], config.min_window_rounds)
        else:
            target_rounds, *later_rounds = cut_lengths
    planned_rounds = plan_window_rounds(config, next_rounds, later_rounds, target_rounds)
    return next_rounds, replace(forecast, window_rounds=planned_rounds)


def _is_fleet_returning(committed: CommittedState, forecast: Forecast, row_count: int) -> bool:
    """Return True if a rollback, a restore or an outage of the cluster explains a low count.

    Shorter windows would then only add load, and move the slots of the agents that have yet to return.
    """
    state, config = committed.state, committed.state.config
    follows_rollback = state.min_base_version > max(state.version - config.max_version_lag, 0)
    follows_outage = state.active_count <= 2 * config.max_adversary_fraction * forecast.population
    row_counts = [count for count, _ in _list_row_counts(committed, row_count)]
    empty_count = sum(
        count < _MAX_EMPTY_FRACTION * forecast.population / len(row_counts) for count in row_counts
    )
    return follows_rollback or follows_outage or 2 * empty_count >= len(row_counts)


def _choose_max_window_rounds(state: State, population: int, active_count: int, row_count: int) -> int:
    """The `row_count` of the window's last round shows an outage that began too late for `active_count`."""
    config, slot_probability = state.config, state.slot_span.slot_probability
    counts = (active_count, round(row_count / slot_probability))
    max_rounds = min(find_max_window_rounds(config, population, count) for count in counts)
    highest_count = min(active_count, (row_count + math.sqrt(row_count)) / slot_probability)
    is_outage = highest_count < _MAX_OUTAGE_FRACTION * config.min_active_agents
    return max(max_rounds, math.ceil(config.min_window_rounds / (_MAX_WINDOW_DIVISOR if is_outage else 1)))


def _are_short_windows_unused(committed: CommittedState, forecast: Forecast) -> bool:
    """Return True if agents lack the bytes or the episodes for windows below `min_window_rounds`."""
    config = committed.state.config
    length_ratio = max(window.round_count for window in committed.state.windows) / config.min_window_rounds
    max_count = min(length_ratio, 2 * config.max_adversary_fraction) * forecast.population
    return length_ratio < 1 and _count_decided_rows_per_window(committed) <= max_count


def _count_decided_rows_per_window(committed: CommittedState) -> float:
    """Unlike the active count, this leaves out the rows that departed agents left pending in a pause."""
    windows, row_count = committed.state.windows, 0.0
    for body in committed.iterate_rounds(max(windows[0].first_round - 1, 0)):
        table = decode_manifest_table(body.manifest)
        row_count += min(int((table["code"] != OutcomeCode.STALE).sum()), body.row_count) / body.sampling_rate
    return row_count / len(windows)


def _count_slow_agents(committed: CommittedState) -> int:
    """Count the distinct agents of many windows if most rows are older than a window. Otherwise return 0.

    Slow agents skip windows, and adversaries need not, so a fifth of one window's agents is too low a bound.
    """
    state, first_round = committed.state, max(committed.state.round_index - _SLOW_ROW_SEARCH_ROUNDS, 0)
    delay_rounds = max(state.window.round_count, _MIN_SKIPPING_DELAY_ROUNDS)
    if not are_most_rows_slow(committed, delay_rounds, _SLOW_ROW_SEARCH_ROUNDS):
        return 0
    return len(find_agents_in_rounds(committed, first_round, state.round_index))


def _estimate_slow_population(
    committed: CommittedState, forecast: Forecast, slow_count: int, recent_count: int, is_first_count: bool
) -> int:
    """`slow_count` includes departed agents and rotating identities, so `recent_count` limits a rise.

    No later count would be trusted against a much higher population, and that pause would never end.
    """
    state, max_count = committed.state, recent_count / _OUTAGE_ONLINE_FRACTION
    max_population = max(state.config.min_active_agents, forecast.population)
    max_population = min(max_population, max(int(max_count), 0 if is_first_count else forecast.population))
    population = min(int(slow_count / MIN_PARTICIPATION), max_population)
    rounds = committed.iterate_rounds(max(state.round_index - _SLOW_ROW_SEARCH_ROUNDS, 0))
    first_step = next(body.step for body in rounds if body.step)
    # The slowest agents of a new fleet have had no row yet.
    is_arriving = first_step.version == 1 and (slow_count <= max_count or not is_first_count)
    return max(population, forecast.population) if is_arriving else population


def _update_population(
    committed: CommittedState, forecast: Forecast, active_count: int, extrapolated_count: int
) -> Forecast:
    state, config = committed.state, committed.state.config
    window_seconds = state.window.round_count * config.round_seconds
    min_population = math.ceil(MIN_POPULATION_FRACTION * config.min_active_agents)
    arrival_seconds, decayed_population = forecast.arrival_seconds, 0.0
    is_count_low = active_count < max(config.min_active_agents, forecast.population)
    slow_count = _count_slow_agents(committed) if is_count_low else 0
    if arrival_seconds < ARRIVAL_SECONDS:
        arrival_seconds = arrival_seconds + window_seconds if active_count > min_population else 0.0
    is_count_trusted = arrival_seconds >= ARRIVAL_SECONDS
    # Only the first count of a fleet that never had its usual size replaces the population at once.
    if forecast.arrival_seconds >= ARRIVAL_SECONDS or (is_count_trusted and forecast.reference_rounds[1]):
        # Only a count in which honest agents outnumber the assumed adversaries may lower that assumption.
        decided_count = min(active_count, _count_decided_rows_per_window(committed))
        if slow_count < MIN_PARTICIPATION * forecast.population:  # a slow fleet has shrunk
            decided_count = max(decided_count, slow_count)
        is_count_trusted = decided_count > 2 * config.max_adversary_fraction * forecast.population
        decayed_population = forecast.population * 0.5 ** (window_seconds / HALF_LIFE_SECONDS)
        # The dither makes the rounding unbiased. A pilot would otherwise lose one agent in every window.
        decayed_population += state.window.index * _DITHER_INCREMENT % 1
    # One low window lowers nothing: the fleet may have vanished during it.
    recent_count = max(active_count, state.active_count)
    if forecast.sampling:  # no agents are expected, so those that return from an outage would be a surplus
        recent_count = max(recent_count, extrapolated_count)
    supported_population = recent_count / MIN_PARTICIPATION if is_count_trusted else config.min_active_agents
    lowest_population = int(max(supported_population, decayed_population, min_population))
    reference_rounds = forecast.reference_rounds
    # Adversaries that choose their slots can pause the last rounds of every window.
    has_decided_rows = not state.pause_reason or state.first_open_round > state.window.first_round
    if active_count >= MIN_PARTICIPATION * config.min_active_agents and has_decided_rows:
        reference_rounds = (state.windows[0].first_round, state.round_index + 1)
    population = max(active_count, min(forecast.population, lowest_population))
    if slow_count:
        is_first_count = not decayed_population
        slow_population = _estimate_slow_population(
            committed, forecast, slow_count, recent_count, is_first_count
        )
        population = max(population, slow_population)
    shrinking_seconds = (state.round_index + 1 - reference_rounds[1]) * config.round_seconds
    if not is_count_trusted and reference_rounds[1] and shrinking_seconds <= _MAX_CUT_OFF_SECONDS:
        population = max(population, config.min_active_agents)  # undoes the fall at the start of the cut-off
    return replace(
        forecast,
        population=population,
        arrival_seconds=arrival_seconds,
        reference_rounds=reference_rounds,
    )


@lru_cache(maxsize=2)
def find_agents_in_rounds(committed: CommittedState, first_round: int, end_round: int) -> frozenset[int]:
    """Return the indexes of the agents with a decision from `first_round` until before `end_round`."""
    rounds = islice(committed.iterate_rounds(first_round), end_round - first_round)
    agent_indexes = [decode_manifest_table(body.manifest)["agent_index"] for body in rounds]
    return frozenset(np.concatenate(agent_indexes).tolist() if agent_indexes else ())
