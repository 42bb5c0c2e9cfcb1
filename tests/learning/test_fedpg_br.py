import math
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import FleetgradError
from fleetgrad.estimation.estimator import estimate_full_gradients
from fleetgrad.estimation.trajectories import Trajectories
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.fedpg_br.basis import ParameterBasis
from fleetgrad.learning.fedpg_br.filter import (
    compute_squared_distances,
    filter_gradients,
    select_within_radius,
)
from fleetgrad.learning.fedpg_br.learner import AdamState, FedPgBrLearner, compute_gradient_pair
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_activations, split_layers
from fleetgrad.policy.spec import PolicySpec


@pytest.fixture(scope="module")
def executor():
    with ThreadPoolExecutor(2) as thread_pool:
        yield thread_pool


def test_distances_span_every_column_range(executor):
    rows = np.random.default_rng(0).standard_normal((7, 40_000), np.float32)
    expected = cdist(rows, rows, "sqeuclidean")
    np.testing.assert_allclose(compute_squared_distances(rows, executor), expected, rtol=1e-4)


@pytest.mark.parametrize("radius", [2.6, 3.0, 3.5, 5.0])
def test_filter_matches_the_definition_on_vectors(executor, radius):
    rows = np.random.default_rng(1).standard_normal((41, 4), np.float32)
    rows[:12] += 1.5
    medians = rows[(cdist(rows, rows) <= radius).sum(axis=1) > len(rows) / 2]
    center = medians[np.linalg.norm(medians - medians.mean(axis=0), axis=1).argmin()]
    expected = np.linalg.norm(rows - center, axis=1) <= radius
    assert 0 < expected.sum() < len(rows)
    assert (select_within_radius(compute_squared_distances(rows, executor), radius) == expected).all()


@pytest.mark.parametrize(
    ("positions", "expected_count", "expected_rule"),
    [
        ([0] * 7 + [1.5] * 3, 7, 1),
        ([0] * 6 + [1.5] * 3 + [9], 9, 2),
        ([0] * 7 + [3e38] * 3, 7, 1),
        ([0] * 5 + [9] * 5, 0, 2),
    ],
)
def test_rule_2_applies_when_rule_1_refuses_too_many(executor, positions, expected_count, expected_rule):
    # The radii are 2 * sqrt(2 ln(2 * 10 / 0.6) / 16) = 1.32 and 2.
    distances = compute_squared_distances(np.array(positions, np.float32)[:, None], executor)
    accepted, rule_number = filter_gradients(
        distances, sigma=1.0, episode_count=16, failure_probability=0.6, max_adversary_fraction=0.35
    )
    assert accepted.tolist() == [index < expected_count for index in range(10)]
    assert rule_number == expected_rule


def test_adam_continues_from_its_encoded_state():
    adam = AdamState.decode_state(b"", 1)
    assert adam.update_direction(np.array([4.0]), 0.5, 0.75) == pytest.approx(1)
    adam = AdamState.decode_state(adam.encode_state(), 1)
    first, second = (0.25 * 4 - 0.5 * 1) / 0.75, (0.1875 * 16 + 0.25 * 1) / 0.4375
    assert adam.update_direction(np.array([-1.0]), 0.5, 0.75) == pytest.approx(first / math.sqrt(second))


