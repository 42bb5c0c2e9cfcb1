import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from fleetgrad.bench.aggregate import run_aggregate_benchmark
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.concentration import clip_rows
from fleetgrad.learning.defence import filter_gradients
from fleetgrad.learning.rows import ScaledRows

WIDTH = 100
DIRECTION = np.eye(WIDTH, dtype=np.float32)[0]


def wrap_rows(rows):
    return ScaledRows.from_scales(np.asarray(rows, np.float32), np.ones(len(rows)))


def find_refused(rows):
    return filter_gradients(rows, 60, LearningConfig(), np.random.default_rng(1), WIDTH**0.5).scales == 0


def compute_clipping_scales(*arguments, **keywords):
    clipping = clip_rows(*arguments, **keywords)
    return clipping.scales * clipping.weights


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


def test_few_informative_rows_among_zero_rows_are_accepted(rows):
    rows[:50] += 8 * DIRECTION
    rows[50:] = 0
    assert not find_refused(rows).any()


def test_group_that_differs_by_less_than_a_strong_signal_is_accepted(rows):
    rows[:50] += 8 * DIRECTION
    assert not find_refused(rows + 12 * np.roll(DIRECTION, 1)).any()


def test_reversed_strong_signal_is_refused(rows):
    rows += 12 * DIRECTION
    rows[:50] *= -1
    assert find_refused(rows).tolist() == [True] * 50 + [False] * 200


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
    assert 1 <= result["worst_error"] <= result["worst_caf_error"]
