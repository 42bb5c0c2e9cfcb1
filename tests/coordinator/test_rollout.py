import itertools
import random

import pytest

from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.rollout import change_rollout, find_share, list_current_shares, may_device_act

AGENT_COUNT = 20_000


def list_acting_agents(rollout):
    return {agent_id for agent_id in range(AGENT_COUNT) if may_device_act(rollout, agent_id, {})}


def test_larger_share_only_adds_devices_and_another_key_draws_others():
    rollout, previous = Rollout(b"key", 0.0), set()
    assert list_acting_agents(rollout) == previous
    for fraction in (0.05, 0.5, 1.0):
        acting = list_acting_agents(change_rollout(rollout, fraction, {}, False, ""))
        assert previous < acting
        assert len(acting) / AGENT_COUNT == pytest.approx(fraction, abs=0.01)
        previous = acting
    assert previous == list_acting_agents(None) == set(range(AGENT_COUNT))
    common = list_acting_agents(Rollout(b"key", 0.5)) & list_acting_agents(Rollout(b"other", 0.5))
    assert len(common) / AGENT_COUNT == pytest.approx(0.25, abs=0.01)


def test_latest_command_that_selects_a_device_sets_its_share():
    north, old = {"region": "north"}, {"firmware": "1"}

    def list_fractions(rollout):
        return [find_share(rollout, labels).fraction for labels in ({}, north, old, north | old)]

    rollout = change_rollout(None, 0.2, north | old, False, "")
    assert list_fractions(rollout) == [1, 1, 1, 0.2]
    rollout = change_rollout(change_rollout(rollout, 0.3, north, False, ""), 0.0, old, False, "")
    assert list_fractions(rollout) == [1, 0.3, 0, 0]
    assert list_fractions(change_rollout(rollout, 0.5, {}, True, "")) == [0.5, 0.3, 0, 0]
    assert list_fractions(change_rollout(rollout, 0.0, {}, False, "")) == [0, 0, 0, 0]


def test_exclusion_lasts_until_a_command_names_its_labels():
    north, hospital = {"region": "north"}, {"type": "hospital"}
    rollout = change_rollout(None, 0.0, hospital, False, "")
    for fraction, labels, expected_fractions in [
        (0.0, {}, [0, 0, 0]),
        (0.5, {}, [0.5, 0, 0]),
        (1.0, north, [1, 0, 0]),
        (0.1, north | hospital, [1, 0, 0.1]),
        (0.2, hospital, [1, 0.2, 0.2]),
    ]:
        rollout = change_rollout(rollout, fraction, labels, False, "")
        shares = [find_share(rollout, device_labels) for device_labels in (north, hospital, north | hospital)]
        assert [share.fraction for share in shares] == expected_fractions


def test_exception_to_an_exclusion_outlasts_a_command_for_other_devices():
    northern_hospital = {"region": "north", "type": "hospital"}
    rollout = None
    for fraction, labels in [
        (0.0, {"type": "hospital"}),
        (0.5, northern_hospital),
        (0.3, {"region": "south"}),
    ]:
        rollout = change_rollout(rollout, fraction, labels, False, "")
    assert find_share(rollout, northern_hospital).fraction == 0.5
    assert find_share(rollout, {"region": "south", "type": "hospital"}).fraction == 0


@pytest.mark.parametrize("max_exclusion_count", [1, 8])
def test_random_commands_follow_the_documented_rule(max_exclusion_count):
    label_sets = [
        {key: value for key, value in zip("abc", values, strict=True) if value}
        for values in itertools.product(("", "1", "2"), repeat=3)
    ]
    for seed in range(300):
        rng, rollout, exclusion_count, all_exclusions = random.Random(seed), None, 0, []
        fractions, exclusions = [1.0] * len(label_sets), [[] for _ in label_sets]
        for _ in range(16):
            labels = rng.choices(label_sets, [2.0 ** -len(labels) for labels in label_sets])[0]
            fraction = 0.0 if exclusion_count < max_exclusion_count and rng.random() < 0.4 else rng.random()
            exclusion_count += not fraction
            all_exclusions = [e for e in all_exclusions if e != labels] + [labels] * bool(
                labels and not fraction
            )
            previous, rollout = rollout, change_rollout(rollout, fraction, labels, False, "")
            for index, device in enumerate(label_sets):
                actual = find_share(rollout, device).fraction
                if not labels.items() <= device.items():
                    assert actual == find_share(previous, device).fraction, seed
                    continue
                fractions[index] = fraction
                if fraction:
                    exclusions[index] = [e for e in exclusions[index] if not e.items() <= labels.items()]
                elif labels:
                    exclusions[index].append(labels)
                else:
                    exclusions[index] = [e for e in all_exclusions if e.items() <= device.items()]
                expected = 0 if exclusions[index] else fractions[index]
                assert actual == expected, seed


@pytest.mark.parametrize("other_labels", [{}, {"region": "north", "tariff": "flat"}])
def test_exception_to_an_exclusion_returns_when_an_overlapping_exclusion_ends(other_labels):
    hospital, north, rollout = {"type": "hospital"}, {"region": "north"}, None
    for fraction, labels in [(0, hospital), (0.2, hospital | north), (0, north), (0.3, other_labels)]:
        rollout = change_rollout(rollout, fraction, labels, False, "")
    assert find_share(rollout, hospital | north).fraction == 0
    assert not any(s.fraction for s in list_current_shares(rollout) if s.labels == hospital | north)
    rollout = change_rollout(rollout, 0.5, north, False, "")
    assert [find_share(rollout, labels).fraction for labels in (hospital | north, hospital)] == [0.5, 0]
