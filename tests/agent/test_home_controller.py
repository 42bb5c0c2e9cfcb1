"""The controller in homes with staged equipment."""

from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from experiments.homes import ControlledHomes
from fleetgrad.agent.building import BuildingController, Nameplate, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_inputs import convert_plan
from fleetgrad.estimation.day_records import DayRecord, estimate_override_weight
from fleetgrad.estimation.outcome_check import is_underperforming
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import split_layers
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault
from tests.agent import test_controller_inputs as inputs
from tests.agent.test_controller_inputs import create_plan
from tests.envs.test_homes import TASK

CONFIG = PolicyConfig(hidden_sizes=(16,), block_count=1)  # a smaller network imitates the schedule badly
BASIS = create_basis(CONFIG, TASK)
NAMEPLATE = Nameplate(24, 1, 150, 8, 0.3, 10, 8, 10)
FURNACE = {"heating_capacity": None, "backup_capacity": None, "furnace_capacity": 15, "fuel_price": 0.06}


@pytest.fixture(scope="module")
def policy():
    return Policy(1, create_initial_coefficients(CONFIG, BASIS, TASK))


def create_controller(directory, basis=BASIS, schedule=None, **fields):
    nameplate = replace(NAMEPLATE, **fields)
    return BuildingController(
        basis, nameplate, directory, min_setpoint=16, max_setpoint=29, schedule=schedule
    )


@pytest.mark.parametrize("outdoor", [-5, 32])
@pytest.mark.parametrize(
    "fields",
    [
        {"cooling_capacity": 0},
        {"heating_capacity": 0},
        {"heating_capacity": 0, "backup_capacity": 0},
        FURNACE,
    ],
)
def test_any_equipment_trains_in_either_job_and_acts_on_a_policy_for_homes(tmp_path, policy, fields, outdoor):
    for basis, job_policy in ((BASIS, policy), (inputs.BASIS, inputs.POLICY)):
        controller = create_controller(tmp_path, basis, **fields)
        controller.choose_setpoint(job_policy, create_plan(outdoor), 0, Readings(24, outdoor, 0))
        assert controller.fault == DeviceFault.NONE
        assert basis is not BASIS or controller.activity == DeviceActivity.LATEST_VERSION
        assert np.isfinite(controller.provide_gradient(SimpleNamespace(policy=job_policy)).values).all()


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (FURNACE | {"fuel_price": None}, "needs a fuel_price"),
        (FURNACE | {"backup_capacity": 5}, "conflicts with backup_capacity"),
        (FURNACE | {"furnace_capacity": 0, "cooling_capacity": 0}, "every capacity is 0"),
        ({"lockout_temperature": 35}, "lockout_temperature=35"),
    ],
)
def test_inconsistent_equipment_is_refused(tmp_path, fields, message):
    with pytest.raises(InputError, match=message):
        create_controller(tmp_path, **fields)


def test_recovery_from_an_override_follows_the_room_and_a_repeated_call_does_not_speed_it(tmp_path, policy):
    controller, plan = create_controller(tmp_path), create_plan(-5)
    controller.choose_setpoint(policy, plan, 0, Readings(18, -5, 0), 18)
    assert controller.activity == DeviceActivity.OVERRIDDEN
    # The limit is the room plus 0.6 of the droop of 1.1 K, or the previous hour's setpoint plus 0.3 K.
    for hour, indoor, expected in ((1, 18, 18.66), (1, 18, 18.66), (2, 18, 18.96), (3, 19.5, 20.16)):
        assert controller.choose_setpoint(
            policy, plan, hour, Readings(indoor, -5, 0)
        ).heating == pytest.approx(expected)
    assert controller.choose_setpoint(None, plan, 4, Readings(20, -5, 0)).heating == 24
    assert controller.activity == DeviceActivity.OFF


