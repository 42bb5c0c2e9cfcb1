"""The real agent with crashes, and a hostile client that holds a valid key."""

import json
import math
import random
from collections.abc import Sequence
from functools import partial

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.store import Document
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, compute_agent_id
from fleetgrad.protocol.messages import EMPTY_COOKIE, Fetch, Query, Reply, Request, Submission
from fleetgrad.simulation.faults.model.replicas import ModelReplica
from fleetgrad.simulation.faults.model.world import World
from fleetgrad.simulation.history.recorder import EventListener


class _MemoryStore:
    def __init__(self) -> None:
        self.documents: dict[str, Document] = {}

    def write(self, name: str, document: Document) -> None:
        self.documents[name] = document

    def read(self, name: str) -> Document | None:
        return json.loads(json.dumps(self.documents.get(name)))  # type: ignore[no-any-return]


class _Client:
    def __init__(
        self, world: World, replicas: Sequence[ModelReplica], identity: Identity, listener: EventListener
    ) -> None:
        self.identity = identity
        self._world = world
        self._replicas = replicas
        self._listener = listener

    def _send_request(self, replica_index: int, datagram: bytes) -> None:
        receive = partial(
            self._replicas[replica_index].receive_datagram, self.identity.name, self._send_replies
        )
        self._world.send_datagram(datagram, receive)

    def _send_replies(self, datagrams: list[bytes]) -> None:
        for datagram in datagrams:
            self._world.send_datagram(datagram, self._receive_reply)

    def _receive_reply(self, datagram: bytes) -> None:
        raise NotImplementedError

    def _draw_gradient(self) -> bytes:
        return self._world.rng.randbytes(get_encoded_size(self.identity.spec))


class HonestClient(_Client):
    def start_agent(self, has_disk: bool) -> None:
        """Start with no saved state. Without a disk, every restart does so."""
        self._store = _MemoryStore() if has_disk else None
        self.restart_agent()

    def restart_agent(self) -> None:
        world = self._world
        rng = random.Random(world.rng.random())
        self.agent = Agent(self.identity, world.now, store=self._store, listener=self._listener, rng=rng)
        self._timer_time = math.inf
        self._poll_agent()

    def _receive_reply(self, datagram: bytes) -> None:
        self.agent.receive(datagram, self._world.now)
        self._set_timer()

    def _set_timer(self) -> None:
        poll_time = max(self.agent.next_poll_time, self._world.now)
        if poll_time < self._timer_time:
            self._timer_time = poll_time
            self._world.call_after(poll_time - self._world.now + 1e-6, partial(self._fire_timer, poll_time))

    def _fire_timer(self, poll_time: float) -> None:
        if poll_time == self._timer_time:
            self._timer_time = math.inf
            self._poll_agent()

    def _poll_agent(self) -> None:
        for replica_index, datagram in self.agent.poll(self._world.now):
            self._send_request(replica_index, datagram)
        if request := self.agent.take_gradient_request():
            self.agent.submit(request, {index: self._draw_gradient() for index in request.block_indexes})
        self._set_timer()


class HostileClient(_Client):
    """Equivocates, reuses sequence numbers, lies about versions and sends malformed gradients."""

    def __init__(
        self, world: World, replicas: Sequence[ModelReplica], identity: Identity, listener: EventListener
    ) -> None:
        super().__init__(world, replicas, identity, listener)
        self._keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
        self._requests: list[Request] = []
        self._submissions: list[Submission] = []
        self._cookie = EMPTY_COOKIE
        self._version = 0

    def send_request(self) -> None:
        rng = self._world.rng
        request = Request(self.identity.spec.fingerprint, len(self._requests) + 1, self._cookie)
        request.highest_version_seen = rng.choice((0, 0, self._version, self._version + 1))
        if rng.random() < 0.7:
            request.submission = self._choose_submission()
        if rng.random() < 0.5:
            request.fetch = Fetch(
                self._draw_version(), rng.choice((0, self._draw_version())), rng.randrange(2)
            )
        else:
            request.waits_for_outcome = request.submission is not None and rng.random() < 0.5
        queried = rng.sample(self._submissions, min(len(self._submissions), rng.randrange(4)))
        request.queries = tuple(Query(s.sequence, s.compute_digest()) for s in queried)
        self._requests.append(request)
        self._listener.record_request(self.identity.name, request, self._world.now)
        nonce = request.counter.to_bytes(NONCE_SIZE, "little")
        datagram = self._keys.seal_request(
            compute_agent_id(self.identity.name), nonce, encode_request(request)
        )
        for replica_index in rng.sample(range(len(self._replicas)), rng.choice((1, 1, 2))):
            self._send_request(replica_index, datagram)

    def _draw_version(self) -> int:
        return max(self._version - self._world.rng.choice((-1, 0, 0, 0, 1, 2, 3, 5)), 0)

    def _choose_submission(self) -> Submission:
        rng = self._world.rng
        if self._submissions and rng.random() < 0.3:
            return rng.choice(self._submissions)
        sequence = rng.randint(max(len(self._submissions) - 2, 0), len(self._submissions))
        gradient = self._draw_gradient()[: -1 if rng.random() < 0.1 else None]
        block_indexes = rng.choice(((0, 1), (0, 1), (0,), (1,)))
        self._submissions.append(
            Submission(sequence, self._draw_version(), dict.fromkeys(block_indexes, gradient))
        )
        return self._submissions[-1]

    def _receive_reply(self, datagram: bytes) -> None:
        request = self._requests[int.from_bytes(datagram[1 : 1 + NONCE_SIZE], "little") - 1]
        reply = decode_reply(self._keys.open_reply(datagram))
        self._listener.record_reply(self.identity.name, request, reply, self._world.now)
        self._cookie = reply.cookie
        if isinstance(reply, Reply) and reply.part is not None:
            self._version = max(self._version, reply.part.target_version)
