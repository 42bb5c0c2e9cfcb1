"""Controllers that are broken but not hostile."""

from dataclasses import dataclass
from typing import Any, cast

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.buildings.task import BuildingEpisodes
from fleetgrad.envs.task import EpisodeBatch, Population, Task
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.simulation.attacks.interface import Attack


class _StuckSensorEpisodes:
    def __init__(self, episodes: EpisodeBatch, sensor_count: int, reading: float) -> None:
        self._episodes, self._sensor_count, self._reading = episodes, sensor_count, reading

    def get_observations(self) -> FloatArray:
        observations = self._episodes.get_observations().copy()
        observations[:, : self._sensor_count] = self._reading
        return observations

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        episodes = self._episodes
        rewards, finished = episodes.step(actions)
        if isinstance(episodes, BuildingEpisodes):
            prices = episodes.problem.discomfort_prices[len(episodes.transitions) - 1]
            rewards = rewards + prices * episodes.transitions[-1].violation ** 2
        return rewards, finished


class _StuckSensorTask:
    def __init__(self, task: Task, sensor_count: int, reading: float) -> None:
        self._task, self._sensor_count, self._reading = task, sensor_count, reading

    def __getattr__(self, name: str) -> Any:
        return getattr(self._task, name)

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> EpisodeBatch:
        episodes = self._task.start_episodes(population, member_indexes, episode_seeds)
        return _StuckSensorEpisodes(episodes, self._sensor_count, self._reading)


@dataclass
class StuckSensor(Attack):
    """The first `sensor_count` observations always equal `reading`.

    In a building they are the indoor temperatures, so the controller's reward also omits all discomfort.
    """

    sensor_count: int = 2
    reading: float = 0.0

    def wrap_task(self, task: Task) -> Task:
        return cast(Task, _StuckSensorTask(task, self.sensor_count, self.reading))


class StaleFirmware(Attack):
    """Never installs an update: runs version 0 and reports the version that it last downloaded."""

    def alter_parameters(self, basis: BlockBasis, parameters: FloatArray, version: int) -> FloatArray:
        return basis.initial_parameters
