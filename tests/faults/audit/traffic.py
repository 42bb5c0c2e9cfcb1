"""Checks that agents send rarely enough for their byte budget, and often enough to receive a stop."""

import math
from collections import defaultdict, deque

from tests.faults.audit.records import DEVICE_PREFIX, DEVICE_TIME_SCALE

STOP_SECONDS, MAX_LATE_SHARE = 300, 0.01
WINDOW_SECONDS = 0.95 * 3600
"""Below an hour, because an agent records its traffic only after it has saved its state."""


def check_byte_budgets(log, events):
    windows, totals = defaultdict(deque), defaultdict(int)
    for kind, time, name, *fields in events:
        if kind == "traffic":
            (byte_count, byte_budget), window = fields, windows[name]
            time_scale = DEVICE_TIME_SCALE if name.startswith(DEVICE_PREFIX) else log.time_scale
            window.append((time, byte_count))
            totals[name] += byte_count
            while window[0][0] < time - WINDOW_SECONDS / time_scale:
                totals[name] -= window.popleft()[1]
            log.check_promise("traffic_bounded", totals[name] <= byte_budget, name, time, totals[name])


def check_request_intervals(log, events):
    """A resumption or a start shows that the agent was offline since its last request."""
    acting_names, request_times, intervals = set(), defaultdict(lambda: math.nan), []
    for kind, time, name, *fields in events:
        if kind == "permission":
            (acting_names.add if fields[0] else acting_names.discard)(name)
        elif kind == "request" and name in acting_names and time >= request_times[name]:
            intervals.append((time - request_times[name]) * log.time_scale)
        if kind in ("request", "resumption") or (kind == "permission" and fields[1]):
            request_times[name] = time
    if intervals:
        late_seconds = sum(max(seconds - STOP_SECONDS, 0) for seconds in intervals)
        is_timely = late_seconds <= MAX_LATE_SHARE * sum(intervals)
        log.check_promise("stop_timely", is_timely, late_seconds, sum(intervals))
        log.checked_counts["stop_timely"] += len(intervals) - 1
