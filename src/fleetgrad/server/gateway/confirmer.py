"""Confirming the head with one Raft proposal for all workers of a replica.

The first worker proposes for the others. A worker that gets no result in time proposes for itself, so it
depends on no other worker. `coordinator.confirmations` decides which calls a result covers.
"""

import asyncio
import contextlib
import os
import socket
import time
from collections import deque
from collections.abc import Iterator
from typing import NoReturn

import msgspec

from fleetgrad.coordinator.confirmations import Ticket, TicketCollector, TicketIssuer
from fleetgrad.server.pacing import MAX_REQUEST_DELAY_SECONDS, extend_if_starved
from fleetgrad.server.worker_channels import Channels
from fleetgrad.storage.commit_log import CommitLog, EtcdError

_PROPOSER_INDEX = 0
_OWN_INDEX = -1
"""Stands for this worker among the indexes of the channels."""
_COLLECTION_SECONDS = 0.004
"""After the first ticket, the proposer waits up to this long for those of the other workers."""
_DELEGATION_MARGIN_SECONDS = 0.1
"""A worker waits for the proposer for this long and two round trips."""
_ROUND_TRIP_SAMPLE_COUNT = 32
_ISSUER_ID_SIZE = 16
_MAX_MESSAGE_BYTES = 128

_ticket_decoder = msgspec.msgpack.Decoder(Ticket)
_result_decoder = msgspec.msgpack.Decoder(tuple[Ticket, int])


def _send_message(channel: socket.socket, message: Ticket | tuple[Ticket, int]) -> None:
    with contextlib.suppress(OSError):  # the receiver is paused, and the ticket's issuer will propose
        channel.send(msgspec.msgpack.encode(message), socket.MSG_DONTWAIT)


def _receive_messages(channel: socket.socket) -> Iterator[bytes]:
    with contextlib.suppress(BlockingIOError):
        while True:
            yield channel.recv(_MAX_MESSAGE_BYTES, socket.MSG_DONTWAIT)


class HeadConfirmer:
    def __init__(self, log: CommitLog, channels: Channels, timeout_seconds: float) -> None:
        self._log = log
        self._channels = channels
        self._timeout_seconds = timeout_seconds
        self._issuer = TicketIssuer[asyncio.Future[int | None]](os.urandom(_ISSUER_ID_SIZE))
        self._collector = TicketCollector()
        self._proposer_channel = channels.get(_PROPOSER_INDEX)
        self._client_count = 1 if self._proposer_channel else 1 + len(channels)
        """Of the workers for which this one proposes."""
        self._is_proposer_late = False
        """While it is True, this worker has proposed for all of its tickets."""
        self._collection_timer: asyncio.TimerHandle | None = None
        self._proposals = asyncio.Queue[dict[int, Ticket]]()
        self._durations = deque([0.0], _ROUND_TRIP_SAMPLE_COUNT)

    @property
    def round_trip_seconds(self) -> float:
        """The shortest recent confirmation: distance raises it, but a stall or a queue hardly does."""
        return min(self._durations)

    async def confirm_head(self) -> int | None:
        """Return an index that covers every entry committed before this call, or None without a majority."""
        start_time, result = time.monotonic(), asyncio.get_running_loop().create_future()
        ticket = self._issuer.issue_ticket(result)
        if self._proposer_channel:
            _send_message(self._proposer_channel, ticket)  # any result shows that a late proposer is back
        if self._proposer_channel is None or self._is_proposer_late:
            self._collect_ticket(_OWN_INDEX, ticket)
        else:
            seconds = _DELEGATION_MARGIN_SECONDS + 2 * self.round_trip_seconds
            seconds = extend_if_starved(seconds, MAX_REQUEST_DELAY_SECONDS)
            timer = asyncio.get_running_loop().call_later(seconds, self._replace_proposer)
            result.add_done_callback(lambda _: timer.cancel())
        head_index: int | None = await result
        if head_index is not None:
            self._durations.append(time.monotonic() - start_time)
        return head_index

    def _replace_proposer(self) -> None:
        if not self._is_proposer_late:
            self._is_proposer_late = True
            self._collect_ticket(_OWN_INDEX, self._issuer.last_ticket)

    def _collect_ticket(self, worker_index: int, ticket: Ticket) -> None:
        self._collector.add_ticket(worker_index, ticket)
        if len(self._collector) == self._client_count:
            self._end_collection()
        elif self._collection_timer is None:
            loop = asyncio.get_running_loop()
            self._collection_timer = loop.call_later(_COLLECTION_SECONDS, self._end_collection)

    def _end_collection(self) -> None:
        if self._collection_timer:
            self._collection_timer.cancel()
        self._collection_timer = None
        self._proposals.put_nowait(self._collector.take_tickets())

    def _set_results(self, ticket: Ticket, head_index: int | None) -> None:
        for result in self._issuer.take_covered(ticket):
            if not result.cancelled():
                result.set_result(head_index)

    def _read_channel(self, worker_index: int) -> None:
        messages = list(_receive_messages(self._channels[worker_index]))
        if messages and worker_index != _PROPOSER_INDEX:  # the last ticket covers the backlog of a pause
            self._collect_ticket(worker_index, _ticket_decoder.decode(messages[-1]))
            return
        for message in messages:
            self._is_proposer_late = False
            self._set_results(*_result_decoder.decode(message))

    async def _propose_confirmation(self, tickets: dict[int, Ticket]) -> None:
        try:
            head_index = await self._log.confirm_head(self._timeout_seconds)
        except EtcdError:
            head_index = None
        for worker_index, ticket in tickets.items():
            if worker_index == _OWN_INDEX:
                self._set_results(ticket, head_index)
            elif head_index is not None:
                _send_message(self._channels[worker_index], (ticket, head_index))

    async def serve_confirmations(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        with contextlib.ExitStack() as cleanup:
            for worker_index, channel in self._channels.items():
                loop.add_reader(channel.fileno(), self._read_channel, worker_index)
                cleanup.callback(loop.remove_reader, channel.fileno())
            async with asyncio.TaskGroup() as tasks:
                while True:
                    tasks.create_task(self._propose_confirmation(await self._proposals.get()))