@pytest.mark.parametrize("is_weighted_per_trajectory", [True, False])
def test_only_trajectory_weights_recover_the_reference_gradient(is_weighted_per_trajectory):
    # Two steps choose action 1 with probability p = sigmoid(bias). The reward is 1 if both do, so the
    # gradient of the return p^2 is 2 p^2 (1 - p). An action weight corrects only its own step's factor p.
    spec = PolicySpec(1, 2, "discrete", (), seed=0, block_count=1, lattice_step=1.0, gradient_bits=16)
    parameters, reference = np.array([0, 0, 0, math.log(3)], np.float32), np.zeros(4, np.float32)
    episode_count = 100_000
    observations = np.zeros((episode_count, 2, 1), np.float32)
    outputs = compute_activations(split_layers(spec, parameters), observations)[-1]
    samples = create_head(spec).draw_samples(outputs.reshape(-1, 2), np.random.default_rng(0)).reshape(-1, 2)
    returns = np.repeat(samples.all(axis=1, keepdims=True), 2, axis=1).astype(np.float32)
    trajectories = Trajectories(observations, samples, returns, np.ones(samples.shape, bool), (outputs,))
    gradient, reference_gradient, mean_ratio = compute_gradient_pair(
        spec,
        parameters,
        reference,
        trajectories,
        returns / episode_count,
        is_weighted_per_trajectory=is_weighted_per_trajectory,
    )
    assert gradient[3] == pytest.approx(2 * 0.75**2 * 0.25, rel=0.02)
    other_probability = 0.5 if is_weighted_per_trajectory else 0.75
    assert reference_gradient[3] == pytest.approx(2 * 0.5 * other_probability * 0.5, rel=0.02)
    assert mean_ratio == pytest.approx(1, abs=0.01)


def compute_change(executor, rows, *options):
    """Run one iteration of plain ascent from version 0. `change` is divided by the learning rate."""
    settings = ["optimizer=ascent", "learning_rate=1e-4", "fan_in_exponent=0", "sigma=10", *options]
    policy = ["policy.hidden_sizes=[4]", "policy.action_std=0.15", "learning.episodes_per_gradient=64"]
    scenario = load_scenario(None, [*policy, *(f"fedpg_br.{text}" for text in settings)])
    task = create_task(scenario.environment)
    basis = ParameterBasis(create_basis(scenario.policy, task))
    width = basis.spec.parameter_count
    context = StepContext(0, 0, SimpleNamespace(get_coefficients=lambda _: Coefficients(width)), b"")
    gradients = np.repeat(np.array(rows, np.float32)[:, None], width, axis=1)
    batch = GradientBatch(gradients, np.zeros(len(rows), int), np.arange(len(rows)), 0)
    result = FedPgBrLearner(scenario, basis, task, executor).compute_step(context, batch)
    change = basis.reconstruct(Coefficients(width).add_deltas({0: result.delta})) - basis.initial_parameters
    return SimpleNamespace(result=result, change=change / 1e-4, scenario=scenario, basis=basis, task=task)


def test_small_inner_steps_follow_the_filtered_mean(executor):
    step = compute_change(executor, [0.5, 1.0, 1.5, -90.0], "mean_step_count=8", "max_ratio_deviation=inf")
    step_count = step.result.diagnostics["inner_step_count"]
    assert step.result.accepted.tolist() == [True, True, True, False]
    assert step_count > 1
    np.testing.assert_allclose(step.change, step_count, rtol=0.1)


def test_inner_loop_ends_when_the_mean_ratio_deviates(executor, monkeypatch):
    monkeypatch.setattr("fleetgrad.envs.buildings.task.BuildingTask.has_derivatives", False)
    step = compute_change(executor, [100.0] * 3, "mean_step_count=1000", "max_ratio_deviation=1e-7")
    assert step.result.diagnostics["inner_step_count"] == 1


def test_server_follows_its_simulator_when_no_gradient_passes(executor):
    step = compute_change(executor, [-90.0, 90.0], "mean_step_count=1", "server_episode_count=8000")
    gradients = estimate_full_gradients(
        step.basis.spec,
        step.basis.initial_parameters,
        step.task,
        np.arange(1000),
        np.random.default_rng(0),
        episode_count=step.scenario.learning.episodes_per_gradient,
        discount=step.scenario.learning.discount,
        population="simulator",
    )
    expected = np.mean(list(gradients), axis=0)
    assert not step.result.accepted.any()
    assert np.linalg.norm(step.change - expected) < 0.3 * np.linalg.norm(expected)


def test_divergence_is_an_error(executor):
    with pytest.raises(FleetgradError, match="diverged: a parameter changed by 1e\\+03"):
        compute_change(executor, [1e7] * 3, "mean_step_count=1")
