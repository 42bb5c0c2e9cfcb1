"""Checks each reply's permission against the log, and each agent's acting against its replies."""

import hashlib
import math
from collections import defaultdict
from functools import cache
from typing import NamedTuple

from tests.faults.audit.log import DEFAULT_LEASE_SECONDS, REVOKED
from tests.faults.audit.records import DEVICE_LEASE_SECONDS, DEVICE_PREFIX, HOSTILE_PREFIX

POLL_SECONDS = 1.0
"""An agent records a poll's requests, and saves its state, before it records an expiry."""
REVOKED_REFUSAL = 8
NO_PROMOTION, CANARY = -1, 0


@cache
def compute_rollout_rank(key, name):
    agent_id = int.from_bytes(hashlib.blake2b(name.encode(), digest_size=16).digest()[:8], "little") % 2**63
    digest = hashlib.blake2b(agent_id.to_bytes(8, "little"), key=key, digest_size=8).digest()
    return int.from_bytes(digest, "little") / 2**64


def is_permitted(state, name, after_ramps=False):
    fraction = state.shares.get_fractions(state.labels.get(name, frozenset()))[after_ramps]
    return name not in state.revoked_names and compute_rollout_rank(state.rollout_key, name) < fraction


def get_stable_version(state, name):
    if (policy := state.stable_policy) is None:
        return NO_PROMOTION
    return CANARY if compute_rollout_rank(policy.key, name) < policy.canary_fraction else policy.version


def list_permissions(state, name, lacks_stable_support):
    """Return the possible values of `may_act`. `lacks_stable_support` is None if the history does not say."""
    if lacks_stable_support is False or get_stable_version(state, name) in (NO_PROMOTION, CANARY):
        return [is_permitted(state, name)]
    if lacks_stable_support and state.log_format >= 3:  # a replica of release 0.8.0 grants the lease
        return [False]
    return [False, is_permitted(state, name)]


def check_reply(log, states, name, time, seen_version, lacks_stable_support, fields, is_poll):
    """Some head between the request and the reply must explain each field."""
    may_act, is_rolled_back, lease_seconds, stable_version = fields
    is_possible = any(
        may_act in list_permissions(state, name, lacks_stable_support)
        and is_rolled_back == (state.rollback_version > seen_version)
        for state in states
    )
    log.check_promise("permission_committed", is_possible, name, time, fields)
    if may_act and lease_seconds is not None:
        max_seconds = max(state.lease_seconds for state in states)
        # A fetch without sections gets the default lease.
        is_default = lease_seconds == DEFAULT_LEASE_SECONDS and not is_poll and stable_version is None
        log.check_promise("lease_duration", lease_seconds <= max_seconds or is_default, name, lease_seconds)
    if stable_version is not None:
        is_possible = any(stable_version == get_stable_version(state, name) for state in states)
        log.check_promise("stable_policy", is_possible, name, time, stable_version)


class Lease:
    """The rules of "Permission to act" in docs/protocol.md, on the history's clock."""

    def __init__(self):
        self.stop_time = self.renewal_time = self.expiry_time = -math.inf

    def add_stop(self, time):
        self.stop_time, self.expiry_time = max(self.stop_time, time), -math.inf

    def add_renewal(self, send_time, seconds):
        if send_time >= max(self.stop_time, self.renewal_time):
            self.renewal_time, self.expiry_time = send_time, send_time + seconds


class Activity(NamedTuple):
    periods: list
    """The (name, start time, end time) of each period in which a device acted."""
    exchanges: dict
    """By name: the times of each served request and of its reply."""
    unreported_fetch_times: dict
    """By name: a hostile client's first fetch. It has no report, like one of firmware 0.4.0."""


def check_permissions(log, events):
    requests, leases, start_times, periods = {}, defaultdict(Lease), {}, []
    follows_key, exchanges, unreported_fetch_times = {}, defaultdict(list), {}

    has_actions = any(event[0] == "action" for event in events)

    def end_period(name, time):
        """With actions, a period ends with its lease, because each later action is a violation itself."""
        expiry_time = leases[name].expiry_time if has_actions else math.inf
        periods.append(
            (name, start_times.pop(name), time if expiry_time == -math.inf else min(time, expiry_time))
        )

    for kind, time, name, *fields in events:
        lease = leases[name]
        if kind == "request":
            counter, seen_version, target_version, _, _, lacks_stable_support, *_ = *fields, None
            requests[name, counter] = time, seen_version, target_version, lacks_stable_support
            if name.startswith(HOSTILE_PREFIX) and target_version is not None:
                unreported_fetch_times.setdefault(name, time)
            if name in start_times:
                log.check_promise("permission_leased", time < lease.expiry_time + POLL_SECONDS, name, time)
            if name.startswith((DEVICE_PREFIX, HOSTILE_PREFIX)):
                state = log.list_states(time, time)[0]
                if state.replacement_count and name not in state.revoked_names:
                    follows_key.setdefault(name, False)
        elif kind == "permission" and fields[0]:
            start_times.setdefault(name, time)
            log.check_promise("permission_leased", time < lease.expiry_time, name, time)
        elif kind == "permission" and name in start_times:
            end_period(name, time)
            log.counts["stops" if lease.expiry_time == -math.inf else "expiries and restarts"] += 1
        elif kind == "action" and fields[0] is not None:
            log.check_promise("permission_leased", time < lease.expiry_time, name, time)
        elif kind == "reboot":
            lease.add_stop(time)
        elif kind in ("reply", "poll", "refusal"):
            send_time, seen_version, target_version, lacks_stable_support = requests[name, fields[0]]
            states = log.list_states(send_time, time) if log.covers_period(send_time, time) else []
            if states and states[0].replacement_count:
                follows_key[name] = True
            if kind == "refusal":
                add_refusal(log, lease, states, name, time, *fields[1:])
                continue
            outcomes, part = ((), None) if kind == "poll" else fields[2:4]
            may_act, is_rolled_back, lease_seconds, _ = fields = fields[-4:]
            exchanges[name].append((send_time, time))
            if states:
                check_reply(
                    log, states, name, time, seen_version, lacks_stable_support, fields, kind == "poll"
                )
            names_head = part and (target_version == 0 or target_version != part[0])
            if any(code == REVOKED for _, code, _ in outcomes):
                lease.add_stop(math.inf)
            elif not may_act or (is_rolled_back and not names_head):
                lease.add_stop(time)
            elif part or kind == "poll":
                is_device = name.startswith(DEVICE_PREFIX)
                seconds = DEVICE_LEASE_SECONDS if is_device else lease_seconds / log.time_scale
                lease.add_renewal(send_time, seconds)
    check_key_following(log, follows_key)
    for name in list(start_times):
        end_period(name, math.inf)
    return Activity(periods, exchanges, unreported_fetch_times)


def add_refusal(log, lease, states, name, time, reason, is_stop):
    """The stop of a replica without a quorum may be outdated."""
    if reason == REVOKED_REFUSAL:
        if states:
            log.check_promise("permission_committed", name in states[-1].revoked_names, name, time)
        lease.add_stop(math.inf)
    elif is_stop:
        lease.add_stop(time)


def check_key_following(log, follows_key):
    """`follows_key` says whether each client got any reply to a request after a key's replacement."""
    for name, has_reply in follows_key.items():
        if name.startswith(HOSTILE_PREFIX):
            log.check_promise("old_key_ignored", not has_reply, name)
        elif name.startswith(DEVICE_PREFIX):
            log.check_promise("new_key_followed", has_reply, name)
        else:
            log.counts["other agents with the new key"] += 1
