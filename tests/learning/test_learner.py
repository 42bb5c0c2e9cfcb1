import struct
from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.corrective import take_corrective_steps
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient
from tests.learning.harness import Fleet, SparseTask, TrackingTask


def reverse_mean(gradients):
    return -6 * gradients[8:].mean(axis=0)


def test_fleet_reaches_its_own_optimum_across_rotations_although_the_simulators_is_opposite():
    fleet = Fleet(TrackingTask(simulator_gain=-0.5))
    fleet.train_policy(40, rotation_rounds=12)
    assert fleet.evaluate_gain() > 0.95
    assert len(fleet.versions[40].blocks) == 4


def test_defence_keeps_the_gain_that_the_unfiltered_learner_loses():
    defended, unfiltered = Fleet(), Fleet(algorithm="unfiltered")
    for fleet in (defended, unfiltered):
        fleet.train_policy(30, attack=reverse_mean)
    assert defended.evaluate_gain() > 0.9
    assert unfiltered.evaluate_gain() < 0


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 7))])
def test_default_step_size_is_stable_at_a_long_lag_and_a_high_curvature(seed):
    fleet = Fleet(seed=seed)
    gains = []
    for _ in range(6):
        fleet.train_policy(10, lag=12)
        gains.append(fleet.evaluate_gain())
    assert min(gains) > 0.7
    assert gains[-1] > 0.95


def test_corrective_steps_gain_in_the_first_round():
    fleets = [Fleet(corrective_steps=count, max_increment_divergence=0.02) for count in (0, 2)]
    for fleet in fleets:
        fleet.train_policy(1)
    assert fleets[1].evaluate_gain() > 1.4 * fleets[0].evaluate_gain()


def test_non_finite_simulator_pauses_with_a_reason():
    fleet = Fleet(TrackingTask(simulator_spread=np.nan))
    result = fleet.learner.compute_step(fleet.context, fleet.collect_batch())
    assert result.pause_reason.startswith("simulator fault")
    assert not result.delta.any()


def test_measured_divergence_is_bounded():
    assert Fleet().train_policy(1).diagnostics["divergence"] > 0.05
    assert 0 < Fleet(max_step_divergence=0.02).train_policy(1).diagnostics["divergence"] <= 0.02


@pytest.mark.parametrize("value", [0, 2**25])
def test_constant_gradients_give_a_bounded_step(value):
    fleet = Fleet()
    for _ in range(3):
        batch = fleet.collect_batch()
        result = fleet.learner.compute_step(
            fleet.context, replace(batch, gradients=batch.gradients * 0 + value)
        )
        assert np.sqrt(np.mean(result.delta**2.0)) <= (11 if value else 0)
        assert np.isfinite(list(result.diagnostics.values())).all()
        fleet.commit_step(result)


def test_uncommitted_steps_have_no_effect():
    plain, probed = Fleet(), Fleet()
    for _ in range(6):
        batch = plain.collect_batch()
        probed.learner.compute_step(probed.context, replace(batch, gradients=-batch.gradients))
        results = [fleet.learner.compute_step(fleet.context, batch) for fleet in (plain, probed)]
        np.testing.assert_array_equal(results[0].delta, results[1].delta)
        plain.commit_step(results[0])
        probed.commit_step(results[1])


def test_new_learner_continues_with_the_decayed_step_size():
    fleet = Fleet(step_decay_versions=1, min_step_fraction=0.01)
    fleet.train_policy(20)
    batch = fleet.collect_batch()
    step_sizes = []
    for context in (fleet.context, replace(fleet.context, optimizer_state=b"")):
        fleet.restart_learner()
        step_sizes.append(fleet.learner.compute_step(context, batch).diagnostics["step_size"])
    assert step_sizes[0] < step_sizes[1] / 10


def test_versions_before_a_restore_are_not_read():
    fleet = Fleet()
    fleet.versions = {1000: fleet.versions[0]}
    fleet.context = StepContext(1000, 0, fleet, b"")
    fleet.train_policy(12, lag=3)
    assert fleet.evaluate_gain() > 0.5


def test_oversized_block_is_refused_with_its_size():
    basis = create_basis(PolicyConfig(block_count=1), TrackingTask())
    with pytest.raises(InputError, match=f"block_size={basis.spec.parameter_count} .*block_count=32"):
        create_learner(LearningConfig(), basis, TrackingTask(), 0)


def test_failover_before_every_step_changes_no_version():
    steady, restarted = Fleet(), Fleet()
    for _ in range(20):
        restarted.restart_learner()
        for fleet in (steady, restarted):
            fleet.train_policy(1, lag=2, attack=reverse_mean, rotation_rounds=6)
    assert steady.evaluate_gain() > 0.8
    assert restarted.versions == steady.versions
    assert restarted.context.optimizer_state == steady.context.optimizer_state


@pytest.mark.parametrize("noisy_count", [8, 30, 40])
def test_huge_noise_is_refused_whatever_its_share(noisy_count):
    fleet = Fleet()
    batch = fleet.collect_batch()
    batch.gradients[:noisy_count] = (
        30 * batch.gradients.std() * fleet.rng.normal(size=(noisy_count, fleet.basis.spec.block_size))
    )
    result = fleet.learner.compute_step(fleet.context, batch)
    np.testing.assert_array_equal(result.accepted, np.arange(40) >= noisy_count)
    np.testing.assert_array_equal(result.accepted, result.scores <= 1)


