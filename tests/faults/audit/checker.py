"""A second history checker. It imports nothing from fleetgrad, so the two cannot share a bug.

Usage: python tests/faults/audit/checker.py HISTORY_DIRECTORY SERVER_KEY_FILE ARCHIVE...

Read every replica's archive after the history has ended and the replicas have caught up. All history files
must come from machines whose clocks differ by less than CLOCK_SKEW_SECONDS.
"""

import bisect
import contextlib
import hashlib
import itertools
import json
import math
import sqlite3
import struct
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack
from nacl.secret import Aead

CLOCK_SKEW_SECONDS = 0.01
APPLIED, FILTERED, SUPERSEDED, CONFLICT, REVOKED, PENDING = 1, 3, 4, 5, 7, 16
REPEATED_ROLLBACK_VERSIONS = 2880
MANIFEST_RECORD = struct.Struct("<IIQ8sB")


class Decision(NamedTuple):
    digest: str
    base_version: int
    code: int
    version: int


def read_entries(path):
    with contextlib.closing(
        sqlite3.connect(f"{Path(path).resolve().as_uri()}?mode=ro", uri=True)
    ) as database:
        return [data for (data,) in database.execute("SELECT data FROM entries ORDER BY entry_index")]


def read_events(directory):
    for path in sorted(Path(directory).glob("*.jsonl")):
        with path.open() as lines:
            yield from map(json.loads, itertools.islice(lines, 1, None))


def decode_manifest(data):
    planes = zlib.decompress(data)
    record_count, agent_index = len(planes) // MANIFEST_RECORD.size, 0
    for index in range(record_count):
        agent_delta, sequence, base_version, digest, code = MANIFEST_RECORD.unpack(
            planes[index::record_count]
        )
        agent_index += agent_delta
        yield agent_index, sequence, base_version, digest.hex(), code


class Findings:
    def __init__(self):
        self.checked_counts, self.counts, self.violations = Counter(), Counter(), defaultdict(list)

    def check_promise(self, promise, is_kept, *details):
        self.checked_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(repr(details))

    def create_report(self):
        return {
            "counts": self.counts,
            "checked_counts": self.checked_counts,
            "violation_counts": {promise: len(details) for promise, details in self.violations.items()},
            "examples": {promise: details[:3] for promise, details in self.violations.items()},
        }


