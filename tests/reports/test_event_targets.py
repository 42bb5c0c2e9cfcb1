"""`event_kw` counts an event only for the devices that it called. Each acting one sheds 1 kW."""

from dataclasses import replace
from datetime import UTC

import numpy as np
import pytest
from safetensors.numpy import load, save

from fleetgrad.config.environment import FileFormat
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.calendars import CommittedCalendar
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.report import create_report
from tests.config.input_files import InputFiles
from tests.reports.meters import STARTS, Change

NAMES = [f"d{index}" for index in range(120)]
IS_NORTH, IS_ACTING = np.arange(120) < 40, np.random.default_rng(0).random(120) < 0.5
LABELS = {
    name: [(0, {"name": name, "region": region, "type": "house", "feeder": feeder})]
    for name, (region, feeder) in zip(NAMES, [("north", "1")] * 40 + [("south", "2")] * 80, strict=True)
}


def create_calendar(directory, header, values, **settings):
    """The events are at 16:00 on consecutive days."""
    rows = (f"\n2026-07-{13 + day} 16:00,2026-07-{13 + day} 17:00,{text}" for day, text in enumerate(values))
    text, file_format = f"start,end,{header}{''.join(rows)}", FileFormat(**settings)
    config = InputFiles(directory, "UTC").create_config("events_file", text, events_format=file_format)
    return config, Calendar.from_arrays(load(save(read_calendar(config).to_arrays())))


def report_events(calendar, calls, earlier_calendars=(), labels=LABELS):
    energies = np.random.default_rng(0).normal(3, 0.02, (120, 48)) + np.repeat([0, 4], 24)
    for day, is_called in enumerate(calls):
        energies[IS_ACTING & is_called, 24 * day + 16] -= 1
    history = {name: [Change(0, bool(acts), 0.5)] for name, acts in zip(NAMES, IS_ACTING, strict=True)}
    readings = MeterReadings(NAMES, STARTS[:48], 3600, energies.astype(np.float32))
    experiment = find_experiment(history, NAMES, STARTS[0], STARTS[48])
    return create_report(readings, experiment, UTC, *calendar, earlier_calendars, labels)


def assert_full_shed(report):
    effect = report.metrics["event_kw"]
    assert (effect.difference.low, effect.difference.high) == pytest.approx((-1, -1), abs=0.04)
    assert effect.is_reliable


@pytest.mark.parametrize(
    ("header", "values", "settings", "calls"),
    [
        ("region", ["north", "south"], {}, [IS_NORTH, ~IS_NORTH]),
        ("region", ["north", "south"], {"ignored_columns": ("region",)}, [IS_NORTH, ~IS_NORTH]),
        ("region", ["north", "south"], {"select": {"region": "north"}}, [IS_NORTH]),
        ("Region Name", ["NORTH", "North"], {}, [IS_NORTH, IS_NORTH]),
        ("region", ["all", "south"], {}, [True, ~IS_NORTH]),
        ("region", ["north; south", ""], {}, [True, True]),
        ("region", ["All regions", "all devices"], {}, [True, True]),
        ("Feeder No", ["1", "1"], {}, [IS_NORTH, IS_NORTH]),
        ("feeder_number", ["1", "2"], {}, [IS_NORTH, ~IS_NORTH]),
        ("notes", ["wind from the north", ""], {"ignored_columns": ("notes",)}, [True, True]),
        ("region,type", ["north,house", "south,house"], {}, [IS_NORTH, ~IS_NORTH]),
        ("device_ids", [";".join(NAMES[:40])], {}, [IS_NORTH]),
        ("type,notes", ["emergency,hot", "emergency,hotter"], {}, [True, True]),
    ],
    ids=range(13),
)
def test_event_counts_only_for_the_called_devices(tmp_path, header, values, settings, calls):
    report = report_events(create_calendar(tmp_path, header, values, **settings), calls)
    assert_full_shed(report)
    assert [warning.split(":")[0] for warning in report.warnings] == ["no cost"]


def test_device_is_called_by_the_label_that_it_had_at_the_start(tmp_path):
    labels = {name: [*changes, (STARTS[24], {"region": "north"})] for name, changes in LABELS.items()}
    calendar = create_calendar(tmp_path, "region", ["north", "north"])
    assert_full_shed(report_events(calendar, [IS_NORTH, True], labels=labels))


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("area", ["north", "north"]),
        ("feeder", ["F1", "F2"]),
        ("circuit", ["F1", "F2"]),
        ("region", ["all but the hospitals"] * 2),
        ("group", ["All houses"] * 2),
        ("program", ["North DR", "South DR"]),
        ("notes", ["North only", "hot"]),
    ],
)
def test_target_without_a_label_makes_the_metric_unreliable(tmp_path, header, values):
    report = report_events(create_calendar(tmp_path, header, values), [IS_NORTH])
    assert not report.metrics["event_kw"].is_reliable
    assert f"column {header} may select devices" in report.warnings[0]


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("notes", ["canicule", "annulé"]),
        ("notes", ["annulé", "annulé"]),
        ("status,notes", ["scheduled,", "scheduled,did not take place"]),
    ],
)
def test_note_that_may_cancel_an_event_makes_the_metric_unreliable_until_it_is_ignored(
    tmp_path, header, values
):
    report = report_events(create_calendar(tmp_path, header, values), [True])
    assert not report.metrics["event_kw"].is_reliable
    assert 'ignored_columns = ["notes"]' in report.warnings[0]
    calendar = create_calendar(tmp_path, header, values, ignored_columns=("notes",))
    assert_full_shed(report_events(calendar, [True, True]))


