"""Open bugs of the building controller and of `Actor`'s checks."""

import datetime

import numpy as np
import pytest

from fleetgrad.agent.building import BuildingController, Readings
from fleetgrad.agent.return_check import ReturnCheck
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.test_building_controller import Site
from tests.agent.test_controller_inputs import create_controller, create_plan, run_day
from tests.agent.test_controller_state import (
    choose_setpoints,
    convert_to_release_0_6_0,
    log_override_after_a_gap,
    log_override_of_release_0_6_0,
)
from tests.agent.test_return_check import (
    EPISODE_COUNTS,
    OUTLIERS,
    assert_earlier_season_hides_no_harm,
    assert_ended_cost_rise_hides_no_harm,
    assert_outlier_causes_no_refusal,
    assert_outlier_hides_no_decline,
    assert_outlier_hides_no_harm,
    create_returns,
    measure_sparse_policy_share,
    run_check,
)
from tests.envs.test_homes import create_winter_problem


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recorded-22: the limit trusts the stated droop"
)
def test_limited_recovery_starts_no_resistance_heater_whatever_the_real_droop():
    problem = create_winter_problem("simulator", day=93)
    nameplate, model = problem.buildings.nameplate, problem.model
    state = problem.run_schedule(np.full((24, 1), 0.4))[3].state
    has_reserve = -model.compute_steady_cooling(state[0])[4] < 0.7 * model.heater.heat_pump_limit[4]
    rows = nameplate.has_staged_backup & has_reserve & problem.days.is_heating
    cooling_setpoints, heating_setpoints = problem.choose_setpoints(state, np.array([-0.2]))
    _, (_, _, second_stage) = model.run_hour(4, state, cooling_setpoints + 9, heating_setpoints)
    assert second_stage[rows].max() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="firmware-3: the device's time zone is unknown")
def test_plan_of_the_wrong_length_is_reported_without_a_time_zone(tmp_path):
    controller, date = create_controller(tmp_path), datetime.date(2024, 10, 27)  # Europe repeats an hour
    run_day(controller, None, create_plan(hour_count=25)._replace(date=date), range(17))
    assert controller.fault == DeviceFault.INVALID_PLAN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-3: a trial has too few complete pairs")
def test_gradual_harm_is_refused_with_half_of_the_returns_missing():
    means = np.pad(np.linspace((-3, -1), (-3, -3.9), 150), ((150, 365), (0, 0)), "edge")
    rng = np.random.default_rng(0)
    returns = rng.normal(means, 0.3, (20, *means.shape))
    returns[rng.random(returns.shape) < 0.5] = np.nan
    assert np.mean([run_check(rows)[300:] for rows in returns]) < 0.15  # a permanent refusal has 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: a trial counts every pair")
@pytest.mark.parametrize(("policy_return", "outlier", "expected_count"), [(-60, 1e9, 7), (-30, -1e9, 39)])
def test_outlier_does_not_decide_a_trial(policy_return, outlier, expected_count):
    returns = np.vstack([create_returns(-10, -7, 40), create_returns(-40, policy_return, 43)])
    returns[44] = outlier
    assert sum(run_check(returns)[40:]) == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: recurring values may be real")
def test_two_plausible_outliers_do_not_hide_a_harmful_policy():
    returns = np.vstack([create_returns(-10, -7, 40), create_returns(-10, -30, 43)])
    returns[[30, 35]] = 300
    assert sum(run_check(returns)[40:]) == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: an outlier enters the variance")
@pytest.mark.parametrize("outlier", OUTLIERS)
@pytest.mark.parametrize(("good_count", "reference_count"), EPISODE_COUNTS)
def test_outlier_in_any_episode_does_not_hide_a_harmful_policy(outlier, good_count, reference_count):
    assert_outlier_hides_no_harm(outlier, good_count, reference_count)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: a trial counts every pair")
@pytest.mark.parametrize("outlier", OUTLIERS)
def test_outlier_in_any_episode_does_not_refuse_a_good_policy(outlier):
    assert_outlier_causes_no_refusal(outlier)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: a trial counts every pair")
@pytest.mark.parametrize("outlier", OUTLIERS)
def test_outlier_in_a_won_trial_does_not_hide_the_rest_of_a_decline(outlier):
    assert_outlier_hides_no_decline(outlier)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: a trial counts every pair")
def test_outlier_that_wins_a_trial_as_its_only_pair_does_not_hide_a_harmful_policy():
    returns = np.vstack([create_returns(-10, -7, 20), create_returns(-10, -30, 100)])
    returns[63:69], returns[70] = np.nan, 1e9
    assert run_check(returns)[71:] == [1] * 3 + [0, 1] * 4 + [0] * 32 + [0, 1] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: an outlier enters the variance")
