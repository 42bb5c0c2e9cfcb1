"""The report on generated pilots with a known effect, whose history is replayed from operators' entries."""

from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest

from fleetgrad.cli import rollout as rollout_commands
from fleetgrad.coordinator.entries import Device, Enrolment, Revocation, Rollout
from fleetgrad.coordinator.rollout import change_rollout, may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.readings import MeterReadings, screen_readings
from fleetgrad.reports.rollout.report import create_report

FIRST_TIME = datetime(2026, 7, 1, tzinfo=UTC).timestamp()
DAY_COUNT, DEVICE_COUNT = 14, 300
HOURS = np.arange(24 * DAY_COUNT)
LOAD_SHIFT_KW = 0.8 * np.isin(HOURS % 24, range(11, 15)) - 0.6 * np.isin(HOURS % 24, range(15, 20))


class Pilot:
    """Times are in days. The policy shifts load and adds 0.2 kWh per day, or 6.2 in harmed homes."""

    def __init__(self, seed=0, harmed_share=0.0, weather_range=0.0):
        self.rng = rng = np.random.default_rng(seed)
        self.names = [f"home-{index:03}" for index in range(DEVICE_COUNT)]
        solar_kw = 3 * (rng.random((DEVICE_COUNT, 1)) < 0.3) * np.isin(HOURS % 24, range(10, 15))
        noise = rng.uniform(0.8, 1.2, solar_kw.shape)
        self.control_kw = rng.uniform(0.8, 1.4, (DEVICE_COUNT, 1)) * noise - solar_kw
        self.is_harmed = rng.random(DEVICE_COUNT) < harmed_share
        weather = np.repeat(1 + weather_range * rng.uniform(-1, 1, DAY_COUNT), 24)
        self.effect_kw = weather * LOAD_SHIFT_KW + 0.25 * self.is_harmed[:, None]
        self.is_acting = np.zeros(solar_kw.shape, bool)
        self.rollout, self.labels, self.revoked_indexes, self.entries = (
            Rollout(rng.bytes(16), 0),
            [],
            set(),
            [],
        )
        self.set_share(0, 0)

    def commit_entry(self, day, body):
        self.entries.append(SimpleNamespace(unix_time=FIRST_TIME + 86400 * day, body=body))
        for index, labels in enumerate(self.labels):
            may_act = may_device_act(self.rollout, compute_agent_id(self.names[index]), labels)
            self.is_acting[index, int(24 * day) + 1 :] = may_act and index not in self.revoked_indexes

    def set_share(self, day, fraction, **labels):
        self.rollout = change_rollout(self.rollout, fraction, labels, False, "")
        self.commit_entry(day, self.rollout)

    def label_devices(self, day, indexes, **labels):
        for index in indexes:
            self.labels[index] = labels
        self.commit_entry(day, Enrolment([Device(self.names[index], bytes(32), labels) for index in indexes]))

    def enrol_devices(self, day, count, **labels):
        self.labels += [{}] * count
        self.label_devices(day, range(len(self.labels) - count, len(self.labels)), **labels)

    def remove_devices(self, day, indexes, command):
        if command == "revoke":
            self.revoked_indexes.update(indexes)
            self.commit_entry(day, Revocation([index + 1 for index in indexes]))
        else:
            self.label_devices(day, indexes, opt_out="yes")
            self.set_share(day, 0.01 * (command == "lower_share"), opt_out="yes")

    def list_harmed_devices(self, day):
        return np.flatnonzero(self.is_harmed & self.is_acting[:, int(24 * day)]).tolist()

    def read_rollout(self, compares_canary=False):
        config = SimpleNamespace(environment=SimpleNamespace(calendar=None))
        job = SimpleNamespace(inputs=SimpleNamespace(calendar=None), config=config)
        client = SimpleNamespace(read_rollout_entries=lambda: self.entries, read_job=lambda *_: job)
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(rollout_commands, "AdminClient", lambda _: client)
            return rollout_commands._read_rollout(None, compares_canary)

    def read_history(self):
        return self.read_rollout().history

    def create_report(self, first_day=0, end_day=DAY_COUNT, absent_indexes=()):
        hours = HOURS[int(24 * first_day) : int(24 * end_day)]
        energies = (self.control_kw + self.is_acting * self.effect_kw)[:, hours].astype(np.float32)
        names, energies = (np.delete(values, list(absent_indexes), 0) for values in (self.names, energies))
        readings = screen_readings(MeterReadings(names.tolist(), FIRST_TIME + 3600.0 * hours, 3600, energies))
        experiment = find_experiment(self.read_history(), readings.names, *readings.find_period())
        return create_report(readings, experiment, UTC, None, None)


