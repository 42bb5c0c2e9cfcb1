"""The aggregate on synthetic rows, and the inequalities of the theorem in docs/algorithm.md."""

import numpy as np
import pytest

from fleetgrad.arrays import compute_row_norms
from fleetgrad.bench.aggregate import run_aggregate_benchmark
from fleetgrad.learning.defence.aggregate import MAX_SAMPLE_COUNT, WeightingBasis, aggregate_rows
from fleetgrad.learning.defence.concentration import compute_norm_bound
from fleetgrad.learning.defence.covariance import RIDGE, Covariance
from fleetgrad.learning.defence.coverage import compute_separability
from fleetgrad.learning.defence.drift import compute_drift_weights
from fleetgrad.learning.defence.influence import (
    FULL_SCALE_GAIN,
    HALF_GAIN_SHARE,
    MAX_DIRECTION_NORM,
    MAX_GAIN,
    MIN_GAIN,
    FleetGain,
)
from fleetgrad.learning.optimizer.member_selection import score_members, select_members
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.trusted_step import TrustedStep
from fleetgrad.simulation.attacks.optimal_rows import optimize_rows

WIDTH = 100
AXES = np.eye(WIDTH, dtype=np.float32)
DEVIATIONS = np.float32(0.3 / np.arange(1, WIDTH + 1) ** 0.5)
ATTACKS = {
    "none": lambda own, honest: own,
    "negated": lambda own, honest: -own,
    "identical": lambda own, honest: -10 * honest.mean(axis=0),
    "small_shift": lambda own, honest: own - 0.1 * AXES[50],
    "two_groups": lambda own, honest: AXES[40 + np.arange(len(own)) % 2] - AXES[50],
    "opposite_groups": lambda own, honest: AXES[50] * (-1.0) ** np.arange(len(own))[:, None],
}


def draw_rows(row_count, seed=0, signal=0.1):
    return (
        np.random.default_rng(seed).standard_normal((row_count, WIDTH), np.float32) * DEVIATIONS
        + signal * AXES[50]
    )


def clip_rows(rows):
    return rows / np.maximum(compute_row_norms(rows), 1)[:, None]


def run_defence(rows, displacements=AXES[:0], simulator_rows=0 * AXES[:1]):
    evidence = WeightingBasis(displacements, simulator_rows)
    return aggregate_rows(clip_rows(rows), np.ones(len(rows), np.float32), evidence, np.random.default_rng(0))


def compute_shrinkage(rows, coalition_weights):
    deviations = (rows - np.average(rows, axis=0, weights=coalition_weights)) * coalition_weights[:, None]
    return RIDGE * np.linalg.inv(deviations.T @ deviations / len(rows) + RIDGE * AXES)


@pytest.mark.parametrize("row_count", [60, 250, 5 * MAX_SAMPLE_COUNT])
def test_separated_fifth_loses_its_weight_and_the_step_keeps_the_signal(row_count):
    rows, count = draw_rows(row_count), row_count // 5
    expected = run_defence(rows[count:]).direction[50]
    rows[:count] -= 0.8 * AXES[50]
    aggregate = run_defence(rows)
    assert aggregate.weights[:count].max() < 0.2
    assert aggregate.weights[count:].min() == 1
    assert aggregate.direction[50] > 0.5 * expected > 0


@pytest.mark.parametrize("minority_count", [5, 25, 50])
def test_unopposed_minority_that_the_simulator_lacks_moves_the_policy(minority_count):
    rows = draw_rows(250)
    rows[:minority_count] += 0.8 * AXES[60]
    unweighted = aggregate_rows(clip_rows(rows), np.ones(250, np.float32), None, np.random.default_rng(0))
    aggregate = run_defence(rows)
    assert aggregate.direction[60] > 0.5 * unweighted.direction[60] > 0
    assert aggregate.weights[minority_count:].min() == 1


