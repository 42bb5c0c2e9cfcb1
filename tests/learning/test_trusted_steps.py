import gc
import struct
import weakref
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.learning.defence.monitor import CONFIDENCE, REPEATED_ROLLBACK_VERSIONS, check_version
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state, encode_optimizer_state
from tests.learning.harness import Fleet, GroupedTask

RARE_MEMBERS = 19 + 20 * np.arange(300)


def reverse_rare_group(gradients):
    return -gradients[[19, 39] * 4]


def evaluate_rare_gain(fleet):
    parameters = fleet.basis.reconstruct(fleet.versions[fleet.context.parent_version])
    return (
        1 + 3 * evaluate_returns(fleet.basis.spec, parameters, fleet.task, RARE_MEMBERS, RARE_MEMBERS).mean()
    )


def oppose_rare_group(fleet, gradients):
    parameters = fleet.basis.reconstruct(fleet.versions[fleet.context.parent_version])
    blocks = [[fleet.context.block_index]] * 8
    rare_gradients = estimate_block_gradients(
        fleet.basis,
        parameters,
        fleet.task,
        RARE_MEMBERS[:8],
        blocks,
        fleet.rng,
        episode_count=4,
        discount=None,
    )
    return gradients[:8] - np.concatenate(rare_gradients) / 2


def compute_rare_gains(round_count, attack):
    """Return the gains with and without corrective steps. `attack` takes the fleet and its gradients."""
    covered, uncovered = Fleet(GroupedTask()), Fleet(GroupedTask(), corrective_steps=0)
    for fleet in (covered, uncovered):
        fleet.train_policy(round_count, attack=partial(attack, fleet), rotation_rounds=10)
    return evaluate_rare_gain(covered), evaluate_rare_gain(uncovered)


def test_corrective_steps_protect_a_group_that_the_adversaries_outnumber():
    corrected_gain, uncorrected_gain = compute_rare_gains(40, oppose_rare_group)
    assert uncorrected_gain < 0 < corrected_gain


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_rare_group_has_most_of_its_gain_after_30_rounds(seed):
    fleet = Fleet(GroupedTask(), seed=seed)
    fleet.train_policy(30, attack=reverse_rare_group, rotation_rounds=10)
    assert evaluate_rare_gain(fleet) > 0.8


def compute_shifted_range_error_ratio(round_count, seed=0):
    """Return the remaining error with the fleet, divided by that of the learner alone."""
    federated, alone = (
        Fleet(GroupedTask(gains=(0, 0.5)), seed=seed, fleet_weight=weight) for weight in (1, 0)
    )
    for fleet in (federated, alone):
        fleet.train_policy(round_count, rotation_rounds=10)
    learner_error = 1 - alone.evaluate_gain()
    assert learner_error > 0
    return (1 - federated.evaluate_gain()) / learner_error


@pytest.mark.slow
def test_fleet_halves_the_error_of_shifted_ranges_in_20_rounds():
    assert compute_shifted_range_error_ratio(round_count=20) < 0.5


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_fleet_corrects_shifted_ranges(seed):
    assert compute_shifted_range_error_ratio(round_count=30, seed=seed) < 0.6


def test_learner_alone_ignores_the_rows_but_the_default_applies_them():
    for fleet_weight in (0, 1):
        fleet = Fleet(GroupedTask(), fleet_weight=fleet_weight)
        batch = fleet.collect_batch()
        deltas = [
            fleet.learner.compute_step(fleet.context, replace(batch, gradients=sign * batch.gradients)).delta
            for sign in (1, -1)
        ]
        assert np.array_equal(*deltas) == (fleet_weight == 0)


def test_failover_before_every_trusted_step_changes_no_version():
    steady, restarted = Fleet(GroupedTask()), Fleet(GroupedTask())
    for _ in range(10):
        restarted.restart_learner()
        for fleet in (steady, restarted):
            fleet.train_policy(1, lag=2, attack=reverse_rare_group, rotation_rounds=6)
    assert restarted.versions == steady.versions
    assert restarted.context.optimizer_state == steady.context.optimizer_state
    state = decode_optimizer_state(steady.context.optimizer_state, 10)
    assert len(encode_optimizer_state(state._replace(device_history=b""))) < 512
    assert state.device_history and len(steady.context.optimizer_state) < 768  # 512, and 40 devices' history


