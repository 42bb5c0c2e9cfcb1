"""Open bugs of the C client."""

import pytest

from tests.agent.test_stable_sync import create_world, promote_version
from tests.c_client.conftest import sanitized_directory  # noqa: F401, because it is a fixture
from tests.c_client.harness import ScriptedGateway
from tests.c_client.test_state_machine import serve_operation, start_machine  # noqa: F401, likewise


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed-16: it has only the newest version")
def test_device_in_the_stable_group_gets_a_lease(start_machine):  # noqa: F811
    world = create_world()
    ScriptedGateway(world)
    machine = start_machine(world)
    promote_version(world, 5)
    serve_operation(machine, world, "fetch")
    assert machine.lease_seconds
