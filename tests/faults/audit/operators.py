"""Checks what operators were told against the log. Their commands must be sequential."""

import math

from tests.faults.audit.permissions import is_permitted
from tests.faults.audit.records import ADMINISTRATOR, CLIENT_SKEW_SECONDS

CONFIRMED, UNCONFIRMED = 0, 3
"""The exit codes of a change that is in effect."""
ROLES = [None, "viewer", "operator", ADMINISTRATOR]
OPERATOR_SUBJECTS = {
    ("rollout", "set"),
    ("rollout", "promote"),
    ("training", "pause"),
    ("training", "rollback"),
    ("agents", "quarantine"),
}
"""By "Operators and roles" in docs/operations.md. Every other change needs an administrator."""
EVENT_SUBJECTS = {("training", "rollback"), ("training", "update"), ("keys", "replace")}
"""These commands need an entry of their own. Any other may find its value set already."""


def list_requested_changes(log, arguments):
    """Return the subject of each `log.Change` that a command requests, and a predicate of its value."""

    def match_value(expected):
        return lambda value: value == expected

    match arguments:
        case ["rollout", "set", fraction]:
            return [(("rollout", "set"), match_value((float(fraction), 0)))]
        case ["rollout", "set", fraction, "--ramp-seconds", seconds]:
            return [(("rollout", "set"), match_value((float(fraction), float(seconds))))]
        case ["rollout", "promote", version]:
            return [(("rollout", "promote"), lambda value: value[0] == log.policy_digests.get(int(version)))]
        case ["rollout", "canary", fraction]:
            return [(("rollout", "promote"), lambda value: value[1] == float(fraction))]
        case ["training", "rollback", version]:
            return [(("training", "rollback"), match_value(log.policy_digests.get(int(version))))]
        case ["training", "pause" | "resume" as action]:
            return [(("training", "pause"), match_value(action == "pause"))]
        case ["training", "configure", *assignments]:
            pairs = (assignment.split("=") for assignment in assignments)
            return [(("training", "configure", name), match_value(float(value))) for name, value in pairs]
        case ["agents", "revoke", *names]:
            return [(("agents", "revoke", name), match_value(True)) for name in names]
        case ["agents", "quarantine" | "release" as action, *names]:
            return [(("agents", "quarantine", name), match_value(action == "quarantine")) for name in names]
        case ["operators", "add", name, "--role", role, *_]:
            return [(("operators", "add", name), match_value(role))]
        case ["operators", "revoke", name]:
            return [(("operators", "add", name), match_value(None))]
        case ["training", "update", *_] | ["keys", "replace", *_]:
            return [(tuple(arguments[:2]), match_value(True))]
        case ["rollout", "show"] | ["training", "coverage"]:
            return []
    raise ValueError(f"the audit does not model {arguments=}")


def has_role(state, operator, subjects):
    required_roles = [
        "operator" if subject[:2] in OPERATOR_SUBJECTS else ADMINISTRATOR for subject in subjects
    ]
    return ROLES.index(state.roles.get(operator)) >= max(map(ROLES.index, ["viewer", *required_roles]))


def check_command(log, command):
    """Also record when its entry was known to be committed, which the checks of the replies use."""
    start_time, end_time, exit_code = command["start_time"], command["end_time"], command["exit_code"]
    details, requests = (start_time, command["arguments"]), list_requested_changes(log, command["arguments"])
    first_index, last_index = log.find_index_range(start_time, end_time)
    subjects, is_served = [subject for subject, _ in requests], exit_code in (CONFIRMED, UNCONFIRMED)
    states = log.states[first_index : last_index + 1]
    is_allowed = any(has_role(state, command["operator"], subjects) for state in states)
    log.check_promise("role_enforced", is_allowed or not is_served, *details)
    log.counts[f"commands with exit code {exit_code}" if is_allowed else "forbidden commands"] += 1
    for subject, is_requested in requests if is_served else ():
        changes = [change for change in log.changes if change.subject == subject]
        earlier_changes = [change for change in changes if change.index <= first_index]
        candidates = [change for change in changes if first_index < change.index <= last_index]
        if subject not in EVENT_SUBJECTS:
            candidates += earlier_changes[-1:]
        index = next((change.index for change in candidates if is_requested(change.value)), None)
        if index is None and not earlier_changes and subject == ("training", "pause") and is_requested(False):
            index = 1
        log.check_promise("change_committed", index, *details)
        if index:
            log.add_commit_time(index, end_time + CLIENT_SKEW_SECONDS)
            if exit_code == CONFIRMED:
                log.check_promise("change_confirmed", command["repository_index"] >= index, *details)


def check_commands(log, commands):
    """A command that failed may still take effect, but once at most, and not after a later one."""
    for command in commands:
        check_command(log, command)
    last_start_times = {}
    for change in log.changes:
        if not change.operator or change.operator.startswith("replica:"):
            continue
        is_allowed = has_role(log.states[change.index - 1], change.operator, [change.subject])
        log.check_promise("role_enforced", is_allowed, change)
        end_time = log.creation_times[change.index] + log.clock_skew_seconds
        start_times = [
            command["start_time"]
            for command in commands
            if last_start_times.get(change.subject, -math.inf) < command["start_time"] <= end_time
            and command["operator"] == change.operator
            for subject, is_requested in list_requested_changes(log, command["arguments"])
            if subject == change.subject and is_requested(change.value)
        ]
        log.check_promise("change_requested", start_times, change)
        if start_times:
            last_start_times[change.subject] = start_times[0]


def check_stop_counts(log, commands, acting_periods):
    """`rollout show` must count each agent that acted outside the rollout during the whole command."""
    for command in commands:
        if command["arguments"] == ["rollout", "show"] and command["exit_code"] == CONFIRMED:
            states = log.list_states(command["start_time"], command["end_time"])
            acting_count = sum(
                not any(is_permitted(state, name) for state in states)
                for name, start_time, end_time in acting_periods
                if start_time < command["start_time"] and command["end_time"] < end_time
            )
            stated_count = command["output"]["unstopped_count"]
            log.check_promise("stop_counted", stated_count >= acting_count, stated_count, acting_count)
            log.counts["agents acting during `rollout show`"] += acting_count
