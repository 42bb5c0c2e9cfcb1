"""Permission to act expires, and nothing but the operator gives it back to a stopped device."""

import errno
import shutil
import time

import pytest

from fleetgrad import __version__
from fleetgrad.agent.store import FileStore
from fleetgrad.coordinator import gateway
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol import codec
from fleetgrad.protocol.messages import LEASE_SECONDS, DeviceActivity, RefusalReason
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


@pytest.mark.parametrize(
    ("restart_hours", "expected_hours", "has_clock"),
    [(None, 95, True), (None, 95, False), (1, 48, False), (7, 84, False)],
)
def test_offline_device_acts_until_its_lease_expires(device, restart_hours, expected_hours, has_clock):
    """Without a clock, each restart costs an hour of the 96."""
    hour_count = count_offline_acting_hours(device, restart_hours, has_clock)
    assert hour_count == pytest.approx(expected_hours, abs=0 if has_clock else 3)


@pytest.mark.parametrize("restart_hours", [1, 7])
def test_restarts_do_not_shorten_the_lease_of_a_device_with_a_clock(device, restart_hours):
    """Only the first restart costs an hour."""
    assert count_offline_acting_hours(device, restart_hours, has_clock=True) == 94


@pytest.mark.parametrize("uptime_seconds", [29, 59, 1700, 5000])
def test_clock_that_resumes_from_the_last_save_adds_no_acting_time(uptime_seconds):
    world, lease_seconds, offset = World(SMALL_SPEC), 4 * HOUR, 0
    device = Controller(world, get_unix_time=lambda: world.now + offset, lease_seconds=lease_seconds)
    world.run_until(lambda: may_act(device), 60)
    restart_offline(device)
    expiry_time = world.now + lease_seconds - HOUR  # the first restart costs an hour
    while may_act(device):
        assert world.now < expiry_time
        world.run_for(uptime_seconds)
        offset = device.store.read("session")["lease"]["unix_time"] + 1 - world.now
        restart_offline(device)
    assert world.now > expiry_time - HOUR


@pytest.mark.parametrize("copied_names", [None, ["lease"], ["lease", "session"], ["*"]], ids=str)
def test_old_copy_of_the_state_does_not_undo_a_stop(tmp_path, copied_names):
    world, state_directory = World(SMALL_SPEC), tmp_path / "state"
    device = Controller(world, store=FileStore(state_directory), get_unix_time=lambda: world.now)
    world.run_until(lambda: may_act(device), 60)
    backup_directory = shutil.copytree(state_directory, tmp_path / "backup")
    for _ in range(2):
        restart_offline(device)
        assert may_act(device)
    world.dead_replicas = set()
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)
    time.sleep(0.02)  # exceeds the resolution of the kernel's file timestamps
    if copied_names is None:
        device.store = FileStore(shutil.copytree(backup_directory, tmp_path / "restored"))
    for name in copied_names or ():
        for path in backup_directory.glob(name):
            shutil.copy2(path, state_directory)
    for _ in range(2):
        restart_offline(device)
        assert device.agent.policy and not may_act(device)
    world.dead_replicas = set()
    world.commit_entry(create_rollout(1.0))
    world.run_until(lambda: may_act(device), HOUR)
    restart_offline(device)
    assert may_act(device)


def test_lease_of_release_0_6_0_outlasts_the_upgrade(tmp_path):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FileStore(tmp_path), get_unix_time=lambda: world.now)
    world.run_until(lambda: may_act(device), 60)
    session = device.store.read("session")
    session["lease"] = {name: session["lease"][name] for name in ("remaining_seconds", "unix_time")}
    device.store.write("session", session)
    restart_offline(device)
    assert may_act(device)


@pytest.mark.parametrize(
    ("byte_budget", "uptime_seconds"), [(30_000, 600), (300_000, 300), (300_000, 1500), (100_000, 900)]
)
@pytest.mark.parametrize("has_saved_state", [False, True])
def test_budget_holds_through_restarts_on_a_full_disk(byte_budget, uptime_seconds, has_saved_state):
    world = World()
    device = Controller(world, store=FailingStore(), byte_budget=byte_budget)
    if has_saved_state:
        world.run_until(lambda: may_act(device), 60)
    world.change_blocks(100)
    device.store.error_number = errno.ENOSPC
    while world.now < HOUR:
        device.start_agent()
        world.run_for(uptime_seconds)
    assert byte_budget / 4 < device.compute_max_hourly_bytes() <= byte_budget


@pytest.mark.parametrize("byte_budget", [10_000, 300_000])
def test_stop_arrives_after_a_start_on_a_read_only_disk(byte_budget):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), byte_budget=byte_budget)
    device.store.error_number = errno.EROFS
    world.run_until(lambda: may_act(device), 60)
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)


@pytest.mark.parametrize("byte_budget", [30_000, 300_000])
@pytest.mark.parametrize("lost_count", [1, 2])
def test_lost_fetches_do_not_silence_an_agent_on_a_full_disk(byte_budget, lost_count):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), loss=1.0, byte_budget=byte_budget)
    device.store.error_number = errno.ENOSPC
    world.run_until(lambda: len(device.requests) == lost_count, 30)
    device.loss = 0.0
    world.run_until(lambda: may_act(device), 60)


@pytest.mark.parametrize("byte_budget", [10_000, 30_000, 60_000])
def test_replayed_counter_does_not_delay_the_policy_on_a_read_only_disk(byte_budget):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), byte_budget=byte_budget)
    device.store.error_number = errno.EROFS
    for _ in range(8):
        world.run_until(lambda: may_act(device), 20)
        world.run_for(HOUR)
        device.start_agent()
    assert any(getattr(reply[-1], "reason", None) == RefusalReason.REPLAYED for reply in device.replies)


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
