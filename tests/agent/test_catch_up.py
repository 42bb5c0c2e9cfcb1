"""Fetching the policy after an absence. The harness checks every installed policy against the archive."""

import itertools

import numpy as np
import pytest

from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.coordinator.entries import OperatorPause
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import Fetch, OutcomeCode, Reply
from tests.agent.harness import HOUR, SMALL_SPEC, SPEC, Controller, World
from tests.coordinator.harness import list_parts


def get_update_size(world):
    return len(encode_update(world.archive.get_coefficients(world.version).blocks))


def list_received_parts(controller):
    replies = [reply for _, reply in controller.replies if isinstance(reply, Reply) and reply.part]
    return [(reply.part.target_version, reply.part.part_index) for reply in replies]


def wait_for_version(controller, version, timeout_seconds):
    return controller.world.run_until(
        lambda: controller.installations and controller.installations[-1] >= version, timeout_seconds, 10
    )


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
def test_catch_up_after_an_hour_takes_one_exchange(delay_seconds):
    world = World()
    controller = Controller(world, delay_seconds=delay_seconds, jitter=0)
    world.run_for(HOUR)
    controller.stop_agent()
    world.run_for(HOUR)
    controller.start_agent()
    wait_for_version(controller, world.version, 2 * delay_seconds + 1)


@pytest.mark.parametrize(
    ("is_factory_reset", "delay_seconds", "byte_budget", "max_hours", "rotation_versions"),
    [
        (False, 0.5, 300_000, 1.5, 30),
        (True, 0.5, 300_000, 1.5, 30),
        (True, 600, 300_000, 4, 30),
        (False, 0.5, 30_000, 18, 120),
        (False, 0.5, 33_300, 18, 30),  # 30,000 bytes, and the polls of an hour
        pytest.param(
            *(False, 0.5, 30_000, 18, 30),
            marks=pytest.mark.xfail(strict=True, reason="budget-2: polls take a tenth of this budget"),
        ),
    ],
)
def test_catch_up_over_all_blocks_stays_inside_the_budget(
    is_factory_reset, delay_seconds, byte_budget, max_hours, rotation_versions
):
    """During 15 hours, a rotation of 30 changes another 30 KB, which is an hour of the small budget."""
    world = World(rotation_versions=rotation_versions)
    controller = Controller(world, delay_seconds=delay_seconds, loss=0.02, byte_budget=byte_budget)
    wait_for_version(controller, 1, 2 * HOUR)
    controller.stop_agent()
    world.change_blocks(SPEC.block_count)
    if is_factory_reset:
        controller.store.texts = {}
    start_time, update_size, applied_count = world.now, get_update_size(world), controller.count_applied()
    assert update_size > 300_000
    controller.start_agent()
    wait_for_version(controller, world.version, max_hours * HOUR)
    assert controller.sum_bytes(start_time) < 1.45 * update_size
    world.run_until(lambda: controller.count_applied() > applied_count + 1, 2 * HOUR, 10)
    assert controller.compute_max_hourly_bytes() <= byte_budget


def test_version_0_arrives_in_the_first_round_trip():
    world = World()
    world.commit_entry(OperatorPause("test"))
    controller = Controller(world, delay_seconds=600, jitter=0)
    wait_for_version(controller, 0, 1201)


@pytest.mark.parametrize("seed", range(4))
def test_gradient_follows_a_long_download_without_another_round_trip(seed):
    """One round trip brings the first parts, and a second the rest together with a version that is fresh."""
    world = World()
    controller = Controller(world, delay_seconds=500, seed=seed)
    world.run_for(2 * HOUR)
    controller.stop_agent()
    world.run_for(HOUR)
    world.change_blocks(20)
    sequence = max(controller.transmitted)[0]
    controller.start_agent()
    world.run_until(lambda: max(controller.transmitted)[0] > sequence, 2700, 10)
    world.run_for(HOUR)
    codes = {key[0]: outcome.code for key, outcome in controller.outcomes}
    assert codes[sequence + 1] == OutcomeCode.APPLIED


