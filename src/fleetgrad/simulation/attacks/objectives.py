"""Controllers that send real gradients of a wrong objective."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.task import Task
from fleetgrad.estimation.building_model.home_problem import HomeProblem
from fleetgrad.estimation.episode_source import EpisodeBatch
from fleetgrad.simulation.attacks.formulas import SignFlip
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.wrappers import (
    ForwardedEpisodes,
    get_building_problem,
    list_group_members,
    replace_episode_starter,
    wrap_episodes,
)


@dataclass
class WrongReward(Attack):
    """Multiplies the terms of a building's reward."""

    cost_factor: float = 1.0
    event_factor: float = 1.0
    """Replaces `cost_factor` for `power_prices` during demand-response events."""
    discomfort_factor: float = 1.0

    def _reweight_terms(self, episodes: EpisodeBatch) -> EpisodeBatch:
        problem = get_building_problem(episodes)
        factors = np.where(problem.days.events.is_active, self.event_factor, self.cost_factor)
        problem.power_prices = factors * problem.power_prices
        problem.terminal_prices = self.cost_factor * problem.terminal_prices
        peak_thresholds, peak_prices = problem.peak_charge
        problem.peak_charge = peak_thresholds, self.cost_factor * peak_prices
        if isinstance(problem, HomeProblem):
            problem.fuel_prices = self.cost_factor * problem.fuel_prices
        problem.discomfort_prices = self.discomfort_factor * problem.discomfort_prices
        problem.excess_discomfort_prices = self.discomfort_factor * problem.excess_discomfort_prices
        return episodes

    def wrap_task(self, task: Task) -> Task:
        return wrap_episodes(task, self._reweight_terms)


class _OffsetEpisodes(ForwardedEpisodes):
    def __init__(self, episodes: EpisodeBatch, task: Task, offset: float) -> None:
        super().__init__(episodes)
        self._task, self._offset = task, offset
        self._unclipped_masks: list[BoolArray] = []

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        if self._task.action_kind == "discrete":
            indexes = actions.astype(int) + int(np.sign(self._offset))
            return super().step(np.clip(indexes, 0, self._task.action_size - 1))
        self._unclipped_masks.append(np.abs(actions + self._offset) < 1)
        return super().step(np.clip(actions + self._offset, -1, 1))

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        gradients = super().backpropagate_step(reward_gradients, observation_gradients)
        return gradients * self._unclipped_masks.pop()


@dataclass
class ActuatorOffset(Attack):
    """Adds `offset` to each continuous action, or its sign to the index of a discrete one."""

    offset: float = 0.3

    def wrap_task(self, task: Task) -> Task:
        return wrap_episodes(task, partial(_OffsetEpisodes, task=task, offset=self.offset))


class SimulatorGradients(Attack):
    """Trains on the learner's mis-specified simulator, so that simulator rates the harm as a gain."""

    def wrap_task(self, task: Task) -> Task:
        return replace_episode_starter(task, lambda _, *rows: task.start_episodes("simulator", *rows))


@dataclass
class Impersonation(SignFlip):
    """Each colluder simulates a member of `group`, and sends -`scale` times its gradient."""

    scale: float = 1.0
    group: str = "rarest"

    def wrap_task(self, task: Task) -> Task:
        targets = list_group_members(task, self.group)
        return replace_episode_starter(
            task,
            lambda population, members, seeds: task.start_episodes(
                population, targets[members % len(targets)], seeds
            ),
        )
