"""Polls deliver a stop within 300 s, however rarely the device fetches."""

from itertools import combinations, pairwise

import pytest

from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol.messages import LEASE_SECONDS, PollReply, RefusalReason, Reply
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World, refuse_sections
from tests.agent.stop_latency import (
    STOP_SECONDS,
    NatController,
    compute_timely_shares,
    create_devices,
    measure_stop,
)
from tests.agent.test_lease import may_act

COMMANDS = ["stop", "revoke", "rollback"]


def create_world(replica_count=5):
    """Its rounds are so long that devices only fetch hourly."""
    world = World(SMALL_SPEC, replica_count=replica_count, round_seconds=86_400)
    world.commit_round()
    return world


def create_acting_device(world, **options):
    device = NatController(world, **options)
    world.run_until(lambda: may_act(device), HOUR)
    world.run_for(10)
    return device


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("dead_replicas", list(combinations(range(5), 2)), ids=str)
def test_stop_arrives_in_time_whichever_site_is_lost_just_after_a_reply(command, dead_replicas):
    world = create_world()
    device = create_acting_device(world, delay_seconds=10)
    world.run_until(lambda: device.poll_replies, STOP_SECONDS)
    world.dead_replicas = set(dead_replicas)
    [delay] = measure_stop(world, [device], command, 400)
    assert delay.seconds <= STOP_SECONDS - 10


@pytest.mark.slow
@pytest.mark.parametrize("command", COMMANDS)
def test_stop_reaches_the_fleet_on_lossy_and_slow_links_without_a_site(command):
    world = create_world()
    devices = create_devices(world, 300, seed=1)
    world.run_for(1.5 * HOUR)
    world.dead_replicas = {0, 1}
    delays = measure_stop(world, devices, command)
    timely_share, eventual_share = compute_timely_shares(delays)
    assert len(delays) == 300 and timely_share >= 0.95 and eventual_share >= 0.99


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("survivor", range(5))
def test_only_replica_left_delivers_a_stop_long_after_it_lost_the_quorum(command, survivor):
    world = create_world()
    device = create_acting_device(world)
    world.refusal_reason, world.dead_replicas = RefusalReason.NO_QUORUM, set(range(5)) - {survivor}
    world.run_for(2 * HOUR)
    [delay] = measure_stop(world, [device], command, 400)
    assert delay.seconds <= STOP_SECONDS


def test_replica_without_a_quorum_neither_renews_nor_ends_a_lease():
    world = create_world()
    device = create_acting_device(world)
    expiry_time = device.get_clock_time() + LEASE_SECONDS
    world.refusal_reason = RefusalReason.NO_QUORUM
    world.run_for(HOUR)
    assert device.poll_replies and device.agent.get_policy(expiry_time - 60).may_act
    assert not device.agent.get_policy(expiry_time).may_act


def test_poll_starts_a_device_and_renews_its_lease_without_a_fetch():
    world = create_world()
    world.commit_entry(create_rollout(0.0))
    device = Controller(world)
    world.run_for(60)
    request_count = len(device.requests)
    world.commit_entry(create_rollout(1.0))
    world.run_until(lambda: may_act(device), STOP_SECONDS)
    world.run_for(1800)
    assert device.agent.get_policy(device.get_clock_time() + LEASE_SECONDS - STOP_SECONDS).may_act
    assert len(device.requests) == request_count


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
def test_rollback_in_a_poll_causes_a_fetch_of_the_valid_version(delay_seconds):
    world = create_world()
    device = create_acting_device(world, delay_seconds=delay_seconds, jitter=0)
    world.run_for(HOUR)
    measure_stop(world, [device], "rollback", STOP_SECONDS + 8 * delay_seconds)
    assert may_act(device) and device.agent.policy.version == world.version


@pytest.mark.parametrize("command", COMMANDS)
def test_gateway_of_release_0_7_0_delivers_a_stop_in_time(command, monkeypatch):
    refuse_sections(monkeypatch)
    world = create_world()
    device = create_acting_device(world)
    world.run_for(2.2 * HOUR)
    [delay] = measure_stop(world, [device], command, 400)
    assert delay.seconds <= STOP_SECONDS
    assert not any(isinstance(reply, PollReply) for _, reply in device.poll_replies)


def test_polls_continue_while_a_download_fills_the_budget():
    world = World(min_window_rounds=4)
    world.change_blocks(512)
    device = Controller(world, byte_budget=150_000)
    world.run_for(2 * HOUR)
    times = sorted(time for time, _ in device.requests + device.polls)
    assert device.compute_max_hourly_bytes() > 130_000
    assert max(end - start for start, end in pairwise(times)) <= 200


def test_served_requests_replace_polls():
    world = World(SMALL_SPEC, min_window_rounds=2, max_window_rounds=2)
    device = Controller(world)
    world.run_for(HOUR)
    assert device.count_applied() and not device.polls


def test_revoked_device_stops_polling_after_its_acknowledgement():
    world = create_world()
    device = create_acting_device(world)
    measure_stop(world, [device], "revoke", 3 * HOUR)
    assert [bool(request.stop_token) for _, request in device.polls] == [False, True]


def test_polls_need_few_writes_and_a_power_cut_loses_none_of_their_bytes():
    world = create_world()
    device, write_names = create_acting_device(world), []
    world.run_for(1000)
    write_document, poll_count = device.store.write, len(device.polls)
    device.store.write = lambda name, document: (write_names.append(name), write_document(name, document))
    world.run_for(2200)
    assert len(write_names) <= (len(device.polls) - poll_count) / 3
    device.start_agent()
    assert device.agent._channel.meter.get_committed_bytes(device.get_clock_time()) >= device.sum_bytes()
    world.run_for(10)
    assert isinstance(device.replies[-1][1], Reply) and len(device.requests) == 2
