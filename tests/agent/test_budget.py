"""The byte budget, measured at the link and not by the agent's own meter."""

import contextlib
import errno
import random
from itertools import pairwise
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.agent.channel import HTTP_IPV6_OVERHEAD, UDP_IPV6_OVERHEAD, Channel, get_icmp_error_size
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import RefusalReason, Request, Submission
from tests.agent.harness import HOUR, Controller, World
from tests.agent.test_lease import FailingStore, may_act

DISTURBANCES = st.tuples(
    st.sampled_from(["restart", "restart_loop", "outage", "refusals", "policy_lost", "rebinding", "delay"]),
    st.integers(1, 2400),
)


@settings(max_examples=25)
@given(
    byte_budget=st.sampled_from([5000, 12_000, 30_000, 100_000]),
    delay_seconds=st.sampled_from([0.5, 20, 600]),
    loss=st.sampled_from([0, 0.1, 0.4]),
    disturbances=st.lists(DISTURBANCES, min_size=3, max_size=8),
)
def test_budget_holds_in_every_sliding_hour(byte_budget, delay_seconds, loss, disturbances):
    world = World()
    world.change_blocks(100)
    controller = Controller(world, delay_seconds=delay_seconds, loss=loss, byte_budget=byte_budget)
    for disturbance, seconds in disturbances:
        world.dead_replicas = {0, 1, 2} if disturbance == "outage" else set()
        world.refusal_reason = RefusalReason.NO_QUORUM if disturbance == "refusals" else None
        if disturbance == "policy_lost":
            controller.store.texts.pop("policy", None)
        if disturbance == "rebinding":
            controller.host += "+"
        if disturbance == "delay":
            controller.delay_seconds = seconds / 4
        for _ in range({"restart": 1, "policy_lost": 1, "restart_loop": 30}.get(disturbance, 0)):
            controller.start_agent()
            world.run_for(seconds % 40)
        world.run_for(seconds)
    world.run_for(HOUR)
    assert 0 < controller.compute_max_hourly_bytes() <= byte_budget


@pytest.mark.parametrize("byte_budget", [5000, 10_000, 30_000])
@pytest.mark.parametrize("delay_seconds", [0.5, 20, 600])
def test_budget_holds_when_the_network_duplicates_every_datagram(byte_budget, delay_seconds):
    world = World()
    world.change_blocks(40)
    controller = Controller(world, delay_seconds=delay_seconds, loss=0.02, byte_budget=byte_budget)
    draw_delays = controller.draw_delays
    controller.draw_delays = lambda datagram: draw_delays(datagram) + draw_delays(datagram)
    world.run_for(8 * HOUR)
    assert byte_budget / 2 < controller.compute_max_hourly_bytes() <= byte_budget


def test_meter_equals_the_bytes_on_the_link():
    world = World()
    controller = Controller(world, loss=0.1)
    world.run_for(HOUR - 20)
    assert controller.agent.get_metered_bytes(controller.get_clock_time()) == controller.sum_bytes()


def test_frequent_restarts_do_not_keep_the_meter_full():
    world = World()
    world.change_blocks(60)
    controller = Controller(world, byte_budget=30_000)
    for _ in range(20):
        world.run_for(900)
        controller.start_agent()
    assert controller.installations
    assert controller.compute_max_hourly_bytes() <= 30_000


@pytest.mark.parametrize("delay_seconds", [0.5, 30, 600])
@pytest.mark.parametrize("refusal_reason", [None, RefusalReason.NO_QUORUM])
def test_long_outage_costs_less_than_twice_the_normal_traffic(refusal_reason, delay_seconds):
    world = World()
    controller = Controller(world, delay_seconds=delay_seconds)
    world.run_for(3 * HOUR)
    normal_bytes = controller.sum_bytes(2 * HOUR)
    controller.packets.clear()
    world.refusal_reason, world.dead_replicas = refusal_reason, set() if refusal_reason else {0, 1, 2}
    world.run_for(6 * HOUR)
    assert controller.compute_max_hourly_bytes() < 2 * normal_bytes
    world.refusal_reason, world.dead_replicas = None, set()
    transmitted_keys, applied_count = set(controller.transmitted), controller.count_applied()
    world.run_for(900 + 10 * delay_seconds)
    assert transmitted_keys <= dict(controller.outcomes).keys()
    assert controller.count_applied() >= applied_count + 2


