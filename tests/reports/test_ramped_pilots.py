"""Reports of pilots with ramps, promotions and a canary group, against planted effects. IDs are of 0.8.0.

`python -m tests.reports.test_ramped_pilots FIRST_SEED PILOT_COUNT` prints the results of random pilots.
"""

import heapq
import sys
from collections import Counter
from datetime import UTC
from types import SimpleNamespace

import numpy as np
import pytest

from fleetgrad.coordinator.entries import Promotion, Ramp, Rollback, StablePolicy, Step
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.ramps import advance_ramp, apply_command
from fleetgrad.coordinator.rollout import find_current_share
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.readings import MeterReadings, screen_readings
from fleetgrad.reports.rollout.report import create_report
from fleetgrad.server.admin.rollout import read_device_arms
from tests.reports.test_pilots import DAY_COUNT, DEVICE_COUNT, FIRST_TIME, HOURS, Pilot, get_days


class RampedPilot(Pilot):
    """Commits each ramp's steps when they are due."""

    def __init__(self, seed=0, effect_kwh=-2.0, device_count=DEVICE_COUNT):
        self.steps, self.states, self.policies = [], [], []
        super().__init__(seed)
        self.effect_kw[:] = effect_kwh / 24
        self.canary_key = self.rng.bytes(16)
        self.enrol_devices(0, 6, region="lake")
        self.enrol_devices(0, device_count // 3, region="north")
        self.enrol_devices(0, device_count - len(self.labels))

    def commit_steps(self, end_day):
        while self.steps and self.steps[0][0] < end_day:
            day, step_index, ramp_id = heapq.heappop(self.steps)
            if rollout := advance_ramp(self.rollout, ramp_id, step_index):
                self.rollout = rollout
                self.commit_entry(day, rollout)

    def commit_entry(self, day, body):
        super().commit_entry(day, body)
        self.states.append(
            (FIRST_TIME + 86400 * day, self.rollout, list(self.labels), set(self.revoked_indexes))
        )

    def set_share(self, day, fraction, ramp_days=0, **labels):
        self.commit_steps(day)
        ramp_id = self.rng.bytes(16)
        self.rollout = apply_command(
            self.rollout, Ramp(labels, fraction, False, 86400 * ramp_days, ramp_id), ""
        )
        self.commit_entry(day, self.rollout)
        step_count = self.rollout.ramps[-1].step_count if ramp_days else 0
        for step_index in range(1, step_count + 1):
            heapq.heappush(self.steps, (day + ramp_days * step_index / step_count, step_index, ramp_id))

    def enrol_devices(self, day, count, **labels):
        self.commit_steps(day)
        super().enrol_devices(day, count, **labels)

    def label_devices(self, day, indexes, **labels):
        self.commit_steps(day)
        super().label_devices(day, indexes, **labels)

    def revoke_devices(self, day, indexes):
        self.commit_steps(day)
        self.remove_devices(day, indexes, "revoke")

    def promote_version(self, day, version, canary_fraction):
        """Return which devices are in the canary group."""
        self.commit_steps(day)
        policy = StablePolicy(100 + len(self.entries), version, canary_fraction, self.canary_key)
        self.commit_entry(day, Promotion(policy, Step(policy.version, b"", b"")))
        return np.array([is_canary(policy, compute_agent_id(name)) for name in self.names])

    def create_report(self, first_day=0, end_day=DAY_COUNT, compares_canary=False):
        self.commit_steps(DAY_COUNT)
        hours = HOURS[24 * first_day : 24 * end_day]
        energies = (self.control_kw + self.is_acting * self.effect_kw)[:, hours].astype(np.float32)
        readings = screen_readings(MeterReadings(self.names, FIRST_TIME + 3600.0 * hours, 3600, energies))
        rollout = self.read_rollout(compares_canary)
        period = readings.find_period()
        experiment = find_experiment(rollout.history, readings.names, *period, *rollout[5:])
        return create_report(readings, experiment, UTC, None, None)


def assert_covered(report, expected_kwh, direction):
    effect = report.metrics["energy_kwh"]
    assert effect.describe_direction() == direction
    assert effect.difference.low <= expected_kwh <= effect.difference.high


def test_ramp_for_few_devices_starts_no_period():
    """user-1."""
    pilot = RampedPilot()
    pilot.set_share(3.5, 0.5)
    pilot.set_share(12.4, 0.6, ramp_days=0.01, region="lake")
    assert get_days(pilot.create_report()) == (4, 14)


def test_devices_that_opt_out_through_a_ramp_stay_in_their_group():
    """user-2."""
    reports = []
    for ramp_days in (0, 0.01):
        pilot = RampedPilot(effect_kwh=0.3)
        pilot.set_share(3.5, 0.5)
        acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm)[:10] for arm in (True, False))
        pilot.control_kw[[*acting, *control], 24 * 4 :] += 1
        pilot.label_devices(5.42, acting.tolist(), opt_out="yes")
        pilot.set_share(5.42, 0, ramp_days, opt_out="yes")
        reports.append(pilot.create_report())
    assert (
        len({(r.start, r.acting_count, r.metrics["energy_kwh"].describe_direction()) for r in reports}) == 1
    )
    assert reports[1].unassigned_count == 0


