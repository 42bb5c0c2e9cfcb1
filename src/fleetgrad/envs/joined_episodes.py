"""Joins batches of consecutive rows into one. A part that may fail ends with rewards of NaN if it raises."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.estimation.episode_source import DifferentiableEpisodes, EpisodeBatch, defines_derivatives


@dataclass
class EpisodePart:
    batch: EpisodeBatch
    rows: IntArray
    may_fail: bool
    has_failed: bool = False
    is_finished: bool = False

    def __post_init__(self) -> None:
        self.observations = self.batch.get_observations()
        self.step_count = 0

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        rewards: FloatArray = np.zeros(len(self.rows))
        finished: BoolArray = np.ones(len(self.rows), bool)
        if not self.is_finished:
            try:
                result = self.batch.step(actions[self.rows])
                if not result[1].all():
                    self.observations = self.batch.get_observations()
                rewards, finished = result
            except Exception:  # a task's code can raise anything
                if not self.may_fail:
                    raise
                rewards[:], self.has_failed = np.nan, True
            self.step_count += 1
            self.is_finished = bool(finished.all())
        return rewards, finished


PartFactory = Callable[[], list[EpisodePart]]


class _JoinedEpisodes:
    def __init__(self, parts: list[EpisodePart], start_smaller_parts: PartFactory | None) -> None:
        self._parts, self._start_smaller_parts = parts, start_smaller_parts
        self._actions: list[FloatArray | IntArray] = []

    def get_observations(self) -> FloatArray:
        return np.concatenate([part.observations for part in self._parts])

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        self._actions.append(actions.copy())
        results = [part.step(actions) for part in self._parts]
        if self._start_smaller_parts and any(part.has_failed for part in self._parts):
            self._parts, self._start_smaller_parts = self._start_smaller_parts(), None
            for past_actions in self._actions:
                results = [part.step(past_actions) for part in self._parts]
        rewards, finished = zip(*results, strict=True)
        return np.concatenate(rewards), np.concatenate(finished)


class _DifferentiableJoinedEpisodes(_JoinedEpisodes):
    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        gradients = np.zeros(self._actions.pop().shape)
        for part in self._parts:
            if part.step_count > len(self._actions) and not part.has_failed:
                gradients[part.rows] = cast(DifferentiableEpisodes, part.batch).backpropagate_step(
                    reward_gradients[part.rows], observation_gradients[part.rows]
                )
        return gradients


def join_episodes(parts: list[EpisodePart], start_smaller_parts: PartFactory | None = None) -> EpisodeBatch:
    """After the first failure, replay the actions on `start_smaller_parts()`, to lose fewer rows."""
    is_differentiable = defines_derivatives(parts[0].batch)
    return (_DifferentiableJoinedEpisodes if is_differentiable else _JoinedEpisodes)(
        parts, start_smaller_parts
    )
