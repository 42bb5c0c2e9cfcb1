"""Replicas made of the real gateway, commit state machine and archive, around a modelled commit log."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import numpy as np

from fleetgrad.coordinator import commit
from fleetgrad.coordinator.batches import Exchanges, Send
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.confirmations import Ticket, TicketCollector, TicketIssuer
from fleetgrad.coordinator.entries import EntryBody, Round
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import State, create_entry
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.faults.model.world import ROUND_SECONDS, World

SERVER_PRIVATE_KEY = bytes(range(32))
_SLOTS = SlotAssigner(SERVER_PRIVATE_KEY)
_TIMEOUT_SECONDS = 5.0
_DELEGATION_TIMEOUT_SECONDS = 0.7
_ROLLBACKS_PER_FILTERED_ROW = 0.3


class RandomLearner:
    """Rival learners get different steps from one parent, so a rewritten version has another digest."""

    def __init__(self, world: World) -> None:
        self._world = world

    def prepare_step(self, context: StepContext) -> None:
        pass

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        world, (row_count, block_size) = self._world, batch.gradients.shape
        accepted = np.array([not world.draw_event(world.rates.filtering) for _ in range(row_count)])
        delta = np.frombuffer(world.rng.randbytes(block_size), np.int8).astype(np.int32)
        if world.draw_event(_ROLLBACKS_PER_FILTERED_ROW * world.rates.filtering):
            version = world.rng.randint(0, context.parent_version + 1)  # the last one is invalid
            return StepResult(accepted, delta, b"state", "return_fell", rollback_version=version)
        return StepResult(accepted, delta)


class _ArchiveReader:
    """Like a read-only archive in another process: `state` lags until refreshed, but lookups do not."""

    def __init__(self, archive: Archive) -> None:
        self.state = archive.state
        self._archive = archive

    def __getattr__(self, name: str) -> Any:
        return getattr(self._archive, name)


class ModelReplica:
    def __init__(self, world: World, log: list[bytes]) -> None:
        self.is_running = True
        self.has_quorum = True
        self.is_archive_stalled = False
        self._world = world
        self._log = log
        self._learner = RandomLearner(world)
        self.replace_disk(len(log))

    def replace_disk(self, entry_count: int) -> None:
        """Restart with an archive that has only the first `entry_count` entries."""
        self.archive = Archive(IN_MEMORY)
        self.archive.append_entries(self._log[:entry_count])
        self.restart_gateway()

    def restart_gateway(self) -> None:
        """Lose the pending submissions, the replay windows and the requests in progress."""
        self._reader = _ArchiveReader(self.archive)
        self._gateway = Gateway(cast(CommittedState, self._reader), SERVER_PRIVATE_KEY)

    def update_archive(self, head_index: int) -> None:
        if self.is_running and not self.is_archive_stalled:
            self.archive.append_entries(self._log[self.archive.head_index : head_index])

    def receive_datagram(self, host: str, send: Send, datagram: bytes) -> None:
        if not self.is_running:
            return
        self._gateway.receive_datagram(datagram, host, send, self._world.now)
        if batch := self._gateway.take_unconfirmed():
            self._request_confirmation(batch)

    def _request_confirmation(self, batch: Exchanges) -> None:
        self._world.call_soon(partial(self._confirm_head, self._gateway, batch))

    def _confirm_head(self, gateway: Gateway, batch: Exchanges) -> None:
        if self.has_quorum:
            self._world.call_soon(partial(self._answer_batch, gateway, batch, len(self._log)))
        elif gateway is self._gateway:
            gateway.refuse_exchanges(batch + gateway.take_waiting(), RefusalReason.NO_QUORUM)

    def _answer_batch(self, gateway: Gateway, batch: Exchanges, head_index: int) -> None:
        if gateway is not self._gateway:
            return
        self.update_archive(head_index)
        if self._reader.state.head_index < head_index:
            self._reader.state = self.archive.state
        gateway.round_close_time = math.ceil(self._world.now / ROUND_SECONDS) * ROUND_SECONDS
        gateway.follow_log(self._world.now)
        if self._reader.state.head_index < head_index:
            gateway.refuse_exchanges(batch, RefusalReason.CATCHING_UP)
        else:
            gateway.answer_exchanges(batch, self._world.now)

    def start_round_close(self, replicas: "list[ModelReplica]") -> None:
        """Act as the learner, whether or not another replica does so too."""
        if not self.is_running:
            return
        if self.has_quorum:
            self.update_archive(len(self._log))
        reader = _ArchiveReader(self.archive)
        machine = commit.commit_round(cast(CommittedState, reader), self._learner, _SLOTS)
        _CommitDriver(self._world, self, replicas, reader, machine).resume_commit(None)

    def list_candidates(self, state: State) -> list[Candidate]:
        return self._gateway.list_candidates(state.slot_span, state.active_block) if self.is_running else []

    def propose_entry(self, create_body: Callable[[Archive], EntryBody]) -> None:
        """Send a compare-and-swap and never learn its result. It may be late, repeated or lost."""
        entry = create_entry(self.archive.state, create_body(self.archive), self._world.now)
        self._world.send_datagram(entry, partial(self.append_entry, self.archive.head_index + 1))

    def append_entry(self, index: int, entry: bytes) -> commit.AppendOutcome:
        if not self.has_quorum:
            return commit.AppendOutcome.UNKNOWN
        if len(self._log) == index - 1:
            self._log.append(entry)
        is_committed = self._log[index - 1] == entry
        return commit.AppendOutcome.COMMITTED if is_committed else commit.AppendOutcome.ASSIGNED


class DelegatingReplica(ModelReplica):
    """Another worker confirms for its gateway. Messages between the two can be lost, late and repeated.

    Each confirmation returns the head at its start, which is the lowest one that it may return.
    """

    def __init__(self, world: World, log: list[bytes]) -> None:
        self._collector = TicketCollector()
        self._results: list[tuple[int, Ticket]] = []
        super().__init__(world, log)

    def create_issuer_id(self) -> bytes:
        return self._world.rng.randbytes(16)

    def restart_gateway(self) -> None:
        super().restart_gateway()
        self._issuer = TicketIssuer[Exchanges](self.create_issuer_id())

    def _request_confirmation(self, batch: Exchanges) -> None:
        ticket = self._issuer.issue_ticket(batch)
        if self._results and self._world.draw_event(self._world.rates.duplication):
            self._receive_result(*self._world.rng.choice(self._results))  # the worst time for an old result
        self._world.send_datagram(ticket, self._collect_ticket)
        self._world.call_after(_DELEGATION_TIMEOUT_SECONDS, partial(self._propose_own_confirmation, ticket))

    def _collect_ticket(self, ticket: Ticket) -> None:
        self._collector.add_ticket(1, ticket)
        self._world.call_soon(self._propose_shared_confirmation)

    def _propose_shared_confirmation(self) -> None:
        for ticket in self._collector.take_tickets().values():
            if self.has_quorum:
                self._results.append((len(self._log), ticket))
                self._world.send_datagram(ticket, partial(self._receive_result, len(self._log)))

    def _receive_result(self, head_index: int, ticket: Ticket) -> None:
        for batch in self._issuer.take_covered(ticket):
            self._answer_batch(self._gateway, batch, head_index)

    def _propose_own_confirmation(self, ticket: Ticket) -> None:
        if self.has_quorum:
            self._world.call_soon(partial(self._receive_result, len(self._log), ticket))
            return
        for batch in self._issuer.take_covered(ticket):
            self._gateway.refuse_exchanges(batch + self._gateway.take_waiting(), RefusalReason.NO_QUORUM)


class _CommitDriver:
    """Performs the actions of the real commit state machine, with delays, losses and repetitions."""

    def __init__(
        self,
        world: World,
        replica: ModelReplica,
        replicas: list[ModelReplica],
        reader: _ArchiveReader,
        machine: commit.RoundCommit,
    ) -> None:
        self._world, self._replica, self._reader, self._machine = world, replica, reader, machine
        self._archive = replica.archive
        self._unanswered_replicas = replicas

    def resume_commit(self, action_result: object) -> None:
        world, replica = self._world, self._replica
        if not replica.is_running or replica.archive is not self._archive:
            return  # the learner's process has ended
        self._reader.state = self._archive.state
        if replica.has_quorum and world.draw_event(world.rates.long_delay):
            replica.update_archive(self._archive.head_index + 1)  # lookups are then ahead of the state
        action = commit.resume_commit(self._machine, action_result)
        if action is None or isinstance(action, Round):
            return
        result = self._perform_action(action)
        if result is commit.AppendOutcome.UNKNOWN or result is False:
            world.call_after(_TIMEOUT_SECONDS, partial(self.resume_commit, result))
        else:
            world.call_soon(partial(self.resume_commit, result))

    def _perform_action(self, action: commit.Action) -> object:
        world, replica = self._world, self._replica
        match action:
            case commit.WaitForRows():
                return False
            case commit.PullCandidates(state) | commit.PullLateCandidates(state):
                replicas = self._unanswered_replicas
                self._unanswered_replicas = late = [r for r in replicas if world.draw_event(world.rates.loss)]
                return [
                    candidate for r in replicas if r not in late for candidate in r.list_candidates(state)
                ]
            case commit.ReadClock():
                return commit.ClockReading(world.now, ROUND_SECONDS)
            case commit.AppendEntry(index, data):
                if not world.draw_event(world.rates.loss + world.rates.duplication):
                    return replica.append_entry(index, data)
                world.send_datagram(data, partial(replica.append_entry, index))
                return commit.AppendOutcome.UNKNOWN
            case commit.WaitForEntry(index):
                replica.update_archive(index)
                return self._archive.head_index >= index