@pytest.mark.parametrize("colluder_count", [16, 33, 50])
def test_separated_group_weighs_less_than_a_rare_building_type(colluder_count):
    rows = draw_rows(250)
    rows[:colluder_count] += 0.8 * AXES[60]
    assert run_defence(rows).weights[:colluder_count].sum() < 0.02 * len(rows)


def test_separated_fifth_keeps_its_weight_if_the_simulator_has_it_too():
    rows, simulator_rows = draw_rows(250), draw_rows(30, seed=1)
    rows[:50] += 0.8 * AXES[60]
    assert run_defence(rows, simulator_rows=simulator_rows).weights[:50].max() < 0.5
    simulator_rows[:7] += 0.8 * AXES[60]
    assert run_defence(rows, simulator_rows=simulator_rows).weights.min() == 1


def test_rows_that_oppose_a_displacement_outweigh_twice_as_many_that_continue_it():
    rows = draw_rows(250, signal=0)
    rows[:24] += 0.15 * AXES[60]
    rows[24:36] -= 0.15 * AXES[60]
    assert run_defence(rows).direction[60] > 0 > run_defence(rows, AXES[60:61]).direction[60]


def test_drift_weight_is_one_up_to_the_median_and_then_falls():
    weights = compute_drift_weights(np.linspace(-1, 1, 101)[:, None] ** 3, np.zeros((4, 1)))
    assert weights[:51].min() == 1
    assert (np.diff(weights) <= 0).all()
    assert weights[-1] < 0.1


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.parametrize("signal", [0, 0.1, 0.7])
def test_error_and_ascent_meet_the_theorem(attack, signal):
    row_count, count = 250, 50
    population_mean = clip_rows(draw_rows(50_000, 99, signal)).mean(axis=0)
    sampling_bound = (1 + (2 * np.log(100)) ** 0.5) / (row_count - count) ** 0.5
    for seed in range(5):
        rows = draw_rows(row_count, seed, signal)
        rows[:count] = ATTACKS[attack](rows[:count], rows[count:])
        aggregate, rows = run_defence(rows, AXES[[0, 50, 70][: seed % 4]]), clip_rows(rows)
        coalition_weights, honest_mean = aggregate.coalition_weights, rows[count:].mean(axis=0)
        shrinkage = compute_shrinkage(rows, coalition_weights)
        np.testing.assert_allclose(aggregate.direction, shrinkage @ aggregate.mean, atol=1e-5)

        root = np.linalg.cholesky(shrinkage)
        spread = np.sqrt(np.mean((aggregate.drift_weights / aggregate.weights.mean() - 1) ** 2))
        lost_weight = 1 - coalition_weights[count:].mean()
        bound = RIDGE**0.5 * ((count / (row_count - count)) ** 0.5 + spread) + 2 * lost_weight
        assert lost_weight <= 0.35
        assert np.linalg.norm((aggregate.mean - honest_mean) @ root) <= bound
        assert np.linalg.norm(honest_mean - population_mean) <= sampling_bound
        length = np.linalg.norm(population_mean @ root)
        assert aggregate.direction @ population_mean >= length * (length - bound - sampling_bound)


def assert_direction_error_is_bounded(attack, signal, simulator_rows, max_bound):
    for seed in range(4):
        rows = draw_rows(250, seed, signal)
        rows[:50] = ATTACKS[attack](rows[:50], rows[50:])
        aggregate, rows = run_defence(rows, AXES[[0, 50, 70][:seed]], simulator_rows), clip_rows(rows)
        weights, squares = aggregate.weights, aggregate.drift_weights**2
        shrinkage = compute_shrinkage(rows, aggregate.coalition_weights)
        error = aggregate.direction - shrinkage @ np.average(rows[50:], axis=0, weights=weights[50:])
        odds = weights[:50].sum() / weights[50:].sum()
        bound = np.sqrt(RIDGE * 250 * (squares[:50].sum() + odds**2 * squares[50:].sum())) / (
            2 * weights.sum()
        )
        assert np.linalg.norm(error) <= bound < max_bound
        assert np.linalg.norm(error) < 0.07
        center = np.average(rows[50:], axis=0, weights=weights[50:]) / 2
        assert np.linalg.norm(aggregate.direction - center) <= np.hypot(np.linalg.norm(center), bound)


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.parametrize("signal", [0, 0.1, 0.7])
def test_adversaries_add_no_more_to_the_direction_than_the_theorem_allows(attack, signal):
    assert_direction_error_is_bounded(attack, signal, clip_rows(draw_rows(128, 99, signal)), max_bound=0.07)
    # A simulator without variance gives the lowest drift limits, so honest rows keep little weight.
    assert_direction_error_is_bounded(attack, signal, 0 * AXES[:1], max_bound=0.135)


