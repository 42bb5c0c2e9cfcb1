"""Slow links, changing addresses, failover, pauses and refusals."""

import itertools
import random
import statistics
from collections import Counter
from dataclasses import replace

import pytest

from fleetgrad.agent.link import Link
from fleetgrad.coordinator.entries import OperatorPause, Revocation
from fleetgrad.coordinator.manifest import EXPIRED_DECISION
from fleetgrad.protocol.messages import OutcomeCode, RefusalReason
from fleetgrad.storage.decision_store import DecisionStore
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World


def measure_slot_shares(world, controllers, hours):
    """Return the share of its windows in which each controller has a gradient applied."""
    start_version = world.version
    world.run_for(hours * HOUR)
    window_count = (world.version - start_version) / world.archive.state.window.round_count
    return [
        sum(
            code == OutcomeCode.APPLIED and version > start_version for _, code, version in c.read_decisions()
        )
        / window_count
        for c in controllers
    ]


@pytest.mark.parametrize(
    ("settings", "delays"),
    [
        ({}, [0.5, 30, 300, 600]),
        ({"min_window_rounds": 3}, [0.5, 600]),
        ({"min_window_rounds": 24}, [0.5, 600]),
        ({"max_version_lag": 20}, [0.5, 30, 200]),
        ({"round_seconds": 2 * HOUR}, [0.5, 600]),
    ],
)
def test_slow_links_get_the_same_share_of_slots(settings, delays):
    world = World(SMALL_SPEC, **settings)
    controllers = [Controller(world, f"device-{delay}", delay_seconds=delay) for delay in delays]
    scale = world.config.round_seconds / 30
    world.run_for(1.5 * HOUR * scale)
    assert min(measure_slot_shares(world, controllers, 6 * scale)) > 0.94


def test_policy_is_fetched_hourly_when_windows_take_days():
    world = World(SMALL_SPEC, round_seconds=12 * HOUR)
    controller = Controller(world)
    world.run_for(1.1 * HOUR)
    for _ in range(20):
        world.run_for(12 * HOUR)
        assert controller.agent.policy.version == world.version


def test_link_slower_than_the_lag_limit_follows_the_policy_and_submits_nothing():
    world = World(SMALL_SPEC, max_version_lag=20)
    controller = Controller(world, delay_seconds=600)
    world.run_for(3 * HOUR)
    assert controller.agent.policy.version > world.version - 40
    assert not controller.transmitted


@pytest.mark.parametrize(("first_delay", "second_delay"), [(0.5, 600), (600, 0.5)])
def test_share_recovers_after_the_delay_changes(first_delay, second_delay):
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=first_delay)
    world.run_for(2 * HOUR)
    controller.delay_seconds = second_delay
    world.run_for(1.5 * HOUR)
    assert measure_slot_shares(world, [controller], 4)[0] > 0.9


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
@pytest.mark.parametrize("rebinding_seconds", [0, 100, 2 * HOUR])
@pytest.mark.parametrize("rotation_versions", [120, 30])
def test_changing_addresses_keep_the_share_of_slots(rebinding_seconds, delay_seconds, rotation_versions):
    """With `rebinding_seconds` 0, every request has a new source address."""
    world = World(rotation_versions=rotation_versions)
    world.change_blocks(5)
    controller, request_numbers = Controller(world, delay_seconds=delay_seconds), itertools.count()
    controller.get_source_host = lambda: str(
        world.now // rebinding_seconds if rebinding_seconds else next(request_numbers)
    )
    world.run_for(2.5 * HOUR)
    start_time = world.now
    assert measure_slot_shares(world, [controller], 4)[0] > (0.8 if delay_seconds == 600 else 0.95)
    assert controller.sum_bytes(start_time) < 4 * 50_000


def test_expired_cookie_is_renewed(monkeypatch):
    monkeypatch.setattr("fleetgrad.coordinator.responder._COOKIE_LIFETIME_ROUNDS", 50)
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(600)
    controller.stop_agent()
    world.run_for(HOUR)
    controller.replies.clear()
    controller.start_agent()
    world.run_until(lambda: controller.agent.policy.version == world.version, 10)
    assert controller.replies[0][1].reason == RefusalReason.ADDRESS_UNVALIDATED


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
def test_agent_leaves_a_dead_replica(delay_seconds):
    world = World(SMALL_SPEC)
    controllers = [Controller(world, f"device-{index}", delay_seconds=delay_seconds) for index in range(6)]
    world.run_for(2 * HOUR)
    for replica_index in range(3):
        world.dead_replicas = {replica_index}
        world.restart_gateway(replica_index)
        world.run_for(7 * delay_seconds)
        assert min(measure_slot_shares(world, controllers, 1)) > 0.85


def measure_share_after_outage(delay_seconds, unreachable_index):
    """The replica loses nothing that it already holds, as when the learners have mirrored it."""
    world = World(SMALL_SPEC, min_window_rounds=24)
    controllers = [Controller(world, f"device-{index}", delay_seconds=delay_seconds) for index in range(30)]
    world.run_for(3 * HOUR)
    deliver_request = world.deliver_request
    world.deliver_request = lambda index, *rest: index == unreachable_index or deliver_request(index, *rest)
    return statistics.mean(measure_slot_shares(world, controllers, 0.4))


@pytest.mark.parametrize("delay_seconds", [0.5, 10, 100, 600])
@pytest.mark.slow
def test_unreachable_replica_costs_no_slot(delay_seconds):
    expected_share = measure_share_after_outage(delay_seconds, None)
    assert measure_share_after_outage(delay_seconds, 0) > expected_share - 0.02 > 0.9


