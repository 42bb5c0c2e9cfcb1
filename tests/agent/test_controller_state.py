"""No restart or missing input changes the mode, an override, the interlock or the recovery limit."""

import errno
import math
import os
import random
import threading

import numpy as np
import pytest

from fleetgrad.agent import building
from fleetgrad.agent.building import BuildingController, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import write_private_file
from fleetgrad.estimation.diagnosis import fit_and_diagnose
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.test_controller_inputs import HOURS, create_controller, create_plan
from tests.agent.test_home_controller import BASIS

POLICY = Policy(1, Coefficients(BASIS.spec.block_size))
MISSING_VALUES = np.full(24, np.nan)
DAILY_CYCLE = np.sin((HOURS - 9) * np.pi / 12)
SUMMER_TEMPERATURES = 22 + 9 * DAILY_CYCLE


def fix_policy_actions(monkeypatch, actions):
    monkeypatch.setattr(
        BuildingController, "_check_version", lambda *_: building._CheckResult(POLICY, actions)
    )


def generate_calls(seed, call_count):
    """Yield whether it is winter, and the arguments of `choose_setpoint`."""
    generator = random.Random(seed)
    time, is_winter, override, switch = 0, seed % 2 == 0, None, "auto"
    for _ in range(call_count):
        step = generator.choices([0, 1, 3, 20, 24 * 180], [20, 60, 10, 8, 2])[0]
        if (time + step) // 24 > time // 24 and generator.random() < 0.4:
            is_winter = not is_winter
        time += step
        if generator.random() < 0.2:
            override = generator.choice([None, None, None, 12, 21, 26.5, 27])
        if generator.random() < 0.2:
            switch = generator.choice(["auto", "auto", "auto", "heat", "cool", "off"])
        outdoor = -5 if is_winter else 32
        plan = create_plan(outdoor, time // 24)
        plans = [plan, plan._replace(prices=MISSING_VALUES), plan._replace(outdoor_temperatures=[]), None]
        temperatures = [
            math.nan if generator.random() < 0.07 else value for value in (generator.uniform(17, 30), outdoor)
        ]
        arguments = (
            POLICY if generator.random() < 0.8 else None,
            generator.choices(plans, [70, 10, 10, 10])[0],
            time % 24,
            Readings(*temperatures, 0),
            255 if override and generator.random() < 0.05 else override,
            switch,
        )
        yield is_winter, arguments


@pytest.mark.parametrize(
    ("seed", "is_fitted"),
    [*((seed, False) for seed in range(6)), pytest.param(6, True, marks=pytest.mark.slow)],
)
def test_restarts_change_no_setpoint_and_every_rule_holds(tmp_path, monkeypatch, seed, is_fitted):
    fix_policy_actions(monkeypatch, np.random.default_rng(seed).uniform(-1, 1, 24))
    if not is_fitted:
        monkeypatch.setattr(
            building, "fit_and_diagnose", lambda nameplate, _: fit_and_diagnose(nameplate, [])
        )
        monkeypatch.setattr(building, "is_underperforming", lambda *_: False)
    controller = create_controller(tmp_path / "continuous", BASIS)
    previous = held_override = None
    is_new_override = True
    for is_winter, arguments in generate_calls(seed, 120):
        policy, plan, _, (indoor, *_), override, switch = arguments
        setpoints = controller.choose_setpoint(*arguments)
        assert create_controller(tmp_path / "restarted", BASIS).choose_setpoint(*arguments) == setpoints

        has_forecast = plan is not None and len(plan.outdoor_temperatures) > 0
        is_heating = {"heat": True, "cool": False}.get(switch, is_winter if has_forecast else None)
        if setpoints.origin == "occupant":
            actual = override, setpoints.index(override) == 1
            if switch in ("heat", "cool") or (is_new_override and has_forecast):
                assert actual == (override, is_heating)
            elif held_override and held_override[0] == override:
                assert actual == held_override
            held_override = None if switch in ("heat", "cool") else actual
            is_heating, is_new_override = actual[1], False
        elif override is None:
            held_override, is_new_override = None, True
        if previous and not math.isnan(indoor):
            if is_heating:
                assert setpoints.cooling >= min(previous.cooling, indoor, 29)
            elif is_heating is not None:
                assert setpoints.heating <= max(previous.heating, indoor, 20)
        if previous and policy and setpoints.origin != "occupant" and switch != "off":
            assert setpoints.heating <= np.nanmax([indoor + 0.66, previous.heating + 0.3, 20]) + 1e-9
        previous = setpoints


def choose_setpoints(controller, outdoor, time, override=None, switch="auto", indoor=24):
    plan, readings = create_plan(outdoor, time // 24), Readings(indoor, outdoor, 0)
    return controller.choose_setpoint(None, plan, time % 24, readings, override, switch)[:2]


@pytest.mark.parametrize(
    ("outdoors", "overrides", "indoor", "expected"),
    [
        ((32, -5), (27, 27), 24, (27, 22)),
        ((32, -5), (27, 26.5), 24, (26.5, 22)),
        ((-5, 32), (12, 12), 24, (26, 12)),
        ((32, 32), (21, None), 21, (24, 20)),
    ],
)
def test_override_and_interlock_outlast_a_restart(tmp_path, outdoors, overrides, indoor, expected):
    controller = create_controller(tmp_path)
    for time, outdoor in enumerate(outdoors, 23):
        choose_setpoints(controller, outdoor, time, overrides[0], indoor=indoor)
    assert (
        choose_setpoints(create_controller(tmp_path), outdoors[1], 25, overrides[1], indoor=indoor)
        == expected
    )


def test_call_after_a_restart_confirms_a_clock_jump(tmp_path):
    for time, expected_fault in (
        (0, DeviceFault.NONE),
        (4800, DeviceFault.INVALID_CLOCK),
        (4801, DeviceFault.NONE),
    ):
        controller = create_controller(tmp_path)
        choose_setpoints(controller, 32, time)
        assert controller.fault == expected_fault


@pytest.mark.parametrize("override_hour", [0, 1, 2, 9])
@pytest.mark.parametrize(("outdoor", "switch"), [(32, "heat"), (-5, "cool")])
def test_position_that_the_switch_passes_through_has_no_effect(tmp_path, outdoor, switch, override_hour):
    controller, reference = (
        create_controller(tmp_path / "switched"),
        create_controller(tmp_path / "reference"),
    )
    for hour in range(4):
        arguments = outdoor, hour, 27 if hour >= override_hour else None
        choose_setpoints(controller, *arguments, switch)
        assert choose_setpoints(controller, *arguments) == choose_setpoints(reference, *arguments)


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ([26.5], (26.5, 22)),
        ([255, 255, 26.5], (26.5, 22)),
        ([math.nan, 27], (27, 22)),
        ([math.nan, 25], (27, 25)),
        ([math.nan, math.nan, 27], (29, 27)),
        ([None, 27], (29, 27)),
    ],
)
def test_override_keeps_its_mode_until_it_ends(tmp_path, overrides, expected):
    controller = create_controller(tmp_path)
    choose_setpoints(controller, 32, 23, 27)
    results = [choose_setpoints(controller, -5, time, value) for time, value in enumerate(overrides, 24)]
    assert results[-1] == expected


