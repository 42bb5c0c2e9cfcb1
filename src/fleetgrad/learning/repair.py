"""Detects a simulator that lacks states which the fleet visits, and estimates the missing metric."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.learning.defence import Aggregate
from fleetgrad.learning.metric import Metric, update_covariance
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.rows import ScaledRows, compute_row_norms

_MAX_NORM_RATIO = 2.0
"""Above this result of `_compute_norm_ratio`, the simulator does not cover the fleet's states."""
_MIN_ROW_COUNT = 20
"""With fewer rows the filters miss colluders, who would then choose the repaired metric."""
_MAX_SAMPLE_COUNT = 128


class FilteredRound(NamedTuple):
    aggregate: Aggregate
    metric: Metric
    """The one that whitened `aggregate`: the reference's own, unless it was repaired."""
    norm_ratio: float
    covariance: FloatArray | None
    """Of the fleet's gradients, for the next round."""

    @property
    def row_norm(self) -> float:
        return max(float(np.median(self.aggregate.norms)), self.metric.expected_norm / _MAX_NORM_RATIO)


def aggregate_with_repair(
    reference: Reference,
    gradients: FloatArray,
    corrected: FloatArray,
    covariance: FloatArray | None,
    aggregate_rows: Callable[[FloatArray, float], Aggregate],
    *,
    may_repair: bool,
) -> FilteredRound:
    """Whiten `corrected`, the `gradients` after their staleness correction, and call `aggregate_rows`.

    If they are too scattered for the reference's metric, add the `covariance` of earlier rounds to it. If
    there is none yet, a first pass of the filters selects the rows that give it.
    """
    metric = reference.metric
    rows = metric.whiten_gradients(corrected)
    norm_ratio = _compute_norm_ratio(metric, gradients, rows)
    is_repaired = may_repair and norm_ratio > _MAX_NORM_RATIO and len(rows) >= _MIN_ROW_COUNT
    if not is_repaired or covariance is None:
        aggregate = aggregate_rows(rows, metric.expected_norm)
        if is_repaired:
            covariance = _update_fleet_covariance(None, gradients, aggregate.norms, aggregate.accepted)
        if not is_repaired or covariance is None:
            return FilteredRound(aggregate, metric, norm_ratio, covariance)
    reference_norms = compute_row_norms(rows)
    metric = reference.create_metric(metric.fisher + covariance)
    rows = metric.whiten_gradients(corrected)
    aggregate = aggregate_rows(rows, metric.expected_norm)
    covariance = _update_fleet_covariance(covariance, gradients, reference_norms, aggregate.accepted)
    return FilteredRound(aggregate, metric, norm_ratio, covariance)


def _compute_norm_ratio(metric: Metric, gradients: FloatArray, rows: FloatArray) -> float:
    """Return the median distance of `rows`, the whitened `gradients`, from their center, over its prediction.

    A strong signal lengthens every row and says nothing about the simulator. The center is the median of each
    coefficient, which a minority cannot move out of the honest range.
    """
    stride = 1 + (len(rows) - 1) // _MAX_SAMPLE_COUNT
    distances = np.linalg.norm(rows[::stride] - np.median(rows[::stride], axis=0), axis=1)
    gradient_norm = float(np.median(np.linalg.norm(gradients[::stride], axis=1)))
    return float(np.median(distances)) / metric.predict_spread(gradient_norm)


def _update_fleet_covariance(
    previous: FloatArray | None, gradients: FloatArray, norms: FloatArray, accepted: BoolArray
) -> FloatArray | None:
    """Blend the `accepted` gradients into `previous`, their running covariance.

    They are clipped to the median of their whitened `norms`. Refused rows must not enter: a large eigenvalue
    along the honest mean would cancel it.
    """
    if not accepted.any():
        return previous
    scales = np.minimum(np.median(norms) / np.maximum(norms[accepted], 1e-30), 1).astype(np.float32)
    return update_covariance(previous, ScaledRows(gradients, np.flatnonzero(accepted), scales).copy_rows())
