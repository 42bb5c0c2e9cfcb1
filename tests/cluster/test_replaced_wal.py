"""etcd keeps writing to a file that was replaced, so the copy lacks acknowledged entries."""

import asyncio
import contextlib
import errno
import shutil
import signal

import pytest

from fleetgrad.server.supervisor.reports import EtcdRole
from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.test_etcd_wal import (
    create_entry,
    create_state,
    encode_segment,
    fail_listings,
    write_segment,
)
from tests.cluster.test_recovery import A, B, C, assert_waits_without_voting
from tests.cluster.test_supervisor_decisions import MockReplica, create_peer_report


@pytest.mark.cluster
@pytest.mark.fault
def test_member_whose_wal_is_replaced_while_it_runs_stops_voting(cluster):
    cluster.assert_recovered()
    name, absent_name, _ = cluster.configs
    etcd_path = cluster.configs[name].etcd_path
    cluster.kill_replicas(absent_name)  # Otherwise the watchdog would replace the member.
    segment_path = max(etcd_path.glob("member/wal/*.wal"))
    shutil.copy(segment_path, etcd_path / "copy").replace(segment_path)
    cluster.wait_for_report(name, lambda report: report.marker.defect and not report.processes["etcd"].pid)
    cluster.start_replicas(absent_name)
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("repair", ["original", "copy", "copy and restart", "none"])
def test_member_whose_wal_is_moved_resumes_only_with_the_original(cluster, tmp_path, repair):
    cluster.assert_recovered()
    cluster.kill_replicas(C)
    wal_path = cluster.configs[A].etcd_path / "member" / "wal"
    original_path = wal_path.rename(tmp_path / "original")
    assert_waits_without_voting(cluster, A, "must form a quorum")
    if repair == "original":
        original_path.rename(wal_path)
        cluster.commit_entries(1, [A], timeout_seconds=30)
    elif repair != "none":
        if repair == "copy and restart":
            cluster.kill_replicas(A)
        shutil.copytree(original_path, tmp_path / "copy").rename(wal_path)
        if repair == "copy and restart":
            cluster.start_replica(A)
        assert_waits_without_voting(cluster, A, "was replaced while etcd ran")
    cluster.start_replica(C)
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_cluster_recovers_after_the_wal_of_every_running_member_is_replaced(cluster, tmp_path):
    cluster.assert_recovered()
    paths = {name: max(c.etcd_path.glob("member/wal/*.wal")) for name, c in cluster.configs.items()}
    for name, segment_path in paths.items():
        shutil.copy(segment_path, tmp_path / name)
    cluster.assert_recovered()  # The copies lack these commits.
    processes = [cluster.list_processes(name)["etcd"] for name in paths]
    for name, segment_path in paths.items():
        (tmp_path / name).replace(segment_path)
    wait_until(lambda: not any(process.is_running() for process in processes))
    cluster.assert_recovered()


@pytest.mark.parametrize(("copied_term", "expected_entry"), [(2, (2, 11)), (3, (3, 10))])
def test_replacement_is_completed_only_if_it_is_a_prefix(tmp_path, copied_term, expected_entry):
    write_segment(tmp_path, 0, encode_segment(create_entry(2, 10)))
    reader = WalReader(tmp_path)
    reader.read_position()
    write_segment(tmp_path, 0, encode_segment(create_entry(2, 10), create_entry(2, 11)))
    shutil.rmtree(tmp_path / "member")
    write_segment(tmp_path, 0, encode_segment(create_entry(copied_term, 10)))
    reader.complete_copied_segments()
    assert WalReader(tmp_path).read_position().last_entry == expected_entry


def create_replica_with_wal(monkeypatch, data_path):
    replica = MockReplica(monkeypatch, data_path)
    write_segment(data_path / "etcd", 0, encode_segment(create_entry(2, 10), create_state(2, 10)))
    monkeypatch.setattr("fleetgrad.server.supervisor.member_disk.WalReader", WalReader)
    replica.member._disk.wal = WalReader(data_path / "etcd")
    replica.member._disk.wal.read_position()
    return replica


def test_member_stops_if_the_replacement_of_its_segment_cannot_be_read(monkeypatch, tmp_path):
    replica = create_replica_with_wal(monkeypatch, tmp_path)
    (segment_path,) = tmp_path.glob("etcd/member/wal/*.wal")
    segment_path.unlink()
    segment_path.mkdir()  # File modes do not apply to root.
    with pytest.raises(OSError, match="member/wal"):
        replica.run_steps(1)
    replica.process.stop.assert_called_once()
    assert "was replaced" in replica.member.report.marker.defect
    assert "was replaced" in replica.member._disk._store.load_marker().defect


