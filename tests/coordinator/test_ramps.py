"""Ramps, against a model that keeps each device's own start, target and progress."""

import itertools
import random

import pytest
from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import ChainError, Ramp, Reconfiguration, Rollout
from fleetgrad.coordinator.ramps import MAX_RAMP_COUNT, RampTimer, advance_ramp, apply_command
from fleetgrad.coordinator.rollout import change_rollout, find_current_share, find_share, may_device_act
from fleetgrad.errors import InputError
from tests.coordinator.harness import Coordinator

LABEL_SETS = [{}, {"region": "north"}, {"region": "south"}, {"type": "hospital"}]
DEVICE_LABELS = [a | b for a, b in itertools.product(LABEL_SETS[:3], [{}, LABEL_SETS[3]])]
RAMP_IDS = (str(number).encode() for number in itertools.count())


def set_share(rollout, fraction, seconds=0, labels=None, keeps_label_shares=False):
    return apply_command(
        rollout, Ramp(labels or {}, fraction, keeps_label_shares, seconds, next(RAMP_IDS)), ""
    )


def advance_ramps(rollout, step_count):
    for _ in range(step_count):
        for ramp in rollout.ramps:
            if ramp.progress < 1:
                rollout = advance_ramp(rollout, ramp.ramp_id, ramp.step_index + 1)
    return rollout


def list_fractions(rollout):
    return [find_current_share(rollout, labels).fraction for labels in DEVICE_LABELS]


def test_ramp_stops_equal_shares_and_starts_no_device():
    rollout, acting_sets = set_share(Rollout(b"key", 1.0), 0.0, 600), []
    while rollout.ramps:
        acting_sets.append({agent_id for agent_id in range(4000) if may_device_act(rollout, agent_id, {})})
        rollout = advance_ramps(rollout, 1)
    assert len(acting_sets) == 20 and len(acting_sets[0]) == 4000 and not any(list_fractions(rollout))
    for before, after in itertools.pairwise(acting_sets):
        assert after < before and 150 < len(before - after) < 250


def test_ramps_of_two_regions_run_independently_and_a_stop_without_one_is_immediate():
    rollout = advance_ramps(set_share(Rollout(b"key", 1.0), 0.0, 600, LABEL_SETS[1]), 10)
    rollout = advance_ramps(set_share(rollout, 0.0, 600, LABEL_SETS[2]), 5)
    assert list_fractions(rollout) == [1, 1, 0.25, 0.25, 0.75, 0.75]
    rollout = set_share(rollout, 0.0, labels=LABEL_SETS[3])
    assert list_fractions(rollout) == [1, 0, 0.25, 0, 0.75, 0]
    assert set_share(rollout, 0.0) == change_rollout(rollout, 0.0, {}, False, "")


def test_ramped_stop_during_a_raise_starts_from_the_share_that_was_reached():
    rollout = advance_ramps(set_share(Rollout(b"key", 0.0), 1.0, 600), 10)
    assert set(list_fractions(advance_ramps(set_share(rollout, 0.0, 600), 10))) == {0.25}


@pytest.mark.parametrize("seed", range(40))
def test_no_share_jumps_unless_an_immediate_command_selects_the_device(seed):
    rng, rollout = random.Random(seed), Rollout(b"key", 0.5)
    for _ in range(12):
        fraction, labels = rng.choice([0.0, 0.0, 0.3, 1.0]), rng.choice(LABEL_SETS)
        seconds, keeps_label_shares = rng.choice([0, 600, 600]), rng.random() < 0.2
        before, expected = (
            list_fractions(rollout),
            change_rollout(rollout, fraction, labels, keeps_label_shares, ""),
        )
        rollout = set_share(rollout, fraction, seconds, labels, keeps_label_shares)
        assert replace(rollout, ramps=()) == expected
        targets = [find_share(rollout, device_labels).fraction for device_labels in DEVICE_LABELS]
        for device_labels, old, new, target in zip(
            DEVICE_LABELS, before, list_fractions(rollout), targets, strict=True
        ):
            has_labels = labels.items() <= device_labels.items()
            if seconds or not has_labels or target != fraction:
                assert new == pytest.approx(old)
            elif labels or not keeps_label_shares:
                assert new == fraction
        for _ in range(rng.choice([0, 3, 9])):
            before, rollout = list_fractions(rollout), advance_ramps(rollout, 1)
            for old, new, target in zip(before, list_fractions(rollout), targets, strict=True):
                assert abs(new - old) <= 0.05 + 1e-9 and abs(new - target) <= abs(old - target) + 1e-9
    rollout = advance_ramps(rollout, 20)
    assert not rollout.ramps and list_fractions(rollout) == targets


def test_repeated_or_cancelled_step_changes_nothing():
    rollout = set_share(Rollout(b"key", 0.0), 1.0, 600)
    ramp_id = rollout.ramps[0].ramp_id
    assert advance_ramp(advance_ramps(rollout, 1), ramp_id, 1) is None
    assert advance_ramp(set_share(rollout, 0.0), ramp_id, 1) is None


def test_only_a_ramp_is_refused_at_the_limit():
    rollout = Rollout(b"key", 1.0)
    for index in range(MAX_RAMP_COUNT):
        rollout = set_share(rollout, 0.0, 600, {"site": str(index)})
    with pytest.raises(InputError, match="32 ramps overlap"):
        set_share(rollout, 0.0, 600)
    assert not find_current_share(set_share(rollout, 0.0, 0, {"site": "0"}), {"site": "0"}).fraction


@pytest.mark.parametrize(("outage_seconds", "expected_seconds"), [(0, 600), (1000, 1599)])
def test_latency_does_not_prolong_a_ramp_and_an_outage_skips_no_step(outage_seconds, expected_seconds):
    rollout, timer, now, step_times = set_share(Rollout(b"key", 1.0), 0.0, 600), RampTimer(), 0.0, []
    while rollout.ramps:
        if timer.list_due_ramps(rollout, now):
            now += 0.5 + outage_seconds * (len(step_times) == 5)
            rollout, step_times = advance_ramps(rollout, 1), [*step_times, now]
        else:
            now += 0.25
    assert now == pytest.approx(expected_seconds, abs=1.1)
    assert min(b - a for a, b in itertools.pairwise(step_times)) >= 29


@pytest.mark.parametrize(
    "body",
    [set_share(None, 0.0, 600), Reconfiguration(CoordinatorConfig(lease_hours=2))],
    ids=["ramp", "lease"],
)
def test_log_that_release_0_7_0_may_read_refuses_a_ramp_and_a_lease_setting(body):
    coordinator = Coordinator()
    coordinator.archive.entries.state = replace(coordinator.state, log_format=1)
    with pytest.raises(ChainError, match="needs log_format=2"):
        coordinator.commit(body)
