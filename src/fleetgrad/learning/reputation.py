"""The reputation filter: distrusts agents that keep sending gradients of an unusual length.

Clipping limits each long gradient, but not their sum: a controller that runs an old policy sends them in one
direction for ever. Short gradients stall the aggregate, and narrow the majority in the group tests.
"""

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import FloatArray

_NORM_RATIOS = (0.42, 0.62, 2.0, 3.0)
_EVIDENCE_STEPS = (4.0, 0.0, 0.0, 4.0)
"""The evidence of one gradient at each of those multiples of the median norm, and linear between them."""
_MAX_QUARTILE_RATIO = 1.7
"""Of the norms. On a task with a wider spread, the ratios are scaled down to this one."""
_MIN_ROW_COUNT = 16
_MAX_EVIDENCE = 15.0
_DECAY = 0.9
"""At each of the agent's submissions."""
_PRIOR_LOG_ODDS = 3.0


def add_evidence(evidence: FloatArray, norm_ratios: FloatArray) -> FloatArray:
    """Return the agents' evidence after one more gradient each. A ratio of zero adds none."""
    steps, is_nonzero = np.zeros_like(evidence), norm_ratios > 0
    if is_nonzero.sum() >= _MIN_ROW_COUNT:
        ratios = norm_ratios[is_nonzero]
        lower, upper = np.quantile(ratios, (0.25, 0.75), method="nearest")
        exponent = np.log(_MAX_QUARTILE_RATIO) / np.log(np.clip(upper / lower, _MAX_QUARTILE_RATIO, 1e6))
        steps[is_nonzero] = np.interp(ratios**exponent, _NORM_RATIOS, _EVIDENCE_STEPS)
    return np.minimum(_DECAY * evidence + steps, _MAX_EVIDENCE)


def compute_trust(evidence: FloatArray) -> FloatArray:
    """Return a weight in (0, 1]: 0.28 after one gradient of three medians, and 0.01 after two in a row."""
    trust: FloatArray = expit(_PRIOR_LOG_ODDS - evidence) / expit(_PRIOR_LOG_ODDS)
    return trust
