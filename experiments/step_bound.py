"""Compares what a targeted attack does to each round's fleet direction with the proved bounds.

journal/targeted-attacks.md has the results. docs/algorithm.md defines d, e, h and P. E is the bound on |e|.

    python experiments/step_bound.py fleet.attack=graded_costliest_episodes hours=0.5
"""

import sys
from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows
from fleetgrad.learning.defence.covariance import RIDGE, Covariance
from fleetgrad.simulation.attacks.optimal import OptimalSteering
from fleetgrad.simulation.attacks.whitening import unwhiten_gradients, whiten_to_unit_rows
from fleetgrad.simulation.runner import simulate_scenario


def measure_round(attack, context, gradients):
    reference, rng = context.get_learner().get_reference(context.step), np.random.default_rng(0)
    basis = WeightingBasis(reference.displacements, reference.simulator_rows, context.honest.adversary_bound)
    target = whiten_to_unit_rows(reference.metric, unwhiten_gradients(*attack.get_target_direction(context)))
    rows = whiten_to_unit_rows(reference.metric, np.vstack([gradients, context.honest.gradients]))
    own, honest, scales = slice(len(gradients)), slice(len(gradients), None), np.ones(len(rows), np.float32)
    aggregate = aggregate_rows(rows, scales, basis, rng)
    direction, weights, squares = aggregate.direction, aggregate.weights, aggregate.drift_weights**2
    change = direction - aggregate_rows(rows[honest], scales[honest], basis, rng).direction

    mean = np.average(rows[honest], axis=0, weights=weights[honest])
    deviations = rows - np.average(rows, axis=0, weights=aggregate.coalition_weights)
    error = direction - Covariance(aggregate.coalition_weights[:, None] * deviations).shrink_vector(mean)
    odds = weights[own].sum() / weights[honest].sum()
    square_sum = squares[own].sum() + odds**2 * squares[honest].sum()
    bound = np.sqrt(max(RIDGE * len(rows), 2) * square_sum) / (2 * weights.sum())
    radius = np.hypot(np.linalg.norm(mean) / 2, bound)
    return {
        "row count": len(rows),
        "adversary share": len(gradients) / len(rows),
        "adversaries' coalition weight": aggregate.coalition_weights[own].mean(),
        "|h|": np.linalg.norm(mean),
        "E": bound,
        "|e|": np.linalg.norm(error),
        "|e| / E": np.linalg.norm(error) / bound,
        "radius: sqrt(|h|^2 / 4 + E^2)": radius,
        "|d - h/2| / radius": np.linalg.norm(direction - mean / 2) / radius,
        "|d - d of the honest rows|": np.linalg.norm(change),
        "the same over E": np.linalg.norm(change) / bound,
        "along the target: that change": change @ target,
        "along the target: e": error @ target,
        "along the target: d": direction @ target,
        "along the target: h/2 + radius": mean @ target / 2 + radius,
    }


def main():
    rounds, craft_rows = [], OptimalSteering.craft_rows

    def craft_and_measure_rows(attack, context):
        crafted = craft_rows(attack, context)
        rounds.append(measure_round(attack, context, crafted.gradients))
        return crafted

    OptimalSteering.craft_rows = craft_and_measure_rows
    simulate_scenario(load_scenario(Path("scenarios/year.toml"), sys.argv[1:]), 1)
    print(f"{len(rounds)} rounds: median, maximum")
    for name in rounds[0]:
        values = [figures[name] for figures in rounds]
        print(f"{name:34} {np.median(values):8.3f} {max(values):8.3f}")


if __name__ == "__main__":
    main()
