"""Compares staleness treatments on an honest fleet, including one that a coordinator cannot use.

`importance` weights every episode by the product of its action probability ratios. That needs the agent's
trajectories and the reference policy in one place, so this script gives it both for free. The network is
small, with blocks of the usual size. journal/staleness.md has the results.

    python experiments/staleness.py control_variate --min-delay-seconds 300 --seed 1
"""

import argparse
import json
from dataclasses import replace

import numpy as np

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.advantages import compute_advantages
from fleetgrad.estimation.estimator import compute_weighted_score
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_outputs
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient

ROW_COUNT = 125
ADVERSARY_BOUND = 37
ONLINE_COUNT = 3000
ROUND_SECONDS = 30
MAX_DELAY_SECONDS = 600
ROTATION_VERSIONS = 120
EVALUATED_VERSIONS = (10, 40, 120, 240, 480, 720)


class VersionList(list):
    def get_coefficients(self, version):
        return self[version]


def compute_gradient(spec, episodes, base_parameters, reference_parameters):
    """Return one member's gradient, moved by importance weights unless `reference_parameters` is None."""
    advantages = compute_advantages(episodes, discount=1.0)
    if reference_parameters is None:
        return compute_weighted_score(spec, base_parameters, episodes, advantages)
    observations, samples = map(episodes.select_active_steps, (episodes.observations, episodes.samples))
    base, reference = (
        create_head(spec).compute_log_probabilities(compute_outputs(spec, parameters, observations), samples)
        for parameters in (base_parameters, reference_parameters)
    )
    ratios = np.exp((reference - base).reshape(advantages.shape).sum(axis=1, keepdims=True))
    moved = replace(episodes, activations=())
    return compute_weighted_score(spec, reference_parameters, moved, ratios * advantages)


def train_policy(treatment, min_delay_seconds, round_count, seed):
    """Return the gain over the thermostat by version."""
    task, rng = create_task(EnvironmentConfig()), np.random.default_rng(seed)
    basis = create_basis(PolicyConfig(hidden_sizes=(96, 96), block_count=16, seed=seed), task)
    config = LearningConfig(staleness="none" if treatment == "importance" else treatment)
    learner, spec, count = create_learner(config, basis, task, seed), basis.spec, config.episodes_per_gradient
    versions, parameters = VersionList([Coefficients(spec.block_size)]), [basis.initial_parameters]
    indexes = np.arange(3000)
    thermostat_return = task.compute_baseline_returns(indexes, indexes)["thermostat"].mean()
    state, gains = b"", {}
    for parent in range(round_count):
        block_index = parent // ROTATION_VERSIONS % spec.block_count
        delays = np.exp(rng.uniform(*np.log([min_delay_seconds, MAX_DELAY_SECONDS]), (2, ROW_COUNT)))
        bases = np.maximum(parent - (delays.sum(axis=0) // ROUND_SECONDS).astype(int), 0)
        members = rng.choice(ONLINE_COUNT, ROW_COUNT, replace=False)
        reference = parameters[parent] if treatment == "importance" else None
        payloads = {}
        for base in np.unique(bases):
            rows = np.flatnonzero(bases == base)
            batch = collect_trajectories(
                spec, parameters[base], task, members[rows], rng, episode_count=count
            )
            for index, row in enumerate(rows):
                episodes = batch.select_episodes(slice(index * count, (index + 1) * count))
                gradient = compute_gradient(spec, episodes, parameters[base], reference)
                payloads[row] = encode_gradient(spec, basis.project(gradient, block_index), rng)
        gradients = decode_gradients(spec, [payloads[row] for row in range(ROW_COUNT)])
        result = learner.compute_step(
            StepContext(parent, block_index, versions, state),
            GradientBatch(gradients, bases, members, ADVERSARY_BOUND),
        )
        state = result.optimizer_state
        versions.append(versions[parent].add_deltas({block_index: result.delta}))
        parameters.append(basis.reconstruct(versions[-1]))
        if parent + 1 in EVALUATED_VERSIONS:
            returns = evaluate_returns(spec, parameters[-1], task, indexes, indexes)
            gains[parent + 1] = round(float(returns.mean() - thermostat_return), 3)
    return gains


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("treatment", choices=["control_variate", "none", "discard", "importance"])
    parser.add_argument("--min-delay-seconds", type=float, default=0.5)
    parser.add_argument("--round-count", type=int, default=720)
    parser.add_argument("--seed", type=int, default=0)
    arguments = vars(parser.parse_args())
    print(json.dumps({**arguments, "gain_by_version": train_policy(**arguments)}))
