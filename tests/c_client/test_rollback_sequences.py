"""Both clients get the same sequences of rollbacks, reordered replies and disconnections."""

import pytest

from tests.agent.harness import World
from tests.c_client.harness import CDevice, PythonDevice, ScriptedGateway


@pytest.fixture
def gateway():
    return ScriptedGateway(World(rotation_versions=1, max_version_lag=1, min_window_rounds=1))


@pytest.fixture(params=["python", "c"])
def device(request, gateway, tmp_path):
    if request.param == "python":
        yield PythonDevice(gateway)
        return
    program = request.getfixturevalue("sanitized_directory") / "fleetgrad-client"
    with CDevice(program, tmp_path, gateway) as device:
        yield device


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
def test_no_rolled_back_version_acts_after_a_reply_has_reported_the_rollback(gateway, device, steps):
    gateway.world.commit_round()
    assert list(device.iterate_permitted_versions())[-1] == 1
    for _ in range(40):  # an update of two fetches
        gateway.world.commit_round()
    gateway.steps = list(steps)
    for _ in range(2):
        versions = []
        for version in device.iterate_permitted_versions():
            assert version is None or version >= gateway.reported_rollback_version
            versions.append(version)
        assert gateway.reported_rollback_version
        assert gateway.steps or versions[-1] == (gateway.world.version if gateway.is_connected else None)
        gateway.is_connected = True
    assert not gateway.steps
