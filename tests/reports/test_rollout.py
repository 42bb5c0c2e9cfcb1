import json
import signal
from collections import Counter
from datetime import UTC, date
from functools import partial

import numpy as np
import pytest
from typer.testing import CliRunner

from fleetgrad.cli.output import create_application
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.report import create_report
from fleetgrad.reports.rollout.workers import run_in_child_process
from tests.reports.meters import IS_EVENT, STARTS, WEEK, Change, Fleet


def test_period_is_the_latest_stage_with_a_control_group():
    day = 86400
    stages = [(0, 1), (2 * day, 0.05), (5 * day, 0.5), (9 * day, 1)]
    history = {str(i): [Change(time, i < 20 * share, share) for time, share in stages] for i in range(20)}
    history["late"] = [Change(7 * day, True, 0.5), Change(9 * day, True, 1)]
    names = [*history, "unknown"]
    experiment = find_experiment(history, names, day, 12 * day)
    assert (experiment.start, experiment.end, experiment.baseline_end) == (5 * day + 3600, 9 * day, 2 * day)
    assert experiment.is_acting.tolist() == [True] * 10 + [False] * 10
    assert find_experiment(history, names, day, 5.1 * day).is_acting.sum() == 1
    with pytest.raises(InputError, match="no 12 hours with a control group"):
        find_experiment(history, names, 10 * day, 12 * day)
    with pytest.raises(InputError, match="no meter has the name of an enrolled device"):
        find_experiment(history, ["unknown"], day, 12 * day)


@pytest.mark.slow
def test_intervals_cover_the_known_effect_and_pre_rollout_readings_narrow_them():
    fleet = Fleet(600)
    adjusted, plain = (fleet.run_trials(0.1, 300, first_hour) for first_hour in (0, WEEK))
    for results in (adjusted, plain):
        # Three standard errors of a 95% rate in 300 trials are 0.038.
        for name, (coverage, _, _) in results.items():
            assert 0.912 <= coverage <= (1 if name == "fleet_peak_kw" else 0.988), name
    assert adjusted["cost"][2] < plain["cost"][2] / 3


def test_harmful_policy_at_a_share_of_five_percent_shows_within_a_week():
    assert Fleet(20_000).run_trials(0.05, 5)["cost"][1] == 1


def test_larger_share_for_large_meters_does_not_bias_the_difference():
    fleet = Fleet(2000)
    sizes = fleet.control.mean(axis=1)
    fractions = np.where(sizes > np.median(sizes), 0.5, 0.1)
    assert fleet.run_trials(fractions, 20, WEEK)["energy_kwh"][0] >= 0.85


def test_blocks_do_not_change_the_estimates(monkeypatch):
    fleet = Fleet(100)
    history, energies = fleet.assign_arms(0.5, 0)
    energies[::3, -30], energies[:, -50] = np.nan, np.nan
    expected = fleet.create_report(history, energies).metrics
    monkeypatch.setattr("fleetgrad.reports.rollout.power.BLOCK_READING_COUNT", 500)
    for name, effect in fleet.create_report(history, energies).metrics.items():
        assert vars(effect.difference) == pytest.approx(vars(expected[name].difference), abs=1e-4)


def test_killed_child_process_is_a_memory_error():
    with pytest.raises(MemoryError):
        run_in_child_process(partial(signal.raise_signal, signal.SIGKILL))


def test_missing_readings_are_not_counted_as_savings():
    fleet = Fleet(400)
    history, energies = fleet.assign_arms(0.5, 0)
    expected = fleet.create_report(history, energies).metrics["energy_kwh"].acting.value
    energies[np.random.default_rng(0).random(energies.shape) < 0.03] = np.nan
    energies[1, :WEEK] = energies[0, -50:] = np.nan
    report = fleet.create_report(history, energies)
    assert report.incomplete_count == 1
    assert report.metrics["energy_kwh"].acting.value == pytest.approx(expected, rel=0.005)
    energies[:300, WEEK + 16 : WEEK + 18] = np.nan
    (warning,) = fleet.create_report(history, energies).warnings
    assert warning.startswith("2 of 168 intervals are left out, the first at 2026-07-20 16:00")


@pytest.mark.parametrize(("large_fraction", "missing_fraction"), [(0.04, 0), (0, 0.4)])
def test_no_effect_is_rarely_significant_with_large_meters_or_gaps(large_fraction, missing_fraction):
    fleet = Fleet(400, large_fraction=large_fraction)
    fleet.control[: round(400 * missing_fraction), IS_EVENT] = np.nan
    fleet.acting, directions = fleet.control, Counter()
    for seed in range(120):
        history, energies = fleet.assign_arms(0.1, seed)
        metrics = fleet.create_report(history, energies[:, : 12 * 24], 10 * 24).metrics
        directions[metrics["event_kw"].describe_direction() if "event_kw" in metrics else "none"] += 1
    # At 5% a count of 12 has a probability of 2%.
    assert directions["lower"] + directions["higher"] < 12 < 90 < directions["inconclusive"]


