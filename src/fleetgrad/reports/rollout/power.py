"""The passes over all readings. Each runs in threads, on blocks that fit a processor's cache."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.intervals import HOUR_SECONDS
from fleetgrad.reports.rollout.estimates import ArmMeans, estimate_arm_means
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.workers import map_in_threads
from fleetgrad.reports.statistics import Estimate

BLOCK_READING_COUNT = 2**18
_PEAK_CANDIDATE_STANDARD_ERRORS = 4
_MIN_SIZE_KW = 0.01
_OFFSET_PASS_COUNT = 2
"""A meter lacks at most a tenth of its readings, so each pass leaves at most that part of the error."""


class Peak(NamedTuple):
    estimate: Estimate
    scaled_estimate: Estimate
    """If the meters that lack a reading deviate from their usual power in proportion to it."""
    interval_means: FloatArray


@dataclass(frozen=True)
class MeterPower:
    """The mean power in kW of some meters, in some ascending intervals."""

    readings: MeterReadings
    meters: IntArray
    intervals: IntArray

    def select_meters(self, is_selected: BoolArray) -> "MeterPower":
        return replace(self, meters=self.meters[is_selected])

    def compute_block(self, meters: IntArray, intervals: IntArray) -> FloatArray:
        first, last = intervals[[0, -1]] if len(intervals) else (0, -1)
        energies = self.readings.energy_kwh[meters, first : last + 1]
        if last - first >= len(intervals):
            energies = energies.take(intervals - first, axis=1)
        power: FloatArray = energies * (HOUR_SECONDS / self.readings.interval_seconds)
        return power

    def _split_indexes(self, indexes: IntArray) -> list[IntArray]:
        count = 1 + len(self.meters) * len(self.intervals) // BLOCK_READING_COUNT
        return np.array_split(indexes, min(count, len(indexes)))

    def _map_meter_blocks(
        self, function: Callable[[FloatArray, FloatArray, IntArray], FloatArray]
    ) -> list[FloatArray]:
        """`function` gets (power or 0 if missing, 1 for each present reading, the indexes in `meters`)."""

        def process_block(indexes: IntArray) -> FloatArray:
            power = self.compute_block(self.meters[indexes], self.intervals)
            power[is_missing := np.isnan(power)] = 0
            return function(power, (~is_missing).astype(np.float32), indexes)

        return map_in_threads(process_block, self._split_indexes(np.arange(len(self.meters))))

    def estimate_interval_means(self, meter_weights: FloatArray) -> FloatArray:
        """Return each interval's mean power, which must not depend on which meters lack a reading in it.

        With the inverse probabilities as `meter_weights`, both arms estimate the mean of the same fleet. Each
        further pass subtracts the meters' own offsets, so that a gap of large meters lowers no mean.
        """
        weights, means = meter_weights.astype(np.float32), np.zeros(len(self.intervals), np.float32)

        def sum_block(power: FloatArray, presence: FloatArray, indexes: IntArray) -> FloatArray:
            block_weights, counts = weights[indexes], presence.sum(axis=1)
            offsets = (power.sum(axis=1) - presence @ means) / counts * means.any()
            totals = block_weights @ power - (block_weights * offsets) @ presence
            return np.array([totals, block_weights @ presence])

        for _ in range(1 + _OFFSET_PASS_COUNT):
            totals, present_weights = np.array(self._map_meter_blocks(sum_block), np.float64).sum(axis=0)
            means = (totals / present_weights).astype(np.float32)
            if np.allclose(present_weights, meter_weights.sum()):  # no gaps
                break
        return means

    def _compute_hourly_means(self, hours: IntArray, interval_means: FloatArray | float = 0) -> FloatArray:
        """Return each meter's mean difference from `interval_means` by hour of day, or NaN if unread."""
        selectors = (hours[:, None] == np.arange(24)).astype(np.float32)

        def sum_block(power: FloatArray, presence: FloatArray, _: IntArray) -> FloatArray:
            return np.array([(power - presence * interval_means) @ selectors, presence @ selectors])

        sums, counts = np.concatenate(self._map_meter_blocks(sum_block), axis=1)
        return np.where(counts > 0, sums / np.maximum(counts, 1), np.nan)

    def compute_profiles(self, hours: IntArray) -> FloatArray:
        """Return each meter's mean by hour of day, less the mean of all meters. It is 0 without readings."""
        is_present = ~np.isnan(profiles := self._compute_hourly_means(hours))
        means = np.nansum(profiles, axis=0, dtype=np.float64) / np.maximum(is_present.sum(axis=0), 1)
        return np.where(is_present, profiles - means, 0).astype(np.float32)

    def compute_weighted_sums(self, weights: FloatArray, interval_means: FloatArray) -> FloatArray:
        """Return `power @ weights`, or NaN where a meter has none of a column's readings.

        A missing reading is as far from the interval's mean as the meter's other readings of the same column.
        """
        means, magnitudes = interval_means.astype(np.float32), np.abs(weights)
        total_magnitudes, mean_sums = magnitudes.sum(axis=0), means @ weights

        def sum_block(power: FloatArray, presence: FloatArray, _: IntArray) -> FloatArray:
            coverages = presence @ magnitudes / np.maximum(total_magnitudes, 1e-30)
            coverages[:, total_magnitudes == 0] = 1
            deviations = ((power - means) * presence) @ weights
            sums: FloatArray = mean_sums + deviations / np.where(coverages > 0, coverages, np.nan)
            return sums

        return np.concatenate(self._map_meter_blocks(sum_block))

    def _compute_usual_power(self, hours: IntArray, interval_means: FloatArray) -> FloatArray:
        """Return shape (24, meters). It does not depend on whether a meter lacks the readings of a peak."""
        offsets = self._compute_hourly_means(hours, interval_means)
        offsets = np.where(np.isnan(offsets), np.nanmean(offsets, axis=1, keepdims=True), offsets)
        levels = np.bincount(hours, interval_means, 24) / np.maximum(np.bincount(hours, minlength=24), 1)
        return np.ascontiguousarray((offsets + levels).T, np.float32)

    def estimate_peak(
        self, profiles: FloatArray, hours: IntArray, meter_weights: FloatArray, interval_means: FloatArray
    ) -> Peak:
        """Estimate each interval's mean, regressed on the `profiles` of its hour, and the highest of them.

        A meter with a gap counts with its usual power at that hour, plus the others' deviation from theirs.
        """
        hourly_profiles, weights = np.ascontiguousarray(profiles.T), meter_weights.astype(np.float32)
        usual_power = self._compute_usual_power(hours, interval_means)

        def estimate_intervals(indexes: IntArray) -> tuple[ArmMeans, ArmMeans]:
            """Return the means if the deviations (are equal for all meters, grow with their usual power)."""
            power = np.asfortranarray(self.compute_block(self.meters, self.intervals[indexes]))
            covariates, is_present = hourly_profiles[hours[indexes]].T, ~np.isnan(power)
            if is_present.all():
                return (means := estimate_arm_means(power, covariates, meter_weights)), means
            usual = usual_power[hours[indexes]].T
            deviations = estimate_arm_means(power - usual, covariates, meter_weights)
            means, sizes = estimate_arm_means(usual, covariates, meter_weights), np.abs(usual) + _MIN_SIZE_KW
            present_sizes = weights @ (sizes * is_present) / (weights @ is_present)
            factors = weights @ sizes / weights.sum() / present_sizes
            return deviations.add_means(means), deviations.add_means(means, factors)

        def compute_values_and_errors(indexes: IntArray) -> FloatArray:
            return np.array([[m.values, m.compute_standard_errors()] for m in estimate_intervals(indexes)])

        blocks = self._split_indexes(np.arange(len(self.intervals)))
        results, estimates = np.concatenate(map_in_threads(compute_values_and_errors, blocks), axis=2), []
        for variant, (values, errors) in enumerate(results):
            is_candidate = values + _PEAK_CANDIDATE_STANDARD_ERRORS * errors >= values.max()
            estimates.append(estimate_intervals(np.flatnonzero(is_candidate))[variant].estimate_maximum())
        return Peak(estimates[0], estimates[1], results[0, 0])
