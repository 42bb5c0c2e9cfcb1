"""Time, memory and error of one round's filters and aggregate on full-width gradients."""

import time
import tracemalloc
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.arrays import FloatArray
from fleetgrad.bench.aggregate_study.caf import compute_caf_mean
from fleetgrad.bench.aggregate_study.synthetic import SyntheticRound
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows, compute_unit_scales


def run_aggregate_benchmark(
    row_count: int = 3000, width: int = 200_000, thread_count: int = 8, seed: int = 0
) -> dict[str, Any]:
    """Filter and aggregate one round under each attack, and compare the error with CAF's on the same rows."""
    if row_count < 100 or width < 64 or thread_count < 1 or seed < 0:
        raise InputError(
            f"row_count={row_count}, width={width}, thread_count={thread_count} and seed={seed} "
            "must be at least 100, 64, 1 and 0"
        )
    rng = np.random.default_rng(seed)
    seconds, errors, caf_errors, peak_bytes = {}, {}, {}, 0
    with threadpool_limits(thread_count):
        fleet = SyntheticRound(row_count, width, thread_count, rng)
        for attack in fleet.iterate_attacks():
            tracemalloc.start()
            start = time.perf_counter()
            mean = _aggregate_round(fleet, rng)
            seconds[attack] = time.perf_counter() - start
            peak_bytes = max(peak_bytes, tracemalloc.get_traced_memory()[1])
            tracemalloc.stop()
            errors[attack] = fleet.compute_error(mean)
            caf_errors[attack] = fleet.compute_error(compute_caf_mean(fleet.rows, fleet.colluder_count, rng))
        start = time.perf_counter()
        np.ones(row_count, np.float32) @ fleet.rows
        pass_seconds = time.perf_counter() - start
    worst_error, worst_caf_error = max(errors.values()), max(caf_errors.values())
    if not worst_error <= worst_caf_error:
        raise FleetgradError(f"worst_error={worst_error:.2f} exceeds worst_caf_error={worst_caf_error:.2f}")
    return {
        "row_count": row_count,
        "width": width,
        "thread_count": thread_count,
        "seconds": max(seconds.values()),
        "one_pass_seconds": pass_seconds,
        "memory_ratio": 1 + peak_bytes / fleet.rows.nbytes,
        "worst_error": worst_error,
        "worst_caf_error": worst_caf_error,
        "seconds_by_attack": seconds,
        "error_by_attack": errors,
        "caf_error_by_attack": caf_errors,
    }


def _aggregate_round(fleet: SyntheticRound, rng: np.random.Generator) -> FloatArray:
    """A synthetic round has no earlier versions and no simulator, and its rows have norms near one."""
    scales = compute_unit_scales(fleet.rows)
    return aggregate_rows(
        fleet.rows, scales, WeightingBasis(fleet.rows[:0], np.zeros_like(fleet.rows[:1])), rng
    ).direction
