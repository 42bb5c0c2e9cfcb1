"""One bad reading costs at most a day, and a healthy building reports no lasting fault."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.agent.building import BuildingController, Readings
from fleetgrad.estimation.diagnosis import fit_and_diagnose
from fleetgrad.protocol.messages import DeviceFault
from tests.agent import test_building_controller as cooling
from tests.agent import test_controller_inputs as all_year
from tests.agent import test_home_controller as homes
from tests.agent.test_controller_inputs import HOURS, POLICY, create_plan
from tests.agent.test_controller_state import DAILY_CYCLE, fix_policy_actions

IRRADIANCE = 0.5 * np.sin((HOURS - 6) * np.pi / 12).clip(0)


class House:
    """Two thermal nodes in steps of 5 minutes, with equipment that holds its setpoints if it can."""

    def __init__(self, directory, basis=homes.BASIS, **fields):
        self.nameplate = replace(homes.NAMEPLATE, **{"preferred_temperature": 22} | fields)
        self.controller = BuildingController(
            basis, self.nameplate, directory, min_setpoint=17, max_setpoint=28
        )
        self.indoor = self.envelope = 22.0
        self.day, self.outputs = 0, (0, 0, 0, 0)
        self.is_running, self.other_heating_setpoint = True, -100

    def run_days(
        self, mean_temperatures, policy=POLICY, switch="auto", altered_hours=HOURS, **altered_readings
    ):
        """Return each day's fault at noon."""
        faults = []
        for mean in mean_temperatures:
            plan = create_plan(mean + 4 * DAILY_CYCLE, self.day)._replace(irradiance=IRRADIANCE)
            for hour, outdoor in enumerate(plan.outdoor_temperatures):
                readings = Readings(self.indoor, outdoor, *self.outputs)
                if hour in altered_hours:
                    readings = readings._replace(**altered_readings)
                setpoints = self.controller.choose_setpoint(policy, plan, hour, readings, None, switch)
                faults.append(self.controller.fault)
                self.run_hour(setpoints, outdoor, 3.5 * IRRADIANCE[hour], self.is_running and switch != "off")
            self.day += 1
        return faults[12::24]

    def run_hour(self, setpoints, outdoor, solar, is_running):
        pump_limit = self.nameplate.heating_capacity * (1 + 0.02 * (outdoor - 8))
        totals, kelvin_per_kw = np.zeros(4), 1 / 12 / 1.6
        for _ in range(12):
            flow = (self.envelope - self.indoor) / 0.65
            free = self.indoor + kelvin_per_kw * (flow + (outdoor - self.indoor) / 8.5 + 0.8 + 0.4 * solar)
            self.envelope += ((outdoor - self.envelope) / 4.8 + 0.6 * solar - flow) / 12 / 8.5
            cooled = is_running * np.clip((free - setpoints.cooling) / kelvin_per_kw, 0, 8)
            demand = is_running * max((setpoints.heating or -100) - free, 0) / kelvin_per_kw
            pump = min(demand, pump_limit)
            backup = min(demand - pump, self.nameplate.backup_capacity)
            backup *= self.indoor < (setpoints.heating or -100) - 1.1
            self.indoor = max(free + kelvin_per_kw * (pump + backup - cooled), self.other_heating_setpoint)
            totals += (
                cooled / 8,
                cooled * max(outdoor + 4, 20) / 118 + pump / 3 + backup,
                pump / pump_limit,
                backup / 10,
            )
        self.outputs = totals / 12


@pytest.fixture(autouse=True)
def fixed_actions(monkeypatch):
    fix_policy_actions(monkeypatch, 0.15 + 0.25 * DAILY_CYCLE)


@pytest.mark.parametrize(
    ("name", "value", "hour"),
    [
        ("power", 6553.5, 15),
        ("power", 30, 15),
        ("indoor_temperature", 60, 15),
        ("indoor_temperature", 0, 5),
        ("indoor_temperature", 60, 0),
        ("outdoor_temperature", -40, 15),
        ("load_ratio", 2, 5),
    ],
)
def test_one_bad_reading_leaves_no_trace_after_a_day(tmp_path, name, value, hour):
    house = House(tmp_path)
    house.run_days([27])
    house.run_days([28], altered_hours=[hour], **{name: value})
    assert house.run_days([29, 27])[-1] == DeviceFault.NONE
    task = house.controller.task
    assert task.models.carnot_fraction.item() == pytest.approx(0.42, abs=0.02)
    assert np.nanmax(task.midnight_temperatures) < 25
    assert task.logged_days.weather.temperature.min() > 20


def test_day_on_which_the_meter_reads_zero_costs_one_day(tmp_path):
    house = House(tmp_path)
    house.run_days([28], power=0)
    assert house.run_days([17] * 3, switch="off") == [DeviceFault.IMPLAUSIBLE_MODEL, 0, 0]
    assert house.controller.task.models.carnot_fraction.item() == pytest.approx(0.42)


def test_day_that_makes_a_parameter_implausible_is_left_out(tmp_path, monkeypatch):
    house = House(tmp_path, all_year.BASIS)
    house.run_days([28, 28])
    first, _ = house.controller._records
    first.fault = None
    monkeypatch.setattr("fleetgrad.estimation.diagnosis._MAX_PRIOR_DISTANCE", 1e-6)
    assert fit_and_diagnose(house.controller.task.nameplate, [first]).fault == DeviceFault.IMPLAUSIBLE_MODEL
    assert first.fault == DeviceFault.IMPLAUSIBLE_MODEL


@pytest.mark.parametrize("offset", [0, 0.01])
def test_stuck_actuator_lasts_only_while_the_equipment_is_needed(tmp_path, offset):
    house = House(tmp_path)
    house.run_days([5, 5], None)
    house.is_running = False
    assert house.run_days([5, 5], None, load_ratio=offset) == [0, DeviceFault.STUCK_ACTUATOR]
    assert house.run_days([16] * 3, None, "off", load_ratio=offset) == [DeviceFault.STUCK_ACTUATOR, 0, 0]


def test_one_reading_does_not_fail_the_check_of_measurements(tmp_path):
    house = House(tmp_path)
    house.run_days([2])
    house.run_days([2], altered_hours=[5], indoor_temperature=0)
    assert not any(house.run_days([2] * 3)[1:])


def test_separate_heating_is_no_fault_in_a_job_that_only_cools(tmp_path):
    house = House(tmp_path, cooling.BASIS, preferred_temperature=24)
    house.other_heating_setpoint = 22
    assert not any(house.run_days([25, 22, 8, 5, 19, 24, 12, 16, 17, 15, 3, 26, 26], None))


@pytest.mark.parametrize(
    ("fault", "readings"),
    [
        (DeviceFault.STUCK_SENSOR, {"indoor_temperature": 24}),
        (DeviceFault.STUCK_ACTUATOR, {"load_ratio": 0.5}),
    ],
)
def test_day_without_a_prediction_keeps_a_stuck_fault_until_the_reading_changes(tmp_path, fault, readings):
    house = House(tmp_path, cooling.BASIS, preferred_temperature=24)
    house.run_days([27], None, **readings)
    (record,) = house.controller._records
    record.fault = fault
    assert house.run_days([15, 27, 15], None, **readings) == [fault] * 3
    assert house.run_days([15, 15], None)[-1] == DeviceFault.NONE
