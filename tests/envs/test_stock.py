from datetime import date
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fleetgrad.config.migration import migrate_job
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job import Job
from fleetgrad.coordinator.job_inputs import capture_job, load_job
from fleetgrad.envs.buildings import task as task_module
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.ranges import get_simulator_ranges
from fleetgrad.errors import InputError

SCENARIOS = Path(__file__).parents[2] / "scenarios"
INDEXES = np.arange(2000)


def load_task(*overrides, name="year", fleet_date=None):
    return create_task(
        load_scenario(SCENARIOS / f"{name}.toml", overrides).environment, fleet_date=fleet_date
    )


def draw_simulator_problem(task):
    return task.create_problem("simulator", INDEXES, INDEXES)


def test_simulator_does_not_use_the_generator_of_the_fleet(monkeypatch):
    monkeypatch.delattr(task_module, "draw_buildings")
    episodes = load_task().training_task.start_episodes("simulator", INDEXES[:50], INDEXES[:50])
    assert np.isfinite(episodes.get_observations()).all()


def test_simulator_has_days_beyond_the_records_of_the_calendar():
    task = load_task()
    means = draw_simulator_problem(task).days.weather.temperature.mean(axis=0)
    recorded = task.calendar.weather.temperature.mean(axis=0)
    assert means.min() < recorded.min() and means.max() > recorded.max()


def test_scenario_replaces_a_range():
    areas = draw_simulator_problem(load_task("environment.simulator.ranges.floor_area=[500, 900]"))
    areas = areas.buildings.nameplate.floor_area
    assert (areas.min(), areas.max()) == pytest.approx((500, 900), rel=0.01)


@pytest.mark.parametrize(
    ("name", "override", "message"),
    [
        ("year", "ranges.area=[1, 2]", "unknown name 'area'.*floor_area"),
        ("year", "ranges.floor_area=[0, 2]", "floor_area starts at 0"),
        ("year", "ranges.floor_area=[9, 2]", r"expected \[low, high\]"),
        ("valve", "ranges.area=[1, 2]", "unknown name 'area'.*gain"),
        ("valve", "nameplates_file=a.csv", "does not apply"),
    ],
)
def test_invalid_simulator_setting_names_the_cause(name, override, message):
    with pytest.raises(InputError, match=message):
        load_task(f"environment.simulator.{override}", name=name)


def test_committed_job_has_the_nameplates_without_their_file(tmp_path):
    path = tmp_path / "nameplates.csv"
    path.write_text("".join((SCENARIOS / "year/nameplates.csv").read_text().splitlines(keepends=True)[:2]))
    overrides = [f"environment.simulator.nameplates_file={path}", "policy.hidden_sizes=[8]"]
    job = capture_job(load_scenario(SCENARIOS / "year.toml", overrides).job)
    path.unlink()
    buildings = draw_simulator_problem(load_job(Job(job.config, job.inputs), job.basis.spec).task).buildings
    is_listed = buildings.nameplate.floor_area == job.task.nameplates.floor_area
    assert is_listed.mean() == pytest.approx(0.5, abs=0.05)
    wall_resistance = buildings.coupling_resistance + buildings.envelope_resistance
    heat_loss = 1 / buildings.ventilation_resistance + 1 / wall_resistance
    errors = buildings.nameplate.estimated_heat_loss / heat_loss
    assert (errors[is_listed].min(), errors[is_listed].max()) == pytest.approx((0.7, 1.4), rel=0.01)


def test_stored_default_simulator_gets_ranges_but_a_chosen_distortion_stays():
    released = migrate_job({"environment": {"simulator": {"mismatch": 1.0, "diversity": 1.0}}})
    assert get_simulator_ranges(create_task(released.environment))
    job = load_scenario(None, ["environment.simulator={mismatch=1, diversity=1}"]).job.apply_defaults(1, 4)
    stored = migrate_job(msgspec.json.decode(msgspec.json.encode(job)))
    assert not get_simulator_ranges(create_task(stored.environment))


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ([], {}),
        (["member_options.g=[8, 12]"], {"g": (8, 12)}),
        (["member_options.g=[8, 12]", "simulator.ranges.g=[5, 6]"], {"g": (5, 6)}),
        (["member_options.g=[8, 12]", "simulator_options.g=3"], {}),
    ],
)
def test_gymnasium_ranges(overrides, expected):
    scenario = load_scenario(None, [f"environment.{text}" for text in ["name=Pendulum-v1", *overrides]])
    assert get_simulator_ranges(create_task(scenario.environment)) == expected


def test_simulated_controllers_log_only_the_weeks_before_the_fleet_date():
    means = {}
    for month in (1, 7):
        task = load_task(fleet_date=date(2026, month, 28))
        own_task, building_indexes = task.create_controllers("fleet").create_own_task(np.array([7, 3, 7]))
        assert building_indexes.tolist() == [1, 0, 1]
        means[month] = np.unique(own_task.logged_days.weather.temperature.mean(axis=0))
    assert len(means[1]) == 28
    assert means[1].max() < 15 < means[7].min()
    with pytest.raises(InputError, match=r"fleet\.date=2030-01-01 is not within"):
        load_task(fleet_date=date(2030, 1, 1))