def start_pilot(day=3.56, count=DEVICE_COUNT, fraction=0.5, **options):
    pilot = Pilot(**options)
    pilot.enrol_devices(0, count)
    pilot.set_share(day, fraction)
    return pilot


def get_days(report):
    return tuple((time.timestamp() - FIRST_TIME) / 86400 for time in (report.start, report.end))


def assert_energy(report, expected_kwh):
    effect = report.metrics["energy_kwh"]
    assert effect.describe_direction() == "higher"
    assert abs(effect.difference.value - expected_kwh) < effect.difference.high - effect.difference.low


@pytest.mark.parametrize(("day", "end_day"), [(3.56, 12), (3.1, 12.63), (3.56, 12.9)])
def test_parts_of_days_do_not_bias_the_daily_figures(day, end_day):
    report = start_pilot(day).create_report(end_day=end_day)
    assert_energy(report, 0.2)
    assert get_days(report) == (4, 12)


def test_omitted_intervals_do_not_bias_the_daily_figures():
    pilot = start_pilot()
    pilot.control_kw[:, (LOAD_SHIFT_KW > 0) & np.isin(HOURS // 24, (6, 9))] = np.nan
    assert_energy(pilot.create_report(), 0.2)


def test_less_than_a_day_gives_no_daily_verdict():
    report = start_pilot().create_report(end_day=4.3)
    assert report.metrics["energy_kwh"].describe_direction() == "unreliable"
    assert "cover only 16 of a day's 24 hours" in report.warnings[0]


@pytest.mark.parametrize("days", [[13.4], [9, 10, 11, 12, 13.4]])
def test_late_enrolments_do_not_shorten_the_period(days):
    pilot = start_pilot(count=200)
    expected = pilot.create_report()
    for day in days:
        pilot.enrol_devices(day, 100 // len(days))
    assert pilot.create_report() == expected


def test_period_starts_after_the_main_enrolment():
    pilot = start_pilot(count=5)
    pilot.enrol_devices(5.5, 295)
    report = pilot.create_report()
    assert (get_days(report), report.unassigned_count) == ((6, 14), 0)


@pytest.mark.parametrize("command", ["revoke", "label", "lower_share"])
def test_later_commands_do_not_change_a_report(command):
    pilot = start_pilot(count=250, harmed_share=0.3)
    expected = pilot.create_report(end_day=10)
    pilot.remove_devices(10.5, pilot.list_harmed_devices(10), command)
    pilot.enrol_devices(11, 50)
    pilot.set_share(12, 0.8)
    assert pilot.create_report(end_day=10) == expected


@pytest.mark.parametrize("command", ["revoke", "label", "lower_share"])
@pytest.mark.parametrize(
    ("day", "first_day", "expected"), [(12.9, 0, "higher"), (7, 0, "unreliable"), (7, 9, "unreliable")]
)
def test_harmed_homes_that_leave_stay_in_their_group(command, day, first_day, expected):
    pilot = start_pilot(harmed_share=0.3)
    acting_count, indexes = pilot.create_report().acting_count, pilot.list_harmed_devices(day)
    pilot.remove_devices(day, indexes, command)
    report = pilot.create_report(first_day)
    assert (report.acting_count, report.metrics["energy_kwh"].describe_direction()) == (
        acting_count,
        expected,
    )
    departed_count = np.count_nonzero(~pilot.is_acting[indexes, -1])
    assert any(warning.startswith(f"{departed_count} acting and 0 control") for warning in report.warnings)


@pytest.mark.parametrize(
    ("count", "is_paused", "is_reliable"), [(3, False, True), (20, False, False), (20, True, False)]
)
def test_homes_that_left_an_earlier_stage_stay_in_their_group(count, is_paused, is_reliable):
    pilot = start_pilot(fraction=0.3, harmed_share=0.4)
    indexes = pilot.list_harmed_devices(5)[:count]
    if is_paused:
        pilot.set_share(5, 0)
    pilot.remove_devices(6, indexes, "revoke")
    pilot.set_share(7.5, 0.6)
    report = pilot.create_report()
    assert (get_days(report), report.acting_count) == ((8, 14), pilot.is_acting[:, -1].sum() + count)
    assert report.metrics["energy_kwh"].is_reliable == is_reliable


@pytest.mark.parametrize(("day", "count", "first_day"), [(3.501, 10, 4), (3.501, 100, 4), (6.5, 100, 7)])
def test_excluded_label_is_in_neither_group(day, count, first_day):
    pilot = start_pilot(3.5)
    pilot.label_devices(day, range(count), type="hospital")
    pilot.set_share(day, 0, type="hospital")
    report = pilot.create_report()
    assert (get_days(report), report.unassigned_count) == ((first_day, 14), count)
    assert_energy(report, 0.2)


def test_shares_that_are_set_site_by_site_start_one_stage():
    pilot = start_pilot(2, count=0, fraction=0.1)
    for site in range(20):
        pilot.enrol_devices(2, 15, site=str(site))
    for site in range(20):
        pilot.set_share(5.5 + site / 1000, 0.5, site=str(site))
    report = pilot.create_report()
    assert (get_days(report), report.unassigned_count) == ((6, 14), 0)


def run_random_pilot(seed):
    """Return the estimate, and the true effect of an assignment to act. Harmed homes leave if they act."""
    pilot = Pilot(seed, harmed_share=0.15 * (seed % 2), weather_range=0.5)
    rng = pilot.rng
    pilot.enrol_devices(0, 240)
    pilot.set_share(rng.uniform(2, 4), fraction := rng.choice([0.3, 0.5]))
    if rng.random() < 0.3:  # a restore sets every share to 0
        pilot.set_share(rng.uniform(4, 5), 0)
        pilot.set_share(rng.uniform(5, 6), fraction)
    effect_kw = pilot.effect_kw.copy()
    for batch_index, day in enumerate(np.sort(rng.uniform(9, DAY_COUNT, 4))):
        pilot.enrol_devices(day, 15)
        is_due = pilot.is_harmed & (np.arange(DEVICE_COUNT) % 4 == batch_index)
        indexes = [index for index in pilot.list_harmed_devices(day) if is_due[index]]
        pilot.remove_devices(day, indexes, rng.choice(["revoke", "label"]))
        effect_kw[is_due, int(24 * day) + 1 :] = 0
    report = pilot.create_report(rng.uniform(0, 3), rng.uniform(11, DAY_COUNT))
    first_day, end_day = get_days(report)
    return report.metrics["energy_kwh"], 24 * effect_kw[
        :240, 24 * int(np.ceil(first_day)) : 24 * int(end_day)
    ].mean()


@pytest.mark.slow
def test_intervals_cover_the_known_effect_of_random_pilots():
    results = [run_random_pilot(seed) for seed in range(300)]
    is_covered = [e.difference.low <= truth <= e.difference.high for e, truth in results if e.is_reliable]
    # Three standard errors of a 95% rate in 300 trials are 0.038.
    assert len(is_covered) > 250 and 0.912 <= np.mean(is_covered) <= 0.988


@pytest.mark.parametrize(("harmed_count", "moved_count", "moved_day"), [(8, 3, 8), (8, 3, 7), (17, 7, 7)])
def test_unrelated_revocations_do_not_hide_harmed_homes(harmed_count, moved_count, moved_day):
    pilot = start_pilot()
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm).tolist() for arm in (True, False))
    pilot.effect_kw[:] = 0
    pilot.control_kw[acting[:harmed_count] + control[-harmed_count:]] += 8
    expected = pilot.create_report(9)
    pilot.remove_devices(7, acting[:harmed_count], "revoke")
    pilot.remove_devices(moved_day, control[:moved_count], "revoke")
    report = pilot.create_report(9)
    assert report.metrics["energy_kwh"].difference == expected.metrics["energy_kwh"].difference
    assert any(text.startswith(f"{harmed_count} acting and 0 control") for text in report.warnings)


def test_label_that_is_excluded_before_a_pilot_is_in_neither_group():
    pilot = start_pilot(0, fraction=0.05)
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm).tolist() for arm in (True, False))
    pilot.remove_devices(3, acting[:1] + control[:17], "label")
    pilot.set_share(3.5, 0.5)
    assert pilot.create_report().unassigned_count == 18


