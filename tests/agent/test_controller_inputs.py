"""The control loop gives safe setpoints for any input, and holds the occupant's own while no policy acts."""

import datetime
import json
import math
import shutil
import tempfile
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.agent.building import BuildingController, DayPlan, Nameplate, Readings
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import FileStore
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_inputs import convert_plan
from fleetgrad.estimation.building_model.baselines import plan_tuned_precooling
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.protocol.messages import DeviceFault, DeviceSettings

TASK = create_task(EnvironmentConfig(heating=True))
CONFIG = PolicyConfig(hidden_sizes=(8,), block_count=32)
BASIS = create_basis(CONFIG, TASK)
POLICY = Policy(3, create_initial_coefficients(CONFIG, BASIS, TASK))
HOURS, FIRST_DATE = np.arange(24), datetime.date(2026, 7, 1)
SUMMER_READINGS = Readings(25, 32, 0.4)
seeded = settings(derandomize=True, deadline=None, database=None, max_examples=100)


def create_controller(directory, basis=BASIS, **options):
    nameplate = Nameplate(24, 1, 150, 8, 0.3, 10, 8, 10)
    return BuildingController(basis, nameplate, Path(directory), min_setpoint=20, max_setpoint=29, **options)


def create_plan(outdoor_temperature=32, day=0, hour_count=24):
    ones, hours = np.ones(hour_count), np.arange(hour_count) + 24 - hour_count
    is_event = (hours >= 16) & (hours < 19)
    date = FIRST_DATE + datetime.timedelta(day)
    return DayPlan(date, outdoor_temperature * ones, 0 * ones, 0.15 + 0.2 * is_event, is_event, ones)


def run_day(controller, policy, plan, hours=range(24), readings=SUMMER_READINGS):
    return [controller.choose_setpoint(policy, plan, hour, readings) for hour in hours]


any_values = st.one_of(
    st.none(),
    st.floats(),
    st.integers(),
    st.text(max_size=2),
    st.lists(st.one_of(st.floats(), st.none(), st.lists(st.floats(), max_size=2)), max_size=3),
    st.builds(np.full, st.integers(22, 26), st.one_of(st.floats(), st.floats(-1, 2))),
    st.builds(np.where, st.integers(0, 24).map(HOURS.__lt__), st.floats(), st.floats(0, 1)),
)


def replace_fields(record):
    changes = st.dictionaries(st.sampled_from(record._fields), any_values, max_size=2)
    return changes.map(lambda fields: record._replace(**fields))


plans = st.one_of(
    replace_fields(create_plan()),
    replace_fields(create_plan(-5, day=1)),
    st.dates().map(lambda date: create_plan()._replace(date=date)),
    st.none(),
)
policies = st.one_of(
    st.sampled_from([POLICY, None, Policy(4, Coefficients(3)), Policy(5, None)]),
    st.lists(st.floats(), max_size=7).map(
        lambda weights: Policy(6, POLICY.coefficients, settings=DeviceSettings(0.1, tuple(weights)))
    ),
)
calls = st.tuples(
    policies,
    plans,
    st.one_of(st.integers(0, 23), st.integers(-1, 25), any_values),
    st.one_of(replace_fields(SUMMER_READINGS), replace_fields(Readings(22, -5, 0)), st.none()),
    st.one_of(st.none(), st.floats(10, 32), any_values),
    st.one_of(st.just("auto"), st.sampled_from(["heat", "cool", "off"]), any_values),
)
schedules = st.one_of(
    st.sampled_from([None, plan_tuned_precooling, lambda days: 1 / 0]),
    any_values.map(lambda value: lambda days: np.reshape(value, (-1, 1))),
)


def assert_safe(setpoints, override=None):
    cooling, heating, origin = setpoints
    assert heating <= cooling - 0.999
    if origin == "occupant":
        assert 2 <= heating < cooling <= 40
    else:
        assert 20 <= heating < cooling <= 29
    if isinstance(override, float) and 4 <= override <= 38:
        assert override in (cooling, heating)


@settings(seeded, max_examples=300)
@given(schedules, st.lists(calls, min_size=1, max_size=5))
def test_any_input_gives_safe_setpoints(schedule, arguments):
    with tempfile.TemporaryDirectory() as directory:
        controller = create_controller(directory, schedule=schedule)
        for call in arguments:
            assert_safe(controller.choose_setpoint(*call), override=call[4])
        assert create_controller(directory)._records.fault == DeviceFault.NONE


