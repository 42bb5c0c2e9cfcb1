"""Inference from other assignments of the same meters to the arms, which needs no normal distribution.

A small arm often lacks the fleet's few large meters. Its own readings then show neither its error nor its
variance, but those of both arms together do.
"""

import math
from itertools import chain

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray

_BATCH_COUNT, _BATCH_SIZE = 27, 37
"""With the actual assignment there are 1,000, so that 2.5% of them is a whole number."""
_TAIL_PROBABILITIES = (0.025, 0.975)
_MAX_PROPORTIONAL_FACTOR = 4
_MIN_TESTED_DEVIATIONS = 2.5
_BALANCE_DRAW_COUNT = 4000
BALANCE_TAIL_PROBABILITY = 0.0025


def _sum_acting_terms(terms: FloatArray, is_acting: BoolArray, rng: np.random.Generator) -> FloatArray:
    """Return the sum of the acting meters' `terms` in the actual assignment, and then in each permutation."""
    batch = rng.permuted(np.tile(is_acting[:, None], _BATCH_SIZE), axis=0).astype(np.float32)
    # Permuting a whole batch again is several times faster than permuting each assignment.
    batches = (batch.take(rng.permutation(len(batch)), axis=0) for _ in range(_BATCH_COUNT))
    rows = terms.reshape(len(terms), -1)
    sums = [assignments.T @ rows for assignments in chain([is_acting[:, None].astype(np.float32)], batches)]
    return np.concatenate(sums).reshape(-1, *terms.shape[1:])


def _predict_means(sums: FloatArray) -> FloatArray:
    """Return an arm's regressions of (outcome, is_acting) at covariate 0, from the sums of its terms."""
    means = sums[1:] / sums[0]
    covariate, variance = means[0], means[1] - means[0] ** 2
    slopes = (means[4:] - covariate * means[2:4]) / np.where(variance > 1e-5 * means[1], variance, np.inf)
    predictions: FloatArray = means[2:4] - slopes * covariate
    return predictions


def compute_permutation_margins(
    outcomes: FloatArray, covariates: FloatArray, is_acting: BoolArray, fractions: FloatArray
) -> FloatArray:
    """Return the margins below and above each column's difference, with shape (2, columns).

    They include each effect that a permutation test does not reject, whether it is equal for all meters or
    proportional to their use. The arguments are as in `estimate_arm_means`, for both arms.
    """
    is_present = ~np.isnan(outcomes)
    values = np.where(is_present, np.broadcast_arrays(outcomes, is_acting[:, None]), 0)
    covariates = np.where(is_present, covariates, 0)
    terms = np.stack(
        [is_present, covariates, covariates**2, *values, *(values * covariates)], 1, dtype=np.float32
    )
    rng, sums = np.random.default_rng(0), np.zeros((2, 1 + _BATCH_COUNT * _BATCH_SIZE, *terms.shape[1:]))
    for fraction in np.unique(fractions):
        stratum_terms, arms = terms[fractions == fraction], is_acting[fractions == fraction]
        acting_sums = _sum_acting_terms(stratum_terms, arms, rng)
        sums[0] += acting_sums / fraction
        sums[1] += (stratum_terms.sum(axis=0, dtype=np.float64) - acting_sums) / (1 - fraction)
    with np.errstate(divide="ignore", invalid="ignore"):
        acting, control = (_predict_means(arm_sums.swapaxes(0, 1)) for arm_sums in sums)
        acting_means, control_means = acting[0, 0], control[0, 0]
        difference, (permuted_differences, overlaps) = acting_means - control_means, (acting - control)[:, 1:]
        # The estimator is linear: without this effect, a permutation's difference equals the actual one.
        effects = (difference - permuted_differences) / (1 - overlaps)
        effects = np.where(np.isfinite(effects), effects, difference)
        limits = np.quantile(effects, _TAIL_PROBABILITIES, axis=0, method="weibull")
        factors = np.nan_to_num(control_means / (acting_means - limits), nan=1)
    factors = np.where(factors > 0, factors, 1).clip(1 / _MAX_PROPORTIONAL_FACTOR, _MAX_PROPORTIONAL_FACTOR)
    offsets = np.concatenate([limits, limits * factors]) - difference
    return np.array([-offsets.min(axis=0), offsets.max(axis=0)])


def _compute_smaller_tail(counts: IntArray, actual_count: int) -> float:
    return float(min(np.mean(counts <= actual_count), np.mean(counts >= actual_count)))


def compute_tail_probability(acting_count: int, fractions: FloatArray) -> float:
    """Return the probability of so many, or so few, acting devices among those assigned with `fractions`."""
    values, sizes = np.unique(fractions, return_counts=True)
    counts = np.random.default_rng(0).binomial(sizes, values, (_BALANCE_DRAW_COUNT, len(values)))
    return _compute_smaller_tail(counts.sum(axis=1), acting_count)


def _compute_count_probabilities(is_acting: BoolArray, selected_count: int) -> FloatArray:
    """Return the hypergeometric probabilities that 0 to `selected_count` of as many random devices act."""
    acting_counts, control_counts = np.arange(selected_count + 1), np.arange(selected_count, -1, -1)
    cells = np.array(
        [acting_counts, control_counts, is_acting.sum() - acting_counts, (~is_acting).sum() - control_counts]
    )
    # The rollout commands import this module, and must not load SciPy's BLAS under a memory limit.
    log_factorials = np.vectorize(math.lgamma)(np.maximum(cells, 0) + 1)
    log_weights = np.where((cells >= 0).all(axis=0), -log_factorials.sum(axis=0), -np.inf)
    weights = np.exp(log_weights - log_weights.max())
    return np.asarray(weights / weights.sum())


def is_selection_balanced(
    is_selected: BoolArray, is_acting: BoolArray, fractions: FloatArray, test_count: int = 1
) -> bool:
    """Whether chance explains how many of the selected devices act, by a stratified Fisher test at 0.5%.

    The selection may be the least balanced one of `test_count`.
    """
    probabilities = np.ones(1)
    for is_member in fractions == np.unique(fractions)[:, None]:
        stratum = _compute_count_probabilities(is_acting[is_member], int(is_selected[is_member].sum()))
        probabilities = np.convolve(probabilities, stratum)
    count = np.count_nonzero(is_selected & is_acting)
    tail_probability = min(probabilities[: count + 1].sum(), probabilities[count:].sum())
    return bool(tail_probability * test_count > BALANCE_TAIL_PROBABILITY)


def find_unbalanced_selection(
    selections: BoolArray, is_acting: BoolArray, fractions: FloatArray
) -> int | None:
    """Return the index of a column of `selections` whose acting devices chance does not explain, if any."""
    excesses, variances = np.zeros((2, selections.shape[1]))
    for is_member in fractions == np.unique(fractions)[:, None]:
        counts, share = selections[is_member].sum(axis=0), is_acting[is_member].mean()
        excesses += selections[is_member & is_acting].sum(axis=0) - share * counts
        variances += share * (1 - share) * counts * (1 - counts / is_member.sum())
    columns = np.flatnonzero(variances)
    for index in columns[excesses[columns] ** 2 > _MIN_TESTED_DEVIATIONS**2 * variances[columns]].tolist():
        if not is_selection_balanced(selections[:, index], is_acting, fractions, len(columns)):
            return int(index)
    return None
