"""Open bugs of the building controller and of `Actor`'s checks."""

import numpy as np
import pytest

from tests.agent.returns import create_event_returns, create_returns, measure_policy_share, run_check
from tests.agent.test_building_controller import Site
from tests.agent.test_controller_inputs import create_controller
from tests.agent.test_controller_state import choose_setpoints


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-21: a sensor offset of 1 K is missed")
def test_sensor_offset_of_one_kelvin_is_reported(tmp_path):
    site = Site(tmp_path)
    site.run_days(None, 3)
    read_sensors = site.building.read_sensors

    def read_offset_sensors(hour):
        readings = read_sensors(hour)
        return readings._replace(indoor_temperature=readings.indoor_temperature + 1)

    site.building.read_sensors = read_offset_sensors
    site.run_days(None, 3)
    assert site.controller.fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pairs-1: a pair without harm is no evidence")
def test_policy_that_harms_in_a_tenth_of_its_episodes_is_refused():
    is_harmful = np.random.default_rng(0).random(425) < 0.1
    assert (
        measure_policy_share(create_event_returns(0.2 - 5 * (is_harmful & (np.arange(425) >= 60)), 0)) < 0.5
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pairs-2: they resemble real events")
@pytest.mark.parametrize(("outlier", "period"), [(1e9, 7), (-1e9, 7), (-1e9, 21)])
def test_recurring_outliers_do_not_delay_a_refusal(outlier, period):
    returns = np.vstack([create_returns(-10, -7, 100), create_returns(-10, -30, 50)])
    returns[3:100:period] = outlier
    assert sum(run_check(returns, 100)) <= 13


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="override-1: only these files have the mode")
def test_setback_keeps_its_mode_if_both_copies_of_the_state_are_damaged(tmp_path):
    expected = choose_setpoints(create_controller(tmp_path), -5, 0, 12)
    for name in ("control-state", "control-state-copy"):
        (tmp_path / name).write_bytes(b"damaged")
    assert choose_setpoints(create_controller(tmp_path), -5, 1, 12) == expected
