"""A policy that the operator has rolled back stops acting at the agent's next exchange."""

import json

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.network import select_actions
from fleetgrad.protocol.messages import RefusalReason, Reply
from tests.agent.harness import HOUR, REPLICA_COUNT, SMALL_SPEC, Controller, World

BASIS = BlockBasis(SMALL_SPEC)
OBSERVATION = np.array([0.5, -1.0, 0.25], np.float32)


def get_deployed_action(policy):
    return select_actions(SMALL_SPEC, BASIS.reconstruct(policy.coefficients), OBSERVATION[None])[0]


def run_episode(actor, policy, reward=1.0):
    action = actor.select_action(policy, OBSERVATION)
    actor.record_reward(reward)
    actor.end_episode()
    return action


def wait_for_next_exchange(controller):
    """Run until the reply to a request that leaves from now on."""
    world, request_count = controller.world, len(controller.requests)
    world.run_until(lambda: len(controller.requests) > request_count, 2 * HOUR, 0.1)
    world.run_for(2 * controller.delay_seconds * (1 + controller.jitter) + 0.01)


@pytest.mark.parametrize("restarts_gateways", [False, True])
def test_rollback_ends_a_batch_of_episodes_at_the_next_exchange(restarts_gateways):
    world = World(SMALL_SPEC, round_seconds=4 * HOUR)
    controller, actor = Controller(world, jitter=0), Actor(BASIS, episode_count=64, discount=1.0)
    world.run_for(30 * HOUR)
    actor.select_action(controller.agent.policy, OBSERVATION)
    world.commit_entry(create_rollback(world.archive, 2, "test"))
    for index in range(REPLICA_COUNT * restarts_gateways):
        world.restart_gateway(index)
    wait_for_next_exchange(controller)
    controller.start_agent()
    world.run_for(0.001)  # the first poll resumes the lease
    expected = get_deployed_action(Policy(2, world.archive.get_coefficients(2)))
    assert actor.select_action(controller.agent.policy, OBSERVATION) == expected


def test_batch_after_a_rollback_outlasts_ordinary_versions():
    world = World(SMALL_SPEC)
    controller, actor = Controller(world), Actor(BASIS, episode_count=3, discount=1.0)
    world.run_for(HOUR)
    run_episode(actor, controller.agent.policy)
    world.commit_entry(create_rollback(world.archive, 2, "test"))
    policies = []
    for reward in (1.0, 2.0, 3.0):
        assert actor.source.provide_gradient(None) is None
        world.run_for(HOUR)
        policies.append(controller.agent.policy)
        run_episode(actor, policies[-1], reward)
    assert actor.source.provide_gradient(None).policy is policies[0]


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
def test_fallback_acts_during_the_download_of_a_long_rollback_and_after_a_restart(delay_seconds):
    world = World(rotation_versions=60)
    world.change_blocks(60)
    controller = Controller(world, delay_seconds=delay_seconds, jitter=0)
    world.run_for(4 * HOUR)
    assert controller.agent.policy is not None
    world.commit_entry(create_rollback(world.archive, 0, "test"))
    rollback_version = world.version
    wait_for_next_exchange(controller)
    assert controller.agent.policy is None
    controller.start_agent()
    assert controller.agent.policy is None
    world.run_until(lambda: controller.agent.policy, 4 * HOUR, 10)
    assert controller.agent.policy.version >= rollback_version


def test_reply_to_a_submission_reports_the_rollback_and_starts_a_fetch():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    world.run_until(lambda: controller.requests[-1][1].fetch, HOUR, 0.1)
    world.run_until(lambda: controller.requests[-1][1].submission, HOUR, 0.1)
    world.commit_entry(create_rollback(world.archive, 2, "test"))
    world.run_for(3)
    flagged = [reply for _, reply in controller.replies if isinstance(reply, Reply) and reply.is_rolled_back]
    assert [reply.part is None for reply in flagged] == [True, False]
    assert controller.agent.policy.version == world.version


def test_revoked_device_drops_a_rolled_back_policy_and_still_retries_hourly():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    world.commit_entry(Revocation([controller.agent_index]))
    world.run_for(2 * HOUR)
    assert controller.agent.policy is not None
    world.commit_entry(create_rollback(world.archive, 2, "test"))
    wait_for_next_exchange(controller)
    assert (controller.agent.policy, controller.agent.refusal_reason) == (None, RefusalReason.REVOKED)
    controller.requests.clear()
    world.run_for(5 * HOUR)
    assert len(controller.requests) <= 5


def test_state_of_release_0_1_0_keeps_its_policy():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    version, document = controller.agent.policy.version, controller.store.read("policy")
    del document["min_valid_version"]
    controller.store.texts["policy"] = json.dumps(document)
    controller.start_agent()
    assert controller.agent.policy.version == version
