"""The report after devices left before its period, or got another share."""

from datetime import UTC

import numpy as np
import pytest

from fleetgrad.config.intervals import DAY_SECONDS
from fleetgrad.reports.rollout.arms import find_experiment
from tests.reports import departure_pilots
from tests.reports.meters import Change
from tests.reports.test_pilots import start_pilot


def test_balanced_revocation_does_not_hide_harmed_homes():
    pilot = start_pilot()
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm).tolist() for arm in (True, False))
    pilot.effect_kw[:] = 0
    pilot.control_kw[acting[:8] + control[-8:]] += 8
    pilot.remove_devices(7, acting[:8] + control[:8], "revoke")
    assert pilot.create_report(9).metrics["energy_kwh"].describe_direction() != "lower"


def test_small_label_that_is_excluded_before_a_pilot_is_in_neither_group():
    pilot = start_pilot(0, fraction=0.05)
    pilot.remove_devices(3, np.flatnonzero(~pilot.is_acting[:, -1])[:4].tolist(), "label")
    pilot.set_share(3.5, 0.5)
    assert pilot.create_report().unassigned_count == 4


def test_raised_share_of_a_few_ordinary_homes_leaves_the_report_reliable():
    pilot = start_pilot()
    pilot.label_devices(5, np.flatnonzero(~pilot.is_acting[:, -1])[:3].tolist(), staff="yes")
    pilot.set_share(5, 1, staff="yes")
    assert pilot.create_report().metrics["energy_kwh"].describe_direction() != "unreliable"


@pytest.mark.parametrize("command", ["revoke", "label", "lower_share"])
@pytest.mark.parametrize("large_count", [16, 80])
@pytest.mark.parametrize("is_exported", [True, False])
def test_removal_of_large_acting_homes_with_as_many_control_homes_is_no_saving(
    command, large_count, is_exported
):
    report, _ = departure_pilots.remove_large_acting_homes(0, command, large_count, is_exported)
    difference = report.metrics["energy_kwh"].difference
    assert difference.low < 0 < difference.high


@pytest.mark.parametrize("command", ["revoke", "label", "initial_label"])
@pytest.mark.parametrize("count", [1, 4])
def test_large_meters_that_left_before_a_pilot_do_not_widen_its_interval(command, count):
    report, expected_kwh = departure_pilots.exclude_hospitals(0, command, count)
    difference = report.metrics["energy_kwh"].difference
    assert report.unassigned_count == count
    assert expected_kwh - 4 < difference.low < expected_kwh < difference.high < expected_kwh + 4


def test_large_meters_that_leave_before_the_first_whole_day_are_in_neither_group():
    pilot = start_pilot(3.4)
    pilot.control_kw[:4] += 100
    pilot.remove_devices(3.7, list(range(4)), "label")
    assert pilot.create_report().unassigned_count == 4


def test_removal_of_the_pilots_label_does_not_hide_large_acting_homes():
    pilot = start_pilot(0, count=0, fraction=0)
    pilot.enrol_devices(0, 300, pilot="yes")
    pilot.set_share(3.5, 0.5, pilot="yes")
    acting, control = departure_pilots.list_arms(pilot)
    pilot.control_kw[acting[:30] + control[-30:]] += 8
    pilot.label_devices(7, acting[:30] + control[:30], pilot="no")
    report = pilot.create_report(9)
    assert report.metrics["energy_kwh"].describe_direction() == "inconclusive"
    assert any(warning.startswith("energy_kwh is lower only without") for warning in report.warnings)


def test_one_large_control_meter_that_acts_makes_the_report_unreliable():
    pilot = start_pilot()
    indexes = departure_pilots.list_arms(pilot)[1][:1]
    pilot.control_kw[indexes] += 30
    pilot.label_devices(4.1, indexes, type="shop")
    pilot.set_share(4.1, 1, type="shop")
    assert not pilot.create_report().metrics["energy_kwh"].is_reliable


@pytest.mark.slow
def test_intervals_cover_the_known_effect_after_departures():
    results = [departure_pilots.count_results(kind, range(10)) for kind in departure_pilots.PILOT_KINDS]
    # At a rate of 5%, more than 3 of 10 have a probability of 0.1%.
    assert max(counts["missed"] for counts in results) <= 3
    assert sum(counts["unreliable"] for counts in results) < 2 * len(results)


def test_large_meters_whose_share_rose_before_the_period_do_not_widen_its_interval():
    pilot = start_pilot()
    pilot.effect_kw[:] = departure_pilots.SAVING_KWH / 24
    pilot.control_kw[:6] += 100
    pilot.label_devices(5, range(6), type="office")
    pilot.set_share(5, 1, type="office")
    difference = pilot.create_report(7).metrics["energy_kwh"].difference
    assert difference.low < departure_pilots.SAVING_KWH < difference.high < difference.low + 8


@pytest.mark.parametrize(("command_day", "expected_share"), [(2.05, 0), (1.5, 0.5)])
def test_departed_shares_are_those_of_the_whole_days(command_day, expected_share):
    history = {f"home-{index}": [Change(DAY_SECONDS / 2, index % 2 == 0, 0.5)] for index in range(400)}
    for index in range(36):
        history[f"home-{index}"].append(Change(command_day * DAY_SECONDS, True, 1.0))
    experiment = find_experiment(history, list(history), 0, 2.95 * DAY_SECONDS).trim_to_days(UTC)
    assert experiment.departed_shares.max() == expected_share
