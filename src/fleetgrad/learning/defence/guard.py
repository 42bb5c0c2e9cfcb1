"""Protects minorities while the fleet overrules the simulator.

A wrong simulator may rate the fleet's policy poorly for all members. A loss far beyond that of most members
is different: no majority has voted for it, and a fifth of the rows can cause it.
"""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.displacements import sample_episode_states
from fleetgrad.learning.simulator import SampledEpisodes
from fleetgrad.learning.states import States

_LOW_QUANTILE, _TYPICAL_QUANTILE = 0.1, 0.4
"""Ranges can overstate a minority, so up to 60% of the episodes may be harmed."""
_SPREAD_FACTOR, _MAX_LOSS_RATIO = 4, 10
_RETURN_TOLERANCE = 0.25
"""Of the median magnitude of a return. With 0.05, the guard kept an honest fleet from its optimum."""


def compute_harm_weights(returns: FloatArray, first_returns: FloatArray) -> FloatArray:
    """Return a weight in [0, 1] per episode, which is positive if its loss is an outlier."""
    losses = np.nan_to_num(first_returns - returns)
    low, typical = np.quantile(losses, [_LOW_QUANTILE, _TYPICAL_QUANTILE])
    limit = max(min(typical + _SPREAD_FACTOR * (typical - low), _MAX_LOSS_RATIO * typical), 0)
    limit += _RETURN_TOLERANCE * np.median(np.abs(np.nan_to_num(returns))) + 1e-30
    return np.asarray(np.clip(losses / limit - 1, 0, 1))


def compute_repair_gradient(
    states: States,
    episodes: SampledEpisodes,
    harm_weights: FloatArray,
    first_parameters: FloatArray,
    rng: np.random.Generator,
) -> FloatArray:
    """Return the gradient that restores the first version's actions in the harmed episodes' states."""
    harmed_states, _ = sample_episode_states(states, episodes, harm_weights, rng)
    return -harmed_states.compute_displacements(harmed_states.compute_outputs(first_parameters))
