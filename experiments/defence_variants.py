"""Runs a scenario with one part of the defence replaced, or with one of its constants changed.

journal/decisions/stateless-defence.md has the results. The network is smaller than Murrow Grid's, and one run
takes about two minutes on one core.

    python experiments/defence_variants.py --attack decoys --aggregate pessimistic
    python experiments/defence_variants.py --attack decoys --constant coalition._MIN_GAP=0.3
"""

import argparse
import importlib
import json
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning import learner
from fleetgrad.learning.defence import aggregate
from fleetgrad.learning.defence.aggregate import aggregate_rows
from fleetgrad.simulation.runner import simulate_scenario

REDUCED_SIZE = [
    "hours=1",
    "policy.hidden_sizes=[192,192]",
    "policy.block_count=256",
    "fleet.enrolled_count=6000",
]


def aggregate_pessimistically(rows, scales, evidence, rng):
    """Approach the shortest mean of any 80% of the rows by Frank-Wolfe iterations. Nothing is weighted."""
    result, scaled = aggregate_rows(rows, scales, None, rng), rows * scales[:, None]
    point = result.mean
    for _ in range(100):
        change = scaled[np.argsort(scaled @ point)[: int(0.8 * len(rows))]].mean(axis=0) - point
        point = point + np.clip(-point @ change / (change @ change + 1e-30), 0, 1) * change
    return result._replace(mean=point, direction=point)


def aggregate_with_regret_bound(rows, scales, evidence, rng):
    """Continue a displacement only as far as the 80% of the rows that want it least agree on average."""
    result = aggregate_rows(rows, scales, None, rng)
    if len(evidence.displacements) == 0:
        return result
    axes = evidence.displacements / (np.linalg.norm(evidence.displacements, axis=1, keepdims=True) + 1e-20)
    limits = 0.3 * np.sort(rows @ axes.T * scales[:, None], axis=0)[: int(0.8 * len(rows))].mean(axis=0)
    root = np.linalg.cholesky(axes @ axes.T + 0.01 * np.eye(len(axes)))
    multipliers = nnls(root.T, np.linalg.solve(root, axes @ result.direction - limits))[0]
    return result._replace(direction=np.float32(result.direction - multipliers @ axes))


def aggregate_without_push_weights(rows, scales, evidence, rng):
    return aggregate_rows(rows, scales, evidence._replace(displacements=evidence.displacements[:0]), rng)


def aggregate_without_coalition_weights(rows, scales, evidence, rng):
    aggregate.find_coalitions = lambda *_: []
    return aggregate_rows(rows, scales, evidence, rng)


AGGREGATES = {
    "default": aggregate_rows,
    "pessimistic": aggregate_pessimistically,
    "regret_bound": aggregate_with_regret_bound,
    "no_push_weights": aggregate_without_push_weights,
    "no_coalition_weights": aggregate_without_coalition_weights,
    "no_weights": lambda rows, scales, _, rng: aggregate_rows(rows, scales, None, rng),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--attack", default="none")
    parser.add_argument("--aggregate", choices=AGGREGATES, default="default")
    parser.add_argument("--constant", help="MODULE.NAME=VALUE, in fleetgrad.learning.defence")
    arguments = parser.parse_args()
    learner.aggregate_rows = AGGREGATES[arguments.aggregate]
    if arguments.constant:
        path, value = arguments.constant.split("=")
        module_name, name = path.split(".")
        module = importlib.import_module(f"fleetgrad.learning.defence.{module_name}")
        setattr(module, name, type(getattr(module, name))(value))
    scenario = load_scenario(
        Path("scenarios/murrow.toml"), [*REDUCED_SIZE, f"fleet.attack={arguments.attack}"]
    )
    report = simulate_scenario(scenario, worker_count=1).report
    print(json.dumps({**vars(arguments), "gain": report.final_return - report.thermostat_return}))


if __name__ == "__main__":
    main()
