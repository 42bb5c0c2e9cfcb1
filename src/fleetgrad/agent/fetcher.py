"""When to ask for the latest policy, and against which base."""

import math

from fleetgrad.agent.channel import Channel, SentRequest, list_sent_parts
from fleetgrad.agent.downloader import Downloader
from fleetgrad.agent.link import HEDGE_DELAY_SECONDS
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.sender import Sender
from fleetgrad.agent.update_chain import MAX_ROTATION_COUNT, UpdateChain
from fleetgrad.protocol.messages import PART_SIZE, Fetch, Reply

_MAX_PROBE_INTERVAL_SECONDS = 300.0
_MAX_FETCH_INTERVAL_SECONDS = 3600.0
"""With windows of days, new versions and rollbacks must still arrive soon."""
_PARTS_PER_ROUND_TRIP = 2
"""Enough for the blocks that change during the longest round trip."""


class Fetcher:
    def __init__(
        self, sync: PolicySync, chain: UpdateChain, planner: SlotPlanner, channel: Channel, sender: Sender
    ) -> None:
        self._sync = sync
        self._chain = chain
        self._planner = planner
        self._channel = channel
        self._link = channel.link
        self._sender = sender
        self._downloader = Downloader(sync, planner, channel, sender)
        self._refetch_time = -math.inf
        """When to ask for the latest policy outside the plan: at the start, after a failure, and hourly."""
        self._last_fetch_time = self._last_refetch_time = self._last_request_time = -math.inf
        self._last_base_version = 0
        self._hedge_time = math.inf
        self._hedged_fetch: tuple[Fetch, Policy | None] | None = None

    @property
    def next_send_time(self) -> float:
        return min(self._refetch_time, self._planned_time, self._hedge_time, self._downloader.next_send_time)

    @property
    def _planned_time(self) -> float:
        """A padded fetch is large, so it leaves less early if it can then serve several slots."""
        due_time, is_padded = self._planner.next_fetch.due_time, self._channel.pads_fetches
        return max(due_time, self._last_fetch_time + self._planner.early_seconds) if is_padded else due_time

    @property
    def _is_round_trip_costly(self) -> bool:
        """False on a link that is too slow for the lag limit, since that has no slots to lose."""
        link = self._link
        is_within_lag = (link.round_trip_seconds or 0.0) < self._chain.max_lag_seconds
        return link.is_very_slow and is_within_lag and not link.has_outage

    def send_due_requests(self, now: float) -> None:
        if self._hedged_fetch and self._hedge_time <= now:
            self._sender.hedge_fetch(*self._hedged_fetch, now)
            self._hedged_fetch, self._hedge_time = None, math.inf
        is_planned, has_slot = self._planned_time <= now, not self._planner.is_fetch_for_placeholder
        while is_planned and self._planner.next_fetch.due_time <= now:  # one fetch serves all due slots
            self._planner.complete_fetch(now)
        if is_planned or self._refetch_time <= now:
            self._fetch_latest(is_planned, now, has_slot)
        if self._sync.download and self._downloader.next_send_time <= now:
            self._continue_download(self._sync.download, now)

    def handle_reply(self, sent: SentRequest, reply: Reply, now: float) -> None:
        # The next reply must arrive within the interval after this one was served.
        delay_seconds = (now - sent.sent_time) / 2
        self._refetch_time = sent.sent_time + _MAX_FETCH_INTERVAL_SECONDS - delay_seconds
        self._sender.record_fetch_reply()
        if reply.part is None:
            return
        self._chain.record_head(sent, reply)
        if sent.base is None:
            self._chain.hold_reply(sent, reply)
        else:
            self._add_part(sent, reply, sent.base, now)
        for ready_reply in self._chain.take_ready_replies():
            self._add_part(*ready_reply, now)

    def schedule_refetch(self, now: float) -> None:
        self._refetch_time = now

    def request_refetch(self, now: float) -> None:
        """Like `schedule_refetch`, but once for all polls that a slow link has in flight together."""
        if now >= self._last_request_time + self._link.timeout_seconds:
            self._refetch_time = self._last_request_time = now

    def handle_refusal(self, sent: SentRequest, now: float) -> None:
        fetch, download = sent.request.fetch, self._sync.download
        assert fetch is not None
        if download is not None and fetch.target_version == download.target_version:
            download.expect_parts(range(fetch.first_part, fetch.first_part + fetch.part_count), now)
        elif sent.sent_time >= self._last_refetch_time:  # one retry for all that were in flight together
            self._refetch_time = self._last_refetch_time = now

    def _add_part(self, sent: SentRequest, reply: Reply, base: Policy, now: float) -> None:
        sync, previous_download, previous_policy = self._sync, self._sync.download, self._sync.verified
        assert reply.part is not None and sent.request.fetch is not None
        is_fully_requested = reply.part.target_version == self._downloader.get_predicted_version(now)
        is_predicted = is_fully_requested or sent.base is None
        sync.add_part(reply.part, sent.request.fetch, base, reply.schedule.round_index, is_predicted)
        if sync.download is not None and sync.download is not previous_download:
            retry_time = now + self._link.timeout_seconds - (self._link.round_trip_seconds or 0.0)
            part_indexes = list_sent_parts(sent.request, reply)
            if is_fully_requested:
                part_indexes = range(len(sync.download.parts))
            elif sync.download.is_long and self._is_urgent(sync.download):
                self.schedule_refetch(now)
            sync.download.expect_parts(part_indexes, retry_time)
        elif previous_download is not None and sync.download is None:
            is_rolled_back = sync.verified.version < sync.min_valid_version
            if previous_download.is_long or is_rolled_back:
                self.schedule_refetch(now)
        if sync.download is None and sync.verified is sync.initial and previous_policy is not sync.initial:
            self.schedule_refetch(now)  # the base has failed the digest check

    def _fetch_latest(self, is_planned: bool, now: float, has_slot: bool = True) -> None:
        link, verified = self._link, self._sync.verified
        if predicts_versions := self._should_predict_versions(now):
            rotations = self._chain.predict_rotations(verified.version, now - 2 * link.deviation_seconds)
            self._downloader.request_predicted_download(rotations, now)
        fetch = self._create_fetch(is_planned, now)
        if fetch is None:
            self._refetch_time = now + _MAX_FETCH_INTERVAL_SECONDS
            return
        if is_planned and now < self._refetch_time and self._sender.is_over_pace(now):
            return  # a gradient of an older policy is worth more than none at the end of the hour
        follows_download = fetch.base_version > max(verified.version, self._last_base_version)
        self._last_base_version = fetch.base_version
        has_copy = self._is_round_trip_costly and (
            follows_download or (is_planned and has_slot and self._sender.may_copy_fetch(now))
        )
        if predicts_versions:
            fetch.base_version = self._fetch_rotations(fetch.base_version, has_copy, now)
        base = verified if fetch.base_version == verified.version else None
        if not self._send_fetch(fetch, base, has_copy, now):
            self._refetch_time = now + self._sender.fetch_retry_seconds
            return
        self._last_fetch_time = now
        self._refetch_time = now + self._choose_refetch_seconds(predicts_versions)
        # Other fetches come in storms, such as after an outage, whose load a hedge would double.
        if is_planned and link.may_be_fast:
            self._hedged_fetch, self._hedge_time = (fetch, base), now + HEDGE_DELAY_SECONDS

    def _create_fetch(self, is_planned: bool, now: float) -> Fetch | None:
        """Return a fetch against the newest version that will have arrived with its reply."""
        download, verified_version = self._sync.download, self._sync.verified.version
        base_version, part_count = verified_version, self._sender.choose_part_count(now)
        predicted_version = self._downloader.get_predicted_version(now)
        if predicted_version and (download is None or download.is_predicted):
            base_version = max(base_version, predicted_version)
        elif download is not None and len(download.parts) > part_count:
            is_in_flight = is_planned and not download.find_missing_range(now, 1)
            if part_count < _PARTS_PER_ROUND_TRIP or not (is_in_flight or self._is_urgent(download)):
                return None  # the reply could not complete a policy, and would only displace the download
            base_version = download.target_version  # on a slow link, that will be too old for a gradient
        if base_version > verified_version:
            rotation_count = len(self._chain.predict_rotations(base_version, now))
            part_count = min(part_count, _PARTS_PER_ROUND_TRIP + rotation_count // 2)
        elif self._channel.needs_padding(now) and now < self._last_fetch_time + self._link.timeout_seconds:
            part_count = 1  # reservations for parts that will not come would delay the download
        return Fetch(base_version, part_count=part_count)

    def _fetch_rotations(self, base_version: int, has_copy: bool, now: float) -> int:
        """Ask for the update to each rotation after `base_version`. Return the last version to expect."""
        rotations = self._chain.predict_rotations(base_version, now + 2 * self._link.deviation_seconds)
        if not 0 < len(rotations) <= MAX_ROTATION_COUNT:
            return base_version
        fetches = self._chain.list_fetches(base_version, rotations, self._link, now)
        is_sent = all(self._send_fetch(fetch, None, has_copy, now) for fetch in fetches)
        return rotations[-1] if is_sent else base_version

    def _send_fetch(self, fetch: Fetch, base: Policy | None, has_copy: bool, now: float) -> bool:
        if base is None:
            self._chain.expect_base(fetch.base_version)
        is_sent = self._sender.send_fetch(fetch, base, now)
        if is_sent and has_copy:
            self._sender.repeat_fetch(fetch, base, now)
        return is_sent

    def _choose_refetch_seconds(self, predicts_versions: bool) -> float:
        """Return after how long an unanswered fetch is repeated outside the plan."""
        link, planner = self._link, self._planner
        if predicts_versions and not self._channel.pads_fetches:
            return link.timeout_seconds / 4  # after an absence, the slots are unknown
        if planner.schedule is not None and link.timeout_seconds >= planner.window_seconds / 4:
            return _MAX_FETCH_INTERVAL_SECONDS
        # Once the link is known to be slow, more probes would only bring the same parts again.
        return min(
            link.timeout_seconds, max(_MAX_PROBE_INTERVAL_SECONDS, (link.round_trip_seconds or 0.0) / 2)
        )

    def _is_urgent(self, download: Download) -> bool:
        """Return True if `download` should take one round trip, along with the update from it to the head."""
        return self._is_round_trip_costly and self._downloader.uses_parity(len(download.parts))

    def _should_predict_versions(self, now: float) -> bool:
        if not self._link.is_slow or self._link.has_outage or self._sync.block_bytes > PART_SIZE:
            return False
        return self._channel.pads_fetches or (self._is_round_trip_costly and self._channel.needs_padding(now))

    def _continue_download(self, download: Download, now: float) -> None:
        link = self._link
        if link.is_slow and len(download.parts) < self._sender.choose_part_count(now):
            # One request brings a whole newer version as soon as it would bring the missing parts.
            download.expect_parts(range(len(download.parts)), now + link.timeout_seconds)
            if now >= self._last_refetch_time + link.timeout_seconds:
                self._refetch_time = self._last_refetch_time = now
        elif self._downloader.request_missing_parts(download, now) and link.is_slow:
            self._fetch_latest(True, now)
