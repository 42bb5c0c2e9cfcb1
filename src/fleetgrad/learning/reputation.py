"""The reputation filter: distrusts agents that keep sending overlong gradients.

Clipping limits each such gradient, but not their sum: a controller that runs an old policy sends them in one
direction for ever, and a colluder can use them to cancel its own history.
"""

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import FloatArray

_NORM_RATIOS = (2.0, 3.0)
"""A gradient adds no evidence up to the first multiple of the median norm, and _MAX_STEP from the second."""
_MAX_STEP = 4.0
_MAX_EVIDENCE = 15.0
_DECAY = 0.9
"""At each of the agent's submissions."""
_PRIOR_LOG_ODDS = 3.0


def add_evidence(evidence: FloatArray, norm_ratios: FloatArray) -> FloatArray:
    """Return the agents' evidence after one more gradient each."""
    return np.minimum(_DECAY * evidence + np.interp(norm_ratios, _NORM_RATIOS, (0, _MAX_STEP)), _MAX_EVIDENCE)


def compute_trust(evidence: FloatArray) -> FloatArray:
    """Return a weight in (0, 1]: 0.28 after one gradient of three medians, and 0.01 after two in a row."""
    trust: FloatArray = expit(_PRIOR_LOG_ODDS - evidence) / expit(_PRIOR_LOG_ODDS)
    return trust