@pytest.mark.parametrize("task", [TrackingTask(), TrackingTask(simulator_spread=0.02), SparseTask(1)])
def test_honest_refusal_rate_is_below_the_stated_probability(task):
    fleet = Fleet(task)
    accepted = [fleet.train_policy(1).accepted for _ in range(15)]
    assert 1 - np.mean(accepted) <= fleet.config.false_rejection_probability


def test_corrective_steps_limit_the_overshoot_before_feedback_arrives(monkeypatch):
    # The trust region would also limit it, so both of its bounds on the lag are lifted.
    monkeypatch.setattr("fleetgrad.learning.modes.FleetStep.max_coefficient_lag", np.inf)
    errors = {}
    for step_count in (2, 0):
        fleet = Fleet(corrective_steps=step_count, max_drift_divergence=10)
        fleet.train_policy(6, lag=12)
        errors[step_count] = 1 - min(fleet.evaluate_gain(version) for version in list(fleet.versions)[3:])
    assert errors[2] < errors[0] / 2
    monkeypatch.undo()
    fleet = Fleet(corrective_steps=2, max_drift_divergence=10)
    fleet.train_policy(6, lag=12)
    assert 1 - min(map(fleet.evaluate_gain, list(fleet.versions)[3:])) < errors[0] / 2


@pytest.mark.parametrize(("slope", "expected"), [(0, 0), (1, 0.125)])
def test_corrective_steps_stop_halfway_to_the_predicted_optimum(slope, expected):
    assert take_corrective_steps(slope, lambda distance: -4 * distance, 0.05, 60) == pytest.approx(expected)


def test_simulator_cannot_lengthen_a_step():
    assert take_corrective_steps(1, lambda distance: 100.0, 0.5, 3) == 1.5


@pytest.mark.parametrize(
    "data",
    [
        struct.pack("<BIf8s", 2, 700, 14, b"12345678"),
        struct.pack("<BIffff8s", 3, 700, 14, 1, 0, 0, b"12345678"),
    ],
)
def test_optimizer_state_of_an_earlier_release_keeps_its_step_index(data):
    assert decode_optimizer_state(data, 900) == OptimizerState(700, 900, 900, 900)


def test_fleet_learns_although_the_simulator_visits_few_states():
    fleet = Fleet(TrackingTask(simulator_spread=0.02))
    fleet.train_policy(30)
    assert fleet.evaluate_gain() > 0.9


def test_rare_non_finite_simulator_member_pauses_no_round():
    class RarelyFaultyTask(TrackingTask):
        def start_episodes(self, population, member_indexes, episode_seeds):
            self.simulator_spread = np.where(member_indexes % 50 == 0, np.nan, 1).astype(np.float32)[:, None]
            return super().start_episodes(population, member_indexes, episode_seeds)

    fleet = Fleet(RarelyFaultyTask())
    fleet.train_policy(12)
    assert fleet.context.parent_version == 12
    assert fleet.evaluate_gain() > 0.9


def test_encoded_zero_gradients_leave_the_policy_unchanged():
    fleet = Fleet()
    fleet.train_policy(4)
    batch, spec = fleet.collect_batch(lag=3), fleet.basis.spec
    batch.gradients[:] = decode_gradients(spec, [encode_gradient(spec, np.zeros(spec.block_size), fleet.rng)])
    result = fleet.learner.compute_step(fleet.context, batch)
    assert batch.gradients.any() and result.accepted.all()
    assert not result.delta.any()


def test_rare_reward_is_learned():
    fleet = Fleet(SparseTask(1))
    fleet.train_policy(15)
    assert fleet.evaluate_return() > 3.9


def test_rounding_is_unbiased_and_shorter_in_the_metric_than_independent_rounding():
    rng = np.random.default_rng(0)
    factors, values = rng.standard_normal((3, 40), np.float32), rng.normal(size=40)
    metric = Metric(factors.T @ factors, 0.01)
    errors = np.array([metric.round_step(values, rng) for _ in range(400)]) - values
    independent_errors = np.floor(values + rng.random(errors.shape)) - values
    assert (np.abs(errors.mean(axis=0)) < 4 * errors.std(axis=0) / 20 + 0.01).all()
    assert np.linalg.norm(errors @ factors.T) < np.linalg.norm(independent_errors @ factors.T) / 2


def test_strong_signal_from_many_episodes_is_not_refused():
    fleet = Fleet()
    fleet.config = LearningConfig(episodes_per_gradient=1024)
    fleet.restart_learner()
    assert fleet.train_policy(1).accepted.all()


def test_loss_on_the_simulator_adds_a_displacement_that_honest_rows_oppose():
    fleet = Fleet(max_increment_divergence=0.02)
    fleet.train_policy(1, attack=np.negative, adversary_count=40)
    reference = Reference(fleet.config, Simulator(fleet.config, fleet.basis, fleet.task), fleet.context, 0)
    assert len(reference.displacements) == 2  # since version 0: in all states, and in the regressed episodes
    honest_mean = reference.metric.whiten_gradients(fleet.collect_batch().gradients.mean(axis=0))
    assert reference.displacements[-1] @ honest_mean < 0
