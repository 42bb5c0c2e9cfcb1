"""Ramps, against a model that keeps each device's own start, target and progress."""

import itertools
import random

import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import ChainError, Ramp, RampStep, Reconfiguration, Rollout, RolloutCommand
from fleetgrad.coordinator.ramps import (
    MAX_RAMP_COUNT,
    RampTimer,
    advance_ramp,
    apply_command,
    apply_rollout_entry,
    create_rollout_entry,
    get_ramp_id,
    list_effective_ramps,
)
from fleetgrad.coordinator.rollout import (
    change_rollout,
    find_current_share,
    find_share,
    may_device_act,
    raises_share,
)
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


def apply_unpruned_change(current, change):
    """The reference: every command stays, with all the shares that preceded it."""
    if isinstance(change, RampStep):
        steps = (replace(r, step_index=r.step_index + (r.ramp_id == change.ramp_id)) for r in current.ramps)
        return replace(current, ramps=tuple(steps))
    ramp = replace(
        change.command,
        step_count=20 if change.command.seconds else 0,
        origin=replace(current, ramps=()),
        origin_progresses=tuple(ramp.progress for ramp in current.ramps),
    )
    rollout = change_rollout(current, ramp.fraction, ramp.labels, ramp.keeps_label_shares, "")
    return replace(rollout, ramps=(*current.ramps, ramp))


@pytest.mark.parametrize("seed", range(150))
def test_omitted_commands_and_origins_change_no_share(seed):
    rng = random.Random(seed)
    label_sets = [
        a | b | c for a in LABEL_SETS[:3] for b in ({}, LABEL_SETS[3]) for c in ({}, {"lease": "1"})
    ]
    rollout = reference = Rollout(b"key", 0.5)
    for _ in range(25):
        labels = rng.choice([{}, {}, *LABEL_SETS, *label_sets])
        fraction, seconds = rng.choice([0.0, 0.0, 0.3, 1.0]), rng.choice([0, 600, 600])
        ramp = Ramp(labels, fraction, rng.random() < 0.2, seconds, next(RAMP_IDS))
        changes = [RolloutCommand(ramp, "")]
        for ramp in rng.sample(reference.ramps, min(len(reference.ramps), 3)):
            end_index = min(ramp.step_index + rng.choice([1, 5, 20]), ramp.step_count)
            changes += [RampStep(ramp.ramp_id, i + 1) for i in range(ramp.step_index, end_index)]
        for change in changes:
            reference = apply_unpruned_change(reference, change)
            if body := create_rollout_entry(rollout, change, 2):
                assert get_ramp_id(rollout, body) == get_ramp_id(rollout, change)
                assert apply_rollout_entry(rollout, change) == body
                rollout = body
            for labels in label_sets:
                assert len({find_current_share(r, labels).fraction for r in (rollout, reference)}) == 1


@pytest.mark.parametrize("ramp_fraction", [0.0, 0.5])
def test_entries_stay_small_with_many_exclusions_and_ramps(ramp_fraction):
    """limits-7 (0.8.0)."""
    coordinator = Coordinator(log_format=3)
    rollout = Rollout(b"key", 1.0)
    for index in range(700):
        rollout = change_rollout(rollout, 0.0, {"site": f"{index:036}"}, False, "")
    coordinator.commit(rollout)
    ramps = [
        Ramp({"region": str(i)}, ramp_fraction, False, 600, next(RAMP_IDS)) for i in range(MAX_RAMP_COUNT)
    ]
    stop = Ramp({"site": "last"}, 0.0, False, 0, next(RAMP_IDS))
    for change in [*(RolloutCommand(r, "") for r in (*ramps, stop)), RampStep(ramps[0].ramp_id, 1)]:
        body = create_rollout_entry(coordinator.state.rollout, change, 3)
        assert len(msgspec.msgpack.encode(body)) < 200
        coordinator.commit(body)
    rollout = coordinator.state.rollout
    assert find_current_share(rollout, {"site": "last", "region": "0"}).fraction == 0
    assert find_current_share(rollout, {"region": "0"}).fraction == 1 - (1 - ramp_fraction) / 20
    with pytest.raises(ChainError, match="is not the next"):
        coordinator.commit(RampStep(ramps[0].ramp_id, 1))


def test_log_that_release_0_8_0_may_read_has_only_whole_rollouts():
    coordinator = Coordinator(log_format=2)
    coordinator.commit(Rollout(b"key", 1.0))
    command = RolloutCommand(Ramp({"site": "x" * 5000}, 0.0, False, 0, b"id"), "")
    assert isinstance(create_rollout_entry(coordinator.state.rollout, command, 2), Rollout)
    with pytest.raises(ChainError, match="needs log_format=3"):
        coordinator.commit(command)


def test_ended_ramps_and_immediate_commands_do_not_accumulate():
    """review-11 (0.8.0)."""
    rollout = set_share(Rollout(b"key", 0.1), 0.9, 30 * 86_400, LABEL_SETS[1])
    for index in range(2 * MAX_RAMP_COUNT):
        rollout = set_share(rollout, 0.0, 0, {"site": str(index)})
        rollout = set_share(rollout, index % 2 / 2, 20, LABEL_SETS[2])
        ramp_id = rollout.ramps[-1].ramp_id
        for step_index in range(1, 21):
            rollout = advance_ramp(rollout, ramp_id, step_index)
        assert len(rollout.ramps) == 1


@pytest.mark.parametrize("seconds", [0, 600])
def test_cancelled_ramp_is_not_listed(seconds):
    """dashboard-7 (0.8.0)."""
    rollout = advance_ramps(set_share(set_share(None, 0.0, 0, LABEL_SETS[3]), 0.0, 6000), 2)
    rollout = set_share(rollout, 1.0, seconds)
    assert [ramp.fraction for ramp in list_effective_ramps(rollout)] == [1.0] * bool(seconds)
    assert list_effective_ramps(advance_ramps(rollout, 20)) == []


@pytest.mark.parametrize("seed", range(40))
def test_command_that_raises_any_share_is_recognized(seed):
    rng, rollout = random.Random(seed), Rollout(b"key", 0.5)
    for _ in range(20):
        fraction, labels = rng.choice([0.0, 0.1, 0.3, 1.0]), rng.choice(DEVICE_LABELS)
        keeps_label_shares = rng.random() < 0.2
        changed = set_share(rollout, fraction, 0, labels, keeps_label_shares)
        is_raised = any(
            find(changed, device_labels).fraction > find(rollout, device_labels).fraction
            for find in (find_share, find_current_share)
            for device_labels in DEVICE_LABELS
        )
        result = raises_share(rollout, fraction, labels, keeps_label_shares)
        assert result >= is_raised if rollout.ramps else result == is_raised
        seconds = rng.choice([0, 0, 600])
        rollout = advance_ramps(set_share(rollout, fraction, seconds, labels, keeps_label_shares), 7)
