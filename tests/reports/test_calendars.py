"""Which of the job's calendars a report uses."""

from datetime import UTC, date, datetime, timedelta

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.cli.rollout import _read_rollout
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.coordinator.job import read_job
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.calendars import CommittedCalendar, resample_calendars
from fleetgrad.reports.rollout.readings import MeterReadings
from fleetgrad.reports.rollout.report import create_report
from tests.coordinator.test_job import update_job
from tests.reports.meters import STARTS, Change
from tests.server.operator_harness import ArchiveCluster


def test_update_adds_past_events_but_changes_no_past_price(tmp_path, monkeypatch):
    cluster, first_day = ArchiveCluster(tmp_path, monkeypatch), datetime.fromtimestamp(STARTS[0], UTC).date()
    job = read_job(cluster.archive).config
    history = {str(index): [Change(0, index < 10, 0.5)] for index in range(20)}
    energies = np.tile(np.repeat(np.float32([1, 3]), 24), (20, 1))
    readings = MeterReadings([*history], STARTS[:48], 3600, energies)

    def report_after_update(hour_index, price, event_day):
        (tmp_path / "tariff").write_text(f"start,price\n00:00,{price}")
        (tmp_path / "events").write_text(f"start,end\n2026-07-{event_day} 16:00,2026-07-{event_day} 18:00")
        files = {f"{name}_file": str(tmp_path / name) for name in ("tariff", "events")}
        calendar = CalendarConfig("UTC", first_day, first_day + timedelta(days=4), **files)
        with monkeypatch.context() as patch:
            patch.setattr("time.time", lambda: float(STARTS[hour_index]))
            update_job(cluster.archive, replace(job, environment=replace(job.environment, calendar=calendar)))
        experiment = find_experiment(history, readings.names, STARTS[0], STARTS[48])
        report = create_report(readings, experiment, UTC, *_read_rollout(cluster.operators[0])[1:5])
        return (
            report.metrics["cost"].acting.value,
            report.metrics["event_kw"].acting.value,
            len(report.warnings),
        )

    assert report_after_update(5, 0.1, 13) == pytest.approx((4.8, 1, 0), rel=1e-4)
    assert report_after_update(24, 0.2, 13) == pytest.approx((8.4, 1, 1), rel=1e-4)
    assert report_after_update(72, 0.9, 14) == pytest.approx((8.4, 2, 2), rel=1e-4)


@pytest.mark.parametrize(
    ("new_events", "expected_indexes", "warning_count"),
    [([(13, 20)], [27], 0), ([(13, 12), (13, 20)], [19, 27], 0), ([(14, 12)], [19, 43], 1)],
)
def test_update_replaces_the_events_of_each_local_day_on_which_it_has_one(
    tmp_path, new_events, expected_indexes, warning_count
):
    def create_calendar(events, end_time):
        rows = [f"2026-07-{day} {hour}:00,2026-07-{day} {hour + 1}:00" for day, hour in events]
        (path := tmp_path / "events").write_text("\n".join(["start,end", *rows]))
        days = (datetime(2026, 7, day, tzinfo=UTC).date() for day in (12, 16))
        config = CalendarConfig("America/Los_Angeles", *days, events_file=str(path))
        return CommittedCalendar(config, read_calendar(config), end_time)

    calendars = [create_calendar([(13, 12)], STARTS[72]), create_calendar(new_events, np.inf)]
    _, event_fractions, warnings = resample_calendars(calendars, STARTS[:48], 3600)
    assert (np.flatnonzero(event_fractions).tolist(), len(warnings)) == (expected_indexes, warning_count)


@pytest.mark.parametrize(
    ("new_hours", "expected_effects", "expected_direction"),
    [([16], [0.1, -0.25], "inconclusive"), ([10, 16], [-0.25], "lower")],
)
def test_event_interval_covers_a_moved_and_an_added_event(
    tmp_path, new_hours, expected_effects, expected_direction
):
    def create_calendar(hours):
        rows = [f"2026-07-13 {hour}:00,2026-07-13 {hour + 1}:00" for hour in hours]
        (path := tmp_path / "events").write_text("\n".join(["start,end", *rows]))
        config = CalendarConfig("UTC", date(2026, 7, 12), date(2026, 7, 16), events_file=str(path))
        return config, read_calendar(config)

    history = {str(index): [Change(0, index < 100, 0.5)] for index in range(200)}
    energies = np.random.default_rng(0).normal(1, 0.02, (100, 48)).astype(np.float32)
    energies = np.tile(energies, (2, 1))
    energies[:100, [10, 16]] += np.float32([-0.6, 0.1])
    readings = MeterReadings([*history], STARTS[:48], 3600, energies)
    experiment = find_experiment(history, readings.names, STARTS[0], STARTS[48])
    earlier_calendars = [CommittedCalendar(*create_calendar([10]), STARTS[72])]
    report = create_report(readings, experiment, UTC, *create_calendar(new_hours), earlier_calendars)
    effect = report.metrics["event_kw"]
    assert effect.difference.value == pytest.approx(expected_effects[0], abs=1e-4)
    assert all(effect.difference.low < value < effect.difference.high for value in expected_effects)
    assert effect.describe_direction() == expected_direction
    assert any("replaced past events" in warning for warning in report.warnings) == (new_hours == [16])
