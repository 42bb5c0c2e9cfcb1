import numpy as np
import pytest

from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows, compute_unit_scales


@pytest.mark.parametrize(("similar_member_count", "is_reported"), [(0, True), (4, False)])
def test_group_is_reported_only_if_no_simulator_member_resembles_it(similar_member_count, is_reported):
    rng = np.random.default_rng(0)
    rows, members = rng.standard_normal((2, 200, 400), np.float32)
    rows[:40, 0] += 30
    members[:similar_member_count, 0] += 30
    members *= compute_unit_scales(members)[:, None]
    aggregate = aggregate_rows(rows, compute_unit_scales(rows), WeightingBasis(members[-1:], members), rng)
    assert aggregate.coalition_weights[:40].max() < 0.5
    assert (aggregate.coalition_fraction > 0.05) == is_reported
