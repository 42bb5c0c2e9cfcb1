"""The audit's checker names each seeded violation of the promises that the operators' campaign adds."""

import json
import math

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.config.replica import Membership, ReplicaEndpoints, ReplicaPhase, ReplicaRecord
from fleetgrad.coordinator import entries
from fleetgrad.coordinator.entries import Rollout, Step
from fleetgrad.coordinator.ramps import advance_ramp, apply_command
from fleetgrad.coordinator.rollout import find_current_share
from fleetgrad.protocol.messages import DeviceSettings, OutcomeCode
from fleetgrad.simulation.history.events import RequestSent
from tests.faults.audit.checker import audit_epochs
from tests.faults.audit.convergence import list_unconverged_devices
from tests.faults.audit.shares import ShareCommand, Shares
from tests.faults.audit.test_audit_operations import START, STOP, Record
from tests.history.records import create_record, get_policy_digest

NORTH, SOUTH = ["north-1", "north-2"], ["south-1", "south-2", "south-3"]
RESTORED_VERSION = 2**42


class CampaignRecord(Record):
    """Versions 1 and 2 exist, and the devices of NORTH and SOUTH have their `region`, by time 3."""

    def __init__(self):
        super().__init__()
        self.add_versions(1, 2)
        devices = [entries.Device(name, b"", {"region": name[:5]}) for name in NORTH + SOUTH]
        self.add_entry(3, entries.Enrolment(devices))
        self.add_round(3.5)
        self.rollout = START

    def set_share(self, time, fraction, region=None, options="", **fields):
        labels, reason = {"region": region} if region else {}, f"command-{time}"
        self.rollout = apply_command(self.rollout, entries.Ramp(labels, fraction, False, 0, b"id"), reason)
        options += f" --label region={region}" * bool(region)
        self.add_command(time, f"rollout set {fraction} {options} --reason {reason}", self.rollout, **fields)

    def promote_version(self, time, source_version, version, canary_fraction=0.0):
        policy = entries.StablePolicy(version, source_version, canary_fraction, b"canary")
        self.add_entry(time, entries.Promotion(policy, Step(version, b"", get_policy_digest(source_version))))

    def add_action(self, time, version, weights_version=None):
        digest = version and get_policy_digest(weights_version or version).hex()
        self.events.append(["action", time, NORTH[0], version, digest])

    def list_violations(self, period=(-math.inf, math.inf), waits=()):
        events = json.loads(msgspec.json.encode(self.events))
        report = audit_epochs([(self.server_key, [self.entries], period)], events, self.commands, waits)
        return sorted(report["violation_counts"])


@pytest.fixture
def record():
    return CampaignRecord()


def create_share_command(text):
    fraction, *labels = text.split()
    return ShareCommand(
        float(fraction), frozenset((label, "x") for label in labels if label != "keep"), "keep" in labels
    )


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ("0.5 a, 0.25", 0.25),
        ("0.5 a, 0.25 keep", 0.5),
        ("0.5 c, 0.25 keep", 0.25),
        ("0 a, 0.25", 0),
        ("0 a, 0.25 b", 0),
        ("0 a, 0.25 a", 0.25),
        ("0 a, 0.5 a b, 0.25", 0.25),
        ("0 a, 0.5 a b, 0 a, 0.25", 0),
        ("0 a, 0.5 a b, 0, 0.25", 0),
        ("0 a, 0.5 a, 0, 0.25", 0.25),
        ("0 a, 0 b, 0.5 a", 0),
    ],
)
def test_share_of_a_device_with_two_labels_follows_the_manual(commands, expected):
    shares = Shares()
    for text in commands.split(","):
        shares = shares.add_command(create_share_command(text))
    assert shares.get_fractions(frozenset({("a", "x"), ("b", "x")})) == (expected, expected)


_LABELS = st.dictionaries(st.sampled_from("abc"), st.just("x"))
_COMMANDS = st.tuples(_LABELS, st.sampled_from([0.0, 0.25, 0.5, 1.0]), st.booleans(), st.sampled_from([0, 4]))