def test_earlier_job_that_did_not_store_its_targets_is_unreliable(tmp_path):
    config, calendar = create_calendar(tmp_path, "region", ["north"], ignored_columns=("region",))
    report = report_events((config, replace(calendar, event_records=None)), [IS_NORTH])
    assert not report.metrics["event_kw"].is_reliable


def test_event_that_called_too_few_meters_has_no_metric(tmp_path):
    report = report_events(create_calendar(tmp_path, "device", ["d1", "d999"]), [])
    assert "event_kw" not in report.metrics
    assert "device='d999', which no device has" in report.warnings[0]
    assert "each group needs 10" in report.warnings[1]


@pytest.mark.parametrize(
    ("header", "values", "update_hour"),
    [
        ("status", ["active", "cancelled"], 39),
        ("status", ["active", "cancelled"], 40),
        ("status", ["active"], 39),
        ("cancelled_at", ["", "2026-07-14 15:00"], 60),
    ],
)
def test_event_that_was_cancelled_before_its_start_does_not_count(tmp_path, header, values, update_hour):
    earlier = CommittedCalendar(*create_calendar(tmp_path, "status", ["active"] * 2), STARTS[update_hour])
    report = report_events(create_calendar(tmp_path, header, values), [True], [earlier])
    assert_full_shed(report)
    assert [warning.split(":")[0] for warning in report.warnings] == ["no cost"]


def report_temporary_share(calendar, fraction, first_hour, end_hour, is_called, is_changed):
    """The event is at hour 16 of 96. The `is_changed` devices have `fraction` between the two hours."""
    count, start = len(is_called), STARTS[0]
    names, is_acting = [f"d{index}" for index in range(count)], np.random.default_rng(0).random(count) < 0.5
    history = {name: [Change(0, bool(acts), 0.5)] for name, acts in zip(names, is_acting, strict=True)}
    for index in np.flatnonzero(is_changed):
        history[names[index]] += [
            Change(start + 3600 * first_hour, bool(fraction), fraction),
            Change(start + 3600 * end_hour, bool(is_acting[index]), 0.5),
        ]
    acts_in_event = np.where(is_changed & (first_hour <= 16 < end_hour), bool(fraction), is_acting)
    energies = np.random.default_rng(0).normal(3, 0.02, (count, 96)).astype(np.float32)
    energies[:, 16] += 2 - (acts_in_event & is_called)
    starts = start + 3600.0 * np.arange(96)
    labels = {
        name: [(0, {"region": "north" if called else "south"})]
        for name, called in zip(names, is_called, strict=True)
    }
    experiment = find_experiment(history, names, start, starts[-1] + 3600)
    return create_report(MeterReadings(names, starts, 3600, energies), experiment, UTC, *calendar, (), labels)


@pytest.mark.parametrize("fraction", [0, 1])
@pytest.mark.parametrize(("first_hour", "end_hour"), [(15, 18), (15, 200), (40, 43)])
def test_called_devices_that_leave_their_arm_in_the_event_make_it_unreliable(
    tmp_path, fraction, first_hour, end_hour
):
    """savings-1 (0.8.0): they are 4% of the meters, so they have below 5% of the total time."""
    is_called, calendar = np.arange(1000) < 40, create_calendar(tmp_path, "region", ["north"])
    report = report_temporary_share(calendar, fraction, first_hour, end_hour, is_called, is_called)
    assert report.metrics["energy_kwh"].is_reliable
    if first_hour > 16:
        assert report.metrics["event_kw"].difference.value == pytest.approx(-1, abs=0.04)
    assert report.metrics["event_kw"].is_reliable == (first_hour > 16)


@pytest.mark.parametrize("fraction", [0, 1])
def test_departures_in_the_peak_interval_make_the_peak_unreliable(tmp_path, fraction):
    is_called, calendar = np.full(1000, True), create_calendar(tmp_path, "region", ["north"])
    report = report_temporary_share(calendar, fraction, 15, 18, is_called, np.arange(1000) < 90)
    assert [name for name, effect in report.metrics.items() if effect.is_reliable] == ["energy_kwh"]


