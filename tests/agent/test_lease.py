"""Permission to act expires, and nothing but the operator gives it back to a stopped device."""

import errno

import pytest

from fleetgrad import __version__
from fleetgrad.coordinator import gateway
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol import codec
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, MemoryStore, World


class FailingStore(MemoryStore):
    error_number = 0

    def write(self, name, document):
        if self.error_number == errno.EROFS or (self.error_number and document):
            raise OSError(self.error_number, "cannot write")
        super().write(name, document)


@pytest.fixture
def device():
    """A device that acts. Its wall clock is `read_clock`."""
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), get_unix_time=lambda: device.read_clock())
    device.read_clock = lambda: world.now
    world.run_until(lambda: may_act(device), 60)
    return device


def may_act(device):
    return bool(device.agent.policy and device.agent.policy.may_act)


def restart_offline(device):
    device.world.dead_replicas = {0, 1, 2}
    device.start_agent()
    assert not may_act(device)
    device.world.run_for(0.001)


def count_offline_acting_hours(device, restart_hours, has_clock):
    world, frozen_time = device.world, device.world.now
    world.dead_replicas = {0, 1, 2}
    if not has_clock:
        device.read_clock = lambda: frozen_time
    acting_hours = []
    for hour in range(1, 100):
        world.run_for(HOUR)
        if restart_hours and hour % restart_hours == 0:
            restart_offline(device)
        acting_hours += [hour] * may_act(device)
    assert acting_hours == list(range(1, len(acting_hours) + 1))
    return len(acting_hours)


@pytest.mark.parametrize(("restart_hours", "expected_hours"), [(None, 95), (1, 48), (7, 84)])
@pytest.mark.parametrize("has_clock", [True, False])
def test_offline_device_acts_until_its_lease_expires(device, restart_hours, expected_hours, has_clock):
    """Each restart costs an hour of the 96."""
    hour_count = count_offline_acting_hours(device, restart_hours, has_clock)
    assert hour_count == pytest.approx(expected_hours, abs=0 if has_clock else 3)


def test_lease_expires_without_a_poll(device):
    now = device.get_clock_time()
    assert device.agent.get_policy(now + LEASE_SECONDS - 60).may_act
    assert not device.agent.get_policy(now + LEASE_SECONDS).may_act


@pytest.mark.parametrize("clock_change_seconds", [-60, LEASE_SECONDS])
def test_lease_that_a_restart_ended_does_not_return_with_the_clock(device, clock_change_seconds):
    for offset in (clock_change_seconds, 0):
        device.read_clock = lambda offset=offset: device.world.now + offset
        restart_offline(device)
        assert not may_act(device)


@pytest.mark.parametrize("error_number", [0, errno.ENOSPC, errno.EROFS])
@pytest.mark.parametrize("is_revoked", [True, False])
def test_stop_outlasts_retries_and_a_restart(device, is_revoked, error_number):
    world, device.store.error_number = device.world, error_number
    world.run_until(lambda: device.agent.unresolved_count, HOUR)
    world.commit_entry(Revocation([device.agent_index]) if is_revoked else create_rollout(0.0))
    world.run_until(lambda: not may_act(device), 600)
    for _ in range(300):
        world.run_for(15)
        assert not may_act(device)
    if error_number == errno.ENOSPC:
        device.store.error_number = 0
    restart_offline(device)
    assert not may_act(device)


def test_training_continues_through_a_full_disk_and_a_restart_on_its_outdated_state(device):
    applied_counts = []
    for error_number, restarts in [(0, False), (errno.ENOSPC, False), (errno.ENOSPC, True), (0, True)]:
        device.store.error_number, previous_count = error_number, device.count_applied()
        if restarts:
            device.start_agent()
        device.world.run_for(2 * HOUR)
        applied_counts.append(device.count_applied() - previous_count)
        assert may_act(device)
    assert min(applied_counts) >= applied_counts[0] - 2 > 0, applied_counts  # a CONFLICT costs a slot


def test_failing_listener_does_not_hide_a_stop(device):
    def fail_record(*arguments):
        raise OSError(errno.ENOSPC, "cannot write")

    device.world.commit_entry(create_rollout(0.0))
    device.record_reply = fail_record
    with pytest.raises(OSError, match="cannot write"):
        device.world.run_for(HOUR)
    assert not may_act(device)


