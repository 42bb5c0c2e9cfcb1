"""The check of permissions follows withheld leases, and rollout entries that hold only a change."""

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import (
    FormatUpgrade,
    Promotion,
    Ramp,
    RampStep,
    Rollout,
    RolloutCommand,
    StablePolicy,
    Step,
)
from fleetgrad.coordinator.promotion import create_promotion
from fleetgrad.protocol.messages import Fetch, Request
from fleetgrad.simulation.history.recorder import EventListener
from tests.coordinator.harness import SPEC, Coordinator
from tests.history.records import WITHHELD_LEASE_CASES, create_log, get_policy_digest, list_violations
from tests.history.test_checker import create_poll

START = Rollout(b"key", 1.0)


def create_promoted_log(log_format, canary_fraction):
    promotion = Promotion(StablePolicy(1, 0, canary_fraction, b""), Step(1, b"", get_policy_digest(1)))
    return create_log(FormatUpgrade(log_format), promotion)


def create_marked_poll(time, may_act, lacks_support, seen_version):
    request, reply = create_poll(time, may_act)
    return [replace(request, highest_version_seen=seen_version, lacks_stable_support=lacks_support), reply]


@pytest.mark.parametrize(*WITHHELD_LEASE_CASES)
def test_lease_in_the_stable_group(log_format, canary_fraction, lacks_support, may_act, expected):
    events = create_marked_poll(0, may_act, lacks_support, seen_version=1)
    assert list_violations(events, create_promoted_log(log_format, canary_fraction)) == expected


def test_withheld_lease_shows_that_the_promotion_is_committed():
    log, withheld = create_promoted_log(3, 0.0), create_marked_poll(5, False, True, seen_version=0)
    assert list_violations(create_marked_poll(0, True, True, seen_version=0) + withheld, log) == []
    assert list_violations(withheld + create_marked_poll(9, True, True, seen_version=0), log) == [
        "permission_committed"
    ]


@pytest.mark.parametrize("has_submission", [False, True])
@pytest.mark.parametrize(
    "fields",
    [
        {"fetch": Fetch(0)},
        {"fetch": Fetch(0), "has_sections": True},
        {"fetch": Fetch(0), "has_sections": True, "held_version": 0},
    ],
)
def test_recorder_marks_exactly_the_requests_whose_lease_a_gateway_withholds(fields, has_submission):
    coordinator, events = Coordinator(log_format=3), []
    coordinator.commit_versions(1)
    coordinator.commit(create_promotion(coordinator.archive, 1, 0.0, ""))
    client = coordinator.clients[0]
    fields = {**fields, "submission": client.create_submission() if has_submission else None}
    EventListener(events.append, lambda: 0.0).record_request("a", Request(1, SPEC.fingerprint, **fields), 0.0)
    assert events[0].lacks_stable_support is not client.request(**fields)[0].may_act


@pytest.mark.parametrize(
    ("seconds", "step_count", "may_act", "expected"),
    [
        (0, 0, False, []),
        (1, 1, False, []),
        (1, 0, False, ["permission_committed"]),
        (600, 1, True, ["ramp_gradual"]),
    ],
)
def test_rollout_entries_that_hold_only_a_change(seconds, step_count, may_act, expected):
    command = RolloutCommand(Ramp({}, 0.0, False, seconds, b"id"), "")
    log = create_log(START, command, *(RampStep(b"id", index + 1) for index in range(step_count)))
    assert list_violations(create_poll(0, may_act), log) == expected
