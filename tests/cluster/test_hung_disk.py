"""A member whose syncs hang keeps reporting its last role."""

import contextlib
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fleetgrad.server.supervisor import watchdog
from fleetgrad.server.supervisor.log_file import get_log_path
from fleetgrad.server.supervisor.markers import MarkerStore
from fleetgrad.server.supervisor.reconciler import format_peer_url
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_client import EtcdError
from fleetgrad.storage.etcd_wal import LogPosition
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.sync_delay import delay_syncs
from tests.cluster.test_membership import A, B, C, D, E, reconcile_members

HANG_SECONDS = 900


@pytest.mark.parametrize(
    ("get_entry", "get_other_entry", "other_role", "expected_time"),
    [
        pytest.param(lambda t: (2, 10), lambda t: (2, 10 + t), EtcdRole.LEADER, 7, id="hung follower"),
        pytest.param(lambda t: (2, 50), lambda t: (3, 11), EtcdRole.LEADER, 6, id="hung former leader"),
        pytest.param(lambda t: (2, t // 4), lambda t: (2, 10 + t), EtcdRole.LEADER, None, id="slow follower"),
        pytest.param(lambda t: (2, 10), lambda t: (2, 10), EtcdRole.LEADER, None, id="idle cluster"),
        pytest.param(
            lambda t: (2, 10 + (t > 21)), lambda t: (2, 10 + (t > 20)), EtcdRole.LEADER, None, id="rare entry"
        ),
        pytest.param(lambda t: (2, 10), lambda t: (3, 99), EtcdRole.STOPPED, None, id="highest running log"),
    ],
)
def test_member_loses_its_role_only_if_its_log_stays_behind_and_unchanged(
    monkeypatch, get_entry, get_other_entry, other_role, expected_time
):
    now, log_watchdog, stall_times = 0, watchdog.LogWatchdog(), []
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    for now in range(40):
        reports = [
            ReplicaReport(A, None, LogPosition(last_entry=get_entry(now)), etcd_role=EtcdRole.FOLLOWER),
            ReplicaReport(B, None, LogPosition(last_entry=get_other_entry(now)), etcd_role=other_role),
        ]
        report, other_report = log_watchdog.correct_roles(reports)
        assert other_report == reports[1]
        stall_times += [] if report.has_quorum else [now]
    assert stall_times == ([] if expected_time is None else list(range(expected_time, 40)))


def move_leadership(cluster, name):
    member_id = cluster.get_member_id(name)

    def try_transfer():
        with contextlib.suppress(EtcdError):
            cluster.call_log(cluster.find_etcd_leader(), lambda log: log.etcd.transfer_leadership(member_id))
        return cluster.find_etcd_leader() == name

    wait_until(try_transfer)


@pytest.mark.cluster
@pytest.mark.fault
def test_restarted_replica_serves_while_the_disk_of_the_former_leader_hangs(cluster):
    move_leadership(cluster, A)
    member_ids = [cluster.get_member_id(name) for name in cluster.names]
    with hang_disk(cluster, A):
        cluster.commit_entries(5, [B, C])
        cluster.stop_replicas(C)
        cluster.start_replica(C)
        cluster.wait_until_ready([B, C], 60)
        cluster.commit_entries(5, [C])
        assert cluster.wait_for_report(C, bool).processes["etcd"].start_count == 1
    cluster.assert_recovered()
    assert [cluster.get_member_id(name) for name in cluster.names] == member_ids


@pytest.mark.cluster
@pytest.mark.fault
def test_etcd_that_answers_but_stores_no_entry_is_restarted(cluster):
    move_leadership(cluster, B)
    member_id, process = cluster.get_member_id(A), cluster.list_processes(A)["etcd"]
    with delay_syncs([process.pid], HANG_SECONDS):
        cluster.commit_entries(5, [B, C])
        cluster.wait_for_report(A, lambda report: not report.has_quorum)
        # The process cannot exit until the delayed call returns.
        wait_until(lambda: "stopping etcd" in get_log_path(cluster.config_paths[A]).read_text())
    cluster.wait_for_report(A, lambda report: report.processes["etcd"].start_count == 2)
    cluster.assert_recovered()
    assert cluster.get_member_id(A) == member_id


@pytest.mark.cluster
@pytest.mark.fault
def test_etcd_that_crashes_again_just_after_the_disk_of_a_peer_hangs_is_restarted(cluster):
    prepare_repeated_failure(cluster, B)
    move_leadership(cluster, A)
    member_id = cluster.get_member_id(B)
    with delay_syncs([cluster.list_processes(C)["etcd"].pid], HANG_SECONDS):
        cluster.commit_entries(1, [A])
        cluster.signal_process(B, "etcd", signal.SIGABRT)
        cluster.commit_entries(5, [B], timeout_seconds=40)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id
    log_text = get_log_path(cluster.config_paths[B]).read_text()
    assert "exits repeatedly" in log_text
    assert "state=waiting no quorum" not in log_text, "a rejoin began without a committed write"


def crash_etcd(cluster, name):
    """Abort a verified member, and wait for the start of the next process."""
    start_count = cluster.wait_for_report(name, lambda r: r.is_verified_voter).processes["etcd"].start_count
    cluster.signal_process(name, "etcd", signal.SIGABRT)
    cluster.wait_for_report(name, lambda report: report.processes["etcd"].start_count > start_count)


def prepare_repeated_failure(cluster, name):
    """Leave a verified member whose next crash makes `Watchdog.fails_repeatedly` true."""
    for _ in range(watchdog._MAX_FAILURE_COUNT - 1):
        crash_etcd(cluster, name)
    cluster.wait_for_report(name, lambda report: report.is_verified_voter)


@pytest.mark.cluster
@pytest.mark.fault
def test_member_that_recovers_between_two_crashes_keeps_its_vote(cluster):
    move_leadership(cluster, A)
    member_id = cluster.get_member_id(B)
    for _ in range(2):
        crash_etcd(cluster, B)
    with delay_syncs([cluster.list_processes(C)["etcd"].pid], HANG_SECONDS):
        cluster.commit_entries(5, [B], timeout_seconds=40)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id


@pytest.mark.cluster
@pytest.mark.fault
def test_member_that_crashes_after_each_verification_rejoins(cluster):
    member_id = cluster.get_member_id(B)
    for _ in range(5):
        crash_etcd(cluster, B)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) != member_id


@pytest.mark.cluster
@pytest.mark.fault
def test_intact_member_resumes_after_an_interrupted_rejoin_has_retired_its_identity(cluster):
    move_leadership(cluster, A)
    member_id = cluster.get_member_id(B)
    cluster.kill_replicas(B)
    cluster.call_log(A, lambda log: reconcile_members(log.etcd, cluster.configs[B]))
    with delay_syncs([cluster.list_processes(C)["etcd"].pid], HANG_SECONDS):
        cluster.start_replica(B)
        cluster.commit_entries(5, [B])
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id
    assert len(cluster.list_members(A)) == 3


def hang_disk(cluster, name):
    return delay_syncs([process.pid for process in cluster.list_processes(name).values()], HANG_SECONDS)


@pytest.mark.cluster
@pytest.mark.fault
def test_empty_disk_rejoins_while_the_disk_of_a_peer_hangs(five_replicas):
    cluster = five_replicas
    move_leadership(cluster, A)
    cluster.wait_for_report(E, lambda report: D in report.peer_disk_ids)
    with hang_disk(cluster, E):
        cluster.commit_entries(5, [A])
        cluster.wait_for_report(E, lambda report: (report.disk_sync_seconds or 0) > 3)
        cluster.kill_replicas(D)
        cluster.wipe_disk(D)
        cluster.start_replica(D)
        cluster.wait_until_ready([D], 60)
        cluster.commit_entries(5, [D])
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_non_voter_of_a_replica_whose_disk_hangs_is_removed_for_another_rejoin(five_replicas):
    cluster = five_replicas
    move_leadership(cluster, A)
    cluster.kill_replicas(D)
    marker_store = MarkerStore(cluster.configs[D])
    marker_store.save_marker(replace(marker_store.load_marker(), defect="etcd's database is damaged"))
    with hang_disk(cluster, E):
        cluster.commit_entries(5, [A])
        cluster.call_log(A, lambda log: reconcile_members(log.etcd, cluster.configs[E]))
        cluster.start_replica(D)
        cluster.wait_until_ready([D], 60)
        cluster.commit_entries(5, [D])
    cluster.kill_replicas(E)
    cluster.wipe_disk(E)
    cluster.start_replica(E)
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_empty_disk_rejoins_while_the_first_peer_serves_an_outdated_member_list(five_replicas):
    cluster = five_replicas
    peer_urls = {name: format_peer_url(config.address) for name, config in cluster.configs.items()}
    hung_name, leader_name, empty_name, *_ = sorted(peer_urls, key=peer_urls.get)
    move_leadership(cluster, leader_name)
    old_member_id = cluster.get_member_id(empty_name)
    with hang_disk(cluster, hung_name):
        cluster.commit_entries(5, [leader_name])
        cluster.kill_replicas(empty_name)
        cluster.wipe_disk(empty_name)
        cluster.start_replica(empty_name)
        cluster.wait_until_ready([empty_name], 60)
        cluster.commit_entries(5, [empty_name])
        members = cluster.list_members(leader_name)
        assert old_member_id not in [member.id for member in members]
        assert {member.name: member.peer_urls[0] for member in members} == peer_urls
    cluster.assert_recovered()


@pytest.mark.cluster
@pytest.mark.fault
def test_cluster_commits_if_a_disk_hangs_during_the_rejoin_of_an_intact_member(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        prepare_repeated_failure(cluster, B)
        move_leadership(cluster, A)
        cluster.signal_process(B, "etcd", signal.SIGABRT)
        wait_until(lambda: "action=rejoin" in get_log_path(cluster.config_paths[B]).read_text())
        cluster.signal_process(B, "etcd", signal.SIGSTOP)  # It delays the promotion until the disk hangs.
        with delay_syncs([cluster.list_processes(C)["etcd"].pid], HANG_SECONDS):
            cluster.signal_process(B, "etcd", signal.SIGCONT)
            cluster.commit_entries(5, [A, B], timeout_seconds=25)
        cluster.assert_recovered()
