"""Tasks that do not know about the calibration run on its parameters."""

from unittest.mock import patch

import gymnasium
import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.envs.gymnasium_task import GymnasiumTask
from fleetgrad.envs.parameterized import ParameterizedTask, ParameterSupport, get_parameter_support
from fleetgrad.learning.calibration.distribution import ParameterSpace
from tests.learning.calibration.harness import ParameterEpisodes, ParameterTask
from tests.learning.harness import GroupedTask


class ScalarTask(ParameterTask):
    def start_episodes(self, population, member_indexes, episode_seeds):
        centers = [np.mean(bounds) for bounds in self.simulator_ranges.values()]  # silently wrong for arrays
        return ParameterEpisodes(np.tile(centers, (len(member_indexes), 1)))


class NormalizingTask(ParameterTask):
    def start_episodes(self, population, member_indexes, episode_seeds):
        low, high = self.simulator_ranges["mass"]
        return ParameterEpisodes(np.full((len(member_indexes), 2), 1 / (high - low)))


@pytest.mark.parametrize(
    ("task", "expected_name"),
    [
        (ParameterTask(), "ARRAYS"),
        (ScalarTask(), "SCALARS"),
        (GroupedTask(), "ARRAYS"),
        (NormalizingTask(), "NONE"),
    ],
)
def test_a_task_gets_only_the_ranges_that_it_handles_correctly(task, expected_name):
    assert get_parameter_support(task) is ParameterSupport[expected_name]


def test_a_task_that_accepts_arrays_runs_one_batch():
    task = ParameterizedTask(ParameterTask(), lambda indexes: {"mass": indexes, "gain": 2 * indexes})
    with patch.object(
        ParameterTask, "start_episodes", autospec=True, side_effect=ParameterTask.start_episodes
    ) as start:
        episodes = task.start_episodes("simulator", np.arange(50), np.arange(50))
    assert start.call_count == 1
    np.testing.assert_equal(episodes.get_observations(), np.outer(np.arange(50), [1, 2]))


@pytest.mark.parametrize("task_type", [ParameterTask, ScalarTask])
def test_a_member_that_fails_outside_the_ranges_does_not_affect_the_others(task_type):
    task = ParameterizedTask(task_type(), lambda indexes: {"mass": indexes, "gain": indexes})
    episodes = task.start_episodes("simulator", np.array([1, 1, 9, 3]), np.arange(4))
    np.testing.assert_equal(episodes.step(np.ones((4, 1)))[0], [1, 1, np.nan, 3])
    np.testing.assert_equal(episodes.backpropagate_step(np.ones(4), np.zeros((4, 2)))[:, 0], [1, 1, 0, 3])


def test_gymnasium_calibration_ignores_the_fleet_options_and_survives_refused_values():
    def create_pendulum(g):
        if g > 20:
            raise ValueError(g)
        return gymnasium.make("Pendulum-v1", g=g if g < 10 else np.nan, disable_env_checker=True)

    config = EnvironmentConfig(
        "Pendulum-v1", member_options={"g": (8, 9)}, simulator=SimulatorConfig(ranges={"g": (2, 3)})
    )
    task, indexes = GymnasiumTask(config, create_pendulum, create_pendulum(8), False), np.array([5, 15, 25])
    np.testing.assert_allclose(ParameterSpace(task).limits, [[0.2, 30]])
    episodes = ParameterizedTask(task, lambda rows: {"g": rows}).start_episodes("simulator", indexes, indexes)
    assert np.isnan(episodes.step(np.zeros((3, 1)))[0]).tolist() == [False, True, False]
