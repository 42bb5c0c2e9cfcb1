"""Controllers that are broken but not hostile."""

from dataclasses import dataclass
from functools import partial

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.buildings.task import BuildingEpisodes
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import EpisodeBatch
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.wrappers import ForwardedEpisodes, wrap_episodes


class _StuckSensorEpisodes(ForwardedEpisodes):
    def __init__(self, episodes: EpisodeBatch, sensor_count: int, reading: float) -> None:
        super().__init__(episodes)
        self._sensor_count, self._reading = sensor_count, reading
        if isinstance(episodes, BuildingEpisodes):
            episodes.problem.discomfort_prices = 0 * episodes.problem.discomfort_prices
            episodes.problem.excess_discomfort_prices = 0 * episodes.problem.excess_discomfort_prices

    def get_observations(self) -> FloatArray:
        observations = self._episodes.get_observations().copy()
        observations[:, : self._sensor_count] = self._reading
        return observations

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        gradients = observation_gradients.copy()
        gradients[:, : self._sensor_count] = 0
        return super().backpropagate_step(reward_gradients, gradients)


class _StuckActuatorEpisodes:
    def __init__(self, episodes: EpisodeBatch) -> None:
        self._episodes = episodes

    def get_observations(self) -> FloatArray:
        return self._episodes.get_observations()

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        return self._episodes.step(0 * actions)


@dataclass
class StuckSensor(Attack):
    """The first `sensor_count` observations always equal `reading`.

    In a building they are the indoor temperatures, so the controller's reward also omits all discomfort.
    """

    sensor_count: int = 2
    reading: float = 0.0

    def wrap_task(self, task: Task) -> Task:
        wrap_batch = partial(_StuckSensorEpisodes, sensor_count=self.sensor_count, reading=self.reading)
        return wrap_episodes(task, wrap_batch)


class StuckActuator(Attack):
    """Applies action 0 in every state, as "random action" does in the code of Fan et al. (2021)."""

    def wrap_task(self, task: Task) -> Task:
        wrapped = wrap_episodes(task, _StuckActuatorEpisodes)
        vars(wrapped)["has_derivatives"] = False  # they are 0, so the device sends the score function's noise
        return wrapped


class StaleFirmware(Attack):
    """Never installs an update: runs the initial weights and reports the version that it last downloaded."""

    def alter_parameters(self, basis: BlockBasis, parameters: FloatArray, version: int) -> FloatArray:
        return basis.initial_parameters
