"""Power cuts, and lost, old or damaged state."""

import itertools
import os
from dataclasses import replace

import pytest

from fleetgrad.agent.store import FileStore
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.protocol.messages import OutcomeCode
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, MemoryStore, PowerCut, World


class CrashingStore(MemoryStore):
    def __init__(self, reach_crash_point):
        super().__init__()
        self._reach_crash_point = reach_crash_point

    def write(self, name, document):
        self._reach_crash_point()
        super().write(name, document)
        self._reach_crash_point()


class CrashingController(Controller):
    """Loses power at the given steps: before and after each store write, transmission and outcome."""

    def __init__(self, world, name, crash_steps, **options):
        self.crash_steps, self.step_count = set(crash_steps), 0
        super().__init__(world, name, store=CrashingStore(self.reach_crash_point), **options)

    def reach_crash_point(self):
        self.step_count += 1
        if self.step_count in self.crash_steps:
            self.crash_steps.remove(self.step_count)
            raise PowerCut


def assert_outcomes_match_the_log(controller):
    """Every transmitted submission has one decision, and the controller was told exactly that."""
    decisions = controller.read_decisions()
    assert sorted(key for key, _, _ in decisions) == sorted(controller.transmitted)
    assert len({sequence for (sequence, _), _, _ in decisions}) == len(decisions)
    reports = {(key, outcome.code, outcome.value) for key, outcome in controller.outcomes}
    expected = {(key, code, version * (code == OutcomeCode.APPLIED)) for key, code, version in decisions}
    assert reports >= expected
    # A submission that was saved but never left the device is sent after the restart, so nothing else occurs.
    assert len(reports) == len(expected)


def drain_submissions(world, controllers, timeout_seconds):
    for controller in controllers:
        controller.has_gradients = False
    world.run_until(lambda: not any(c.agent.unresolved_count for c in controllers), timeout_seconds)


@pytest.mark.parametrize(("delay_seconds", "step_count"), [(0.5, 60), (600, 180)])
def test_power_cut_at_every_step_loses_no_outcome_and_applies_nothing_twice(delay_seconds, step_count):
    world = World(SMALL_SPEC)
    controllers = [
        CrashingController(world, f"device-{step}", [step], delay_seconds=delay_seconds)
        for step in range(1, step_count + 1)
    ]
    reference = CrashingController(world, "reference", [], delay_seconds=delay_seconds)
    world.run_until(lambda: reference.outcomes, 2 * HOUR)
    assert reference.step_count < step_count  # the crashes span a whole submission
    world.run_until(lambda: all(c.count_applied() and not c.crash_steps for c in controllers), 3 * HOUR)
    drain_submissions(world, controllers, 2 * HOUR)
    for controller in controllers:
        assert_outcomes_match_the_log(controller)
        assert controller.installations == sorted(set(controller.installations))


@pytest.mark.parametrize("seed", range(3))
def test_repeated_power_cuts_with_loss_and_gateway_restarts_keep_outcomes_exact(seed):
    world = World(SMALL_SPEC)
    controllers = [
        CrashingController(world, f"device-{n}", range(n, 1000, n), delay_seconds=n, loss=0.15, seed=seed)
        for n in (17, 23, 37, 61)
    ]
    for index in itertools.islice(itertools.cycle(range(3)), 40):
        world.run_for(410)
        world.restart_gateway(index)
    for controller in controllers:
        controller.crash_steps.clear()
    drain_submissions(world, controllers, 2 * HOUR)
    for controller in controllers:
        assert controller.count_applied() >= 10
        assert_outcomes_match_the_log(controller)


@pytest.mark.parametrize("delay_seconds", [0.5, 600])
@pytest.mark.parametrize("damage", ["lost", "old", "session_lost", "policy_lost"])
def test_lost_or_old_state_recovers_sequence_number_and_counter(damage, delay_seconds):
    world = World(SMALL_SPEC)
    controller = Controller(world, delay_seconds=delay_seconds)
    world.run_until(lambda: controller.count_applied(), 2 * HOUR)
    old_texts = dict(controller.store.texts)
    world.run_for(3 * HOUR)
    assert controller.requests[-1][1].counter > 64  # beyond the replay window
    texts = controller.store.texts
    controller.store.texts = {
        "lost": {},
        "old": old_texts,
        "session_lost": {"policy": texts["policy"]},
        "policy_lost": {"session": texts["session"]},
    }[damage]
    earlier_keys = set(controller.transmitted)
    controller.start_agent()

    def count_new_applied():
        return sum(
            key not in earlier_keys and o.code == OutcomeCode.APPLIED for key, o in controller.outcomes
        )

    world.run_until(lambda: count_new_applied() >= 2, 900 + 12 * delay_seconds)
    new_sequences = {sequence for sequence, _ in controller.transmitted.keys() - earlier_keys}
    assert min(new_sequences) > max(sequence for sequence, _ in earlier_keys)
    assert OutcomeCode.CONFLICT not in controller.count_outcomes()


