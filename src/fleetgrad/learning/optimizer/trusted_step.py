"""The corrective step on a simulator that covers the fleet. No agent can influence or predict its draws."""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.optimizer.state import Pool

MEAN_GAIN = 0.5
_REGRET_GAIN = 3.0
_REGRET_TOLERANCE = 0.05
"""Of a member's return. Any change of a shared policy costs some members about this much."""
_POOL_SHARE = 0.25
_POOL_DECAY = 0.8


def compute_regrets(returns: FloatArray, anchor_returns: FloatArray) -> FloatArray:
    """Return each member's relative loss against its best anchor version, above the tolerance and up to 1."""
    best = anchor_returns.max(axis=0)
    magnitudes = (np.abs(best) + np.nanmean(np.abs(best))) / 2 + 1e-30
    regrets: FloatArray = np.minimum(np.fmax((best - returns) / magnitudes - _REGRET_TOLERANCE, 0), 1)
    return regrets.astype(np.float32)


class TrustedStep:
    def __init__(self, rows: FloatArray, regrets: FloatArray, pool_size: int) -> None:
        mean = rows[pool_size:].mean(axis=0)
        self.covariance = Covariance(rows[pool_size:] - mean)
        self.direction = MEAN_GAIN * self.covariance.shrink_vector(
            mean
        ) + _REGRET_GAIN * regrets @ rows / len(rows)


def select_pool(pool: Pool, member_indexes: IntArray, regrets: FloatArray) -> Pool:
    """Return the members with the highest moving average of regret, which the next step runs again.

    A rare kind of member thereby keeps a large share of the step for as long as the fleet harms it.
    """
    averages = np.concatenate([[regret for _, regret in pool], regrets[len(pool) :] / 2])
    averages = _POOL_DECAY * averages + (1 - _POOL_DECAY) * regrets
    selected = np.argsort(-averages, kind="stable")[: int(_POOL_SHARE * len(regrets))]
    return tuple(zip(member_indexes[selected].tolist(), averages[selected].tolist(), strict=True))
