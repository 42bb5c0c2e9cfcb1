"""Agents in a fleet of the target size, where each rarely has a sampled slot."""

import pytest

from fleetgrad.protocol.messages import Reply
from tests.agent.harness import HOUR, Controller, World

HOUR_COUNT, AGENT_COUNT = 10, 3


def list_announced_slots(controller):
    schedules = (reply.schedule for _, reply in controller.replies if isinstance(reply, Reply))
    return {slot_round for schedule in schedules for slot_round in schedule.slot_rounds[:-1]}


@pytest.mark.slow
def test_agents_submit_only_for_sampled_slots_within_14_kb_an_hour():
    world = World(log_format=2, min_active_agents=1_500_000)
    groups = [
        [Controller(world, f"device-{delay}-{i}", delay, loss=0.02, seed=i) for i in range(AGENT_COUNT)]
        for delay in (1, 60, 300)
    ]
    world.run_for(HOUR_COUNT * HOUR)
    for controllers in groups:
        slot_count = sum(len(list_announced_slots(controller)) for controller in controllers)
        sequences = [{r.submission.sequence for _, r in c.requests if r.submission} for c in controllers]
        assert sum(map(len, sequences)) <= slot_count < 5 * AGENT_COUNT
        assert sum(len(controller.read_decisions()) for controller in controllers) >= 0.7 * slot_count > 0
        assert max(controller.sum_bytes() for controller in controllers) <= 14_000 * HOUR_COUNT


def test_slowest_link_stays_within_14_kb_an_hour():
    world = World(log_format=2, min_active_agents=1_500_000)
    controller = Controller(world, "d0", 600, loss=0.02)
    world.run_for(8 * HOUR)
    assert controller.sum_bytes(2 * HOUR) <= 14_000 * 6
