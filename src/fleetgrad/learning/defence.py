"""The order of the filters and the aggregate: from one round's whitened rows to one direction."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.collusion import find_colluders, find_long_aligned_rows
from fleetgrad.learning.concentration import compute_clipping_scales, compute_row_norms
from fleetgrad.learning.history import AgentHistory, Residuals, compute_residuals
from fleetgrad.learning.interface import GradientBatch
from fleetgrad.learning.rows import ScaledRows

_PLAIN_MEAN_SCALE = 2 / 3
"""The pessimistic aggregate is about this much shorter, so the same `step_size` is the best one for both."""


class Aggregate(NamedTuple):
    mean: FloatArray
    """Whitened."""
    plain_mean: FloatArray
    accepted: BoolArray
    residuals: Residuals | None
    diagnostics: Mapping[str, float]


def filter_gradients(
    gradients: FloatArray,
    adversary_bound: int,
    config: LearningConfig,
    rng: np.random.Generator,
    expected_norm: float = 0.0,
    weights: FloatArray | None = None,
) -> ScaledRows:
    """Return the clipped rows of finite, whitened float32 `gradients` that pass both filters."""
    norms = compute_row_norms(gradients)
    scales = compute_clipping_scales(
        norms, adversary_bound, expected_norm, config.false_rejection_probability
    )
    if not config.collusion_filter:
        return ScaledRows.from_scales(gradients, scales)
    is_aligned = find_long_aligned_rows(gradients, norms, adversary_bound) & (scales > 0)
    rows = ScaledRows.from_scales(gradients, scales * ~is_aligned)
    row_weights = np.ones(len(rows)) if weights is None else weights[rows.indexes]
    remaining_bound = adversary_bound - int(is_aligned.sum())
    return rows.reweight_rows(~find_colluders(rows, remaining_bound, row_weights, rng))


class NoDefence:
    """The weighted mean of every row, for `algorithm = "unfiltered"`."""

    def record_round(self, residuals: Residuals) -> None:
        """Add a committed round to the agents' history."""

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        """Do the work that needs no gradients. `transition` is that of `Reference`."""

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
    ) -> Aggregate:
        """`rows` are the gradients of `batch`, whitened and corrected for staleness. Stores nothing."""
        mean = weights @ rows / weights.sum()
        return Aggregate(_PLAIN_MEAN_SCALE * mean, mean, np.ones(len(rows), bool), None, {})


class Defence(NoDefence):
    """The filters, then the pessimistic aggregate."""

    def __init__(self, config: LearningConfig, width: int) -> None:
        self._config = config
        self._history = AgentHistory(width)

    def record_round(self, residuals: Residuals) -> None:
        self._history.record_round(residuals)

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        if transition is not None:
            self._history.change_block(transition)
        self._history.update_tests(rng)

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
    ) -> Aggregate:
        config = self._config
        kept = filter_gradients(rows, batch.adversary_bound, config, rng, expected_norm, weights)
        residuals = compute_residuals(kept, batch.agent_indexes, weights) if config.history_filter else None
        history_weights = (
            np.ones(len(kept)) if residuals is None else self._history.compute_weights(residuals)
        )
        kept_weights = weights[kept.indexes]
        weighted = kept.reweight_rows(kept_weights * history_weights / kept_weights[kept_weights > 0].mean())
        if config.pessimistic_aggregate:
            mean = compute_pessimistic_mean(weighted, batch.adversary_bound)
        else:
            mean = _PLAIN_MEAN_SCALE * weighted.mean
        diagnostics = {
            "coalition_fraction": self._history.coalition_fraction,
            "mean_history_weight": float(history_weights.mean()),
        }
        accepted = np.isin(np.arange(len(rows)), kept.indexes)
        return Aggregate(mean, weighted.mean, accepted, residuals, diagnostics)