def test_optimal_attack_nearly_attains_the_bound_without_weights():
    rng, honest = np.random.default_rng(0), np.pad(draw_rows(100, signal=0), ((0, 0), (0, 800)))
    honest = np.vstack([honest, -honest]) / np.tile(compute_row_norms(honest), 2)[:, None]
    target = np.eye(900, dtype=np.float32)[-1]
    rows = np.vstack([optimize_rows(honest, target, np.ones(50), RIDGE, rng), honest])
    direction = aggregate_rows(rows, np.ones(250, np.float32), None, rng).direction
    assert 0.98 < direction @ target / (np.sqrt(RIDGE * 50 / 200) / 2) <= 1.0001


TRACE_SHARES = np.float32([0.9, 0.09, 0.01, *[0] * 97])
EXPECTED_GAINS = MIN_GAIN + (MAX_GAIN - MIN_GAIN) * TRACE_SHARES / (TRACE_SHARES + HALF_GAIN_SHARE)


def test_gain_of_the_fleet_rises_with_a_directions_share_of_the_behaviour():
    gains = FleetGain(Metric(np.diag(TRACE_SHARES), 1e-3)).scale_vector(np.ones(WIDTH, np.float32))
    np.testing.assert_allclose(gains, EXPECTED_GAINS, rtol=0.02)


def test_unanimous_fleet_has_a_bounded_direction():
    fleet_gain = FleetGain(Metric(np.diag(TRACE_SHARES), 1e-3))
    norms = [np.linalg.norm(fleet_gain.bound_direction(axis)) for axis in AXES]
    np.testing.assert_allclose(norms, MAX_DIRECTION_NORM * EXPECTED_GAINS, rtol=0.02)


@pytest.mark.parametrize("leading_share", [0, 0.02, 0.5])
def test_fleet_part_is_proportional_to_the_mean_gain_of_the_new_members(leading_share):
    retained_rows, zero_rows = np.tile(AXES[0], (4, 1)), 0 * AXES[:2]
    new_rows = np.float32(leading_share**0.5 * AXES[0] + (1 - leading_share) ** 0.5 * AXES[50:52])
    step = TrustedStep(np.vstack([retained_rows, zero_rows, new_rows]), Metric(np.diag(TRACE_SHARES), 1e-5))
    aggregate = run_defence(draw_rows(10))._replace(direction=0.05 * AXES[1])
    mean_gain = leading_share * EXPECTED_GAINS[0] + (1 - leading_share) * MIN_GAIN
    expected = 0.05 * EXPECTED_GAINS[1] * min(mean_gain / FULL_SCALE_GAIN, 1)
    assert step.propose_step(aggregate, 1, 1).direction[1] == pytest.approx(expected, rel=0.01)


def test_fleet_has_its_full_scale_if_no_member_saw_a_reward():
    assert FleetGain(Metric(np.diag(TRACE_SHARES), 1e-3)).compute_fleet_scale(0 * AXES) == 1