@pytest.mark.parametrize("old_override", [None, 23])
@pytest.mark.parametrize(("logged_outdoor", "outdoor", "name"), [(27, -4, "heating"), (-4, 25, "cooling")])
def test_missing_plan_does_not_keep_an_old_season(tmp_path, logged_outdoor, outdoor, name, old_override):
    choose_setpoints(create_controller(tmp_path), logged_outdoor, 23, old_override)
    setpoints = create_controller(tmp_path).choose_setpoint(None, None, 0, Readings(24, outdoor, 0), 25)
    assert getattr(setpoints, name) == 25


@pytest.mark.parametrize("get_hour", [lambda time: time % 24, lambda _: None, lambda _: 0])
def test_mode_follows_a_gradual_change_of_season_without_a_plan(tmp_path, get_hour):
    controller = create_controller(tmp_path)
    choose_setpoints(controller, 10, 0)
    results = [
        controller.choose_setpoint(None, None, get_hour(time), Readings(24, 10 + time / 4, 0))[:2]
        for time in range(1, 72)
    ]
    assert set(results[:24]) == {(26, 24)} and set(results[-12:]) == {(24, 22)}


@pytest.mark.parametrize("name", ["prices", "irradiance", "outdoor_temperatures", "date", "plan"])
def test_missing_input_starts_no_heating_on_summer_nights(tmp_path, name):
    controller = create_controller(tmp_path)
    for time in range(23, 80):
        plan = create_plan(SUMMER_TEMPERATURES, time // 24)._replace(irradiance=np.full(24, 0.16))
        if time >= 24:
            plan = None if name == "plan" else plan._replace(**{name: None})
        readings = Readings(24, SUMMER_TEMPERATURES[time % 24], 0)
        assert controller.choose_setpoint(None, plan, time % 24, readings)[:2] == (24, 22)


def test_mode_follows_the_building_without_a_forecast_or_an_outdoor_sensor(tmp_path):
    controller = create_controller(tmp_path)
    for hour, (indoor, load_ratio, expected) in enumerate(
        [(21, 0, 24), (25, 0, 24), (26, 0.3, 22), (23, 0, 22)]
    ):
        assert (
            controller.choose_setpoint(None, None, hour, Readings(indoor, math.nan, load_ratio)).heating
            == expected
        )


@pytest.mark.parametrize(("plan", "hour"), [(create_plan(-5), 2), (None, 1)])
def test_recovery_limit_holds_after_a_missed_hour_and_without_a_date(tmp_path, monkeypatch, plan, hour):
    fix_policy_actions(monkeypatch, np.where(HOURS == 0, 0.8, 0))
    controller, readings = create_controller(tmp_path, BASIS), Readings(20, -5, 0)
    assert controller.choose_setpoint(POLICY, create_plan(-5), 0, readings).heating == 20
    assert controller.choose_setpoint(POLICY, plan, hour, readings).heating == pytest.approx(20.66)


@pytest.mark.parametrize(("hour", "expected"), [(1, 24), (2, 20.66)])
def test_recovery_after_a_missed_hour_starts_from_the_indoor_temperature(
    tmp_path, monkeypatch, hour, expected
):
    fix_policy_actions(monkeypatch, np.zeros(24))
    for call_hour, indoor in ((0, 24), (hour, 20)):
        arguments = POLICY, create_plan(-5), call_hour, Readings(indoor, -5, 0)
        setpoints = create_controller(tmp_path, BASIS).choose_setpoint(*arguments)
    assert setpoints.heating == pytest.approx(expected)


@pytest.mark.parametrize(
    ("elapsed_hours", "load_ratio", "expected_name"),
    [(1, 0, "heating"), (24 * 180, 0, "cooling"), (1, 0.4, "cooling")],
)
def test_system_clock_or_equipment_ends_an_old_season_without_a_plan_or_an_outdoor_reading(
    tmp_path, monkeypatch, elapsed_hours, load_ratio, expected_name
):
    monkeypatch.setattr(building, "read_system_time", iter([0, 3600 * elapsed_hours]).__next__)
    choose_setpoints(create_controller(tmp_path), -5, 23)
    setpoints = create_controller(tmp_path).choose_setpoint(
        None, None, 0, Readings(26, math.nan, load_ratio), 28
    )
    assert getattr(setpoints, expected_name) == 28


def test_outdoor_sensor_that_contradicts_the_forecast_does_not_select_the_mode(tmp_path):
    controller = create_controller(tmp_path)
    for time in range(23, 54):
        readings = Readings(24, 32 if time < 24 else -40, 0)
        assert controller.choose_setpoint(None, create_plan(32, time // 24), time % 24, readings)[:2] == (
            24,
            22,
        )


@pytest.mark.parametrize(
    ("outdoors", "time", "overrides", "indoor", "expected_name"),
    [
        ((32, -5), 25, (23, 12), 21, "heating"),
        ((32, -5), 25, (23, 12), math.nan, "heating"),
        ((32, -5), 25, (23, 22, 21, 20), 21, "heating"),
        ((-5, 32), 25, (23, 30), 26, "cooling"),
        ((32, -5), 25, (27, 27.5), 24, "cooling"),
        ((32, -5), 72, (23, 25), 21, "heating"),
        ((-5, 32), 72, (23, 25), 26, "cooling"),
        ((32, -5), 72, (27, 26.5), 22, "cooling"),
        ((-5, 32), 72, (12, 13), 26, "heating"),
        ((-5, 32), 200, (12, 16), 26, "heating"),
        ((32, -5), 200, (27, 25), 22, "cooling"),
        ((-5, 32), 200, (12, 22), 26, "cooling"),
        ((-5, 32), 200, range(12, 23), 26, "cooling"),
        ((32, -5), 200, (29, 25), 19, "heating"),
    ],
)
def test_changed_override_runs_no_equipment_against_the_weather(
    tmp_path, outdoors, time, overrides, indoor, expected_name
):
    for start_time, outdoor in enumerate(outdoors, 23):
        choose_setpoints(create_controller(tmp_path), outdoor, start_time, overrides[0])
    for override in overrides:
        cooling, heating = choose_setpoints(
            create_controller(tmp_path), outdoors[1], time, override, indoor=indoor
        )
    assert {"cooling": cooling, "heating": heating}[expected_name] == overrides[-1]


def choose_undated_setpoints(directory, outdoor, hour, override):
    return create_controller(directory).choose_setpoint(None, None, hour, Readings(24, outdoor, 0), override)[
        :2
    ]


@pytest.mark.parametrize("old_override", [None, 24])
def test_one_outdoor_reading_without_a_plan_selects_no_mode(tmp_path, old_override):
    choose_setpoints(create_controller(tmp_path), 27, 23, old_override)
    choose_undated_setpoints(tmp_path, 27, 0, old_override)
    for hour, outdoor in [(1, 0), (1, 0), (2, 27), (3, 0), (4, 27)]:
        assert choose_undated_setpoints(tmp_path, outdoor, hour, 30) == (30, 22)


@pytest.mark.parametrize("outdoors", [[0], [27, 0, 0]])
@pytest.mark.parametrize("has_plan", [False, True])
def test_override_does_not_keep_the_mode_of_refuted_readings(tmp_path, outdoors, has_plan):
    choose_setpoints(create_controller(tmp_path), 27, 23)
    for hour, outdoor in enumerate([*outdoors, *[27, 27] * (not has_plan)]):
        setpoints = choose_undated_setpoints(
            tmp_path, outdoor, hour, 30 if hour >= outdoors.index(0) else None
        )
    if has_plan:
        setpoints = choose_setpoints(create_controller(tmp_path), 27, 24 + len(outdoors), 30)
    assert setpoints == (30, 22)


def test_second_outdoor_reading_confirms_a_change_of_season(tmp_path):
    choose_setpoints(create_controller(tmp_path), 27, 23)
    choose_undated_setpoints(tmp_path, 27, 0, None)
    choose_undated_setpoints(tmp_path, -4, 1, 25)
    assert choose_undated_setpoints(tmp_path, -4, 2, 25) == (27, 25)


def test_blocked_write_does_not_block_the_setpoints(tmp_path, monkeypatch):
    def write_file(*arguments):
        writer_threads.append(threading.current_thread())
        assert is_released.wait(20)
        write_private_file(*arguments)

    def choose_setpoint(day_index, hour):
        return controller.choose_setpoint(
            None, create_plan(32, day_index), hour, Readings(24, 32, 0.5, 1), 22
        )

    controller, is_released, writer_threads = create_controller(tmp_path), threading.Event(), []
    with monkeypatch.context() as patch:
        patch.setattr("fleetgrad.agent.store.write_private_file", write_file)
        patch.setattr("fleetgrad.agent.document_directory._WRITE_TIMEOUT_SECONDS", 0.05)
        assert choose_setpoint(0, 23).cooling == choose_setpoint(1, 0).cooling == 22
        assert controller.fault == DeviceFault.STORAGE and not list(tmp_path.iterdir())
        is_released.set()
        controller._records._documents._writer.join()
    assert len(writer_threads) == 1
    choose_setpoint(1, 1)
    assert {path.name for path in tmp_path.iterdir()} == {
        "control-state",
        "control-state-copy",
        "day-0",
        "day-1",
    }


def test_override_is_applied_and_saved_if_no_thread_can_start(tmp_path, monkeypatch):
    def refuse_start(_):
        raise RuntimeError("can't start new thread")

    controller = create_controller(tmp_path)
    monkeypatch.setattr(threading.Thread, "start", refuse_start)
    for hour in (1, 2):
        setpoints = controller.choose_setpoint(None, create_plan(32, 0), hour, Readings(24, 32, 0.5, 1), 22)
        assert setpoints.cooling == 22
    assert {path.name for path in tmp_path.iterdir()} == {"control-state", "control-state-copy", "day-0"}


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
def test_controller_starts_with_an_unreadable_state_directory(tmp_path, monkeypatch, error_number):
    """unreadable-1. It acts as with a damaged state."""
    read_status = os.stat

    def choose_setpoint():
        controller = create_controller(tmp_path)
        setpoints = controller.choose_setpoint(None, create_plan(32, 0), 1, Readings(24, 32, 0.5, 1), 22)
        return setpoints, controller.fault

    def read_status_or_fail(path, **options):
        if str(path).startswith(str(tmp_path)):
            raise OSError(error_number, os.strerror(error_number))
        return read_status(path, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", read_status_or_fail)
        setpoints, fault = choose_setpoint()
    (tmp_path / "control-state").write_bytes(b"damaged")
    assert (setpoints, fault) == choose_setpoint() and fault == DeviceFault.STORAGE