@pytest.mark.parametrize("outlier", [1e9, -1e9])
@pytest.mark.parametrize("outlier_indexes", [range(3, 100, 7), range(4), range(40, 70)], ids=str)
def test_repeated_outliers_do_not_stay_in_the_reference(outlier, outlier_indexes):
    returns = np.vstack([create_returns(-10, -7, 100), create_returns(-10, -30, 43)])
    returns[outlier_indexes] = outlier
    assert not any(run_check(returns, 100)[11:41])  # the trial starts within three episodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="setpoint-1: an outlier enters the variance")
@pytest.mark.parametrize("incomplete_count", [4, 11, 83])
@pytest.mark.parametrize("weights", [[0.2] * 5, [0, 0.05, 0.05, 0.1, 0.8]], ids=["flat", "peak"])
def test_four_large_returns_of_the_fallback_do_not_hide_harm_40_episodes_later(incomplete_count, weights):
    assert_earlier_season_hides_no_harm(40, incomplete_count, weights)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trial-2: imputation errors enter the variance")
@pytest.mark.parametrize(
    ("reward_indexes", "missing_fraction"), [([-4, -3, -2, -1], 0.05), ([0], 0.1), ([-1], 0.1)], ids=str
)
def test_harmful_policy_is_refused_with_missing_rewards_in_few_steps(reward_indexes, missing_fraction):
    assert measure_sparse_policy_share(reward_indexes, missing_fraction) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="actor-2: partial episodes keep the reference")
@pytest.mark.parametrize(
    ("policy_return", "is_partial", "expected"),
    [
        (-20, True, [1] * 43),
        (-50, True, [1] * 3 + [0, 1] * 4 + [0] * 32),
        (-20, False, [1] * 6 + [0, 1] * 4 + [1] * 29),
    ],
    ids=["unchanged", "harmful", "repaired_sensor"],
)
def test_partial_episodes_repeat_a_won_trial_only_twice(policy_return, is_partial, expected):
    check = ReturnCheck()

    def record_returns(returns, is_partial):
        decisions = []
        for alternatives in returns:
            decisions.append(int(check.allows_policy))
            check.record_episode(alternatives[decisions[-1]], is_partial and check.allows_policy)
        return decisions

    record_returns(create_returns(-10, -7, 40), True)
    assert record_returns(create_returns(-30, -20, 133), True) == ([1] * 3 + [0, 1] * 4) * 3 + [1] * 100
    assert record_returns(create_returns(-30, policy_return, 43), is_partial) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exchange-4: a rise inflates the variance")
def test_ended_cost_rise_hides_no_harm_in_complete_episodes():
    assert_ended_cost_rise_hides_no_harm(missing_step_count=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-2: the log has only the later mode")
def test_upgrade_keeps_an_override_from_before_the_plan_was_completed(tmp_path):
    log_override_of_release_0_6_0(tmp_path, create_plan(32), (26, 21))
    assert choose_setpoints(create_controller(tmp_path), 32, 1, 21) == (26, 21)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fork-1: the logged reading allows both modes")
@pytest.mark.parametrize(
    ("forecast", "reading", "overrides", "name"),
    [(8, 13, (21, 26), "heating"), (26, 17, (27, 22), "cooling"), (32, np.nan, (27, 22), "cooling")],
)
def test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_of_a_mild_or_missing_reading(
    tmp_path, forecast, reading, overrides, name
):
    plan, readings = create_plan(forecast)._replace(prices=None), Readings(24, reading, 0)
    create_controller(tmp_path).choose_setpoint(None, plan, 9, readings, overrides[0])
    convert_to_release_0_6_0(tmp_path)
    setpoints = create_controller(tmp_path).choose_setpoint(None, plan, 10, readings, overrides[1])
    assert getattr(setpoints, name) == overrides[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fork-1: the logged reading allows both modes")
def test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_after_a_gap(tmp_path):
    log_override_after_a_gap(tmp_path, 5, 13, (26, 22))
    assert choose_setpoints(create_controller(tmp_path), 5, 24 * 40 + 2, 26) == (28, 26)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="override-1: a full log allows both modes")
def test_change_to_the_idle_setpoint_during_an_upgrade_keeps_the_mode_after_28_days(tmp_path, monkeypatch):
    monkeypatch.setattr(BuildingController, "_start_day", lambda *_: None)
    controller = create_controller(tmp_path, own_setpoints=(20, 23))
    for day in range(30):
        choose_setpoints(controller, -5, 24 * day, 19, indoor=19)
    convert_to_release_0_6_0(tmp_path)
    controller = create_controller(tmp_path, own_setpoints=(20, 23))
    assert choose_setpoints(controller, -5, 24 * 30, 23, indoor=19) == (25, 23)