@given(st.lists(_COMMANDS | st.integers(0, 9), max_size=12), _LABELS)
def test_model_and_product_give_each_device_the_same_share(steps, device_labels):
    """An integer advances one of the running ramps."""
    rollout, shares = START, Shares()
    for index, step in enumerate(steps):
        if isinstance(step, tuple):
            (labels, fraction, keeps_labels, seconds), ramp_id = step, bytes([index])
            rollout = apply_command(
                rollout, entries.Ramp(labels, fraction, keeps_labels, seconds, ramp_id), ""
            )
            command = ShareCommand(fraction, frozenset(labels.items()), keeps_labels, seconds)
            shares = shares.add_command(command, ramp_id if seconds else None)
        elif ramps := [ramp for ramp in rollout.ramps if ramp.progress < 1]:
            ramp = ramps[step % len(ramps)]
            rollout = advance_ramp(rollout, ramp.ramp_id, ramp.step_index + 1)
            shares = shares.advance_ramp(ramp.ramp_id, (ramp.step_index + 1) / ramp.step_count)
        expected = find_current_share(rollout, device_labels).fraction
        assert shares.get_fractions(frozenset(device_labels.items()))[0] == expected


@pytest.mark.parametrize(
    ("name", "may_act", "expected"),
    [
        (NORTH[0], False, []),
        (NORTH[0], True, ["permission_committed"]),
        (SOUTH[0], True, []),
        (SOUTH[0], False, ["permission_committed"]),
    ],
)
def test_exclusion_follows_the_commands_and_not_the_entries(record, name, may_act, expected):
    record.set_share(5, 0, "north")
    record.add_command(7, "rollout set 1 --reason second", Rollout(b"key", 1.0, (), "second"))
    record.add_poll(10, may_act, name=name)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("selector", "indexes", "revoked_count", "expected"),
    [
        ("--label region=north", [3, 4], 2, []),
        ("--label region=north", [3], 2, ["change_committed"]),
        ("--label region=north", [3, 4, 5], 2, ["change_requested"]),
        ("--label region=north", [3, 4], 1, ["output_correct"]),
        ("--file table.csv", [3, 4], 2, []),
        ("--file table.csv", [4], 2, ["change_committed"]),
    ],
)
def test_revocation_of_a_selection(record, selector, indexes, revoked_count, expected):
    output = {"revoked_count": revoked_count, "already_revoked_count": 0}
    rows = [{"name": name} for name in NORTH] * ("--file" in selector)
    record.add_command(5, f"agents revoke {selector}", entries.Revocation(indexes), output=output, rows=rows)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("region", "expected"), [("south", []), ("west", ["change_committed", "change_requested"])]
)
def test_enrolment_commits_the_labels_of_its_file(record, region, expected):
    body = entries.Enrolment([entries.Device(NORTH[0], b"", {"region": region})])
    record.add_command(5, "agents enrol table.csv", body, rows=[{"name": NORTH[0], "region": "south"}])
    assert record.list_violations() == expected