def assert_setback_after_refusal(tmp_path, outdoor):
    parameters = BASIS.initial_parameters.copy()
    split_layers(BASIS.spec, parameters)[-1][-1] = 3
    controller = create_controller(
        tmp_path, SimpleNamespace(spec=BASIS.spec, reconstruct=lambda _: parameters)
    )
    policy, offsets = Policy(1, Coefficients(BASIS.spec.block_size)), []
    indoor = 24 + 2 * np.sign(outdoor - 24)
    for hour in range(20):
        plan = create_plan(outdoor)._replace(is_event=np.isin(np.arange(24), (17, 18)) & (hour >= 10))
        cooling, heating, _ = controller.choose_setpoint(policy, plan, hour, Readings(indoor, outdoor, 0))
        assert controller.activity == DeviceActivity.REFUSING
        indoor = cooling if outdoor > 24 else heating
        offsets.append(np.sign(outdoor - 24) * (indoor - 24))
    assert offsets[16] < 1.8 and min(offsets[17:19]) > 2.3 and max(offsets) <= 3.5 + 1e-9


@pytest.mark.parametrize("outdoor", [0, 33])
def test_home_that_refuses_a_version_still_sets_back_for_an_event_announced_later(
    tmp_path, monkeypatch, outdoor
):
    monkeypatch.setattr("fleetgrad.estimation.version_check._TRUSTED_DAY_COUNT", 1)
    assert_setback_after_refusal(tmp_path, outdoor)


def test_day_is_planned_again_only_after_an_override(tmp_path, policy):
    controller, plan, call_counts = create_controller(tmp_path), create_plan(-5), []
    with patch.object(controller, "_check_version", wraps=controller._check_version) as check:
        for hour, override in enumerate((None, None, 25, None, None)):
            controller.choose_setpoint(policy, plan, hour, Readings(22, -5, 0), override)
            call_counts.append(check.call_count)
    assert call_counts == [1, 1, 1, 2, 2]


def find_members(*labels):
    all_labels = TASK.get_member_labels("evaluation", np.arange(200))
    return np.array([all_labels.index(label) for label in labels])


def test_switches_overrides_and_absent_equipment_cause_no_fault(tmp_path, policy):
    members = find_members("heat_pump_with_backup", "dual_fuel", "furnace_only", "cooling_only")
    homes = ControlledHomes(TASK, BASIS, members, 108, tmp_path)
    for _ in range(8):
        homes.run_day(policy)
    assert homes.counts.keys() <= {"policy", "occupant", "fallback"}
    assert homes.counts["policy"] > 0.85 * homes.counts.total()
    assert homes.counts["occupant"] > 0


def create_records(flags, **harms):
    """Return a day for each `is_policy` flag, and its errors. The model predicts 22 °C and no back-up."""
    records, errors = [], np.zeros((2, 24, len(flags)))
    for day, is_policy in enumerate(flags):
        record = DayRecord(day, is_heating=True)
        record.apply_plan(convert_plan(create_plan(5)), 0)
        values = {name: daily_values[day] for name, daily_values in harms.items()}
        errors[0, :, day] = -values.get("temperature_drop", 0)
        record.end_temperatures[:], record.second_stage[:] = 22 + errors[0, :, day], values.get("backup", 0)
        record.is_policy[:], record.load_ratios[:], record.heating_setpoints[:] = is_policy, -0.3, 22
        records.append(record)
    return records, errors


@pytest.mark.parametrize("name", ["temperature_drop", "backup"])
@pytest.mark.parametrize(
    ("flags", "values", "expected"),
    [
        ([1, 1, 1], [0, 0, 0.3], False),
        ([1] * 14, [0] * 13 + [1], True),
        ([1, 0, 0], [1, 0, 0], True),
        ([1, 0], [1, 1], False),
        ([1] + [0] * 6, [1] + [0] * 6, False),
        ([1] + [0] * 3, [4] + [0] * 3, False),
        ([1, 1] + [0] * 12, [4, 4] + [0] * 12, True),
    ],
)
def test_measured_harm_counts_until_it_ages_or_also_occurs_without_the_policy(name, flags, values, expected):
    nameplate = Nameplate(*np.array([[24, 1, 150, 8, 0.3, 10, 8, 10]]).T)
    assert is_underperforming(nameplate, *create_records(flags, **{name: values})) == expected


