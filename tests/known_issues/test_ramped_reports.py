"""Open bugs of `rollout report` with ramps."""

import numpy as np
import pytest

from tests.reports.test_ramped_pilots import RampedPilot


def is_covered_or_unreliable(report, expected_kwh):
    effect = report.metrics["energy_kwh"]
    is_covered = effect.difference.low <= expected_kwh <= effect.difference.high
    return is_covered or effect.describe_direction() == "unreliable"


def list_ramp_cases(reason):
    """The case without a ramp passes."""
    return [0, pytest.param(0.5, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))]


@pytest.mark.parametrize("ramp_days", list_ramp_cases("report-1 (0.8.0): one arm of the region remains"))
def test_stop_of_a_region_invents_no_effect(ramp_days):
    pilot = RampedPilot(effect_kwh=0.0)
    pilot.set_share(3.5, 0.5)
    pilot.control_kw[[labels.get("region") == "north" for labels in pilot.labels], 24 * 4 :] += 0.25
    pilot.set_share(5.4, 0, ramp_days / 50, region="north")
    assert is_covered_or_unreliable(pilot.create_report(), 0.0)


@pytest.mark.parametrize("ramp_days", list_ramp_cases("report-2 (0.8.0): switched devices are omitted"))
def test_opt_out_just_before_a_period_keeps_its_group(ramp_days):
    pilot = RampedPilot(effect_kwh=0.3)
    pilot.set_share(3.5, 0.5)
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm)[:15] for arm in (True, False))
    pilot.control_kw[[*acting, *control], 24 * 4 :] += 1
    pilot.label_devices(5.4, acting.tolist(), opt_out="yes")
    pilot.set_share(5.4, 0, ramp_days, opt_out="yes")
    pilot.set_share(5.41, 0.52)
    assert is_covered_or_unreliable(pilot.create_report(), 0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="report-3 (0.8.0): a ramp to 1 is baseline")
def test_ramp_to_all_devices_is_no_baseline():
    pilot = RampedPilot(effect_kwh=0.0)
    pilot.effect_kw[..., : 24 * 7] = -4 / 24
    pilot.set_share(3.0, 1.0, ramp_days=4)
    pilot.set_share(7.5, 0.5)
    assert is_covered_or_unreliable(pilot.create_report(), 0.0)