@pytest.mark.parametrize(("second_start_time", "expected"), [(5.5, []), (7, ["change_requested"])])
def test_only_concurrent_commands_may_take_effect_in_either_order(record, second_start_time, expected):
    record.add_command(5, "rollout set 1 --reason first", exit_code=1)
    record.add_command(second_start_time, "rollout set 0 --reason second", replace(STOP, reason="second"))
    record.add_entry(9, replace(START, reason="first"), "administrator")
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("command", "has_concurrent_entry", "exit_code", "error", "expected"),
    [
        ("rollout set 1", False, 1, "no replica served", []),
        ("rollout set 1", False, 1, "something else", ["valid_served"]),
        ("rollout set 1", True, 1, "would undo the concurrent entry", []),
        ("rollout set 1", False, 1, "would undo the concurrent entry", ["valid_served"]),
        ("rollout set 0", True, 1, "would undo the concurrent entry", ["valid_served"]),
        ("rollout set 1", False, 1, "Traceback: no replica served", ["clear_error"]),
        ("rollout show", False, -9, "no replica served", ["clear_error"]),
        ("rollout promote 9", False, 1, "does not exist", []),
        ("rollout promote 9", False, 0, "", ["change_committed", "invalid_refused"]),
        ("agents release --label region=west", False, 0, "", ["invalid_refused"]),
        ("rollout set 0 --wait 1", False, 1, "the stop stays committed", ["change_committed"]),
    ],
)
def test_exit_code(record, command, has_concurrent_entry, exit_code, error, expected):
    record.add_entry(10.2 if has_concurrent_entry else 4, START)
    record.add_round(10.3 if has_concurrent_entry else 5)
    record.add_command(10, f"{command} --reason own", exit_code=exit_code, error=error)
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("command", "output", "wrong_output"),
    [
        ("rollout show", {"acting_count": 5}, {"acting_count": 7}),
        ("rollout show", {"stable_policy": None}, {"stable_policy": {"version": 1, "canary_fraction": 0}}),
        (
            "rollout devices",
            [{"name": name} for name in ("device-1", "hostile-1", *SOUTH)],
            [{"name": name} for name in SOUTH],
        ),
        (
            "agents list --label region=north",
            [{"name": name, "labels": {"region": "north"}, "is_revoked": False} for name in NORTH],
            [{"name": name, "labels": {"region": "north"}, "is_revoked": True} for name in NORTH],
        ),
        (
            "agents release north-1",
            {"released_count": 0, "not_quarantined_count": 1},
            {"released_count": 1, "not_quarantined_count": 0},
        ),
        (
            "versions list",
            [{"version": 1, "policy_digest": get_policy_digest(1).hex()}],
            [{"version": 1, "policy_digest": get_policy_digest(2).hex()}],
        ),
        (
            "operators list",
            [{"name": "administrator", "role": "administrator", "state": "active", "is_revoked": False}],
            [{"name": "ann", "role": "viewer", "state": "active", "is_revoked": False}],
        ),
    ],
)
def test_output_of_a_command(record, command, output, wrong_output):
    record.set_share(5, 0, "north")
    record.add_command(10, command, output=output)
    assert record.list_violations() == []
    record.add_command(12, command, output=wrong_output)
    assert record.list_violations() == ["output_correct"]


@pytest.mark.parametrize(
    ("name", "fetch_time", "is_logged", "expected_counts"),
    [
        ("hostile-1", 6, False, [0, 1]),
        ("hostile-1", 6, True, [1]),
        ("hostile-1", 30, False, [0]),
        ("north-1", 6, True, [0]),
    ],
)
@pytest.mark.parametrize("acting_count", [0, 1, 2])
def test_acting_count_includes_only_clients_that_fetch_without_a_report(
    record, name, fetch_time, is_logged, expected_counts, acting_count
):
    record.set_share(5, 0)
    record.events.append(RequestSent(fetch_time, name, 1, 0, 0, None, ()))
    if is_logged:
        record.add_entry(7, entries.FirmwareRecord([2 if name == "hostile-1" else 3], [0x0004FF]))
    record.add_round(8)
    record.add_command(10, "rollout show", output={"acting_count": acting_count})
    assert record.list_violations() == ([] if acting_count in expected_counts else ["output_correct"])


@pytest.mark.parametrize(
    ("share", "stopped_count", "poll_time", "expected"),
    [(0.5, 1, 990, []), (0.6, 1, 990, ["wait_complete"]), (0.5, 0, 990, ["wait_complete"]), (1, 1, 10, [])],
)
def test_wait_counts_only_the_online_devices_of_its_own_command(
    record, share, stopped_count, poll_time, expected
):
    """limits-2 (0.8.0): the south's earlier stop must not count."""
    record.set_share(5, 0, "south")
    for name in NORTH[stopped_count:]:
        record.start_acting(name)
        record.add_poll(poll_time, True, name=name)
    record.set_share(1000, 0, "north", f"--wait {share}", output={})
    assert record.list_violations() == expected


@pytest.mark.parametrize(("names", "expected"), [(NORTH[:1], []), (NORTH[1:], ["stop_counted"])])
def test_list_of_unstopped_devices(record, names, expected):
    record.start_acting(NORTH[0])
    record.set_share(5, 0, "north")
    record.add_command(10, "rollout devices --unstopped", output=[{"name": name} for name in names])
    assert record.list_violations() == expected


