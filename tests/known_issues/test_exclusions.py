import pytest

from fleetgrad.coordinator.rollout import change_rollout, find_share


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-24: an exclusion drops an exception")
def test_exception_to_an_exclusion_returns_when_an_overlapping_exclusion_ends():
    hospital, north, rollout = {"type": "hospital"}, {"region": "north"}, None
    for fraction, labels in [(0, hospital), (0.5, hospital | north), (0, north), (0.5, north)]:
        rollout = change_rollout(rollout, fraction, labels, False, "")
    assert find_share(rollout, hospital | north).fraction == 0.5
