"""Real agents against the real gateways, archive and round logic, in memory and in virtual time."""

import errno
import hashlib
import heapq
import itertools
import json
import random
from collections import Counter

import numpy as np

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.agent.listener import AgentListener
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator import intake
from fleetgrad.coordinator.entries import Device, Enrolment, Genesis, Rollback, Step
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.interface import StepResult
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.certificates import CERTIFICATE_TYPE
from fleetgrad.protocol.codec import DecodeError, decode_request
from fleetgrad.protocol.envelope import compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY

HOUR = 3600
SERVER_PRIVATE_KEY = bytes(range(32))
SPEC = PolicySpec(27, 1, "continuous", (448, 448), 0, block_count=512, lattice_step=2**-7, gradient_bits=4)
"""The default policy, so that messages have their real sizes."""
SMALL_SPEC = PolicySpec(3, 1, "continuous", (8,), 0, block_count=64, lattice_step=2**-7, gradient_bits=4)
REPLICA_COUNT = 3


def decode_without_sections(data):
    """Decode a request as a gateway of release 0.7.0 does."""
    if (request := decode_request(data)).has_sections:
        raise DecodeError("flags are invalid")
    return request


def refuse_sections(monkeypatch):
    """Make every gateway decode each request anew, as release 0.7.0 does."""
    monkeypatch.setattr(intake, "decode_request", decode_without_sections)
    monkeypatch.setattr(intake._BodyCache, "__getitem__", lambda _, data: intake._decode_body(data))


class PowerCut(BaseException):
    """Ends a controller's process at an arbitrary point."""


class MemoryStore:
    def __init__(self):
        self.texts = {}
        self.written_bytes = 0

    def write(self, name, document):
        self.texts[name] = json.dumps(document, allow_nan=False)
        self.written_bytes += len(self.texts[name])

    def read(self, name):
        return json.loads(self.texts[name]) if name in self.texts else None


class FailingStore(MemoryStore):
    """With `errno.EROFS`, deletions fail too."""

    error_number = 0

    def write(self, name, document):
        if self.error_number == errno.EROFS or (self.error_number and document):
            raise OSError(self.error_number, "cannot write")
        super().write(name, document)


class RandomWalkLearner:
    """Accepts every row and moves each coefficient by up to `max_delta`."""

    max_delta = 1

    def prepare_step(self, context):
        pass

    def compute_step(self, context, batch):
        rng = np.random.default_rng(context.parent_version)
        delta = rng.integers(-self.max_delta, self.max_delta + 1, batch.gradients.shape[1])
        return StepResult(np.ones(len(batch.gradients), bool), delta)


class World:
    """The coordinator. A background agent submits in every round, so each round commits a version."""

    def __init__(self, spec=SPEC, initial_update=b"", replica_count=REPLICA_COUNT, log_format=1, **settings):
        defaults = {"min_active_agents": 1, "min_accepted_count": 1, "max_adversary_fraction": 0}
        self.spec, self.config = spec, CoordinatorConfig(**defaults | settings)
        self.now = 0.0
        self.archive = Archive(IN_MEMORY)
        genesis = Genesis(b"{}", spec, self.config, initial_update=initial_update, log_format=log_format)
        self.archive.append_entries([create_entry(None, genesis, 0.0)])
        self.learner = RandomWalkLearner()
        self.gateways = [Gateway(self.archive, SERVER_PRIVATE_KEY) for _ in range(replica_count)]
        self.dead_replicas = set()
        self.refusal_reason = None
        """If set, every request is refused for this reason and no round closes."""
        self._events, self._event_numbers = [], itertools.count()
        self.commit_entry(Enrolment([Device("background", derive_public_key(bytes(32)))]))
        self._open_round()

    @property
    def version(self):
        return self.archive.state.version

    def schedule_event(self, time, handle, *arguments):
        heapq.heappush(self._events, (max(time, self.now), next(self._event_numbers), handle, arguments))

    def run_for(self, seconds):
        end_time = self.now + seconds
        while self._events[0][0] <= end_time:
            self.now, _, handle, arguments = heapq.heappop(self._events)
            handle(*arguments)
        self.now = end_time

    def run_until(self, condition, timeout_seconds, step_seconds=1):
        """Return the seconds until `condition` holds."""
        start_time = self.now
        while not condition():
            assert self.now - start_time < timeout_seconds, f"condition is false after {timeout_seconds} s"
            self.run_for(step_seconds)
        return self.now - start_time

    def commit_entry(self, body):
        self.archive.append_entries([create_entry(self.archive.state, body, self.now)])
        for gateway in self.gateways:
            gateway.follow_log(self.now)

    def commit_round(self):
        state = self.archive.state
        gradient = bytes(get_encoded_size(self.spec))
        candidates = [Candidate(1, state.round_index + 1, state.version, bytes(8), gradient)]
        for index, gateway in enumerate(self.gateways):
            if index not in self.dead_replicas:
                candidates += gateway.list_candidates(state.slot_span, state.active_block)
        self.commit_entry(compute_round(self.archive, self.learner, candidates).body)

    def change_blocks(self, block_count):
        """Commit one version that changes `block_count` blocks as much as an hour of training each would."""
        rng, version = np.random.default_rng(self.version), self.version + 1
        deltas = dict(enumerate(rng.normal(0, 9, (block_count, self.spec.block_size)).astype(np.int32)))
        digest = self.archive.get_coefficients(self.version).add_deltas(deltas).digest
        self.commit_entry(Rollback(0, Step(version, encode_update(deltas), digest, b""), "test"))

    def restart_gateway(self, index):
        close_time = self.gateways[index].round_close_time
        self.gateways[index] = Gateway(self.archive, SERVER_PRIVATE_KEY)
        self.gateways[index].round_close_time = close_time

    def deliver_request(self, replica_index, datagram, host, send):
        if replica_index in self.dead_replicas:
            return
        gateway = self.gateways[replica_index]
        gateway.receive_datagram(datagram, host, send, self.now)
        if self.refusal_reason:
            gateway.refuse_exchanges(gateway.take_unconfirmed(), self.refusal_reason)
        else:
            gateway.answer_exchanges(gateway.take_unconfirmed(), self.now)

    def _open_round(self):
        close_time = self.now + self.config.round_seconds
        for gateway in self.gateways:
            gateway.round_close_time = close_time
        self.schedule_event(close_time, self._close_round)

    def _close_round(self):
        if not self.refusal_reason and len(self.dead_replicas) <= len(self.gateways) // 2:
            self.commit_round()
        self._open_round()


