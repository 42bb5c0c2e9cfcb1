"""Reading the audit's records, and collecting its findings. No checker module imports fleetgrad."""

import contextlib
import itertools
import sqlite3
from collections import Counter, defaultdict
from pathlib import Path

from msgspec import json

ADMINISTRATOR = "administrator"
DEVICE_PREFIX, DEVICE_TIME_SCALE, DEVICE_LEASE_SECONDS = "device-", 360, 30
"""These agents have stored state and a faster clock. Their lease, in recorded seconds, expires in outages."""
HOSTILE_PREFIX = "hostile-"
"""These clients follow no certificate, so they keep the first server key."""
CLIENT_SKEW_SECONDS = 0.01
"""All clients and operators of one history must run on machines whose clocks differ by less."""


def read_entries(path):
    with contextlib.closing(
        sqlite3.connect(f"{Path(path).resolve().as_uri()}?mode=ro", uri=True)
    ) as database:
        return [data for (data,) in database.execute("SELECT data FROM entries ORDER BY entry_index")]


def read_records(path):
    return list(map(json.decode, path.read_bytes().splitlines()))


class EventFiles:
    """The events of a history directory. Each iteration reads the files again."""

    def __init__(self, directory):
        self.paths = sorted(Path(directory).glob("*.jsonl"))

    def __iter__(self):
        for path in self.paths:
            with path.open("rb") as lines:
                yield from map(json.decode, itertools.islice(lines, 1, None))


class Findings:
    def __init__(self):
        self.checked_counts, self.counts, self.violations = Counter(), Counter(), defaultdict(list)

    def check_promise(self, promise, is_kept, *details):
        self.checked_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(repr(details))

    def add_findings(self, other):
        self.checked_counts += other.checked_counts
        self.counts += other.counts
        for promise, details in other.violations.items():
            self.violations[promise] = list(dict.fromkeys(self.violations[promise] + details))

    def create_report(self):
        return {
            "counts": self.counts,
            "checked_counts": self.checked_counts,
            "violation_counts": {promise: len(details) for promise, details in self.violations.items()},
            "examples": {promise: details[:3] for promise, details in self.violations.items()},
        }
