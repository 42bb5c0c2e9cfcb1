"""An override whose mode was never saved holds the occupant's temperature."""

import math
import tempfile
from pathlib import Path
from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.agent import building
from fleetgrad.agent.building import BuildingController, Readings
from fleetgrad.agent.store import FileStore
from fleetgrad.estimation.building_inputs import convert_plan
from fleetgrad.estimation.day_records import DayRecord
from tests.agent.harness import PowerCut
from tests.agent.test_controller_inputs import create_controller, create_plan, seeded
from tests.agent.test_controller_state import choose_setpoints

temperatures = st.sampled_from([12, 19, 21, 22, 23, 24, 26, 27]) | st.floats(4, 38)
outdoor_temperatures = st.sampled_from([-5, 5, 13, 17, 26, 32, math.nan])
logged_hours = st.fixed_dictionaries(
    {
        "setpoints": temperatures | st.just(100),  # 100 and -100 are excluded by the switch
        "heating_setpoints": temperatures | st.just(-100),
        "is_policy": st.sampled_from([0, 1, math.nan]),
        "measured_outdoor_temperatures": outdoor_temperatures,
    }
)
logged_periods = st.tuples(
    st.sampled_from([0, 1, 40]),
    st.sampled_from([1, 1, 1, 28]),
    outdoor_temperatures,
    st.sampled_from([True, False, None]),
    st.dictionaries(st.integers(0, 23), logged_hours, max_size=3),
)


def convert_to_release_0_6_0(directory, omitted_names=()):
    store = FileStore(directory)
    store.write("control-state", {})
    for path in directory.glob("day-*"):
        document = store.read(path.name)
        for name in ("is_heating_forecast", *omitted_names):
            del document[name]
        if not DayRecord.from_document(document).has_plan:
            document["is_heating"] = None
        store.write(path.name, document)


def write_log(directory, periods):
    """Return the index of the last day."""
    day_index = sequence = 0
    for gap_day_count, day_count, forecast, is_heating, hours in periods:
        day_index += gap_day_count
        for _ in range(day_count):
            day_index, sequence = day_index + 1, sequence + 1
            plan = create_plan(forecast, day_index)
            record = DayRecord(plan.date.toordinal(), sequence, is_heating=is_heating, **convert_plan(plan))
            for hour, values in hours.items():
                for name, value in values.items():
                    getattr(record, name)[hour] = value
            FileStore(directory).write(f"day-{sequence % 28}", record.to_document())
    return day_index


@seeded
@given(st.lists(logged_periods, min_size=1, max_size=3), temperatures, st.data())
def test_setpoints_bracket_the_override_for_any_log_of_an_earlier_release(periods, override, data):
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.object(BuildingController, "_start_day"),
        patch("os.fsync"),
    ):
        time = 24 * write_log(Path(directory), periods)
        omitted_names = data.draw(st.sampled_from([(), ("is_policy",)]))  # release 0.5.0 lacks it
        convert_to_release_0_6_0(Path(directory), omitted_names)
        for step in data.draw(st.lists(st.sampled_from([0, 1, 23, 24, 24 * 180]), min_size=1, max_size=3)):
            time += step
            plan = create_plan(data.draw(outdoor_temperatures), time // 24)
            plan = data.draw(st.sampled_from([plan, plan._replace(prices=None), None]))
            readings = Readings(data.draw(temperatures), data.draw(outdoor_temperatures), 0)
            setpoints = create_controller(directory).choose_setpoint(
                None, plan, time % 24, readings, override
            )
            assert setpoints == (override + 1, override - 1, "occupant")


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ([(21, "auto")], (22, 20)),
        ([(math.nan, "auto"), (21, "auto")], (22, 20)),
        ([(255, "auto"), (21, "auto")], (22, 20)),
        ([(21, "off"), (21, "auto")], (22, 20)),
        ([(21, "heat")], (26, 21)),
        ([(21, "cool")], (21, 19)),
        ([(21, "auto"), (22, "auto")], (26, 22)),
        ([(21, "auto"), (None, "auto"), (21, "auto")], (26, 21)),
        ([(None, "auto"), (21, "auto")], (26, 21)),
    ],
)
def test_mode_is_unknown_until_the_occupant_changes_the_override(tmp_path, is_damaged, calls, expected):
    choose_setpoints(create_controller(tmp_path), -5, 0, 21)
    if is_damaged:
        for name in ("control-state", "control-state-copy"):
            (tmp_path / name).write_bytes(b"damaged")
    else:
        convert_to_release_0_6_0(tmp_path)
    results = [
        choose_setpoints(create_controller(tmp_path), -5, hour, *call) for hour, call in enumerate(calls, 1)
    ]
    assert results[-1] == expected


def test_interlock_outlasts_an_upgrade(tmp_path):
    choose_setpoints(create_controller(tmp_path), 32, 0, 21, indoor=21)
    convert_to_release_0_6_0(tmp_path)
    assert choose_setpoints(create_controller(tmp_path), 32, 1, indoor=21) == (24, 20)


@pytest.mark.parametrize(("is_copy_outdated", "expected"), [(False, (26, 12)), (True, (13, 11))])
def test_current_copy_of_a_damaged_state_keeps_the_mode_of_a_setback(tmp_path, is_copy_outdated, expected):
    choose_setpoints(create_controller(tmp_path), -5, 0, 12)
    earlier_copy = (tmp_path / "control-state-copy").read_bytes()
    choose_setpoints(create_controller(tmp_path), -5, 1, 12)
    if is_copy_outdated:
        (tmp_path / "control-state-copy").write_bytes(earlier_copy)
    (tmp_path / "control-state").write_bytes(b"damaged")
    assert choose_setpoints(create_controller(tmp_path), -5, 2, 12) == expected


def log_firmware_rollback(directory, start_time):
    """Save a heating override of 23 °C. Release 0.6.0 then ends it, and holds a cooling override of 23 °C."""
    choose_setpoints(create_controller(directory), -5, 24 * 4 + 8, 23)
    earlier_state = (directory / "control-state").read_bytes()
    controller = create_controller(directory)
    for time, override in enumerate([None, None, 23], start_time):
        choose_setpoints(controller, 32, time, override)
    convert_to_release_0_6_0(directory)
    (directory / "control-state").write_bytes(earlier_state)


@pytest.mark.parametrize("start_time", [24 * 5 + 8, 24 * 10 + 8, 8], ids=["next_day", "later", "earlier"])
def test_second_upgrade_ignores_the_state_from_before_a_firmware_rollback(tmp_path, start_time):
    log_firmware_rollback(tmp_path, start_time)
    assert choose_setpoints(create_controller(tmp_path), 32, start_time + 3, 23) == (24, 22)


def test_interrupted_call_after_a_second_upgrade_does_not_restore_the_outdated_state(tmp_path):
    log_firmware_rollback(tmp_path, 24 * 6 - 3)
    with patch.object(building, "fit_and_diagnose", side_effect=PowerCut), pytest.raises(PowerCut):
        choose_setpoints(create_controller(tmp_path), 32, 24 * 6, 23)
    assert choose_setpoints(create_controller(tmp_path), 32, 24 * 6, 23) == (24, 22)