def test_reused_sequence_number_is_applied_at_most_once():
    """The state is lost while the only submission is held by a gateway that the new process never asks."""
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_until(lambda: controller.transmitted, HOUR)
    world.run_for(1)
    (holder_index,) = [index for index, gateway in enumerate(world.gateways) if gateway.pending.agent_count]
    world.dead_replicas = {holder_index}
    controller.store.texts = {}
    controller.start_agent()
    world.run_until(lambda: len(controller.transmitted) == 2, HOUR)
    world.dead_replicas = set()
    world.run_until(lambda: controller.count_applied() >= 3, HOUR)
    assert [sequence for sequence, _ in controller.transmitted][:2] == [1, 1]
    assert [sequence for (sequence, _), _, _ in controller.read_decisions()].count(1) == 1


def test_saved_policy_is_installed_without_a_network():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    expected = controller.agent.policy
    controller.start_agent()
    assert controller.agent.policy.version == expected.version > 100
    assert controller.agent.policy.coefficients.digest == expected.coefficients.digest


def test_state_of_another_cluster_is_ignored():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_until(lambda: controller.count_applied() and controller.agent.unresolved_count, HOUR)
    controller.identity = replace(controller.identity, server_public_key=derive_public_key(b"x" * 32))
    controller.start_agent()
    world.run_for(1)
    assert (controller.agent.policy, controller.agent.unresolved_count) == (None, 0)
    assert controller.requests[-1][1].highest_version_seen == 0


@pytest.mark.parametrize("keep_checkpoint", [True, False])
def test_power_cut_between_checkpoint_and_policy_document_keeps_a_valid_policy(keep_checkpoint):
    world = World(SMALL_SPEC, max_version_lag=8, rotation_versions=8)
    controller = Controller(world)
    world.run_until(lambda: "checkpoint-1" in controller.store.texts, 2 * HOUR)
    while "checkpoint-0" not in controller.store.texts:
        previous_text, previous_version = controller.store.texts["policy"], controller.agent.policy.version
        world.run_for(1)
    controller.store.texts["policy"] = previous_text
    if not keep_checkpoint:
        del controller.store.texts["checkpoint-1"]
    controller.start_agent()
    if keep_checkpoint:
        expected = world.archive.get_coefficients(previous_version)
        assert controller.agent.policy.coefficients.digest == expected.digest
    else:
        assert controller.agent.policy is None
    world.run_until(lambda: controller.agent.policy and controller.agent.policy.version == world.version, 600)


def test_file_store_treats_any_damage_as_absence(tmp_path):
    store = FileStore(tmp_path)
    store.write("session", {"counter": 7})
    path = tmp_path / "session"
    content = path.read_bytes()
    assert store.read("session") == {"counter": 7}
    assert path.stat().st_mode & 0o077 == 0
    for index in range(len(content)):
        for damaged in (
            content[:index],
            content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :],
        ):
            path.write_bytes(damaged)
            assert store.read("session") is None


def test_file_store_refuses_a_newer_format(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("fleetgrad.agent.store.STATE_FORMAT_VERSION", 2)
        FileStore(tmp_path).write("session", {"counter": 7})
    with pytest.raises(FleetgradError, match="has format 2"):
        FileStore(tmp_path).read("session")


def test_failed_write_leaves_no_temporary_file(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("no space")

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="no space"):
        FileStore(tmp_path).write("policy", {"version": 1})
    assert not list(tmp_path.iterdir())


def test_existing_temporary_file_does_not_pass_on_its_mode(tmp_path):
    (tmp_path / ".policy.tmp").touch(0o644)
    FileStore(tmp_path).write("policy", {"version": 1})
    assert (tmp_path / "policy").stat().st_mode & 0o777 == 0o600
