"""Checks the versions and the outcomes that clients received against the log."""

import bisect
import itertools
from collections import defaultdict

from tests.faults.audit.log import APPLIED, CONFLICT, EXPIRED, PENDING, REVOKED, STALE, UNKNOWN
from tests.faults.audit.records import CLIENT_SKEW_SECONDS


def check_exchanges(log, events, is_partial_history):
    """Unless `is_partial_history`, `events` has every client that has submitted."""
    requests, sent, outcomes, highest_versions = {}, set(), {}, defaultdict(int)
    observations, head_reads = [], []

    def observe_policy(time, name, version, digest):
        if time > log.end_time or log.is_lost_version(version):
            return
        log.check_promise("version_durable", version == 0 or version in log.policy_digests, name, version)
        expected_digest = log.policy_digests.setdefault(version, digest)
        log.check_promise("version_immutable", digest == expected_digest, name, version)
        observations.append((time, version))
        highest_versions[name] = max(highest_versions[name], version)

    for kind, time, name, *fields in events:
        log.counts[f"{kind} events"] += 1
        if kind == "request":
            counter, _, target_version, submission, queries, _, accepts_expired, *_ = *fields, None, None
            payloads = [(*query, None) for query in queries] + ([submission] if submission else [])
            requests[name, counter] = time, target_version, payloads, highest_versions[name], accepts_expired
            if submission:
                sent.add((name, *submission))
        elif kind == "policy":
            log.check_promise("monotonic_versions", fields[0] >= highest_versions[name], name, time)
            observe_policy(time, name, *fields)
        elif kind == "stable_policy":
            observe_policy(time, name, *fields)
        elif kind == "reply":
            counter, _, reply_outcomes, part, *_ = fields
            send_time, target_version, payloads, highest_version, accepts_expired = requests[name, counter]
            payloads = list(payloads)
            for sequence, code, value in reply_outcomes:
                payloads.remove(payload := next(payload for payload in payloads if payload[0] == sequence))
                if log.covers_period(send_time, time):
                    check_outcome(log, outcomes, name, payload, code, value, send_time, time, accepts_expired)
                if code == APPLIED:
                    observations.append((time, value))
            if part:
                observe_policy(time, name, *part)
                if target_version == 0:
                    log.check_promise("monotonic_versions", part[0] >= highest_version, name, time)
                    head_reads.append((send_time, name, part[0]))
    for (name, sequence), decision in log.decisions.items():
        if name in highest_versions or not is_partial_history:
            was_sent = (name, sequence, decision.digest, decision.base_version) in sent
            log.check_promise("manifest_authentic", was_sent, name, sequence, decision)
    log.counts["acknowledged"] = sum(outcome[0] == APPLIED for outcome, _ in outcomes.values())
    check_head_reads(log, sorted(observations), head_reads)


def is_expiry_answer(log, name, payload, code, send_time, reply_time, accepts_expired):
    """Apply the table of "At most once" in docs/history.md. A query has no base version.

    `accepts_expired` is None if the history does not say. A replica of release 0.8.0 ignores it.
    """
    sequence, digest, base_version = payload
    states = log.list_states(send_time, reply_time)
    decision = log.decisions.get((name, sequence))
    if base_version is None:
        is_allowed = code == UNKNOWN or (code == REVOKED and name in states[-1].revoked_names)
    elif code in (STALE, EXPIRED):
        may_be_stale = not accepts_expired or states[0].log_format < 3
        is_expected_code = may_be_stale if code == STALE else accepts_expired is not False
        is_allowed = is_expected_code and base_version < states[-1].min_base_version
    else:
        is_allowed = code == CONFLICT and not (decision and decision.digest == digest)
    return is_allowed and log.sequences.may_be_expired(name, sequence, states[-1].round_count)


def check_outcome(log, outcomes, name, payload, code, value, send_time, reply_time, accepts_expired):
    """`outcomes` has the first terminal outcome of each payload, and the time of that reply."""
    (sequence, digest, _), outcome = payload, (code, value if code == APPLIED else 0)
    key, decision = (name, sequence, digest), log.decisions.get((name, sequence))
    if decision and decision.digest == digest:
        is_logged = code == decision.code and (code != APPLIED or value == decision.version)
    else:
        is_logged = bool(decision) and code == CONFLICT
    first_outcome, first_time = outcomes.get(key, (None, None))
    is_final = code < PENDING and code != REVOKED
    is_later = first_outcome and (is_final or first_time < send_time)
    needs_expiry = not is_logged and (is_later or is_final)
    if needs_expiry and is_expiry_answer(log, name, payload, code, send_time, reply_time, accepts_expired):
        log.counts["answers for expired numbers"] += 1
        if is_final:
            outcomes.setdefault(key, (outcome, reply_time))
        return
    if is_later:
        log.check_promise("outcome_final", first_outcome == outcome, key, first_outcome, outcome)
    if code == REVOKED:
        is_revoked = name in log.list_states(send_time, reply_time)[-1].revoked_names
        log.check_promise("outcome_committed", is_revoked, key)
    elif is_final:
        outcomes.setdefault(key, (outcome, reply_time))
        log.check_promise("outcome_committed", is_logged, key, outcome, decision)


def check_head_reads(log, observations, head_reads):
    times = [time for time, _ in observations]
    highest_versions = list(itertools.accumulate((version for _, version in observations), max, initial=0))
    for send_time, name, version in head_reads:
        min_version = highest_versions[bisect.bisect_left(times, send_time - CLIENT_SKEW_SECONDS)]
        log.check_promise("latest_version", version >= min_version, name, send_time, version, min_version)
