"""The history filter: removes the pull of agents that deviate in the same way round after round.

An honest gradient is mostly sampling noise, which averages out over an agent's submissions. A colluder's
shift does not, so a shift that no single round can show separates the colluders' running sums from the rest.
"""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray, process_row_chunks
from fleetgrad.learning.pursuit import SIGNAL_TOLERANCE, TAIL_START, TEST_COUNT, find_group_tests
from fleetgrad.learning.residuals import NoiseModel, Residuals
from fleetgrad.learning.rows import ScaledRows

DECAY = 0.9
"""Of an agent's sum, at each of its submissions."""
COALITION_FRACTION = 0.14
COALITION_DISTANCE = 3.2
"""A test finds a coalition if COALITION_FRACTION of the agents score above this. Honest tails reach 11%."""
COALITION_LIMIT = 2.0
"""Above this score on such a test, an agent's weight falls with the fourth power of the score."""
MAX_INFLUENCE = 0.6
"""A smaller group may be honest buildings that the policy hurts, so it keeps up to this tail influence."""
MAX_NORM_RATIO = 1.6
"""The weight also falls if an agent's sum is this much longer than independent residuals would make it."""

_OVERFIT_AGENT_COUNT = 30
"""The search finds more by chance among few agents. At this count a coalition must be twice as distant."""
_MAX_COMPONENTS = 16
_MAX_TABLE_VALUES = 2**28
_MAX_SAMPLE_SIZE = 3000
_ROWS_PER_COMPONENT = 40


class _Sums(NamedTuple):
    """Decaying sums of the residuals of several agents."""

    rows: FloatArray
    variances: FloatArray
    """Of each sum, over that of one residual."""
    energies: FloatArray
    """The squared norm of each sum if its residuals were orthogonal."""
    signals: FloatArray
    """The same sum over the norms of the rounds' signals."""
    overlaps: FloatArray
    """Per test, what a sum scores only because the test was fitted on it."""

    def compute_repetition_weights(self) -> FloatArray:
        """Return low weights for agents that repeat a gradient, which could also serve as decoy groups."""
        squared_ratios = np.vecdot(self.rows, self.rows) / (self.energies + 1e-6)
        weights: FloatArray = np.maximum(squared_ratios / MAX_NORM_RATIO**2, 1) ** -2
        return weights


def _saturate_rows(rows: FloatArray) -> FloatArray:
    """Clip to the range of the table's float16. An infinite sum would never decay, and fail every refit."""
    limit = np.finfo(np.float16).max
    return rows.clip(-limit, limit)


def compute_score_limits(scores: FloatArray) -> FloatArray:
    """Return, per test, the largest cap on the scores that keeps the tail influence within MAX_INFLUENCE."""
    excesses = np.sort(np.maximum(scores - TAIL_START, 0), axis=1)
    row_count = scores.shape[1]
    influences = (excesses.cumsum(axis=1) + excesses * np.arange(row_count - 1, -1, -1)) / row_count
    caps = [np.interp(MAX_INFLUENCE, *pair, right=np.inf) for pair in zip(influences, excesses, strict=True)]
    return np.array([TAIL_START + cap for cap in caps])