def test_rollback_that_was_not_saved_ends_the_saved_lease(device):
    world, device.store.error_number = device.world, errno.ENOSPC
    world.commit_entry(create_rollback(world.archive, 0, ""))
    world.run_until(lambda: device.agent.policy.min_valid_version, 600)
    assert may_act(device)
    device.store.error_number = 0
    restart_offline(device)
    assert not may_act(device)


def test_revocation_outlasts_a_cluster_that_lost_it(device):
    device.world.commit_entry(Revocation([device.agent_index]))
    device.world.run_until(lambda: not may_act(device), 600)
    restored = Controller(World(SMALL_SPEC), store=device.store)
    restored.world.run_until(restored.count_applied, HOUR)
    assert not may_act(restored)


def test_report_is_omitted_for_a_cluster_that_cannot_decode_it(device, monkeypatch):
    def decode_without_report(data):
        if codec.decode_request(data).report:
            raise codec.DecodeError("flags are invalid")
        return codec.decode_request(data)

    world = device.world
    device.agent.report_activity(DeviceActivity.REFUSING)
    monkeypatch.setattr(gateway, "decode_request", decode_without_report)
    world.run_until(lambda: device.count_applied() >= 3 or device.agent.refusal_reason, HOUR / 2)
    assert device.agent.refusal_reason is None
    assert sum(g.counters["refused_malformed"] for g in world.gateways) in (1, 2)  # a fetch and its hedge
    monkeypatch.undo()
    device.has_gradients = False
    world.run_until(lambda: device.requests[-1][1].report, 7 * HOUR, step_seconds=600)
    activity, release = device.requests[-1][1].report
    assert (activity, ".".join(map(str, release))) == (DeviceActivity.REFUSING, __version__)


def test_overdue_poll_reports_the_expiry_before_it_sends_a_request(device):
    events = []
    device.record_request = lambda *_: events.append("request")
    device.record_permission = lambda _name, is_permitted, _now: events.append(is_permitted)
    device.agent.poll(device.agent.next_poll_time + LEASE_SECONDS)
    assert events[:2] == [False, "request"]


def test_stop_is_saved_soon_after_a_read_only_disk_recovers(device):
    world, device.store.error_number, device.has_gradients = device.world, errno.EROFS, False
    world.commit_entry(Revocation([device.agent_index]))
    world.run_until(lambda: device.agent.refusal_reason, HOUR)
    world.run_for(HOUR / 2)
    device.store.error_number = 0
    world.run_for(6)
    restart_offline(device)
    assert not may_act(device)


def test_stop_arrives_within_an_hour_on_a_slow_link_with_long_windows():
    world = World(SMALL_SPEC, round_seconds=8 * HOUR)
    device = Controller(world, delay_seconds=600, jitter=0)
    device.has_gradients = False
    world.run_for(2 * HOUR)
    request_count = len(device.requests)
    world.run_until(lambda: len(device.requests) > request_count, 2 * HOUR)
    world.run_until(lambda: world.now > device.requests[-1][0] + 601, HOUR)  # the last probe is served
    world.commit_entry(create_rollout(0.0))
    assert may_act(device)
    world.run_until(lambda: not may_act(device), HOUR)


def test_revocation_of_a_stopped_device_is_saved_on_a_full_disk(device):
    def write_document(name, document):
        if document and sum(text != "{}" for text in device.store.texts.values()) >= file_count:
            raise OSError(errno.ENOSPC, "cannot write")
        MemoryStore.write(device.store, name, document)

    device.world.commit_entry(create_rollout(0.0))
    device.world.run_until(lambda: not may_act(device), 600)
    file_count, device.store.write = len(device.store.texts) - 1, write_document
    device.world.commit_entry(Revocation([device.agent_index]))
    device.world.run_until(lambda: device.agent.refusal_reason, HOUR)
    restored = Controller(World(SMALL_SPEC), store=device.store)
    restored.world.run_until(restored.count_applied, HOUR)
    assert not may_act(restored)
