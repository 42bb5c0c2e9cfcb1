"""Runs a scenario with another design of the trusted step.

journal/decisions/fleet-influence.md and journal/decisions/margin-on-homes.md have the results.

    python -m experiments.trusted_variants regret scenarios/year.toml hours=2 fleet.attack=evasive_minority

`regret` keeps its averages in memory, so it does not survive a failover.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from scipy.optimize import lsq_linear

from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.learning import learner, modes
from fleetgrad.learning.defence import influence
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.displacements import get_anchor_version
from fleetgrad.learning.optimizer import member_selection
from fleetgrad.learning.reference import Reference
from fleetgrad.simulation.runner import simulate_scenario


class RegretReference(Reference):
    """Adds the rows of members that earlier versions served better, and retains the worst quarter."""

    average_regrets = np.zeros(0)

    def __init__(self, config, simulator, context, seed):
        super().__init__(config, simulator, context, seed)
        version, first = context.parent_version, self.check.state.first_version
        anchors = {first, *(get_anchor_version(first, version, period) for period in (16, 128))}
        best = np.max(list(map(self.compute_returns, anchors)), axis=0)
        losses = 2 * (best - self.compute_returns(version)) / (np.abs(best) + np.abs(best).mean())
        regrets = np.clip(losses - 0.05, 0, 1)
        self.step_rule.direction += 3 * regrets @ self.simulator_rows / len(regrets)
        averages = (
            0.8 * np.append(self.average_regrets, regrets[len(self.average_regrets) :] / 2) + 0.2 * regrets
        )
        selected = np.argsort(-averages)[: len(averages) // 4]
        modes.select_members = lambda *_: selected
        RegretReference.average_regrets = averages[selected]

    def compute_returns(self, version):
        rng, parameters = np.random.default_rng(self.member_indexes), self.get_parameters(version)
        arguments = (self.basis.spec, parameters, self._simulator.task, self.member_indexes, rng)
        episodes = collect_trajectories(*arguments, episode_count=4, population="simulator")
        return episodes.rewards.reshape(len(self.member_indexes), -1).sum(axis=1)


class VoteReference(Reference):
    """The fleet's direction casts a bounded vote on each member's row, in place of the spectral gain."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        rows = self.simulator_rows
        self.step_rule._fleet_gain.scale_vector = lambda vector: (
            0.1 * vector + np.clip(25 * rows @ vector, -1, 1) @ rows / len(rows)
        )


compute_delta = learner.NaturalGradientLearner._compute_delta


def compute_trimmed_delta(self, reference, batch, aggregate, rng, kept_share=0.7):
    """In the 16 leading Fisher directions, take the shortest step that `kept_share` of the weight gives."""
    metric, rule, weights = reference.metric, reference.step_rule, aggregate.weights / aggregate.weights.sum()
    axes = np.linalg.eigh(metric.factor.T @ metric.factor).eigenvectors[:, -16:]
    rows = metric.whiten_gradients(batch.gradients)
    steps = 3 * rule._fleet_gain.scale_vector(rows * compute_unit_scales(rows)[:, None]) @ axes
    matrix, target = np.vstack([steps.T * weights, 10 * weights]), np.append(np.zeros(16), 10 * kept_share)
    fractions = lsq_linear(matrix, target, (0, 1), "bvls").x
    remainder = rule._fleet_gain.bound_direction(aggregate.direction - axes @ (aggregate.direction @ axes))
    step = np.float32(axes @ (fractions * weights @ steps) / kept_share + 0.2 * remainder)
    rule._fleet_scale, rule._fleet_gain.bound_direction = 1, lambda _: step
    return compute_delta(self, reference, batch, aggregate, rng)


VARIANTS = {
    "default": (learner, "Reference", Reference),
    "regret": (learner, "Reference", RegretReference),
    "votes": (learner, "Reference", VoteReference),
    "posterior": (member_selection, "RETAINED_SHARE", 0.85),
    "trimmed": (learner.NaturalGradientLearner, "_compute_delta", compute_trimmed_delta),
    "full_scale": (influence, "FULL_SCALE_GAIN", 1e-9),
    "no_rank_bonus": (member_selection, "MAX_RANK_BONUS", 0.0),
    "no_selection": (member_selection, "RETAINED_SHARE", 0.0),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    setattr(*VARIANTS[arguments.variant])
    report = simulate_scenario(load_scenario(arguments.scenario_path, arguments.overrides), 1).report
    gains = [round(value - report.thermostat_return, 3) for value in report.returns_by_hour]
    print(json.dumps({**vars(arguments), "gains_by_hour": gains}, default=str))


if __name__ == "__main__":
    main()