@pytest.mark.parametrize(("first_day", "end_day"), [(0, 14), (0, 8), (7, 11)])
def test_long_ramp_compares_the_devices_that_it_does_not_switch(first_day, end_day):
    """user-7."""
    pilot = RampedPilot()
    pilot.set_share(3.5, 0.3)
    pilot.set_share(3.9, 0.7, ramp_days=30)
    report = pilot.create_report(first_day, end_day)
    assert get_days(report) == (max(first_day, 4), end_day)
    assert_covered(report, -2, "lower")
    is_acting = pilot.is_acting[:, 24 * max(first_day, 4) : 24 * end_day]
    assert report.acting_count == is_acting.all(axis=1).sum()


def test_period_begins_after_a_ramp_and_a_refusal_names_it():
    pilot = RampedPilot()
    pilot.set_share(3.5, 0.5, ramp_days=4)
    report = pilot.create_report()
    assert (get_days(report), report.unassigned_count) == ((8, 14), 0)
    with pytest.raises(InputError, match="During a ramp"):
        pilot.create_report(end_day=7)


def is_covered_or_unreliable(report, expected_kwh):
    effect = report.metrics["energy_kwh"]
    is_covered = effect.difference.low <= expected_kwh <= effect.difference.high
    return is_covered or effect.describe_direction() == "unreliable"


@pytest.mark.parametrize("ramp_days", [0, 0.5])
def test_stop_of_a_region_invents_no_effect(ramp_days):
    """report-1."""
    pilot = RampedPilot(effect_kwh=0.0)
    pilot.set_share(3.5, 0.5)
    pilot.control_kw[[labels.get("region") == "north" for labels in pilot.labels], 24 * 4 :] += 0.25
    pilot.set_share(5.4, 0, ramp_days / 50, region="north")
    assert is_covered_or_unreliable(pilot.create_report(), 0.0)


@pytest.mark.parametrize("ramp_days", [0, 0.5])
def test_opt_out_just_before_a_period_keeps_its_group(ramp_days):
    """report-2."""
    pilot = RampedPilot(effect_kwh=0.3)
    pilot.set_share(3.5, 0.5)
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm)[:15] for arm in (True, False))
    pilot.control_kw[[*acting, *control], 24 * 4 :] += 1
    pilot.label_devices(5.4, acting.tolist(), opt_out="yes")
    pilot.set_share(5.4, 0, ramp_days, opt_out="yes")
    pilot.set_share(5.41, 0.52)
    assert is_covered_or_unreliable(pilot.create_report(), 0.3)


def test_ramp_to_all_devices_is_no_baseline():
    """report-3."""
    pilot = RampedPilot(effect_kwh=0.0)
    pilot.effect_kw[..., : 24 * 7] = -4 / 24
    pilot.set_share(3.0, 1.0, ramp_days=4)
    pilot.set_share(7.5, 0.5)
    assert is_covered_or_unreliable(pilot.create_report(), 0.0)


