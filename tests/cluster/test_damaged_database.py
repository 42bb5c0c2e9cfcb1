"""A member that cannot start from its directory, while the quorum needs a suspect disk."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.server.supervisor import recovery
from fleetgrad.server.supervisor.recovery import Action, decide_start
from fleetgrad.server.supervisor.reports import EtcdRole, ProcessReport
from fleetgrad.storage.etcd_client import EtcdError
from fleetgrad.storage.etcd_wal import LogPosition, WalReader
from tests.cluster.harness import overwrite_bytes, wait_until
from tests.cluster.test_decisions import create_report
from tests.cluster.test_hung_disk import move_leadership
from tests.cluster.test_recovery import (
    NOISE,
    A,
    B,
    C,
    assert_waits_without_voting,
    commit_on_two_disks_and_lose_one,
)

FAILING_PROCESSES = {"etcd": ProcessReport(None, 2, is_failing=True)}


def create_disk_report(name, last_entry=(2, 10), defect="", **fields):
    fields.setdefault("last_required_entry", last_entry)
    return replace(create_report(name, defect=defect), position=LogPosition(3, 5, last_entry), **fields)


@pytest.mark.parametrize(
    ("name", "changes", "expected"),
    [
        pytest.param(C, {}, True, id="equal logs"),
        pytest.param(C, {"last_entry": (2, 11), "last_required_entry": (2, 10)}, True, id="a later read"),
        pytest.param(C, {"last_entry": (2, 11), "last_required_entry": (2, 11)}, False, id="a later append"),
        pytest.param(
            C, {"last_entry": (2, 11), "last_required_entry": None}, False, id="a later unknown entry"
        ),
        pytest.param(C, {"processes": {}}, False, id="the failure is not published"),
        pytest.param(B, {"processes": FAILING_PROCESSES}, False, id="a peer fails too"),
        pytest.param(B, {"etcd_role": EtcdRole.LEADER}, False, id="a quorum exists"),
        pytest.param(B, {"is_disconnected_non_voter": True}, False, id="too few other voters"),
        pytest.param(A, {"defect": ""}, False, id="no suspect disk"),
        pytest.param(A, {"last_required_entry": None}, False, id="the suspect runs release 0.6.0"),
        pytest.param(B, {"last_required_entry": None}, True, id="a trusted peer runs release 0.6.0"),
    ],
)
def test_failing_member_is_excluded_only_if_a_suspect_disk_can_replace_it(name, changes, expected):
    fields = {A: {"defect": "copied"}, B: {}, C: {"processes": FAILING_PROCESSES}}
    fields[name] |= changes
    *peers, own = (create_disk_report(name, **values) for name, values in fields.items())
    assert recovery.may_exclude_disk(own, peers, 3) == expected
    assert not recovery.may_exclude_disk(own, peers, 5)


DISKS = st.tuples(st.integers(5, 9), st.sampled_from(["", "copied", "excluded"]))


@settings(max_examples=300)
@given(st.sampled_from([3, 5]).flatmap(lambda n: st.lists(DISKS, min_size=n, max_size=n)), st.randoms())
def test_reinstated_majority_has_the_highest_log_even_if_that_disk_was_excluded(disks, generator):
    reports = [
        create_disk_report(str(index), (2, last_index), defect.replace("excluded", recovery.START_DEFECT))
        for index, (last_index, defect) in enumerate(disks)
    ]
    for _ in disks:
        for index in generator.sample(range(len(disks)), len(disks)):
            own, peers = reports[index], reports[:index] + reports[index + 1 :]
            if decide_start(own, peers, len(disks)).action is Action.RESUME:
                reports[index] = replace(own, marker=replace(own.marker, defect=""))
    started_indexes = [report.position.last_entry[1] for report in reports if not report.marker.defect]
    trusted_count, majority_count = sum(not defect for _, defect in disks), len(disks) // 2 + 1
    assert len(started_indexes) == max(trusted_count, majority_count)
    assert trusted_count >= majority_count or max(started_indexes) == max(disks)[0]


def damage_database(cluster, name):
    overwrite_bytes(cluster.configs[name].etcd_path / "member" / "snap" / "db", 0, NOISE)


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("copied_names", [[A], [A, B, C]], ids=["one_copy", "three_copies"])
def test_copied_disk_is_reinstated_in_place_of_a_damaged_database(cluster, copied_names):
    """C has the highest log, which ends with a read that did not commit."""
    cluster.commit_entries(5)
    move_leadership(cluster, C)
    cluster.assert_recovered()
    cluster.kill_replicas(A, B)
    with pytest.raises(EtcdError):
        cluster.call_log(C, lambda log: log.confirm_head())
    cluster.kill_replicas(C)
    for name in copied_names:
        cluster.copy_disk(name)
        cluster.restore_disk(name)
    damage_database(cluster, C)
    cluster.start_replicas(A, B, C)
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_old_disk_is_not_reinstated_if_only_the_damaged_member_has_a_commit(cluster):
    commit_on_two_disks_and_lose_one(cluster, "old")
    damage_database(cluster, A)
    cluster.start_replicas(A, B, C)
    cluster.wait_for_report(A, lambda report: "no other disk has its last entries" in report.detail)
    assert_waits_without_voting(cluster, B, "must form a quorum")


@pytest.mark.cluster
@pytest.mark.fault
def test_append_in_a_real_write_ahead_log_is_required(cluster):
    reader = WalReader(cluster.configs[A].etcd_path)
    previous_entry = reader.read_position().last_entry
    cluster.commit_entries(1, [A])
    wait_until(lambda: reader.read_position() and reader.last_required_entry > previous_entry)