@settings(seeded, max_examples=60)
@given(st.data())
def test_any_stored_state_gives_safe_setpoints(data):
    with tempfile.TemporaryDirectory() as directory:
        controller, store = create_controller(directory), FileStore(Path(directory))
        for day in range(2):
            run_day(controller, POLICY, create_plan(day=day), range(2))
        name = data.draw(st.sampled_from(sorted(path.name for path in Path(directory).iterdir())))
        document = store.read(name)
        value = data.draw(any_values)
        value = value.tolist() if isinstance(value, np.ndarray) else value
        store.write(name, document | {data.draw(st.sampled_from(list(document))): value})
        for setpoints in run_day(create_controller(directory), POLICY, create_plan(day=2), range(2)):
            assert_safe(setpoints)


@pytest.mark.parametrize(
    "damage",
    [
        lambda path: path.write_bytes(path.read_bytes()[:100]),
        lambda path: (path.unlink(), path.mkdir()),
        lambda path: FileStore(path.parent).write(path.name, {"ordinal": "x"}),
    ],
)
def test_damaged_day_is_reported_and_the_others_are_kept(tmp_path, damage):
    controller = create_controller(tmp_path)
    for day in range(3):
        run_day(controller, None, create_plan(day=day), range(2))
    damage(tmp_path / "day-1")
    controller = create_controller(tmp_path)
    for day, expected_fault in ((3, DeviceFault.STORAGE), (4, DeviceFault.NONE)):
        assert run_day(controller, POLICY, create_plan(day=day), [0])[0].origin == "policy"
        assert (controller.fault, len(controller._records)) == (expected_fault, day)


def test_log_of_release_0_5_0_opens_whole(tmp_path):
    shutil.copytree(Path(__file__).parent / "fixtures/controller-0.5.0", tmp_path, dirs_exist_ok=True)
    documents = [FileStore(tmp_path).read(path.name) for path in tmp_path.glob("day-*")]
    controller = create_controller(tmp_path, create_basis(CONFIG, create_task(EnvironmentConfig())))
    assert len(documents) == 4
    documents.sort(key=lambda document: document["ordinal"])
    for record, expected in zip(controller._records, documents, strict=True):
        assert json.dumps({name: record.to_document()[name] for name in expected}) == json.dumps(expected)
    assert controller._best_policy.version == 3
    run_day(controller, None, create_plan(day=4), [0])
    assert len(create_controller(tmp_path)._records) == 5


@seeded
@given(st.booleans(), st.floats(10, 32), st.floats(20.5, 28.5), st.floats(-0.6, 1), st.booleans())
def test_override_never_starts_the_opposite_equipment(is_winter, override, indoor, action, is_first_call):
    outdoor = -5 if is_winter else 32
    with tempfile.TemporaryDirectory() as directory:
        controller = create_controller(directory, schedule=lambda days: np.full((24, 1), action))
        if not is_first_call:
            before = controller.choose_setpoint(None, create_plan(outdoor), 22, Readings(indoor, outdoor, 0))
            indoor = min(max(indoor, before.heating), before.cooling)
        # The override lasts into a day of the other season.
        for day, hour, temperature in ((0, 23, outdoor), (1, 0, 27 - outdoor)):
            cooling, heating, _ = controller.choose_setpoint(
                None, create_plan(temperature, day), hour, Readings(indoor, temperature, 0), override
            )
            assert (heating if is_winter else cooling) == override
            assert cooling >= indoor if is_winter else heating <= indoor


@pytest.mark.parametrize(("switch", "expected"), [("heat", (28, 26)), ("cool", (26, 21.5))])
def test_switch_selects_the_mode_of_an_override(tmp_path, switch, expected):
    arguments = (None, create_plan(), 14, Readings(22.5, 32, 0.8), 26, switch)
    assert create_controller(tmp_path).choose_setpoint(*arguments)[:2] == expected


@pytest.mark.parametrize("policy", [None, Policy(3, POLICY.coefficients, may_act=False)])
@pytest.mark.parametrize(
    ("outdoor", "own_setpoints", "expected"),
    [(32, None, (24, 22)), (-5, None, (26, 24)), (-5, (21, 25), (25, 21))],
)
def test_device_that_may_not_act_holds_its_own_setpoints(tmp_path, policy, outdoor, own_setpoints, expected):
    controller = create_controller(tmp_path, own_setpoints=own_setpoints)
    setpoints = run_day(controller, policy, create_plan(outdoor), readings=Readings(24, outdoor, 0))
    assert set(setpoints) == {(*expected, "fallback")}


def test_operator_can_pass_a_schedule(tmp_path):
    setpoints = run_day(create_controller(tmp_path, schedule=plan_tuned_precooling), None, create_plan())
    assert setpoints[17].cooling == 28  # 24 °C + 5 K * the schedule's event action of 0.8