@pytest.mark.parametrize("departed_count", [4, 19])
@pytest.mark.parametrize("has_uncalled_meters", [True, False])
def test_called_devices_that_left_without_readings_invent_no_shed(
    tmp_path, departed_count, has_uncalled_meters
):
    """savings-3 (0.8.0): the policy has no effect, and the acting homes with the highest event load left."""
    names, starts = [f"d{index}" for index in range(2000)], STARTS[:48]
    history = {name: [Change(0, index % 2 == 0, 0.5)] for index, name in enumerate(names)}
    labels = {name: [(0, {"region": "north" if i < 180 else "south"})] for i, name in enumerate(names)}
    energies = np.random.default_rng(0).normal(3, 0.02, (2000, 48)).astype(np.float32)
    energies[: 2 * departed_count, 16] += 2
    is_metered = np.arange(2000) < (2000 if has_uncalled_meters else 180)
    is_metered[: 2 * departed_count : 2] = False
    for name in names[: 2 * departed_count : 2]:
        history[name].append(Change(starts[5], False, 0, is_revoked=True))
    names = [name for name, has_meter in zip(names, is_metered, strict=True) if has_meter]
    experiment = find_experiment(history, names, starts[0], STARTS[48])
    readings = MeterReadings(names, starts, 3600, energies[is_metered])
    calendar = create_calendar(tmp_path, "region", ["north"])
    effect = create_report(readings, experiment, UTC, *calendar, (), labels).metrics["event_kw"]
    assert effect.is_reliable == (departed_count == 4)
    assert effect.difference.high > 0.05


def report_stopped_feeder(calendar, fractions, is_stopped, stop_hour, hot_hours):
    """An acting device sheds 1 kW in the `hot_hours`, which map to their loads. The stop lasts 3 hours."""
    rng, starts = np.random.default_rng(0), STARTS[:96]
    names, is_acting = [f"d{i}" for i in range(len(fractions))], rng.random(len(fractions)) < fractions
    history = {
        n: [Change(0, bool(a), f)] for n, a, f in zip(names, is_acting, fractions.tolist(), strict=True)
    }
    for index in np.flatnonzero(is_stopped):
        changes = history[names[index]]
        changes += [
            Change(starts[stop_hour - 1], False, 0),
            changes[0]._replace(unix_time=starts[stop_hour + 2]),
        ]
    energies = rng.normal(2, 0.02, (len(names), 96)).astype(np.float32)
    for hour, power in hot_hours.items():
        energies[:, hour] += power - (is_acting & ~(is_stopped & (hour == stop_hour)))
    experiment = find_experiment(history, names, starts[0], STARTS[96])
    return create_report(MeterReadings(names, starts, 3600, energies), experiment, UTC, *calendar).metrics


def test_stopped_devices_count_with_their_weight_in_the_estimate(tmp_path):
    """savings-4: they are 1% of the acting meters, but stand for 9% of the fleet."""
    indexes, calendar = np.arange(5000), create_calendar(tmp_path, "notes", [""])
    metrics = report_stopped_feeder(calendar, np.where(indexes < 450, 0.05, 0.5), indexes < 450, 16, {16: 2})
    assert (metrics["event_kw"].is_reliable, metrics["energy_kwh"].is_reliable) == (False, True)


def test_stop_in_the_peak_of_only_the_acting_group_makes_the_peak_unreliable():
    """savings-4: the control group's peak is on the day before the stop."""
    metrics = report_stopped_feeder(
        (None, None), np.full(5000, 0.05), np.arange(5000) < 490, 40, {16: 2, 40: 1.98}
    )
    assert (metrics["fleet_peak_kw"].is_reliable, metrics["energy_kwh"].is_reliable) == (False, True)


def test_stop_in_the_peak_that_the_baseline_reveals_makes_the_peak_unreliable():
    """savings-4: by chance, the acting homes use more in the morning, so their raw peak is at hour 79."""
    names, starts = [f"d{index}" for index in range(2000)], STARTS[:168]
    rng, is_acting, is_stopped = np.random.default_rng(0), np.arange(2000) % 20 == 0, np.arange(2000) < 190
    history = {name: [Change(0, False, 0)] for name in names}
    for name, acts, stops in zip(names, is_acting.tolist(), is_stopped, strict=True):
        history[name].append(arm := Change(starts[71], acts, 0.05))
        history[name] += [Change(starts[135], False, 0), arm._replace(unix_time=starts[139])] * int(stops)
    offsets = rng.uniform(-1, 1, 2000) + 0.3 * is_acting
    energies = rng.normal(3, 0.02, (2000, 168)) + np.outer(offsets, np.arange(168) % 24 == 7)
    energies[:, 79] += 3 - is_acting
    energies[:, 137] += 2.95 - (is_acting & ~is_stopped)
    experiment = find_experiment(history, names, starts[0], STARTS[168])
    readings = MeterReadings(names, starts, 3600, energies.astype(np.float32))
    assert not create_report(readings, experiment, UTC, None, None).metrics["fleet_peak_kw"].is_reliable
