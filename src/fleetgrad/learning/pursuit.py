"""Projection pursuit for the directions along which a group of rows stands apart from the majority."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.learning.rows import ScaledRows

TAIL_START = 1.5
"""In standard deviations of the majority."""
SIGNAL_TOLERANCE = 0.3
"""Honest gradients differ in proportion to their mean, so this fraction of its norm counts as noise."""

_GROUP_FRACTIONS = (0.1, 0.2)
_LARGE_GROUP_QUANTILE = 0.87
_PURSUIT_ITERATIONS = 8
_MAX_PURSUIT_ROWS = 4096
TEST_COUNT = 6
_MAX_CORRELATION = 0.8


class GroupTests(NamedTuple):
    """Linear tests, scaled so that the majority's scores have a mean of zero and a variance of one."""

    directions: FloatArray
    """With shape (tests, width). A new row's scores are directions @ row - centers."""
    centers: FloatArray
    scores: FloatArray
    """Of the rows that the tests were fitted on, with shape (tests, rows), less `overlaps`."""
    overlaps: FloatArray
    """What each fitted row would score only because the directions contain that row."""


def _rank_tests(scores: FloatArray) -> IntArray:
    """Return the tests' indexes in the order of their best rank, for a large group or for a distant one.

    The second rank is by tail influence: how far the part of the scores above TAIL_START moves their mean.
    Alone it would select only the heavy tails of honest buildings.
    """
    merits = (
        np.quantile(scores, _LARGE_GROUP_QUANTILE, axis=1),
        np.maximum(scores - TAIL_START, 0).mean(axis=1),
    )
    return np.argsort(-np.array(merits), axis=1).T.ravel()


def find_group_tests(
    rows: ScaledRows,
    component_count: int,
    rng: np.random.Generator,
    *,
    power_iterations: int,
    refinements: int,
) -> GroupTests:
    """Return the distinct tests that best separate a group.

    The search runs in the span of the top principal directions. Each refinement adds the mean rows of the
    groups found so far to that span. A power iteration or a refinement takes two passes over `rows`.

    Every direction is a combination of the rows, and a row is projected on it without its own term. With
    fewer rows than columns, that term would separate any set of rows from the rest.
    """

    def project_combinations(weights: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        directions, overlaps = rows.combine_rows(weights), weights * rows.squared_deviations
        return directions, overlaps, rows.project_rows(directions) - overlaps

    coordinates: FloatArray = rng.standard_normal((component_count, len(rows)), np.float32)
    for _ in range(power_iterations):
        directions, overlaps, coordinates = project_combinations(np.linalg.qr(_center(coordinates).T)[0].T)
    principal = directions, overlaps, coordinates
    sample = rng.permutation(len(rows))[:_MAX_PURSUIT_ROWS]
    combinations, centers = _pursue_groups(coordinates[:, sample], None)
    for _ in range(refinements):
        scores = combinations @ coordinates
        memberships = _center(
            1.0 * (scores >= np.quantile(scores, 1 - max(_GROUP_FRACTIONS), axis=1, keepdims=True))
        )
        groups = project_combinations(memberships / np.linalg.norm(memberships[0]).clip(1))
        directions, overlaps, coordinates = map(np.vstack, zip(principal, groups, strict=True))
        combinations, centers = _pursue_groups(coordinates[:, sample], scores[:, sample])
    scores = combinations @ coordinates - centers[:, None]
    return GroupTests(combinations.astype(np.float32) @ directions, centers, scores, combinations @ overlaps)


def _center(values: FloatArray) -> FloatArray:
    centered: FloatArray = values - values.mean(axis=1, keepdims=True)
    return centered


def _pursue_groups(
    coordinates: FloatArray, initial_scores: FloatArray | None
) -> tuple[FloatArray, FloatArray]:
    """Return the combinations of `coordinates`, and their centers, that define the best tests.

    In whitened coordinates, a test turns repeatedly towards the mean of the rows that score highest on it.
    That mean is 1.4 for the top fifth of a Gaussian and 2 for a separate group, whatever the direction.
    """
    centered = _center(coordinates.astype(np.float64))
    variances, axes = np.linalg.eigh(centered @ centered.T / centered.shape[1])
    whitening = axes.T / np.sqrt(np.maximum(variances, max(1e-8 * variances[-1], 1e-200)))[:, None]
    whitened = (whitening @ centered).astype(np.float32)
    starts = np.vstack([whitened, -whitened]) if initial_scores is None else initial_scores
    tests = []
    for fraction in _GROUP_FRACTIONS:
        scores, boundary = starts, int((1 - fraction) * whitened.shape[1])
        for _ in range(_PURSUIT_ITERATIONS):
            is_member = scores >= np.partition(scores, boundary, axis=1)[:, boundary, None]
            means = is_member.astype(np.float32) @ whitened.T
            means /= np.linalg.norm(means, axis=1, keepdims=True) + 1e-30
            scores = means @ whitened
        tests.append(means)
    units = np.vstack(tests)
    scores = units @ whitened
    centers, scales = estimate_majority(scores)
    order = _rank_tests((scores - centers[:, None]) / scales[:, None])
    selected: list[int] = []
    for index in order:
        # Not `@`: OpenBLAS's AVX-512 sgemv for five columns computes on uninitialized stack memory in unused
        # lanes. Its result is right, but a signalling NaN there makes NumPy warn of an invalid value.
        if not (np.vecdot(units[selected], units[index]) > _MAX_CORRELATION).any():
            selected.append(index)
        if len(selected) == TEST_COUNT:
            break
    combinations = units[selected] @ whitening / scales[selected, None]
    return combinations, combinations @ coordinates.mean(axis=1) + (centers / scales)[selected]


def estimate_majority(scores: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the center and the standard deviation of the majority in each row of unit-variance `scores`.

    They start from the shortest interval that holds 60% of the scores, which spans 1.683 standard deviations
    of a Gaussian. A Gaussian cut off at two standard deviations keeps 0.88 of its standard deviation.
    """
    ordered = np.sort(scores, axis=1)
    count = int(0.6 * scores.shape[1])
    widths = ordered[:, count:] - ordered[:, :-count]
    starts = widths.argmin(axis=1, keepdims=True)
    width = np.take_along_axis(widths, starts, axis=1)
    centers, scales = np.take_along_axis(ordered, starts, axis=1) + width / 2, width / 1.683 + 1e-3
    for _ in range(2):
        is_inside = np.abs(scores - centers) <= 2 * scales
        centers = scores.mean(axis=1, keepdims=True, where=is_inside)
        scales = scores.std(axis=1, keepdims=True, where=is_inside) / 0.88 + 1e-3
    return centers[:, 0], scales[:, 0]
