import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import FleetConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.estimator import (
    estimate_block_gradients,
    estimate_full_gradients,
    estimate_gradients,
)
from fleetgrad.learning.factory import create_basis
from fleetgrad.simulation.attacks.faults import StuckSensor
from fleetgrad.simulation.attacks.registry import ATTACKS, create_attacks
from fleetgrad.simulation.plugins import apply_task_wrapper

TASK = create_task(EnvironmentConfig())
BASIS = create_basis(PolicyConfig(hidden_sizes=(16, 16), block_count=32), TASK)
PARAMETERS = BASIS.initial_parameters + np.random.default_rng(0).normal(
    0, 0.03, BASIS.spec.parameter_count
).astype(np.float32)


class NegatedEpisodes:
    """A wrapper that knows nothing about derivatives, and forwards unknown attributes."""

    def __init__(self, episodes):
        self._episodes = episodes

    def __getattr__(self, name):
        return getattr(self._episodes, name)

    def step(self, actions):
        rewards, finished = self._episodes.step(actions)
        return -rewards, finished


class NegatedTask:
    def __init__(self, task):
        self._task = task

    def __getattr__(self, name):
        return getattr(self._task, name)

    def start_episodes(self, *arguments):
        return NegatedEpisodes(self._task.start_episodes(*arguments))


def run_estimator(estimate, task, parameters=PARAMETERS, members=(3,), episode_count=4, **options):
    rng = np.random.default_rng(1)
    return list(
        estimate(
            BASIS.spec, parameters, task, members, rng, episode_count=episode_count, discount=1, **options
        )
    )


def compute_cosine(first, second):
    return np.dot(first, second) / np.linalg.norm(first) / np.linalg.norm(second)


@pytest.mark.parametrize("task", [TASK, StuckSensor().wrap_task(TASK)], ids=["honest", "stuck_sensor"])
@pytest.mark.parametrize("action_std", [None, 0.0])
def test_pathwise_gradient_matches_finite_differences_on_the_same_episodes(task, action_std):
    def compute_return(parameters):
        (gradient,) = run_estimator(estimate_gradients, task, parameters, action_std=action_std)
        return gradient.returns.mean(dtype=np.float64)

    steps = np.random.default_rng(2).normal(0, 3e-5, (12, len(PARAMETERS))).astype(np.float32)
    expected = [(compute_return(PARAMETERS + step) - compute_return(PARAMETERS - step)) / 2 for step in steps]
    (gradient,) = run_estimator(estimate_full_gradients, task, action_std=action_std)
    assert compute_cosine(steps @ gradient, expected) > 0.9999


def assert_negated_score_function_opposes_pathwise_gradient(original_task):
    pathwise, score = (
        np.mean(run_estimator(estimate_full_gradients, task, members=[3] * 20, episode_count=64), axis=0)
        for task in (original_task, NegatedTask(original_task))
    )
    assert compute_cosine(pathwise, score) < -0.95


def test_wrapper_without_derivatives_gets_the_score_function_of_its_own_rewards():
    task = create_task(EnvironmentConfig(reward=RewardConfig(peak_charge=0)))
    assert_negated_score_function_opposes_pathwise_gradient(task)


@pytest.mark.filterwarnings("error")
def test_only_a_wrapper_that_loses_the_derivatives_is_reported():
    with pytest.warns(UserWarning, match="score-function estimator.*backpropagate_step"):
        apply_task_wrapper(lambda task: NegatedTask(task), TASK)
    for name in ATTACKS:
        for attack in create_attacks(FleetConfig(attack=name)):
            apply_task_wrapper(attack.wrap_task, TASK)


@pytest.mark.parametrize("block_indexes", [[5], [5, 6]])
def test_block_gradients_are_projections_of_the_full_gradient(block_indexes):
    (full_gradient,) = run_estimator(estimate_full_gradients, TASK)
    (gradients,) = estimate_block_gradients(
        BASIS, PARAMETERS, TASK, [3], [block_indexes], np.random.default_rng(1), episode_count=4, discount=1
    )
    expected = [BASIS.project(full_gradient, index) for index in block_indexes]
    np.testing.assert_allclose(gradients, expected, rtol=1e-3, atol=1e-4)
