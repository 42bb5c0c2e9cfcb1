"""An in-memory coordinator and hand-driven clients."""

import hashlib
import os
import struct
from collections import deque

import numpy as np
from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    RESTORE_REASON,
    Device,
    Enrolment,
    Genesis,
    Rollback,
    Step,
    create_commit_id,
    decode_entry,
    encode_entry,
)
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.interface import StepResult
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import EMPTY_COOKIE, Query, Request, Submission, UpdatePart
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY

SERVER_PRIVATE_KEY = bytes(range(32))
SLOTS = SlotAssigner(SERVER_PRIVATE_KEY)
SPEC = PolicySpec(3, 1, "continuous", (200,), seed=0, block_count=4, lattice_step=0.01, gradient_bits=4)
OUTLIER_VALUE = 1000.0


def select_agents_with_slot(agent_indexes, span):
    agent_indexes = np.fromiter(agent_indexes, np.int64)
    return agent_indexes[SLOTS.has_slots(agent_indexes, span)].tolist()


def collect_contacts(gateway, contacts):
    gateway.record_contacts = lambda rows: contacts.extend(rows.view(np.recarray))


def list_parts(source, fetch):
    """Return the parts that a validated address gets for `fetch`."""
    run = source.find_parts(fetch, fetch.part_count)
    *fields, first_index = struct.unpack("<QQ16sHH", run.prefix)
    data = run.data[run.start : run.end]
    chunks = [data[i : i + run.part_size] for i in range(0, len(data), run.part_size)] if data else [b""]
    return [UpdatePart(*fields, index, chunk) for index, chunk in enumerate(chunks, first_index)]


class ThresholdLearner:
    """Refuses large rows and moves the block by a seeded random amount."""

    pause_reason = ""

    def prepare_step(self, context):
        pass

    def compute_step(self, context, batch):
        self.last_batch = batch
        delta = np.random.default_rng(context.parent_version).integers(-500, 500, batch.gradients.shape[1])
        accepted = np.abs(batch.gradients).max(axis=1) < OUTLIER_VALUE / 2
        return StepResult(accepted, delta, b"state", self.pause_reason)


class Coordinator:
    def __init__(self, agent_count=5, path=IN_MEMORY, log_format=1, **settings):
        defaults = {
            "min_window_rounds": 1,
            "max_window_rounds": 1,
            "min_active_agents": 1,
            "min_accepted_count": 1,
            "max_version_lag": 3,
            "rotation_versions": 10,
        }
        self.archive = Archive(path)
        genesis = Genesis(b"{}", SPEC, CoordinatorConfig(**defaults | settings), log_format=log_format)
        self.archive.append_entries([create_entry(None, genesis, 0.0)])
        self.now = 0.0
        self.learner = ThresholdLearner()
        self.gateways = [Gateway(self.archive, SERVER_PRIVATE_KEY) for _ in range(2)]
        self.contacts = deque(maxlen=1000)
        for gateway in self.gateways:
            collect_contacts(gateway, self.contacts)
        self.clients = [Client(self, f"device-{index}") for index in range(agent_count)]
        self.commit(Enrolment([client.device for client in self.clients]))

    @property
    def state(self):
        return self.archive.state

    def commit(self, body, command_id=b""):
        data = create_entry(self.state, body, self.now)
        if command_id:
            data = encode_entry(replace(decode_entry(data), commit_id=create_commit_id(command_id)))
        self.archive.append_entries([data])
        for gateway in self.gateways:
            gateway.follow_log(self.now)
        return body

    def list_candidates(self):
        span, block_index = self.state.slot_span, self.state.active_block
        return [candidate for g in self.gateways for candidate in g.list_candidates(span, block_index)]

    def close_round(self, candidates=None):
        self.now += self.state.config.round_seconds
        candidates = self.list_candidates() if candidates is None else candidates
        return self.commit(compute_round(self.archive, self.learner, candidates, slots=SLOTS).body)

    def commit_versions(self, count):
        for _ in range(count):
            self.clients[-1].submit(self.clients[-1].create_submission())
            assert self.close_round().step is not None

    def exchange(self, datagram, gateway_index=0, host="host", has_connection=False):
        """Return a list that receives the reply datagrams, now or when a waiting request is answered."""
        replies, gateway = [], self.gateways[gateway_index]
        gateway.receive_datagram(datagram, host, replies.extend, self.now, has_connection)
        gateway.answer_exchanges(gateway.take_unconfirmed(), self.now)
        return replies


class Client:
    def __init__(self, coordinator, name, key_seed=""):
        private_key = hashlib.sha256((name + key_seed).encode()).digest()
        self.coordinator = coordinator
        self.device = Device(name, derive_public_key(private_key))
        self.keys = SessionKeys.derive_for_agent(private_key, derive_public_key(SERVER_PRIVATE_KEY))
        self.counter = self.sequence = 0

    @property
    def agent_index(self):
        return self.coordinator.archive.find_agent(compute_agent_id(self.device.name)).agent_index

    def create_submission(self, value=1.0, base_version=None, sequence=None):
        state = self.coordinator.state
        self.sequence += 1
        gradient = encode_gradient(SPEC, np.full(SPEC.block_size, value), np.random.default_rng(0))
        blocks = {state.active_block, (state.active_block + 1) % SPEC.block_count}
        base_version = state.version if base_version is None else base_version
        return Submission(sequence or self.sequence, base_version, dict.fromkeys(blocks, gradient))

    def encode(self, fingerprint=SPEC.fingerprint, cookie=EMPTY_COOKIE, **fields):
        self.counter += 1
        return encode_request(Request(fingerprint, self.counter, cookie, **fields))

    def seal(self, plaintext):
        return self.keys.seal_request(compute_agent_id(self.device.name), os.urandom(12), plaintext)

    def open(self, datagrams):
        return [decode_reply(self.keys.open_reply(datagram)) for datagram in datagrams]

    def request(self, gateway_index=0, **fields):
        datagram = self.seal(self.encode(**fields))
        return self.open(self.coordinator.exchange(datagram, gateway_index, has_connection=True))

    def submit(self, submission, gateway_index=0):
        return self.request(gateway_index, submission=submission)[0].outcomes[0]

    def query(self, submission, gateway_index=0):
        queries = (Query(submission.sequence, submission.compute_digest()),)
        return self.request(gateway_index, queries=queries)[0].outcomes[0]


def create_restore(archive, version):
    """Return the body of a restore that skips to `version`, in log format 1."""
    return Rollback(archive.state.version, Step(version, b"", archive.state.policy_digest), RESTORE_REASON)
