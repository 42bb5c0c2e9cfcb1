"""Simulated hourly meters whose readings are known in both arms.

`python -m tests.reports.meters METER_COUNT FRACTION TRIAL_COUNT LARGE_FRACTION` prints the coverage.
"""

import sys
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.completeness import select_intervals
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.report import compare_arms

WEEK = 168
STARTS = datetime(2026, 7, 13, tzinfo=UTC).timestamp() + 3600 * np.arange(2 * WEEK)
HOURS = np.arange(2 * WEEK) % 24
IS_PEAK = (HOURS >= 16) & (HOURS < 19)
PRICES = np.where(IS_PEAK, 0.4, 0.1)
IS_EVENT = IS_PEAK & (np.arange(2 * WEEK) // 24 == 10)


class Change(NamedTuple):
    unix_time: float
    may_act: bool
    fraction: float
    is_relabelled: bool = False
    is_revoked: bool = False
    ramp_steps: tuple = ()
    switch_time: float = -np.inf
    is_stopped: bool = False


class Fleet:
    """A week before the rollout and a week in it. Sizes are log-normal, and readings vary by 50%.

    The policy is harmful: it raises the use of the average meter by 5%.
    """

    def __init__(self, meter_count, seed=0, large_fraction=0):
        rng = np.random.default_rng(seed)
        self.names = [f"meter-{index:05}" for index in range(meter_count)]
        shapes = 1 + 0.6 * np.cos((HOURS - rng.normal(17, 2, (meter_count, 1))) * np.pi / 12)
        weather = np.repeat(rng.uniform(0.8, 1.2, 14), 24)
        drift = np.repeat(rng.lognormal(0, 0.1, (meter_count, 2)), WEEK, axis=1)
        sizes = rng.lognormal(0, 0.6, (meter_count, 1))
        sizes[: round(large_fraction * meter_count)] *= 40
        self.control = sizes * shapes * weather * drift * rng.gamma(4, 1 / 4, shapes.shape)
        self.acting = self.control.copy()
        self.acting[:, WEEK:] *= rng.uniform(1, 1.1, (meter_count, 1))

    def compute_effects(self):
        acting, control = (values[:, WEEK:].mean(axis=0) for values in (self.acting, self.control))
        return {
            "cost": 24 * ((acting - control) * PRICES[WEEK:]).mean(),
            "energy_kwh": 24 * (acting - control).mean(),
            "event_kw": (acting - control)[IS_EVENT[WEEK:]].mean(),
            "fleet_peak_kw": acting.max() - control.max(),
        }

    def assign_arms(self, fractions, seed):
        """Return (history, readings)."""
        fractions = np.broadcast_to(fractions, len(self.names))
        is_acting = np.random.default_rng([1, seed]).random(len(self.names)) < fractions
        history = {
            name: [Change(0, False, 0), Change(STARTS[WEEK - 1], *arm)]
            for name, *arm in zip(self.names, is_acting.tolist(), fractions.tolist(), strict=True)
        }
        return history, np.where(is_acting[:, None], self.acting, self.control).astype(np.float32)

    def create_report(self, history, energies, first_hour=0):
        readings = MeterReadings(
            self.names, STARTS[first_hour : energies.shape[1]], 3600, energies[:, first_hour:]
        )
        experiment = find_experiment(history, self.names, STARTS[first_hour], readings.starts[-1] + 3600)
        intervals = select_intervals(readings, experiment)
        hours = first_hour + intervals
        return compare_arms(readings, experiment, intervals, UTC, PRICES[hours], IS_EVENT[hours])

    def run_trials(self, fractions, trial_count, first_hour=0):
        """Return each metric's (coverage, share of intervals above 0, mean width) over random assignments."""
        reports = [
            self.create_report(*self.assign_arms(fractions, seed), first_hour) for seed in range(trial_count)
        ]
        results = {}
        for name, effect in self.compute_effects().items():
            differences = [report.metrics[name].difference for report in reports]
            lows, highs = np.array([(difference.low, difference.high) for difference in differences]).T
            results[name] = np.mean([(lows <= effect) & (effect <= highs), lows > 0, highs - lows], axis=1)
        return results


if __name__ == "__main__":
    fleet = Fleet(int(sys.argv[1]), seed=1, large_fraction=float(sys.argv[4]))
    for label, hour in (("with pre-rollout readings", 0), ("without", WEEK)):
        rates = fleet.run_trials(float(sys.argv[2]), int(sys.argv[3]), hour)
        print(*sys.argv[1:], label, {name: values.round(3).tolist() for name, values in rates.items()})
