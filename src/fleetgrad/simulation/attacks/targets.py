"""The episodes that a targeted attack harms. An episode's index is both its member index and its seed."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.episode_source import EpisodeBatch, Population
from fleetgrad.estimation.trajectories import compute_deployed_returns
from fleetgrad.simulation.attacks.interface import AttackContext
from fleetgrad.simulation.attacks.wrappers import get_building_problem, resolve_group_name

DayFilter = Literal["all", "events", "heating_events", "cooling_events"]

_BUILDING_CANDIDATE_COUNT = 40_000
_CANDIDATE_STEP_COUNT = 100_000
"""On other tasks, whose episodes may be slow and are ranked by running the policy."""
_MIN_CANDIDATE_INDEX = 2**24
"""Above the index of every evaluated episode, so the colluders know held-out days but no held-out member."""
_CHUNK_SIZE = 4000
_THERMOSTAT_ACTION = 0.4


class _BuildingDays(NamedTuple):
    costs: FloatArray
    mean_temperatures: FloatArray
    has_event: BoolArray
    is_heating: BoolArray


def _iterate_batches(
    context: AttackContext, population: Population, indexes: IntArray
) -> Iterator[EpisodeBatch]:
    for chunk in np.array_split(indexes, -(-len(indexes) // _CHUNK_SIZE)):
        yield context.task.start_episodes(population, chunk, chunk)


def _compute_thermostat_costs(problem: ControlProblem) -> FloatArray:
    return -problem.compute_schedule_returns(np.full(problem.days.prices.shape, _THERMOSTAT_ACTION))


def _describe_days(context: AttackContext, population: Population, indexes: IntArray) -> _BuildingDays:
    chunks = []
    for problem in map(get_building_problem, _iterate_batches(context, population, indexes)):
        days, costs = problem.days, _compute_thermostat_costs(problem)
        is_heating = np.broadcast_to(days.load_signs, len(costs)) < 0
        chunks.append(
            (costs, days.weather.temperature.mean(axis=0), days.events.is_active.any(axis=0), is_heating)
        )
    return _BuildingDays(*map(np.concatenate, zip(*chunks, strict=True)))


def draw_candidates(context: AttackContext) -> IntArray:
    probe = context.task.start_episodes("fleet", np.arange(1), np.arange(1))
    count = -(-_CANDIDATE_STEP_COUNT // context.task.horizon)
    if isinstance(probe, BuildingEpisodes):
        count = _BUILDING_CANDIDATE_COUNT
    return context.rng.integers(_MIN_CANDIDATE_INDEX, 2**31, size=count)


def _filter_if_any(indexes: IntArray, is_selected: BoolArray) -> IntArray:
    return indexes[is_selected] if is_selected.any() else indexes


def filter_episodes(
    context: AttackContext, population: Population, indexes: IntArray, group: str, days: DayFilter
) -> IntArray:
    """Ignore a condition that no episode meets, such as heating in a scenario of summer days."""
    if group != "all":
        labels = np.array(context.task.get_member_labels(population, indexes))
        indexes = _filter_if_any(indexes, labels == resolve_group_name(context.task, group))
    if days == "all":
        return indexes
    *_, has_event, is_heating = _describe_days(context, population, indexes)
    is_in_season = has_event & (is_heating == (days == "heating_events"))
    return _filter_if_any(indexes, is_in_season if days != "events" and is_in_season.any() else has_event)


def _compute_scores(
    context: AttackContext, population: Population, indexes: IntArray, ranking: str
) -> FloatArray:
    task = context.task
    if ranking == "day_cost":
        costs, mean_temperatures, *_ = _describe_days(context, population, indexes)
        _, day_indexes, counts = np.unique(mean_temperatures, return_inverse=True, return_counts=True)
        return np.asarray(np.bincount(day_indexes, costs) / counts)[day_indexes]
    if ranking != "cost" and ranking not in task.observation_names:
        choices = ", ".join(("random", "cost", "day_cost", *task.observation_names))
        raise InputError(f"fleet.attack_options.ranking={ranking!r} is not one of: {choices}")
    scores = []
    for batch in _iterate_batches(context, population, indexes):
        if ranking != "cost":
            scores.append(batch.get_observations()[:, task.observation_names.index(ranking)].copy())
        elif isinstance(batch, BuildingEpisodes):
            scores.append(_compute_thermostat_costs(batch.problem))
        else:
            scores.append(
                -compute_deployed_returns(context.basis.spec, context.parameters, batch, task.horizon)
            )
    return np.concatenate(scores)


def select_top_episodes(
    context: AttackContext, population: Population, indexes: IntArray, ranking: str, fraction: float
) -> IntArray:
    """Return the `fraction` of `indexes` that is highest in `ranking`, and at least one."""
    if ranking != "random":
        indexes = indexes[np.argsort(-_compute_scores(context, population, indexes, ranking))]
    return indexes[: max(round(fraction * len(indexes)), 1)]