@pytest.mark.parametrize(("ramp_days", "first_day"), [(2, 0), (20, 8)])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_devices_that_leave_during_a_ramp_of_the_fleet_keep_their_group(is_revoked, ramp_days, first_day):
    """second-1."""
    pilot = RampedPilot(effect_kwh=0.3)
    pilot.set_share(3.4, 0, opt_out="yes")
    pilot.set_share(3.5, 0.4)
    acting, control = (np.flatnonzero(pilot.is_acting[:, -1] == arm) for arm in (True, False))
    pilot.control_kw[[*acting[:12], *control[:18]], 24 * 4 :] += 1
    pilot.set_share(5, 0.5, ramp_days)
    if is_revoked:
        pilot.revoke_devices(6, acting[:12].tolist())
    else:
        pilot.label_devices(6, acting[:12].tolist(), opt_out="yes")
    report = pilot.create_report(first_day)
    assert report.acting_count >= len(acting) and is_covered_or_unreliable(report, 0.3)
    assert ramp_days > DAY_COUNT or report.unassigned_count == 0


def start_canary(seed=0):
    pilot = RampedPilot(seed, effect_kwh=-4)
    pilot.set_share(0, 1)
    is_in_canary = pilot.promote_version(3.5, 5, 0.5)
    pilot.effect_kw[is_in_canary, 24 * 4 :] += 0.5 / 24
    return pilot, is_in_canary


@pytest.mark.parametrize("stops_canary", [False, True])
@pytest.mark.parametrize("count", [6, 36])
def test_stopped_device_is_in_neither_the_canary_nor_the_stable_group(stops_canary, count):
    """user-3."""
    pilot, is_in_canary = start_canary()
    pilot.effect_kw -= 4 / 24
    pilot.label_devices(4.4, np.flatnonzero(is_in_canary == stops_canary)[:count].tolist(), opt_out="yes")
    pilot.set_share(4.4, 0, opt_out="yes")
    effect = pilot.create_report(compares_canary=True).metrics["energy_kwh"]
    assert effect.is_reliable == (count == 6)
    assert not effect.is_reliable or effect.difference.low <= 0.5 <= effect.difference.high


@pytest.mark.parametrize("command", ["promotion", "rollback"])
def test_other_stable_weights_start_a_new_comparison(command):
    """user-4."""
    pilot, is_in_canary = start_canary()
    pilot.effect_kw[is_in_canary, 24 * 4 : 24 * 9] -= 3.5 / 24
    if command == "promotion":
        pilot.promote_version(8.8, 9, 0.5)
    else:
        pilot.commit_entry(8.8, Rollback(2, Step(200, b"", b"")))
    pilot.commit_entry(11.5, Rollback(50, Step(300, b"", b"")))
    report = pilot.create_report(compares_canary=True)
    assert get_days(report) == (9, 14)
    assert_covered(report, 0.5, "higher")


def test_ramp_of_the_rollout_does_not_split_a_canary_comparison():
    """report-4."""
    pilot = RampedPilot(effect_kwh=-4)
    pilot.set_share(0, 0.4)
    is_in_canary = pilot.promote_version(3.5, 5, 0.5)
    pilot.effect_kw[is_in_canary, 24 * 4 :] += 0.5 / 24
    pilot.set_share(3.6, 0.9, ramp_days=20)
    report = pilot.create_report(compares_canary=True)
    assert get_days(report) == (4, 14)
    assert_covered(report, 0.5, "higher")


