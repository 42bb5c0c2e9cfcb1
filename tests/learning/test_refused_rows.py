"""learning-2 (0.8.0): a gradient that the filter refuses influences nothing."""

import numpy as np
import pytest

from fleetgrad.learning.interface import GradientBatch
from tests.learning.harness import Fleet, GroupedTask, TrackingTask


def append_oversized_rows(batch, row_count, rng):
    gradients = 1000 * rng.standard_normal((row_count, batch.gradients.shape[1]), np.float32)
    return GradientBatch(
        np.vstack([batch.gradients, gradients]),
        np.append(batch.base_versions, np.zeros(row_count, int)),
        np.arange(len(batch.gradients) + row_count),
        batch.adversary_bound,
    )


@pytest.mark.parametrize("task", [TrackingTask(), GroupedTask(), GroupedTask(gains=(-0.7, -0.3))])
def test_step_equals_that_of_the_accepted_rows_alone(task):
    fleet = Fleet(task)
    for row_count in (1, 10, 4, 10, 10):
        batch = fleet.collect_batch()
        expected = fleet.learner.compute_step(fleet.context, batch)
        result = fleet.learner.compute_step(fleet.context, append_oversized_rows(batch, row_count, fleet.rng))
        assert result.accepted.tolist() == [*expected.accepted, *[False] * row_count]
        np.testing.assert_array_equal(result.delta, expected.delta)
        assert (result.optimizer_state, result.diagnostics) == (
            expected.optimizer_state,
            expected.diagnostics,
        )
        fleet.commit_step(result)


def test_round_without_an_accepted_row_changes_nothing():
    fleet = Fleet(GroupedTask())
    fleet.train_policy(2)
    batch = append_oversized_rows(fleet.collect_batch().select_rows(np.zeros(40, bool)), 40, fleet.rng)
    result = fleet.learner.compute_step(fleet.context, batch)
    assert not result.accepted.any() and not result.delta.any()
    assert result.optimizer_state == fleet.context.optimizer_state