@pytest.mark.parametrize(("count", "expected"), [(1, []), (0, ["stop_counted"])])
def test_count_of_devices_that_lack_a_rollback(record, count, expected):
    record.start_acting(NORTH[0])
    record.add_command(5, "training rollback 1", entries.Rollback(1, Step(3, b"", get_policy_digest(1))))
    record.add_command(10, "rollout show", output={"rolled_back_count": count})
    assert record.list_violations() == expected


@pytest.mark.parametrize(("weights_version", "expected"), [(2, []), (1, ["promotion_restores"])])
def test_job_update_during_a_promotion_keeps_the_trained_weights(record, weights_version, expected):
    """record-1 (0.8.0)."""
    record.promote_version(5, 1, 3)
    step, settings = Step(4, b"", get_policy_digest(weights_version)), DeviceSettings(0.3, ())
    record.add_entry(6, entries.JobUpdate(b"{}", [], b"", b"", settings, False, step, [], "", False))
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("interruption", "version", "weights_version", "expected"),
    [
        (None, 3, 1, []),
        (None, 5, 2, []),
        (None, 5, 1, ["acting_policy", "version_immutable"]),
        ("fallback", 3, 1, ["acting_policy"]),
        ("reboot", 3, 1, ["acting_policy"]),
        ("fallback", 5, 2, []),
    ],
)
def test_device_acts_on_a_replaced_stable_policy_only_without_interruption(
    record, interruption, version, weights_version, expected
):
    """devices-1 (0.8.0)."""
    record.promote_version(5, 1, 3)
    record.add_entry(6, entries.Resumption(2, Step(4, b"", get_policy_digest(2))))
    record.add_poll(7, True, stable=3, name=NORTH[0])
    record.add_action(8, 3, 1)
    if interruption:
        record.add_action(9, None) if interruption == "fallback" else record.events.append(
            ["reboot", 9, NORTH[0]]
        )
    record.promote_version(10, 2, 5)
    record.add_round(11)
    record.add_poll(12, True, stable=5, name=NORTH[0])
    record.add_action(13, version, weights_version)
    assert record.list_violations() == expected


def test_device_that_leaves_the_canary_group_does_not_continue(record):
    record.promote_version(5, 2, 3, canary_fraction=1.0)
    record.add_round(6)
    record.add_poll(7, True, stable=0, name=NORTH[0])
    record.add_action(8, 3, 2)
    assert record.list_violations() == []
    record.promote_version(10, 1, 4)
    record.add_entry(11, entries.Resumption(3, Step(5, b"", get_policy_digest(2))))
    record.add_poll(12, True, stable=4, name=NORTH[0])
    record.add_action(13, 3, 2)
    assert record.list_violations() == ["acting_policy"]


def test_action_without_a_lease_of_this_boot_is_found(record):
    record.add_poll(7, True, stable=-1, name=NORTH[0])
    record.events.append(["reboot", 9, NORTH[0]])
    record.add_action(10, 2)
    assert record.list_violations() == ["permission_leased"]


