"""The submissions that one gateway holds until a round decides them. Losing them loses only time."""

from collections.abc import Callable

import msgspec

from fleetgrad.protocol.messages import OutcomeCode, Submission

MAX_PENDING_PER_AGENT = 4
MAX_PENDING_AGENTS = 200_000


class Candidate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A pending submission as the learner sees it."""

    agent_index: int
    sequence: int
    base_version: int
    digest: bytes
    gradient: bytes
    """The encoded gradient of the active block; empty if the submission does not have that block."""
    is_malformed: bool = False
    public_key: bytes = b""
    """The key that authenticated it. Empty from a gateway before release 0.7.0."""
    is_quarantined: bool = False
    """True if it arrived during a quarantine, which may have ended since."""
    has_outdated_settings: bool = False

    @property
    def refusal_code(self) -> OutcomeCode:
        """The outcome if it cannot be a row of the round."""
        if self.is_quarantined:
            return OutcomeCode.FILTERED
        return OutcomeCode.MALFORMED if self.is_malformed else OutcomeCode.STALE


class PendingSubmissions:
    def __init__(self) -> None:
        self._queues: dict[int, dict[int, tuple[bytes, Submission, int, bool, bytes]]] = {}
        self.arrival_count = 0
        """Numbers the submissions, so that a pull can leave out those of an earlier pull."""

    @property
    def agent_count(self) -> int:
        return len(self._queues)

    def add(
        self, agent_index: int, submission: Submission, digest: bytes, public_key: bytes, is_quarantined: bool
    ) -> None:
        """Hold `submission`, unless its key is already held or a limit is reached.

        One without gradients stands for a malformed one. Outside a quarantine, empty gradients
        stand for outdated settings.
        """
        queue = self._queues.get(agent_index)
        record = (digest, submission, self.arrival_count, is_quarantined, public_key)
        self.arrival_count += 1
        if queue is None:
            if len(self._queues) < MAX_PENDING_AGENTS:
                self._queues[agent_index] = {submission.sequence: record}
        elif len(queue) < MAX_PENDING_PER_AGENT:
            queue.setdefault(submission.sequence, record)

    def find_queue_index(self, agent_index: int, sequence: int, digest: bytes) -> int | None:
        """Return how many submissions of the agent precede this one, or None if it is not held."""
        queue = self._queues.get(agent_index, {})
        if sequence not in queue or queue[sequence][0] != digest:
            return None
        return sorted(queue).index(sequence)

    def list_sequences(self, agent_index: int) -> list[int]:
        """Return the agent's held sequence numbers, highest first."""
        return sorted(self._queues.get(agent_index, ()), reverse=True)

    def remove(self, agent_index: int, sequence: int) -> None:
        queue = self._queues.get(agent_index)
        if queue is not None:
            queue.pop(sequence, None)
            if not queue:
                del self._queues[agent_index]

    def remove_agent(self, agent_index: int) -> None:
        self._queues.pop(agent_index, None)

    def remove_other_keys(self, agent_index: int, public_key: bytes) -> None:
        """Remove the agent's submissions that another key than `public_key` authenticated."""
        for sequence, (*_, key) in list(self._queues.get(agent_index, {}).items()):
            if key != public_key:
                self.remove(agent_index, sequence)

    def list_candidates(
        self, has_slot: Callable[[int], bool], block_index: int, first_arrival: int = 0
    ) -> list[Candidate]:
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
            )
            for agent_index, queue in self._queues.items()
            for sequence, (digest, submission, arrival, is_quarantined, public_key) in queue.items()
            if arrival >= first_arrival and has_slot(agent_index)
        ]