@pytest.mark.parametrize("is_regional_file", [True, False])
def test_regional_share_is_not_reported_with_the_earlier_groups(is_regional_file):
    pilot = start_pilot(0, fraction=0.05)
    pilot.label_devices(0, range(28), region="north")
    pilot.set_share(6.5, 0.5, region="north")
    names = pilot.names[:28] if is_regional_file else pilot.names
    experiment = find_experiment(pilot.read_history(), names, FIRST_TIME, FIRST_TIME + 86400 * DAY_COUNT)
    first_day, indexes = (6.5, range(28)) if is_regional_file else (0, range(28, DEVICE_COUNT))
    assert experiment.start == FIRST_TIME + 86400 * first_day + 3600
    assert experiment.meter_indexes.tolist() == list(indexes)
    assert experiment.is_acting.tolist() == pilot.is_acting[indexes, -1].tolist()


def test_small_label_that_is_raised_to_one_makes_the_report_unreliable():
    pilot = start_pilot()
    pilot.label_devices(4.1, np.flatnonzero(~pilot.is_acting[:, -1])[:4], type="shop")
    pilot.set_share(4.1, 1, type="shop")
    assert not pilot.create_report().metrics["energy_kwh"].is_reliable


def create_shedding_pilot(off_kwh, shed_share, count=DEVICE_COUNT):
    """Return a pilot whose loads are shed in three hours and rebound, and its true effect on daily energy."""
    pilot, event_hours = start_pilot(count=count), 24 * np.array([5, 8, 11]) + 16
    pilot.control_kw, pilot.effect_kw = pilot.rng.uniform(1.99, 2.01, pilot.control_kw.shape), 0
    is_acting = pilot.is_acting[:, -1]
    rows = np.flatnonzero(is_acting)[: round(shed_share * is_acting.sum()), None]
    pilot.control_kw[rows, event_hours] = off_kwh
    pilot.control_kw[rows, event_hours + 1] += 1.2
    return pilot, 3 * (1.2 - 2) / 10 * len(rows) / is_acting.sum()


@pytest.mark.parametrize(("shed_share", "count"), [(0.4, 300), (1, 300), (0.25, 40)])
def test_interval_covers_shed_loads_that_resemble_meter_outages(shed_share, count):
    pilot, expected_kwh = create_shedding_pilot(0, shed_share, count)
    difference = pilot.create_report().metrics["energy_kwh"].difference
    assert difference.low < expected_kwh < difference.high


@pytest.mark.parametrize("shed_share", [0.4, 1])
@pytest.mark.parametrize(("off_kwh", "is_reliable"), [(0, False), (np.nan, False), (0.001, True)])
def test_gaps_of_one_arm_are_unreliable(shed_share, off_kwh, is_reliable):
    report = create_shedding_pilot(off_kwh, shed_share)[0].create_report()
    assert {effect.is_reliable for effect in report.metrics.values()} == {is_reliable}


@pytest.mark.slow
def test_random_gaps_are_rarely_unreliable():
    unreliable_count = 0
    for seed in range(100):
        pilot = start_pilot(seed=seed)
        pilot.control_kw[pilot.rng.random(pilot.control_kw.shape) < 0.02] = np.nan
        unreliable_count += not pilot.create_report().metrics["energy_kwh"].is_reliable
    assert unreliable_count <= 3
