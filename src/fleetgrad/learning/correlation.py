"""The correlation filter: finds agents whose gradients move together, even in a direction that changes.

Each agent has a loading. The highest loadings combine the last rounds' residuals into a direction, and each
row's position along that direction updates its agent's loading. That is power iteration on the correlations
between agents, so evidence adds up over an agent's submissions although no two need share a direction.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.agent_table import AgentTable
from fleetgrad.learning.pursuit import estimate_majority
from fleetgrad.learning.residuals import NoiseModel, Residuals

_AGENT_DECAY = 0.93
"""Of a loading, at each of the agent's submissions."""
_ROUND_DECAY = 0.85
"""Of the direction."""
_TAIL_START = 0.3
"""Only the part of a score above this enters the direction, which favours a group over a spread."""
_INITIAL_CONTRAST = 1e-3
_MAX_POSITION = 2.5
"""In standard deviations of the round."""
_SIGNAL_TOLERANCE = 1.5
"""Positions are in this multiple of the signal's norm, if that exceeds their standard deviation."""
_MIN_FEEDBACK_COUNT = 10
"""Until the policy has had this many round trips of feedback, honest building types move together too."""
_MIN_ROW_COUNT = 16
_SAMPLE_SIZE = 1000
_MIN_SCALE = 0.6
"""Of the majority's scores. Independent positions give 0.7 beside a separate fifth, and 1 without it."""
_GROUP_DISTANCE = 3.0
_GROUP_FRACTIONS = (0.12, 0.16)
"""Of the agents beyond _GROUP_DISTANCE. Weights start to fall at the first value, and fully at the second."""
_HALF_WEIGHT_DISTANCE = 2.4
_WEIGHT_SLOPE = 3.0


class _State(NamedTuple):
    direction: FloatArray
    recent_scores: FloatArray
    sign: float = 1.0
    """Of the side on which the scores have their longer tail."""


class Assessment(NamedTuple):
    """The filter's state after one round, and its result for that round's agents."""

    state: _State
    agent_indexes: IntArray
    columns: FloatArray
    """Each agent's loading, and the standard deviation that it would have from independent positions."""
    weights: FloatArray
    group_fraction: float = 0.0


def _compute_positions(
    residuals: Residuals, contrasts: FloatArray, earlier_direction: FloatArray, noise: NoiseModel
) -> FloatArray:
    """Return each row's position along the direction that the other rows and the earlier rounds give."""
    rows = noise.metric.whiten_gradients(residuals.rows)
    direction = noise.metric.whiten_gradients(earlier_direction) + contrasts @ rows
    # Positions do not depend on the direction's length, and its product with huge rows could overflow.
    length = max(float(np.linalg.norm(direction.astype(np.float64))), 1)
    direction /= length
    products = rows @ direction - contrasts / length * np.vecdot(rows, rows)
    test_norm = float(np.linalg.norm(noise.metric.unwhiten_step(direction)))
    scale = max(float(products.std()), _SIGNAL_TOLERANCE * residuals.signal_norm * test_norm, 1e-20)
    positions: FloatArray = (products - np.median(products)) / scale
    return positions.clip(-_MAX_POSITION, _MAX_POSITION)


class AgentCorrelation:
    def __init__(self, width: int) -> None:
        self._table = AgentTable(2)
        self._state = _State(np.zeros(width, np.float32), np.zeros(0, np.float32))

    def assess_round(
        self, residuals: Residuals, noise: NoiseModel, rng: np.random.Generator, feedback_count: float
    ) -> Assessment:
        """Stores nothing."""
        agent_indexes, row_count, state = residuals.agent_indexes, len(residuals.rows), self._state
        loadings, deviations = columns = self._table.get_columns(agent_indexes)
        if row_count < _MIN_ROW_COUNT or feedback_count < _MIN_FEEDBACK_COUNT:
            return Assessment(state, agent_indexes, columns, np.ones(row_count))
        contrasts = state.sign * np.maximum(state.sign * loadings - _TAIL_START * deviations, 0)
        contrasts += _INITIAL_CONTRAST * rng.standard_normal(row_count, np.float32)
        contrasts = (contrasts - contrasts.mean()) / contrasts.std()
        direction = _ROUND_DECAY * state.direction
        loadings = _AGENT_DECAY * loadings + _compute_positions(residuals, contrasts, direction, noise)
        deviations = np.hypot(_AGENT_DECAY * deviations, 1)

        scores = np.concatenate([loadings / deviations, state.recent_scores])
        center, scale = estimate_majority(scores[None])
        distances = (scores - center) / np.maximum(scale, _MIN_SCALE)
        sign = 1.0 if (distances**3).sum() >= 0 else -1.0
        fraction = float((sign * distances > _GROUP_DISTANCE).sum() / max(len(scores), _SAMPLE_SIZE))
        suspicions = expit(_WEIGHT_SLOPE * (sign * distances[:row_count] - _HALF_WEIGHT_DISTANCE))
        weights = 1 - np.interp(fraction, _GROUP_FRACTIONS, (0, 1)) * suspicions
        state = _State(direction + contrasts @ residuals.rows, scores[:_SAMPLE_SIZE], sign)
        return Assessment(state, agent_indexes, np.array([loadings, deviations]), weights, fraction)

    def record_round(self, assessment: Assessment) -> None:
        self._table.set_columns(assessment.agent_indexes, assessment.columns)
        self._state = assessment.state

    def change_block(self, transition: FloatArray) -> None:
        self._state = self._state._replace(direction=self._state.direction @ transition)
