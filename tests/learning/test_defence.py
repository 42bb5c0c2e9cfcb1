"""The filters that remember earlier rounds. The first fifth of the agents is the subject of most tests."""

import numpy as np
import pytest

from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning import defence
from fleetgrad.learning.interface import GradientBatch

WIDTH = 100
DIRECTION = np.eye(WIDTH, dtype=np.float32)[0]
ROUNDS_PER_WINDOW = 4


class Fleet:
    def __init__(self, agent_count=600, width=WIDTH, **options):
        self.defence = defence.FilterDefence(LearningConfig(**options), width)
        self.agent_count, self.width, self.rng = agent_count, width, np.random.default_rng(0)
        self.transition, self.feedback_count = None, 100
        self.measure_returns = lambda: np.arange(16.0)

    def run_windows(self, window_count, alter_rows):
        """Return each agent's weight in the last window, relative to the largest weight of its round."""
        weights = np.zeros(self.agent_count)
        for _ in range(window_count):
            for agents in self.rng.permutation(self.agent_count).reshape(ROUNDS_PER_WINDOW, -1):
                rows = alter_rows(self.rng.standard_normal((len(agents), self.width)), agents)
                weights[agents] = self.run_round(rows.astype(np.float32), agents)
        return weights

    def run_round(self, rows, agents):
        self.defence.prepare_round(self.transition, self.rng)
        self.defence.check_exclusions(self.measure_returns)
        self.transition = None
        batch = GradientBatch(rows, np.zeros_like(agents), agents, len(agents) // 4)
        aggregate = self.defence.aggregate_rows(
            batch, rows, np.ones(len(rows), np.float32), self.width**0.5, self.rng, self.feedback_count
        )
        self.defence.record_round(aggregate.record)
        return aggregate.record.trust * aggregate.accepted


def shift_rows(agent_count, offset):
    return lambda rows, agents: rows + np.outer(agents < agent_count, offset)


def test_constant_shift_that_one_round_cannot_show_loses_its_weight():
    fleet = Fleet(correlation_filter=False)
    assert fleet.run_windows(1, shift_rows(120, 2 * DIRECTION)).min() == 1
    weights = fleet.run_windows(9, shift_rows(120, 2 * DIRECTION))
    assert weights[:120].mean() < 0.1
    assert weights[120:].mean() > 0.97


def test_honest_minority_with_a_persistent_offset_keeps_its_weight():
    assert Fleet().run_windows(10, shift_rows(50, 2 * DIRECTION)).min() == 1


def test_history_limits_a_small_group_with_a_large_offset_but_does_not_exclude_it():
    fleet = Fleet(correlation_filter=False, collusion_filter=False)
    weights = fleet.run_windows(14, shift_rows(60, 7 * DIRECTION))
    assert 0.3 < weights[:60].mean() < 0.9
    assert weights[60:].min() == 1


def test_repeated_gradient_loses_its_weight():
    repeated = np.random.default_rng(1).standard_normal((120, WIDTH))
    weights = Fleet().run_windows(
        8, lambda rows, agents: np.where(agents[:, None] < 120, repeated[agents % 120], rows)
    )
    assert weights[:120].max() < 0.2
    assert weights[120:].min() == 1


def test_fleet_without_sampling_noise_keeps_its_weight():
    repeated = np.random.default_rng(1).standard_normal((600, WIDTH))
    assert Fleet().run_windows(12, lambda rows, agents: repeated[agents]).mean() > 0.95


@pytest.mark.parametrize("options", [{"correlation_filter": False}, {"history_filter": False}])
def test_coalition_stays_known_after_a_rotation(options):
    fleet, reversal = Fleet(**options), np.eye(WIDTH, dtype=np.float32)[::-1]
    fleet.run_windows(10, shift_rows(120, 4 * DIRECTION))
    fleet.transition = reversal
    assert fleet.run_windows(1, shift_rows(120, 2 * reversal[0]))[:120].mean() < 0.1


def test_fewer_agents_than_coefficients_are_no_coalition():
    assert Fleet(agent_count=100, width=900).run_windows(12, lambda rows, agents: rows).mean() > 0.99


def create_drifting_shift(fleet, magnitude):
    """The direction's correlation halves in five rounds, about as often as an agent submits."""
    direction = DIRECTION

    def alter_rows(rows, agents):
        nonlocal direction
        direction = direction + 0.056 * fleet.rng.standard_normal(WIDTH)
        direction /= np.linalg.norm(direction)
        return shift_rows(120, magnitude * direction)(rows, agents)

    return alter_rows


@pytest.mark.parametrize("has_filter", [True, False])
def test_small_shift_in_a_drifting_direction_needs_the_correlation_filter(has_filter):
    fleet = Fleet(correlation_filter=has_filter)
    weights = fleet.run_windows(30, create_drifting_shift(fleet, 2.2))
    assert (weights[:120].mean() < 0.1) == has_filter
    assert weights[120:].mean() > 0.95


def test_correlation_is_no_evidence_before_the_policy_has_settled():
    fleet = Fleet(history_filter=False)
    fleet.feedback_count = 5
    assert fleet.run_windows(30, create_drifting_shift(fleet, 2.2)).min() == 1


@pytest.mark.parametrize("scale", [0.4, 5])
@pytest.mark.parametrize("has_filter", [True, False])
def test_agent_that_often_sends_gradients_of_an_unusual_length_loses_its_weight(has_filter, scale):
    fleet = Fleet(reputation_filter=has_filter)
    fleet.run_windows(3, lambda rows, agents: rows * np.where(agents < 30, scale, 1)[:, None])
    weights = fleet.run_windows(1, lambda rows, agents: rows)
    assert weights[:30].max() == (0 if has_filter else 1)
    assert weights[30:].min() == 1


def test_task_with_a_wide_spread_of_norms_gives_no_bad_reputations():
    fleet = Fleet()
    fleet.run_windows(10, lambda rows, agents: rows * fleet.rng.lognormal(0, 0.8, (len(rows), 1)))
    assert (fleet.run_windows(1, lambda rows, agents: rows) > 0).mean() > 0.9


def test_excluded_group_is_readmitted_if_the_return_falls():
    fleet = Fleet()
    assert fleet.run_windows(10, shift_rows(120, 2 * DIRECTION))[:120].mean() < 0.1
    fleet.measure_returns = lambda: np.arange(16.0) - 1
    assert fleet.run_windows(2, shift_rows(120, 2 * DIRECTION))[:120].mean() > 0.95


def test_loss_from_a_rollback_does_not_readmit_an_excluded_group():
    fleet = Fleet()
    fleet.run_windows(10, shift_rows(120, 2 * DIRECTION))
    fleet.defence.record_round(None)
    fleet.measure_returns = lambda: np.arange(16.0) - 1
    assert fleet.run_windows(2, shift_rows(120, 2 * DIRECTION))[:120].mean() < 0.1


@pytest.mark.filterwarnings("error")
def test_round_with_a_majority_of_huge_gradients_does_not_fail_later_rounds():
    fleet = Fleet()
    fleet.run_round(2**24 * fleet.rng.standard_normal((150, WIDTH), np.float32), np.arange(150))
    fleet.transition = np.linalg.qr(fleet.rng.standard_normal((WIDTH, WIDTH), np.float32))[0]
    assert fleet.run_windows(3, lambda rows, agents: rows)[150:].mean() > 0.9


@pytest.mark.filterwarnings("error")
def test_round_of_only_known_colluders_has_finite_weights():
    fleet = Fleet(history_filter=False)
    fleet.run_windows(30, shift_rows(100, 5 * DIRECTION))
    rows = fleet.rng.standard_normal((20, WIDTH), np.float32) + 5 * DIRECTION
    assert np.median(fleet.run_round(rows, np.arange(20))) > 0.9


@pytest.mark.filterwarnings("error")
def test_aggregate_is_zero_if_every_accepted_row_is_discarded_as_stale():
    fleet, agents = Fleet(), np.arange(3)
    rows, weights = np.outer(np.float32([1, 10, 100]), DIRECTION), np.float32([1, 0, 1])
    batch = GradientBatch(rows, np.zeros_like(agents), agents, 1)
    aggregate = fleet.defence.aggregate_rows(batch, rows, weights, 10, fleet.rng, 100)
    assert aggregate.accepted.tolist() == [False, True, False]
    assert not aggregate.mean.any()


def test_round_of_zero_gradients_is_accepted():
    assert Fleet().run_windows(1, lambda rows, agents: 0 * rows).min() == 1


def test_agent_regains_its_weight_after_it_is_repaired():
    fleet = Fleet()
    assert fleet.run_windows(6, shift_rows(120, 6 * DIRECTION))[:120].max() < 0.05
    assert fleet.run_windows(30, lambda rows, agents: rows).min() > 0.9