@pytest.mark.parametrize("hours", [[0, 1, *range(3, 24)], [0, 1, *range(1, 24)]])
def test_daylight_saving_day_is_ordinary(tmp_path, hours):
    controller, plan = create_controller(tmp_path), create_plan(hour_count=len(hours))
    month, day = (3, 8) if len(hours) == 23 else (11, 1)
    plan = plan._replace(date=datetime.datetime(2026, month, day, tzinfo=ZoneInfo("America/New_York")))
    np.testing.assert_array_equal(convert_plan(plan)["prices"], create_plan().prices)
    for hour in hours:
        assert run_day(controller, POLICY, plan, [hour])[0].origin == "policy"
        assert controller.fault == DeviceFault.NONE


@pytest.mark.parametrize(
    ("date", "hours"),
    [
        (datetime.datetime(2026, 3, 8, tzinfo=ZoneInfo("America/New_York")), [0, 1, 3, 4]),
        (datetime.datetime(2026, 3, 29, tzinfo=ZoneInfo("Europe/Helsinki")), [0, 1, 2, 4]),
        (
            datetime.datetime(2026, 11, 1, tzinfo=ZoneInfo("America/Denver")),
            [0, 1, 2, 3, 4],
        ),  # one call in hour 1
    ],
)
def test_only_some_arrays_need_follow_a_real_clock_change(tmp_path, date, hours):
    prices = create_plan(hour_count=23 if date.month == 3 else 25).prices
    controller, plan = create_controller(tmp_path), create_plan()._replace(date=date, prices=prices)
    np.testing.assert_array_equal(convert_plan(plan)["prices"], create_plan().prices)
    for hour in hours:
        run_day(controller, POLICY, plan, [hour])
        assert controller.fault == DeviceFault.NONE


@pytest.mark.parametrize("hour_count", [23, 25])
@pytest.mark.parametrize("calls_per_hour", [1, 2])
def test_plan_for_a_clock_change_that_did_not_occur_is_discarded(tmp_path, hour_count, calls_per_hour):
    for hour in np.arange(5).repeat(calls_per_hour):
        controller = create_controller(tmp_path)
        (setpoints,) = run_day(controller, POLICY, create_plan(hour_count=hour_count), [hour])
    assert (controller.fault, setpoints.origin) == (DeviceFault.INVALID_PLAN, "fallback")
    assert not any(record.has_plan for record in create_controller(tmp_path)._records)
    assert run_day(controller, POLICY, create_plan(), [5])[0].origin == "policy"


def test_repeated_call_supplies_a_missing_indoor_temperature(tmp_path):
    controller = create_controller(tmp_path)
    run_day(controller, POLICY, create_plan(), [15], Readings(math.nan, 32, 0))
    assert run_day(controller, POLICY, create_plan(), [15])[0].origin == "policy"
    assert controller.fault == DeviceFault.NONE


@pytest.mark.parametrize(
    ("changes", "expected_fault", "expected_origin"),
    [
        ({"irradiance": np.full(24, -0.001)}, DeviceFault.NONE, "policy"),
        ({"outdoor_temperatures": np.where(HOURS == 23, math.nan, 32)}, DeviceFault.INVALID_PLAN, "policy"),
        ({"outdoor_temperatures": np.full(24, math.nan)}, DeviceFault.INVALID_PLAN, "fallback"),
        ({"outdoor_temperatures": np.zeros(24)}, DeviceFault.INVALID_PLAN, "fallback"),
        ({"prices": [0.1]}, DeviceFault.INVALID_PLAN, "fallback"),
        ({"prices": np.ones(23)}, DeviceFault.INVALID_PLAN, "fallback"),
        ({"is_event": np.zeros(25)}, DeviceFault.INVALID_PLAN, "fallback"),
        ({"date": None}, DeviceFault.INVALID_CLOCK, "fallback"),
    ],
)
def test_invalid_plan_is_reported_until_it_is_repaired(tmp_path, changes, expected_fault, expected_origin):
    controller = create_controller(tmp_path)
    (setpoints,) = run_day(controller, POLICY, create_plan()._replace(**changes), [0])
    assert (controller.fault, setpoints.origin) == (expected_fault, expected_origin)
    assert expected_origin == "policy" or setpoints[:2] == (24, 22)
    assert run_day(controller, POLICY, create_plan(), [1])[0].origin == "policy"
    assert controller.fault == DeviceFault.NONE


