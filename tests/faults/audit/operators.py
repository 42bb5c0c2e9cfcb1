"""Checks what operators were told against the log: that their changes are in it, and that no others are."""

import functools
import math
import operator
from collections import defaultdict

from tests.faults.audit.arguments import CONFIRMED, FAILED
from tests.faults.audit.records import ADMINISTRATOR, CLIENT_SKEW_SECONDS

ROLES = [None, "viewer", "operator", ADMINISTRATOR]
OPERATOR_SUBJECTS = {
    ("rollout", "set"),
    ("rollout", "promote"),
    ("training", "pause"),
    ("training", "rollback"),
    ("agents", "quarantine"),
}
"""By "Operators and roles" in docs/operations.md. Every other change needs an administrator."""
EVENT_SUBJECTS = {("training", "rollback"), ("keys", "replace"), ("keys", "replace-metrics-token")}
"""These commands need an entry of their own. Any other may find its value set already."""
READ_COMMANDS = {
    *(("rollout", word) for word in ("show", "devices")),
    *(("agents", word) for word in ("list", "show", "suspects")),
    *(("training", word) for word in ("coverage", "audit")),
    *(("versions", word) for word in ("list", "verify")),
    ("operators", "list"),
    *(("keys", word) for word in ("show", "update-files")),
    ("cluster", "status"),
}
PROCEDURE_GROUPS = ("cluster", "backup", "repository")
"""The campaign repeats these commands until they succeed, and `outputs.py` checks their results."""
UNAVAILABILITY_ERRORS = ("no replica served", "repository")
MAX_COMMAND_SKEW_SECONDS = 1.0


def match_value(expected):
    return lambda value: value == expected


def match_job(assignments):
    def has_assignments(job):
        pairs = (assignment.split("=") for assignment in assignments)
        return all(
            functools.reduce(operator.getitem, key.split("."), job) == float(value) for key, value in pairs
        )

    return has_assignments


def list_requested_changes(log, command, names):
    """Return the subject of each `log.Change` that a command requests, and a predicate of its value.

    `names` are the devices that it selects.
    """
    match *command.words, *command.operands:
        case "rollout", "set", _:
            return [(command.words, match_value(command.share_command))]
        case "rollout", "promote", version:
            digest = log.policy_digests.get(int(version))
            return [(command.words, lambda value: value.digest == digest and value.keeps_canary_fraction)]
        case "rollout", "canary", text:
            return [
                (
                    ("rollout", "promote"),
                    lambda value: value.canary_fraction == float(text) and value.keeps_digest,
                )
            ]
        case "training", "rollback", version:
            return [(command.words, match_value(log.policy_digests.get(int(version))))]
        case "training", "pause" | "resume" as action:
            return [(("training", "pause"), match_value(action == "pause"))]
        case "training", "configure", *assignments:
            pairs = (assignment.split("=") for assignment in assignments)
            return [((*command.words, name), match_value(float(value))) for name, value in pairs]
        case "training", "update", _:
            return [(command.words, match_job(command.options["--set"]))]
        case "agents", "revoke", *_:
            return [((*command.words, name), match_value(True)) for name in names]
        case "agents", "quarantine" | "release" as action, *_:
            return [(("agents", "quarantine", name), match_value(action == "quarantine")) for name in names]
        case "agents", "enrol", _:
            return [
                ((*command.words, row["name"]), (frozenset(row.items()) - {("name", row["name"])}).issubset)
                for row in command.rows
            ]
        case "agents", "rotate-key", name:
            return [
                (
                    (*command.words, name),
                    lambda key: not command.output or key == command.output["public_key"],
                )
            ]
        case "operators", "add", name:
            return [((*command.words, name), match_value(command.get_option("--role")))]
        case "operators", "revoke", name:
            return [(("operators", "add", name), match_value(None))]
        case "keys", "replace" | "replace-metrics-token":
            return [(command.words, match_value(True))]
        case group, *_ if group in PROCEDURE_GROUPS or command.words in READ_COMMANDS:
            return []
    raise ValueError(f"the audit does not model arguments={command.arguments}")


def has_role(state, operator, subjects):
    required_roles = [
        "operator" if subject[:2] in OPERATOR_SUBJECTS else ADMINISTRATOR for subject in subjects
    ]
    return ROLES.index(state.roles.get(operator)) >= max(map(ROLES.index, ["viewer", *required_roles]))


def is_valid(log, command, state):
    """Return whether the arguments name only what exists in `state`."""
    match *command.words, *command.operands:
        case "agents", "revoke" | "quarantine" | "release", *_:
            return bool(names := command.select_names(state)) and names <= state.labels.keys()
        case "rollout", "set", _:
            return not command.labels or bool(command.select_names(state))
        case ("rollout", "promote", version) | ("training", "rollback", version):
            return int(version) <= state.version and (version == "0" or int(version) in log.policy_digests)
        case "rollout", "canary", _:
            return state.stable_policy is not None
        case "operators", "revoke", name:
            return name in state.roles and name != command.operator
    return True


def is_stop(command):
    if command.words == ("rollout", "set"):
        return not command.share_command.fraction
    return command.words in {("training", "pause"), ("agents", "revoke"), ("agents", "quarantine")}


