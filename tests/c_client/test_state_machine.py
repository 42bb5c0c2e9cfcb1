"""Random event traces of the C state machine, under sanitizers, against the real gateway."""

import random
import subprocess
from collections import Counter
from dataclasses import replace
from types import SimpleNamespace

import pytest

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import write_identity
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.manifest import EXPIRED_DECISION, decode_manifest_table
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.coordinator.stops import PolicyGroup
from fleetgrad.protocol.codec import decode_reply, decode_request, encode_request
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LEASE_SECONDS, Fetch, OutcomeCode, RefusalReason, Submission
from fleetgrad.storage.decision_store import DecisionStore
from tests.agent.harness import HOUR, SMALL_SPEC, MemoryStore, World, refuse_sections
from tests.agent.test_stable_sync import create_world, promote_version
from tests.c_client.harness import (
    EVENT_STOP,
    KEYS,
    CStateMachine,
    ScriptedGateway,
    create_identity,
)

EVENT_WEIGHTS = {
    "fetch": 14,
    "poll": 10,
    "submission": 6,
    "serve": 26,
    "refuse": 4,
    "deliver": 26,
    "duplicate": 2,
    "round": 5,
    "stop": 1,
    "resume": 4,
    "rollback": 1.5,
    "revoke": 0.05,
    "reboot": 0.5,
    "outage": 1,
}


@pytest.fixture
def start_machine(sanitized_directory, tmp_path):
    processes = []

    def start_process(world, fetch_interval_seconds=0, replica_count=1):
        identity = create_identity(world, 1)
        identity = replace(identity, replicas=identity.replicas * replica_count)
        write_identity(path := tmp_path / f"device-{len(processes)}.json", identity)
        command = [sanitized_directory / "run_trace", path, str(fetch_interval_seconds)]
        processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return CStateMachine(processes[-1])

    yield start_process
    for process in processes:
        process.communicate()
        assert process.returncode == 0


def open_request(datagram):
    return decode_request(KEYS.open_request(datagram)[1])


def serve_from_version_0(world, replica_index, datagram, has_quorum=True):
    """The C client keeps one base version and the agent several, so only such updates apply in both."""
    request, replies = open_request(datagram), []
    if request.fetch:
        request.fetch.base_version = 0
    nonce = KEYS.open_request(datagram)[0]
    datagram = KEYS.seal_request(compute_agent_id("device"), nonce, encode_request(request))
    gateway = world.gateways[replica_index]
    gateway.receive_datagram(datagram, "host", replies.extend, world.now, has_connection=True)
    if has_quorum:
        gateway.answer_exchanges(gateway.take_unconfirmed(), world.now)
    gateway.refuse_exchanges(gateway.take_unconfirmed(), RefusalReason.NO_QUORUM)
    (reply,) = replies
    return reply


def commit_event(world, name):
    if name == "round":
        world.commit_round()
    elif name == "rollback":
        world.commit_entry(create_rollback(world.archive, 0, "test"))
    elif name in ("stop", "resume", "revoke"):
        world.commit_entry(Revocation([2]) if name == "revoke" else create_rollout(float(name == "resume")))


class ClientPair:
    """Both clients send each request at the same time, each to a gateway of its own."""

    def __init__(self, start_machine):
        self.world = world = ScriptedGateway(World(SMALL_SPEC)).world
        world.commit_round()
        self._machine, self._store = start_machine(world), MemoryStore()
        self.reboot_clients()
        probes = self._machine.start_operation(0, "probe"), self._send_agent_request("fetch")
        self.deliver_replies(self.serve_requests(probes))
        self._machine.handle_event(0, "gradient")
        self.deliver_replies(self.serve_requests(self.send_requests("fetch")))

    def reboot_clients(self):
        self._machine.handle_event(self.world.now, "reboot")
        self._agent = Agent(create_identity(self.world), self.world.now, store=self._store, byte_budget=10**9)

    def _send_agent_request(self, name):
        sender = self._agent._sender
        if name == "fetch":
            sender.send_fetch(Fetch(0), self._agent._sync.initial, self.world.now)
        elif name == "poll":
            sender.send_poll(self.world.now)
        else:
            sender.send_submission(Submission(2, 0, {0: b""}), self.world.now)
        self._agent.save_state(self.world.now)
        return sender.transmissions.pop().datagram

    def send_requests(self, name):
        datagrams = self._machine.start_operation(self.world.now, name), self._send_agent_request(name)
        c_request, request = map(open_request, datagrams)
        assert c_request.stop_token == request.stop_token
        assert c_request.highest_version_seen == request.highest_version_seen
        return datagrams

    def serve_requests(self, datagrams, has_quorum=True):
        return [serve_from_version_0(self.world, *item, has_quorum) for item in enumerate(datagrams)]

    def deliver_replies(self, datagrams):
        self._machine.receive_datagram(self.world.now, datagrams[0])
        self._agent.receive(datagrams[1], self.world.now)

    def compare_permissions(self):
        """Return whether the clients may act."""
        machine, now = self._machine, self.world.now
        machine.handle_event(now, "query")
        policy = self._agent.get_policy(now)
        assert bool(policy and policy.may_act) == bool(machine.lease_seconds)
        if machine.lease_seconds:
            assert policy.version == machine.version
            assert self._agent.get_policy(now + machine.lease_seconds - 0.5).may_act
            assert not self._agent.get_policy(now + machine.lease_seconds).may_act
        return bool(machine.lease_seconds)


