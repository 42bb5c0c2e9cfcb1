"""The recovery rules, markers and trimming rule, without processes."""

import shutil
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.archiver.maintenance import compute_trim_index
from fleetgrad.server.supervisor import markers
from fleetgrad.server.supervisor.markers import Marker, MarkerStore, RaftProgress
from fleetgrad.server.supervisor.recovery import Action, decide_start
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport
from fleetgrad.server.supervisor.verification import classify_database
from fleetgrad.storage.etcd_wal import LogPosition
from tests.cluster.harness import change_group_and_mode

ARCHIVE = ArchiveStatus(head_index=100, head_hash=b"hash", trim_index=50)


def create_report(name, last_entry=(2, 10), role=EtcdRole.STOPPED, archive=ARCHIVE, **marker_fields):
    position = last_entry and LogPosition(*last_entry, last_entry)
    return ReplicaReport(name, Marker(disk_id=name, **marker_fields), position, archive, role)


def decide_action(own, *peers):
    return decide_start(own, peers, 3).action


def test_intact_disk_resumes_once_a_majority_answers():
    assert decide_action(create_report("a")) is Action.WAIT
    assert (
        decide_action(create_report("a"), create_report("b", progress={"a": RaftProgress(2, 10)}))
        is Action.RESUME
    )


@pytest.mark.parametrize("record", [RaftProgress(2, 11), RaftProgress(3, 10)])
def test_disk_behind_any_record_rejoins_only_through_a_quorum(record):
    for own, peer in (
        (create_report("a", progress={"a": record}), create_report("b")),
        (create_report("a"), create_report("b", progress={"a": record})),
    ):
        assert decide_action(own, peer) is Action.WAIT
        assert decide_action(own, peer, create_report("c")) is Action.WAIT
        assert decide_action(own, replace(peer, etcd_role=EtcdRole.FOLLOWER)) is Action.REJOIN


def test_replaced_machine_does_not_evict_its_replacement():
    own, leader = create_report("a", defect="old"), create_report("b", role=EtcdRole.LEADER)
    assert decide_action(own, replace(leader, peer_disk_ids={"a": "a"})) is Action.REJOIN
    assert decide_action(own, replace(leader, peer_disk_ids={"a": "replacement"})) is Action.WAIT


def test_stale_disk_id_is_ignored_only_if_a_majority_of_voters_is_current():
    own = create_report("a", defect="old")
    voters = [create_report(name, role=EtcdRole.FOLLOWER) for name in "bcd"]
    peer = replace(create_report("e", role=EtcdRole.FOLLOWER), peer_disk_ids={"a": "other"}, is_stale=True)
    assert decide_start(own, [*voters, peer], 5).action is Action.REJOIN
    assert decide_start(own, [*voters[:2], peer], 5).action is Action.WAIT
    assert decide_start(own, [*voters, replace(peer, is_stale=False)], 5).action is Action.WAIT


def test_archive_behind_the_trim_index_prevents_voting():
    own = create_report("a", archive=ArchiveStatus(49, b"", 0))
    assert decide_action(own, create_report("b", role=EtcdRole.LEADER)) is Action.WAIT


def test_cluster_is_created_only_by_all_replicas_with_equal_archives_and_no_history():
    a, b, c = (create_report(name, None) for name in "abc")
    assert decide_action(a, b, c) is Action.CREATE
    assert decide_action(a, b) is Action.WAIT
    assert decide_action(a, b, replace(c, archive=replace(ARCHIVE, head_hash=b"other"))) is Action.WAIT
    assert decide_action(a, b, create_report("c", None, progress={"b": RaftProgress(2, 10)})) is Action.WAIT


def test_disk_of_an_initial_member_may_create_its_member_once():
    own = create_report("a", None)
    assert decide_action(own, create_report("b", initial_member_disk_ids=["a", "b", "c"])) is Action.CREATE
    assert decide_action(own, create_report("b", initial_member_disk_ids=["x", "b", "c"])) is Action.WAIT
    peer = create_report("b", initial_member_disk_ids=["a", "b", "c"], progress={"a": RaftProgress(2, 3)})
    assert decide_action(own, peer) is Action.WAIT


def test_suspect_disks_are_not_reinstated_below_a_recorded_commit():
    reports = [create_report(name, defect="copied", progress={"a": RaftProgress(2, 11)}) for name in "abc"]
    decision = decide_start(reports[2], reports[:2], 3)
    assert decision.action is Action.WAIT
    assert "commit_index=11" in decision.reason


UNVERIFIED, VERIFIED, DAMAGED = DatabaseState.UNVERIFIED, DatabaseState.VERIFIED, DatabaseState.DAMAGED


@pytest.mark.parametrize(
    ("state", "comparisons", "majority_count", "expected"),
    [
        (UNVERIFIED, [(UNVERIFIED, True)], 2, VERIFIED),
        (UNVERIFIED, [(VERIFIED, True)], 3, UNVERIFIED),
        (UNVERIFIED, [(UNVERIFIED, False)], 2, UNVERIFIED),
        (UNVERIFIED, [(VERIFIED, False)], 2, DAMAGED),
        (UNVERIFIED, [(VERIFIED, False), (UNVERIFIED, True)], 2, VERIFIED),
        (VERIFIED, [(VERIFIED, False)], 2, VERIFIED),
        (VERIFIED, [(VERIFIED, False), (VERIFIED, False)], 2, DAMAGED),
    ],
)
def test_database_is_verified_only_with_a_majority(state, comparisons, majority_count, expected):
    assert classify_database(state, comparisons, majority_count) is expected


