"""When to fetch and when to submit, so that a fresh gradient arrives just before each slot.

Fetches and submissions each have their own cursor over the slots. On a slow link the fetch cursor runs
several slots ahead, so the link's delay does not lower the agent's share.
"""

import math
import random
from bisect import bisect_right
from typing import NamedTuple

from fleetgrad.agent.link import Link
from fleetgrad.protocol.messages import ROW_WAIT_ROUNDS, Schedule

# In rounds. Each leaves time for one retransmission on a fast link.
_SUBMIT_MARGIN = 0.2
_FETCH_MARGIN = 0.15
_MAX_JITTER = 0.3
_MAX_SAMPLED_SLOT_COUNT = 8
_MAX_WAITING_WINDOWS = 2.5
"""A gateway holds at most four submissions of an agent."""


class SlotDeadline(NamedTuple):
    slot_round: int
    due_time: float
    last_time: float
    """After this time the slot can no longer be reached."""


_NEVER = SlotDeadline(-1, math.inf, math.inf)


class SlotPlanner:
    def __init__(self, link: Link, compute_seconds: float, rng: random.Random) -> None:
        self.schedule: Schedule | None = None
        self.round_seconds = 30.0
        self.next_fetch = self.next_submission = _NEVER
        self.early_seconds = 0.0
        """How much earlier than necessary fetches leave."""
        self.early_policy_lag = -math.inf
        """If fetches leave early, the highest lag that their policies have in their slots."""
        self._link = link
        self._submission_lead = 0.0
        self._compute_seconds = compute_seconds
        self._jitter = rng.uniform(0, _MAX_JITTER)
        self._close_time = 0.0
        """When `schedule.round_index` closes, on the agent's clock."""
        self._schedule_time = -math.inf
        self._fetched_round = self._submitted_round = -1

    @property
    def window_seconds(self) -> float:
        return self.round_seconds * (self.schedule.window_rounds if self.schedule else 8)

    @property
    def is_sampled(self) -> bool:
        return self.schedule is not None and 0 < len(self.schedule.slot_rounds) <= _MAX_SAMPLED_SLOT_COUNT

    @property
    def is_fetch_for_placeholder(self) -> bool:
        """True if `next_fetch` is for the last slot of a sampled fleet's short schedule, or a later one."""
        schedule = self.schedule
        return (
            schedule is not None
            and self.is_sampled
            and self.next_fetch.slot_round >= schedule.slot_rounds[-1]
        )

    def estimate_close_time(self, round_index: int) -> float:
        assert self.schedule is not None
        return self._close_time + (round_index - self.schedule.round_index) * self.round_seconds

    def estimate_send_time(self, slot_round: int) -> float:
        return self.estimate_close_time(slot_round) - self._submission_lead

    def estimate_query_time(self, slot_round: int) -> float:
        """Return from when a request arrives after the decision of `slot_round`."""
        link = self._link
        min_uplink_seconds = max((link.round_trip_seconds or 0.0) / 2 - 2 * link.deviation_seconds, 0)
        return self.estimate_close_time(slot_round) + _SUBMIT_MARGIN * self.round_seconds - min_uplink_seconds

    def set_schedule(self, schedule: Schedule, sent_time: float, now: float) -> None:
        if sent_time <= self._schedule_time:
            return
        close_time = (sent_time + now) / 2 + schedule.remaining_milliseconds / 1000
        if self.schedule is not None:
            # A sample is off by half the difference of its two delays. Average, unless rounds have shifted.
            error_seconds = close_time - self.estimate_close_time(schedule.round_index)
            if abs(error_seconds) < 2 * self._link.deviation_seconds:
                close_time -= 0.75 * error_seconds
        self.schedule, self._schedule_time, self._close_time = schedule, sent_time, close_time
        self.round_seconds = schedule.round_milliseconds / 1000
        # Rounds stand still during an outage, while the cursors go on. Bring them back.
        horizon_round = self.estimate_round(now + 2 * self._link.timeout_seconds + self._compute_seconds)
        if self._fetched_round > horizon_round + schedule.window_rounds + 1:
            self._fetched_round = self._submitted_round = schedule.round_index - 1
        self._update_deadlines(now)

    def skip_missed_slots(self, now: float) -> None:
        if now > self.next_fetch.last_time or now > self.next_submission.last_time:
            self._update_deadlines(now)

    def complete_fetch(self, now: float) -> None:
        self._fetched_round = self.next_fetch.slot_round
        self._update_deadlines(now)

    def complete_submission(self, now: float) -> None:
        """Move on from `next_submission`, whether or not a gradient was sent for it."""
        self._submitted_round = self.next_submission.slot_round
        self._fetched_round = max(self._fetched_round, self._submitted_round)
        self._update_deadlines(now)

    def estimate_round(self, time: float) -> int:
        """Return the round that is open at `time`."""
        assert self.schedule is not None
        return self.schedule.round_index + math.ceil((time - self._close_time) / self.round_seconds)

    def _update_deadlines(self, now: float) -> None:
        assert self.schedule is not None
        delay, deviation = (self._link.round_trip_seconds or 0.0) / 2, self._link.deviation_seconds
        min_lead = delay + self._compute_seconds
        lead = min_lead + 2 * deviation + (_SUBMIT_MARGIN + self._jitter) * self.round_seconds
        self._submission_lead = lead
        self.next_submission = self._find_deadline(self._submitted_round, lead, min_lead, now)
        open_round = self.schedule.round_index
        last_time = self._close_time + ROW_WAIT_ROUNDS * self.round_seconds - min_lead
        if self.schedule.slot_rounds[0] == open_round > self._submitted_round and now <= last_time:
            # If the reply came too late for the close, so may many others have, and the round then waits.
            self.next_submission = SlotDeadline(open_round, self._close_time - lead, last_time)
        lead += 2 * delay + 2 * deviation + _FETCH_MARGIN * self.round_seconds
        # A policy that is fetched too early is stale in the slot. Give up margin instead, while there is any.
        max_lead = (self.schedule.max_version_lag + 1) * self.round_seconds + delay - deviation
        self.early_seconds, self.early_policy_lag = 0.0, -math.inf
        # A submission's two blocks must cover every slot during its wait, and some paused rounds.
        max_waiting_rounds = min(
            _MAX_WAITING_WINDOWS * self.schedule.window_rounds, 0.75 * self.schedule.rotation_versions
        )
        early_lead = min(
            lead + delay / 2, max_lead - deviation / 2, 3 * delay + max_waiting_rounds * self.round_seconds
        )
        if self._link.is_very_slow and early_lead > lead:
            # Submissions then wait at the gateway, and fill the slots after the link has gone offline.
            lead, self.early_seconds = early_lead, early_lead - lead
            self.early_policy_lag = (lead - delay + 1.5 * deviation) / self.round_seconds
        elif max_lead > min_lead + 2 * delay:
            lead = min(lead, max_lead)
        self.next_fetch = self._find_deadline(self._fetched_round, lead, min_lead + delay, now)

    def _find_deadline(self, after_round: int, lead: float, min_lead: float, now: float) -> SlotDeadline:
        assert self.schedule is not None
        slot_rounds, window_rounds = self.schedule.slot_rounds, self.schedule.window_rounds
        after_round = max(after_round, self.estimate_round(now + min_lead) - 1)
        index = bisect_right(slot_rounds, after_round)
        if index < len(slot_rounds):
            slot_round = slot_rounds[index]
        else:
            slot_round = after_round + window_rounds - (after_round - slot_rounds[-1]) % window_rounds
        close_time = self.estimate_close_time(slot_round)
        return SlotDeadline(slot_round, close_time - lead, close_time - min_lead)
