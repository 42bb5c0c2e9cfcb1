"""A majority of the fleet overrules the simulator, and a minority does not."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from fleetgrad.learning.defence.concentration import NormFilter
from fleetgrad.learning.defence.device_history import DeviceHistory
from fleetgrad.learning.defence.guard import compute_harm_weights
from fleetgrad.learning.defence.majority import (
    MajorityState,
    compute_dissents,
    is_simulator_supported,
    predict_medians,
    update_correction,
    update_rollback_support,
)
from fleetgrad.learning.defence.monitor import check_version
from fleetgrad.learning.optimizer.state import OptimizerState
from tests.learning.harness import Fleet, GroupedTask, TrackingTask
from tests.learning.test_trusted_steps import oppose_rare_group


def apply_vote(correction, projections, medians, deviations, adversary_share=0.2):
    """Every device has its first row."""
    dissents = compute_dissents(correction, projections, medians)
    devices = DeviceHistory().get_averages(np.arange(len(dissents)))._replace(dissents=dissents)
    is_supported = is_simulator_supported(projections, np.ones(len(dissents)), medians)
    return update_correction(correction, dissents, devices, deviations, adversary_share, is_supported)


@pytest.mark.slow
def test_honest_fleet_overrules_a_simulator_with_the_opposite_optimum():
    fleet = Fleet(GroupedTask(gains=(-0.5, -0.5)))
    results = [fleet.train_policy(1, rotation_rounds=10) for _ in range(30)]
    assert all(result.rollback_version is None for result in results)
    assert results[5].diagnostics["simulator_correction"] > 0.5
    assert fleet.evaluate_gain() > 0.8


@pytest.mark.slow
def test_overruled_simulator_keeps_four_fifths_of_the_gain_under_attack():
    fleet = Fleet(GroupedTask(gains=(-0.5, -0.5)))
    fleet.train_policy(40, attack=partial(oppose_rare_group, fleet), rotation_rounds=10)
    assert fleet.evaluate_gain() > 0.8


@pytest.mark.parametrize("shift", [0.1, 0.3, 1])
@pytest.mark.parametrize(("shifted_count", "is_overruled"), [(50, False), (200, True)])
def test_only_a_majority_raises_the_correction(shift, shifted_count, is_overruled):
    rng, correction = np.random.default_rng(0), 0.0
    for _ in range(100):
        projections = rng.normal(0, 0.1, (250, 2))
        projections[:shifted_count] = shift
        correction = apply_vote(correction, projections, np.zeros(3), np.full(2, 0.1))
    assert correction == pytest.approx(float(is_overruled), abs=0.05)


@pytest.mark.parametrize("shift", [0.1, 0.3, 1])
def test_a_fifth_cannot_sustain_a_correction(shift):
    rng, correction = np.random.default_rng(0), 1.0
    for _ in range(400):
        projections = rng.normal(0, 0.1, (1000, 2))
        projections[:200] = shift
        correction = apply_vote(correction, projections, np.zeros(3), np.full(2, 0.1))
    assert correction < 0.05


@pytest.mark.parametrize(("supporting_count", "is_overruled"), [(30, False), (90, True)])
def test_indifferent_fleet_overrules_only_a_step_that_most_members_support(supporting_count, is_overruled):
    assert run_vote(supporting_count, fleet_support=0, round_count=20) == float(is_overruled)


@pytest.mark.parametrize(("correction", "expected"), [(0, 0), (0.6, 1)])
def test_fleet_with_less_support_than_the_members_sustains_a_correction_but_starts_none(correction, expected):
    assert run_vote(90, fleet_support=0.1, round_count=20, correction=correction) == expected


@pytest.mark.parametrize("adversary_share", [0.2, 0.3, 0.37, 0.45])
@pytest.mark.parametrize("row_count", [40, 1000])
@pytest.mark.parametrize("shift", [0.1, 0.3, 1])
def test_no_share_within_the_bound_overrules_a_right_simulator(adversary_share, row_count, shift):
    """attack-7: in a pilot, in an outage or after a rollback, a fifth has more than a fifth of the rows."""
    rng, corrections = np.random.default_rng(0), [0.0]
    for _ in range(300):
        projections = rng.normal([0.1, -0.01], 0.12, (row_count, 2))  # the fleet is in one season
        projections[: round(adversary_share * row_count)] = shift
        deviations = np.full(2, 0.12)
        corrections.append(apply_vote(corrections[-1], projections, np.zeros(3), deviations, adversary_share))
    assert max(corrections) < 0.5 and np.mean(corrections) < 0.1


@pytest.mark.parametrize("adversary_share", [0.25, 0.37, 0.45])
def test_no_share_within_the_bound_confirms_a_rollback_of_an_indifferent_fleet(adversary_share):
    projections = np.resize([-1.0, 1.0], 1000)
    projections[: round(adversary_share * 1000)] = -1
    assert not MajorityState(0, update_rollback_support(0, projections, adversary_share)).confirms_rollback
    assert MajorityState(
        0, update_rollback_support(0, -np.abs(projections), adversary_share)
    ).confirms_rollback


def run_vote(supporting_count, fleet_support, round_count, correction=0.0):
    rng = np.random.default_rng(0)
    for _ in range(round_count):
        member_projections = rng.normal(0, 0.1, (100, 2))
        member_projections[:supporting_count, 1] -= 0.4
        medians = predict_medians(member_projections, np.zeros(2), own_projection=0.02, signal_ratio=2)
        deviations = member_projections.std(axis=0)
        projections = rng.normal([0, -fleet_support], 0.1, (250, 2))
        correction = apply_vote(correction, projections, medians, deviations)
    return correction


@pytest.mark.slow
@pytest.mark.parametrize("task", [TrackingTask(), GroupedTask()])
def test_random_weights_are_rolled_back(task):
    fleet = Fleet(task)
    fleet.train_policy(20)
    assert fleet.train_with_random_weights().pause_reason.startswith("simulator_fall")
    assert fleet.evaluate_gain() > 0.75


@pytest.mark.slow
def test_job_without_the_margin_does_not_roll_back_honest_training():
    fleet = Fleet(TrackingTask(simulator_gain=0.1), requires_margin=False)
    assert all(fleet.train_policy(1).rollback_version is None for _ in range(40))


@pytest.mark.parametrize(("failing_rows", "is_trusted"), [([0], False), ([2], True), ([0, 1, 2], True)])
def test_episode_that_fails_only_under_the_new_version_counts_against_it(failing_rows, is_trusted):
    returns = np.random.default_rng(0).normal([[-9], [-10], [-10]], 1, (3, 256))
    returns[failing_rows, :30] = np.nan
    check = check_version(OptimizerState(9, 0, 5, 5), 9, returns)
    assert (check.state.trusted_version == 9) == is_trusted != check.has_new_failures


@pytest.mark.parametrize(("long_count", "norm", "expected"), [(20, 5, 2), (80, 5, 10), (80, 1000, 20)])
def test_only_a_majority_raises_the_norm_bound_up_to_its_maximum(long_count, norm, expected):
    norms = np.where(np.arange(100) < long_count, norm, 1.0)
    assert NormFilter(2, 1, 1, max_honest_norm=20).compute_bound(norms) == expected


def test_guard_selects_only_losses_far_beyond_the_typical_loss():
    losses = np.append(np.linspace(4, 6, 90), np.full(10, 40))
    np.testing.assert_array_equal(compute_harm_weights(-1 - losses, np.full(100, -1.0)), losses > 6)


def test_state_keeps_the_format_of_release_0_7_until_the_log_format_is_upgraded():
    fleet = Fleet(GroupedTask())
    context = replace(fleet.context, is_state_extensible=False)
    assert fleet.learner.compute_step(context, fleet.collect_batch()).optimizer_state[0] == 5
