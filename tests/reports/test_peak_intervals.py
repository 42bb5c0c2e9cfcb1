"""Neither a gap nor a stop may select the interval of `fleet_peak_kw`."""

from datetime import UTC

import numpy as np
import pytest

from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.readings import MeterReadings
from tests.reports.test_event_targets import Change, create_report

HOME_COUNT, BASELINE_HOURS = 2000, 7 * 24
STARTS = 1783900800 + 3600.0 * np.arange(BASELINE_HOURS + 14 * 24 + 1)
NAMES = [f"d{index}" for index in range(HOME_COUNT)]
PEAK_INDEX = BASELINE_HOURS + 5 * 24 + 17


def create_history(is_acting):
    return {
        name: [Change(0, False, 0), Change(STARTS[BASELINE_HOURS], acts, 0.5)]
        for name, acts in zip(NAMES, is_acting.tolist(), strict=True)
    }


def estimate_peak(history, energies, first_index=0):
    readings = MeterReadings(
        NAMES, STARTS[first_index:-1], 3600, energies[:, first_index:].astype(np.float32)
    )
    experiment = find_experiment(history, NAMES, STARTS[first_index], STARTS[-1])
    return create_report(readings, experiment, UTC, None, None).metrics["fleet_peak_kw"]


@pytest.mark.parametrize("first_index", [0, BASELINE_HOURS], ids=["baseline", "no_baseline"])
@pytest.mark.parametrize("size_deviation", [0, 0.3])
@pytest.mark.parametrize("gap_day", [5, 9], ids=["peak_day", "other_day"])
@pytest.mark.parametrize("gap_size", [0.5, 2.5], ids=["small_homes", "large_homes"])
@pytest.mark.parametrize("is_additive", [False, True])
def test_interval_covers_the_effect_if_a_region_lacks_a_day(
    first_index, size_deviation, gap_day, gap_size, is_additive
):
    """peak-1. The groups have equal homes, so a miss is a bias."""
    rng = np.random.default_rng(0)
    is_acting, has_gap = np.arange(HOME_COUNT) % 2 == 0, np.arange(HOME_COUNT) < 800
    size_factors = rng.lognormal(0, size_deviation, HOME_COUNT // 2).repeat(2)
    sizes = np.where(has_gap, gap_size, 3 - gap_size) * size_factors
    loads = np.outer(sizes, np.where(np.arange(len(STARTS) - 1) % 24 == 17, 1.1, 0.8))
    scales = np.full(HOME_COUNT, sizes.mean()) if is_additive else sizes
    loads[:, PEAK_INDEX] += scales * np.where(is_acting, 0.3, 0.6)
    energies = loads * rng.uniform(0.9, 1.1, loads.shape)
    energies[has_gap, BASELINE_HOURS + 24 * gap_day : BASELINE_HOURS + 24 * (gap_day + 1)] = np.nan
    effect = estimate_peak(create_history(is_acting), energies, first_index)
    assert effect.is_reliable and effect.difference.low < -0.3 * sizes.mean() < effect.difference.high


@pytest.mark.parametrize(("stop_day", "is_reliable"), [(5, False), (2, True)])
def test_stop_that_lowers_the_peak_below_another_interval_makes_it_unreliable(stop_day, is_reliable):
    """peak-2: the rebound is 2 kW on day 5, and 1.85 kW on day 9."""
    rng = np.random.default_rng(0)
    is_acting, is_stopped = rng.random(HOME_COUNT) < 0.5, np.arange(HOME_COUNT) < 200
    history, stop_index = create_history(is_acting), PEAK_INDEX + 24 * (stop_day - 5)
    for name in NAMES[:200]:
        arm = history[name][-1]
        history[name] += [
            Change(STARTS[stop_index - 3], False, 0),
            arm._replace(unix_time=STARTS[stop_index + 3]),
        ]
    energies = rng.normal(2, 0.05, (HOME_COUNT, len(STARTS) - 1))
    energies[:, PEAK_INDEX] += 2 * (is_acting & ~(is_stopped & (stop_day == 5)))
    energies[:, PEAK_INDEX + 4 * 24] += 0.03 + 1.85 * is_acting
    assert estimate_peak(history, energies).is_reliable == is_reliable


@pytest.mark.parametrize("day_count", [1, 2, 7])
def test_random_gap_in_the_peak_of_a_short_period_causes_no_bias(day_count):
    """peak-3."""
    rng, is_acting = np.random.default_rng(0), np.arange(HOME_COUNT) % 2 == 0
    energies = rng.normal(1, 0.05, (HOME_COUNT, len(STARTS) - 1))
    energies[:, -7] += np.where(rng.random(HOME_COUNT) < 0.3, np.nan, 3 - is_acting)
    effect = estimate_peak(create_history(is_acting), energies, len(STARTS) - 1 - 24 * day_count)
    assert (effect.control.value, effect.difference.value) == pytest.approx((4, -1), abs=0.01)
    assert effect.difference.low < -1 < effect.difference.high
