"""Time, memory and error of one round's filters and aggregate on full-width gradients.

Honest rows are Gaussian, with eigenvalue i proportional to 1 / i, a trace of one and a mean of norm 0.3. The
error is the distance from that mean, in units of the honest sample mean's own distance.
"""

import time
import tracemalloc
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.arrays import FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.defence import filter_gradients

_MEAN_NORM = 0.3
_COLLUDER_FRACTION = 0.2
_COMPARISON_SHAPE = (1000, 4096)


def run_aggregate_benchmark(
    row_count: int = 3000, width: int = 200_000, thread_count: int = 8, seed: int = 0
) -> dict[str, Any]:
    """Filter and aggregate one round under each attack, and compare the error with CAF's on a small round."""
    if row_count < 100 or width < 64 or thread_count < 1 or seed < 0:
        raise InputError(
            f"row_count={row_count}, width={width}, thread_count={thread_count} and seed={seed} "
            "must be at least 100, 64, 1 and 0"
        )
    rng = np.random.default_rng(seed)
    seconds, errors, peak_bytes = {}, {}, 0
    with threadpool_limits(thread_count):
        fleet = _SyntheticRound(row_count, width, thread_count, rng)
        for attack in fleet.iterate_attacks():
            tracemalloc.start()
            start = time.perf_counter()
            mean = _aggregate_round(fleet, rng)
            seconds[attack] = time.perf_counter() - start
            peak_bytes = max(peak_bytes, tracemalloc.get_traced_memory()[1])
            tracemalloc.stop()
            errors[attack] = fleet.compute_error(mean)
        start = time.perf_counter()
        np.ones(row_count, np.float32) @ fleet.rows
        pass_seconds = time.perf_counter() - start

        small = _SyntheticRound(*_COMPARISON_SHAPE, thread_count, rng)
        comparison = {
            attack: {
                "error": small.compute_error(_aggregate_round(small, rng)),
                "caf_error": small.compute_error(compute_caf_mean(small.rows, small.colluder_count, rng)),
            }
            for attack in small.iterate_attacks()
        }
    worst = {name: max(row[name] for row in comparison.values()) for name in ("error", "caf_error")}
    if not worst["error"] <= worst["caf_error"]:
        raise FleetgradError(f"the worst error {worst['error']:.2f} exceeds CAF's {worst['caf_error']:.2f}")
    return {
        "row_count": row_count,
        "width": width,
        "thread_count": thread_count,
        "seconds": max(seconds.values()),
        "one_pass_seconds": pass_seconds,
        "memory_ratio": 1 + peak_bytes / fleet.rows.nbytes,
        "worst_error": max(errors.values()),
        "comparison_worst_error": worst["error"],
        "comparison_worst_caf_error": worst["caf_error"],
        "seconds_by_attack": seconds,
        "error_by_attack": errors,
        "comparison_by_attack": comparison,
    }


def compute_caf_mean(rows: FloatArray, adversary_count: int, rng: np.random.Generator) -> FloatArray:
    """The covariance-bound agnostic filter (Allouah et al., 2025), with 20 power iterations a pass."""
    weights = np.ones(len(rows), np.float32)
    candidates = []
    while weights.sum() > len(rows) - 2 * adversary_count:
        mean = weights @ rows / weights.sum()
        centered = rows - mean
        direction = rng.standard_normal(rows.shape[1], np.float32)
        for _ in range(20):
            direction = (weights * (centered @ direction)) @ centered
            direction /= np.linalg.norm(direction)
        squares = np.square(centered @ direction)
        candidates.append((float(weights @ squares / weights.sum()), mean))
        weights *= np.maximum(1 - squares / squares[weights > 0].max(), 0)
    best: FloatArray = min(candidates, key=lambda candidate: candidate[0])[1]
    return best


class _SyntheticRound:
    """The colluders have the first rows."""

    def __init__(self, row_count: int, width: int, thread_count: int, rng: np.random.Generator) -> None:
        variances = 1 / np.arange(1, width + 1, dtype=np.float32)
        self._deviations = np.sqrt(variances / variances.sum())
        self._rng, self._thread_count = rng, thread_count
        self.true_mean = rng.standard_normal(width, np.float32)
        self.true_mean *= _MEAN_NORM / np.linalg.norm(self.true_mean)
        self.colluder_count = int(_COLLUDER_FRACTION * row_count)
        self.rows = np.empty((row_count, width), np.float32)
        self._draw_rows(self.rows[self.colluder_count :], self.true_mean)
        self._honest_mean = self.rows[self.colluder_count :].mean(axis=0)

    def iterate_attacks(self) -> Iterator[str]:
        """Overwrite the colluders' rows with each attack in turn."""
        colluders, mean = self.rows[: self.colluder_count], self._honest_mean
        colluders[:] = mean - 1.5 * self._deviations
        yield "alie"
        colluders[:] = -2 * mean
        yield "ipm"
        colluders[:] = mean - self.true_mean / _MEAN_NORM
        yield "median_distance_shift"
        for index, magnitude in ((0, 2), (0, 4), (9, 4), (63, 8)):
            self._draw_rows(colluders, mean)
            colluders[:, index] += magnitude * self._deviations[index]
            yield f"mimicry_{magnitude}_sigma_on_eigenvector_{index + 1}"

    def compute_error(self, mean: FloatArray) -> float:
        return float(
            np.linalg.norm(mean - self.true_mean) / np.linalg.norm(self._honest_mean - self.true_mean)
        )

    def _draw_rows(self, rows: FloatArray, mean: FloatArray) -> None:
        def draw_row(row: FloatArray, rng: np.random.Generator) -> None:
            rng.standard_normal(dtype=np.float32, out=row)
            row *= self._deviations
            row += mean

        with ThreadPoolExecutor(self._thread_count) as executor:
            list(executor.map(draw_row, rows, self._rng.spawn(len(rows))))


def _aggregate_round(fleet: _SyntheticRound, rng: np.random.Generator) -> FloatArray:
    rows = filter_gradients(fleet.rows, fleet.colluder_count, LearningConfig(), rng)
    return compute_pessimistic_mean(rows, fleet.colluder_count)