class Slots:
    """Recomputes each agent's slots from the server's key and the committed window lengths."""

    def __init__(self, server_key):
        self.server_key, self.windows, self.first_open_round = server_key, [], 0

    def unwrap_secret(self, wrapped_secrets):
        """A cluster that release 0.8.0 created draws its slots by a secret of their own."""
        wrapper_key = hashlib.blake2b(
            key=self.server_key, person=b"fleetgrad-secret", digest_size=32
        ).digest()
        [(_, self.server_key)] = msgpack.decode(Aead(wrapper_key).decrypt(wrapped_secrets))["slot_secrets"]

    def add_window(self, round_count):
        first_round = self.windows[-1].stop if self.windows else 0
        self.windows.append(range(first_round, first_round + round_count))

    def compute_slot(self, agent_index, window_index):
        message = struct.pack("<IQ", agent_index, window_index // 32)
        digest = hashlib.blake2b(message, key=self.server_key, person=b"fleetgrad-slots").digest()
        window = self.windows[window_index]
        return window[struct.unpack("<32H", digest)[window_index % 32] % len(window)]

    def has_open_slot(self, agent_index, round_index):
        return any(
            self.first_open_round <= self.compute_slot(agent_index, window_index) <= round_index
            for window_index in range(len(self.windows))[-2:]
        )


class Audit(Findings):
    def __init__(self, server_key):
        super().__init__()
        self.slots, self.quarantined_indexes = Slots(server_key), set()
        self.names, self.agent_indexes, self.revoked_names = [None], {}, set()  # indexes start at 1
        self.decisions, self.policy_digests = {}, {}
        self.version = self.invalidation_version = 0
        self.config, self.is_paused = {}, False
        self.next_round, self.resume_round, self.planned_source_version = 0, None, None
        self.automatic_rollback_version = -math.inf

    def replay_archives(self, archives):
        log = max(archives, key=len)
        for replica_index, entries in enumerate(archives):
            self.check_promise("total_order", entries == log[: len(entries)], "replica", replica_index)
        majority_length = sorted(map(len, archives), reverse=True)[len(archives) // 2]
        parent_hash = bytes(32)
        for expected_index, data in enumerate(log[:majority_length], start=1):
            index, stated_hash, _, _, (kind, *fields) = msgpack.decode(data[1:])[:5]
            self.check_promise("total_order", (index, stated_hash) == (expected_index, parent_hash), index)
            parent_hash = hashlib.blake2b(data, digest_size=32).digest()
            self.counts[kind] += 1
            self.replay_entry(kind, fields)

    def replay_entry(self, kind, fields):
        match kind, fields:
            case "genesis", [_, _, config, *rest]:
                self.config = config
                ideal_rounds = config["min_active_agents"] // config["target_round_size"]
                usual_rounds = min(
                    max(ideal_rounds, config["min_window_rounds"]), config["max_window_rounds"]
                )
                self.slots.add_window(rest[0] if rest and rest[0] else usual_rounds)
                if len(rest) > 7 and rest[7]:
                    self.slots.unwrap_secret(rest[7][4])
            case "reconfiguration", [config, *_]:
                self.config = config
            case "quarantine", [agent_indexes, False, *_]:
                self.quarantined_indexes.update(agent_indexes)
            case "quarantine", [agent_indexes, True, *_]:
                self.quarantined_indexes.difference_update(agent_indexes)
            case "enrolment", [devices, *_]:
                for name, *_ in devices:
                    if self.agent_indexes.setdefault(name, len(self.names)) == len(self.names):
                        self.names.append(name)
            case "revocation", [agent_indexes, *_]:
                self.revoked_names.update(self.names[index] for index in agent_indexes)
            case "pause", [reason, *rest]:
                self.replay_pause(reason, rest[0] if rest else None)
            case "rollback" | "restore", [source_version, step, *_]:
                source_digest = self.policy_digests.setdefault(source_version, step[2].hex())
                self.check_promise("rollback_restores", step[2].hex() == source_digest, step[0])
                self.add_version(step)
                self.invalidation_version = self.version
                if source_version == self.planned_source_version:
                    self.automatic_rollback_version, self.planned_source_version = self.version, None
            case "job_update", [_, _, _, _, _, _, step, *_] if step:
                self.add_version(step)
                self.invalidation_version = self.version
            case "round", _:
                self.replay_round(fields)

    def replay_round(self, fields):
        round_index, step, manifest, pause_reason, consumes_slots, _, adversary_bound, _, next_rounds, *_ = (
            fields
        )
        self.next_round = round_index + 1
        records = list(decode_manifest(manifest))
        self.check_slots(records, round_index, consumes_slots, next_rounds)
        applied_count = self.replay_manifest(records, step[0] if step else None)
        if step:
            min_count = max(self.config["min_accepted_count"], adversary_bound + 1)
            is_allowed = applied_count >= min_count and not self.is_paused
            self.check_promise("pause_rule", is_allowed, round_index, applied_count, min_count)
            self.add_version(step)
        else:
            self.check_promise("pause_rule", pause_reason and not applied_count, round_index)
            self.counts["paused " + pause_reason.split(":")[0]] += 1

    def check_slots(self, records, round_index, consumes_slots, next_window_rounds):
        """A filtered row counts too, because it influences the filter. A quarantined agent has no row."""
        row_counts = Counter(
            agent_index
            for agent_index, *_, code in records
            if code in (APPLIED, SUPERSEDED)
            or (code == FILTERED and agent_index not in self.quarantined_indexes)
        )
        for agent_index, row_count in row_counts.items():
            is_allowed = row_count == 1 and self.slots.has_open_slot(agent_index, round_index)
            self.check_promise("one_row_per_window", is_allowed, self.names[agent_index], round_index)
        if row_counts or consumes_slots:
            self.slots.first_open_round = round_index + 1
        if next_window_rounds:
            self.slots.add_window(next_window_rounds)

    def replay_pause(self, reason, plan):
        """An entry with a `plan` is the learner's, and any other is an operator's."""
        if plan and reason:
            is_repeated = self.version - self.automatic_rollback_version <= REPEATED_ROLLBACK_VERSIONS
            self.check_promise("lasting_pause", plan[3] is None or not is_repeated, self.version)
            self.counts["lasting pauses"] += plan[3] is None
            self.planned_source_version = plan[0]
        elif plan:
            is_due = self.resume_round is not None and self.next_round >= self.resume_round
            self.check_promise("lasting_pause", is_due, self.next_round, self.resume_round)
            self.check_promise("rollback_restores", self.planned_source_version is None, self.next_round)
        self.is_paused, self.resume_round = bool(reason), plan[3] if plan and reason else None

    def add_version(self, step):
        self.check_promise("total_order", step[0] > self.version, step[0], self.version)
        self.version, self.policy_digests[step[0]] = step[0], step[2].hex()

    def get_min_base_version(self):
        return max(self.version - self.config["max_version_lag"], self.invalidation_version)

    def replay_manifest(self, records, version):
        """Return the number of applied submissions."""
        for agent_index, sequence, base_version, digest, code in records:
            name = self.names[agent_index]
            self.check_promise("at_most_once", (name, sequence) not in self.decisions, name, sequence)
            self.decisions[name, sequence] = Decision(digest, base_version, code, version)
            if code == APPLIED:
                is_fresh = self.get_min_base_version() <= base_version <= self.version
                self.check_promise("version_lag", is_fresh, name, sequence, base_version, version)
                is_eligible = name not in self.revoked_names and agent_index not in self.quarantined_indexes
                self.check_promise("manifest_authentic", is_eligible, name, version)
        return sum(code == APPLIED for *_, code in records)

    def replay_events(self, events):
        requests, sent, outcomes, highest_versions = {}, set(), {}, defaultdict(int)
        observations, head_reads = [], []

        def observe_policy(time, name, version, digest):
            self.check_promise(
                "version_durable", version == 0 or version in self.policy_digests, name, version
            )
            expected_digest = self.policy_digests.setdefault(version, digest)
            self.check_promise("version_immutable", digest == expected_digest, name, version)
            observations.append((time, version))
            highest_versions[name] = max(highest_versions[name], version)

        for kind, time, name, *fields in events:
            self.counts[kind] += 1
            if kind == "request":
                counter, _, target_version, submission, queries = fields
                digests = defaultdict(list)
                for sequence, digest, *_ in [*queries, submission] if submission else queries:
                    digests[sequence].append(digest)
                requests[name, counter] = time, target_version, digests, highest_versions[name]
                if submission:
                    sent.add((name, *submission))
            elif kind == "policy":
                self.check_promise("monotonic_versions", fields[0] >= highest_versions[name], name, time)
                observe_policy(time, name, *fields)
            elif kind == "reply":
                counter, _, reply_outcomes, part, *_ = fields
                send_time, target_version, digests, highest_version = requests[name, counter]
                remaining_digests = {sequence: iter(values) for sequence, values in digests.items()}
                for sequence, code, value in reply_outcomes:
                    key = name, sequence, next(remaining_digests[sequence])
                    self.check_outcome(
                        outcomes, key, (code, value if code == APPLIED else 0), send_time, time
                    )
                    if code == APPLIED:
                        observations.append((time, value))
                if part:
                    observe_policy(time, name, *part)
                    if target_version == 0:
                        self.check_promise("monotonic_versions", part[0] >= highest_version, name, time)
                        head_reads.append((send_time, name, part[0]))
        for (name, sequence), decision in self.decisions.items():
            was_sent = (name, sequence, decision.digest, decision.base_version) in sent
            self.check_promise("manifest_authentic", was_sent, name, sequence, decision)
        self.counts["acknowledged"] = sum(outcome[0] == APPLIED for outcome, _ in outcomes.values())
        self.check_head_reads(sorted(observations), head_reads)

    def check_outcome(self, outcomes, key, outcome, send_time, reply_time):
        (name, sequence, digest), (code, version) = key, outcome
        if code == REVOKED:
            self.check_promise("outcome_committed", name in self.revoked_names, key)
            return
        if key in outcomes and (code < PENDING or outcomes[key][1] < send_time):
            self.check_promise("outcome_final", outcomes[key][0] == outcome, key, outcomes[key], outcome)
        if code >= PENDING:
            return
        outcomes.setdefault(key, (outcome, reply_time))
        decision = self.decisions.get((name, sequence))
        if decision and decision.digest == digest:
            is_committed = code == decision.code and (code != APPLIED or version == decision.version)
        else:
            is_committed = decision and code == CONFLICT
        self.check_promise("outcome_committed", is_committed, key, outcome, decision)

    def check_head_reads(self, observations, head_reads):
        times = [time for time, _ in observations]
        highest_versions = list(
            itertools.accumulate((version for _, version in observations), max, initial=0)
        )
        for send_time, name, version in head_reads:
            min_version = highest_versions[bisect.bisect_left(times, send_time - CLOCK_SKEW_SECONDS)]
            self.check_promise(
                "latest_version", version >= min_version, name, send_time, version, min_version
            )


def audit_history(server_key, events, archives):
    audit = Audit(server_key)
    audit.replay_archives(archives)
    audit.replay_events(events)
    return {"version": audit.version, **audit.create_report()}


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    archives = list(map(read_entries, sys.argv[3:]))
    report = audit_history(Path(sys.argv[2]).read_bytes(), read_events(sys.argv[1]), archives)
    print(json.dumps(report))
    sys.exit(bool(report["violation_counts"]))