@pytest.mark.parametrize("task", [None, GroupedTask()])
def test_every_simulator_episode_depends_on_the_secret_seed(task):
    fleet = Fleet(task)
    fleet.train_policy(2)
    start_episodes, episodes = fleet.task.start_episodes, {}
    for seed in (1, 2):
        started = episodes[seed] = set()

        def record_episodes(population, members, seeds, started=started):
            started.update(zip(members.tolist(), seeds.tolist(), strict=True))
            return start_episodes(population, members, seeds)

        fleet.task.start_episodes = record_episodes
        create_learner(fleet.config, fleet.basis, fleet.task, seed).prepare_step(fleet.context)
    assert episodes[1] and episodes[1].isdisjoint(episodes[2])


def test_loss_bound_holds_at_its_stated_rate():
    rng, state, bounds = np.random.default_rng(0), OptimizerState(9, 0, 5, 5), []
    for _ in range(2000):
        trusted = rng.choice([-1.0, 1.0], 96)
        returns = np.array([trusted - rng.laplace(0.01, 0.1, 96), trusted, trusted])
        bounds.append(check_version(state, 9, returns).loss_bound)
    assert np.mean(np.array(bounds) >= 0.01) == pytest.approx(CONFIDENCE, abs=0.01)


@pytest.mark.parametrize("sigma", [1.5, 2.0])
def test_loss_bound_holds_if_a_few_episodes_have_most_of_the_loss(sigma):
    state, trusted = OptimizerState(9, 0, 5, 5), np.ones(256)
    samples = np.random.default_rng(0).lognormal(-(sigma**2) / 2, sigma, (2000, 256))  # their mean is 1
    checks = [check_version(state, 9, np.array([trusted - losses, trusted, trusted])) for losses in samples]
    assert np.mean([check.loss_bound >= 1 for check in checks]) >= CONFIDENCE


def test_only_a_repeated_rollback_requires_an_operator():
    fleet = Fleet(min_step_fraction=1)
    fleet.train_policy(10)
    assert not fleet.train_with_random_weights().requires_operator
    assert fleet.train_with_random_weights().requires_operator

    version = fleet.context.parent_version
    later_version = version + REPEATED_ROLLBACK_VERSIONS
    fleet.versions |= dict.fromkeys(range(version, later_version + 1), fleet.versions[version])
    fleet.context = replace(fleet.context, parent_version=later_version)
    assert not fleet.train_with_random_weights().requires_operator


def test_repeated_rollback_restores_the_trusted_version_and_not_the_safe_one():
    fleet = Fleet(min_step_fraction=1)
    fleet.train_policy(10)
    fleet.train_with_random_weights()
    state = decode_optimizer_state(fleet.context.optimizer_state, fleet.context.parent_version)
    assert 0 < state.trusted_version < state.safe_version
    assert fleet.train_with_random_weights().rollback_version == state.trusted_version


@pytest.mark.parametrize(("trusted_return", "expected_version"), [(-1.0, 5), (-3.0, 2)])
def test_fallback_version_is_never_worse_than_the_first(trusted_return, expected_version):
    returns = np.tile([[-9.0], [-2.0], [trusted_return]], 8)
    assert check_version(OptimizerState(7, 2, 5, 8), 9, returns).fallback_version == expected_version


def test_optimizer_state_of_release_0_5_keeps_its_baseline_versions():
    data = struct.pack("<BIQQQQ", 4, 700, 1, 650, 690, 55)
    assert decode_optimizer_state(data, 900) == OptimizerState(700, 1, 650, 690)


def test_optimizer_state_round_trips():
    state = OptimizerState(700, 1, 650, 690, 40, (2**31 - 1, 7))
    assert decode_optimizer_state(encode_optimizer_state(state), 900) == state


def test_replaced_learner_is_freed_without_the_cycle_collector():
    fleet = Fleet(GroupedTask())
    fleet.train_policy(2)
    simulator = weakref.ref(fleet.learner._simulator)
    gc.disable()
    try:
        fleet.restart_learner()
        assert simulator() is None
    finally:
        gc.enable()


def test_worse_version_rarely_becomes_trusted_if_a_few_episodes_have_most_of_the_loss():
    state, trusted = OptimizerState(9, 0, 5, 5), np.ones(256)
    samples = np.random.default_rng(0).lognormal(-2, 2, (2000, 256)) - 0.9  # their mean is 0.1
    checks = [check_version(state, 9, np.array([trusted - losses, trusted, trusted])) for losses in samples]
    assert np.mean([check.state.trusted_version == 5 for check in checks]) >= CONFIDENCE
