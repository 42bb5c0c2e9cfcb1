"""Altered views of a task, from which adversaries compute real gradients."""

from collections import Counter
from collections.abc import Callable
from typing import Any, cast

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.episode_source import DifferentiableEpisodes, EpisodeBatch, Population

EpisodeStarter = Callable[[Population, IntArray, IntArray], EpisodeBatch]
_SAMPLED_MEMBER_COUNT = 4000


class ForwardedEpisodes:
    """Behaves like `episodes`. A subclass keeps `backpropagate_step` consistent with what it changes."""

    def __init__(self, episodes: EpisodeBatch) -> None:
        self._episodes = cast(DifferentiableEpisodes, episodes)

    def get_observations(self) -> FloatArray:
        return self._episodes.get_observations()

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        return self._episodes.step(actions)

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        return self._episodes.backpropagate_step(reward_gradients, observation_gradients)


class _AlteredTask:
    def __init__(self, task: Task, start_episodes: EpisodeStarter) -> None:
        self._task, self.start_episodes = task, start_episodes

    def __getattr__(self, name: str) -> Any:
        return getattr(self._task, name)


class _TaskWithoutDerivatives(_AlteredTask):
    has_derivatives = False


def hide_derivatives(task: Task) -> Task:
    """Return a task whose gradients are estimated with the score function."""
    return cast(Task, _TaskWithoutDerivatives(task, task.start_episodes))


def replace_episode_starter(task: Task, start_episodes: EpisodeStarter) -> Task:
    """Return `task` with another `start_episodes`."""
    return cast(Task, _AlteredTask(task, start_episodes))


def wrap_episodes(task: Task, wrap_batch: Callable[[EpisodeBatch], EpisodeBatch]) -> Task:
    """Return `task` with each batch of episodes passed through `wrap_batch`."""
    return replace_episode_starter(task, lambda *arguments: wrap_batch(task.start_episodes(*arguments)))


def pool_members(task: Task, member_indexes: IntArray | None = None) -> Task:
    """Return a task in which each episode's seed chooses its member from `member_indexes` (default: all)."""

    def start_episodes(population: Population, _: IntArray, seeds: IntArray) -> EpisodeBatch:
        members = seeds if member_indexes is None else member_indexes[seeds % len(member_indexes)]
        return task.start_episodes(population, members, seeds)

    return replace_episode_starter(task, start_episodes)


def pool_episodes(task: Task, indexes: IntArray) -> Task:
    """Return a task in which each seed chooses one of `indexes`, as both the member and the episode seed."""

    def start_episodes(population: Population, _: IntArray, seeds: IntArray) -> EpisodeBatch:
        selected = indexes[seeds % len(indexes)]
        return task.start_episodes(population, selected, selected)

    return replace_episode_starter(task, start_episodes)


def get_building_problem(episodes: EpisodeBatch) -> ControlProblem:
    if not isinstance(episodes, BuildingEpisodes):
        raise InputError("this fleet.attack applies only to buildings; expected environment.name='buildings'")
    return episodes.problem


def _list_sampled_labels(task: Task) -> list[str]:
    return task.get_member_labels("fleet", np.arange(_SAMPLED_MEMBER_COUNT))


def resolve_group_name(task: Task, group: str) -> str:
    """Return the label that `group` names: itself, or that of the fleet's "rarest" or "largest" group."""
    names = [name for name, _ in Counter(_list_sampled_labels(task)).most_common()]
    choices = {"rarest": names[-1], "largest": names[0], **{name: name for name in names}}
    if group not in choices:
        raise InputError(f"fleet.attack_options.group={group!r} is not one of: {', '.join(choices)}")
    return choices[group]


def list_group_members(task: Task, group: str) -> IntArray:
    return np.flatnonzero(np.array(_list_sampled_labels(task)) == resolve_group_name(task, group))
