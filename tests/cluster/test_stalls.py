"""A replica either follows the log or says why it does not, and it keeps a valid log."""

import asyncio
import contextlib
import os
import shlex
import signal

import pytest

from fleetgrad.server.supervisor.reports import ReplicaState
from fleetgrad.storage.commit_log import NoQuorumError
from fleetgrad.storage.etcd_binary import find_etcd_binary
from tests.cluster.harness import TIMEOUT_SECONDS, StorageCluster, read_archive

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

A, B, C = (f"replica-{index}" for index in range(3))


def write_etcd_script(directory, script):
    """Return a command prefix under which `etcd` is `script`. There, `$etcd` is the real executable."""
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\netcd={shlex.quote(str(asyncio.run(find_etcd_binary())))}\n{script}\n")
    path.chmod(0o755)
    return ["env", f"PATH={directory}{os.pathsep}{os.environ['PATH']}"]


@contextlib.contextmanager
def pause_archivers(cluster, *names):
    for name in names:
        cluster.signal_process(name, "archiver", signal.SIGSTOP)
    yield
    for name in set(names) & set(cluster.running_names):
        cluster.signal_process(name, "archiver", signal.SIGCONT)


def test_archives_read_a_backlog_that_exceeds_one_etcd_response(cluster):
    with pause_archivers(cluster, B, C):
        cluster.commit_entries(10, size=1_040_000)
        cluster.kill_replicas(A)
    cluster.assert_recovered()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_etcd_over_its_quota_is_not_ready_and_recovers(tmp_path, is_restarted):
    prefix = write_etcd_script(tmp_path, 'exec "$etcd" "$@" --quota-backend-bytes=20000000')
    with StorageCluster(tmp_path / "cluster", command_prefixes=dict.fromkeys((A, B, C), prefix)) as cluster:
        with pause_archivers(cluster, B, C):
            while not cluster.call_log(A, lambda log: log.etcd.list_space_alarms()):
                with contextlib.suppress(NoQuorumError):
                    cluster.commit_entries(1, [A], size=500_000, timeout_seconds=1)
            report = cluster.wait_for_report(A, lambda report: "NOSPACE" in report.detail)
            assert report.state is not ReplicaState.READY
            if is_restarted:
                cluster.kill_replicas(A, B, C)
        if is_restarted:
            cluster.start_replicas(B, C)  # Only etcd has the backlog.
        cluster.assert_recovered()


@pytest.mark.parametrize(
    ("script", "expected_detail"),
    [
        ('[ "$1" = --version ] && exec "$etcd" --version; exit 1', "with an empty directory too"),
        ('exec "$etcd" "$@" --peer-key-file=/dev/null', "with an empty directory too"),
        (
            # Version 3.6 cannot join a cluster of 3.4, and 3.4 cannot join a later one.
            '[ "$1" = --version ] || exit 1; "$etcd" --version | sed "s/: 3.4/: 3.6/; t; s/: 3.[56]/: 3.4/"',
            "cannot join a cluster of etcd",
        ),
    ],
    ids=["crash", "credentials", "version"],
)
def test_log_is_kept_when_etcd_fails_for_another_reason(tmp_path, script, expected_detail):
    prefix = write_etcd_script(tmp_path, 'exec "$etcd" "$@"')
    with StorageCluster(tmp_path / "cluster", command_prefixes={B: prefix}) as cluster:
        cluster.commit_entries(5)
        member_id = cluster.get_member_id(B)
        cluster.stop_replicas(B)
        write_etcd_script(tmp_path, script)
        cluster.start_replica(B)
        report = cluster.wait_for_report(B, lambda r: expected_detail in r.detail or r.position is None)
        assert (report.state, report.marker.defect) == (ReplicaState.WAITING, "")
        assert report.position is not None
        cluster.stop_replicas(B)
        write_etcd_script(tmp_path, 'exec "$etcd" "$@"')
        cluster.start_replica(B)
        cluster.assert_recovered()
        assert cluster.get_member_id(B) == member_id


def test_etcd_that_fails_on_every_replica_is_named(tmp_path):
    prefix = write_etcd_script(tmp_path, 'exec "$etcd" "$@"')
    with StorageCluster(tmp_path / "cluster", command_prefixes=dict.fromkeys((A, B, C), prefix)) as cluster:
        cluster.stop_replicas(A, B, C)
        # Like a downgraded etcd, it fails only with an existing directory.
        write_etcd_script(tmp_path, 'case "$*" in *state=existing*) exit 1;; esac; exec "$etcd" "$@"')
        cluster.start_replicas(A, B, C)
        for name in cluster.names:
            report = cluster.wait_for_report(name, lambda r: f"{tmp_path}/etcd exits repeatedly" in r.detail)
            assert report.position is not None


def test_invalid_entry_is_reported_and_every_earlier_entry_can_be_restored(cluster, tmp_path):
    with pause_archivers(cluster, A, B, C):
        cluster.commit_entries(5)
        index = len(cluster.committed) + 1
        assert cluster.call_log(A, lambda log: log.append(index, cluster.committed[-1], TIMEOUT_SECONDS))
    for name in cluster.names:
        report = cluster.wait_for_report(
            name, lambda r: f"cannot apply the entry at index={index}" in r.detail
        )
        assert report.state is not ReplicaState.READY
        assert read_archive(cluster.configs[name]) == cluster.committed
    cluster.stop_replicas(A, B, C)
    with StorageCluster(tmp_path / "restored", cluster.configs[A].archive_path) as restored:
        restored.assert_continues(cluster.committed)
        restored.assert_recovered()


def test_log_is_trimmed_without_the_archiver_of_the_etcd_leader(cluster):
    leader = cluster.find_etcd_leader()
    follower = next(name for name in cluster.names if name != leader)
    for process_name in ("supervisor", "archiver"):
        cluster.signal_process(leader, process_name, signal.SIGSTOP)
    cluster.commit_entries(50, [follower])
    cluster.wait_for_report(follower, lambda report: report.archive and report.archive.trim_index > 40)