@pytest.mark.parametrize("mean_gain", [0.5, 1.3])
@pytest.mark.parametrize("member_count", [64, 256])
def test_new_and_retained_members_have_equal_weights(mean_gain, member_count):
    leading_share = (mean_gain - MIN_GAIN) / (EXPECTED_GAINS[0] - MIN_GAIN)
    common_row = leading_share**0.5 * AXES[0] + (1 - leading_share) ** 0.5 * AXES[50]
    member_rows = np.float32(common_row + 0.01 * AXES[60:62]).repeat(member_count // 2, axis=0)
    step = TrustedStep(member_rows, Metric(np.diag(TRACE_SHARES), 1e-5))
    aggregate = run_defence(draw_rows(10))._replace(direction=0.05 * AXES[1])
    direction = step.propose_step(aggregate, 1, 1).direction
    assert direction[60] / direction[61] == pytest.approx(1, rel=0.01)
    assert direction[1] == pytest.approx(0.05 * EXPECTED_GAINS[1], rel=0.01)


def draw_two_member_types():
    member_rows = draw_rows(100, 1, signal=0)
    member_rows[::2] += AXES[70]
    member_rows[1::2] -= AXES[70]
    return clip_rows(member_rows)


def test_members_that_the_rows_resemble_have_the_highest_scores(monkeypatch):
    monkeypatch.setattr("fleetgrad.learning.optimizer.member_selection.MAX_RANK_BONUS", 0)
    scores = score_members(clip_rows(draw_rows(250, signal=0) + AXES[70]), draw_two_member_types())
    assert scores[::2].min() > scores[1::2].max()
    selected = select_members(clip_rows(draw_rows(250, signal=0) + AXES[70]), draw_two_member_types())
    assert sorted(selected) == list(range(0, 100, 2))


def test_rows_without_weight_do_not_choose_members():
    rows, weights = draw_rows(250, signal=0) + AXES[70], np.float32(np.arange(250) >= 150)
    rows[:150] -= 2 * AXES[70]
    scores = score_members(clip_rows(rows), draw_two_member_types(), weights)
    assert scores[::2].mean() > scores[1::2].mean()


def test_fifth_of_the_rows_cannot_give_a_member_a_fifth_of_the_votes():
    rows, member_rows = draw_rows(250, signal=0), draw_rows(100, 1, signal=0)
    rows[:50] = member_rows[7] = AXES[90]
    assert 0 < score_members(clip_rows(rows), clip_rows(member_rows))[7] < 0.01


def test_earlier_ranks_outweigh_the_votes_of_one_round():
    selected = select_members(clip_rows(draw_rows(250, signal=0)), clip_rows(draw_rows(200, 1, signal=0)))
    assert len(selected) == 100
    assert np.isin(range(25), selected).mean() > 0.8 > 0.4 > np.isin(range(100, 200), selected).mean() > 0.2


@pytest.mark.parametrize("probability", [0.02, 0.1])
def test_worst_unimodal_distribution_is_refused_at_nearly_the_stated_rate(probability):
    """The Vysochanskij-Petunin inequality is tight for a point mass with a uniform tail."""
    rates, quantiles = [], np.linspace(0, 1, 50_000)
    for tail_share in np.linspace(0.01, 0.5, 50):
        norms = 1 + np.maximum(1 - quantiles / tail_share, 0)
        rates.append(np.mean(norms > compute_norm_bound(np.mean(norms**2), norms, probability)))
    assert 0.95 * probability < max(rates) <= probability + 1e-4


def test_separability_shows_a_shifted_majority_but_not_a_fifth_of_outliers():
    member_rows, rows = draw_rows(100, 1), draw_rows(250)
    assert compute_separability(rows, member_rows) < 0.62
    assert compute_separability(rows + 0.15 * AXES[30], member_rows) > 0.9
    rows[:50] = AXES[30]
    assert compute_separability(rows, member_rows) < 0.7


def test_error_bound_without_weights_is_nearly_attained():
    rows = np.repeat([-AXES[0], AXES[0]], [50, 200], axis=0)
    aggregate = aggregate_rows(rows, np.ones(250, np.float32), None, np.random.default_rng(0))
    error = (1 - aggregate.mean[0]) * (aggregate.direction[0] / aggregate.mean[0]) ** 0.5
    assert 0.98 < error / (RIDGE * 50 / 200) ** 0.5 <= 1


@pytest.mark.parametrize("probability", [0.02, 0.1])
def test_worst_distribution_is_refused_at_nearly_the_stated_rate(probability):
    """Markov's inequality is tight if all of the second moment lies just above the bound."""
    rates = []
    for share in np.linspace(0.005, 0.2, 196):
        gradients = np.float32((np.arange(10_000) < share * 10_000) / share**0.5)[:, None]
        rates.append(np.mean(gradients > compute_norm_bound(1.0, np.empty(0), probability)))
    assert 0.9 * probability < max(rates) <= probability + 1e-4


def test_benchmark_error_is_at_most_cafs():
    result = run_aggregate_benchmark(row_count=500, width=1024, thread_count=1)
    assert result["worst_error"] <= result["worst_caf_error"]


@pytest.mark.parametrize("attack", ["identical", "small_shift"])
def test_steps_on_a_quadratic_meet_the_rate_and_reach_its_optimum(attack):
    """J = -|position|^2 / 2 has smoothness one, so `step_size` may be up to one."""
    position, step_size, squared_norms, squared_errors = -0.4 * AXES[50], 0.5, [], []
    for seed in range(40):
        rows, gradient = draw_rows(250, seed, signal=0) - position, -position
        rows[:50] = ATTACKS[attack](rows[:50], rows[50:])
        aggregate = run_defence(rows)
        shrinkage = compute_shrinkage(clip_rows(rows), aggregate.coalition_weights)
        squared_norms.append(gradient @ shrinkage @ gradient)
        squared_errors.append((aggregate.mean - gradient) @ shrinkage @ (aggregate.mean - gradient))
        position = position + step_size * aggregate.direction
        gain = (gradient @ gradient - position @ position) / 2
        assert gain >= step_size * (squared_norms[-1] - squared_errors[-1]) / 2 - 1e-7
    assert np.mean(squared_norms) <= np.mean(squared_errors) + 0.4**2 / (40 * step_size)
    assert np.linalg.norm(position) < 0.1


@pytest.mark.parametrize("adversary_count", [2, 3])
def test_coalition_of_the_adversary_bound_is_found_among_ten_rows(adversary_count):
    rows = draw_rows(10)
    rows[:adversary_count] = 0.5 * rows[:adversary_count] - 0.8 * AXES[50]
    basis, scales = WeightingBasis(AXES[:0], 0 * AXES[:1], adversary_count), 1 / compute_row_norms(rows)
    weights = aggregate_rows(rows, scales, basis, np.random.default_rng(0)).weights
    assert weights[:adversary_count].max() < 0.5
    assert weights[adversary_count:].min() == 1


def test_loose_adversary_bound_does_not_hide_a_coalition_in_a_large_round():
    rows = draw_rows(200)
    rows[:32] -= np.linspace(0.35, 0.7, 32, dtype=np.float32)[:, None] * AXES[50]
    bases = [WeightingBasis(AXES[:0], 0 * AXES[:1], adversary_bound) for adversary_bound in (40, 64)]
    expected, weights = (
        aggregate_rows(rows, 1 / compute_row_norms(rows), basis, np.random.default_rng(0)).weights
        for basis in bases
    )
    assert expected[:32].mean() < 0.5
    np.testing.assert_array_equal(weights, expected)


def test_weighted_covariance_shrinks_like_that_of_the_weighted_rows():
    rng = np.random.default_rng(0)
    rows, weights, vector = rng.standard_normal((40, 9)), rng.random(40), rng.standard_normal(9)
    deviations = weights[:, None] * (rows - np.average(rows, 0, weights))
    expected = np.linalg.solve(np.eye(9) + deviations.T @ deviations / 40 / 0.3, vector)
    covariance = Covariance(rows - rows.mean(axis=0)).apply_weights(weights)
    np.testing.assert_allclose(covariance.shrink_vector(vector, 0.3), expected)
