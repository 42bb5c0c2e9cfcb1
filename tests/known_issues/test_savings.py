import numpy as np
import pytest

from tests.reports.test_pilots import start_pilot


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="savings-1: a revocation with balanced arms is an exclusion"
)
def test_balanced_revocation_does_not_hide_harmed_homes():
    pilot = start_pilot()
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm).tolist() for arm in (True, False))
    pilot.effect_kw[:] = 0
    pilot.control_kw[acting[:8] + control[-8:]] += 8
    pilot.remove_devices(7, acting[:8] + control[:8], "revoke")
    assert pilot.create_report(9).metrics["energy_kwh"].describe_direction() != "lower"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recheck-1: it is taken for attrition")
def test_small_label_that_is_excluded_before_a_pilot_is_in_neither_group():
    pilot = start_pilot(0, fraction=0.05)
    pilot.remove_devices(3, np.flatnonzero(~pilot.is_acting[:, -1])[:4].tolist(), "label")
    pilot.set_share(3.5, 0.5)
    assert pilot.create_report().unassigned_count == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recheck-3: the limit of 1% counts hours")
def test_raised_share_of_a_few_ordinary_homes_leaves_the_report_reliable():
    pilot = start_pilot()
    pilot.label_devices(5, np.flatnonzero(~pilot.is_acting[:, -1])[:3].tolist(), staff="yes")
    pilot.set_share(5, 1, staff="yes")
    assert pilot.create_report().metrics["energy_kwh"].describe_direction() != "unreliable"