def test_meters_that_are_absent_from_one_group_withhold_the_verdict():
    fleet = Fleet(200)
    history, energies = fleet.assign_arms(0.5, 0)
    for absent_acting_count, is_reliable in ((15, True), (30, False)):
        absent = {f"absent-{i}": [Change(0, i < absent_acting_count, 0.5)] for i in range(30)}
        report = fleet.create_report(history | absent, energies)
        assert [arm.absent_count for arm in report.exclusions.values()] == [
            absent_acting_count,
            30 - absent_acting_count,
        ]
        assert (
            (report.metrics["cost"].describe_direction() != "unreliable")
            == is_reliable
            == (not report.warnings)
        )


@pytest.mark.parametrize(("minutes", "expected_cost"), [(30, 2.55), (60, 2.8875)])
def test_stored_calendar_applies_to_the_meters_own_intervals(tmp_path, minutes, expected_cost):
    (tmp_path / "tariff").write_text("start,price\n16:30,0.4\n18:30,0.1")
    (tmp_path / "events").write_text("start,end\n2026-07-13 16:30,2026-07-13 18:30")
    files = {f"{name}_file": str(tmp_path / name) for name in ("tariff", "events")}
    config = CalendarConfig("UTC", date(2026, 7, 13), date(2026, 7, 17), **files)
    # Acting meters draw 2.5 kW for half an hour before and after the event, and 0.25 kW in it.
    power = np.ones((20, 48), np.float32)
    power[:10, 32:38] = [2.5, 0.25, 0.25, 0.25, 0.25, 2.5]
    history = {str(i): [Change(0, i < 10, 0.5)] for i in range(20)}
    energies = power.reshape(20, -1, minutes // 30).sum(axis=2) / 2
    readings = MeterReadings(
        [*history], STARTS[0] + np.arange(0, 86400, 60 * minutes), 60 * minutes, energies
    )
    experiment = find_experiment(history, readings.names, STARTS[0], STARTS[24])
    report = create_report(
        readings, experiment, UTC, config, Calendar.from_arrays(read_calendar(config).to_arrays())
    )
    assert report.metrics["event_kw"].acting.value == pytest.approx(0.25)
    assert report.metrics["cost"].acting.value == pytest.approx(expected_cost)
    assert len(report.warnings) == (minutes == 60)


def test_command_reports_exact_values_and_writes_a_plot(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    history = {f"m{i}": [Change(0, False, 0), Change(STARTS[23], i < 10, 0.5)] for i in range(20)}
    # Every meter draws 1 kW, and 3 kW from 16:00 to 17:00. From day 2, the acting ones cut that to 2 kW.
    rows = [
        f"m{i},2026-07-{day} {hour}:00,{3 - (i < 10 and day > 13) if hour == 16 else 1}"
        for i in range(21)
        for day in (13, 14, 15)
        for hour in range(24)
    ]
    files = {
        "meters.csv": "\n".join(["meter,start,kwh", *rows]),
        "tariff.csv": "start,price\n16:00,0.4\n19:00,0.1",
        "events.csv": "start,end\n2026-07-14 16:00,2026-07-14 18:00",
        "scenario.toml": '[environment.calendar]\ntime_zone = "UTC"\nfirst_day = 2026-07-13\n'
        'last_day = 2026-07-17\ntariff_file = "tariff.csv"\nevents_file = "events.csv"',
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    application = create_application()
    add_report_command(application, lambda *_: CommittedRollout(history, None, None))

    def run(*arguments):
        return CliRunner().invoke(application, ["meters.csv", *arguments], catch_exceptions=False)

    report = json.loads(run("--scenario", "scenario.toml", "--plot", "plot.png", "--json").stdout)
    differences = {name: effect["difference"]["value"] for name, effect in report["metrics"].items()}
    expected = {"cost": -0.4, "energy_kwh": -1, "event_kw": -0.5, "fleet_peak_kw": -1}
    assert differences == pytest.approx(expected, rel=1e-4)
    assert (report["acting_count"], report["unassigned_count"]) == (10, 1)
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
    history["renamed"] = history.pop("m0")
    (tmp_path / "names.csv").write_text("name,meter\nrenamed,m0")
    output = run("--time-zone", "UTC", "--meter-names", "names.csv").output
    assert "lower" in output
    assert "no tariff covers" in output
