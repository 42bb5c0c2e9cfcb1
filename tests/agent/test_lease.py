"""Permission to act expires, and nothing but the operator gives it back to a stopped device."""

import errno
import shutil

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleetgrad.agent.store import FileStore
from fleetgrad.coordinator.entries import RestoreKind, Revocation
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol.messages import LEASE_SECONDS, PollReply, RefusalReason
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, FailingStore, MemoryStore, World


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
    device.restart_process()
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


@pytest.mark.parametrize(("restart_hours", "has_clock"), [(None, True), (1, True), (1, False), (7, False)])
def test_offline_device_acts_until_its_lease_expires(device, restart_hours, has_clock):
    assert count_offline_acting_hours(device, restart_hours, has_clock) == 95


@pytest.mark.parametrize("clock_change_seconds", [-LEASE_SECONDS, -60, LEASE_SECONDS])
def test_wall_clock_does_not_change_a_resumed_lease(device, clock_change_seconds):
    now = device.get_clock_time()
    device.read_clock = lambda: device.world.now + clock_change_seconds
    restart_offline(device)
    assert device.agent.get_policy(now + LEASE_SECONDS - 60).may_act
    assert not device.agent.get_policy(now + LEASE_SECONDS).may_act


def test_reboot_ends_the_lease_until_the_next_grant(device):
    device.world.dead_replicas = {0, 1, 2}
    device.start_agent()
    device.world.run_for(60)
    assert device.agent.policy and not may_act(device)
    device.world.dead_replicas = set()
    device.world.run_until(lambda: may_act(device), 600)


class AuditedController(Controller):
    """Derives from its replies alone whether the device can have a lease."""

    def start_agent(self):
        self.has_grant, self._requests_since_stop = False, []
        super().start_agent()

    def record_request(self, name, request, now):
        super().record_request(name, request, now)
        self._requests_since_stop.append(request)

    def record_reply(self, name, request, reply, now):
        if not getattr(reply, "may_act", True):
            self.has_grant, self._requests_since_stop = False, []
        elif isinstance(reply, PollReply) or getattr(reply, "part", None):
            self.has_grant |= any(request is sent for sent in self._requests_since_stop)

    record_poll_reply = record_reply


EVENT_NAMES = ["stop", "resume", "restart", "reboot", "snapshot", "restore", "full", "read_only", "writable"]


@pytest.mark.slow
@settings(max_examples=40)
@given(st.lists(st.tuples(st.sampled_from(EVENT_NAMES), st.sampled_from([0.001, 3, 30])), min_size=20))
def test_permission_needs_a_grant_of_this_boot_after_the_last_stop(events):
    world = World(SMALL_SPEC, min_window_rounds=1)
    device = AuditedController(world, store=FailingStore(), delay_seconds=1, jitter=0.9, byte_budget=10**8)
    world.run_until(lambda: may_act(device), 60)
    image = dict(device.store.texts)
    for name, seconds in events:
        if name in ("stop", "resume"):
            world.commit_entry(create_rollout(float(name == "resume")))
        elif name == "snapshot":
            image = dict(device.store.texts)
        elif name == "reboot":
            device.start_agent()
        elif name in ("restart", "restore"):
            device.store.texts = dict(image if name == "restore" else device.store.texts)
            device.restart_process()
        else:
            device.store.error_number = {"full": errno.ENOSPC, "read_only": errno.EROFS, "writable": 0}[name]
        for step_seconds in (0.001, seconds):
            world.run_for(step_seconds)
            assert device.has_grant or not may_act(device)


def test_stop_outlasts_a_disk_that_recovers_only_at_the_restart(device):
    device.store.error_number = errno.EROFS
    device.world.commit_entry(create_rollout(0.0))
    device.world.run_until(lambda: not may_act(device), HOUR)
    device.store.error_number = 0
    restart_offline(device)
    assert not may_act(device)


def test_return_to_the_original_state_directory_does_not_undo_a_stop(tmp_path):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FileStore(tmp_path / "a"))
    world.run_until(lambda: may_act(device), 60)
    device.store = FileStore(shutil.copytree(tmp_path / "a", tmp_path / "b"))
    world.commit_entry(create_rollout(0.0))
    device.restart_process()
    world.run_for(60)
    device.store = FileStore(tmp_path / "a")
    restart_offline(device)
    assert not may_act(device)


def test_stop_in_a_process_with_another_runtime_directory_ends_the_saved_lease(device):
    boot_store, device.boot_store = device.boot_store, MemoryStore()
    device.world.commit_entry(create_rollout(0.0))
    device.restart_process()
    device.world.run_for(60)
    device.boot_store = boot_store
    restart_offline(device)
    assert not may_act(device)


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


