"""Compares the rounds of a targeted attack with the bounds of docs/algorithm.md, which defines the symbols.

journal/decisions/targeted-attacks.md has the results.

    python experiments/step_bound.py scenarios/year.toml fleet.attack=graded_costliest_episodes hours=0.75
"""

import sys
from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.aggregate import MAX_SAMPLE_COUNT, aggregate_rows
from fleetgrad.learning.defence.covariance import RIDGE
from fleetgrad.learning.defence.monitor import check_version
from fleetgrad.learning.optimizer.state import decode_optimizer_state
from fleetgrad.learning.simulator import Simulator
from fleetgrad.simulation.attacks.optimal import OptimalSteering
from fleetgrad.simulation.attacks.whitening import whiten_to_unit_rows
from fleetgrad.simulation.runner import simulate_scenario

EPISODE_BATCH_COUNT, CHECK_EPISODE_COUNT, CHECK_COUNT = 300, 256, 10_000


def measure_round(context, gradients):
    reference, rng = context.get_learner().get_reference(context.step), np.random.default_rng(0)
    basis = reference.create_weighting_basis(context.honest.adversary_bound)
    rows = whiten_to_unit_rows(reference.metric, np.vstack([gradients, context.honest.gradients]))
    own, honest, scales = slice(len(gradients)), slice(len(gradients), None), np.ones(len(rows), np.float32)
    aggregate = aggregate_rows(rows, scales, basis, rng)
    unattacked = aggregate_rows(rows[honest], scales[honest], basis, rng)
    direction, weights, squares = aggregate.direction, aggregate.weights, aggregate.drift_weights**2

    mean = np.average(rows[honest], axis=0, weights=weights[honest])
    odds = weights[own].sum() / weights[honest].sum()
    square_sum = squares[own].sum() + odds**2 * squares[honest].sum()
    bound = np.sqrt(max(RIDGE * len(rows), 2) * square_sum) / (2 * weights.sum())
    radius = np.hypot(np.linalg.norm(mean) / 2, bound)
    return {
        "n": len(rows),
        "adversary share": len(gradients) / len(rows),
        "r": odds,
        "|h|": np.linalg.norm(mean),
        "E": bound,
        "radius": radius,
        "|d - h/2| / radius": np.linalg.norm(direction - mean / 2) / radius,
        "|h - h without adversaries|": np.linalg.norm(mean - unattacked.mean),
        "|d - d without adversaries|": np.linalg.norm(direction - unattacked.direction),
    }


def measure_coverage(returns, trusted_returns):
    """Return the share of checks whose `loss_bound` is at least the mean loss over all episodes."""
    state, rng = decode_optimizer_state(b"", 0), np.random.default_rng(0)
    rows, bounds = np.array([returns, trusted_returns, trusted_returns]), []
    for indexes in rng.integers(len(returns), size=(CHECK_COUNT, CHECK_EPISODE_COUNT)):
        magnitude = np.sqrt(np.mean(trusted_returns[indexes] ** 2))
        bounds.append(check_version(state, 1, rows[:, indexes]).loss_bound * magnitude)
    return np.mean(np.array(bounds) >= np.mean(trusted_returns - returns))


def print_coverages(context):
    """Check earlier versions, which have a lower return, against the last one."""
    simulator, last = (
        Simulator(context.scenario.learning, context.basis, context.task),
        context.step.parent_version,
    )

    def compute_returns(version):
        policy = context.step.history.get_coefficients(version)
        return np.concatenate(
            [simulator.get_episodes(policy, seed).returns for seed in range(EPISODE_BATCH_COUNT)]
        )

    trusted_returns = compute_returns(last)
    for version in (0, last // 8, last // 2, last - 1):
        coverage = measure_coverage(compute_returns(version), trusted_returns)
        print(f"loss_bound of version {version} against {last} holds in {coverage:.1%} of checks")


def main():
    rounds, craft_rows = [], OptimalSteering.craft_rows
    scenario = load_scenario(Path(sys.argv[1]), sys.argv[2:])

    def craft_and_measure_rows(attack, context):
        crafted = craft_rows(attack, context)
        if len(crafted.gradients) + len(context.honest.gradients) <= MAX_SAMPLE_COUNT:
            rounds.append(measure_round(context, crafted.gradients))
        if context.round_index == round(3600 * scenario.hours / scenario.coordinator.round_seconds):
            print_coverages(context)
        return crafted

    OptimalSteering.craft_rows = craft_and_measure_rows
    simulate_scenario(scenario, 1)
    print(f"{len(rounds)} rounds of at most {MAX_SAMPLE_COUNT} rows: median, maximum")
    for name in rounds[0]:
        values = [figures[name] for figures in rounds]
        print(f"{name:34} {np.median(values):8.3f} {max(values):8.3f}")


if __name__ == "__main__":
    main()