class AgentHistory:
    """Each agent's decaying sum of residuals, in a table of bounded size. Agent i uses slot i % capacity."""

    def __init__(self, width: int) -> None:
        self._capacity = capacity = min(_MAX_TABLE_VALUES // width, 2**20)
        variances, energies, signals = np.zeros((3, capacity), np.float32)
        overlaps = np.zeros((capacity, TEST_COUNT), np.float32)
        self._table = _Sums(np.zeros((capacity, width), np.float16), variances, energies, signals, overlaps)
        self._owners = np.full(capacity, -1)
        self._recent_slots: IntArray = np.zeros(0, np.int64)
        self._fitted_slots = self._recent_slots
        self._directions: FloatArray = np.zeros((0, width), np.float32)
        self._centers: FloatArray = np.zeros(0)
        self._limits: FloatArray = np.zeros((0, 1))
        self._exponents: IntArray = np.zeros((0, 1), np.int64)
        self.coalition_fraction = 0.0
        """The largest fraction of recent agents above COALITION_DISTANCE on any test."""

    def compute_weights(self, residuals: Residuals) -> FloatArray:
        """Return a weight in (0, 1] per row, from the agent's history including that row. Stores nothing."""

        def compute_chunk_weights(chunk: slice) -> FloatArray:
            sums = self._add_residuals(residuals.select_rows(chunk))
            ratios = np.maximum(self._compute_scores(sums) / self._limits, 1)
            group_weights = (ratios**-self._exponents).min(axis=0, initial=1)
            weights: FloatArray = np.minimum(group_weights, sums.compute_repetition_weights())
            return weights

        return np.concatenate(process_row_chunks(compute_chunk_weights, len(residuals.rows)))

    def record_round(self, residuals: Residuals) -> None:
        slots = residuals.agent_indexes % self._capacity
        # The last agent of a shared slot takes it, so no two threads use the same slot.
        unique_slots, reversed_indexes = np.unique(slots[::-1], return_index=True)

        def store_chunk(chunk: slice) -> None:
            selected = residuals.select_rows(len(slots) - 1 - reversed_indexes[chunk])
            sums = self._add_residuals(selected)
            sums = sums._replace(rows=_saturate_rows(sums.rows))
            for column, values in zip(self._table, sums, strict=True):
                column[unique_slots[chunk]] = values
            self._owners[unique_slots[chunk]] = selected.agent_indexes

        process_row_chunks(store_chunk, len(unique_slots))
        earlier_slots = self._recent_slots[~np.isin(self._recent_slots, slots)]
        self._recent_slots = np.concatenate([slots, earlier_slots])[: max(_MAX_SAMPLE_SIZE, len(slots))]

    def change_block(self, transition: FloatArray) -> None:
        """Replace each sum by its best linear prediction in the next block, sum @ transition."""
        slots, rows = np.flatnonzero(self._owners >= 0), self._table.rows
        for chunk in np.array_split(slots, 1 + len(slots) // _MAX_SAMPLE_SIZE):
            rows[chunk] = _saturate_rows(rows[chunk].astype(np.float32) @ transition)

    def update_tests(self, noise: NoiseModel, rng: np.random.Generator) -> None:
        """Search the most recently seen agents for coalitions."""
        slots = rng.permutation(self._recent_slots)[:_MAX_SAMPLE_SIZE]
        width = self._directions.shape[1]
        component_count = min(_MAX_COMPONENTS, len(slots) // _ROWS_PER_COMPONENT, width)
        if component_count == 0:
            return
        sums = _Sums(*(column[slots].astype(np.float32) for column in self._table))
        repetition_weights = sums.compute_repetition_weights()
        scales = repetition_weights / np.sqrt(sums.variances)
        rows = ScaledRows.from_scales(noise.metric.whiten_gradients(sums.rows), scales)
        tests = find_group_tests(rows, component_count, rng, power_iterations=5, refinements=3)
        directions = noise.metric.unwhiten_step(tests.directions)
        # A group's own states can be rare in the majority, whose spread then understates the noise.
        deviations = np.maximum(noise.compute_variances(directions), 1) ** 0.5
        self._directions, self._centers = directions / deviations[:, None], tests.centers / deviations
        sums.overlaps[:, : len(directions)] = tests.overlaps.T / deviations / scales[:, None]
        self._table.overlaps[self._fitted_slots] = 0
        self._table.overlaps[slots], self._fitted_slots = sums.overlaps, slots
        scores = self._compute_scores(sums) * repetition_weights
        fractions = (scores > COALITION_DISTANCE * (1 + _OVERFIT_AGENT_COUNT / len(slots))).mean(axis=1)
        is_coalition = fractions >= COALITION_FRACTION
        self._limits = np.where(is_coalition, COALITION_LIMIT, compute_score_limits(scores))[:, None]
        self._exponents = np.where(is_coalition, 4, 1)[:, None]
        self.coalition_fraction = float(fractions.max())

    def _compute_scores(self, sums: _Sums) -> FloatArray:
        """Return the scores of each test, in standard deviations of the majority's."""
        directions, deviations = self._directions, np.sqrt(sums.variances)
        products = directions @ sums.rows.T - sums.overlaps.T[: len(directions)]
        tolerances = SIGNAL_TOLERANCE * np.outer(np.linalg.norm(directions, axis=1), sums.signals)
        scores: FloatArray = (products - self._centers[:, None] * deviations) / np.maximum(
            deviations, tolerances
        )
        return scores

    def _add_residuals(self, residuals: Residuals) -> _Sums:
        slots, table = residuals.agent_indexes % self._capacity, self._table
        decays = np.float32(DECAY) * (self._owners[slots] == residuals.agent_indexes)
        return _Sums(
            decays[:, None] * table.rows[slots] + residuals.rows,
            np.maximum(decays**2 * table.variances[slots] + residuals.weights**2, 1),
            decays**2 * table.energies[slots] + np.vecdot(residuals.rows, residuals.rows),
            decays * table.signals[slots] + residuals.weights * residuals.signal_norm,
            decays[:, None] * table.overlaps[slots],
        )
