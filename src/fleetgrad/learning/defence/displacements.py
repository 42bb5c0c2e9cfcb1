"""The directions in which the policy has moved, as the drift weights need them."""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, map_in_threads
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.simulator import SampledEpisodes, Simulator
from fleetgrad.learning.states import States
from fleetgrad.policy.coefficients import Coefficients

ANCHOR_PERIODS = (2, 8, 32, 128, 512, 2048)
_MIN_LOSS = 0.1
"""In standard deviations of the episodes' returns."""
_REGRESSED_STATE_COUNT = 256


def get_anchor_version(first_version: int, version: int, period: int) -> int:
    """Return a version that is between one and two periods old, or else `first_version`."""
    return first_version + max((version - first_version) // period - 1, 0) * period


def list_anchors(context: StepContext, first_version: int) -> list[Coefficients]:
    versions = {get_anchor_version(first_version, context.parent_version, p) for p in ANCHOR_PERIODS}
    return list(map(context.history.get_coefficients, sorted(versions)))


def sample_episode_states(
    states: States, episodes: SampledEpisodes, episode_weights: FloatArray, rng: np.random.Generator
) -> tuple[States, IntArray]:
    """Return a weighted sample of the episodes' states under the policy of `states`, and their episodes."""
    weights = episode_weights[episodes.episode_indexes]
    selected = rng.choice(len(weights), _REGRESSED_STATE_COUNT, p=weights / weights.sum())
    sample = States(states.basis, states.block_index, states.parameters, episodes.observations[selected], rng)
    return sample, episodes.episode_indexes[selected]


def compute_displacements(
    simulator: Simulator,
    parent: Coefficients,
    anchors: list[Coefficients],
    states: States,
    episode_seed: int,
    calibration: bytes,
    rng: np.random.Generator,
) -> FloatArray:
    """Return, one per row, the gradients that would continue the change since each of `anchors`.

    If some simulator episodes have lost return since an anchor, a last row has the change in
    only their states, which gains elsewhere would hide.
    """

    def compute_anchor_outputs(states: States) -> FloatArray:
        return np.array(map_in_threads(states.compute_outputs, map(simulator.get_parameters, anchors)))

    displacements = states.compute_displacements(compute_anchor_outputs(states))
    episodes = simulator.get_episodes(parent, episode_seed, calibration)
    losses = (
        np.array([simulator.get_episodes(anchor, episode_seed, calibration).returns for anchor in anchors])
        - episodes.returns
    )
    excess_losses = np.fmax(losses.max(axis=0) - _MIN_LOSS * np.nanstd(episodes.returns), 0)
    if not excess_losses.any():
        return displacements
    regressed, episode_indexes = sample_episode_states(states, episodes, excess_losses**2, rng)
    best_anchors = losses.argmax(axis=0)[episode_indexes]
    best_outputs = compute_anchor_outputs(regressed)[best_anchors, np.arange(_REGRESSED_STATE_COUNT)]
    return np.vstack([displacements, regressed.compute_displacements(best_outputs)])
