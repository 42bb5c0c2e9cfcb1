"""Checks the weights on which devices act, by "Stable policy" in docs/protocol.md, and the C client."""

from collections import Counter, defaultdict

from tests.faults.audit.log import APPLIED
from tests.faults.audit.permissions import CANARY, NO_PROMOTION, get_stable_version, list_permissions


def check_actions(log, events):
    """A device knows a state from between the last request whose reply named its stable version, and now."""
    send_times, informed_times = {}, defaultdict(float)
    continuations = {}
    """The version on which a device may continue, and the last rollback that it has survived."""
    for kind, time, name, *fields in events:
        if kind == "request":
            send_times[name, fields[0]] = time
        elif kind in ("reply", "poll") and fields[-1] is not None:
            informed_times[name] = max(informed_times[name], send_times[name, fields[0]])
        elif kind == "reboot" or (kind == "action" and fields[0] is None):
            continuations.pop(name, None)
        elif kind == "action" and log.covers_period(informed_times[name], time):
            states = log.list_states(informed_times[name], time)
            check_action(log, continuations, states, name, time, *fields)


def check_action(log, continuations, states, name, time, version, digest):
    log.check_promise(
        "version_immutable", log.policy_digests.setdefault(version, digest) == digest, name, time
    )
    previous_version, rollback_version = continuations.pop(name, (None, 0))
    is_allowed = False
    for state in states:
        stable_version = get_stable_version(state, name)
        if stable_version in (NO_PROMOTION, CANARY):
            is_named = version >= state.rollback_version
        else:
            is_named = digest == log.policy_digests[stable_version]
        is_continued = version == previous_version and state.rollback_version <= rollback_version
        if is_continued or (is_named and stable_version != CANARY):
            continuations[name] = version, state.rollback_version
        is_allowed |= is_named or is_continued
    log.check_promise("acting_policy", is_allowed, name, time, version, get_stable_version(states[-1], name))


def check_c_devices(log, events, activity):
    """Also add their exchanges and their periods of acting to `activity`."""
    applied_versions, gradient_counts, outcomes = defaultdict(list), Counter(), {}
    for (name, _), decision in log.decisions.items():
        if decision.code == APPLIED:
            applied_versions[name, decision.base_version].append(decision.version)
    for kind, time, name, *fields in events:
        if kind == "c_gradient":
            gradient_counts[name, fields[0]] += 1
            outcomes.pop(name, None)
        elif kind == "c_action" and fields[0]:
            activity.periods.append((name, activity.exchanges[name][-1][1], time))
        elif kind == "c_fetch":
            activity.exchanges[name].append((fields[0], time))
            if log.covers_period(fields[0], time):
                check_c_fetch(log, log.list_states(fields[0], time), name, time, *fields[1:])
        elif kind == "c_outcome":
            send_time, base_version, exit_code, version = fields
            if not exit_code and name not in outcomes and log.covers_period(send_time, time):
                log.check_promise(
                    "outcome_committed", version in applied_versions[name, base_version], name, time
                )
            first_outcome = outcomes.setdefault(name, (exit_code, version))
            log.check_promise("outcome_final", first_outcome == (exit_code, version), name, time)
    for key, count in gradient_counts.items():
        log.check_promise("at_most_once", len(applied_versions[key]) <= count, key, applied_versions[key])


def check_c_fetch(log, states, name, time, version, digest, may_act):
    is_durable = version == 0 or version in log.policy_digests
    log.check_promise("version_durable", is_durable, name, time, version)
    log.check_promise(
        "version_immutable", log.policy_digests.setdefault(version, digest) == digest, name, time
    )
    log.check_promise("latest_version", version >= states[0].version, name, time, version)
    is_possible = any(may_act in list_permissions(state, name, lacks_stable_support=True) for state in states)
    log.check_promise("permission_committed", is_possible, name, time, may_act)
    log.counts["C fetches"] += 1
