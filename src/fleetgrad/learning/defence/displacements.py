"""The directions in which the policy has moved, as the push weights need them."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.simulator import Simulator
from fleetgrad.learning.states import States

_ANCHOR_PERIODS = (2, 8, 32, 128, 512, 2048)
_MIN_LOSS = 0.1
"""In standard deviations of the episodes' returns."""
_HURT_STATE_COUNT = 256


def compute_displacements(
    simulator: Simulator, context: StepContext, first_version: int, states: States, rng: np.random.Generator
) -> FloatArray:
    """Return, one per row, the gradients that would continue the change since some earlier versions.

    Each of these anchor versions is between one and two periods old. If some simulator episodes have lost
    return since an anchor, a last row has the change in only their states, which gains elsewhere would hide.
    """
    age = context.parent_version - first_version
    offsets = sorted({max(age // period - 1, 0) * period for period in _ANCHOR_PERIODS})
    anchors = [context.history.get_coefficients(first_version + offset) for offset in offsets]

    def compute_anchor_outputs(states: States) -> FloatArray:
        return np.array([states.compute_outputs(simulator.get_parameters(anchor)) for anchor in anchors])

    displacements = states.compute_displacements(compute_anchor_outputs(states))
    episodes = simulator.get_episodes(context.history.get_coefficients(context.parent_version))
    losses = np.array([simulator.get_episodes(anchor).returns for anchor in anchors]) - episodes.returns
    excess_losses = np.fmax(losses.max(axis=0) - _MIN_LOSS * np.nanstd(episodes.returns), 0)
    weights = excess_losses[episodes.episode_indexes] ** 2
    if not weights.any():
        return displacements
    selected = rng.choice(len(weights), _HURT_STATE_COUNT, p=weights / weights.sum())
    hurt = States(
        simulator.basis, context.block_index, states.parameters, episodes.observations[selected], rng
    )
    best_anchors = losses.argmax(axis=0)[episodes.episode_indexes[selected]]
    best_outputs = compute_anchor_outputs(hurt)[best_anchors, np.arange(_HURT_STATE_COUNT)]
    return np.vstack([displacements, hurt.compute_displacements(best_outputs)])
