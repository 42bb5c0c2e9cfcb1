from datetime import UTC

import pytest

from fleetgrad.config.intervals import DAY_SECONDS
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.history import DerivedArm


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="manual-5")
def test_command_after_the_last_whole_day_is_no_departure():
    history = {f"home-{index}": [DerivedArm(DAY_SECONDS / 2, index % 2 == 0, 0.5)] for index in range(400)}
    for index in range(36):
        history[f"home-{index}"].append(DerivedArm(2.05 * DAY_SECONDS, True, 1.0))
    experiment = find_experiment(history, list(history), 0, 2.95 * DAY_SECONDS).trim_to_days(UTC)
    assert not experiment.departed_shares.any()