def run_paired_trace(pair, rng):
    """Yield the permission after each event."""
    requests, replies, is_revoked = [], [], False
    for name in rng.choices(list(EVENT_WEIGHTS), list(EVENT_WEIGHTS.values()), k=400):
        pair.world.now += rng.randrange(LEASE_SECONDS) if name == "outage" else rng.randint(2, 20)
        if name in ("fetch", "submission", "poll"):
            requests = [*requests[-3:], pair.send_requests(name)]
        elif name in ("serve", "refuse") and requests:
            datagrams = requests.pop(rng.randrange(len(requests)))
            replies = [*replies[-3:], pair.serve_requests(datagrams, has_quorum=name == "serve")]
        elif name in ("deliver", "duplicate") and replies:
            index = rng.randrange(len(replies))
            pair.deliver_replies(replies.pop(index) if name == "deliver" else replies[index])
        elif name == "reboot":
            pair.reboot_clients()
        elif not (name == "revoke" and is_revoked):
            commit_event(pair.world, name)
            is_revoked |= name == "revoke"
        yield pair.compare_permissions()


@pytest.mark.parametrize("seeds", [range(8), pytest.param(range(8, 100), marks=pytest.mark.fault)], ids=str)
def test_c_and_python_have_the_same_permission_after_every_event(start_machine, seeds):
    counts = Counter()
    for seed in seeds:
        counts.update(run_paired_trace(ClientPair(start_machine), random.Random(seed)))
    assert min(counts[True], counts[False]) > counts.total() / 5


@pytest.mark.parametrize("name", ["stop", "rollback", "revoke"])
def test_stop_is_acknowledged_only_after_the_caller_confirms_it(start_machine, name):
    world = ScriptedGateway(World(SMALL_SPEC)).world
    world.commit_round()
    machine = start_machine(world)
    machine.receive_datagram(1, serve_from_version_0(world, 0, machine.start_operation(0, "fetch")))
    commit_event(world, name)
    world.commit_round()
    machine.handle_event(3, "datagram", serve_from_version_0(world, 0, machine.start_operation(2, "fetch")))
    assert machine.events & EVENT_STOP
    request = open_request(machine.start_operation(4, "fetch"))
    assert (request.stop_token, request.highest_version_seen) == (b"", 1)
    machine.handle_event(5, "confirm")
    assert open_request(machine.handle_event(5, "timer")["acknowledgement"]).stop_token


@pytest.mark.parametrize("name", ["stop", "rollback", "revoke"])
@pytest.mark.parametrize("gateway_state", ["serving", "without quorum", "release 0.7.0"])
@pytest.mark.parametrize("survivor", range(3))
def test_poll_finds_the_only_replica_left_within_300_seconds(
    start_machine, monkeypatch, name, gateway_state, survivor
):
    world = ScriptedGateway(World(SMALL_SPEC)).world
    world.commit_round()
    machine = start_machine(world, replica_count=3)
    machine.receive_datagram(1, serve_from_version_0(world, 0, machine.start_operation(0, "fetch")))
    commit_event(world, name)
    if gateway_state == "release 0.7.0":
        refuse_sections(monkeypatch)
    while machine.lease_seconds:
        now = machine.timer_time
        assert 150 < now < 300
        datagram = machine.handle_event(now, "timer")["poll"]
        if machine.replica_indexes["poll"] == survivor:
            reply = serve_from_version_0(world, 0, datagram, gateway_state != "without quorum")
            machine.receive_datagram(now + 1, reply)


