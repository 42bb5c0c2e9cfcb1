"""Devices act on the promoted version, or in the canary group on the newest, and train on the newest."""

import errno
import random

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.coordinator.entries import FormatUpgrade
from fleetgrad.coordinator.promotion import create_promotion, create_resumption, is_canary
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.envelope import compute_agent_id
from tests.agent.harness import HOUR, SMALL_SPEC, SPEC, Controller, FailingStore, World
from tests.agent.test_lease import may_act


def create_world(spec=SMALL_SPEC):
    world = World(spec)
    world.commit_entry(FormatUpgrade(2))
    world.run_for(600)
    return world


def promote_version(world, source_version, canary_fraction=None):
    world.commit_entry(promotion := create_promotion(world.archive, source_version, canary_fraction, ""))
    if resumption := create_resumption(world.archive):
        world.commit_entry(resumption)
    return promotion.policy.version


def acts_on(device, version):
    return bool(may_act(device)) and device.agent.policy.version == version


def create_holding_device(world, **options):
    device = Controller(world, **options)
    world.run_until(lambda: may_act(device), HOUR)
    version = promote_version(world, 5)
    world.run_until(lambda: acts_on(device, version), 2 * HOUR)
    return device, version


def test_device_acts_without_a_gap_on_the_promoted_weights_and_keeps_training():
    world = create_world()
    device = Controller(world)
    world.run_for(600)
    newest_digest, version = world.archive.state.policy_digest, promote_version(world, 5)
    assert world.archive.state.policy_digest == newest_digest
    world.run_until(lambda: not may_act(device) or acts_on(device, version), 300, 0.1)
    assert acts_on(device, version)
    applied_count = device.count_applied()
    world.run_for(HOUR)
    assert acts_on(device, version) and device.count_applied() >= applied_count + 13
    assert device.agent.policy.coefficients.digest == world.archive.get_coefficients(5).digest


def test_canary_follows_the_newest_version_and_leaves_it_within_300_seconds():
    world = create_world()
    device, _ = create_holding_device(world)
    version = promote_version(world, None, 1.0)
    world.run_for(HOUR)
    assert may_act(device) and device.agent.policy.version > version + 100
    version, start_time = promote_version(world, None, 0.0), world.now
    world.run_until(lambda: acts_on(device, version), 300)
    assert device.sum_bytes(start_time) < 3000


@pytest.mark.parametrize("restart_name", ["start_agent", "restart_process"])
def test_stable_policy_outlasts_a_restart(restart_name):
    world = create_world()
    device, version = create_holding_device(world)
    world.dead_replicas = {0, 1, 2}
    getattr(device, restart_name)()
    world.run_for(60)
    assert device.agent.policy.version == version and may_act(device) == (restart_name == "restart_process")


def test_promotion_that_was_not_saved_ends_the_saved_lease():
    world = create_world()
    device = Controller(world, store=FailingStore())
    world.run_for(60)
    device.store.error_number = errno.ENOSPC
    version = promote_version(world, 5)
    world.run_until(lambda: acts_on(device, version), 300)
    world.dead_replicas = {0, 1, 2}
    device.restart_process()
    world.run_for(60)
    assert not may_act(device)


@pytest.mark.parametrize(("source_version", "expected_version"), [(4, 4), (5, 5), (12, 5)])
def test_only_a_rollback_to_before_the_promoted_weights_replaces_them(source_version, expected_version):
    world = create_world()
    device, _ = create_holding_device(world)
    world.commit_entry(create_rollback(world.archive, source_version, ""))
    world.run_for(600)
    assert acts_on(device, world.archive.state.stable_policy.version)
    assert device.agent.policy.coefficients.digest == world.archive.get_coefficients(expected_version).digest


@pytest.mark.slow
@pytest.mark.parametrize(("delay_seconds", "max_hours"), [(0.5, 1.7), (600, 5)])
def test_promotion_that_changes_every_block_keeps_the_budget_and_the_permission(delay_seconds, max_hours):
    world = create_world(SPEC)
    world.change_blocks(SPEC.block_count)
    device = Controller(world, delay_seconds=delay_seconds, loss=0.02)
    world.run_for(6 * HOUR)
    version = promote_version(world, 5)
    world.run_until(lambda: not may_act(device) or acts_on(device, version), max_hours * HOUR, 10)
    assert may_act(device) and device.compute_max_hourly_bytes() <= 300_000


def test_actor_does_not_explore_under_a_stable_policy():
    device, _ = create_holding_device(create_world())
    actor, observation = Actor(BlockBasis(SMALL_SPEC), episode_count=2), np.ones(SMALL_SPEC.observation_size)
    actions = set()
    for _ in range(6):
        if (action := actor.select_action(device.agent.policy, observation)) is not None:
            actions.add(action.item())
        actor.record_reward(-1.0)
        actor.end_episode()
    assert len(actions) == 1 and not actor.source.has_gradient(device.agent.policy.version)


@pytest.mark.parametrize("seed", [0, *[pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 8)]])
def test_no_device_goes_back_in_version_and_each_ends_in_its_group(seed):
    world, rng = create_world(), random.Random(seed)
    devices = [
        Controller(world, f"device-{d}", d, jitter=0.9, loss=0.2, seed=seed) for d in (1, 20, 120, 300)
    ]
    acted_versions = dict.fromkeys(devices, 0)
    promote_version(world, 3)
    events = [
        lambda: promote_version(world, rng.randrange(world.version)),
        lambda: promote_version(world, None, rng.choice([0.0, 0.5, 1.0])),
        lambda: world.commit_entry(create_rollback(world.archive, rng.randrange(world.version), "")),
        lambda: world.commit_entry(create_rollout(rng.choice([0.0, 1.0, 1.0]))),
        lambda: rng.choice(devices).restart_process(),
    ]
    for event in rng.choices(events, k=25):
        event()
        for _ in range(rng.choice([1, 10, 100])):
            world.run_for(10)
            for device in filter(may_act, devices):
                assert device.agent.policy.version >= acted_versions[device]
                acted_versions[device] = device.agent.policy.version
    world.commit_entry(create_rollout(1.0))
    world.run_for(2 * HOUR)
    policy = world.archive.state.stable_policy
    for device in devices:
        is_newest = may_act(device) and device.agent.policy.version > world.version - 100
        assert (
            is_newest
            if is_canary(policy, compute_agent_id(device.identity.name))
            else acts_on(device, policy.version)
        )
