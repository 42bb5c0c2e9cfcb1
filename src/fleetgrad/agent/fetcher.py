"""When to ask for the latest policy, and for the missing parts of a download."""

import math

from fleetgrad.agent.channel import SentRequest, list_sent_parts
from fleetgrad.agent.link import HEDGE_DELAY_SECONDS, Link
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.agent.update_chain import UpdateChain
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, Fetch, Reply

_MAX_PROBE_INTERVAL_SECONDS = 300.0
_MAX_FETCH_INTERVAL_SECONDS = 3600.0
"""With windows of days, new versions and rollbacks must still arrive soon."""
_PARTS_PER_REFILL = 6
"""A gateway allows 8 replies per round, or per `_MAX_REFILL_SECONDS` if rounds are longer."""
_MAX_REFILL_SECONDS = 30.0
_BURST_PART_COUNT = 48
"""Of the 64 replies that a gateway allows at once."""
_MAX_REPEATED_PART_COUNT = 24
"""On a slow link, a download of up to this many parts is requested twice, as one loss costs a round trip."""


class Fetcher:
    def __init__(self, sync: PolicySync, planner: SlotPlanner, link: Link, sender: Sender) -> None:
        self._sync = sync
        self._planner = planner
        self._link = link
        self._sender = sender
        self._chain = UpdateChain(sync)
        self._refetch_time = -math.inf
        """When to ask for the latest policy outside the plan: at the start, after a failure, and hourly."""
        self._download_resume_time = -math.inf
        self._last_refetch_time = -math.inf
        self._hedge_time = math.inf
        self._hedged_fetch: tuple[Fetch, Policy | Download] | None = None
        self._early_replies: list[tuple[SentRequest, Reply]] = []
        """Replies that arrived before the end of the download that is their base."""

    @property
    def next_send_time(self) -> float:
        send_time = min(self._refetch_time, self._planner.next_fetch.due_time, self._hedge_time)
        if download := self._sync.download:
            return min(send_time, max(download.next_retry_time, self._download_resume_time))
        return send_time

    def send_due_requests(self, now: float) -> None:
        if self._hedged_fetch and self._hedge_time <= now:
            self._sender.hedge_fetch(*self._hedged_fetch, now)
            self._hedged_fetch, self._hedge_time = None, math.inf
        is_planned = self._planner.next_fetch.due_time <= now
        if is_planned:
            self._planner.complete_fetch(now)
        if is_planned or self._refetch_time <= now:
            self._fetch_latest(is_planned, now)
        if now >= self._download_resume_time:
            self._continue_download(now)

    def handle_reply(self, sent: SentRequest, reply: Reply, now: float) -> None:
        sync, fetch = self._sync, sent.request.fetch
        self._refetch_time = now + _MAX_FETCH_INTERVAL_SECONDS
        if reply.part is None or fetch is None:
            return
        self._chain.record_head(fetch, reply)
        if sent.base is None:
            self._chain.add_reply(sent, reply)
            return
        previous_download = sync.download
        base = sent.base.result if isinstance(sent.base, Download) else sent.base
        if base is None:
            sync.record_version(reply.part.target_version)
            if sent.base is previous_download:
                self._early_replies.append((sent, reply))
            return
        sync.add_part(reply.part, fetch, base, reply.schedule.round_index)
        if sync.download is not None and sync.download is not previous_download:
            retry_time = now + self._link.timeout_seconds - (self._link.round_trip_seconds or 0.0)
            sync.download.expect_parts(list_sent_parts(sent.request, reply), retry_time)
        elif previous_download is not None and sync.download is None:
            is_rolled_back = sync.verified.version < sync.min_valid_version
            if previous_download.is_long or is_rolled_back:
                self.schedule_refetch(now)
        if sync.download is not previous_download:
            early_replies, self._early_replies = self._early_replies, []
            for early_reply in early_replies:
                self.handle_reply(*early_reply, now)

    def schedule_refetch(self, now: float) -> None:
        self._refetch_time = now

    def handle_refusal(self, sent: SentRequest, now: float) -> None:
        fetch, download = sent.request.fetch, self._sync.download
        assert fetch is not None
        if download is not None and fetch.target_version == download.target_version:
            download.expect_parts(range(fetch.first_part, fetch.first_part + fetch.part_count), now)
        elif sent.sent_time >= self._last_refetch_time:  # one retry for all that were in flight together
            self._refetch_time = self._last_refetch_time = now

    def _fetch_latest(self, is_planned: bool, now: float) -> None:
        planner, download = self._planner, self._sync.download
        base: Policy | Download = self._sync.verified
        base_version = self._sync.verified.version
        self._refetch_time = now + _MAX_FETCH_INTERVAL_SECONDS
        part_count = self._sender.choose_part_count(now)
        if download is not None and len(download.parts) > part_count:
            if not is_planned or part_count < MAX_PARTS_PER_REQUEST or download.find_missing_range(now, 1):
                return  # the reply could not complete a policy, and would only displace the download
            # All parts are on their way. On a slow link their version will be too old for a gradient.
            base, base_version = download, download.target_version
        if is_planned and self._sender.is_over_pace(now):
            return  # a gradient of an older policy is worth more than none at the end of the hour
        if self._send_chain(now):
            return
        fetch = Fetch(base_version, part_count=part_count)
        if not self._sender.send_fetch(fetch, base, now):
            self._refetch_time = now + BUDGET_RETRY_SECONDS
            return
        # Other fetches come in storms, such as after an outage, whose load a hedge would double.
        if is_planned and self._link.may_be_fast:
            self._hedged_fetch, self._hedge_time = (fetch, base), now + HEDGE_DELAY_SECONDS
        if planner.schedule is None or self._link.timeout_seconds < planner.window_seconds / 4:
            # Once the link is known to be slow, more probes would only bring the same parts again.
            interval_seconds = max(_MAX_PROBE_INTERVAL_SECONDS, (self._link.round_trip_seconds or 0.0) / 2)
            self._refetch_time = now + min(self._link.timeout_seconds, interval_seconds)

    def _send_chain(self, now: float) -> bool:
        link, schedule = self._link, self._planner.schedule
        if schedule is None or link.has_outage or not (link.is_slow and self._sender.pads_fetches):
            return False
        min_uplink_seconds = (link.round_trip_seconds or 0.0) / 2 - 2 * link.deviation_seconds
        arrival_round = self._planner.estimate_round(now + min_uplink_seconds)
        fetches = self._chain.list_fetches(
            arrival_round, schedule.rotation_versions, link.timeout_seconds / 3, now
        )
        return bool(fetches) and all(self._sender.send_fetch(fetch, None, now) for fetch in fetches)

    def _continue_download(self, now: float) -> None:
        download = self._sync.download
        if download is None:
            return
        parts = download.find_missing_range(now, self._sender.choose_part_count(now))
        if not parts:
            return
        if self._link.is_slow and len(download.parts) < self._sender.choose_part_count(now):
            # One request brings a whole newer version as soon as it would bring the missing parts.
            download.expect_parts(range(len(download.parts)), now + self._link.timeout_seconds)
            if now >= self._last_refetch_time + self._link.timeout_seconds:
                self._refetch_time = self._last_refetch_time = now
            return
        fetch = Fetch(download.base.version, download.target_version, parts.start, len(parts))
        if not self._sender.send_fetch(fetch, download.base, now):
            self._download_resume_time = now + BUDGET_RETRY_SECONDS
            return
        download.expect_parts(parts, now + self._link.timeout_seconds)
        part_count, is_slow = len(parts), self._link.is_slow
        if is_slow and len(download.parts) <= _MAX_REPEATED_PART_COUNT:
            part_count += len(parts) * self._sender.repeat_fetch(fetch, download.base, now)
        # Requests leave at the gateway's rate limit, without waiting for replies.
        part_seconds = min(self._planner.round_seconds, _MAX_REFILL_SECONDS) / _PARTS_PER_REFILL
        start_time = max(self._download_resume_time, now - is_slow * _BURST_PART_COUNT * part_seconds)
        self._download_resume_time = start_time + part_count * part_seconds
        if is_slow and not download.find_missing_range(now, 1):
            self._fetch_latest(True, now)