def check_exit_code(log, command, states, subjects):
    """A valid command fails only because the cluster is unavailable, or because of a concurrent change."""
    if command.record.get("is_interrupted") or "error" not in command.record:
        return
    details = (*command.details, command.exit_code, command.error[-300:])
    is_clear = "Traceback" not in command.error and (command.is_served or command.exit_code == FAILED)
    log.check_promise("clear_error", is_clear, *details)
    if command.words[0] in PROCEDURE_GROUPS:
        return
    validities = [is_valid(log, command, state) for state in states]
    if not any(validities) and command.words != ("rollout", "set"):  # an earlier share may have its labels
        log.check_promise("invalid_refused", not command.is_served, *details)
    elif all(validities) and all(has_role(state, command.operator, subjects) for state in states):
        first_index, last_index = log.find_index_range(
            command.start_time - MAX_COMMAND_SKEW_SECONDS, command.end_time
        )
        has_conflict = "concurrent" in command.error and any(
            first_index < change.index <= last_index and change.reason != command.reason
            for change in log.changes
        )
        is_excused = (
            command.is_wait_failure
            or any(text in command.error for text in UNAVAILABILITY_ERRORS)
            or (has_conflict and not is_stop(command))
        )
        log.check_promise("valid_served", command.is_served or is_excused, *details)


def find_change_index(log, command, subject, is_requested):
    """Return the index of the command's entry, or else of the first that can have given it its value."""
    first_index, last_index = log.find_index_range(command.start_time, command.end_time)
    changes = [change for change in log.changes if change.subject == subject]
    earlier_changes = [change for change in changes if change.index <= first_index]
    candidates = [change for change in changes if first_index < change.index <= last_index]
    own_changes = [change for change in candidates if command.reason and change.reason == command.reason]
    if own_changes or (command.reason and subject[0] == "rollout"):
        candidates = own_changes
    elif subject not in EVENT_SUBJECTS:
        if not earlier_changes and subject[1] in ("pause", "quarantine") and is_requested(False):
            return 1
        # With a `repository_index`, the later entry is the stricter choice.
        position = len(candidates) if "repository_index" in command.record else 0
        candidates[position:position] = earlier_changes[-1:]
    return next((change.index for change in candidates if is_requested(change.value)), None)


def check_command(log, command):
    """Also record when its entry was known to be committed, which the checks of the replies use."""
    states = log.list_states(command.start_time, command.end_time)
    names = set.intersection(*(command.select_names(state) for state in states))
    requests = list_requested_changes(log, command, names)
    subjects = [subject for subject, _ in requests]
    if is_covered := log.covers_period(command.start_time, command.end_time):
        is_allowed = any(has_role(state, command.operator, subjects) for state in states)
        log.check_promise("role_enforced", is_allowed or not command.is_served, *command.details)
        log.counts[
            f"commands with exit code {command.exit_code}" if is_allowed else "forbidden commands"
        ] += 1
        check_exit_code(log, command, states, subjects)
    elif command.exit_code != CONFIRMED:
        return  # a restore may have lost it
    for subject, is_requested in requests if command.is_served or command.is_wait_failure else ():
        index = find_change_index(log, command, subject, is_requested)
        log.check_promise(
            "change_committed" if is_covered else "change_confirmed", index, *command.details, subject
        )
        if index:
            log.add_commit_time(index, command.end_time + CLIENT_SKEW_SECONDS)
            if command.exit_code == CONFIRMED:
                log.confirmations.append((index, command.end_time))
                if "repository_index" in command.record:
                    log.check_promise(
                        "change_confirmed", command.record["repository_index"] >= index, *command.details
                    )


def check_commands(log, commands):
    """A command that failed may still take effect, but once at most, and not after one that began later."""
    requests = defaultdict(list)
    for command in commands:
        if command.end_time <= log.end_time:
            check_command(log, command)
        states = log.list_states(command.start_time, command.end_time)
        names = set.union(*(command.select_names(state) for state in states))
        for subject, is_requested in list_requested_changes(log, command, names):
            requests[subject].append((command, is_requested))
    last_start_times = defaultdict(lambda: -math.inf)
    for change in log.changes:
        if not change.operator or change.operator.startswith("replica:"):
            continue
        is_allowed = has_role(log.states[change.index - 1], change.operator, [change.subject])
        log.check_promise("role_enforced", is_allowed, change)
        if change.subject[1] == "enrol" and change.subject not in requests:
            continue  # `fleetgrad fleet` enrols its own devices
        time, last_start_time = log.creation_times[change.index], last_start_times[change.subject]
        causes = [
            (command, is_requested)
            for command, is_requested in requests[change.subject]
            if command.start_time <= time + log.clock_skew_seconds
            and command.end_time >= (time - log.clock_skew_seconds if command.is_served else last_start_time)
            and command.operator == change.operator
            and command.reason in (None, change.reason)
            and is_requested(change.value)
        ]
        log.check_promise("change_requested", causes, change)
        if causes:
            requests[change.subject].remove(cause := min(causes, key=lambda cause: cause[0].end_time))
            last_start_times[change.subject] = max(last_start_time, cause[0].start_time)
