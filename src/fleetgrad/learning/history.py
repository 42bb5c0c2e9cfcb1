"""The history filter: limits the pull of any group of agents that deviates in the same way round after round.

An honest gradient is mostly sampling noise, which averages out over an agent's submissions. A colluder's
shift does not, so a shift that no single round can show separates the colluders' running sums from the rest.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.metric import Metric, update_covariance
from fleetgrad.learning.pursuit import TAIL_START, compute_tail_influences, find_group_tests
from fleetgrad.learning.rows import ScaledRows

DECAY = 0.9
MAX_INFLUENCE = 0.4
FLOOR = 1.0
COALITION_FRACTION = 0.14
COALITION_DISTANCE = 3.0
COALITION_LIMIT = 2.0
COMPONENTS = 16
REFINEMENTS = 3
REFIT = 4
DAMPING = 0.3

_MAX_TABLE_VALUES = 2**28
_MAX_SAMPLE_SIZE = 3000
_ROWS_PER_COMPONENT = 40


class Residuals(NamedTuple):
    """One round's accepted gradients as they entered the aggregate: whitened, clipped, centered, weighted."""

    agent_indexes: IntArray
    rows: FloatArray
    weights: FloatArray


def compute_residuals(rows: ScaledRows, agent_indexes: IntArray, weights: FloatArray) -> Residuals:
    """`agent_indexes` and `weights`, which are at most one, have an element for each row of `rows.source`."""
    weights = weights[rows.indexes]
    residuals = rows.source[rows.indexes]
    residuals *= rows.scales[:, None]
    residuals -= weights @ residuals / weights.sum()
    residuals *= weights[:, None]
    return Residuals(agent_indexes[rows.indexes], residuals, weights)


def compute_score_limits(scores: FloatArray) -> FloatArray:
    """Return, per test, the largest cap on the scores that brings the tail influence within MAX_INFLUENCE."""
    excesses = np.sort(np.maximum(scores - TAIL_START, 0), axis=1)
    row_count = scores.shape[1]
    influences = (excesses.cumsum(axis=1) + excesses * np.arange(row_count - 1, -1, -1)) / row_count
    limits = [
        np.interp(MAX_INFLUENCE, *pair, right=np.inf) for pair in zip(influences, excesses, strict=True)
    ]
    return TAIL_START + np.array(limits)


class AgentHistory:
    """Each agent's decaying sum of residuals, in a table of bounded size. Agent i uses slot i % capacity."""

    def __init__(self, width: int) -> None:
        self._capacity = min(_MAX_TABLE_VALUES // width, 2**20)
        self._sums = np.zeros((self._capacity, width), np.float16)
        self._variances = np.zeros(self._capacity, np.float32)
        self._owners = np.full(self._capacity, -1)
        self._recent_slots: IntArray = np.zeros(0, np.int64)
        self._covariance: FloatArray = np.eye(width, dtype=np.float32)
        self._round_count = 0
        self._directions: FloatArray = np.zeros((0, width), np.float32)
        self._centers: FloatArray = np.zeros(0)
        self._limits: FloatArray = np.zeros(0)
        self._powers: FloatArray = np.zeros(0)
        self.influence = 0.0
        """The largest tail influence of any test."""

    def compute_weights(self, residuals: Residuals) -> FloatArray:
        """Return a weight in (0, 1] per row, from the agent's history including that row. Stores nothing."""
        sums, variances = self._add_residuals(residuals)
        scores = self._directions @ sums.T / np.sqrt(variances) - self._centers[:, None]
        weights: FloatArray = (np.maximum(scores / self._limits[:, None], 1) ** -self._powers[:, None]).min(
            axis=0, initial=1
        )
        return weights.astype(np.float32)

    def record_round(self, residuals: Residuals) -> None:
        slots = residuals.agent_indexes % self._capacity
        self._sums[slots], self._variances[slots] = self._add_residuals(residuals)
        self._owners[slots] = residuals.agent_indexes
        earlier_slots = self._recent_slots[~np.isin(self._recent_slots, slots)]
        self._recent_slots = np.concatenate([slots, earlier_slots])[: max(_MAX_SAMPLE_SIZE, len(slots))]
        self._covariance = update_covariance(self._covariance, residuals.rows)
        self._round_count += 1

    def change_block(self, transition: FloatArray) -> None:
        """Replace each sum by its best linear prediction in the next block, sum @ transition."""
        slots = np.flatnonzero(self._owners >= 0)
        for chunk in np.array_split(slots, 1 + len(slots) // _MAX_SAMPLE_SIZE):
            self._sums[chunk] = self._sums[chunk].astype(np.float32) @ transition
        self._covariance = np.eye(len(transition), dtype=np.float32)
        self._round_count = 0

    def update_tests(self, rng: np.random.Generator) -> None:
        """Fit the tests to the most recently seen agents, every REFIT rounds."""
        slots = rng.permutation(self._recent_slots)[:_MAX_SAMPLE_SIZE]
        component_count = min(COMPONENTS, len(slots) // _ROWS_PER_COMPONENT, len(self._covariance))
        if self._round_count % REFIT or component_count == 0:
            return
        metric = Metric(self._covariance, DAMPING)
        rows = metric.whiten_gradients(self._sums[slots].astype(np.float32))
        scaled_rows = ScaledRows.from_scales(rows, self._variances[slots] ** -0.5)
        tests = find_group_tests(
            scaled_rows, component_count, rng, power_iterations=5, refinements=REFINEMENTS
        )
        directions = metric.unwhiten_step(tests.directions)
        # A group's own states can be rare in the majority, whose spread then understates the noise.
        noise = np.sqrt(np.vecdot(directions @ self._covariance, directions))
        scales = np.maximum(FLOOR * noise, 1)
        scores = tests.scores / scales[:, None]
        self._directions, self._centers = directions / scales[:, None], tests.centers / scales
        is_coalition = np.quantile(scores, 1 - COALITION_FRACTION, axis=1) > COALITION_DISTANCE
        self._limits = np.where(is_coalition, COALITION_LIMIT, compute_score_limits(scores))
        self._powers = np.where(is_coalition, 4, 1)
        self.influence = float(compute_tail_influences(scores).max())

    def _add_residuals(self, residuals: Residuals) -> tuple[FloatArray, FloatArray]:
        """Return the agents' sums after `residuals`, and each sum's variance over that of one row."""
        slots = residuals.agent_indexes % self._capacity
        decays = np.float32(DECAY) * (self._owners[slots] == residuals.agent_indexes)
        variances = np.maximum(decays**2 * self._variances[slots] + residuals.weights**2, 1)
        return decays[:, None] * self._sums[slots] + residuals.rows, variances
