"""Reaching the head in one round trip, by fetching against versions that have not arrived yet.

On a slow link, every further round trip costs slots. Without a cookie, a request brings only one part. So the
agent predicts which rotations exist, and asks at once for the update to each and from the last to the head.
"""

import math
from typing import NamedTuple

from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.link import Link
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.agent.store import Document
from fleetgrad.protocol.messages import Fetch, Reply

MAX_ROTATION_COUNT = 8
_MAX_HELD_COUNT = 4 * MAX_ROTATION_COUNT
_MAX_PREDICTED_COUNT = 2**20
"""A restore skips so many versions that `len` of all their rotations overflows on a 32-bit platform."""


class HeadSample(NamedTuple):
    version: int
    sent_time: float
    """Of the request that found `version` at the head."""
    round_seconds: float
    rotation_versions: int
    max_version_lag: int


class UpdateChain:
    def __init__(self, sync: PolicySync) -> None:
        self._sync = sync
        self._head: HeadSample | None = None
        self._bases: dict[int, Policy | None] = {}
        """By version, the bases of recent fetches. None until they arrive."""
        self._request_times: dict[int, float] = {}
        self._held_replies: list[tuple[SentRequest, Reply]] = []

    @property
    def max_lag_seconds(self) -> float:
        return self._head.max_version_lag * self._head.round_seconds if self._head else 0.0

    def record_head(self, sent: SentRequest, reply: Reply) -> None:
        fetch, schedule = sent.request.fetch, reply.schedule
        is_newest = self._head is None or sent.sent_time >= self._head.sent_time
        if is_newest and fetch and reply.part and fetch.is_answered_with_head(reply.part):
            timing = (
                schedule.round_milliseconds / 1000,
                schedule.rotation_versions,
                schedule.max_version_lag,
            )
            self._head = HeadSample(reply.part.target_version, sent.sent_time, *timing)

    def predict_rotations(self, base_version: int, send_time: float) -> range:
        """Return the rotations after `base_version` that a request would find, if no round has paused."""
        if (head := self._head) is None:
            return range(0)
        head_version = head.version + math.floor((send_time - head.sent_time) / head.round_seconds)
        step = head.rotation_versions
        return range((base_version // step + 1) * step, head_version + 1, step)[-_MAX_PREDICTED_COUNT:]

    def list_fetches(self, base_version: int, rotations: range, link: Link, now: float) -> list[Fetch]:
        """Return a fetch for each of `rotations` that is missing and was not requested recently.

        The fetch of a rotation that does not exist yet brings the head instead, so it does not count.
        """
        self._request_times = {v: self._request_times.get(v, -math.inf) for v in rotations}
        past_rotations = self.predict_rotations(base_version, now - link.deviation_seconds)
        fetches = []
        for previous_version, version in zip([base_version, *rotations], rotations, strict=False):
            if (
                not self._bases.get(version)
                and now >= self._request_times[version] + link.timeout_seconds / 2
            ):
                self._request_times[version] = now if version in past_rotations else -math.inf
                fetches.append(Fetch(previous_version, version))
        return fetches

    def expect_base(self, version: int) -> None:
        self._bases.setdefault(version)
        self._store_base(self._sync.verified)
        if len(self._bases) > 2 * MAX_ROTATION_COUNT:
            del self._bases[next(iter(self._bases))]

    def hold_reply(self, sent: SentRequest, reply: Reply) -> None:
        """Keep a reply with a part until its base has arrived."""
        assert reply.part is not None
        self._sync.record_version(reply.part.target_version)
        self._held_replies = [*self._held_replies[-_MAX_HELD_COUNT:], (sent, reply)]

    def take_ready_replies(self) -> list[tuple[SentRequest, Reply, Policy]]:
        """Apply the held rotations of one part. Return the other replies whose base is now known."""
        self._store_base(self._sync.verified)
        replies, self._held_replies, ready_replies = self._held_replies, [], []
        for sent, reply in sorted(replies, key=lambda held: held[1].part.base_version if held[1].part else 0):
            fetch, part = sent.request.fetch, reply.part
            assert fetch is not None and part is not None
            base = self._bases.get(part.base_version) if fetch.base_version else self._sync.initial
            if base is None:
                if part.target_version >= self._sync.verified.version:
                    self._held_replies.append((sent, reply))
            elif fetch.is_answered_with_head(part) or part.part_count > 1:
                ready_replies.append((sent, reply, base))
            elif policy := self._sync.verify_update(base, part.target_version, part.data, part.policy_digest):
                self._store_base(policy)
        return ready_replies

    def _store_base(self, policy: Policy) -> None:
        if policy.version and policy.version in self._bases:
            self._bases[policy.version] = policy

    def to_document(self, now: float) -> Document:
        return self._head._replace(sent_time=self._head.sent_time - now)._asdict() if self._head else {}

    def restore(self, document: Document, save_time: float) -> None:
        """`save_time` may be wrong. That costs a round trip."""
        if document:
            self._head = HeadSample(**document | {"sent_time": save_time + document["sent_time"]})
