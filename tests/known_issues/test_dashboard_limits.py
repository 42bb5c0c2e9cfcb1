import numpy as np
import pytest

from fleetgrad.server.admin.queries.suspect_scores import SUSPECT_SCORE, score_devices


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-11: most subtle attackers are missed")
def test_colluders_that_the_simulator_hardly_contradicts_are_suspects():
    agent_indexes = np.repeat(np.arange(500), 30)
    statistics = np.random.default_rng(0).normal(size=(len(agent_indexes), 7))
    # The median differences of `subgroup_minority`'s devices from honest ones, on a live cluster.
    statistics[agent_indexes < 75] += [-0.9, 1.5, 0.7, 0.6, 1.2, -0.1, 0.4]
    _, scores, _ = score_devices(agent_indexes, 0 * agent_indexes, statistics, np.empty(0, int))
    assert np.median(scores[:75]) >= SUSPECT_SCORE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-11: it has a victim's statistics")
def test_outlier_with_a_normal_norm_that_opposes_the_simulator_is_a_suspect():
    agent_indexes = np.repeat(np.arange(200), 30)
    statistics = np.random.default_rng(0).normal(size=(len(agent_indexes), 7))
    statistics[agent_indexes < 3] = [0, -2.5, 0, 0, 0, 0, -0.5]
    statistics[:90, 5] = np.repeat([-1.0, 0.0, 2.5], 30)
    assert (
        score_devices(agent_indexes, 0 * agent_indexes, statistics, np.empty(0, int))[1][0] >= SUSPECT_SCORE
    )
