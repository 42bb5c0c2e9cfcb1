"""What the synthetic tasks share: groups of members, random draws and the constant baseline."""

from abc import ABC, abstractmethod
from functools import cached_property
from itertools import product
from typing import ClassVar, NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.ranges import ParameterSource, Ranges
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import Keys, derive_keys, derive_member_keys, draw_uniform
from fleetgrad.policy.spec import ActionKind

_GROUP_STREAM, _RANGE_STREAM = 100, 101
_TUNING_ROW_COUNT = 512
_CONSTANT_ACTION_LEVELS = np.linspace(-1, 1, 21)


class Rows(NamedTuple):
    """The members and episodes of a batch. Each array has shape (rows,)."""

    group_indexes: IntArray
    member_keys: Keys
    episode_keys: Keys
    is_distorted: bool
    """True for the deliberately wrong simulator of a task that declares no ranges."""
    parameters: dict[str, FloatArray]
    """Drawn from the declared ranges. Empty outside the simulator."""


class FixedLengthEpisodes(ABC):
    horizon: ClassVar[int]
    step_index = 0

    @abstractmethod
    def __init__(self, rows: Rows) -> None: ...

    @abstractmethod
    def list_features(self) -> list[FloatArray | float]:
        """Return the columns of the current observations."""

    @abstractmethod
    def apply_actions(self, actions: FloatArray) -> FloatArray:
        """Advance the state by one step and return the rewards."""

    def get_observations(self) -> FloatArray:
        return np.stack(np.broadcast_arrays(*self.list_features()), axis=1, dtype=np.float32)

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        rewards: FloatArray = np.zeros(len(actions))
        if self.step_index < self.horizon:
            rewards = self.apply_actions(np.asarray(actions, np.float64))
            self.step_index += 1
        return rewards, np.full(len(actions), self.step_index == self.horizon)


class SyntheticTask:
    episodes_type: ClassVar[type[FixedLengthEpisodes]]
    group_names: ClassVar[tuple[str, ...]]
    observation_names: tuple[str, ...]
    action_size: int
    action_kind: ActionKind
    fleet_shares: tuple[float, ...]
    simulator_shares: tuple[float, ...]
    """Of each group, in the order of `group_names`."""
    covering_ranges: ClassVar[Ranges]
    simulator_limits: ClassVar[Ranges] = {}
    parameter_source: ParameterSource | None = None

    def __init__(self, declares_ranges: bool = False) -> None:
        """With `declares_ranges`, the simulator has `covering_ranges` and equal shares of all groups."""
        self.simulator_ranges = self.covering_ranges if declares_ranges else {}
        if declares_ranges:
            self.simulator_shares = (1 / len(self.group_names),) * len(self.group_names)

    @property
    def horizon(self) -> int:
        return self.episodes_type.horizon

    def _draw_members(self, population: Population, member_indexes: IntArray) -> tuple[IntArray, Keys]:
        keys = derive_member_keys(0, population, member_indexes)
        shares = self.simulator_shares if population == "simulator" else self.fleet_shares
        quantiles = (draw_uniform(keys, 1, _GROUP_STREAM)[0] + 1) / 2
        return np.searchsorted(np.cumsum(shares)[:-1], quantiles), keys

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> FixedLengthEpisodes:
        group_indexes, keys = self._draw_members(population, member_indexes)
        ranges = self.simulator_ranges if population == "simulator" else {}
        fractions = (draw_uniform(keys, len(ranges), _RANGE_STREAM) + 1) / 2
        parameters = {
            name: low + (high - low) * fraction
            for (name, (low, high)), fraction in zip(ranges.items(), fractions, strict=True)
        }
        if ranges and self.parameter_source:
            parameters = self.parameter_source(member_indexes)
        is_distorted = population == "simulator" and not ranges
        rows = Rows(group_indexes, keys, derive_keys(keys, episode_seeds), is_distorted, parameters)
        return self.episodes_type(rows)

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        return [self.group_names[index] for index in self._draw_members(population, member_indexes)[0]]

    def _compute_constant_returns(
        self, action: FloatArray, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> FloatArray:
        episodes = self.start_episodes(population, member_indexes, episode_seeds)
        actions = np.broadcast_to(action, (len(member_indexes), *action.shape))
        returns: FloatArray = np.sum([episodes.step(actions)[0] for _ in range(self.horizon)], axis=0)
        return returns

    @cached_property
    def _best_constant_action(self) -> FloatArray:
        indexes = np.arange(_TUNING_ROW_COUNT)
        actions = np.array(
            range(self.action_size)
            if self.action_kind == "discrete"
            else list(product(_CONSTANT_ACTION_LEVELS, repeat=self.action_size))
        )
        returns = [self._compute_constant_returns(action, "fleet", indexes, indexes) for action in actions]
        return np.asarray(actions[np.mean(returns, axis=1).argmax()])

    def compute_baseline_returns(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> dict[str, FloatArray]:
        action = self._best_constant_action
        returns = self._compute_constant_returns(action, "evaluation", member_indexes, episode_seeds)
        return {"thermostat": returns}
