from dataclasses import replace

import numpy as np
import pytest
from safetensors.numpy import save_file

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.weights_file import convert_to_tensors
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.estimation.advantages import (
    compute_advantages,
    compute_discounted_sums,
    compute_return_residuals,
)
from fleetgrad.estimation.estimator import compute_full_gradient, estimate_full_gradients
from fleetgrad.estimation.trajectories import Trajectories, collect_trajectories
from fleetgrad.learning.factory import create_basis
from tests.learning.harness import Fleet, TrackingTask


def create_trajectories(rng, episode_count=10, step_count=6):
    shape = (episode_count, step_count)
    active = np.arange(step_count) < rng.integers(3, step_count + 1, (episode_count, 1))
    return Trajectories(rng.standard_normal((*shape, 2)), np.zeros(shape), rng.standard_normal(shape), active)


def test_discounted_sums_match_their_definition():
    np.testing.assert_allclose(compute_discounted_sums(np.array([[1, 2, 4]]), 0.5), [[3, 4, 4]])


def test_baseline_of_an_episode_does_not_depend_on_its_own_rewards():
    trajectories = create_trajectories(np.random.default_rng(0))
    rewards = trajectories.rewards.copy()
    rewards[3, 1] += 5
    change = compute_return_residuals(replace(trajectories, rewards=rewards), 1) - compute_return_residuals(
        trajectories, 1
    )
    np.testing.assert_allclose(change[3], [5, 5, 0, 0, 0, 0], atol=1e-9)


def test_baseline_removes_the_part_of_the_return_that_the_observation_predicts():
    trajectories = create_trajectories(np.random.default_rng(0), episode_count=400)
    observations = trajectories.observations[:, :1].repeat(6, axis=1)
    predictable = Trajectories(
        observations, trajectories.samples, observations[..., 0], np.ones((400, 6), bool)
    )
    assert (
        compute_return_residuals(predictable, 1).std()
        < 0.1 * compute_discounted_sums(predictable.rewards, 1).std()
    )


@pytest.mark.parametrize("episode_count", [2, 7, 16])
def test_advantages_have_unit_norm_ignore_the_reward_scale_and_skip_padding(episode_count):
    trajectories = create_trajectories(np.random.default_rng(0), episode_count)
    advantages = compute_advantages(trajectories, 0.9)
    scaled = compute_advantages(replace(trajectories, rewards=1e6 * trajectories.rewards), 0.9)
    assert np.linalg.norm(advantages) == pytest.approx(1)
    assert not advantages[~trajectories.active].any()
    np.testing.assert_allclose(scaled, advantages, atol=1e-6)


@pytest.mark.parametrize(
    ("step_count", "expected_discount"), [(100, 1.0), (101, 0.98), (320, 0.9875), (1000, 0.99)]
)
def test_omitted_discount_follows_the_episode_length(step_count, expected_discount):
    trajectories = create_trajectories(np.random.default_rng(0), step_count=step_count)
    trajectories.active[0] = True
    expected = compute_advantages(trajectories, expected_discount)
    np.testing.assert_allclose(compute_advantages(trajectories, None), expected, atol=1e-6)


def test_discount_of_zero_counts_only_the_immediate_reward():
    trajectories = create_trajectories(np.random.default_rng(0))
    expected = compute_advantages(trajectories, 1e-12)
    np.testing.assert_allclose(compute_advantages(trajectories, 0), expected, atol=1e-6)


def test_equal_rewards_give_no_advantage():
    trajectories = create_trajectories(np.random.default_rng(0))
    equal = replace(trajectories, rewards=np.full((10, 6), 0.1), active=np.ones((10, 6), bool))
    assert not compute_advantages(equal, 0.99).any()


def test_recorded_episodes_give_the_same_gradient_as_cached_activations():
    fleet = Fleet()
    spec, parameters = fleet.basis.spec, fleet.basis.initial_parameters
    cached = collect_trajectories(spec, parameters, fleet.task, [0], fleet.rng, episode_count=8)
    gradients = [
        compute_full_gradient(spec, parameters, episodes, discount=1)
        for episodes in (cached, replace(cached, activations=()))
    ]
    assert np.abs(gradients[0]).max() > 0.1
    np.testing.assert_allclose(*gradients, atol=1e-4)


@pytest.mark.parametrize("environment_name", ["buildings", "CartPole-v1"])
def test_members_with_different_parameters_get_the_gradients_of_their_own(environment_name):
    task = create_task(EnvironmentConfig(name=environment_name))
    basis = create_basis(PolicyConfig(hidden_sizes=(16, 16), block_count=4), task)
    first = basis.initial_parameters
    second = first + np.random.default_rng(0).normal(0, 0.3, first.shape).astype(np.float32)

    def estimate_gradients(parameters):
        rng = np.random.default_rng(1)
        options = {"episode_count": 4, "discount": 1.0}
        return list(estimate_full_gradients(basis.spec, parameters, task, range(4), rng, **options))

    of_first, of_second = estimate_gradients(first), estimate_gradients(second)
    expected = [of_first[0], of_second[1], of_second[2], of_first[3]]
    np.testing.assert_allclose(estimate_gradients([first, second, second, first]), expected, atol=2e-3)
    assert not np.allclose(of_first[1], of_second[1], atol=0.1)


def test_default_policy_has_200000_parameters_and_the_tasks_exploration():
    spec = create_basis(PolicyConfig(), create_task(EnvironmentConfig())).spec
    assert spec.parameter_count >= 200_000
    assert spec.action_std == 0.05
    assert create_basis(PolicyConfig(), TrackingTask()).spec.action_std == 0.3
    assert create_basis(PolicyConfig(action_std=0.5), TrackingTask()).spec.action_std == 0.5


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({}, None),
        ({"layers.2.bias": np.zeros(1)}, "has tensors"),
        ({"layers.0.weight": np.zeros((3, 4))}, r"layers.0.weight has shape \(3, 4\), expected \(4, 3\)"),
        ({"layers.1.bias": np.array([np.nan])}, "layers.1.bias has a value that is not a finite float32"),
    ],
)
def test_initial_weights_are_loaded_or_refused_with_the_cause(tmp_path, changes, message):
    source = create_basis(PolicyConfig(hidden_sizes=(4,), seed=5), TrackingTask())
    path = tmp_path / "weights.safetensors"
    save_file(convert_to_tensors(source.spec, source.initial_parameters) | changes, path)
    config = PolicyConfig(hidden_sizes=(4,), seed=6, initial_weights=str(path))
    if message:
        with pytest.raises(InputError, match=message):
            create_basis(config, TrackingTask())
        return
    basis = create_basis(config, TrackingTask())
    np.testing.assert_array_equal(basis.initial_parameters, source.initial_parameters)
    assert basis.spec.initial_weights_digest
