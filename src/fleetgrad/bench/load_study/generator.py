"""One process that submits at a set rate over UDP, and records each acknowledgement."""

import asyncio
import os
import random
import time
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.config.scenario import Scenario
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, compute_agent_id
from fleetgrad.protocol.messages import OutcomeCode, Refusal, Request, Submission, get_active_block
from fleetgrad.simulation.shard import Provisioning, format_member_name
from fleetgrad.simulation.sockets import open_shared_transport

_PAYLOAD_COUNT = 4096
_COLLUSION_SHIFT = 1.5
_TICK_SECONDS = 0.005
_BURST_FRACTION = 0.5
"""All of a round's requests are sent in this share of it."""
_BUSY_AGENT_PERIOD = 100
_BUSY_AGENT_COPY_COUNT = 6
"""One agent in a hundred sends each request this many times."""


class Acknowledgement(NamedTuple):
    member_index: int
    sequence: int
    code: OutcomeCode
    version: int
    unix_time: float


@dataclass(slots=True)
class _Client:
    member_index: int
    name: str
    agent_id: int
    keys: SessionKeys
    payloads_by_version_parity: list[list[bytes]]
    counter: int = 0
    sequence: int = 0
    submission: Submission | None = None


class LoadGenerator:
    """Each agent has one submission in flight.

    Honest payloads come in opposite pairs. Colluders send a shift of 1.5 deviations whose sign alternates
    with the version. Neither accumulates into a drift that would trigger the automatic rollback.
    """

    def __init__(self, scenario: Scenario, provisioning: Provisioning, member_indexes: range) -> None:
        self._config, self._replicas = scenario.coordinator, provisioning.replicas
        trainer = PrecomputedTrainer(scenario)
        self._spec, rng = trainer.basis.spec, np.random.default_rng(member_indexes.start)
        gradients = trainer.draw_gradients(_PAYLOAD_COUNT // 2, rng)
        shift = _COLLUSION_SHIFT * gradients.std(axis=0)
        honest_payloads = [encode_gradient(self._spec, row, rng) for row in [*gradients, *-gradients]]
        colluding_payloads = [
            [encode_gradient(self._spec, row, rng) for _ in range(64)] for row in (-shift, shift)
        ]
        clients = [
            _Client(
                index,
                name := format_member_name(index),
                compute_agent_id(name),
                SessionKeys.derive_for_agent(
                    provisioning.derive_private_key(index), provisioning.server_public_key
                ),
                colluding_payloads if index < scenario.fleet.adversary_count else [honest_payloads] * 2,
            )
            for index in member_indexes
        ]
        self._random = random.Random(member_indexes.start)
        self._random.shuffle(clients)
        self._idle_clients = deque(clients)
        self._timeouts: deque[tuple[float, _Client, int]] = deque()
        self._version = 0
        self._timeout_seconds = (2 * self._config.max_window_rounds + 1) * self._config.round_seconds
        self._acknowledgements: list[Acknowledgement] = []

    def run(self, start_time: float, seconds: float, rate: float) -> list[Acknowledgement]:
        """Offer `rate` submissions per second. `start_time`, on the monotonic clock, begins a burst."""
        uvloop.run(self._run(start_time, seconds, rate))
        return self._acknowledgements

    async def _run(self, start_time: float, seconds: float, rate: float) -> None:
        round_seconds, offered_count = self._config.round_seconds, 0
        async with open_shared_transport("udp", self._replicas, time_scale=50) as self._transport:
            while (elapsed_seconds := time.monotonic() - start_time) < seconds:
                round_count, phase = divmod(max(elapsed_seconds, 0) / round_seconds, 1)
                due_count = int(rate * round_seconds * (round_count + min(phase / _BURST_FRACTION, 1)))
                while self._timeouts and self._timeouts[0][0] < time.monotonic():
                    _, client, counter = self._timeouts.popleft()
                    if client.counter == counter and client.submission is not None:
                        self._idle_clients.appendleft(client)
                for _ in range(min(due_count - offered_count, len(self._idle_clients))):
                    self._send_submission(self._idle_clients.popleft())
                offered_count = due_count
                await asyncio.sleep(_TICK_SECONDS)

    def _send_submission(self, client: _Client) -> None:
        if client.submission is None:
            client.sequence += 1
            block_index = get_active_block(
                self._version, self._config.rotation_versions, self._spec.block_count
            )
            payloads = client.payloads_by_version_parity[self._version % 2]
            gradients = {block_index: self._random.choice(payloads)}
            client.submission = Submission(client.sequence, self._version, gradients)
        replica_index = client.member_index % len(self._replicas)
        for _ in range(1 if client.member_index % _BUSY_AGENT_PERIOD else _BUSY_AGENT_COPY_COUNT):
            client.counter += 1
            request = Request(
                self._spec.fingerprint, client.counter, submission=client.submission, waits_for_outcome=True
            )
            datagram = client.keys.seal_request(
                client.agent_id, os.urandom(NONCE_SIZE), encode_request(request)
            )
            self._transport.send(
                client.name, Transmission(replica_index, datagram), partial(self._receive, client)
            )
        self._timeouts.append((time.monotonic() + self._timeout_seconds, client, client.counter))

    def _receive(self, client: _Client, datagram: bytes | Undelivered) -> None:
        if isinstance(datagram, Undelivered):
            return
        reply = decode_reply(client.keys.open_reply(datagram))
        if isinstance(reply, Refusal) or client.submission is None:
            return
        outcome = reply.outcomes[0]
        if outcome.code.is_terminal and outcome.sequence == client.sequence:
            self._version = max(self._version, outcome.value)
            self._acknowledgements.append(
                Acknowledgement(
                    client.member_index, outcome.sequence, outcome.code, outcome.value, time.time()
                )
            )
            client.submission = None
            self._idle_clients.append(client)
