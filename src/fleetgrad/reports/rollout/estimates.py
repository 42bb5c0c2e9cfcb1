"""Estimates of what the mean meter would read if every device were in one arm, with 95% intervals.

Each arm regresses its readings on the same meters' pre-rollout readings, and predicts at the pre-rollout mean
of both arms. Randomization makes this valid even if the relation is not linear.
"""

from dataclasses import dataclass

import numpy as np
from scipy.special import stdtrit

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.reports.statistics import Estimate

_UPPER_PROBABILITY = 0.975
_RESAMPLE_COUNT = 400


@dataclass(frozen=True)
class ArmMeans:
    values: FloatArray
    """Shape (columns,)."""
    meter_counts: IntArray
    influences: FloatArray
    """Each meter's leave-one-out contribution to the error (HC3), with shape (meters, columns)."""

    def add_means(self, other: "ArmMeans", factors: FloatArray | float = 1.0) -> "ArmMeans":
        """Return `factors` times these means plus `other`, which must be of the same meters."""
        influences = factors * self.influences + other.influences
        return ArmMeans(factors * self.values + other.values, self.meter_counts, influences)

    def compute_standard_errors(self) -> FloatArray:
        errors: FloatArray = np.sqrt(np.einsum("ij,ij->j", self.influences, self.influences))
        return errors

    def compute_margins(self) -> FloatArray:
        """Return the half-widths. A variance that a few meters dominate has few degrees of freedom."""
        squares = np.square(self.influences, dtype=np.float64)
        variances = squares.sum(axis=0)
        spreads = np.einsum("ij,ij->j", squares, squares) - variances**2 / self.meter_counts
        degrees = np.clip(2 * variances**2 / np.maximum(spreads, 1e-100), 2, self.meter_counts - 2)
        margins: FloatArray = stdtrit(degrees, _UPPER_PROBABILITY) * np.sqrt(variances)
        return margins

    def estimate_columns(self) -> list[Estimate]:
        pairs = zip(self.values.tolist(), self.compute_margins().tolist(), strict=True)
        return [Estimate(value, value - margin, value + margin) for value, margin in pairs]

    def estimate_maximum(self) -> Estimate:
        """Estimate the largest column, without the upward bias of the largest noisy mean.

        The means plus and minus a resampled error are two independent estimates. One selects the column and
        the other measures it. The limits allow for any column being the largest.
        """
        multipliers = np.random.default_rng(0).standard_normal((_RESAMPLE_COUNT, len(self.influences)))
        noise = multipliers @ self.influences
        values, margins = self.values, self.compute_margins()
        selected = (values + noise).argmax(axis=1, keepdims=True)
        # The noise of a fixed column has mean 0, and cancels most of the resampling error.
        value = np.take_along_axis(values - noise, selected, axis=1).mean() + noise[:, values.argmax()].mean()
        overshoot = max(np.quantile(noise.max(axis=1), _UPPER_PROBABILITY), margins[values.argmax()])
        low, high = float(values.max() - overshoot), float((values + margins).max())
        return Estimate(float(np.clip(value, low, high)), low, high)


def _sum_products(first: FloatArray, second: FloatArray) -> FloatArray:
    sums: FloatArray = np.ones(len(first), first.dtype) @ (first * second)  # rounds less than `sum(axis=0)`
    return sums


def estimate_arm_means(outcomes: FloatArray, covariates: FloatArray, weights: FloatArray) -> ArmMeans:
    """Fit each column by weighted least squares, and predict at covariate 0. A NaN outcome has no weight.

    `outcomes` and `covariates` have shape (meters, columns), and the covariates of both arms together
    have mean 0. `weights` are the inverse probabilities of the meters' assignment to this arm.
    """
    is_present = ~np.isnan(outcomes)
    shares, residuals = (
        weights.astype(outcomes.dtype)[:, None] * is_present,
        np.where(is_present, outcomes, 0),
    )
    shares /= shares.sum(axis=0, dtype=np.float64).astype(outcomes.dtype)
    outcome_means, covariate_means = _sum_products(shares, residuals), _sum_products(shares, covariates)
    deviations = covariates - covariate_means
    variances = _sum_products(shares, deviations**2)
    # A covariate that is constant within the arm predicts nothing.
    scaled = deviations / np.where(variances > 1e-8 * covariate_means**2 + 1e-20, variances, np.inf)
    residuals -= outcome_means
    slopes = _sum_products(shares, scaled * residuals)
    residuals -= slopes * deviations
    leverages = np.minimum(shares * (1 + scaled * deviations), 0.99)
    influences = shares * (1 - scaled * covariate_means) * residuals / (1 - leverages)
    return ArmMeans(outcome_means - slopes * covariate_means, is_present.sum(axis=0), influences)


def widen_estimate(estimate: Estimate, margins: FloatArray) -> Estimate:
    """Give `estimate` at least the (lower, upper) `margins`, and those of its rounding error."""
    value, (below, above) = estimate.value, np.maximum(margins, 1e-5 * abs(estimate.value)).tolist()
    return Estimate(value, min(estimate.low, value - below), max(estimate.high, value + above))


def include_interval(estimate: Estimate, other: Estimate, factor: float) -> Estimate:
    """Widen the interval of `estimate` to include that of `other` times the positive `factor`."""
    return Estimate(
        estimate.value, min(estimate.low, factor * other.low), max(estimate.high, factor * other.high)
    )


def subtract_estimates(first: Estimate, second: Estimate) -> Estimate:
    """Combine independent intervals, which may be asymmetric, by adding their margins in quadrature."""
    value = first.value - second.value
    return Estimate(
        value,
        value - float(np.hypot(first.value - first.low, second.high - second.value)),
        value + float(np.hypot(first.high - first.value, second.value - second.low)),
    )
