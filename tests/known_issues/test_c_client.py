"""Open bugs of the C client."""

import pytest

from tests.agent.test_stable_sync import create_world, promote_version
from tests.c_client.conftest import sanitized_directory  # noqa: F401, because it is a fixture
from tests.c_client.harness import CDevice, ScriptedGateway, fetch_policy
from tests.c_client.test_state_machine import serve_operation, start_machine  # noqa: F401, likewise
from tests.c_client.test_submit_timing import create_slow_world, is_first_request_a_submission


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed-16: it has only the newest version")
def test_device_in_the_stable_group_gets_a_lease(start_machine):  # noqa: F811
    world = create_world()
    ScriptedGateway(world)
    machine = start_machine(world)
    promote_version(world, 5)
    serve_operation(machine, world, "fetch")
    assert machine.lease_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clients-6 (0.8.0): it has no sequence number")
def test_first_submit_after_a_fetch_needs_no_probe(sanitized_directory, tmp_path):  # noqa: F811
    with CDevice(
        sanitized_directory / "fleetgrad-client", tmp_path, ScriptedGateway(create_slow_world())
    ) as device:
        assert is_first_request_a_submission(
            device, device.write_gradient(0, fetch_policy(device)["version"])
        )
