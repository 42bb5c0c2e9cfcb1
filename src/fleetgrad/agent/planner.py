"""When to fetch and when to submit, so that a fresh gradient arrives just before each slot.

Fetches and submissions each have their own cursor over the slots. On a slow link the fetch cursor runs
several slots ahead, so the link's delay does not lower the agent's share.
"""

import math
import random
from bisect import bisect_right
from typing import NamedTuple

from fleetgrad.agent.link import Link
from fleetgrad.protocol.messages import Schedule

# In rounds. Each leaves time for one retransmission on a fast link.
_SUBMIT_MARGIN = 0.2
_FETCH_MARGIN = 0.15
_MAX_JITTER = 0.3


class Appointment(NamedTuple):
    slot_round: int
    due_time: float
    last_time: float
    """After this time the slot can no longer be reached."""


_NEVER = Appointment(-1, math.inf, math.inf)


class SlotPlanner:
    def __init__(self, link: Link, compute_seconds: float, rng: random.Random) -> None:
        self.schedule: Schedule | None = None
        self.round_seconds = 30.0
        self.next_fetch = self.next_submission = _NEVER
        self._link = link
        self._compute_seconds = compute_seconds
        self._jitter = rng.uniform(0, _MAX_JITTER)
        self._close_time = 0.0
        """When `schedule.round_index` closes, on the agent's clock."""
        self._schedule_time = -math.inf
        self._fetched_round = self._submitted_round = -1

    @property
    def window_seconds(self) -> float:
        return self.round_seconds * (self.schedule.window_rounds if self.schedule else 8)

    def estimate_round(self, time: float) -> int:
        """Return the round that is open at `time`."""
        assert self.schedule is not None
        return self.schedule.round_index + math.ceil((time - self._close_time) / self.round_seconds)

    def set_schedule(self, schedule: Schedule, sent_time: float, now: float) -> None:
        if sent_time < self._schedule_time:
            return
        self.schedule, self._schedule_time = schedule, sent_time
        self.round_seconds = schedule.round_milliseconds / 1000
        self._close_time = (sent_time + now) / 2 + schedule.remaining_milliseconds / 1000
        # Rounds stand still during an outage, while the cursors go on. Bring them back.
        horizon_round = self.estimate_round(
            now + 2 * self._link.slow_round_trip_seconds + self._compute_seconds
        )
        if self._fetched_round > horizon_round + schedule.window_rounds + 1:
            self._fetched_round = self._submitted_round = schedule.round_index - 1
        self.update_appointments(now)

    def complete_fetch(self, now: float) -> None:
        self._fetched_round = self.next_fetch.slot_round
        self.update_appointments(now)

    def complete_submission(self, now: float) -> None:
        """Move on from `next_submission`, whether or not a gradient was sent for it."""
        self._submitted_round = self.next_submission.slot_round
        self._fetched_round = max(self._fetched_round, self._submitted_round)
        self.update_appointments(now)

    def update_appointments(self, now: float) -> None:
        if self.schedule is None:
            return
        round_trip, slow_round_trip = self._link.round_trip_seconds or 0.0, self._link.slow_round_trip_seconds
        min_lead = round_trip / 2 + self._compute_seconds
        lead = slow_round_trip - round_trip / 2 + self._compute_seconds
        lead += (_SUBMIT_MARGIN + self._jitter) * self.round_seconds
        self.next_submission = self._find_appointment(self._submitted_round, lead, min_lead, now)
        lead += slow_round_trip + _FETCH_MARGIN * self.round_seconds
        self.next_fetch = self._find_appointment(self._fetched_round, lead, min_lead + round_trip / 2, now)

    def _find_appointment(self, after_round: int, lead: float, min_lead: float, now: float) -> Appointment:
        assert self.schedule is not None
        slot_rounds, window_rounds = self.schedule.slot_rounds, self.schedule.window_rounds
        after_round = max(after_round, self.estimate_round(now + min_lead) - 1)
        index = bisect_right(slot_rounds, after_round)
        if index < len(slot_rounds):
            slot_round = slot_rounds[index]
        else:
            slot_round = after_round + window_rounds - (after_round - slot_rounds[-1]) % window_rounds
        close_time = self._close_time + (slot_round - self.schedule.round_index) * self.round_seconds
        return Appointment(slot_round, close_time - lead, close_time - min_lead)
