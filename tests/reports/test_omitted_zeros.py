"""An export that omits its zeros does not reverse a report's verdict."""

from datetime import UTC

import numpy as np
import pytest

from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.history import DerivedArm
from fleetgrad.reports.rollout.readings import MeterReadings, screen_readings
from fleetgrad.reports.rollout.report import create_report


@pytest.mark.parametrize("shed_count", [8, 10, 13])
def test_interval_covers_omitted_zeros_of_a_few_shed_loads(shed_count):
    rng = np.random.default_rng(shed_count)
    is_acting, hours = np.arange(200) % 2 == 0, np.arange(14 * 24)
    is_shed = (is_acting & (np.cumsum(is_acting) <= shed_count))[:, None]
    is_event, is_rebound = (np.isin(hours, 24 * np.array([[3], [7], [11]]) + h) for h in ([17], [18, 19]))
    energies = rng.uniform(1.95, 2.05, (200, len(hours))) + 0.6 * (is_shed & is_rebound)
    energies[(is_shed & is_event) | (rng.random(energies.shape) < 0.02)] = np.nan
    names = [f"home-{index}" for index in range(200)]
    history = {name: [DerivedArm(-1.0, bool(acts), 0.5)] for name, acts in zip(names, is_acting, strict=True)}
    readings = screen_readings(MeterReadings(names, 3600.0 * hours, 3600.0, energies))
    experiment = find_experiment(history, names, 0, 3600.0 * len(hours))
    effect = create_report(readings, experiment, UTC, None, None).metrics["energy_kwh"]
    expected_kwh = 3 * (1.2 - 2) / 14 * shed_count / 100
    assert not effect.is_reliable or effect.difference.low < expected_kwh < effect.difference.high