class Controller(AgentListener):
    """One device: its process, its storage, its link, and a record of everything that crossed the link."""

    def __init__(
        self,
        world,
        name="device",
        delay_seconds=0.5,
        jitter=0.2,
        loss=0.0,
        seed=0,
        store=None,
        boot_seconds=0,
        **agent_options,
    ):
        private_key = hashlib.sha256(name.encode()).digest()
        replicas = (ReplicaAddress("", 0, 0),) * len(world.gateways)
        self.identity = Identity(
            name, private_key, derive_public_key(SERVER_PRIVATE_KEY), replicas, world.spec
        )
        world.commit_entry(Enrolment([Device(name, derive_public_key(private_key))]))
        self.world, self.store, self.agent_options = world, store or MemoryStore(), agent_options
        self.delay_seconds, self.jitter, self.loss = delay_seconds, jitter, loss
        self.boot_seconds = boot_seconds
        """How long the system has run when its first agent starts."""
        self.host, self.has_gradients = "address", True
        self.agent_index = world.archive.find_agent(compute_agent_id(name)).agent_index
        self.rng = random.Random(f"{name} {seed}")
        self.packets, self.requests, self.replies, self.outcomes, self.installations = [], [], [], [], []
        self.polls, self.poll_replies, self._sent_requests = [], [], []
        """`requests` and `replies` have the other messages."""
        self.transmitted = {}
        """The submissions that left the device, by (sequence, digest)."""
        self.agent = None
        self.start_agent()

    def start_agent(self):
        """Reboot the device. Its new clock has an arbitrary origin."""
        self._clock_offset, self.boot_store = self.rng.uniform(-1e6, 1e6), FailingStore()
        self._boot_time = self.get_clock_time() - self.boot_seconds
        self.restart_process()

    def restart_process(self):
        self._poll_time = None
        now, rng = self.get_clock_time(), random.Random(self.rng.random())
        stores = {"store": self.store, "boot_store": self.boot_store, "boot_time": self._boot_time}
        self.agent = Agent(self.identity, now, listener=self, rng=rng, **stores, **self.agent_options)
        self._schedule_poll()

    def stop_agent(self):
        self.agent = None

    def get_clock_time(self):
        return self.world.now + self._clock_offset

    def get_source_host(self):
        return self.host

    def draw_delays(self, datagram):
        """Return the delay of each copy of a packet. None exceeds 600 s."""
        if self.rng.random() < self.loss:
            return []
        return [min(self.delay_seconds * (1 + self.jitter * self.rng.uniform(-1, 1)), 600)]

    def reach_crash_point(self):
        """Called at every externally visible step. Subclasses raise `PowerCut`."""

    def record_request(self, name, request, now):
        (self.requests if request.fetch or request.submission else self.polls).append(
            (self.world.now, request)
        )
        self._sent_requests.append(request)

    def record_poll_reply(self, name, request, reply, now):
        self.poll_replies.append((self.world.now, reply))

    def record_reply(self, name, request, reply, now):
        (self.replies if request.fetch or request.submission else self.poll_replies).append(
            (self.world.now, reply)
        )

    def record_outcome(self, name, submission, outcome, now):
        self.reach_crash_point()
        self.outcomes.append(((submission.sequence, submission.compute_digest()), outcome))
        self.reach_crash_point()

    def record_policy(self, name, policy, now):
        assert policy.coefficients.digest == self.world.archive.get_coefficients(policy.version).digest
        self.installations.append(policy.version)

    def record_stable_policy(self, name, policy, now):
        assert policy.coefficients.digest == self.world.archive.get_coefficients(policy.version).digest

    def count_outcomes(self):
        return Counter(outcome.code for outcome in dict(self.outcomes).values())

    def count_applied(self):
        return self.count_outcomes()[OutcomeCode.APPLIED]

    def read_decisions(self):
        """Return ((sequence, digest), code, version) of this device's rows in the committed manifests."""
        decisions = []
        for body in self.world.archive.iterate_rounds(0):
            table = decode_manifest_table(body.manifest)
            for _, sequence, _, digest, code in table[table["agent_index"] == self.agent_index].tolist():
                decisions.append(((sequence, digest), code, body.step.version if body.step else 0))
        return decisions

    def sum_bytes(self, start_time=0):
        return sum(size for time, size in self.packets if time >= start_time)

    def compute_max_hourly_bytes(self):
        times, sizes = np.array(self.packets).T
        totals = np.concatenate([[0], np.cumsum(sizes)])
        return int((totals[np.searchsorted(times, times + HOUR, "right")] - totals[:-1]).max())

    def _run_step(self, step, *arguments):
        try:
            step(*arguments)
        except PowerCut:
            self.start_agent()
        self._schedule_poll()

    def _schedule_poll(self):
        # The added microsecond keeps rounding in the clock offset from polling just before the due time.
        poll_time = max(self.agent.next_poll_time - self._clock_offset + 1e-6, self.world.now)
        if self._poll_time is None or poll_time < self._poll_time:
            self._poll_time = poll_time
            self.world.schedule_event(poll_time, self._handle_timer, self.agent, poll_time)

    def _handle_timer(self, agent, poll_time):
        if agent is self.agent and poll_time == self._poll_time:
            self._poll_time = None
            self._run_step(self._poll)

    def _poll(self):
        self._sent_requests = []
        transmissions = self.agent.poll(self.get_clock_time())
        requests = self._sent_requests + [None] * sum(
            t.datagram.startswith(CERTIFICATE_TYPE) for t in transmissions
        )
        for (replica_index, datagram), request in zip(transmissions, requests, strict=True):
            self.reach_crash_point()
            if submission := request and request.submission:
                self.transmitted[submission.sequence, submission.compute_digest()] = submission
            self._count_packet(datagram)
            arguments = (replica_index, datagram, self.get_source_host(), self.send_replies)
            for delay in self.draw_delays(datagram):
                self.world.schedule_event(self.world.now + delay, self.forward_request, *arguments)
            self.reach_crash_point()
        if (request := self.agent.take_gradient_request()) and self.has_gradients:
            size = get_encoded_size(self.identity.spec)
            self.agent.submit(request, {index: self.rng.randbytes(size) for index in request.block_indexes})
            self.reach_crash_point()

    def forward_request(self, *arguments):
        self.world.deliver_request(*arguments)

    def send_replies(self, datagrams):
        for datagram in datagrams:
            for delay in self.draw_delays(datagram):
                self.world.schedule_event(self.world.now + delay, self.deliver_reply, self.agent, datagram)

    def deliver_reply(self, addressee, datagram):
        """A reply to an earlier process goes to a closed port: the carrier bills it, the meter misses it."""
        self._count_packet(datagram)
        if self.agent is not None and self.agent is addressee:
            self._run_step(self.agent.receive, datagram, self.get_clock_time())

    def _count_packet(self, datagram):
        self.packets.append((self.world.now, len(datagram) + UDP_IPV4_OVERHEAD.per_datagram))


class IntermittentController(Controller):
    """Is online for 2 hours on average, 15% of the time, and returns with a new address."""

    is_online = True

    def schedule_sessions(self, start_time, end_time):
        """Return the online seconds between the two times."""
        rng, time, online_seconds = random.Random(self.rng.random()), 0.0, 0.0
        while time < end_time:
            disconnect_time = time + rng.expovariate(1 / (2 * HOUR))
            online_seconds += max(min(disconnect_time, end_time) - max(time, start_time), 0)
            time = disconnect_time + rng.expovariate(1 / (2 * HOUR * 17 / 3))
            self.world.schedule_event(disconnect_time, setattr, self, "is_online", False)
            self.world.schedule_event(time, self.reconnect_link)
        return online_seconds

    def deliver_reply(self, addressee, datagram):
        if self.is_online:
            super().deliver_reply(addressee, datagram)

    def reconnect_link(self):
        self.is_online, self.host, self._poll_time = True, self.host + "+", None
        self._schedule_poll()

    def _handle_timer(self, agent, poll_time):
        if self.is_online:
            super()._handle_timer(agent, poll_time)
