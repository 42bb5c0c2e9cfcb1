"""Checks "stop means stop" against what the operator was told. It imports nothing from fleetgrad.

Usage: python -m tests.faults.audit.permissions COMMANDS_FILE ARCHIVE HISTORY_DIRECTORY...

The archive supplies only the key of the rollout's hash. Commands must be sequential, and without labels.
"""

import hashlib
import json
import math
import sys
from collections import defaultdict
from pathlib import Path

from msgspec import msgpack

from tests.faults.audit.checker import Findings, read_entries, read_events

DEVICE_LEASE_SECONDS = 30
"""Of the agents named device-*, on the history's clock. The others' leases outlast the history."""
CLOCK_SKEW_SECONDS = 0.1
POLL_SECONDS = 1.0
"""An agent records a poll's requests, and saves its state, before it records an expiry."""
REVOKED_REFUSAL = 8


def read_rollout_key(entries):
    for data in reversed(entries):
        match msgpack.decode(data[1:])[4]:
            case ["rollout", key, *_] | ["genesis", *_, ["rollout", key, *_]]:
                return key
    return b""


def compute_rollout_rank(key, name):
    agent_id = int.from_bytes(hashlib.blake2b(name.encode(), digest_size=16).digest()[:8], "little") % 2**63
    digest = hashlib.blake2b(agent_id.to_bytes(8, "little"), key=key, digest_size=8).digest()
    return int.from_bytes(digest, "little") / 2**64


def list_possible_permissions(commands, name, rank, send_time, reply_time):
    """A command that failed, or that overlaps the request, may or may not have taken effect."""
    fractions, revocations = {1.0}, {False}
    for start_time, end_time, arguments, exit_code in commands:
        if start_time > reply_time + CLOCK_SKEW_SECONDS:
            break
        is_acknowledged = exit_code == 0 and end_time < send_time - CLOCK_SKEW_SECONDS
        match arguments:
            case ["rollout", "set", fraction]:
                fractions = {float(fraction), *(() if is_acknowledged else fractions)}
            case ["agents", "revoke", *names] if name in names:
                revocations = {True, *(() if is_acknowledged else revocations)}
    return {rank < fraction and not is_revoked for fraction in fractions for is_revoked in revocations}


def audit_permissions(events, commands, rollout_key):
    findings, send_times, acting_names = Findings(), {}, set()
    stop_times, expiry_times = defaultdict(lambda: -math.inf), defaultdict(lambda: -math.inf)
    for kind, time, name, *fields in events:
        match kind, fields:
            case "request", [counter, *_]:
                send_times[name, counter] = time
                if name in acting_names:
                    is_leased = time < expiry_times[name] + POLL_SECONDS
                    findings.check_promise("permission_leased", is_leased, name, time)
            case "permission", [True, *_]:
                acting_names.add(name)
                findings.check_promise("permission_leased", time < expiry_times[name], name, time)
            case "permission", [False, *_] if name in acting_names:
                acting_names.remove(name)
                is_stopped = expiry_times[name] == -math.inf
                findings.counts["stops" if is_stopped else "expiries and restarts"] += 1
            case "refusal", [_, reason, *_] if reason == REVOKED_REFUSAL:
                stop_times[name], expiry_times[name] = math.inf, -math.inf
            case "refusal", [_, _, True]:  # a stop from a replica without a quorum
                stop_times[name], expiry_times[name] = max(stop_times[name], time), -math.inf
            case ("reply", [counter, _, _, _, bool(may_act), *_]) | ("poll", [counter, may_act, *_]):
                send_time, rank = send_times[name, counter], compute_rollout_rank(rollout_key, name)
                is_possible = may_act in list_possible_permissions(commands, name, rank, send_time, time)
                findings.check_promise("permission_committed", is_possible, name, send_time, may_act)
                if not may_act:
                    stop_times[name], expiry_times[name] = max(stop_times[name], time), -math.inf
                elif send_time > stop_times[name]:
                    lease_seconds = DEVICE_LEASE_SECONDS if name.startswith("device-") else math.inf
                    expiry_times[name] = max(expiry_times[name], send_time + lease_seconds)
    return findings.create_report()


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    report = audit_permissions(
        (event for directory in sys.argv[3:] for event in read_events(directory)),
        list(map(json.loads, Path(sys.argv[1]).read_text().splitlines())),
        read_rollout_key(read_entries(sys.argv[2])),
    )
    print(json.dumps(report))
    sys.exit(bool(report["violation_counts"]) or not report["checked_counts"])
