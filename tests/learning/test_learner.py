import struct
from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.errors import InputError
from fleetgrad.learning.corrective import shrink_difference, take_corrective_steps
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.history import AgentHistory
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.metric import Metric
from fleetgrad.learning.paired_rollouts import PairedRollouts
from fleetgrad.learning.schedule import Schedule, decode_optimizer_state
from fleetgrad.learning.staleness import compute_knot_weights, compute_relevance_weights
from fleetgrad.learning.watchdog import ExclusionWatchdog
from fleetgrad.policy.network import select_actions
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient
from tests.learning.harness import Fleet, SparseTask, TrackingTask


def reverse_mean(gradients):
    return -6 * gradients[8:].mean(axis=0)


def spy_on_method(monkeypatch, owner, name):
    """Return a list that receives the arguments of each call."""
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(arguments) or method(*arguments))
    return calls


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


def test_default_step_size_is_stable_at_a_long_lag_and_a_high_curvature():
    fleet = Fleet()
    gains = []
    for _ in range(6):
        result = fleet.train_policy(10, lag=12)
        gains.append(fleet.evaluate_gain())
    assert min(gains) > 0.7
    assert gains[-1] > 0.95
    assert 0.4 < result.diagnostics["curvature"] < 1.4


def test_control_variate_limits_the_overshoot_before_feedback_arrives():
    errors = {}
    for staleness in ("control_variate", "none"):
        fleet = Fleet(staleness=staleness)
        fleet.train_policy(12, lag=12)
        errors[staleness] = 1 - fleet.evaluate_gain()
    assert errors["control_variate"] < errors["none"] / 2


def test_agreement_raises_the_step_size_and_reversal_lowers_it():
    config, schedule = LearningConfig(), Schedule(step_index=10, multiplier=2)
    neutral, agreeing, reversing = (
        schedule.advance_step(config, cosine, 0).get_step_size(config, 0) for cosine in (None, 0.8, -0.8)
    )
    assert neutral == pytest.approx(12 / (1 + 1 / 35))
    assert agreeing > 2 * neutral > 5 * reversing


def test_optimizer_state_of_format_2_keeps_its_schedule():
    state = struct.pack("<BIf8s", 2, 700, 14.0, b"12345678")
    assert decode_optimizer_state(state) == (Schedule(700, 14.0, 1.0, 0.0), b"12345678")


def test_step_past_the_optimum_is_shortened(monkeypatch):
    limits = dict.fromkeys(("max_increment_divergence", "max_step_divergence", "max_drift_divergence"), 3)
    checked, unchecked = (Fleet(corrective_steps=0, **limits) for _ in range(2))
    checked.train_policy(1)
    monkeypatch.setattr(PairedRollouts, "measure_concavity", lambda *_: 0.0)
    unchecked.train_policy(1)
    assert checked.evaluate_gain() > 0.6 > 0.5 > unchecked.evaluate_gain()


def test_strong_signal_does_not_trigger_the_metric_repair():
    fleet = Fleet()
    batch = fleet.collect_batch()
    batch.gradients[:] += 10 * batch.gradients.mean(axis=0)
    batch.gradients[:8] *= -1
    result = fleet.learner.compute_step(fleet.context, batch)
    assert result.diagnostics["metric_repaired"] == 0
    fleet.commit_step(result)
    assert fleet.evaluate_gain() > 0.3


@pytest.mark.parametrize(("sparse_reward", "is_moved"), [(1, True), (-1, False)])
def test_zero_gradients_follow_only_the_simulators_rare_successes(sparse_reward, is_moved):
    fleet = Fleet(SparseTask(sparse_reward))
    batch = fleet.collect_batch()
    fleet.commit_step(
        fleet.learner.compute_step(fleet.context, replace(batch, gradients=0 * batch.gradients))
    )
    parameters = fleet.basis.reconstruct(fleet.versions[1])
    action = select_actions(fleet.basis.spec, parameters, np.zeros((1, 3), np.float32)).item()
    assert action > 0.05 if is_moved else abs(action) < 1e-6


def test_encoded_zero_gradients_get_no_staleness_correction():
    fleet, results = Fleet(), []
    fleet.train_policy(4)
    batch, spec = fleet.collect_batch(lag=3), fleet.basis.spec
    encoded = encode_gradient(spec, np.zeros(spec.block_size), fleet.rng)
    for zero_row in (0, decode_gradients(spec, [encoded])):
        batch.gradients[:24] = zero_row
        results.append(fleet.learner.compute_step(fleet.context, batch))
    assert batch.gradients[:24].any()
    assert results[1].diagnostics == pytest.approx(results[0].diagnostics, rel=1e-3)
    np.testing.assert_array_equal(results[1].accepted, results[0].accepted)


