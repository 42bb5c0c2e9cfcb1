"""One process that submits at a set rate over UDP, and records each acknowledgement."""

import asyncio
import os
import random
import time
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.config.scenario import Scenario
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, compute_agent_id
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    OutcomeCode,
    Query,
    Reply,
    Request,
    Submission,
    get_active_block,
)
from fleetgrad.simulation.shard import Provisioning, format_member_name
from fleetgrad.simulation.sockets import open_shared_transport

_TICK_SECONDS = 0.005
_QUERIES_PER_TICK, _QUERY_INTERVAL_SECONDS, _QUERY_TIMEOUT_SECONDS = 10, 1.0, 60.0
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
    is_colluding: bool
    counter: int = 0
    sequence: int = 0
    submission: Submission | None = None
    cookie: bytes = EMPTY_COOKIE
    is_waiting: bool = False
    """False while it is among the idle clients."""


class LoadGenerator:
    """Each agent has one submission in flight."""

    def __init__(self, scenario: Scenario, provisioning: Provisioning, member_indexes: range) -> None:
        self._config, self._replicas = scenario.coordinator, provisioning.replicas
        trainer = PrecomputedTrainer(scenario)
        self._spec, rng = trainer.basis.spec, np.random.default_rng(member_indexes.start)
        self._payloads = trainer.create_payloads(rng)
        clients = [
            _Client(
                index,
                name := format_member_name(index),
                compute_agent_id(name),
                SessionKeys.derive_for_agent(
                    provisioning.derive_private_key(index), provisioning.server_public_key
                ),
                index < scenario.fleet.adversary_count,
            )
            for index in member_indexes
        ]
        self._random = random.Random(member_indexes.start)
        self._random.shuffle(clients)
        self._clients, self._idle_clients, self._is_querying = clients, deque(clients), False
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
                    if client.counter == counter and client.is_waiting:
                        client.is_waiting = False
                        self._idle_clients.appendleft(client)
                for _ in range(min(due_count - offered_count, len(self._idle_clients))):
                    self._send_submission(self._idle_clients.popleft())
                offered_count = due_count
                await asyncio.sleep(_TICK_SECONDS)
            await self._query_outcomes()

    async def _query_outcomes(self) -> None:
        """Ask for the acknowledgements that were lost or are queued, so that each decided row counts."""
        deadline = time.monotonic() + _QUERY_TIMEOUT_SECONDS
        self._is_querying = True
        while (clients := [c for c in self._clients if c.submission]) and time.monotonic() < deadline:
            for index, client in enumerate(clients):
                if (submission := client.submission) and time.monotonic() < deadline:
                    self._send_request(
                        client, queries=(Query(submission.sequence, submission.compute_digest()),)
                    )
                if index % _QUERIES_PER_TICK == 0:
                    await asyncio.sleep(_TICK_SECONDS)
            await asyncio.sleep(_QUERY_INTERVAL_SECONDS)

    def _send_request(self, client: _Client, **fields: Any) -> None:
        client.counter += 1
        plaintext = encode_request(Request(self._spec.fingerprint, client.counter, client.cookie, **fields))
        datagram = client.keys.seal_request(client.agent_id, os.urandom(NONCE_SIZE), plaintext)
        transmission = Transmission(client.member_index % len(self._replicas), datagram)
        self._transport.send(client.name, transmission, partial(self._receive, client))

    def _send_submission(self, client: _Client) -> None:
        if client.submission is None:
            client.sequence += 1
            block_index = get_active_block(
                self._version, self._config.rotation_versions, self._spec.block_count
            )
            payloads = self._payloads.get_choices(client.is_colluding, self._version)
            gradients = {block_index: self._random.choice(payloads)}
            client.submission = Submission(client.sequence, self._version, gradients)
        for _ in range(1 if client.member_index % _BUSY_AGENT_PERIOD else _BUSY_AGENT_COPY_COUNT):
            self._send_request(client, submission=client.submission, waits_for_outcome=True)
        client.is_waiting = True
        self._timeouts.append((time.monotonic() + self._timeout_seconds, client, client.counter))

    def _receive(self, client: _Client, datagram: bytes | Undelivered) -> None:
        if isinstance(datagram, Undelivered):
            return
        reply = decode_reply(client.keys.open_reply(datagram))
        client.cookie = reply.cookie
        if client.submission is None:
            return
        if not isinstance(reply, Reply):
            if client.is_waiting:  # a refused submission is sent again at its turn, not after its timeout
                client.is_waiting = False
                self._idle_clients.append(client)
            return
        outcome = reply.outcomes[0]
        if outcome.code.is_terminal and outcome.sequence == client.sequence:
            self._version = max(self._version, outcome.value)
            self._acknowledgements.append(
                Acknowledgement(
                    client.member_index, outcome.sequence, outcome.code, outcome.value, time.time()
                )
            )
            if client.is_waiting:
                self._idle_clients.append(client)
            client.submission, client.is_waiting = None, False
        elif self._is_querying:
            client.submission = None  # no round has decided it
