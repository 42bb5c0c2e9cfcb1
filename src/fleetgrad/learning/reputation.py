"""The reputation filter: collects evidence against agents that move together, even in a changing direction.

The suspects' recent residuals give the direction, and each row's position along it is evidence about its
agent. That is online expectation maximization for a mixture of two groups with persistent members.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.pursuit import SIGNAL_TOLERANCE, compute_tail_influences, estimate_majority
from fleetgrad.learning.residuals import NoiseModel, Residuals

_SHIFT = 2.5
"""Evidence is the log likelihood ratio of a score between this shift and none, in standard deviations."""
_PRIOR_LOG_ODDS = -3.0
_MAX_EVIDENCE_STEP = 5.0
_MAX_EVIDENCE = 15.0
_EVIDENCE_DECAY = 0.9
"""At each of the agent's submissions."""
_ROUND_DECAY = 0.8
"""Of the direction, and of the group's fraction and influence."""
_SUSPECT_FRACTION = 0.2
_GROUP_DISTANCE = 2.5
# Evidence starts to count at the first value of either pair, and counts fully at the second.
_ACTIVE_FRACTIONS = (0.11, 0.15)
"""Of the rows beyond _GROUP_DISTANCE standard deviations of the majority. A Gaussian has 0.006."""
_ACTIVE_INFLUENCES = (0.18, 0.28)
"""The tail influence, in standard deviations of the noise model. A Gaussian has 0.03."""
_MAX_SCORE = 8.0
_MIN_NOISE_FRACTION = 0.5
_MIN_ROW_COUNT = 16


class Assessment(NamedTuple):
    """The filter's state after one round, for that round's agents."""

    agent_indexes: IntArray
    evidence: FloatArray
    direction: FloatArray
    fraction: float
    influence: float


def compute_trust(evidence: FloatArray) -> FloatArray:
    """Return the probability that an agent is honest, relative to that of one with no evidence against it."""
    trust: FloatArray = expit(-_PRIOR_LOG_ODDS - evidence) / expit(-_PRIOR_LOG_ODDS)
    return trust


def _update_average(average: float, value: FloatArray) -> float:
    return _ROUND_DECAY * average + (1 - _ROUND_DECAY) * float(value)


class AgentReputation:
    """One non-negative number per agent (a CUSUM statistic), which a rotation does not change."""

    def __init__(self, width: int) -> None:
        self._evidence: FloatArray = np.zeros(0, np.float32)
        self._direction: FloatArray = np.zeros(width, np.float32)
        self._fraction = self._influence = 0.0

    def get_evidence(self, agent_indexes: IntArray) -> FloatArray:
        if (missing_count := agent_indexes.max(initial=-1) + 1 - len(self._evidence)) > 0:
            self._evidence = np.pad(self._evidence, (0, missing_count))
        return self._evidence[agent_indexes]

    def assess_round(self, residuals: Residuals, suspicions: FloatArray, noise: NoiseModel) -> Assessment:
        """`suspicions`, in [0, 1], come from other filters and only steer the direction. Stores nothing."""
        evidence = self.get_evidence(residuals.agent_indexes)
        if len(evidence) < _MIN_ROW_COUNT:
            return Assessment(residuals.agent_indexes, _EVIDENCE_DECAY * evidence, self._direction, 0, 0)
        scores, noise_ratio = self._compute_scores(residuals, expit(_PRIOR_LOG_ODDS + evidence), noise)
        fraction = _update_average(self._fraction, (scores > _GROUP_DISTANCE).mean())
        noise_scores = np.minimum(scores / noise_ratio, _MAX_SCORE)
        influence = _update_average(self._influence, compute_tail_influences(noise_scores))
        ratios = np.clip(_SHIFT * (scores - _SHIFT / 2), -_MAX_EVIDENCE_STEP, _MAX_EVIDENCE_STEP)
        # A fixed fraction finds a large group. Probabilities would follow the heaviest honest tail instead.
        priorities = evidence + _SHIFT * scores + _MAX_EVIDENCE_STEP * suspicions
        suspects = residuals.rows[np.argsort(-priorities)[: round(_SUSPECT_FRACTION * len(priorities))]]
        direction = _ROUND_DECAY * self._direction + (suspects - residuals.rows.mean(axis=0)).sum(axis=0)
        # Without a group that moves the mean, a high score is the tail of the honest buildings.
        activity = max(
            np.interp(fraction, _ACTIVE_FRACTIONS, (0, 1)), np.interp(influence, _ACTIVE_INFLUENCES, (0, 1))
        )
        evidence = np.clip(_EVIDENCE_DECAY * evidence + activity * ratios, 0, _MAX_EVIDENCE)
        return Assessment(residuals.agent_indexes, evidence, direction, fraction, influence)

    def record_round(self, assessment: Assessment) -> None:
        self._evidence[assessment.agent_indexes] = assessment.evidence
        _, _, self._direction, self._fraction, self._influence = assessment

    def change_block(self, transition: FloatArray) -> None:
        self._direction = self._direction @ transition

    def _compute_scores(
        self, residuals: Residuals, priors: FloatArray, noise: NoiseModel
    ) -> tuple[FloatArray, float]:
        """Return each row's position along the other suspects' direction, and the noise model's deviation.

        Both are in standard deviations of the majority. The second is larger if some buildings' gradients
        are noisier in that direction, or if the noise model has absorbed a group.
        """
        contrasts, rows = priors - priors.mean(), noise.metric.whiten_gradients(residuals.rows)
        # The earlier rounds sharpen a steady direction, and blur one that changes every round.
        directions = np.outer(
            np.array([_ROUND_DECAY, 0], np.float32), noise.metric.whiten_gradients(self._direction)
        )
        directions += contrasts @ rows
        tests = noise.metric.unwhiten_step(directions)
        deviations = np.sqrt(noise.compute_variances(tests)) + 1e-20
        products = (directions @ rows.T - contrasts * np.vecdot(rows, rows)) / deviations[:, None]
        centers, scales = estimate_majority(products)
        tolerances = SIGNAL_TOLERANCE * residuals.signal_norm * np.linalg.norm(tests, axis=1) / deviations
        scales = np.maximum(scales, np.maximum(tolerances, _MIN_NOISE_FRACTION))
        scores = (products - centers[:, None]) / scales[:, None]
        index = (scores > _GROUP_DISTANCE).sum(axis=1).argmax()
        return scores[index], max(1 / float(scales[index]), 1)