def test_path_that_loses_only_submissions_costs_less_than_twice_the_normal_traffic():
    world = World()
    normal, controller = Controller(world, "normal"), Controller(world)
    world.run_for(600)
    deliver_request = world.deliver_request

    def drop_large_requests(replica_index, datagram, host, send):
        if host != "narrow" or len(datagram) < 500:
            deliver_request(replica_index, datagram, host, send)

    controller.host, world.deliver_request = "narrow", drop_large_requests
    world.run_for(6 * HOUR)
    assert controller.count_applied() <= 3
    assert controller.compute_max_hourly_bytes() < 2 * normal.compute_max_hourly_bytes()


def test_budget_too_small_for_an_exchange_is_refused():
    with pytest.raises(InputError, match="byte_budget=4999"):
        Controller(World(), byte_budget=4999)


@pytest.mark.parametrize("byte_budget", [5000, 7000, 10_000, 15_000, 30_000])
def test_submissions_leave_a_small_budget_room_for_an_hourly_fetch(byte_budget):
    world = World(min_window_rounds=4)
    controller = Controller(world, byte_budget=byte_budget)
    world.run_for(4 * HOUR)
    times = [time for time, request in controller.requests if request.fetch] + [world.now]
    assert max(end - start for start, end in pairwise(times)) <= HOUR + 2 * BUDGET_RETRY_SECONDS
    assert controller.transmitted


@pytest.mark.parametrize("byte_budget", [5000, 6000, 7000])
def test_budget_holds_when_each_copy_of_a_submission_causes_an_icmp_error(byte_budget):
    identity = Controller(World()).identity
    channel, byte_count = Channel(identity, UDP_IPV6_OVERHEAD, random.Random(0)), 0
    request = Request(identity.spec.fingerprint, 0, submission=Submission(1, 0, {0: bytes(1000)}))
    while transmission := channel.seal_request(
        request, None, byte_budget - channel.meter.get_committed_bytes(0), byte_budget, False, 0
    ):
        byte_count += len(transmission.datagram) + UDP_IPV6_OVERHEAD.per_datagram
        byte_count += 2 * get_icmp_error_size(transmission.datagram, UDP_IPV6_OVERHEAD)
    assert 0 < byte_count <= byte_budget


@pytest.mark.parametrize("overhead", [UDP_IPV6_OVERHEAD, HTTP_IPV6_OVERHEAD])
def test_every_accepted_budget_allows_the_first_fetch(overhead):
    identity = Controller(World()).identity
    for byte_budget in range(5000, 12_000, 50):
        with contextlib.suppress(*[InputError] * (byte_budget < 5300)):
            assert Agent(identity, 0, byte_budget=byte_budget, overhead=overhead).poll(0), byte_budget


@pytest.mark.parametrize(("restart_count", "interval_seconds"), [(60, 5), (200, 1), (200, 20)])
def test_agent_contributes_within_an_hour_after_a_restart_loop_in_an_outage(restart_count, interval_seconds):
    world = World()
    device = Controller(world)
    world.run_until(device.count_applied, HOUR)
    world.dead_replicas = {0, 1, 2}
    for _ in range(restart_count):
        device.start_agent()
        world.run_for(interval_seconds)
    world.dead_replicas, applied_count = set(), device.count_applied()
    world.run_for(HOUR)
    assert device.count_applied() > applied_count


def restart_with_unanswered_fetches_on_a_full_disk(**agent_options):
    device = Controller(World(), delay_seconds=40, store=FailingStore(), **agent_options)
    device.world.run_for(60)
    assert device.requests and not device.replies
    device.store.error_number = errno.ENOSPC
    device.requests.clear()
    device.start_agent()
    return device


def test_restored_reservations_do_not_block_the_uptime_share_on_a_full_disk():
    device = restart_with_unanswered_fetches_on_a_full_disk()
    device.world.run_for(2 * BUDGET_RETRY_SECONDS + 1)
    assert device.polls
    device.world.run_until(lambda: device.requests, 2 * BUDGET_RETRY_SECONDS)


