"""Holding a promoted version for acting, while `PolicySync` follows the newest one for training.

`acting_policy.py` decides which of the two acts.
"""

import contextlib
import math
from dataclasses import replace

from fleetgrad.agent.acting_policy import (
    StableState,
    apply_permission,
    apply_stable_version,
    select_acting_policy,
)
from fleetgrad.agent.channel import SentRequest
from fleetgrad.agent.link import Link
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update
from fleetgrad.protocol.messages import Fetch, PollReply, Reply, UpdatePart, states_stable_version

_PARTS_PER_REFILL, _MAX_REFILL_SECONDS = 4, 30.0
"""Half of a gateway's rate limit, so that the newest version still arrives."""


class StableFetch(Fetch):
    """Its replies belong to `StableSync`."""

    __slots__ = ()


class StableSync:
    def __init__(self, sync: PolicySync, planner: SlotPlanner, link: Link, sender: Sender) -> None:
        self.state = StableState()
        """Replaced as a whole, because other threads read it."""
        self.earlier_base: Policy | None = None
        """The stable policy of an earlier server key. It may be forged, so it is only a download's base."""
        self.download: Download | None = None
        """It outlasts a change of the stable version, because the next one often has the same weights."""
        self._sync = sync
        self._planner = planner
        self._link = link
        self._sender = sender
        self._confirmed_time = self._resume_time = -math.inf
        self._untried_bases: list[Policy] = []

    @property
    def has_untried_base(self) -> bool:
        return bool(self._untried_bases)

    @property
    def _current_download(self) -> Download | None:
        """None while the first part of another update must be requested."""
        download = None if self._untried_bases else self.download
        return download if download and download.target_version == self.state.stable_version else None

    @property
    def next_send_time(self) -> float:
        state, download = self.state, self._current_download
        if not state.stable_version or state.held_version == state.stable_version or not self._sync.installed:
            return math.inf
        return max(self._resume_time, download.next_retry_time) if download else self._resume_time

    def resume_download(self, download: Download, has_untried_base: bool) -> None:
        self.download, self._untried_bases = download, [self._sync.verified] * has_untried_base

    def select_policy(self) -> Policy | None:
        """Return the policy to act on. Any thread may call it."""
        sync = self._sync
        newest = sync.installed  # read first: a reply changes `state` before it installs a version
        policy = select_acting_policy(self.state, newest, sync.min_valid_version)
        return self._add_context(policy) if policy and policy.is_stable else policy

    def _add_context(self, policy: Policy) -> Policy:
        sync = self._sync
        return replace(
            policy,
            settings=sync.settings,
            may_act=sync.may_act,
            server_public_key=sync.server_public_key,
            observation_scaling=sync.observation_scaling,
        )

    def record_permission(self, may_act: bool) -> None:
        if self.state.continues_on_held:
            sync = self._sync
            self.state = apply_permission(self.state, may_act, sync.installed, sync.min_valid_version)

    def record_reply(self, sent: SentRequest, reply: Reply | PollReply) -> None:
        """Call it before the reply's part is installed. It ignores a reply that may be outdated."""
        part = reply.part if isinstance(reply, Reply) else None
        version = max(
            sent.request.highest_version_seen, part.target_version if part else 0, reply.stable_version or 0
        )
        state = self.state
        is_newest = (version, sent.sent_time) >= (state.confirmed_version, self._confirmed_time)
        if not (is_newest and states_stable_version(sent.request, reply)):
            return
        if reply.stable_version != state.stable_version:
            acting = self.select_policy() if self._sync.may_act else None
            state = apply_stable_version(state, reply.stable_version, acting)
            self._untried_bases, self._resume_time = [], -math.inf
        self.state, self._confirmed_time = state._replace(confirmed_version=version), sent.sent_time

    def send_due_request(self, now: float) -> None:
        """Ask for the first part of the update from each base, and then for the rest of the smallest."""
        stable_version, download = self.state.stable_version, self._current_download
        if now < self.next_send_time or not stable_version:
            return
        if not (self._untried_bases or download):
            self._untried_bases = [*filter(None, [self.state.held or self.earlier_base]), self._sync.verified]
        base = download.base if download else self._untried_bases[0]
        parts = (
            download.find_missing_range(now, self._sender.choose_part_count(now)) if download else range(1)
        )
        if not self._sender.send_fetch(
            StableFetch(base.version, stable_version, parts.start, len(parts)), base, now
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
        elif self.download and fetch:
            self.download.expect_parts(range(fetch.first_part, fetch.first_part + fetch.part_count), now)

    def add_part(self, part: UpdatePart, requested_base: Policy, now: float) -> Policy | None:
        """Return the stable policy if `part` completes it."""
        if (
            not self.state.held_version != self.state.stable_version == part.target_version
            or part.part_index >= part.part_count
        ):
            return None
        base = requested_base if part.base_version else self._sync.initial
        download = (
            self.download if self.download and self.download.policy_digest == part.policy_digest else None
        )
        if download and download.target_version != part.target_version:
            download.target_version, download.retry_times = part.target_version, {}
        if self._untried_bases and requested_base is self._untried_bases[0]:
            self._untried_bases, self._resume_time = self._untried_bases[1:], now
        if download is None or not download.matches_part(part):
            is_larger = download and part.part_count > download.parts.count(None)
            # Otherwise the cluster no longer has the download's base.
            if download and is_larger and requested_base is not download.base:
                return None
            download = self.download = Download(
                base, part.target_version, part.policy_digest, [None] * part.part_count, None
            )
        download.parts[part.part_index] = part.data
        return None if download.list_missing_indexes() else self._complete_download(download)

    def _complete_download(self, download: Download) -> Policy | None:
        """After a mismatch, the next download starts from version 0."""
        spec, self.download, self._untried_bases = self._sync.spec, None, [self._sync.initial]
        with contextlib.suppress(UpdateDecodeError):
            deltas = decode_update(download.join_parts(), spec.block_size, spec.block_count)
            if (
                coefficients := download.base.coefficients.add_deltas(deltas)
            ).digest == download.policy_digest:
                held = Policy(download.target_version, coefficients)
                self.state = self.state._replace(held=held, continues_on_held=False)
                self.earlier_base, self._untried_bases = None, []
                return self.select_policy() or held
        return None
