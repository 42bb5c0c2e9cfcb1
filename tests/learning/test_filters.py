import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from fleetgrad.bench.aggregate import run_aggregate_benchmark
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.concentration import compute_clipping_scales
from fleetgrad.learning.defence import filter_gradients
from fleetgrad.learning.history import AgentHistory, compute_residuals
from fleetgrad.learning.rows import ScaledRows

WIDTH = 100
DIRECTION = np.eye(WIDTH, dtype=np.float32)[0]


def wrap_rows(rows):
    return ScaledRows.from_scales(np.asarray(rows, np.float32), np.ones(len(rows)))


def find_refused(rows):
    kept = filter_gradients(rows, 60, LearningConfig(), np.random.default_rng(1), WIDTH**0.5)
    return ~np.isin(np.arange(len(rows)), kept.indexes)


@pytest.fixture
def rows():
    return np.random.default_rng(0).standard_normal((250, WIDTH), np.float32)


def test_rows_are_clipped_to_the_median_or_refused_by_norm():
    norms = np.array([0, 0.1, 1, 1, 2, 2, 2, 2, 3, 6, 30])
    scales = compute_clipping_scales(norms, 2, expected_norm=2, false_rejection_probability=0.04)
    # The limit is 3 / sqrt(0.04) = 15. Norm 6 is twice the 1.5 medians that keep their full weight.
    np.testing.assert_allclose(scales, [1, 0, 1, 1, 1, 1, 1, 1, 2 / 3, 1 / 12, 0])


def test_row_that_clipping_would_shrink_to_the_center_is_refused():
    scales = compute_clipping_scales(np.array([1, 1, 1, 1, 2.9, 3.1]), 2, 1, false_rejection_probability=0.02)
    assert (scales > 0).tolist() == [True] * 5 + [False]


def test_informative_rows_are_kept_when_most_rows_are_zero():
    assert compute_clipping_scales(np.array([0, 0, 1e-12, 0, 3.0]), 1, 4, 0.02).tolist() == [1] * 5


def test_honest_rows_and_isolated_outliers_are_accepted(rows):
    rows[:8] += 8 * DIRECTION
    assert not find_refused(rows).any()


@pytest.mark.parametrize("noise_scale", [0, 1])
def test_distant_group_is_refused_without_honest_rows(rows, noise_scale):
    rows[:50] = noise_scale * rows[:50] + 8 * DIRECTION
    refused = find_refused(rows)
    assert refused[:50].all()
    assert refused[50:].sum() <= 2


@pytest.mark.parametrize("norm_ratio", [1.8, 3, 5])
def test_overlong_aligned_rows_are_refused_instead_of_shrunk_to_the_center(rows, norm_ratio):
    rows[:50] = 0.3 * rows[:50] + norm_ratio
    rows[50:75] *= 2  # honest rows that are as long, in unrelated directions
    refused = find_refused(rows)
    assert refused[:50].all()
    assert refused[50:].sum() <= 2


def test_identical_rows_at_the_center_do_not_get_honest_rows_refused(rows):
    rows[:60] = 0
    assert find_refused(rows)[60:].sum() <= 2


@settings(derandomize=True, deadline=None, max_examples=200)
@given(arrays(np.float32, (7, 3), elements=st.floats(-8, 8, width=16)), st.integers(0, 3), st.floats(0, 8))
def test_aggregate_never_opposes_any_possible_honest_mean(values, drop_count, offset):
    values += np.float32(offset)
    aggregate = compute_pessimistic_mean(wrap_rows(values), drop_count)
    for honest in itertools.combinations(values, 7 - drop_count):
        assert aggregate @ np.mean(honest, axis=0) >= aggregate @ aggregate * (1 - 1e-5) - 1e-4


def test_aggregate_is_zero_if_the_dropped_rows_could_explain_the_mean():
    values = [[1, 0], [-1, 0], [0, 1], [0, -1], [9, 9]]
    assert np.linalg.norm(compute_pessimistic_mean(wrap_rows(values), 1)) < 0.02


def test_aggregate_keeps_a_signal_that_every_row_shares(rows):
    aggregate = compute_pessimistic_mean(wrap_rows(rows + 5 * DIRECTION), 60)
    assert 4 < aggregate @ DIRECTION < 5.2


def test_benchmark_error_is_at_most_cafs():
    result = run_aggregate_benchmark(row_count=200, width=256, thread_count=1)
    assert 1 <= result["comparison_worst_error"] <= result["comparison_worst_caf_error"]


class TestHistory:
    """600 agents submit in windows of four rounds. The first 120 are the subject of each test."""

    def run_windows(self, history, window_count, alter_rows):
        rng, weights = np.random.default_rng(window_count), np.ones(600)
        for _ in range(window_count):
            for agents in rng.permutation(600).reshape(4, -1):
                values = alter_rows(rng.standard_normal((150, WIDTH), np.float32), agents)
                residuals = compute_residuals(wrap_rows(values), agents, np.ones(150, np.float32))
                history.update_tests(rng)
                weights[agents] = history.compute_weights(residuals)
                history.record_round(residuals)
        return weights

    def test_shift_that_one_round_cannot_show_loses_its_weight(self, rows):
        rows[:50] += 2 * DIRECTION
        assert not find_refused(rows).any()
        weights = self.run_windows(
            AgentHistory(WIDTH), 10, lambda x, agents: x + np.outer(agents < 120, 2 * DIRECTION)
        )
        assert weights[:120].mean() < 0.1
        assert weights[120:].mean() > 0.97

    def test_honest_minority_with_a_persistent_offset_keeps_its_weight(self):
        weights = self.run_windows(
            AgentHistory(WIDTH), 10, lambda x, agents: x + np.outer(agents < 50, 2 * DIRECTION)
        )
        assert weights.min() == 1

    def test_small_group_with_a_large_offset_is_limited_but_not_excluded(self):
        weights = self.run_windows(
            AgentHistory(WIDTH), 14, lambda x, agents: x + np.outer(agents < 72, 7 * DIRECTION)
        )
        assert 0.3 < weights[:72].mean() < 0.9
        assert weights[72:].min() == 1

    def test_repeated_gradient_loses_its_weight(self, rows):
        weights = self.run_windows(
            AgentHistory(WIDTH), 8, lambda x, agents: np.where(agents[:, None] < 120, rows[agents % 120], x)
        )
        assert weights[:120].max() < 0.2
        assert weights[120:].min() == 1

    def test_coalition_stays_known_after_a_rotation(self):
        history, reversal = AgentHistory(WIDTH), np.eye(WIDTH, dtype=np.float32)[::-1]
        self.run_windows(history, 10, lambda x, agents: x + np.outer(agents < 120, 2 * DIRECTION))
        history.change_block(reversal)
        weights = self.run_windows(history, 1, lambda x, agents: x + np.outer(agents < 120, 2 * reversal[0]))
        assert weights[:120].mean() < 0.1
