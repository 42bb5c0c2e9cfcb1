"""The study of independent plants, on a plant whose results can be computed by hand."""

import json
import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from examples.plants import baselines
from examples.plants.metrics import compute_metrics, find_matching_offset
from examples.plants.plant import REPOSITORY, Plant, Run
from examples.plants.prediction import predict_autoregression
from examples.plants.protocol import Description
from examples.plants.report import summarize_metrics
from examples.plants.study import create_cases, load_study
from examples.plants.tuning import search_schedule
from fleetgrad.config.environment import RewardConfig
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule
from fleetgrad.estimation.building_model.days import HOURS, Events

STUDY = f"""
plant_module = "tests.examples.massless_plant"
weather_file = "weather.epw"
tariff_file = "{REPOSITORY}/examples/own_calendar/tariff.csv"

[seasons.winter]
first_day = 2026-01-01
is_heating = true
training_day_count = 3
schedule.night_action = 0.3

[[seasons.winter.periods]]
name = "test"
day_count = 2
warming = 0

[houses.first]
preferred_temperature = 22
own_setpoints = [21, 24]
vacant_hours = [8, 17]
plant.floor_area = 150
"""


def create_case(directory, text=STUDY):
    (directory / "study.toml").write_text(text)
    weather = (REPOSITORY / "scenarios/year/weather.epw").read_text()
    (directory / "weather.epw").write_text(re.sub(",(?=,)", ",0", weather))
    python = Path(sys.executable)
    return create_cases(load_study(directory / "study.toml", python), python, directory)[0]


def test_warming_and_vacancy_apply_to_their_days(tmp_path):
    normal, warm = (
        create_case(tmp_path, STUDY.replace("warming = 0", f"warming = {change}")).days for change in (0, 6)
    )
    changes = warm.weather.temperature - normal.weather.temperature
    np.testing.assert_allclose(changes[1:], np.tile([0, 0, 0, 6, 6], (23, 1)), atol=1e-9)
    assert normal.is_occupied.sum(axis=0).tolist() == [15, 15, 24, 24, 15]  # from Thursday


def test_return_has_every_term_of_the_reward(tmp_path):
    case = create_case(tmp_path)
    case = replace(case, days=replace(case.days, events=Events(HOURS == 1, np.zeros(1))))
    values = {name: np.zeros((24, 1)) for name in ("power", "fuel", "backup_ratio")}
    values["temperatures"] = np.full((2, 24, 1), 22.0)
    values["temperatures"][0, [1, 9]] = 16  # 4 K below the band for half an hour; hour 9 is vacant
    values["power"][1], values["fuel"][2], values["backup_ratio"][1] = 6, 10, 0.5
    description = Description(300, 0.3, 9, 9, 7, 0, 1)
    band_edge_run = Run(description, {"power": np.full((24, 1), 4.0)})
    reward = RewardConfig(event_charge=1, discomfort_weight=0.1, peak_charge=5, discomfort_limit=1.5)

    metrics = compute_metrics(case, reward, Run(description, values), band_edge_run)

    cost, peak_penalty = 6 * 0.12 + 10 * 0.045, 5 * (6 - 4) ** 2 / (9 / 3 + 7)
    comfort_penalty = 300 / 150 * (0.1 * 4**2 / 2 + 2 * (0.31 + 1) * (2 - 1.5))
    assert {name: values.item() for name, values in metrics.items() if name != "power"} == pytest.approx(
        {
            "return": -(cost + 6 + peak_penalty + comfort_penalty),
            "cost": cost,
            "event_kwh": 6,
            "discomfort_kelvin_hours": 2,
            "backup_kwh": 3.5,
        }
    )


@pytest.mark.parametrize(("target", "expected_offset"), [(0, 1.0), (3.71, 1.85), (99, 2.8)])
def test_matched_thermostat_is_the_widest_within_the_discomfort(target, expected_offset):
    assert find_matching_offset(2 * np.array(baselines.THERMOSTAT_OFFSETS), target) == expected_offset


def test_peak_of_several_houses_is_that_of_their_mean_power():
    houses = [
        {"policy": {"return": np.zeros(2), "power": np.array(power)}}
        for power in ([[4, 2], [0, 0]], [[0, 0], [6, 2]])
    ]
    [row] = summarize_metrics(houses, range(2))
    assert (row["peak_kw"], row["daily_peak_kw"]) == (3, 2)


def test_autoregression_continues_a_linear_system():
    inputs, outputs = np.random.default_rng(0).normal(size=(500, 1)), np.full((500, 1), 20.0)
    for hour in range(1, 500):
        outputs[hour] = 4 + 0.8 * outputs[hour - 1] + inputs[hour]
    np.testing.assert_allclose(predict_autoregression(outputs[:-24], inputs), outputs[-24:], atol=0.01)


def test_search_finds_the_best_schedule():
    def compute_return(schedule):
        return -abs(schedule.event_action - 0.41) - abs(schedule.ramp_hours - 7)

    expected_schedule = PrecoolingSchedule(event_action=0.41, ramp_hours=7)
    assert search_schedule(compute_return, PrecoolingSchedule()) == expected_schedule


def test_thermostat_run_is_reused_only_for_equal_inputs(tmp_path, monkeypatch):
    monkeypatch.setattr(baselines, "_CACHE_DIRECTORY", tmp_path / "cache")
    for floor_area, setpoint, expected_file_count in ((150, 21, 1), (150, 21, 1), (150, 20, 2), (90, 20, 3)):
        case = create_case(tmp_path, STUDY.replace("= 150", f"= {floor_area}"))
        run = baselines.run_thermostat(case, (setpoint, 24))
        assert (run.description.floor_area, run.values["power"].max()) == (floor_area, setpoint / 10)
        assert len(list((tmp_path / "cache").iterdir())) == expected_file_count
    case = create_case(tmp_path, STUDY + "has_manual_switch = true")
    assert baselines.run_thermostat(case, (21, 24)).values["cooling_setpoint"].min() == 45


def test_schedule_recovers_gradually_after_an_event(tmp_path):
    case = create_case(tmp_path)
    case = replace(case, days=replace(case.days, events=Events(HOURS == 1, np.zeros(1))))
    run = baselines.run_schedule(case, PrecoolingSchedule(event_action=0.8, night_action=0), day_count=1)
    assert run.values["heating_setpoint"][1:4, 0] == pytest.approx([18, 18.66, 19.32])


def test_errors_name_the_field_or_the_plant(tmp_path):
    with pytest.raises(InputError, match="nigth_action"):
        create_case(tmp_path, STUDY.replace("night_action", "nigth_action"))
    with pytest.raises(FleetgradError, match="first-winter exited with status 1"):
        Plant(create_case(tmp_path, STUDY.replace("floor_area", "area")))


@pytest.mark.slow
@pytest.mark.cluster
def test_study_trains_and_runs_a_policy_under_a_live_cluster(tmp_path):
    study_path, report_path = tmp_path / "study.toml", tmp_path / "report.json"
    create_case(tmp_path)
    options = ["--workers=1", "--training-versions=2", f"--output-file={report_path}"]
    subprocess.run(
        [sys.executable, "-m", "examples.plants", study_path, sys.executable, *options],
        cwd=REPOSITORY,
        check=True,
    )
    rows = {row["controller"]: row for row in json.loads(report_path.read_text())["controllers"]}
    assert rows["own_thermostat"]["cost"] == pytest.approx(2.1 * (18 * 0.12 + 2 * 0.19 + 4 * 0.31))
    assert rows["policy"]["cost"] != rows["own_thermostat"]["cost"]