def test_mostly_zero_gradients_take_no_corrective_steps(monkeypatch):
    fleet = Fleet()
    batch = fleet.collect_batch()
    batch.gradients[:] += 10 * batch.gradients.mean(axis=0)
    batch.gradients[:21] = 0
    calls = spy_on_method(monkeypatch, PairedRollouts, "compute_gradients")
    assert fleet.learner.compute_step(fleet.context, batch).diagnostics["corrective_steps"] == 0
    assert calls == []


def test_corrective_steps_gain_in_the_first_round():
    fleets = [Fleet(corrective_steps=count, max_increment_divergence=0.03) for count in (0, 2)]
    for fleet in fleets:
        fleet.train_policy(1)
    assert fleets[1].evaluate_gain() > fleets[0].evaluate_gain() + 0.2


def test_narrow_simulator_is_detected_and_repaired():
    fleet = Fleet(TrackingTask(simulator_spread=0.02))
    assert fleet.train_policy(30).diagnostics["metric_repaired"] == 1
    assert fleet.evaluate_gain() > 0.9
    assert Fleet().train_policy(3).diagnostics["metric_repaired"] == 0


def test_non_finite_simulator_pauses_with_a_reason():
    fleet = Fleet(TrackingTask(simulator_spread=np.nan))
    result = fleet.learner.compute_step(fleet.context, fleet.collect_batch())
    assert "non-finite observation" in result.pause_reason
    assert not result.delta.any()


def test_history_follows_a_rotation_during_a_simulator_fault(monkeypatch):
    fleet = Fleet()
    fleet.train_policy(3, rotation_rounds=3)
    calls = spy_on_method(monkeypatch, AgentHistory, "change_block")
    for spread in (np.nan, 1):
        fleet.task.simulator_spread = spread
        fleet.learner.prepare_step(fleet.context)
    assert len(calls) == 1


def test_rotation_refits_the_history_once(monkeypatch):
    fleet = Fleet()
    fleet.train_policy(4, rotation_rounds=4)
    calls = spy_on_method(monkeypatch, AgentHistory, "update_tests")
    fleet.learner.prepare_step(fleet.context)
    assert len(calls) == 1


def test_only_a_version_from_another_source_resets_the_watchdog(monkeypatch):
    fleet = Fleet()
    fleet.train_policy(1)
    calls = spy_on_method(monkeypatch, ExclusionWatchdog, "reset_baseline")
    fleet.train_policy(3, rotation_rounds=2)
    assert calls == []
    fleet.versions[5] = fleet.versions[0]
    fleet.learner.prepare_step(StepContext(5, 0, fleet, b""))
    assert len(calls) == 1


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
    with pytest.raises(InputError, match=f"block_count=1 gives blocks of {basis.spec.parameter_count}"):
        create_learner(LearningConfig(), basis, TrackingTask(), 0)


def test_interpolation_is_exact_for_linear_values_and_reads_few_lags():
    knots, weights = compute_knot_weights(np.arange(22))
    np.testing.assert_allclose(weights @ knots, np.arange(22), rtol=1e-6)
    assert knots == [0, 1, 2, 4, 8, 16, 21]


def test_freshness_earns_no_more_weight_than_the_median():
    weights = compute_relevance_weights(np.array([0, 0.5, 0.5, 0.5, 5]))
    assert weights[:4].tolist() == [1, 1, 1, 1]
    assert weights[4] < 0.02


def test_difference_keeps_the_opposing_slope_and_only_the_agreed_remainder():
    shift = np.array([1.0, 0, 0])
    np.testing.assert_allclose(shrink_difference(np.array([[-2, 1, 0], [-4, 0, 1.0]]), shift), [-3, 0, 0])
    np.testing.assert_allclose(shrink_difference(np.array([[2, 1, 0], [4, 1, 0.0]]), shift), [0, 1, 0])


@pytest.mark.parametrize("aggregate", [(0, 0), (1, 1)])
def test_corrective_steps_converge_to_the_fleets_optimum_not_the_simulators(aggregate):
    curvatures, noise = np.array([1, 4]), np.array([[0.1], [-0.1]])
    values, _ = take_corrective_steps(
        np.array(aggregate, np.float32),
        Metric(np.eye(2, dtype=np.float32), 1e-6),
        lambda values: 100 - curvatures * values + noise,
        rate=0.2,
        max_increment_divergence=1,
        max_step_count=60,
    )
    np.testing.assert_allclose(values, aggregate / curvatures, atol=1e-3)


def test_corrective_steps_stop_when_the_difference_is_noise():
    rng = np.random.default_rng(0)
    _, step_count = take_corrective_steps(
        np.ones(50, np.float32),
        Metric(np.eye(50, dtype=np.float32), 0.1),
        lambda values: (3 if values.any() else 1) * rng.standard_normal((2, 50)),
        rate=0.1,
        max_increment_divergence=1,
        max_step_count=5,
    )
    assert step_count == 0
