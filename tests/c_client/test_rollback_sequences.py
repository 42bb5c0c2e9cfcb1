"""Both clients get the same sequences of rollbacks, reordered replies and disconnections."""

import pytest

from tests.agent.harness import World
from tests.c_client.harness import ScriptedGateway


@pytest.fixture
def gateway():
    return ScriptedGateway(World(rotation_versions=1, max_version_lag=1, min_window_rounds=1))


@pytest.mark.parametrize(
    "steps",
    [
        ["rollback"],
        ["", "rollback"],
        ["", "rollback", "rollback"],
        ["rollback", "commit rollback"],
        ["commit delay", "rollback"],
        ["", "rollback delay", "commit rollback"],
        pytest.param(["", "rollback disconnect"], marks=pytest.mark.slow),
    ],
    ids=",".join,
)
def test_no_rolled_back_version_acts_after_a_reply_has_reported_the_rollback(gateway, client, steps):
    gateway.world.commit_round()
    assert list(client.iterate_permitted_versions())[-1] == 1
    for _ in range(40):  # an update of two fetches
        gateway.world.commit_round()
    gateway.steps = list(steps)
    for _ in range(2):
        versions = []
        for version in client.iterate_permitted_versions():
            assert version is None or version >= gateway.reported_rollback_version
            versions.append(version)
        assert gateway.reported_rollback_version
        assert gateway.steps or versions[-1] == (gateway.world.version if gateway.is_connected else None)
        gateway.is_connected = True
    assert not gateway.steps
