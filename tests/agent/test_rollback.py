"""A policy that the operator has rolled back stops acting at the agent's next exchange."""

import json

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import select_actions
from fleetgrad.protocol.messages import RefusalReason, Reply
from tests.agent.harness import HOUR, REPLICA_COUNT, SMALL_SPEC, Controller, MemoryStore, World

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
    controller.restart_process()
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


class CheckedController(Controller):
    """At each callback and write, asserts that no reported rollback acts, now or after a power cut."""

    def __init__(self, world, *arguments, **options):
        self.reported_version, self._arriving_version, self._rollback_versions = 0, 0, {}
        self._snapshots, store = [], MemoryStore()

        def write_document(name, document):
            MemoryStore.write(store, name, document)
            self._snapshots.append(dict(store.texts))

        store.write = write_document
        super().__init__(world, *arguments, store=store, **options)

    def record_reply(self, name, request, reply, now):
        if getattr(reply, "is_rolled_back", False):
            self.reported_version = max(self.reported_version, self._arriving_version)
            self._snapshots.append(dict(self.store.texts))
        self._check_agent(self.agent)

    record_poll_reply = record_reply

    def record_permission(self, name, may_act, now):
        self._check_agent(self.agent)

    def deliver_reply(self, addressee, datagram):
        self._arriving_version, self._snapshots = self._rollback_versions[datagram], []
        super().deliver_reply(addressee, datagram)
        self._check_agent(self.agent)
        for texts in self._snapshots if self.reported_version else []:
            store, boot_store, now = MemoryStore(), MemoryStore(), self.get_clock_time()
            store.texts, boot_store.texts = texts, dict(self.boot_store.texts)
            restarted = Agent(self.identity, now, store=store, boot_store=boot_store)
            restarted.poll(now, is_online=False)
            self._check_agent(restarted)

    def send_replies(self, datagrams):
        self._rollback_versions |= dict.fromkeys(datagrams, self.world.archive.find_rollback_version())
        super().send_replies(datagrams)

    def _check_agent(self, agent):
        if agent and agent.policy and agent.policy.may_act:
            assert agent.policy.version >= agent.policy.min_valid_version >= self.reported_version


@pytest.mark.parametrize("seed", [0, *[pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 4)]])
def test_no_reported_rollback_acts_in_any_order_of_replies_or_after_any_power_cut(seed):
    world, rng = World(SMALL_SPEC, min_window_rounds=4), np.random.default_rng(seed)
    devices = [
        CheckedController(world, f"device-{delay}", delay, jitter=0.9, loss=0.2, seed=seed)
        for delay in (20, 120, 300)
    ]
    world.run_for(HOUR)
    for _ in range(12):
        world.commit_entry(create_rollback(world.archive, 1, "test"))
        world.run_for(int(rng.choice([60, 300, 1200])))
    world.run_for(HOUR)
    for device in devices:
        assert device.reported_version == world.archive.find_rollback_version()
        assert device.agent.policy.may_act


def test_reply_that_ends_a_stop_gives_the_rolled_back_version_no_lease():
    world = World(SMALL_SPEC)
    world.commit_entry(create_rollout(0.0))
    device = CheckedController(world)
    world.run_for(HOUR / 4)
    world.commit_entry(create_rollback(world.archive, 1, "test"))
    world.commit_entry(create_rollout(1.0))
    device.start_agent()
    world.run_until(lambda: device.agent.policy.may_act, 60)
    assert device.reported_version


def test_failing_listener_does_not_hide_a_rollback():
    def fail_record(*arguments):
        raise OSError("cannot write")

    world = World(SMALL_SPEC)
    device = Controller(world)
    device.has_gradients = False
    world.run_until(lambda: device.agent.policy, 60)
    world.commit_entry(create_rollback(world.archive, 0, "test"))
    device.record_reply = fail_record
    with pytest.raises(OSError, match="cannot write"):
        world.run_for(HOUR)
    assert device.agent.policy.version >= world.archive.find_rollback_version()


def test_actor_reports_the_older_version_of_its_batch():
    actor, activities = Actor(BASIS, episode_count=2), []
    for version in (1, 2, 3):
        run_episode(actor, Policy(version, Coefficients(SMALL_SPEC.block_size)), reward=version)
        activities.append(actor.source.activity.name)
    assert activities == ["LATEST_VERSION", "OLDER_VERSION", "LATEST_VERSION"]
