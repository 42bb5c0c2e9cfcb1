"""Holding a promoted version for acting, while `PolicySync` follows the newest one for training.

Invariant: once a reply has put the device in the stable group, it acts on no version that it installs later.
Until the stable version has arrived, it keeps the policy that it acted on, unless that was a canary's.
"""

import contextlib
import math

from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.link import Link
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update
from fleetgrad.protocol.messages import CANARY, Fetch, PollReply, Reply, UpdatePart, states_stable_version

_PARTS_PER_REFILL, _MAX_REFILL_SECONDS = 4, 30.0
"""Half of a gateway's rate limit, so that the newest version still arrives."""


class StableFetch(Fetch):
    """Its replies belong to `StableSync`."""

    __slots__ = ()


class StableSync:
    def __init__(self, sync: PolicySync, planner: SlotPlanner, link: Link, sender: Sender) -> None:
        self.stable_version: int | None = None
        """As in `Reply.stable_version`."""
        self.confirmed_version = 0
        """The gateway that stated `stable_version` had at least this version."""
        self.held: Policy | None = None
        self._sync = sync
        self._planner = planner
        self._link = link
        self._sender = sender
        self._confirmed_time = self._resume_time = -math.inf
        self._previous: Policy | None = None
        """The last stable policy, whose weights the next one often has."""
        self._untried_bases: list[Policy] | None = None
        self._download: Download | None = None

    @property
    def held_version(self) -> int:
        """The value of `Request.held_version`."""
        return self.held.version if self.held else 0

    @property
    def next_send_time(self) -> float:
        if not self.stable_version or self.held_version == self.stable_version or not self._sync.installed:
            return math.inf
        download = None if self._untried_bases else self._download
        return max(self._resume_time, download.next_retry_time) if download else self._resume_time

    def keep_base(self, earlier: "StableSync") -> None:
        """Take the stable policy of an earlier server key, only as a base for the next download."""
        self._previous = earlier.held or earlier._previous

    def select_policy(self) -> Policy | None:
        """Return the policy to act on. Any thread may call it."""
        sync, stable_version, held = self._sync, self.stable_version, self.held
        if not stable_version:
            return sync.installed
        # A rollback leaves the stable version valid only if a gateway that had the rollback has named it.
        is_confirmed = (
            held and held.version == stable_version and self.confirmed_version >= sync.min_valid_version
        )
        if held is None or not (is_confirmed or held.version >= sync.min_valid_version):
            return None
        return Policy(
            held.version,
            held.coefficients,
            held.version,
            sync.settings,
            sync.may_act,
            sync.server_public_key,
            True,
        )

    def record_reply(self, sent: SentRequest, reply: Reply | PollReply) -> None:
        """Call it before the reply's part is installed. It ignores a reply that may be outdated."""
        part = reply.part if isinstance(reply, Reply) else None
        version = max(
            sent.request.highest_version_seen, part.target_version if part else 0, reply.stable_version or 0
        )
        is_newest = (version, sent.sent_time) >= (self.confirmed_version, self._confirmed_time)
        if not (is_newest and states_stable_version(sent.request, reply)):
            return
        if reply.stable_version != self.stable_version:
            if self.stable_version is None and reply.stable_version:
                self.held = self._sync.installed if self._sync.may_act else None
            elif self.stable_version == CANARY or not reply.stable_version:
                self._previous, self.held = self.held or self._previous, None
            self._untried_bases, self._download, self._resume_time = None, None, -math.inf
        self.stable_version = reply.stable_version
        self.confirmed_version, self._confirmed_time = version, sent.sent_time

    def send_due_request(self, now: float) -> None:
        """Ask for the first part of the update from each base, and then for the rest of the smallest."""
        if now < self.next_send_time or not self.stable_version:
            return
        if not (self._untried_bases or self._download):
            self._untried_bases = [*filter(None, [self.held or self._previous]), self._sync.verified]
        download = None if self._untried_bases else self._download
        base = download.base if download else (self._untried_bases or [])[0]
        parts = (
            download.find_missing_range(now, self._sender.choose_part_count(now)) if download else range(1)
        )
        if not self._sender.send_fetch(
            StableFetch(base.version, self.stable_version, parts.start, len(parts)), base, now
        ):
            self._resume_time = now + BUDGET_RETRY_SECONDS
        elif download:
            download.expect_parts(parts, now + self._link.timeout_seconds)
            part_seconds = min(self._planner.round_seconds, _MAX_REFILL_SECONDS) / _PARTS_PER_REFILL
            self._resume_time = now + len(parts) * part_seconds
        else:
            self._resume_time = now + self._link.timeout_seconds

    def handle_refusal(self, sent: SentRequest, now: float) -> None:
        fetch = sent.request.fetch
        if self._untried_bases:
            self._resume_time = now
        elif self._download and fetch:
            self._download.expect_parts(range(fetch.first_part, fetch.first_part + fetch.part_count), now)

    def add_part(self, part: UpdatePart, requested_base: Policy, now: float) -> Policy | None:
        """Return the stable policy if `part` completes it."""
        if (
            not self.held_version != self.stable_version == part.target_version
            or part.part_index >= part.part_count
        ):
            return None
        base = requested_base if part.base_version else self._sync.initial
        download = self._download
        if self._untried_bases and requested_base is self._untried_bases[0]:
            self._untried_bases, self._resume_time = self._untried_bases[1:], now
        if download is None or not download.matches_part(part):
            # Otherwise the cluster no longer has the download's base.
            if download and part.part_count >= len(download.parts) and requested_base is not download.base:
                return None
            download = self._download = Download(
                base, part.target_version, part.policy_digest, [None] * part.part_count, None
            )
        download.parts[part.part_index] = part.data
        return None if download.list_missing_indexes() else self._complete_download(download)

    def _complete_download(self, download: Download) -> Policy | None:
        """After a mismatch, the next download starts from version 0."""
        spec, self._download, self._untried_bases = self._sync.spec, None, [self._sync.initial]
        with contextlib.suppress(UpdateDecodeError):
            deltas = decode_update(download.join_parts(), spec.block_size, spec.block_count)
            if (
                coefficients := download.base.coefficients.add_deltas(deltas)
            ).digest == download.policy_digest:
                self.held, self._previous = Policy(download.target_version, coefficients), None
                return self.select_policy() or self.held
        return None
