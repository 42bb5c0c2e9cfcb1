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
        self.defence = defence.Defence(LearningConfig(**options), width)
        self.agent_count, self.width, self.rng = agent_count, width, np.random.default_rng(0)
        self.transition = None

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
        self.transition = None
        batch = GradientBatch(rows, np.zeros_like(agents), agents, len(agents) // 4)
        aggregate = self.defence.aggregate_rows(
            batch, rows, np.ones(len(rows), np.float32), self.width**0.5, self.rng
        )
        self.defence.record_round(aggregate.residuals)
        return aggregate.residuals.trust


def shift_rows(agent_count, offset):
    return lambda rows, agents: rows + np.outer(agents < agent_count, offset)


def test_constant_shift_that_one_round_cannot_show_loses_its_weight():
    fleet = Fleet(reputation_filter=False)
    assert fleet.run_windows(1, shift_rows(120, 2 * DIRECTION)).min() == 1
    weights = fleet.run_windows(9, shift_rows(120, 2 * DIRECTION))
    assert weights[:120].mean() < 0.1
    assert weights[120:].mean() > 0.97


def test_honest_minority_with_a_persistent_offset_keeps_its_weight():
    assert Fleet().run_windows(10, shift_rows(50, 2 * DIRECTION)).min() == 1


def test_history_limits_a_small_group_with_a_large_offset_but_does_not_exclude_it():
    fleet = Fleet(reputation_filter=False, collusion_filter=False)
    weights = fleet.run_windows(14, shift_rows(72, 7 * DIRECTION))
    assert 0.3 < weights[:72].mean() < 0.9
    assert weights[72:].min() == 1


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


@pytest.mark.parametrize("options", [{"reputation_filter": False}, {"history_filter": False}])
def test_coalition_stays_known_after_a_rotation(options):
    fleet, reversal = Fleet(**options), np.eye(WIDTH, dtype=np.float32)[::-1]
    fleet.run_windows(10, shift_rows(120, 4 * DIRECTION))
    fleet.transition = reversal
    assert fleet.run_windows(1, shift_rows(120, 2 * reversal[0]))[:120].mean() < 0.1


def test_fewer_agents_than_coefficients_are_no_coalition():
    assert Fleet(agent_count=100, width=900).run_windows(12, lambda rows, agents: rows).mean() > 0.99


@pytest.mark.parametrize("has_filter", [True, False])
def test_reputation_follows_a_known_group_whose_direction_changes_every_round(has_filter):
    fleet = Fleet(reputation_filter=has_filter, collusion_filter=False)

    def alter_rows(rows, agents):
        direction = fleet.rng.standard_normal(WIDTH)
        return shift_rows(120, 4.5 * direction / np.linalg.norm(direction))(rows, agents)

    fleet.run_windows(4, shift_rows(120, 6 * DIRECTION))
    weights = fleet.run_windows(30, alter_rows)
    assert weights[:120].mean() < 0.05 if has_filter else weights[:120].mean() > 0.9
    assert weights[120:].mean() > 0.95


def test_agent_regains_its_weight_after_it_is_repaired():
    fleet = Fleet()
    assert fleet.run_windows(6, shift_rows(120, 6 * DIRECTION))[:120].max() < 0.05
    assert fleet.run_windows(30, lambda rows, agents: rows).min() > 0.9
