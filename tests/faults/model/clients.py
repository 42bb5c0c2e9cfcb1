"""The real agent and the hostile client, attached to the modelled network."""

import errno
import json
import math
import random
from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import partial

from benchmarks.testbed.hostile_client import HostileClient
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.store import Document
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.simulation.history.recorder import EventListener
from tests.faults.model.replicas import ModelReplica
from tests.faults.model.world import World


class _MemoryStore:
    def __init__(self) -> None:
        self.documents: dict[str, Document] = {}
        self.is_full = False

    def write(self, name: str, document: Document) -> None:
        if document and self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.documents[name] = document

    def read(self, name: str) -> Document | None:
        return json.loads(json.dumps(self.documents.get(name)))  # type: ignore[no-any-return]


class _Client(ABC):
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

    @abstractmethod
    def _receive_reply(self, datagram: bytes) -> None: ...


class HonestClient(_Client):
    def start_agent(self, has_disk: bool, has_icmp_errors: bool) -> None:
        """Start with no saved state. Without a disk, every restart does so."""
        self.store, self._has_disk = _MemoryStore(), has_disk
        self._boot_store = _MemoryStore()
        self.clock_error_seconds = 0.0
        self._has_icmp_errors = has_icmp_errors
        self.restart_agent()

    def restart_agent(self) -> None:
        world = self._world
        rng = random.Random(world.rng.random())
        self.agent = Agent(
            self.identity,
            world.now,
            store=self.store if self._has_disk else None,
            boot_store=self._boot_store,
            listener=self._listener,
            rng=rng,
            lease_seconds=world.lease_seconds,
            get_unix_time=lambda: world.now + self.clock_error_seconds,
        )
        self._timer_time = math.inf
        self._poll_agent()

    def _send_request(self, replica_index: int, datagram: bytes) -> None:
        super()._send_request(replica_index, datagram)
        world, replica = self._world, self._replicas[replica_index]
        # An error from a running replica is false: the request may still be served.
        if self._has_icmp_errors and (not replica.is_running or world.draw_event(world.rates.loss)):
            world.send_datagram(datagram, self._receive_icmp_error)

    def _receive_icmp_error(self, request_datagram: bytes) -> None:
        self.agent.handle_undelivered(request_datagram, self._world.now)
        self._set_timer()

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
            gradient = self._world.rng.randbytes(get_encoded_size(self.identity.spec))
            self.agent.submit(request, dict.fromkeys(request.block_indexes, gradient))
        self._set_timer()


class HostileSender(_Client):
    def __init__(
        self, world: World, replicas: Sequence[ModelReplica], identity: Identity, listener: EventListener
    ) -> None:
        super().__init__(world, replicas, identity, listener)
        self._client = HostileClient(identity, listener, world.rng)

    def send_request(self) -> None:
        rng, datagram = self._world.rng, self._client.create_hostile_request()
        for replica_index in rng.sample(range(len(self._replicas)), rng.choice((1, 1, 2))):
            self._send_request(replica_index, datagram)

    def _receive_reply(self, datagram: bytes) -> None:
        self._client.receive_reply(datagram)