def create_random_pilot(seed):
    """The effect is equal for all devices and days, so every valid comparison has the same true value."""
    effect_kwh = (0.0, -2.0, 0.5)[seed % 3]
    pilot = RampedPilot(seed, effect_kwh, 280)
    rng, compares_canary = pilot.rng, seed % 4 == 3
    pilot.set_share(3.2, 0.9 if compares_canary else 0.4, rng.choice([0, 0.02]))
    if compares_canary:
        pilot.effect_kw -= 3 / 24
        pilot.effect_kw[~pilot.promote_version(3.5, 5, 0.4)] = -3 / 24
    for day in np.sort(rng.uniform(3.6, 13.9, 4)).tolist():
        ramp_days, indexes = rng.choice([0, 0.02, 2, 20]), rng.choice(len(pilot.labels), 8, False).tolist()
        match rng.choice(["fleet", "north", "lake", "opt_out", "revoke", "enrol", "restore", "promote"]):
            case "fleet":
                pilot.set_share(day, rng.choice([0.25, 0.6, 1]), ramp_days)
            case "north" | "lake" as region:
                pilot.set_share(day, rng.choice([0, 0.25, 0.6, 1]), ramp_days, region=str(region))
            case "opt_out":  # acting homes that use more, as do as many control homes
                pilot.commit_steps(day)
                pilot.control_kw[indexes, 24 * 4 :] += 0.3
                pilot.label_devices(day, [i for i in indexes if pilot.is_acting[i, -1]], opt_out="yes")
                pilot.set_share(day, 0, ramp_days, opt_out="yes")
            case "revoke":
                pilot.revoke_devices(day, sorted(set(indexes[:3]) - pilot.revoked_indexes))
            case "enrol":
                pilot.enrol_devices(day, 5)
            case "restore":
                pilot.set_share(day, 0)
                pilot.set_share(day + 1e-6, 0.5, ramp_days)
            case "promote" if compares_canary:
                pilot.promote_version(day, int(10 * day), 0.4)
    pilot.control_kw[6:99, 24 * 4 :] += 0.25  # the north becomes hot once the pilot has begun
    pilot.control_kw[rng.random(pilot.control_kw.shape) < 0.005] = np.nan
    return pilot, effect_kwh, compares_canary


def classify_report(seed):
    pilot, effect_kwh, compares_canary = create_random_pilot(seed)
    try:
        effect = pilot.create_report(compares_canary=compares_canary).metrics["energy_kwh"]
    except InputError:
        return "refused"
    is_covered = effect.difference.low <= effect_kwh <= effect.difference.high
    return "unreliable" if not effect.is_reliable else "covered" if is_covered else "missed"


@pytest.mark.slow
def test_reliable_intervals_cover_the_planted_effect():
    """With a true coverage of 95%, 9 misses of 80 have a probability below 2%."""
    counts = Counter(map(classify_report, range(80)))
    assert counts["missed"] < 9 and counts["covered"] >= 56


@pytest.mark.parametrize("seed", range(12))
def test_history_has_every_share_but_one_change_for_each_command(seed):
    """user-8."""
    pilot = create_random_pilot(seed)[0]
    pilot.commit_steps(DAY_COUNT)
    devices = read_device_arms(SimpleNamespace(read_rollout_entries=lambda: pilot.entries))
    command_count = sum(not getattr(entry.body, "is_ramp_step", False) for entry in pilot.entries)
    for index in range(0, len(pilot.labels), 7):
        changes = devices[pilot.names[index]].list_history()
        assert len(changes) < command_count
        for unix_time, rollout, labels, revoked_indexes in {
            state[0]: state for state in pilot.states
        }.values():
            if index < len(labels) and index not in revoked_indexes:
                change = [change for change in changes if change.unix_time <= unix_time][-1]
                fractions = [fraction for time, fraction in change.ramp_steps if time <= unix_time]
                assert [change.fraction, *fractions][-1] == find_current_share(
                    rollout, labels[index]
                ).fraction
        for hour in range(int(changes[0].unix_time - FIRST_TIME) // 3600 + 1, len(HOURS), 7):
            change = [change for change in changes if change.unix_time < FIRST_TIME + 3600 * hour][-1]
            may_act = change.may_act == (change.switch_time < FIRST_TIME + 3600 * hour)
            assert may_act == pilot.is_acting[index, hour]


if __name__ == "__main__":
    first_seed, pilot_count = map(int, sys.argv[1:])
    print(Counter(map(classify_report, range(first_seed, first_seed + pilot_count))))
