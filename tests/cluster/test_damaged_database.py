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
from tests.cluster.harness import StorageCluster, overwrite_bytes, wait_until
from tests.cluster.test_decisions import create_report
from tests.cluster.test_hung_disk import move_leadership
from tests.cluster.test_recovery import (
    NOISE,
    A,
    B,
    C,
    D,
    E,
    assert_waits_without_voting,
    commit_on_two_disks_and_lose_one,
)

FAILING_PROCESSES = {"etcd": ProcessReport(None, 2, is_failing=True)}


def create_disk_report(name, last_entry=(2, 10), defect="", **fields):
    fields.setdefault("last_required_entry", last_entry)
    return replace(create_report(name, defect=defect), position=LogPosition(3, 5, last_entry), **fields)


def create_reports(name, changes):
    """A is a copy, B is intact, and C exits at each start."""
    fields = {A: {"defect": "copied"}, B: {}, C: {"processes": FAILING_PROCESSES}}
    fields[name] |= changes
    return [create_disk_report(name, **values) for name, values in fields.items()]


@pytest.mark.parametrize(
    ("name", "changes", "expected"),
    [
        pytest.param(C, {}, Action.RESUME, id="equal logs"),
        pytest.param(
            C, {"last_entry": (2, 11), "last_required_entry": (2, 10)}, Action.RESUME, id="a later read"
        ),
        pytest.param(C, {"last_entry": (2, 11)}, Action.WAIT, id="a later append"),
        pytest.param(
            C, {"last_entry": (2, 11), "last_required_entry": None}, Action.WAIT, id="an unknown entry"
        ),
        pytest.param(C, {"processes": {}}, Action.WAIT, id="the failure is not published"),
        pytest.param(B, {"processes": FAILING_PROCESSES}, Action.RESUME, id="a peer fails too"),
        pytest.param(B, {"etcd_role": EtcdRole.LEADER}, Action.REJOIN, id="a quorum exists"),
    ],
)
def test_suspect_disk_starts_in_place_of_a_failing_member_only_if_no_entry_is_at_risk(
    name, changes, expected
):
    own, *peers = create_reports(name, changes)
    assert decide_start(own, peers, 3).action is expected


def test_two_incomplete_disks_that_cannot_start_take_turns():
    a, b, c = create_reports(B, {"last_entry": (2, 11)})
    assert recovery.defer_disk(c, [a, b], 5) is None
    for _ in range(4):
        assert decide_start(a, [b, c], 3).action is Action.WAIT
        c = replace(c, marker=recovery.defer_disk(c, [a, b], 3))
        assert decide_start(c, [a, b], 3).action is Action.WAIT
        assert decide_start(a, [b, c], 3).action is Action.RESUME
        a, c = c, replace(a, marker=replace(a.marker, defect=""), processes=FAILING_PROCESSES)


def test_failing_member_is_not_deferred_unless_a_disk_waits_for_it():
    for name, changes in ((C, {}), (A, {"defect": ""}), (C, {"last_entry": (2, 11)})):
        *peers, own = create_reports(name, changes)
        assert recovery.defer_disk(own, peers, 3) is None


@pytest.mark.parametrize(("last_entry", "expected_names"), [((2, 10), [A, C]), ((2, 11), [C])])
def test_disk_of_an_unfinished_rejoin_does_not_replace_a_failing_member(last_entry, expected_names):
    """B has no vote, so a quorum needs C, even if B has all of C's entries."""
    a, b, c = create_reports(C, {"last_entry": last_entry})
    b = replace(b, position=c.position, is_disconnected_non_voter=True)
    assert recovery.list_complete_names([a, b, c]) == expected_names
    assert recovery.defer_disk(c, [a, b], 3) is None
    assert decide_start(c, [a, b], 3).action is Action.RESUME
    assert decide_start(a, [b, replace(c, position=None)], 3).action is Action.WAIT


DISKS = st.tuples(st.integers(5, 9), st.sampled_from(["", "copied", "excluded"]))


@settings(max_examples=300)
@given(st.sampled_from([3, 5]).flatmap(lambda n: st.lists(DISKS, min_size=n, max_size=n)), st.randoms())
def test_every_reinstated_majority_has_the_highest_log_even_if_that_disk_was_deferred(disks, generator):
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
    assert trusted_count >= majority_count or sorted(started_indexes)[majority_count - 1] == max(disks)[0]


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


@pytest.mark.cluster
@pytest.mark.fault
def test_copied_disk_is_reinstated_in_place_of_two_damaged_databases(tmp_path):
    with StorageCluster(tmp_path / "cluster", replica_count=5) as cluster:
        cluster.assert_recovered()
        cluster.kill_replicas(*cluster.names)
        cluster.copy_disk(A)
        cluster.restore_disk(A)
        for name in (D, E):
            damage_database(cluster, name)
        cluster.start_replicas(B, C, D, E)
        for name in (D, E):
            cluster.wait_for_report(name, lambda report: report.is_etcd_failing)
        cluster.start_replica(A)
        cluster.wait_until_ready([A, B, C], 45)


@pytest.mark.cluster
@pytest.mark.fault
def test_repaired_member_starts_if_the_reinstated_database_is_damaged(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        cluster.assert_recovered()
        cluster.kill_replicas(*cluster.names)
        cluster.copy_disk(A)
        cluster.restore_disk(A)
        database_path = cluster.configs[C].etcd_path / "member" / "snap" / "db"
        intact_content = database_path.read_bytes()
        for name in (A, C):
            damage_database(cluster, name)
        cluster.start_replicas(A, B, C)
        cluster.wait_for_report(C, lambda report: report.is_etcd_failing)
        cluster.wait_for_report(A, lambda report: report.processes["etcd"].start_count)
        database_path.write_bytes(intact_content)
        cluster.wait_until_ready([B, C], 30)