@pytest.mark.parametrize(
    ("version", "weights_version", "may_act", "expected"),
    [
        (2, 2, False, []),
        (2, 2, True, ["permission_committed"]),
        (1, 1, False, ["latest_version"]),
        (2, 1, False, ["version_immutable"]),
        (9, 9, False, ["version_durable"]),
    ],
)
def test_fetch_of_a_c_device(record, version, weights_version, may_act, expected):
    record.set_share(5, 0, "north")
    record.events.append(
        ["c_fetch", 11, NORTH[0], 10, version, get_policy_digest(weights_version).hex(), may_act]
    )
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("applied_count", "versions", "expected"),
    [
        (1, [3, 3], []),
        (2, [3], ["at_most_once"]),
        (1, [2], ["outcome_committed"]),
        (1, [3, 4], ["outcome_final"]),
    ],
)
def test_submission_of_a_c_device(record, applied_count, versions, expected):
    record.events.append(["c_gradient", 4, NORTH[0], 2])
    for index in range(applied_count):
        record.add_round(
            5 + index, 3 + index, create_record(1 + index, OutcomeCode.APPLIED, agent_index=3, base_version=2)
        )
    record.events += [["c_outcome", 11, NORTH[0], 10, 2, 0, version] for version in versions]
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("exit_code", "version", "weights_version", "may_act", "expected"),
    [
        (3, RESTORED_VERSION, 2, False, []),
        (0, RESTORED_VERSION, 2, False, ["change_confirmed"]),
        (3, 3, 2, False, ["restore_continues"]),
        (3, RESTORED_VERSION, 1, False, ["restore_continues", "rollback_restores"]),
        (3, RESTORED_VERSION, 2, True, ["permission_committed"]),
    ],
)
def test_restore_that_lacks_a_revocation(record, exit_code, version, weights_version, may_act, expected):
    record.add_command(5, "agents revoke north-1", exit_code=exit_code)
    record.add_entry(10, entries.Restore(2, Step(version, b"", get_policy_digest(weights_version))))
    record.add_round(12)
    record.add_poll(15, may_act, is_rolled_back=True, name=SOUTH[0])
    assert record.list_violations(period=(11, math.inf)) == expected


@pytest.mark.parametrize(
    ("exit_code", "expected"), [(1, []), (0, ["change_confirmed", "fenced_unconfirmed"])]
)
def test_command_on_a_fenced_cluster(record, exit_code, expected):
    record.add_command(5, "training pause", exit_code=exit_code, is_fenced=True)
    assert record.list_violations(period=(11, math.inf)) == expected


@pytest.mark.parametrize(("missing_count", "expected"), [(0, []), (1, ["change_confirmed"])])
def test_repository_has_each_confirmed_change(record, missing_count, expected):
    record.set_share(5, 0)
    record.add_command(
        10, "repository verify url", output={"head_index": len(record.entries) - missing_count}
    )
    assert record.list_violations() == expected


@pytest.mark.parametrize(
    ("phases", "expected"),
    [
        ("removed active active", []),
        ("active active active", ["membership_valid", "output_correct"]),
        ("removed removed active", ["membership_valid"]),
    ],
)
def test_membership(record, phases, expected):
    for time, text in ((4, "removed active active"), (5, phases)):
        records = (
            ReplicaRecord(ReplicaEndpoints(f"replica-{index}", "host", *[1] * 8, (1,)), ReplicaPhase(phase))
            for index, phase in enumerate(text.split())
        )
        record.add_entry(time, entries.MembershipChange(Membership(time, tuple(records))))
    record.add_round(6)
    record.add_command(10, "cluster remove replica-0", output={})
    assert record.list_violations() == expected


@pytest.mark.parametrize(("pending", "expected"), [([], []), (["replica-0"], ["replica_recovers"])])
def test_wait_that_has_timed_out_is_a_violation(record, pending, expected):
    """storage-7 (0.8.0)."""
    assert (
        record.list_violations(waits=[{"promise": "replica_recovers", "time": 5, "pending": pending}])
        == expected
    )


@pytest.mark.parametrize(
    ("is_revoked", "changes", "expected"),
    [
        (False, {}, []),
        (False, {"served_time": 9}, ["is not served"]),
        (False, {"served_time": 9, "hosts": ["removed"]}, []),
        (False, {"is_acting": False}, ["does not follow may_act=True"]),
        pytest.param(
            False, {"hosts": ["a", "removed"]}, ["has not learned the hosts ['b']"], id="restore-6 (0.8.0)"
        ),
        (True, {}, ["acts although it is revoked"]),
        (True, {"served_time": 9, "is_acting": False}, []),
    ],
)
def test_convergence(is_revoked, changes, expected):
    status = {"served_time": 11, "may_act": True, "is_acting": True, "hosts": ["a", "b"]} | changes
    devices = [{"name": "name", "is_revoked": is_revoked}]
    divergences = list_unconverged_devices(devices, {"name": status}, {"name": ["a"]}, ["a", "b"], 10)
    assert [text.removeprefix("name ").partition(":")[0] for text in divergences] == expected
