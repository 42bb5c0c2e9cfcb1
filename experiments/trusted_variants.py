"""Runs a scenario with another design of the trusted step. journal/fleet-influence.md has the results.

    python -m experiments.trusted_variants regret scenarios/year.toml hours=2 fleet.attack=evasive_minority

The variants keep their state in memory, so they do not survive a failover.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from scipy.special import softmax

from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.learning import learner
from fleetgrad.learning.defence.aggregate import aggregate_rows
from fleetgrad.learning.defence.displacements import get_anchor_version
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from fleetgrad.simulation.runner import simulate_scenario

retained_members = []
"""These take the place of new members in the next step."""
drawn_members = []
draw_new_batches = Simulator.draw_batches


def draw_batches(simulator, rng):
    batches, retained = draw_new_batches(simulator, rng), iter(retained_members)
    for batch in batches:
        batch.member_indexes[:] = [next(retained, member) for member in batch.member_indexes]
    drawn_members[:] = np.concatenate([batch.member_indexes for batch in batches]).tolist()
    return batches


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
        self.trusted_step.direction += 3 * regrets @ self.simulator_rows / len(regrets)
        averages = 0.8 * np.append(self.average_regrets, regrets[len(retained_members) :] / 2) + 0.2 * regrets
        selected = np.argsort(-averages)[: len(averages) // 4]
        retained_members[:] = np.take(drawn_members, selected)
        RegretReference.average_regrets = averages[selected]

    def compute_returns(self, version):
        rng, parameters = np.random.default_rng(drawn_members), self.get_parameters(version)
        arguments = (self.basis.spec, parameters, self._simulator._task, drawn_members, rng)
        episodes = collect_trajectories(*arguments, episode_count=4, population="simulator")
        return episodes.rewards.reshape(len(drawn_members), -1).sum(axis=1)


class VoteReference(Reference):
    """The fleet's direction casts a bounded vote on each member's row, in place of the spectral gain."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        rows = self.simulator_rows
        self.trusted_step._fleet_gain.scale_vector = lambda vector: (
            0.1 * vector + np.clip(25 * rows @ vector, -1, 1) @ rows / len(rows)
        )


def aggregate_and_select_members(rows, scales, weighting_basis, rng):
    """Retain the 85% of the members that the fleet's rows resemble most, beyond what other members do."""
    members = weighting_basis.simulator_rows
    cosines = np.vstack([members, rows * scales[:, None]]) @ members.T
    np.fill_diagonal(cosines, 0)
    votes = softmax(2 * cosines / (cosines.std(axis=1, keepdims=True) + 1e-9), axis=1)
    contrasts = votes[len(members) :].mean(axis=0) - votes[: len(members)].mean(axis=0)
    retained_members[:] = np.take(drawn_members, np.argsort(-contrasts)[: int(0.85 * len(members))])
    return aggregate_rows(rows, scales, weighting_basis, rng)


VARIANTS = {
    "default": ("Reference", Reference),
    "regret": ("Reference", RegretReference),
    "votes": ("Reference", VoteReference),
    "posterior": ("aggregate_rows", aggregate_and_select_members),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    Simulator.draw_batches = draw_batches
    setattr(learner, *VARIANTS[arguments.variant])
    report = simulate_scenario(load_scenario(arguments.scenario_path, arguments.overrides), 1).report
    gains = [round(value - report.thermostat_return, 3) for value in report.returns_by_hour]
    print(json.dumps({**vars(arguments), "gains_by_hour": gains}, default=str))


if __name__ == "__main__":
    main()