def test_unlistable_wal_of_a_stopped_member_is_a_defect_only_if_it_can_recover(monkeypatch, tmp_path):
    replica = create_replica_with_wal(monkeypatch, tmp_path)
    replica.process.is_running = replica.process.may_start = False
    replica.peers = [create_peer_report(B, EtcdRole.DISCONNECTED, 10)]
    with monkeypatch.context() as patch:
        fail_listings(patch, errno.EACCES)
        with pytest.raises(OSError, match="listing failed"):
            replica.run_steps(1)
        assert not replica.member.report.marker.defect
        replica.peers.append(create_peer_report(C, EtcdRole.DISCONNECTED, 10))
        replica.run_steps(1)
    assert replica.member.report.marker.defect


def test_deleted_wal_of_a_stopped_member_counts_as_empty(monkeypatch, tmp_path):
    replica = create_replica_with_wal(monkeypatch, tmp_path)
    replica.process.is_running = False
    shutil.rmtree(tmp_path / "etcd" / "member")
    with contextlib.suppress(OSError):
        replica.run_steps(1)
    replica.run_steps(1)
    assert replica.member.report.marker.defect == "the etcd directory is empty"


@pytest.mark.parametrize(("removed_indexes", "expected"), [([0, 1], True), ([1], True), ([0], False)])
def test_removal_of_the_last_segment_is_detected_but_a_purge_is_not(tmp_path, removed_indexes, expected):
    reader = WalReader(tmp_path)
    assert reader.read_position() is None
    (wal_directory := tmp_path / "member" / "wal").mkdir(parents=True)
    for index in range(2):
        (wal_directory / f"{index}.wal").touch()
    reader.read_position()
    assert not reader.has_replaced_segment
    for index in removed_indexes:
        (wal_directory / f"{index}.wal").unlink()
    with pytest.raises(OSError, match="is missing") if expected else contextlib.nullcontext():
        reader.read_position()
    assert reader.verify_segments() != expected


def test_replaced_wal_is_recorded_if_the_supervisor_ends_while_etcd_stops(monkeypatch, tmp_path):
    replica = create_replica_with_wal(monkeypatch, tmp_path)
    (segment_path,) = tmp_path.glob("etcd/member/wal/*.wal")
    shutil.copy(segment_path, tmp_path / "copy")
    (tmp_path / "copy").replace(segment_path)
    replica.process.stop.side_effect = asyncio.CancelledError
    with contextlib.suppress(asyncio.CancelledError):
        replica.run_steps(1)
    replica.process.stop.assert_called_once()
    assert replica.member._disk._store.load_marker().defect


@pytest.mark.cluster
@pytest.mark.fault
def test_wal_that_is_replaced_just_before_a_power_failure_does_not_vote(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        cluster.assert_recovered()
        cluster.kill_replicas(C)
        cluster.commit_entries(1, [A])
        cluster.signal_process(B, "supervisor", signal.SIGSTOP)  # It extends the interval between two polls.
        segment_path = max(cluster.configs[B].etcd_path.glob("member/wal/*.wal"))
        shutil.copy(segment_path, tmp_path / "copy").replace(segment_path)
        cluster.commit_entries(5, [A])
        cluster.kill_replicas(A, B)
        complete, copied = (WalReader(cluster.configs[name].etcd_path).read_position() for name in (A, B))
        assert copied.last_entry[1] < complete.commit_index
        cluster.start_replicas(B, C)
        report = cluster.wait_for_report(B, lambda r: r.marker.defect or r.processes["etcd"].start_count)
        assert not report.processes["etcd"].start_count
        cluster.start_replicas(A)
        cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_member_whose_wal_is_overwritten_in_place_stops_voting(cluster, tmp_path):
    """followup-3."""
    cluster.assert_recovered()
    cluster.kill_replicas(C)  # Otherwise the watchdog would replace the member.
    cluster.commit_entries(1, [A], timeout_seconds=30)
    segment_path = max(cluster.configs[B].etcd_path.glob("member/wal/*.wal"))
    old_content = segment_path.read_bytes()
    old_index = WalReader(cluster.configs[B].etcd_path).read_position().last_entry[1]
    cluster.commit_entries(5, [A])
    cluster.wait_for_report(B, lambda report: report.marker.progress[B].commit_index > old_index)
    with segment_path.open("r+b") as segment:
        segment.write(old_content)
    cluster.wait_for_report(B, lambda report: report.marker.defect and not report.processes["etcd"].pid)
    cluster.start_replicas(C)
    cluster.assert_recovered()
