"""Asking for the parts of an update that takes several requests."""

import math

from fleetgrad.agent.channel import Channel
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.sender import BUDGET_RETRY_SECONDS, Sender
from fleetgrad.protocol.messages import MAX_PART_COUNT_WITH_PARITY, PARITY_PART_INDEXES, PART_SIZE, Fetch

_PARTS_PER_REFILL = 6
"""A gateway allows 8 replies per round, or per `_MAX_REFILL_SECONDS` if rounds are longer."""
_MAX_REFILL_SECONDS = 30.0
_BURST_PART_COUNT = 62
"""Of the 64 replies that a gateway allows at once."""
_PARTS_PER_REQUEST_WITH_PARITY = 2
"""So few that the parity parts also replace a lost request."""
_MAX_CHAINED_ROTATION_COUNT = 3
"""For more, one download with parity parts is smaller than a fetch for each, and survives a loss."""


def _count_spare_parts(part_count: int) -> int:
    """Return how many further parts replace the losses in 99.9% of downloads, at 2% loss each way."""
    return round(part_count / 8) + 3


class Downloader:
    def __init__(self, sync: PolicySync, planner: SlotPlanner, channel: Channel, sender: Sender) -> None:
        self._sync = sync
        self._planner = planner
        self._channel = channel
        self._sender = sender
        self._resume_time = -math.inf
        self._predicted_version, self._prediction_timeout_time = 0, -math.inf
        self._discarded_base: Policy | None = None
        """Only one download per base is discarded, so that short sessions still make progress."""
        self._parity_request_count = 0

    @property
    def next_send_time(self) -> float:
        download = self._sync.download
        return max(download.next_retry_time, self._resume_time) if download else math.inf

    def get_predicted_version(self, now: float) -> int | None:
        """Return the target of the predicted download whose parts are in flight, if any."""
        return self._predicted_version if now < self._prediction_timeout_time else None

    def uses_parity(self, part_count: int) -> bool:
        return part_count <= MAX_PART_COUNT_WITH_PARITY and self._channel.link.is_slow

    def request_predicted_download(self, rotations: range, now: float) -> None:
        """After an absence, ask for enough parity parts of the update to one of the last of `rotations`."""
        sync, verified = self._sync, self._sync.verified
        if self.get_predicted_version(now) or len(rotations) <= _MAX_CHAINED_ROTATION_COUNT:
            return
        max_request_count = min(_BURST_PART_COUNT, self._sender.count_affordable_padded_fetches(now))
        if download := sync.download:
            is_outdated = download.target_version < rotations[-_MAX_CHAINED_ROTATION_COUNT]
            if (
                not is_outdated
                or len(download.parts) > 2 * max_request_count
                or verified is self._discarded_base
            ):
                return
            sync.download, self._discarded_base = None, verified  # completing it would add two round trips
        rotations = rotations[:-1]  # the target then exists although some rounds have paused
        part_count = math.ceil(len(rotations) * sync.block_bytes / PART_SIZE)
        request_count = part_count + _count_spare_parts(part_count)
        if 0 < part_count < max_request_count and self.uses_parity(part_count):
            self._request_parity_parts(verified, rotations[-1], min(request_count, max_request_count), now)
            self._predicted_version = rotations[-1]
            self._prediction_timeout_time = now + self._channel.link.timeout_seconds

    def request_missing_parts(self, download: Download, now: float) -> bool:
        """Send the request that is due. Return True if all missing parts are now in flight."""
        link, max_part_count = self._channel.link, self._sender.choose_part_count(now)
        has_spare_budget = max_part_count > _PARTS_PER_REQUEST_WITH_PARITY
        if uses_parity := has_spare_budget and self.uses_parity(len(download.parts)):
            max_part_count = 1 if self._channel.needs_padding(now) else _PARTS_PER_REQUEST_WITH_PARITY
        parts = download.find_missing_range(now, max_part_count)
        fetch = Fetch(download.base.version, download.target_version, parts.start, len(parts))
        if not self._sender.send_fetch(fetch, download.base, now):
            self._resume_time = now + BUDGET_RETRY_SECONDS
            return False
        download.expect_parts(parts, now + link.timeout_seconds)
        spare_count, is_last_request = 0, not download.find_missing_range(now, 1)
        if uses_parity and is_last_request:  # a loss would cost another round trip
            spare_count = _count_spare_parts(len(download.list_missing_indexes()))
            self._request_parity_parts(download.base, download.target_version, spare_count, now)
        # Requests leave at the gateway's rate limit, without waiting for replies.
        part_seconds = min(self._planner.round_seconds, _MAX_REFILL_SECONDS) / _PARTS_PER_REFILL
        start_time = max(self._resume_time, now - link.is_slow * _BURST_PART_COUNT * part_seconds)
        self._resume_time = start_time + (len(parts) + spare_count) * part_seconds
        return is_last_request

    def _request_parity_parts(self, base: Policy, target_version: int, part_count: int, now: float) -> None:
        for _ in range(part_count):
            part_index = PARITY_PART_INDEXES[self._parity_request_count % len(PARITY_PART_INDEXES)]
            self._parity_request_count += 1
            self._sender.send_fetch(Fetch(base.version, target_version, part_index), base, now)
