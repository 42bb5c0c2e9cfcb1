"""An honest fleet whose parameters are off-center within the declared ranges."""

import pytest

from tests.learning.dosing import simulate_honest_fleet


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_moderately_off_center_fleet_keeps_half_of_the_reachable_gain():
    report = simulate_honest_fleet(min_offset=0.1, max_offset=0.36, seed=2)
    assert report.final_return - report.thermostat_return > 0.67 / 2


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_honest_off_center_fleet_is_not_rolled_back():
    assert simulate_honest_fleet(min_offset=0.2, max_offset=0.4, seed=2).rollback_count == 0