DISKS = st.tuples(st.none() | st.tuples(st.integers(1, 3), st.integers(5, 9)), st.booleans())


@settings(max_examples=300)
@given(st.sampled_from([3, 5]).flatmap(lambda n: st.lists(DISKS, min_size=n, max_size=n)), st.randoms())
def test_reinstatement_starts_exactly_a_majority_that_holds_the_highest_log(disks, generator):
    reports = {
        str(index): ReplicaReport(
            str(index),
            Marker(defect="copied" if is_suspect else "", progress={"0": RaftProgress()}),
            last_entry and LogPosition(last_entry[0], 5, last_entry),
            ARCHIVE,
        )
        for index, (last_entry, is_suspect) in enumerate(disks)
    }
    started = set()
    for _ in reports:
        for name in generator.sample(sorted(reports), len(reports)):
            peers = [report for report in reports.values() if report.name != name]
            action = decide_start(reports[name], peers, len(disks)).action
            assert action in (Action.WAIT, Action.RESUME)
            if action is Action.RESUME:
                started.add(name)
                reports[name] = replace(reports[name], marker=replace(reports[name].marker, defect=""))

    majority_count = len(disks) // 2 + 1
    trusted = {str(index) for index, (entry, is_suspect) in enumerate(disks) if entry and not is_suspect}
    last_entries = [entry for entry, _ in disks if entry]
    if len(trusted) >= majority_count or len(last_entries) < majority_count:
        assert started == trusted
    else:
        assert len(started) == majority_count
        assert max(disks[int(name)][0] for name in started) == max(last_entries)


@pytest.mark.parametrize(
    ("archived_indexes", "majority_count", "expected"),
    [([90, 20, 50], 2, 40), ([90], 2, 0), ([90, 5], 2, 0), ([90, 80, 30, 20], 3, 20)],
)
def test_trim_index_follows_the_slowest_archive_of_a_majority(archived_indexes, majority_count, expected):
    assert compute_trim_index(archived_indexes, majority_count, retained_entry_count=10) == expected


@pytest.mark.parametrize("subdirectory", ["", "etcd"])
def test_marker_survives_a_restart_and_a_rename_but_not_a_copy(tmp_path, subdirectory):
    replicas = tuple(assign_addresses(["a", "b", "c"], 7400, 1))
    config = ReplicaConfig("replica-0", "0.0.0.0", 1, replicas, str(tmp_path / "data"))
    marker = Marker(progress={"replica-1": RaftProgress(3, 7)})
    assert MarkerStore(config).load_marker().defect
    MarkerStore(config).save_marker(marker)
    path, moved_path = config.data_path / subdirectory, tmp_path / "moved"
    path.rename(moved_path).rename(path)
    assert MarkerStore(config).load_marker() == marker

    ctime_ns = (config.data_path / "marker.json").stat().st_ctime_ns
    while moved_path.touch() or moved_path.stat().st_ctime_ns == ctime_ns:  # until the next clock tick
        pass
    moved_path.unlink()
    shutil.copytree(path.rename(moved_path), path)
    loaded = MarkerStore(config).load_marker()
    assert (loaded.defect, loaded.progress) == ("the etcd directory was copied or replaced", marker.progress)
    assert loaded.disk_id != marker.disk_id

    marker_path = config.data_path / "marker.json"
    marker_path.write_text(marker_path.read_text().replace('"commit_index":7', '"commit_index":9'))
    assert MarkerStore(config).load_marker().progress == {}


def test_marker_survives_a_change_of_group_and_mode_but_not_an_overwrite_with_an_earlier_copy(tmp_path):
    replicas = tuple(assign_addresses(["a", "b", "c"], 7400, 1))
    config = ReplicaConfig("replica-0", "0.0.0.0", 1, replicas, str(tmp_path / "data"))
    store, marker = MarkerStore(config), Marker()
    store.save_marker(marker)
    if not markers._read_identity(config.marker_path):
        pytest.skip("the file system has no birth times")
    for save_count in (1, 2):
        shutil.copytree(config.data_path, tmp_path / "copy", dirs_exist_ok=True)
        for _ in range(save_count):
            time.sleep(0.02)  # longer than a tick of the file system's clock
            store.save_marker(marker)
        time.sleep(0.02)
        change_group_and_mode(config.data_path)
        assert store.load_marker() == marker
        shutil.copytree(tmp_path / "copy", config.data_path, dirs_exist_ok=True)
        assert store.load_marker().defect == "the etcd directory was copied or replaced"
        store.save_marker(marker)


@pytest.mark.parametrize(
    ("progress", "expected"), [({}, Action.RESUME), ({"d": RaftProgress(2, 9)}, Action.WAIT)]
)
def test_reinstatement_waits_for_a_joining_replica_only_if_it_has_run(progress, expected):
    own, *peers = (create_report(name, defect="copied", progress=progress) for name in "abc")
    assert decide_start(own, peers, 4, ["d"]).action is expected


def test_joining_replica_does_not_count_towards_the_majority_that_must_answer():
    own, peer, joining = (create_report(name) for name in "abd")
    assert decide_start(own, [joining], 4, ["d"]).action is Action.WAIT
    assert decide_start(own, [peer], 4, ["d"]).action is Action.RESUME