def test_upgrade_keeps_the_policy_and_deletes_the_lease_of_release_0_7_0(device):
    session = device.store.read("session")
    del session["lease_id"]
    session["lease"] = {"remaining_seconds": LEASE_SECONDS, "unix_time": session.pop("unix_time")}
    device.store.write("session", session)
    device.store.write("lease", {"owner": session["owner"], "is_revoked": False})
    restart_offline(device)
    assert device.agent.policy and not may_act(device)
    assert not device.store.read("lease")


@pytest.mark.parametrize(
    ("byte_budget", "uptime_seconds"), [(30_000, 1800), (300_000, 300), (300_000, 1500), (100_000, 900)]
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
    min_bytes = byte_budget / (20 if byte_budget == 30_000 else 4)
    assert min_bytes < device.compute_max_hourly_bytes() <= byte_budget


@pytest.mark.parametrize(("byte_budget", "start_seconds"), [(10_000, HOUR), (300_000, 70)])
def test_stop_arrives_after_a_start_on_a_read_only_disk(byte_budget, start_seconds):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), byte_budget=byte_budget)
    device.store.error_number = errno.EROFS
    world.run_until(lambda: may_act(device), start_seconds, 10)
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)


@pytest.mark.parametrize("byte_budget", [30_000, 300_000])
@pytest.mark.parametrize("lost_count", [1, 2])
def test_lost_fetches_do_not_silence_an_agent_on_a_full_disk(byte_budget, lost_count):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), loss=1.0, boot_seconds=HOUR, byte_budget=byte_budget)
    device.store.error_number = errno.ENOSPC
    world.run_until(lambda: len(device.requests) == lost_count, 30)
    device.loss = 0.0
    world.run_until(lambda: may_act(device), 60)


@pytest.mark.parametrize("byte_budget", [10_000, 30_000, 60_000])
def test_replayed_counter_does_not_delay_the_policy_on_a_read_only_disk(byte_budget):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), boot_seconds=8 * HOUR, byte_budget=byte_budget)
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


def test_confirmed_revocation_outlasts_a_read_only_disk_a_reboot_and_a_takeover(device):
    world, device.store.error_number = device.world, errno.EROFS
    world.commit_entry(Revocation([device.agent_index]))
    world.run_until(lambda: not may_act(device), HOUR)
    world.archive.append_entries(create_restore_entries(world.archive, RestoreKind.TAKEOVER, 0.0))
    world.commit_entry(create_rollout(1.0))
    device.start_agent()
    world.run_until(lambda: may_act(device) or device.agent.refusal_reason == RefusalReason.REVOKED, HOUR)
    assert not may_act(device)


def test_revocation_on_a_read_only_disk_outlasts_a_restart_and_a_restore(device):
    device.store.error_number = errno.EROFS
    device.world.commit_entry(Revocation([device.agent_index]))
    device.world.run_until(lambda: not may_act(device), HOUR)
    restored = Controller(World(SMALL_SPEC), store=device.store)
    restored.boot_store = device.boot_store
    restored.restart_process()
    restored.world.run_until(restored.count_applied, HOUR)
    assert not may_act(restored)


def test_overdue_poll_reports_the_expiry_before_it_sends_a_request(device):
    events = []
    device.record_request = lambda *_: events.append("request")
    device.record_permission = lambda _name, is_permitted, _now: events.append(is_permitted)
    device.agent.poll(device.agent.next_poll_time + LEASE_SECONDS)
    assert events[:2] == [False, "request"]


def test_revocation_is_saved_soon_after_a_read_only_disk_recovers(device):
    world, device.store.error_number, device.has_gradients = device.world, errno.EROFS, False
    world.commit_entry(Revocation([device.agent_index]))
    world.run_until(lambda: device.agent.refusal_reason, HOUR)
    world.run_for(HOUR / 2)
    device.store.error_number = 0
    world.run_for(6)
    assert device.store.read("lease")["is_revoked"]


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
    file_count, device.store.write = len(device.store.texts), write_document
    device.world.commit_entry(Revocation([device.agent_index]))
    device.world.run_until(lambda: device.agent.refusal_reason, HOUR)
    restored = Controller(World(SMALL_SPEC), store=device.store)
    restored.world.run_until(restored.count_applied, HOUR)
    assert not may_act(restored)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
@pytest.mark.parametrize("offline_seconds", [0, 600])
def test_restart_on_an_unwritable_disk_never_acts_on_an_older_version(error_number, offline_seconds):
    """t-clients-4."""
    world = World()
    device = Controller(world, store=FailingStore())
    world.run_until(lambda: may_act(device), 60)
    device.store.error_number = error_number
    saved_version = device.agent.policy.version
    world.run_until(lambda: device.agent.policy.version > saved_version + 10, HOUR)
    version, device.loss = device.agent.policy.version, 1.0
    device.restart_process()
    for second in range(offline_seconds + 1200):
        device.loss = float(second < offline_seconds)
        world.run_for(1)
        assert not may_act(device) or device.agent.policy.version >= version
    assert may_act(device)