def test_controller_falls_back_if_the_policy_starts_the_resistance_heater(tmp_path, policy):
    homes = ControlledHomes(TASK, BASIS, find_members("heat_pump_with_backup"), 45, tmp_path)
    (controller,), history = homes.controllers, []
    choose_setpoint = controller.choose_setpoint

    def add_backup_after_each_rise(policy, plan, hour, readings, *arguments):
        if len(history) > 72 and history[-1].heating > history[-2].heating + 0.1:
            readings = readings._replace(backup_ratio=1)
        history.append(choose_setpoint(policy, plan, hour, readings, *arguments))
        return history[-1]

    controller.choose_setpoint = add_backup_after_each_rise
    for expected_fault in [DeviceFault.NONE] * 4 + [DeviceFault.UNDERPERFORMING]:
        homes.run_day(policy)
        assert controller.fault == expected_fault
    assert controller.activity == DeviceActivity.REFUSING
    assert history[-1].heating == homes.nameplates[0].preferred_temperature


def test_home_that_only_cools_does_not_cool_against_its_other_heating(tmp_path):
    controller = create_controller(
        tmp_path, schedule=lambda days: np.full((24, 1), -0.4), heating_capacity=0, backup_capacity=0
    )
    assert controller.choose_setpoint(None, create_plan(-5), 0, Readings(23, -5, 0)).cooling == 27


def test_recovery_starts_from_the_room_when_the_switch_returns_to_heat(tmp_path, policy):
    controller, arguments = create_controller(tmp_path), (policy, create_plan(-5))
    controller.choose_setpoint(*arguments, 0, Readings(18, -5, 0), switch="off")
    setpoints = controller.choose_setpoint(*arguments, 1, Readings(18, -5, 0), switch="heat")
    assert setpoints.heating == pytest.approx(18.66)


def test_override_weight_is_the_logged_rate_over_the_typical_one():
    records, _ = create_records([1, 0, 1, 1])
    records[0].is_policy[5:8] = np.nan  # hours without a call have no setpoints either
    assert estimate_override_weight(records) == 0.25
    records[0].setpoints[:] = 24
    assert estimate_override_weight(records) == (1 + 10) / 4


@pytest.mark.parametrize(
    ("fields", "outdoor", "switch", "expected"),
    [
        ({"cooling_capacity": 0}, 32, "auto", 22),
        ({"cooling_capacity": 0}, 32, "heat", 24),
        ({"cooling_capacity": 0}, -5, "auto", 24),
        ({"heating_capacity": 0, "backup_capacity": 0}, -5, "auto", 26),
    ],
)
def test_home_with_one_mode_follows_the_season_without_a_policy(tmp_path, fields, outdoor, switch, expected):
    controller, arguments = (
        create_controller(tmp_path, **fields),
        (create_plan(outdoor), 0, Readings(24, outdoor, 0)),
    )
    name = "heating" if "cooling_capacity" in fields else "cooling"  # the other setpoint has no equipment
    assert getattr(controller.choose_setpoint(None, *arguments, None, switch), name) == expected
    assert getattr(controller.choose_setpoint(None, *arguments, 25, switch), name) == 25


@pytest.mark.parametrize("backup_droop", [0.5, 1.1, 2])
def test_backup_setpoint_locks_the_resistance_heater_out_during_a_recovery(
    tmp_path, monkeypatch, policy, backup_droop
):
    monkeypatch.setattr(BuildingController, "_check_version", lambda *_: None)
    controller, indoor = create_controller(tmp_path, backup_droop=backup_droop), 20
    for hour in range(14):
        heating = controller.choose_setpoint(policy, create_plan(-5), hour, Readings(indoor, -5, 0)).heating
        assert indoor > controller.backup_setpoint == pytest.approx(heating - backup_droop)
        indoor = min(heating, indoor + 0.3)
    assert heating == 24


@pytest.mark.parametrize(
    ("fields", "has_policy", "override"), [({}, False, None), ({}, True, 26), (FURNACE, True, None)]
)
def test_override_furnace_or_missing_policy_gives_no_lockout(tmp_path, policy, fields, has_policy, override):
    controller, arguments = create_controller(tmp_path, **fields), (create_plan(-5), 0, Readings(20, -5, 0))
    controller.choose_setpoint(policy, *arguments)
    controller.choose_setpoint(policy if has_policy else None, *arguments, override)
    assert controller.backup_setpoint is None
