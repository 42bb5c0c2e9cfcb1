"""Checks what commands print against the log's states, and against what the devices did."""

import bisect
import math

from tests.faults.audit.log import MIN_ROLLOUT_RELEASE
from tests.faults.audit.permissions import is_permitted

ONLINE_SECONDS = 600
"""In fleet time, by "Waiting for a stop" in docs/rollout.md."""


def find_acting_count(command, state, activity):
    """Return the possible `acting_count` that is nearest to the command's.

    It includes firmware 0.4.0, which ignores the rollout. Such a device may count from its first fetch,
    and must count once the log records its release.
    """
    names = {name for name in state.labels if is_permitted(state, name)}
    fetched_names = {
        name for name, time in activity.unreported_fetch_times.items() if time < command.end_time
    }
    logged_names = {
        name for name in fetched_names if state.firmware_releases.get(name, math.inf) < MIN_ROLLOUT_RELEASE
    }
    stated_count = command.output.get("acting_count", 0)
    return min(max(stated_count, len(names | logged_names)), len(names | fetched_names))


def describe_rollout(command, state, activity):
    policy = state.stable_policy
    return {
        "device_count": len(state.labels.keys() - state.revoked_names),
        "acting_count": find_acting_count(command, state, activity),
        "lease_hours": state.lease_seconds / 3600,
        "stable_policy": policy and (policy.version, policy.canary_fraction),
    }


def get_output_pair(command, state, activity):
    """Return the checked part of the command's output, and what that is in `state`."""
    output, names = command.output, command.select_names(state)
    revoked_count, quarantined_count = len(names & state.revoked_names), len(names & state.quarantined_names)
    match command.words:
        case "rollout", "show" | "set":
            expected = {
                key: value
                for key, value in describe_rollout(command, state, activity).items()
                if key in output
            }
            if policy := output.get("stable_policy"):
                output = output | {"stable_policy": (policy["version"], policy["canary_fraction"])}
        case "rollout", "devices" if not command.get_option("--unstopped"):
            return {row["name"] for row in output}, {
                name for name in state.labels if is_permitted(state, name)
            }
        case "agents", "list":
            return {
                (
                    row["name"],
                    frozenset(row["labels"].items()),
                    row["is_revoked"],
                    row.get("is_quarantined", False),
                )
                for row in output
            }, {
                (name, labels, name in state.revoked_names, name in state.quarantined_names)
                for name, labels in state.labels.items()
                if command.labels <= labels
            }
        case "agents", "revoke":
            expected = {"revoked_count": len(names) - revoked_count, "already_revoked_count": revoked_count}
        case "agents", "quarantine":
            expected = {
                "quarantined_count": len(names) - quarantined_count,
                "already_quarantined_count": quarantined_count,
            }
        case "agents", "release":
            expected = {
                "released_count": quarantined_count,
                "not_quarantined_count": len(names) - quarantined_count,
            }
        case "agents", "enrol":
            added_count = sum(row["name"] not in state.labels for row in command.rows)
            expected = {"device_count": len(command.rows), "added_count": added_count}
        case "operators", "list":
            active_roles = {row["name"]: row["role"] for row in output if row["state"] == "active"}
            revoked_names = {row["name"] for row in output if row["is_revoked"]}
            return (active_roles, any(map(state.roles.get, revoked_names))), (
                {name: state.roles.get(name) for name in active_roles},
                False,
            )
        case "cluster", "add":
            return state.replica_phases.get(output["name"]) in ("joining", "active"), True
        case "cluster", "remove":
            return {state.replica_phases.get(name) for name in command.operands}, {"removed"}
        case "versions", "verify":
            expected = {"is_valid": True}
        case _:
            return None
    return {key: output[key] for key in expected}, expected


