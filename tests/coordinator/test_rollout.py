import pytest

from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.rollout import change_rollout, find_share, may_device_act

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
