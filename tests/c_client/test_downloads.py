"""Both clients download every job that a cluster accepts."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.learning import MAX_LAYER_COUNT
from fleetgrad.learning.interface import StepResult
from fleetgrad.policy.update_codec import encode_update
from tests.agent.harness import HOUR, SMALL_SPEC, SPEC, Controller, World
from tests.c_client.harness import ScriptedGateway

DEEP_SPEC = replace(SMALL_SPEC, hidden_sizes=(2,) * MAX_LAYER_COUNT)


def create_world(spec, block_count):
    """Its version 0 has `block_count` nonzero blocks."""
    blocks = np.random.default_rng(0).integers(-99, 100, (block_count, spec.block_size), np.int32)
    return World(spec, encode_update(dict(enumerate(blocks))))


@pytest.fixture(params=[(SPEC, 2), (SPEC, 20), (DEEP_SPEC, 20)], ids=["short", "long", "deep"])
def gateway(request):
    return ScriptedGateway(create_world(*request.param))


def test_version_0_of_several_parts_is_downloaded_despite_a_lost_reply(gateway, client):
    gateway.steps = ["drop_last"]
    assert list(client.iterate_permitted_versions())[-1:] == [0]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("block_count", "delay_seconds"), [(2, 0.5), (20, 0.5), (2, 300), (20, 300)])
def test_agent_that_holds_version_0_of_several_parts_still_submits(block_count, delay_seconds, restarts):
    world = create_world(SPEC, block_count)
    world.learner.compute_step = lambda context, batch: StepResult(np.zeros(len(batch.gradients), bool), None)
    device = Controller(world, delay_seconds=delay_seconds, loss=0.1)
    device.has_gradients = False
    world.run_for(2 * HOUR)
    if restarts:
        device.start_agent()
    device.has_gradients = True
    world.run_until(lambda: device.transmitted, HOUR)
    assert world.version == 0
