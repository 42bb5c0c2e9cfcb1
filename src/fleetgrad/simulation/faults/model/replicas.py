"""Replicas made of the real gateway, round logic and archive, around a modelled commit log."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import numpy as np

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import EntryBody
from fleetgrad.coordinator.gateway import Exchange, Gateway, Send
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import close_round
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.simulation.faults.model.world import ROUND_SECONDS, World
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY

SERVER_PRIVATE_KEY = bytes(range(32))


class RandomLearner:
    """Rival learners get different steps from one parent, so a rewritten version has another digest."""

    def __init__(self, world: World) -> None:
        self._world = world

    def prepare_step(self, context: StepContext) -> None:
        pass

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        world, (row_count, block_size) = self._world, batch.gradients.shape
        accepted = np.array([not world.draw_event(world.rates.filtering) for _ in range(row_count)])
        return StepResult(accepted, np.frombuffer(world.rng.randbytes(block_size), np.int8).astype(np.int32))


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
        self._gateway.receive(datagram, host, send, self._world.now)
        if batch := self._gateway.take_unconfirmed():
            self._world.call_soon(partial(self._confirm_head, self._gateway, batch))

    def _confirm_head(self, gateway: Gateway, batch: list[Exchange]) -> None:
        if self.has_quorum:
            self._world.call_soon(partial(self._answer_batch, gateway, batch, len(self._log)))
        elif gateway is self._gateway:
            gateway.refuse(batch + gateway.take_waiting(), RefusalReason.NO_QUORUM)

    def _answer_batch(self, gateway: Gateway, batch: list[Exchange], head_index: int) -> None:
        if gateway is not self._gateway:
            return
        self.update_archive(head_index)
        if self._reader.state.head_index < head_index:
            self._reader.state = self.archive.state
        gateway.round_close_time = math.ceil(self._world.now / ROUND_SECONDS) * ROUND_SECONDS
        gateway.advance(self._world.now)
        if self._reader.state.head_index < head_index:
            gateway.refuse(batch, RefusalReason.CATCHING_UP)
        else:
            gateway.answer(batch, self._world.now)

    def start_round_close(self, replicas: "list[ModelReplica]") -> None:
        """Act as the learner, whether or not another replica does so too."""
        if not self.is_running:
            return
        if self.has_quorum:
            self.update_archive(len(self._log))
        state = self.archive.state
        candidates = [
            candidate
            for replica in replicas
            if replica.is_running and not self._world.draw_event(self._world.rates.loss)
            for candidate in replica._gateway.list_candidates(state.slot_span, state.active_block)
        ]
        self._world.call_soon(partial(self._close_round, state.round_index, state.active_block, candidates))

    def _close_round(self, round_index: int, block_index: int, candidates: list[Candidate]) -> None:
        state = self.archive.state
        if self.is_running and (state.round_index, state.active_block) == (round_index, block_index):
            self.propose_entry(lambda archive: close_round(archive, self._learner, candidates))

    def propose_entry(self, create_body: Callable[[Archive], EntryBody]) -> None:
        """Send a compare-and-swap and never learn its result. It may be late, repeated or lost."""
        entry = create_entry(self.archive.state, create_body(self.archive), self._world.now)
        self._world.send_datagram(entry, partial(self._append_entry, self.archive.head_index))

    def _append_entry(self, parent_index: int, entry: bytes) -> None:
        if self.has_quorum and len(self._log) == parent_index:
            self._log.append(entry)
