"""What the generated devices observe. Times are in fleet seconds, and latencies exclude the links' delays."""

import math
from array import array
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from fleetgrad.arrays import FloatArray

STOP_SECONDS = 300.0
SESSION_FIELDS = ("start_time", "end_time", "round_trip_seconds", "stop_time")
"""`stop_time` is when the first stop after the session's last lease arrived, or infinity."""


def _create_samples() -> "array[float]":
    return array("f")


@dataclass
class Measurements:
    """Of one period. The sum of several covers their periods and processes."""

    counts: Counter[str] = field(default_factory=Counter)
    fetch_seconds: "array[float]" = field(default_factory=_create_samples)
    """From each served fetch of the latest version to its first part."""
    retried_fetch_seconds: "array[float]" = field(default_factory=_create_samples)
    """The same from the first attempt, on the links without delay or loss."""
    acknowledgement_seconds: "array[float]" = field(default_factory=_create_samples)
    """From a round's scheduled close to the outcome of a waiting submission."""
    connection_seconds: "array[float]" = field(default_factory=_create_samples)
    """From the start of a ramp or a storm until a device has the policy."""
    lateness_seconds: "array[float]" = field(default_factory=_create_samples)
    """Of the generator's own timers. It is part of every latency above."""
    slot_counts: Counter[tuple[int, bool]] = field(default_factory=Counter)
    """By (slot_round, is_missed): the submissions whose device has learned the result of their slot."""
    policy_digests: set[tuple[int, bytes]] = field(default_factory=set)

    def add_measurements(self, parts: Iterable["Measurements"]) -> "Measurements":
        for part in parts:
            for name, value in vars(part).items():
                total = getattr(self, name)
                (total.extend if isinstance(total, array) else total.update)(value)
        return self

    def count_wrong_replies(self) -> int:
        conflict_count = len(self.policy_digests) - len(dict(self.policy_digests))
        return conflict_count + self.counts["outdated_version"] + self.counts["unexpected_refusal"]

    def summarize_latencies(self, time_scale: float) -> dict[str, Any]:
        """Return wall seconds."""
        compute = partial(compute_quantile, time_scale=time_scale)
        return {
            "fetch_count": len(self.fetch_seconds),
            "fetch_median_seconds": compute(self.fetch_seconds, 0.5),
            "fetch_p99_seconds": compute(self.fetch_seconds, 0.99),
            "fetch_p99_seconds_with_retries": compute(self.retried_fetch_seconds, 0.99),
            "unserved_fetch_count": max(self.counts["sent_fetch"] - len(self.fetch_seconds), 0),
            "close_to_acknowledgement_p99_seconds": compute(self.acknowledgement_seconds, 0.99),
            "generator_lateness_p99_seconds": compute(self.lateness_seconds, 0.99),
        }

    def summarize_missed_slots(self, round_indexes: Iterable[int]) -> dict[str, Any]:
        counts = np.array(
            [(self.slot_counts[index, True], self.slot_counts[index, False]) for index in round_indexes]
        ).reshape(-1, 2)
        counts = counts[counts.any(axis=1)]
        shares = counts[:, 0] / counts.sum(axis=1)
        return {
            "missed_slot_share": float(counts[:, 0].sum() / counts.sum()) if len(counts) else None,
            "max_round_missed_slot_share": float(shares.max()) if len(counts) else None,
        }


def compute_quantile(seconds: "array[float]", share: float, time_scale: float) -> float | None:
    return float(np.quantile(seconds, share, method="higher")) / time_scale if seconds else None


def summarize_stop(sessions: FloatArray, commit_time: float) -> dict[str, Any]:
    """`sessions` has a row of `SESSION_FIELDS` for each honest device's period online.

    A share counts the devices that were not stopped before, and stayed online until its deadline.
    """
    start_times, end_times, round_trip_seconds, stop_times = sessions.T
    is_affected, delays = (start_times <= commit_time) & (stop_times >= commit_time), stop_times - commit_time

    def compute_share(deadlines: FloatArray | float) -> float | None:
        is_counted = is_affected & (end_times >= commit_time + deadlines)
        return float((delays <= deadlines)[is_counted].mean()) if is_counted.any() else None

    counted_delays = delays[is_affected & (end_times >= commit_time + STOP_SECONDS)]
    p95_seconds = np.quantile(counted_delays, 0.95, method="higher") if len(counted_delays) else math.inf
    return {
        "stop_device_count": len(counted_delays),
        "stop_p95_seconds": float(p95_seconds) if p95_seconds < math.inf else None,
        "stop_share_within_300_seconds": compute_share(STOP_SECONDS),
        "stop_share_within_300_seconds_and_round_trip": compute_share(STOP_SECONDS + round_trip_seconds),
    }
