"""The check of each agent's traffic in every sliding hour."""

from collections.abc import Mapping, Sequence

import numpy as np

from fleetgrad.simulation.history.events import TrafficRecorded
from fleetgrad.simulation.history.findings import Findings, Promise

_WINDOW_SECONDS = 3600.0
_TOLERANCE_SECONDS = 10.0
"""An agent records its traffic after it has saved its state."""


def check_traffic(
    traffic: Mapping[str, Sequence[TrafficRecorded]], time_scale: float, findings: Findings
) -> None:
    """An hour of fleet time lasts 3,600 / `time_scale` seconds of the history."""
    window_seconds = max(_WINDOW_SECONDS / time_scale - _TOLERANCE_SECONDS, _WINDOW_SECONDS / time_scale / 2)
    for agent, events in traffic.items():
        times, byte_counts = np.array(sorted((event.time, event.byte_count) for event in events)).T
        totals = np.concatenate([[0], np.cumsum(byte_counts)])
        hourly_bytes = totals[times.searchsorted(times + window_seconds, "right")] - totals[:-1]
        findings.checked_counts[Promise.TRAFFIC_BOUNDED] += len(events)
        index, byte_budget = hourly_bytes.argmax(), max(event.byte_budget for event in events)
        if hourly_bytes[index] > byte_budget:
            findings.add_violation(
                Promise.TRAFFIC_BOUNDED,
                f"agent={agent} used {hourly_bytes[index]:.0f} bytes in the hour from time={times[index]}; "
                f"byte_budget={byte_budget}",
            )
