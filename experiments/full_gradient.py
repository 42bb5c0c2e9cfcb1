"""Honest training on full gradients, with no delay, filter, quantization or byte limit.

It measures what training one block at a time loses and, with `--population simulator`, what the server's
simulator achieves without the fleet. journal/decisions/fedpg-br-baseline.md has the results.

    python experiments/full_gradient.py scenarios/murrow.toml --damping 1 --set seed=1
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from scipy.linalg import solve

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.estimator import estimate_full_gradients
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.learning.factory import create_basis, resolve_job
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import backpropagate, compute_activations, compute_outputs, split_layers
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.statistics import FleetStatistics

FISHER_EPISODE_COUNT = 128
FISHER_DECAY = 0.8
THREAD_COUNT = 3


class KroneckerFisher:
    """K-FAC (Martens and Grosse, 2015): per layer, the second moments of its inputs and of its deltas."""

    def __init__(self, spec, damping):
        self._spec, self._damping = spec, damping
        self._moments = [0.0] * (2 * len(spec.layer_shapes))

    def add_observations(self, parameters, observations, rng):
        layers = split_layers(self._spec, parameters)
        activations = compute_activations(layers, observations)
        output_factors = create_head(self._spec).draw_fisher_factors(activations[-1], rng)
        inputs = [np.pad(values, ((0, 0), (0, 1)), constant_values=1) for values in activations[:-1]]
        factors = [*inputs, *backpropagate(layers, activations, output_factors)]
        self._moments = [
            FISHER_DECAY * moment + rows.T @ rows for moment, rows in zip(self._moments, factors, strict=True)
        ]

    def precondition_gradient(self, gradient):
        damped = [m + self._damping * m.diagonal().mean() * np.eye(len(m)) for m in self._moments]
        direction = gradient.copy()
        layers = split_layers(self._spec, direction)
        for layer, inputs, deltas in zip(layers, damped, damped[len(layers) :], strict=False):
            layer[:] = solve(deltas, solve(inputs, layer, assume_a="pos").T, assume_a="pos").T
        return direction


def sum_gradients(scenario, task, spec, parameters, population, members, rng):
    episode_count, discount = scenario.learning.episodes_per_gradient, scenario.learning.discount
    options = {"episode_count": episode_count, "discount": discount, "population": population}
    return sum(estimate_full_gradients(spec, parameters, task, members, rng, **options))


def train_policy(arguments):
    start_time = time.monotonic()
    scenario = load_scenario(arguments.scenario, arguments.set)
    task = create_task(scenario.environment)
    scenario, basis = resolve_job(scenario, task), create_basis(scenario.policy, task)
    spec, parameters, rng = basis.spec, basis.initial_parameters, np.random.default_rng(scenario.seed)
    fisher, recorder = KroneckerFisher(spec, arguments.damping), RunRecorder(scenario, task, spec)
    recorder.record_policy(0.0, 0, parameters)
    round_seconds, gradient_count = scenario.coordinator.round_seconds, scenario.coordinator.target_round_size
    round_count = max(round(scenario.hours * 3600 / round_seconds), 1)
    for version in range(1, round_count + 1):
        members = rng.integers(scenario.fleet.enrolled_count, size=gradient_count)
        sum_part = partial(sum_gradients, scenario, task, spec, parameters, arguments.population)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            gradients = executor.map(sum_part, np.array_split(members, THREAD_COUNT), rng.spawn(THREAD_COUNT))
        members = rng.integers(2**31, size=FISHER_EPISODE_COUNT)
        episodes = collect_trajectories(
            spec, parameters, task, members, rng, episode_count=1, population="simulator"
        )
        observations = episodes.select_active_steps(episodes.observations)
        fisher.add_observations(parameters, observations, rng)
        direction = fisher.precondition_gradient(sum(gradients))

        # Rescale the step until its measured KL divergence is the scheduled one.
        divergence = arguments.divergence / (1 + version * round_seconds / 3600 / arguments.decay_hours) ** 2
        outputs = compute_outputs(spec, parameters, observations)
        direction *= 0.01 / np.linalg.norm(direction)
        for _ in range(2):
            new_outputs = compute_outputs(spec, parameters + direction, observations)
            measured = create_head(spec).compute_divergences(outputs, new_outputs).mean()
            direction *= np.sqrt(divergence / measured)
        parameters = parameters + direction
        if recorder.is_due(version) or version == round_count:
            recorder.record_policy(version * round_seconds, version, parameters)
    return recorder.create_report(FleetStatistics(), [], time.monotonic() - start_time)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--population", choices=["fleet", "simulator"], default="fleet")
    parser.add_argument("--divergence", type=float, default=0.4, help="The KL divergence of the first step.")
    parser.add_argument("--decay-hours", type=float, default=0.08, help="When the step has half its length.")
    parser.add_argument("--damping", type=float, default=1.0, help="A share of the mean eigenvalue.")
    print(msgspec.json.encode(train_policy(parser.parse_args())).decode())