@pytest.mark.parametrize(
    ("byte_budget", "interval_seconds"),
    [(30_000, 180), (30_000, 900), (100_000, 300), (300_000, 60), (300_000, 180)],
)
def test_budget_holds_if_each_restart_restores_the_same_reservations(byte_budget, interval_seconds):
    device = restart_with_unanswered_fetches_on_a_full_disk(byte_budget=byte_budget)
    device.world.change_blocks(100)
    for _ in range(2 * HOUR // interval_seconds):
        device.world.run_for(interval_seconds)
        device.start_agent()
    assert device.compute_max_hourly_bytes() <= byte_budget


@pytest.mark.parametrize("byte_budget", [30_000, 300_000])
@pytest.mark.parametrize("uptime_seconds", [5, 60, 200])
@pytest.mark.parametrize("restart_name", ["start_agent", "restart_process"])
def test_budget_holds_through_frequent_restarts_on_a_full_disk(byte_budget, uptime_seconds, restart_name):
    world = World()
    world.change_blocks(40 if byte_budget < 100_000 else 400)
    device = Controller(world, store=FailingStore(), byte_budget=byte_budget)
    device.store.error_number = errno.ENOSPC
    for _ in range(HOUR // uptime_seconds):
        world.run_for(uptime_seconds)
        getattr(device, restart_name)()
    assert device.sum_bytes() <= byte_budget
    assert restart_name == "start_agent" or device.sum_bytes() > 0.02 * byte_budget


@settings(max_examples=15)
@given(
    failure_seconds=st.sampled_from([0, 100, 1500, 3000]),
    delay_seconds=st.sampled_from([0.5, 600]),
    clock_step_seconds=st.sampled_from([0, 2 * HOUR]),
    uptimes=st.lists(st.sampled_from([10, 300, 3500]), min_size=3, max_size=8),
)
def test_budget_holds_if_the_disk_fails_during_a_download(
    failure_seconds, delay_seconds, clock_step_seconds, uptimes
):
    world, offset = World(), 0
    world.change_blocks(200)
    options = {"byte_budget": 60_000, "get_unix_time": lambda: world.now + offset}
    device = Controller(world, delay_seconds=delay_seconds, store=FailingStore(), **options)
    world.run_for(failure_seconds)
    device.store.error_number = errno.EROFS
    for uptime_seconds in [*uptimes, HOUR]:
        offset += clock_step_seconds
        world.run_for(uptime_seconds)
        device.start_agent()
    assert device.compute_max_hourly_bytes() <= 60_000


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
@pytest.mark.parametrize("uptimes", [[HOUR], [1800, 1800, 10], [3000, 10, 600]], ids=str)
def test_budget_holds_if_a_full_disk_recovers_at_a_restart_of_the_process(uptimes, delay_seconds):
    world = World()
    world.change_blocks(200)
    device = Controller(world, delay_seconds=delay_seconds, store=FailingStore(), byte_budget=60_000)
    device.store.error_number = errno.ENOSPC
    for uptime_seconds in uptimes:
        world.run_for(uptime_seconds)
        device.restart_process()
    device.store.error_number, recovery_time = 0, world.now
    world.run_for(20)
    device.restart_process()
    world.run_for(2 * HOUR)
    assert device.compute_max_hourly_bytes() <= 60_000
    assert device.sum_bytes(recovery_time) > 30_000


def test_time_since_the_boot_lets_an_agent_on_a_full_disk_fetch_at_once_but_only_once():
    identity, store, boot_store = Controller(World()).identity, FailingStore(), FailingStore()
    store.error_number = errno.ENOSPC
    request_counts = [
        len(Agent(identity, 90, store=store, boot_store=boot_store, boot_time=0).poll(90)) for _ in range(20)
    ]
    assert request_counts[0] == 1 and not any(request_counts[5:])


def test_budget_holds_if_the_session_is_lost_before_each_restart():
    world = World()
    world.change_blocks(100)
    device = Controller(world, byte_budget=20_000)
    for _ in range(10):
        world.run_for(120)
        del device.store.texts["session"]
        device.restart_process()
    assert 10_000 < device.compute_max_hourly_bytes() <= 20_000


@pytest.mark.parametrize(("byte_budget", "uptime_seconds"), [(20_000, 120), (20_000, 1000), (100_000, 20)])
@pytest.mark.parametrize("delay_seconds", [0.5, 100])
def test_budget_holds_if_the_session_is_lost_before_each_reboot(byte_budget, uptime_seconds, delay_seconds):
    """devices-8 (0.8.0)."""
    world = World()
    device = Controller(world, byte_budget=byte_budget, delay_seconds=delay_seconds)
    for _ in range(10):
        world.change_blocks(100)
        world.run_for(uptime_seconds)
        del device.store.texts["session"]
        device.start_agent()
    assert device.compute_max_hourly_bytes() <= byte_budget


def test_copy_of_the_meter_needs_few_writes_and_does_not_delay_a_device_whose_download_is_over():
    world = World()
    world.change_blocks(200)
    device = Controller(world)
    world.run_for(2 * HOUR)
    device.store.write = write = Mock(wraps=device.store.write)
    world.run_for(2 * HOUR)
    names = [call.args[0] for call in write.call_args_list]
    assert names.count("meter") <= 0.05 * names.count("session")
    del device.store.texts["session"]
    device.start_agent()
    world.run_for(10)
    assert may_act(device)
