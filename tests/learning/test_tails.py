"""Rows that continue a minority's harm lose weight, and no row gains any."""

import numpy as np
import pytest

from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows, compute_unit_scales
from fleetgrad.learning.defence.majority import MajorityState, decode_majority_state, encode_majority_state
from fleetgrad.learning.defence.tails import TailWeights

DISPLACEMENT, HARM = np.eye(2, 160, dtype=np.float32)
HARMED_ROWS, HOSTILE_ROWS = slice(20), slice(20, 52)


def draw_rows(rng, count=160):
    return rng.standard_normal((count, 160), np.float32)


def weigh_rows(rows, rng, member_rows=None):
    member_rows = draw_rows(rng, 256) if member_rows is None else member_rows
    member_rows = member_rows * compute_unit_scales(member_rows)[:, None]
    basis = WeightingBasis(DISPLACEMENT[None], member_rows, len(rows) // 4, member_rows)
    return aggregate_rows(rows, compute_unit_scales(rows), basis, rng).tail_weights


@pytest.mark.parametrize("row_count", [15, 160, 1000])
def test_fleet_without_groups_has_no_conflict(row_count):
    rng = np.random.default_rng(0)
    results = [weigh_rows(draw_rows(rng, row_count), rng) for _ in range(20)]
    assert np.mean([weights.unopposed for weights in results]) > 0.9
    assert np.median([weights.step_fraction for weights in results]) == 1


@pytest.mark.parametrize("hostile_signal", [5, 10, 100])
def test_harmed_eighth_outweighs_a_hostile_fifth(hostile_signal):
    """The adversaries do not project on the displacement."""
    rng = np.random.default_rng(0)
    rows = draw_rows(rng)
    rows[HARMED_ROWS] -= 10 * (HARM + DISPLACEMENT / 2)
    rows[HOSTILE_ROWS] += hostile_signal * HARM
    weights = weigh_rows(rows, rng)
    assert weights.unopposed[HOSTILE_ROWS].sum() < weights.unopposed[HARMED_ROWS].sum() / 2
    assert weights.step_fraction < 0.5
    assert np.max(weights) <= 1


def test_members_decide_between_tails_that_the_displacement_does_not_separate():
    rng = np.random.default_rng(0)
    rows, member_rows = draw_rows(rng), draw_rows(rng, 256)
    rows[HARMED_ROWS] -= 10 * HARM
    rows[HOSTILE_ROWS] += 10 * HARM
    member_rows[:32] -= 5 * HARM
    for weights in weigh_rows(rows, rng, member_rows):
        assert weights[HOSTILE_ROWS].sum() < weights[HARMED_ROWS].sum() / 2


def test_minority_that_nobody_opposes_keeps_its_weight_in_the_direction_of_the_majority():
    rng = np.random.default_rng(0)
    rows = draw_rows(rng)
    rows[HARMED_ROWS] += 10 * HARM
    assert weigh_rows(rows, rng).unopposed[HARMED_ROWS].mean() > 0.8


@pytest.mark.parametrize("row_count", [250, 2000])
def test_graded_fifth_loses_most_of_its_shift_although_it_leaves_no_gap(row_count):
    rng = np.random.default_rng(0)
    rows, amplitudes = draw_rows(rng, row_count), np.geomspace(20, 1.5, row_count // 5, dtype=np.float32)
    rows[: len(amplitudes)] += np.outer(amplitudes, HARM)
    projections = rows @ HARM * compute_unit_scales(rows)
    assert np.average(projections, weights=weigh_rows(rows, rng).supported) < projections.mean() / 3


@pytest.mark.parametrize("scales", [[1, 0, 0], [1, 1, 0], [1, 1, 1]])
def test_equal_rows_and_an_unchanged_policy_keep_their_weights(scales):
    rows = np.tile(HARM, (3, 1))
    basis = WeightingBasis(0 * rows[:1], rows, 0, rows)
    aggregate = aggregate_rows(rows, np.array(scales, np.float32), basis, np.random.default_rng(0))
    np.testing.assert_array_equal(aggregate.tail_weights, 1)


def test_vote_is_committed():
    state = MajorityState(0.75, 0.5, 0.25, 3)
    assert decode_majority_state(encode_majority_state(state))[:-1] == state[:-1]


def test_direction_stays_within_the_unit_ball_if_every_row_loses_its_weight(monkeypatch):
    rng, weights = np.random.default_rng(0), TailWeights(*np.full((2, 42), 1e-8, np.float32))
    monkeypatch.setattr("fleetgrad.learning.defence.aggregate.compute_tail_weights", lambda *_: weights)
    rows, member_rows = draw_rows(rng, 42), draw_rows(rng, 64) / 13
    basis = WeightingBasis(DISPLACEMENT[None], member_rows, 10, member_rows)
    aggregate = aggregate_rows(rows, compute_unit_scales(rows), basis, rng)
    assert np.linalg.norm([aggregate.direction, aggregate.majority_direction], axis=1).max() <= 1
