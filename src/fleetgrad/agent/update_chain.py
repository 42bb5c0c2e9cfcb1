"""Reaching the head in one round trip when each request can bring only one part.

An agent whose address changes with every exchange has that limit. On a slow link, a second round trip
would make every policy stale. So it asks at once for the update to each rotation that it expects, which
changes one block, and for the update from the last of those to the head.
"""

import math

from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.policy_sync import Policy, PolicySync
from fleetgrad.protocol.messages import LATEST_VERSION, Fetch, Reply

_MAX_ROTATION_COUNT = 8
_MAX_HELD_COUNT = 4 * _MAX_ROTATION_COUNT


class UpdateChain:
    def __init__(self, sync: PolicySync) -> None:
        self._sync = sync
        self._head: tuple[int, int] | None = None
        """The latest round in which a reply named the head, and that version."""
        self._policies: dict[int, Policy] = {}
        self._request_times: dict[int, float] = {}
        self._held_replies: list[tuple[SentRequest, Reply]] = []
        self._is_usable = True

    def record_head(self, fetch: Fetch, reply: Reply) -> None:
        if reply.part is not None and fetch.target_version == LATEST_VERSION:
            self._head = max(self._head or (0, 0), (reply.schedule.round_index, reply.part.target_version))

    def list_fetches(
        self, arrival_round: int, rotation_versions: int, retry_seconds: float, now: float
    ) -> list[Fetch]:
        """Return the fetches to send, or none if an ordinary fetch is the better choice."""
        if self._head is None or not self._is_usable:
            return []
        verified, (head_round, head_version) = self._sync.verified, self._head
        first_version = (verified.version // rotation_versions + 1) * rotation_versions
        versions = range(first_version, head_version + arrival_round - head_round + 1, rotation_versions)
        if not 0 < len(versions) <= _MAX_ROTATION_COUNT:
            return []
        self._policies[verified.version] = verified
        self._policies = dict(sorted(self._policies.items())[-_MAX_HELD_COUNT:])
        self._request_times = {v: self._request_times.get(v, -math.inf) for v in versions}
        fetches = []
        for base_version, version in zip([verified.version, *versions], versions, strict=False):
            if version not in self._policies and now >= self._request_times[version] + retry_seconds:
                self._request_times[version] = now
                fetches.append(Fetch(base_version, version))
        return [*fetches, Fetch(versions[-1])]

    def add_reply(self, sent: SentRequest, reply: Reply) -> None:
        """Take the reply to one of the fetches, and install the head once its chain is complete."""
        fetch, part = sent.request.fetch, reply.part
        assert fetch is not None and part is not None
        self._sync.record_version(part.target_version)
        if part.part_count > 1:
            self._is_usable &= part.target_version != fetch.target_version
            return
        replies, self._held_replies = [*self._held_replies[-_MAX_HELD_COUNT:], (sent, reply)], []
        for held in sorted(replies, key=lambda held: held[1].part.target_version if held[1].part else 0):
            if not self._apply_reply(*held):
                self._held_replies.append(held)

    def _apply_reply(self, sent: SentRequest, reply: Reply) -> bool:
        """Return False if the reply's base has not arrived."""
        fetch, part = sent.request.fetch, reply.part
        assert fetch is not None and part is not None
        base = self._policies.get(part.base_version) if part.base_version else self._sync.initial
        if base is None:
            return False
        if fetch.target_version == LATEST_VERSION:
            self._sync.add_part(part, fetch, base, reply.schedule.round_index)
            return True
        coefficients = self._sync.apply_update(base.coefficients, part.data)
        if coefficients is not None and coefficients.digest == part.policy_digest:
            self._policies[part.target_version] = Policy(part.target_version, coefficients)
        else:
            self._is_usable = False  # an ordinary fetch detects and repairs a wrong base
        return True