@pytest.mark.parametrize(
    ("delay_seconds", "byte_budget", "expected_copy_count"),
    [(0.5, 300_000, 1), (60, 300_000, 2), (60, 10_000, 1)],
)
def test_submissions_are_hedged_only_on_slow_links_with_spare_budget(
    delay_seconds, byte_budget, expected_copy_count
):
    world = World(min_window_rounds=24)
    controller = Controller(world, delay_seconds=delay_seconds, byte_budget=byte_budget)
    world.run_for(4 * HOUR)
    counts = Counter(request.submission.sequence for _, request in controller.requests if request.submission)
    assert statistics.median(counts.values()) == expected_copy_count


def test_refused_hedge_does_not_move_or_suspend_the_agent():
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=60)
    world.run_for(HOUR)
    deliver_request, replica_indexes = world.deliver_request, []

    def refuse_at_other_replicas(index, *arguments):
        replica_indexes.extend([index] * (len(arguments[0]) > 74))  # polls try every replica
        is_current = index == controller.agent._channel.link.replica_index
        world.refusal_reason = None if is_current else RefusalReason.OVERLOADED
        deliver_request(index, *arguments)
        world.refusal_reason = None
        assert controller.agent.refusal_reason is None

    world.deliver_request = refuse_at_other_replicas
    assert measure_slot_shares(world, [controller], 2)[0] > 0.94
    assert len(set(replica_indexes)) == 2


@pytest.mark.parametrize("replica_count", range(1, 7))
def test_failures_visit_every_replica_before_repeating_one(replica_count):
    for seed in range(10):
        link, visited = Link(replica_count, random.Random(seed)), set()
        for _ in range(replica_count):
            visited.add(link.replica_index)
            link.record_failure(0.0)
        assert visited == set(range(replica_count))


def test_early_fast_sample_replaces_those_of_a_storm_but_a_late_one_does_not():
    timeouts = []
    for slow_sample_count in (2, 10):
        link = Link(3, random.Random(0))
        for seconds in [10.0] * slow_sample_count + [0.05]:
            link.record_round_trip(seconds)
        timeouts.append(link.timeout_seconds)
    assert timeouts[0] < 2 and timeouts[1] > 10


def test_timeout_at_an_abandoned_replica_does_not_move_the_agent():
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=7, jitter=0)  # its first reply follows its second request
    link = controller.agent._channel.link
    first_index = link.replica_index
    world.dead_replicas = {link.get_next_replica_index()}
    replica_indexes = set()
    world.run_until(lambda: controller.replies, 15)
    for _ in range(60):
        world.run_for(1)
        replica_indexes.add(link.replica_index)
    assert replica_indexes == {first_index}


def test_pause_holds_few_submissions_and_ends_by_itself():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    world.commit_entry(OperatorPause("test"))
    world.run_for(3 * HOUR)
    assert 1 <= controller.agent.unresolved_count <= 2
    assert controller.sum_bytes(3 * HOUR) < controller.sum_bytes() - controller.sum_bytes(HOUR)
    world.commit_entry(OperatorPause(""))
    assert measure_slot_shares(world, [controller], 2)[0] > 0.9


def test_incompatible_firmware_is_told_so_and_retries_hourly():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    controller.identity = replace(controller.identity, spec=replace(SMALL_SPEC, hidden_sizes=(9,)))
    controller.start_agent()
    world.run_for(5.5 * HOUR)
    assert controller.agent.refusal_reason == RefusalReason.INCOMPATIBLE
    assert controller.agent.policy is None
    assert len(controller.requests) == 6


def test_revoked_device_learns_its_outcomes_and_then_retries_hourly():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_until(lambda: controller.agent.unresolved_count, HOUR)
    world.commit_entry(Revocation([controller.agent_index]))
    world.run_for(2 * HOUR)
    assert controller.agent.refusal_reason == RefusalReason.REVOKED
    assert set(controller.count_outcomes()) == {OutcomeCode.REVOKED}
    assert not controller.agent.policy.may_act
    controller.requests.clear()
    world.run_for(3 * HOUR)
    assert len(controller.requests) <= 2 * 3


def test_altered_and_foreign_datagrams_change_nothing():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    deliver_reply, delivered = controller.deliver_reply, []

    def deliver_altered_copies(addressee, datagram):
        reply_count = len(controller.replies)
        for index in (0, 5, 20, 30, len(datagram) - 1):
            deliver_reply(addressee, datagram[:index] + bytes([datagram[index] ^ 1]) + datagram[index + 1 :])
            deliver_reply(addressee, datagram[:index])
        for earlier_datagram in delivered:
            deliver_reply(addressee, earlier_datagram)
        assert len(controller.replies) == reply_count
        delivered.append(datagram)
        deliver_reply(addressee, datagram)

    controller.deliver_reply = deliver_altered_copies
    world.run_until(lambda: controller.count_applied() >= 2, HOUR)


def test_retry_of_an_expired_submission_gets_expired(monkeypatch):
    """listed-3."""
    world = World()
    controller = Controller(world)
    world.run_until(lambda: controller.agent.unresolved_count, HOUR)
    controller.stop_agent()
    world.run_for(HOUR)
    assert [code for _, code, _ in controller.read_decisions()] == [OutcomeCode.APPLIED]
    monkeypatch.setattr(DecisionStore, "find_decision", lambda *_: EXPIRED_DECISION)
    controller.start_agent()
    world.run_until(controller.count_outcomes, HOUR)
    assert set(controller.count_outcomes()) == {OutcomeCode.EXPIRED}
