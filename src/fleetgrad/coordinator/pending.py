"""The submissions that one gateway holds until a round decides them. Losing them loses only time."""

import os
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NamedTuple

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.protocol.messages import OutcomeCode, Submission

MAX_PENDING_PER_AGENT = 4
MAX_PENDING_AGENTS = 200_000
MAX_UNSAMPLED_AGENTS = 5000
"""A gateway that holds this many agents' submissions takes no more from agents without a sampled slot."""


class Candidate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A pending submission, or an invitation, as the learner sees it."""

    agent_index: int
    sequence: int
    base_version: int
    digest: bytes
    gradient: bytes
    """The encoded gradient of the active block; empty if the submission does not have that block."""
    is_malformed: bool = False
    public_key: bytes = b""
    """The key that authenticated it. Empty for an invitation."""
    is_quarantined: bool = False
    """True if it arrived during a quarantine, which may have ended since."""
    has_outdated_settings: bool = False
    is_invitation: bool = False
    """True if this is no submission, but says that the agent was told of its sampled slot."""
    next_gradient: bytes = b""
    """For a learner's mirror: the encoded gradient of the block after the next rotation, if it has one."""

    @property
    def refusal_code(self) -> OutcomeCode:
        """The outcome if it cannot be a row of the round."""
        if self.is_quarantined:
            return OutcomeCode.FILTERED
        return OutcomeCode.MALFORMED if self.is_malformed else OutcomeCode.STALE


def create_invitation(agent_index: int) -> Candidate:
    return Candidate(agent_index, 0, 0, b"", b"", is_invitation=True)


def get_agent_indexes(candidates: Sequence[Candidate]) -> IntArray:
    return np.array([candidate.agent_index for candidate in candidates], np.int64)


def pack_keys(candidates: Sequence[Candidate]) -> IntArray:
    """Return integers in the order of (agent_index, sequence)."""
    return np.array([candidate.agent_index << 32 | candidate.sequence for candidate in candidates], np.int64)


class QueuePosition(NamedTuple):
    slot_index: int
    """Which of the agent's next slots decides the submission. Stale ones take no slot from the others."""
    is_stale: bool


class PendingSubmissions:
    def __init__(self) -> None:
        self._queues: dict[int, dict[int, tuple[bytes, Submission, int, bool, bytes]]] = {}
        self._last_arrivals: dict[int, int] = {}
        """By agent of `_queues`, in ascending order. A pull of the new arrivals reads only its end."""
        self.arrival_count = 0
        """Numbers the submissions, so that a pull can leave out those of an earlier pull."""
        self._instance_id = os.urandom(8).hex()

    @property
    def agent_count(self) -> int:
        return len(self._queues)

    def has_agent(self, agent_index: int) -> bool:
        return agent_index in self._queues

    def add(
        self, agent_index: int, submission: Submission, digest: bytes, public_key: bytes, is_quarantined: bool
    ) -> None:
        """Hold `submission`, unless its key is already held or a limit is reached.

        One without gradients stands for a malformed one. Outside a quarantine, empty gradients
        stand for outdated settings.
        """
        queue = self._queues.get(agent_index)
        record = (digest, submission, self.arrival_count, is_quarantined, public_key)
        if queue is None and len(self._queues) < MAX_PENDING_AGENTS:
            queue = self._queues[agent_index] = {}
        if queue is not None and len(queue) < MAX_PENDING_PER_AGENT and submission.sequence not in queue:
            queue[submission.sequence] = record
            self._last_arrivals.pop(agent_index, None)
            self._last_arrivals[agent_index] = self.arrival_count
        self.arrival_count += 1

    def find_position(
        self, agent_index: int, sequence: int, digest: bytes, min_base_version: int
    ) -> QueuePosition | None:
        """Return None if the submission is not held."""
        queue = self._queues.get(agent_index, {})
        if sequence not in queue or queue[sequence][0] != digest:
            return None
        usable = sorted(key for key, record in queue.items() if record[1].base_version >= min_base_version)
        return QueuePosition(usable.index(sequence), False) if sequence in usable else QueuePosition(0, True)

    def list_sequences(self, agent_index: int) -> list[int]:
        """Return the agent's held sequence numbers, highest first."""
        return sorted(self._queues.get(agent_index, ()), reverse=True)

    def remove(self, agent_index: int, sequence: int) -> None:
        queue = self._queues.get(agent_index)
        if queue is not None:
            queue.pop(sequence, None)
            if not queue:
                self.remove_agent(agent_index)

    def remove_keys(self, agent_indexes: IntArray, sequences: IntArray) -> None:
        """Most keys of a round are held by other gateways."""
        is_held = np.fromiter(map(self._queues.__contains__, agent_indexes.tolist()), bool, len(sequences))
        for key in zip(agent_indexes[is_held].tolist(), sequences[is_held].tolist(), strict=True):
            self.remove(*key)

    def remove_agent(self, agent_index: int) -> None:
        self._queues.pop(agent_index, None)
        self._last_arrivals.pop(agent_index, None)

    def remove_other_keys(self, agent_index: int, public_key: bytes) -> None:
        """Remove the agent's submissions that another key than `public_key` authenticated."""
        for sequence, (*_, key) in list(self._queues.get(agent_index, {}).items()):
            if key != public_key:
                self.remove(agent_index, sequence)

    def list_new_candidates(
        self,
        block_index: int,
        has_slots: Callable[[IntArray], BoolArray],
        cursor: str,
        next_block_index: int | None = None,
    ) -> tuple[list[Candidate], str]:
        """Return what arrived since the call that returned `cursor`, and the next cursor.

        A cursor of another block, or from before a restart, omits nothing.
        """
        prefix = f"{self._instance_id}:{block_index}:"
        first_arrival = int(cursor.removeprefix(prefix)) if cursor.startswith(prefix) else 0
        candidates = self.list_candidates(block_index, has_slots, first_arrival, next_block_index)
        return candidates, f"{prefix}{self.arrival_count}"

    def list_candidates(
        self,
        block_index: int,
        has_slots: Callable[[IntArray], BoolArray] | None = None,
        first_arrival: int = 0,
        next_block_index: int | None = None,
    ) -> list[Candidate]:
        """Return submissions from `first_arrival` on, of all agents or those that `has_slots` selects."""
        arrivals = takewhile(lambda item: item[1] >= first_arrival, reversed(self._last_arrivals.items()))
        agent_indexes = np.array([agent_index for agent_index, _ in arrivals], np.int64)[::-1]
        if has_slots is not None and len(agent_indexes):
            agent_indexes = agent_indexes[has_slots(agent_indexes)]
        return [
            Candidate(
                agent_index,
                sequence,
                submission.base_version,
                digest,
                submission.gradients.get(block_index, b""),
                not submission.gradients,
                public_key,
                is_quarantined,
                not is_quarantined and b"" in submission.gradients.values(),
                False,
                b"" if next_block_index is None else submission.gradients.get(next_block_index, b""),
            )
            for agent_index in agent_indexes.tolist()
            for sequence, (digest, submission, arrival, is_quarantined, public_key) in self._queues[
                agent_index
            ].items()
            if arrival >= first_arrival
        ]