@pytest.mark.parametrize("seed", [0, *[pytest.param(seed, marks=pytest.mark.fault) for seed in range(1, 9)]])
def test_machine_follows_and_trains_through_loss_reordering_and_rollbacks(start_machine, seed):
    """A rollback here has 20 blocks, so its download takes several parts."""
    world, rng = ScriptedGateway(World(min_window_rounds=1)).world, random.Random(seed)
    machine = start_machine(world, fetch_interval_seconds=120)
    link = SimpleNamespace(loss=0.2, max_delay_seconds=[1, 10, 60][seed % 3], reported_version=0)

    def transmit_datagram(handle_datagram, *arguments):
        for _ in range((rng.random() >= link.loss) + (rng.random() < link.loss / 2)):
            delay_seconds = rng.uniform(0, link.max_delay_seconds)
            world.schedule_event(world.now + delay_seconds, handle_datagram, *arguments)

    def send_replies(datagrams):
        for datagram in datagrams:
            transmit_datagram(deliver_reply, datagram, world.archive.find_rollback_version())

    def deliver_reply(datagram, rollback_version):
        machine.handle_event(world.now, "datagram", datagram)
        reply = decode_reply(KEYS.open_reply(datagram))
        if machine.events and getattr(reply, "is_rolled_back", False):
            link.reported_version = max(link.reported_version, rollback_version)
        assert not machine.lease_seconds or machine.version >= link.reported_version
        assert not (machine.events and machine.lease_seconds) or getattr(reply, "may_act", True)
        machine.handle_event(world.now, "confirm")

    machine.handle_event(0, "probe")
    applied_count, is_submitting = 0, False
    while world.now < 2 * HOUR:
        if world.now == HOUR:
            link.loss, link.max_delay_seconds, applied_count = 0, 1, 0
            commit_event(world, "resume")
        elif world.now < HOUR and rng.random() < 1 / 300:
            world.change_blocks(20)
        elif world.now < HOUR and rng.random() < 1 / 300:
            commit_event(world, rng.choice(["stop", "resume"]))
        if world.now % 30 == 0 and not is_submitting:
            machine.handle_event(world.now, "gradient")
            is_submitting = machine.events == 0
        elif is_submitting and OutcomeCode(machine.outcome_code).is_terminal:
            applied_count, is_submitting = (
                applied_count + (machine.outcome_code == OutcomeCode.APPLIED),
                False,
            )
            machine.handle_event(world.now, "probe")
        if machine.timer_time <= world.now:
            for datagram in machine.handle_event(world.now, "timer").values():
                transmit_datagram(world.deliver_request, 0, datagram, "host", send_replies)
        world.run_for(1)
    assert machine.lease_seconds and machine.version >= world.version - 5
    assert applied_count >= 25


def serve_operation(machine, world, name):
    """Run an operation on a link without delay, until no request is due."""
    machine.handle_event(world.now, name)
    while machine.timer_time <= world.now:
        for datagram in machine.handle_event(world.now, "timer").values():
            world.deliver_request(0, datagram, "host", (replies := []).extend)
            for reply in replies:
                machine.receive_datagram(world.now, reply)


def test_submission_before_slot_time_counts_in_a_sampled_fleet(start_machine):
    world = World(SMALL_SPEC, log_format=2, min_active_agents=100_000)
    gateway, machine, margin_seconds = ScriptedGateway(world), start_machine(world), 35
    submission_count = 0
    while submission_count < 3:
        serve_operation(machine, world, "probe")
        if (slot_seconds := machine.slot_time - world.now) > 2 * margin_seconds:
            world.run_for(slot_seconds - margin_seconds)
        else:
            serve_operation(machine, world, "gradient")
            assert gateway.count_pending_submissions() == 1
            world.run_for(slot_seconds + 1)
            submission_count += 1
        assert world.now < 24 * HOUR
    tables = [decode_manifest_table(body.manifest) for body in world.archive.iterate_rounds(0)]
    assert sum((table["agent_index"] == 2).sum() for table in tables) == 3
    assert world.now > 3 * 8 * world.config.round_seconds


def test_device_gets_no_lease_in_the_stable_group_and_counts_as_unsupported(start_machine):
    world = create_world()
    gateway, machine = ScriptedGateway(world), start_machine(world)
    stable_version = promote_version(world, 5)
    serve_operation(machine, world, "fetch")
    assert not machine.lease_seconds and machine.version == world.version > stable_version
    assert {c.policy_group for c in gateway.contacts if c.has_report} == {PolicyGroup.UNSUPPORTED}
    promote_version(world, None, 1.0)
    world.run_for(1)
    serve_operation(machine, world, "fetch")
    assert machine.lease_seconds and machine.version == world.version
    promote_version(world, None, 0.0)
    serve_operation(machine, world, "poll")
    assert not machine.lease_seconds


def test_device_that_waits_for_an_outcome_learns_of_a_promotion_within_300_seconds(start_machine):
    world = World(SMALL_SPEC, log_format=2, round_seconds=10, min_window_rounds=8)
    world.run_for(100)
    ScriptedGateway(world)
    machine = start_machine(world)
    world.commit_round = lambda: None  # the submission stays undecided
    for name in ("fetch", "probe", "gradient"):
        serve_operation(machine, world, name)
    assert machine.lease_seconds
    promote_version(world, 5)
    for _ in range(300):
        world.run_for(1)
        serve_operation(machine, world, "wait")
    assert not machine.lease_seconds


def test_retry_of_an_expired_submission_gets_expired(start_machine, monkeypatch):
    """listed-3."""
    world = World(SMALL_SPEC, log_format=2, round_seconds=10, min_window_rounds=8)
    world.run_for(100)
    ScriptedGateway(world)
    machine = start_machine(world)
    for name in ("fetch", "probe", "gradient"):
        serve_operation(machine, world, name)
    world.run_for(100)
    world.commit_entry(create_rollback(world.archive, 0, "test"))
    monkeypatch.setattr(DecisionStore, "find_decision", lambda *_: EXPIRED_DECISION)
    for _ in range(60):
        world.run_for(1)
        serve_operation(machine, world, "wait")
    assert machine.outcome_code == OutcomeCode.EXPIRED
