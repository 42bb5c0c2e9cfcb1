"""The submissions that have no terminal outcome yet."""

import math
from base64 import b64decode, b64encode
from dataclasses import dataclass

from fleetgrad.agent.store import Document
from fleetgrad.protocol.codec import decode_submission, encode_submission
from fleetgrad.protocol.messages import MAX_QUERIES_PER_REQUEST, MAX_SEQUENCE, Query, Submission

MAX_IN_FLIGHT = 16
"""A link of 600 s each way keeps about eight submissions unresolved."""
_MAX_UNANSWERED_COUNT = 4
_MAX_RETRANSMISSION_SECONDS = 1800.0


@dataclass(slots=True)
class OutboxItem:
    submission: Submission
    digest: bytes
    target_round: int | None
    """The slot that it was computed for, until a gateway has said which slot it got."""
    send_time: float
    """When to send it, or infinity while a gateway is believed to hold it."""
    query_time: float
    """From when a fetch asks for its outcome."""
    last_sent_time: float = -math.inf
    unanswered_count: int = 0
    is_paused: bool = False
    first_paused_time: float = math.inf
    """When a query first returned `PAUSED`."""

    def record_transmission(self, timeout_seconds: float, now: float) -> None:
        # The link's backoff does not cover a path that loses only large datagrams.
        backoff_factor = 2 ** min(max(self.unanswered_count - 1, 0), 12)
        self.send_time = now + min(backoff_factor * timeout_seconds, _MAX_RETRANSMISSION_SECONDS)
        self.last_sent_time = now
        self.unanswered_count += 1


class Outbox:
    def __init__(self) -> None:
        self.items: dict[int, OutboxItem] = {}
        self.unreported_submissions: list[Submission] = []
        """Those whose terminal outcome the listener has not processed. A restart queries them again."""
        self.next_sequence = 1
        self.needs_recovery = True
        """True until the coordinator has said which sequence numbers are used."""

    @property
    def has_capacity(self) -> bool:
        """False also while a submission is paused or never arrives: another one would do the same."""
        if self.needs_recovery or len(self.items) >= MAX_IN_FLIGHT or self.next_sequence > MAX_SEQUENCE:
            return False
        if self.unreported_submissions:  # later outcomes would evict theirs from the coordinator
            return False
        return not any(
            item.is_paused or item.unanswered_count > _MAX_UNANSWERED_COUNT for item in self.items.values()
        )

    def add_submission(
        self, base_version: int, gradients: dict[int, bytes], target_round: int, query_time: float
    ) -> Submission:
        submission = Submission(self.next_sequence, base_version, gradients)
        self.items[submission.sequence] = OutboxItem(
            submission, submission.compute_digest(), target_round, -math.inf, query_time
        )
        self.next_sequence += 1
        self.needs_recovery |= self.next_sequence > MAX_SEQUENCE
        return submission

    def recover_sequence(self, highest_sequence: int) -> None:
        """Continue after the coordinator's highest number, and after those that may still be in flight."""
        if highest_sequence >= self.next_sequence or self.next_sequence > MAX_SEQUENCE:
            self.next_sequence = highest_sequence + MAX_IN_FLIGHT + 1
        self.needs_recovery = False

    def find_unsent_item(self) -> OutboxItem | None:
        new_items = (item for item in self.items.values() if item.target_round is not None)
        return next((item for item in new_items if item.last_sent_time == -math.inf), None)

    def list_due_queries(self, now: float) -> tuple[Query, ...]:
        due_items = [item for item in self.items.values() if item.query_time <= now]
        return tuple(
            [Query(item.submission.sequence, item.digest) for item in due_items[:MAX_QUERIES_PER_REQUEST]]
        )

    def postpone_queries(self, queries: tuple[Query, ...], query_time: float) -> None:
        for query in queries:
            self.items[query.sequence].query_time = query_time

    def to_document(self) -> Document:
        submissions = self.unreported_submissions + [item.submission for item in self.items.values()]
        texts = [b64encode(encode_submission(submission)).decode() for submission in submissions]
        return {"next_sequence": self.next_sequence, "submissions": texts}

    def restore(self, document: Document) -> None:
        """Make a query due for every submission. The state may be an old copy, so recovery stays on."""
        self.next_sequence = document["next_sequence"]
        for text in document["submissions"]:
            submission = decode_submission(b64decode(text))
            self.items[submission.sequence] = OutboxItem(
                submission, submission.compute_digest(), None, send_time=math.inf, query_time=-math.inf
            )
