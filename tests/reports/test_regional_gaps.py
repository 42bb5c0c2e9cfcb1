"""savings-2 (0.8.0): a gap of one region must not bias a pilot whose regions have different shares."""

from datetime import UTC

import numpy as np
import pytest

from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.report import create_report
from tests.reports.meters import STARTS, Change

NAMES, IS_NORTH = [f"d{index}" for index in range(2000)], np.arange(2000) < 600
FRACTIONS = np.where(IS_NORTH, 0.5, 0.25)


def report_energy(seed, has_gap, south_factor):
    """The policy has no effect. On the day of north's gap, south uses `south_factor` times as much."""
    rng, starts = np.random.default_rng(seed), STARTS[0] + 3600.0 * np.arange(22 * 24)
    first_time, gap = starts[8 * 24], slice(15 * 24, 16 * 24)
    history = {
        name: [Change(0, False, 0), Change(first_time - 3600, bool(rng.random() < fraction), fraction)]
        for name, fraction in zip(NAMES, FRACTIONS.tolist(), strict=True)
    }
    energies = (np.where(IS_NORTH, 3, 1)[:, None] * rng.uniform(0.6, 1.4, (2000, 528))).astype(np.float32)
    energies[~IS_NORTH, gap] *= south_factor
    if has_gap:
        energies[IS_NORTH, gap] = np.nan
    experiment = find_experiment(history, NAMES, starts[0], starts[-1] + 3600)
    readings = MeterReadings(NAMES, starts, 3600, energies)
    return create_report(readings, experiment, UTC, None, None).metrics["energy_kwh"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("south_factor", [1, 3])
def test_gap_of_one_region_changes_no_difference(seed, south_factor):
    expected, effect = (report_energy(seed, has_gap, south_factor) for has_gap in (False, True))
    assert effect.is_reliable
    assert effect.difference.value == pytest.approx(expected.difference.value, abs=0.04)
    if south_factor == 1:
        assert effect.control.value == pytest.approx(expected.control.value, abs=0.04)