@pytest.mark.parametrize("year", [1970, 2036])
def test_clock_jump_is_reported_and_keeps_the_log(tmp_path, year):
    controller = create_controller(tmp_path)
    for day in range(3):
        run_day(controller, None, create_plan(day=day), range(2))
    wrong_plan = create_plan()._replace(date=datetime.date(year, 1, 1))
    cases = [
        (wrong_plan, 0, DeviceFault.INVALID_CLOCK, 3),
        (create_plan(day=2), 2, DeviceFault.NONE, 3),
        (wrong_plan, 1, DeviceFault.INVALID_CLOCK, 3),
        (wrong_plan, 2, DeviceFault.NONE, 4),
    ]
    for plan, hour, expected_fault, expected_day_count in cases:
        run_day(controller, POLICY, plan, [hour])
        assert controller.fault == expected_fault
        assert len(controller._records) == len(create_controller(tmp_path)._records) == expected_day_count


@pytest.mark.parametrize("names", [["prices"], DayPlan._fields[1:]])
@pytest.mark.parametrize(
    ("date", "hours"),
    [
        (datetime.datetime(2024, 4, 6, tzinfo=ZoneInfo("America/Santiago")), [*range(24), 23]),
        (datetime.datetime(2024, 10, 31, tzinfo=ZoneInfo("Africa/Cairo")), [*range(24), 23]),
        (datetime.datetime(2024, 3, 30, tzinfo=ZoneInfo("America/Nuuk")), [*range(23)]),
    ],
)
def test_clock_change_before_midnight_does_not_shift_the_plan(tmp_path, date, hours, names):
    controller, expected = create_controller(tmp_path), create_plan()
    plan = expected._replace(date=date, **{name: getattr(expected, name)[hours] for name in names})
    np.testing.assert_array_equal(convert_plan(plan)["prices"], expected.prices)
    for hour in hours:
        run_day(controller, None, plan, [hour])
        assert controller.fault == DeviceFault.NONE


@pytest.mark.parametrize("hour_count", [23, 25])
def test_only_the_zone_of_the_date_makes_23_or_25_values_valid(hour_count):
    plan, valid_dates = create_plan(hour_count=hour_count), []
    for day_index in range(366):
        time = datetime.datetime(2024, 1, 1) + datetime.timedelta(day_index)
        zones = None, datetime.UTC, ZoneInfo("America/Phoenix"), ZoneInfo("Europe/Berlin")
        for date in (time.date(), *(time.replace(tzinfo=zone) for zone in zones)):
            if np.isfinite(convert_plan(plan._replace(date=date))["prices"]).any():
                valid_dates.append(date.isoformat())
    assert valid_dates == ["2024-03-31T00:00:00+01:00" if hour_count == 23 else "2024-10-27T00:00:00+02:00"]


@pytest.mark.parametrize(
    ("date", "hour_count", "hours"),
    [
        (datetime.date(2024, 7, 14), 23, range(3)),
        (datetime.date(2024, 7, 14), 23, range(8, 17)),
        (datetime.date(2024, 7, 14), 23, range(1, 17)),
        (datetime.date(2024, 7, 14), 25, range(8, 17)),
        (datetime.date(2024, 10, 26), 25, [0, 1, 1, 2]),  # Gaza repeats hour 1, and Beirut hour 23
        (datetime.date(2024, 10, 27), 25, range(17)),  # Europe repeats an hour
        (datetime.datetime(2024, 10, 27, tzinfo=ZoneInfo("America/New_York")), 25, range(17)),
        (datetime.datetime(2024, 3, 31, tzinfo=ZoneInfo("America/New_York")), 23, [0]),
    ],
)
def test_plan_of_the_wrong_length_is_reported(tmp_path, date, hour_count, hours):
    controller = create_controller(tmp_path)
    run_day(controller, None, create_plan(hour_count=hour_count)._replace(date=date), hours)
    assert controller.fault == DeviceFault.INVALID_PLAN


@pytest.mark.parametrize(
    ("zone", "month", "day", "hours"),
    [
        ("Europe/Berlin", 10, 27, [0, 1, 2, *range(2, 24)]),
        ("Europe/Helsinki", 3, 31, [0, 1, 2, *range(4, 24)]),
        ("Asia/Beirut", 10, 26, [*range(24), 23]),
        ("America/Santiago", 9, 8, [*range(1, 24)]),
    ],
)
def test_date_with_a_time_zone_aligns_every_hour(tmp_path, zone, month, day, hours):
    date = datetime.datetime(2024, month, day, 12, tzinfo=ZoneInfo(zone))
    controller, plan = create_controller(tmp_path), create_plan()._replace(date=date, prices=hours)
    assert convert_plan(plan)["prices"][hours].tolist() == hours
    for hour in sorted(set(hours)):
        run_day(controller, None, plan, [hour])
        assert controller.fault == DeviceFault.NONE
