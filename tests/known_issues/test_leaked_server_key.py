"""Open bugs of a replaced server key, whose holder is on a device's path."""

import pytest

from fleetgrad.protocol.envelope import derive_public_key
from tests.agent.harness import HOUR, SERVER_PRIVATE_KEY, MemoryStore
from tests.agent.key_harness import Forger, KeyWorld
from tests.agent.test_key_follower import start_device


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-15: the device knows of no later key")
@pytest.mark.parametrize("loses_state", [False, True])
def test_device_does_not_act_on_a_policy_that_a_replaced_key_has_sealed(loses_state):
    world = KeyWorld()
    device = start_device(world)
    public_key = derive_public_key(device.identity.private_key)
    device.forger = Forger(SERVER_PRIVATE_KEY, public_key, world.spec, "weights", world.version + 15)
    world.replace_key()
    if loses_state:
        world.run_until(device.is_following, HOUR, 1)
        device.store = MemoryStore()
    device.is_intercepted = True
    device.start_agent()
    world.run_for(2 * HOUR)
    assert not (device.may_act() and device.agent.policy.coefficients.digest == device.forger.digest)
