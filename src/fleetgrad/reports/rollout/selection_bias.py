"""Allowing for devices that left the groups. Their arms cannot show that the policy did not select them."""

from dataclasses import replace

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.intervals import DAY_SECONDS
from fleetgrad.reports.rollout.arms import Experiment
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.statistics import Estimate

_MAX_SIZE_RATIO = 2
"""Of a departed meter to the largest remaining one. It exceeds any lasting effect of the policy."""
_MIN_COMPLIANCE = 0.01


def _compute_sizes(readings: MeterReadings, baseline_end: float) -> FloatArray:
    """Return each meter's mean absolute reading: before `baseline_end`, if it has a day of those."""
    baseline_count = np.count_nonzero(readings.starts + readings.interval_seconds <= baseline_end)

    def compute_size(energies: FloatArray) -> float:
        is_present = ~np.isnan(energies)
        if is_present[:baseline_count].sum() * readings.interval_seconds >= DAY_SECONDS:
            is_present[baseline_count:] = False
        return float(np.abs(energies[is_present]).sum() / max(is_present.sum(), 1))

    return np.array([compute_size(energies) for energies in readings.energy_kwh])


def remove_unmatched_meters(readings: MeterReadings, experiment: Experiment) -> Experiment:
    """Remove the meters that left before the period and are far larger than every remaining one.

    A departed meter is compared only to balance similar ones that remain in the other arm. A limit on the
    size applies to both arms alike, so it causes no bias.
    """
    if experiment.reference:
        reference = replace(experiment.reference, start=experiment.start, end=experiment.end)
        experiment = replace(experiment, reference=remove_unmatched_meters(readings, reference))
    is_remaining = experiment.departure_times > experiment.start
    if is_remaining.all() or not is_remaining.any():
        return experiment
    sizes = _compute_sizes(readings, experiment.baseline_end)[experiment.meter_indexes]
    return experiment.select_meters(sizes <= _MAX_SIZE_RATIO * sizes[is_remaining].max())


def compute_compliance(experiment: Experiment) -> float:
    """Return the acting group's share of time in which it acted, less the control group's."""
    shares, weights, is_acting = experiment.departed_shares, experiment.meter_weights, experiment.is_acting
    total = sum(np.average(shares[arm], weights=weights[arm]) for arm in (is_acting, ~is_acting))
    return max(float(1 - total), _MIN_COMPLIANCE)


def include_unmetered_departures(
    difference: Estimate, shares: tuple[float, ...], outcomes: FloatArray, is_acting: BoolArray
) -> Estimate:
    """Widen `difference` for the `shares` of the two groups that left and have no readings.

    They may have been like the highest meters of either group, or like the lowest. `outcomes` may have NaN.
    """
    if not any(shares):
        return difference
    groups = [np.sort(outcomes[is_member & ~np.isnan(outcomes)]) for is_member in (is_acting, ~is_acting)]
    low, high = difference.low, difference.high
    for group, share, sign in zip(groups, shares, (1, -1), strict=True):
        shifts = [0.0]
        for values in groups:
            weights = np.clip(share - np.arange(len(values)) / len(values), 0, 1 / len(values))
            shifts += [sign * float(weights @ (ordered - group.mean())) for ordered in (values, values[::-1])]
        low, high = low + min(shifts), high + max(shifts)
    return Estimate(difference.value, low, high)