def check_output(log, command, states, activity):
    if command.words == ("versions", "list"):
        for row in command.output:
            expected_digest = log.policy_digests.get(
                row["version"], not row["version"] and row["policy_digest"]
            )
            log.check_promise(
                "output_correct", row["policy_digest"] == expected_digest, *command.details, row
            )
    elif command.words == ("repository", "verify"):
        is_complete = command.output["head_index"] >= log.find_confirmed_index(command.start_time)
        log.check_promise(
            "change_confirmed", is_complete or command.output.get("replaced_by"), *command.details
        )
    elif pairs := list(filter(None, (get_output_pair(command, state, activity) for state in states))):
        is_possible = any(actual == expected for actual, expected in pairs)
        log.check_promise("output_correct", is_possible, *command.details, *pairs[-1])


def list_acting_names(activity, start_time, end_time):
    return {name for name, start, end in activity.periods if start < start_time and end_time < end}


def find_last_exchange(activity, name, time):
    """Return the times of the request and the reply of the last exchange that renewed or ended the lease."""
    exchanges = activity.exchanges[name]
    index = bisect.bisect_right(exchanges, time, key=lambda exchange: exchange[1])
    return exchanges[index - 1] if index else (0, 0)


def check_stop_counts(log, command, states, activity):
    """They must cover each device that acted during the whole command."""
    acting_names = list_acting_names(activity, command.start_time, command.end_time)
    unstopped_names = {
        name for name in acting_names if not any(is_permitted(state, name) for state in states)
    }
    if command.get_option("--unstopped"):
        missing_names = unstopped_names - {row["name"] for row in command.output}
        log.check_promise("stop_counted", not missing_names, *command.details, missing_names)
    elif "unstopped_count" in command.output:
        stated_count = command.output["unstopped_count"]
        log.check_promise(
            "stop_counted", stated_count >= len(unstopped_names), *command.details, unstopped_names
        )
        log.counts["agents acting during `rollout show`"] += len(unstopped_names)
    if "rolled_back_count" in command.output:
        names = {
            name
            for name in acting_names
            if find_last_exchange(activity, name, command.end_time)[1] < states[0].rollback_time
            and all(is_permitted(state, name) for state in states)
        }
        log.check_promise(
            "stop_counted", command.output["rolled_back_count"] >= len(names), *command.details, names
        )
        log.counts["agents acting after a rollback"] += len(names)


def check_wait(log, command, activity):
    """Count every device as stopped that may be, and as awaited only those that certainly are online."""
    index = next((change.index for change in log.changes if change.reason == command.reason), None)
    if not index:
        return
    time, later_states = (
        log.creation_times[index],
        log.states[index : log.find_index_range(0, command.end_time)[1] + 1],
    )
    names = {
        name
        for name in log.states[index].labels
        if is_permitted(log.states[index - 1], name)
        and not is_permitted(log.states[index], name, after_ramps=True)
    }
    acting_names = names & list_acting_names(activity, time, command.end_time)
    awaited_names = {
        name
        for name in acting_names
        if find_last_exchange(activity, name, time)[0] > time - ONLINE_SECONDS / 2 / log.time_scale
        and not any(is_permitted(state, name, after_ramps=True) for state in later_states)
    }
    stopped_count = len(names - acting_names)
    required_count = float(command.get_option("--wait")) * (stopped_count + len(awaited_names))
    log.check_promise(
        "wait_complete",
        stopped_count >= round(required_count, 6),
        *command.details,
        stopped_count,
        awaited_names,
    )


def check_outputs(log, commands, activity):
    for command in commands:
        if command.record.get("is_fenced"):
            log.check_promise("fenced_unconfirmed", command.exit_code, *command.details)
        if (
            command.is_served
            and command.output is not None
            and log.covers_period(command.start_time, command.end_time)
        ):
            states = log.list_states(command.start_time, command.end_time)
            check_output(log, command, states, activity)
            if command.words[0] == "rollout":
                check_stop_counts(log, command, states, activity)
            if command.words == ("rollout", "set") and command.get_option("--wait"):
                check_wait(log, command, activity)
