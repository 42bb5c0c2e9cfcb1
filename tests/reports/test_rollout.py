import json
from datetime import UTC, datetime

import numpy as np
import pytest
from typer.testing import CliRunner

from fleetgrad.cli.output import create_application
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.meter_file import MeterFormat, read_meter_file
from tests.reports.meters import STARTS, WEEK, Change, Fleet


@pytest.fixture
def read_text(tmp_path):
    def read(text, **settings):
        (tmp_path / "meters.csv").write_text(text)
        return read_meter_file(tmp_path / "meters.csv", "America/Denver", MeterFormat(**settings))

    return read


@pytest.mark.parametrize(
    ("text", "settings"),
    [
        ("meter,start,kwh\nb,2026-07-14 16:15,2\na,2026-07-14 16:00,0.5\na,2026-07-14 16:15,n/a", {}),
        (
            "\ufeffName:;Export\r\n\r\nMeter ID;Date;Start Time;End Time;Usage;Units\r\n"
            "a;14.07.2026;16:00;16:14;0,5;kWh\r\n\r\n;;;;;\r\n \r\n"
            "Meter ID;Date;Start Time;End Time;Usage;Units\r\n b ;14.07.2026;16:15;16:29;2000;Wh\r\n",
            {},
        ),
        ("name,Interval End (UTC),Demand (kW)\na,2026-07-14 22:15,2\nb,2026-07-14 22:30,8", {}),
        (
            "SP,Read,Qty,Channel\na,7/14/2026 4:00 PM,500,E1\nb,7/14/2026 4:15 PM,2000,E1\nb,none,x,B1",
            {
                "columns": {"meter": "SP", "start": "Read", "energy": "Qty"},
                "select": {"Channel": "E1"},
                "unit": "Wh",
            },
        ),
    ],
    ids=range(4),
)
def test_meter_exports_give_the_same_readings(read_text, text, settings):
    readings = read_text(text, **settings)
    assert (readings.names, readings.interval_seconds) == (["a", "b"], 900)
    assert readings.starts[0] == datetime(2026, 7, 14, 22, tzinfo=UTC).timestamp()
    np.testing.assert_array_equal(readings.energy_kwh, [[0.5, np.nan], [np.nan, 2]])


def format_day(template, header="meter,start,kwh"):
    return header + "".join("\n" + template.format(f"2026-11-01 {hour}:00", hour) for hour in range(24))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("meter,start,kwh\n", "no rows below the header|cannot read the rows"),
        (format_day("a,{},1", "meter,timestamp,kwh"), "set `columns`"),
        (format_day("a,{},1", "meter,start,usage"), "no energy unit"),
        (format_day("a,{},1,10", "meter,start,kwh,multiplier"), "meaning of a row: multiplier"),
        (format_day("a,{},100{:02}"), "only rise"),
        (format_day("a,{},1") + "\n\na,2026-11-02 00:00,high", "line 27, kwh='high'"),
        (format_day("a,{},1") + "\na,2026-11-01 05:00,2", "line 7: another row has a different reading"),
        (format_day("a,{},1") + "\nb,2026-11-01 05:15,2", "meter='a' have longer intervals"),
        (format_day("a,{},1") + "\nb,2026-11-01 05:00,0,5", "Expected 3 columns, got 4"),
        ("meter,start,kwh\na,2026-07-01,1\na,2026-07-02,1", "expected an hour"),
    ],
    ids=lambda value: value[-20:],
)
def test_ambiguous_meter_file_is_refused(read_text, text, message):
    with pytest.raises(InputError, match=message):
        read_text(text)


def test_repeated_local_hour_is_left_out(read_text):
    readings = read_text(format_day("a,{},1") + "\na,2026-11-01 1:00,2")
    assert readings.energy_kwh.tolist() == [[1] * 23]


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


def test_missing_readings_are_not_counted_as_savings():
    fleet = Fleet(400)
    history, energies = fleet.assign_arms(0.5, 0)
    expected = fleet.create_report(history, energies).metrics["energy_kwh"].acting.value
    energies[np.random.default_rng(0).random(energies.shape) < 0.03] = np.nan
    energies[1, :WEEK] = energies[0, -50:] = np.nan
    report = fleet.create_report(history, energies)
    assert report.incomplete_count == 1
    assert report.metrics["energy_kwh"].acting.value == pytest.approx(expected, rel=0.005)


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
    add_report_command(application, lambda directory: CommittedRollout(history, None, None))

    def run(*arguments):
        return CliRunner().invoke(application, ["meters.csv", *arguments], catch_exceptions=False)

    report = json.loads(run("--scenario", "scenario.toml", "--plot", "plot.png", "--json").stdout)
    differences = {name: effect["difference"]["value"] for name, effect in report["metrics"].items()}
    expected = {"cost": -0.4, "energy_kwh": -1, "event_kw": -0.5, "fleet_peak_kw": -1}
    assert differences == pytest.approx(expected, rel=1e-4)
    assert (report["acting_count"], report["unassigned_count"]) == (10, 1)
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
    output = run("--time-zone", "UTC").output
    assert "lower" in output
    assert "no tariff covers" in output