def test_download_resumes_after_restarts_and_on_another_replica():
    world = World()
    world.change_blocks(300)
    controller = Controller(world)
    for replica_index in itertools.islice(itertools.cycle(range(3)), 6):
        world.dead_replicas = {replica_index}
        world.run_for(100)
        controller.start_agent()
    assert controller.agent.policy is None
    wait_for_version(controller, 1, HOUR)
    parts = list_received_parts(controller)
    assert len(set(parts)) > 100
    assert len(parts) - len(set(parts)) < 6 * 8  # a restart repeats less than one request


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
@pytest.mark.parametrize("block_count", [3, 10, 40])
def test_tight_budget_completes_an_update_of_any_size(block_count, delay_seconds):
    world = World()
    controller = Controller(world, delay_seconds=delay_seconds, byte_budget=20_000)
    world.run_for(2 * HOUR)
    world.change_blocks(block_count)
    wait_for_version(controller, world.version, (2 + block_count / 10) * HOUR)
    assert controller.compute_max_hourly_bytes() <= 20_000


def test_routine_versions_write_little_to_storage():
    world = World()
    world.change_blocks(SPEC.block_count)
    controller = Controller(world, byte_budget=10**6)
    wait_for_version(controller, 1, HOUR)
    controller.store.written_bytes = 0
    world.run_for(2 * HOUR)
    assert controller.store.written_bytes < get_update_size(world)


def test_rollback_is_installed_as_a_new_version():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    world.commit_entry(create_rollback(world.archive, 5, "test"))
    world.learner.max_delta = 0
    wait_for_version(controller, world.version, 600)
    assert controller.agent.policy.coefficients.digest == world.archive.get_coefficients(5).digest


def test_reordered_and_duplicated_replies_never_lower_the_version():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    controller.draw_delays = lambda _: [
        controller.rng.uniform(0, 600) for _ in range(controller.rng.randint(1, 2))
    ]
    world.run_for(6 * HOUR)
    versions = [version for version, _ in list_received_parts(controller)]
    assert versions != sorted(versions)
    records = [version for version, _ in itertools.groupby(itertools.accumulate(versions, max))]
    assert controller.installations == records


@pytest.fixture
def updates():
    world = World()
    world.change_blocks(3)
    world.change_blocks(3)
    return UpdateSource(world.archive)


def deliver_parts(sync, parts, fetch, base):
    for part in parts:
        sync.add_part(part, fetch, base, round_index=0)


def test_finished_download_is_not_installed_if_a_newer_version_was_seen(updates):
    sync, fetch = PolicySync(SPEC), Fetch(0)
    sync.highest_version_seen = 2
    deliver_parts(sync, list_parts(updates, Fetch(0, 1, 0, 8)), fetch, sync.initial)
    assert (sync.verified.version, sync.installed) == (1, None)
    deliver_parts(sync, list_parts(updates, Fetch(1, 0, 0, 8)), Fetch(1), sync.verified)
    assert sync.installed.version == 2


def test_wrong_local_base_restarts_from_version_zero(updates):
    sync = PolicySync(SPEC)
    sync.verified = Policy(1, sync.initial.coefficients.add_deltas({0: np.ones(SPEC.block_size, int)}))
    deliver_parts(sync, list_parts(updates, Fetch(1, 0, 0, 8)), Fetch(1), sync.verified)
    assert (sync.verified.version, sync.installed) == (0, None)


def test_download_whose_target_no_longer_exists_is_replaced(updates):
    sync = PolicySync(SPEC)
    first_part = list_parts(updates, Fetch(0, 1))[0]
    first_part.part_count = 100
    deliver_parts(sync, [first_part], Fetch(0), sync.initial)
    fetch = Fetch(0, 1, first_part=50, part_count=8)
    deliver_parts(sync, list_parts(updates, fetch), fetch, sync.initial)
    assert sync.installed.version == 2
