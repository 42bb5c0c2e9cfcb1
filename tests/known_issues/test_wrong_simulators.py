"""Open bugs that tasks which the learner was not tuned on have shown."""

from functools import cache
from pathlib import Path

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.test_controls import measure_small_pilots_correction

DIRECTORY = Path(__file__).parents[2] / "scenarios" / "wrong_simulator"
pytestmark = pytest.mark.slow


def simulate(name, *overrides):
    return simulate_scenario(load_scenario(DIRECTORY / f"{name}.toml", overrides), 1).report


@cache
def measure_building_gain(name, *overrides):
    overrides += ("seed=8811", "hours=0.5", "policy.hidden_sizes=[64, 64]", "evaluation.episode_count=1000")
    overrides += ("fleet.online_count=1500", "fleet.enrolled_count=3000")
    report = simulate_scenario(load_scenario(DIRECTORY.parent / f"{name}.toml", overrides), 1).report
    return report.final_return - report.thermostat_return


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="attack-1: the simulator outvotes a third")
def test_a_third_of_an_honest_fleet_keeps_the_return_of_a_constant_action():
    """33 of these 100 devices are reversed."""
    report = simulate("reversed_mixer", "hours=0.2", "environment.options.reversed_share=0.4")
    (group,) = (group for group in report.groups if group.group == "reverse_acting")
    assert group.final_return > group.thermostat_return - 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="attack-6: the learner follows a shared bias")
def test_bias_of_all_fitted_models_keeps_nine_tenths_of_the_gain():
    assert measure_building_gain("year", "environment.fitted_mass_factor=3") > 0.9 * measure_building_gain(
        "year"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="margin-5 (0.8.0): the first steps lose")
def test_pilot_under_attack_is_never_clearly_below_version_0():
    overrides = ["hours=0.3", "seed=9102", "fleet.online_count=50", "fleet.enrolled_count=50"]
    report = simulate(
        "ice_store", *overrides, "fleet.attack=member_selection", "evaluation.interval_rounds=4"
    )
    assert min(point.mean_return for point in report.curve) > report.curve[0].mean_return - 0.2


@pytest.mark.timeout(900)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="majority-2: a fifth outvotes the harmed group")
def test_attack_on_a_minority_leaves_the_policy_above_version_0_at_hour_1():
    overrides = ["hours=1", "seed=2", "fleet.online_count=100", "fleet.enrolled_count=100"]
    report = simulate("leaking_battery", *overrides, "fleet.attack=graded_minority")
    assert report.final_return >= report.curve[0].mean_return


@pytest.mark.timeout(2400)
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="listed-17: the calibration leaves an error")
def test_honest_fleet_with_a_wrong_tariff_has_nine_tenths_of_the_oracles_gain():
    """The share is 0.896, so a strict marker would depend on rounding."""
    assert measure_building_gain("programme") > 0.9 * measure_building_gain("year")


@pytest.mark.timeout(900)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="margin-5 (0.8.0): a fifth hides the dissent")
def test_attacked_fleet_on_slow_links_is_above_version_0_at_hour_1():
    overrides = ["hours=1", "seed=7105", "fleet.online_count=100", "fleet.enrolled_count=100"]
    overrides += ["fleet.attack=member_selection", "fleet.link_options.min_delay_seconds=150"]
    report = simulate("ice_store", *overrides)
    assert report.final_return >= report.curve[0].mean_return


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="learner-4 (0.8.0): two rows run no controls")
def test_two_honest_devices_do_not_overrule_a_right_simulator():
    assert measure_small_pilots_correction(2, seed=9324) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="learner-12: every round may be 40% hostile")
def test_slow_pilot_that_lost_half_of_its_devices_learns_with_an_overruled_simulator():
    overrides = ["hours=2", "seed=8105", "fleet.online_count=60", "fleet.enrolled_count=180"]
    overrides += ["environment.name=tests.learning.missing_effects:KilnTask", "fleet.adversary_fraction=0"]
    overrides += [
        "fleet.link_options.min_delay_seconds=200",
        "fleet.availability_options.mean_session_hours=0.5",
    ]
    overrides.append("fleet.network_outages=[{start_hours=0.3, ramp_hours=0.5, fraction=0.5}]")
    report = simulate("ice_store", *overrides)
    assert report.final_return > report.curve[0].mean_return + 0.5
