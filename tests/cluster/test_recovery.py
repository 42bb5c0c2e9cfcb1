"""No committed entry is lost or rewritten, whatever disk a replica returns with."""

import asyncio
import base64
import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from fleetgrad.config.replica import load_replica_config
from fleetgrad.deployment.creation import move_replica
from fleetgrad.deployment.launcher import get_log_path
from fleetgrad.server.connections import create_session
from fleetgrad.server.supervisor.etcd_command import build_etcd_command
from fleetgrad.server.supervisor.markers import MarkerStore
from fleetgrad.server.supervisor.reconciler import format_peer_url
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.commit_log import CorruptLogError, EtcdError, NoQuorumError
from fleetgrad.storage.etcd_binary import find_etcd_binary
from tests.cluster.harness import (
    RETAINED_ENTRY_COUNT,
    TIMEOUT_SECONDS,
    StorageCluster,
    overwrite_bytes,
    read_archive,
    wait_until,
)

pytestmark = pytest.mark.cluster

A, B, C, D, E = (f"replica-{index}" for index in range(5))
NOISE = random.Random(0).randbytes(8192)


def assert_waits_without_voting(cluster, name, detail):
    report = cluster.wait_for_report(name, lambda report: detail in report.detail)
    assert report.etcd_role is EtcdRole.STOPPED
    with pytest.raises(NoQuorumError):
        cluster.commit_entries(1, timeout_seconds=2)


def commit_on_two_disks_and_lose_one(cluster, fault):
    """Leave five entries on A and B only, stop all replicas, and apply `fault` to B's disk."""
    cluster.kill_replicas(B)
    cluster.copy_disk(B)
    cluster.start_replica(B)
    cluster.wait_until_ready()
    if fault == "block_rollback":
        cluster.signal_process(C, "etcd", signal.SIGSTOP)
    else:
        cluster.kill_replicas(C)
    cluster.commit_entries(5, [A])
    if fault == "block_rollback":
        # Only a peer's record exposes this fault.
        position = cluster.wait_for_report(
            B, lambda r: r.archive.head_index == len(cluster.committed)
        ).position
        cluster.wait_for_report(C, lambda r: r.marker.progress[B].commit_index >= position.commit_index)
        cluster.stop_replicas(C)
    cluster.kill_replicas(A, B)
    if fault == "empty":
        cluster.wipe_disk(B)
    else:
        cluster.restore_disk(B)
    if fault == "block_rollback":
        cluster.conceal_restore(B)


@pytest.mark.parametrize(
    "fault",
    ["old", *(pytest.param(fault, marks=pytest.mark.fault) for fault in ("empty", "block_rollback"))],
)
@pytest.mark.slow
def test_forgetful_replica_cannot_outvote_the_only_holder_of_a_commit(cluster, fault):
    commit_on_two_disks_and_lose_one(cluster, fault)
    cluster.start_replicas(B, C)
    assert_waits_without_voting(cluster, B, "must form a quorum")
    cluster.start_replica(A)
    cluster.assert_recovered()


@pytest.mark.fault
def test_unsupervised_etcd_loses_the_commit_in_the_same_scenario(cluster):
    commit_on_two_disks_and_lose_one(cluster, "old")
    binary = asyncio.run(find_etcd_binary())
    peer_urls = {replica.name: format_peer_url(replica) for replica in cluster.configs[A].replicas}
    commands = [build_etcd_command(binary, cluster.configs[name], "existing", peer_urls) for name in (B, C)]
    processes = [subprocess.Popen(command) for command in commands]
    try:
        head_index = cluster.call_log(C, lambda log: log.confirm_head(TIMEOUT_SECONDS))
    finally:
        for process in processes:
            process.kill()
            process.wait()
    assert head_index == len(cluster.committed) - 5


def test_majority_restarts_by_itself_after_all_replicas_crash(cluster):
    member_ids = [cluster.get_member_id(name) for name in (B, C)]
    with cluster.commit_continuously():
        wait_until(lambda: len(cluster.committed) > 30)
        cluster.kill_replicas(A, B, C)
        cluster.start_replicas(B, C)
    cluster.assert_recovered()
    assert [cluster.get_member_id(name) for name in (B, C)] == member_ids


def test_empty_disk_is_repaired_from_peers_after_the_log_is_trimmed(cluster):
    cluster.commit_entries(200)
    cluster.wait_for_trim()
    member_id = cluster.get_member_id(B)
    with cluster.commit_continuously():
        cluster.kill_replicas(B)
        cluster.wipe_disk(B)
        cluster.start_replica(B)
        cluster.wait_until_ready()
    assert cluster.get_member_id(B) != member_id
    cluster.kill_replicas(A)
    cluster.assert_recovered()


def corrupt_entry(path, entry):
    """Change one byte of each copy of the entry's text, in place."""
    offsets = [match.start() for match in re.finditer(re.escape(entry[-20:]), path.read_bytes())]
    assert offsets
    for offset in offsets:
        overwrite_bytes(path, offset, b"x")


@pytest.mark.fault
@pytest.mark.parametrize("target", ["wal", "wal_tail", "database", "database_end", "marker"])
def test_member_with_a_corrupt_file_is_replaced(cluster, target):
    cluster.commit_entries(50, size=1000)
    cluster.wait_for_trim()
    member_id, config = cluster.get_member_id(B), cluster.configs[B]
    database_path = config.etcd_path / "member" / "snap" / "db"
    cluster.stop_replicas(B)
    (wal_path,) = config.etcd_path.glob("member/wal/*.wal")
    match target:
        case "wal":
            corrupt_entry(wal_path, cluster.committed[10])
        case "wal_tail":
            overwrite_bytes(wal_path, 20_000, bytes(1_000_000))
        case "database":
            overwrite_bytes(database_path, 0, NOISE)
        case "database_end":
            os.truncate(database_path, database_path.read_bytes().index(cluster.committed[-1]))
        case "marker":
            overwrite_bytes(config.data_path / "marker.json", 0, NOISE)
    cluster.start_replica(B)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) != member_id


@pytest.mark.fault
def test_member_that_lost_the_last_page_of_its_database_serves_a_complete_one(cluster):
    """If that page was free and etcd has written it again, the member is intact and need not be replaced."""
    cluster.commit_entries(50, size=1000)
    cluster.wait_for_trim()
    config = cluster.configs[B]
    path = config.etcd_path / "member" / "snap" / "db"
    database_bytes = cluster.wait_for_report(B, lambda report: report.etcd_database_bytes).etcd_database_bytes
    cluster.stop_replicas(B)
    os.truncate(path, database_bytes - 4096)
    cluster.start_replica(B)
    cluster.wait_until_ready()

    async def fetch_snapshot():
        url = config.format_local_url(config.address.etcd_client_port) + "/v3/maintenance/snapshot"
        async with create_session(config) as session, session.post(url, data=b"{}") as response:
            lines = (await response.read()).splitlines()
        return b"".join(base64.b64decode(json.loads(line)["result"]["blob"]) for line in lines)

    snapshot = asyncio.run(fetch_snapshot())
    assert hashlib.sha256(snapshot[:-32]).digest() == snapshot[-32:]
    first_index = len(cluster.committed) - RETAINED_ENTRY_COUNT + 1
    entries = cluster.call_log(B, lambda log: log.read_entries(first_index, RETAINED_ENTRY_COUNT))
    assert entries == cluster.committed[first_index - 1 :]
    cluster.assert_recovered()


def lose_head_key(cluster, name):
    """Leave a well-formed etcd database in which the log looks uninitialized."""
    path = cluster.configs[name].etcd_path / "member" / "snap" / "db"
    offsets = [match.start() for match in re.finditer(b"/v1/head", path.read_bytes())]
    assert offsets
    for offset in offsets:
        overwrite_bytes(path, offset, b"/v1/lost")


@pytest.mark.slow
def test_member_with_a_diverged_database_never_answers(cluster):
    cluster.commit_entries(5)
    cluster.assert_recovered()
    member_id = cluster.get_member_id(B)
    cluster.kill_replicas(A)
    cluster.stop_replicas(B)
    lose_head_key(cluster, B)
    cluster.start_replica(B)
    cluster.wait_for_report(B, lambda report: report.database_state is DatabaseState.DAMAGED)
    with pytest.raises(NoQuorumError):
        cluster.commit_entries(1, [B], timeout_seconds=1)
    cluster.commit_entries(1, [C])
    cluster.wait_for_report(C, lambda report: report.etcd_role is EtcdRole.LEADER)
    cluster.start_replica(A)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) != member_id


@pytest.mark.fault
def test_majority_with_the_same_diverged_database_is_exposed_by_the_archives(cluster):
    cluster.commit_entries(5)
    cluster.assert_recovered()
    cluster.stop_replicas(A, B, C)
    for name in (B, C):
        lose_head_key(cluster, name)
    cluster.start_replicas(B, C)
    for name in (B, C):
        cluster.wait_for_report(name, lambda report: report.has_quorum)
    with pytest.raises(NoQuorumError):
        cluster.commit_entries(1, timeout_seconds=5)


def corrupt_served_entry(cluster, name, index):
    """Corrupt the entry at `index` in the database file of a running etcd member, until a read fails.

    A concurrent bbolt commit can write an intact copy to a new page. A read waits for that commit.
    """

    def corrupt_if_intact():
        try:
            (entry,) = cluster.call_log(name, lambda log: log.read_entries(index, 1))
        except EtcdError as error:
            return isinstance(error, CorruptLogError)
        assert entry == cluster.committed[index - 1]
        corrupt_entry(cluster.configs[name].etcd_path / "member" / "snap" / "db", entry)
        return False

    wait_until(corrupt_if_intact)


@pytest.mark.fault
def test_corrupt_value_in_etcd_is_never_archived(cluster):
    cluster.assert_recovered()
    member_id = cluster.get_member_id(B)
    # After a request to etcd times out, B's archiver would copy the entry from a running peer's archiver.
    for name in (A, B, C):
        cluster.signal_process(name, "archiver", signal.SIGSTOP)
    database_path = cluster.configs[B].etcd_path / "member" / "snap" / "db"
    for _ in range(2):  # etcd can serve its most recent write from memory.
        cluster.commit_entries(1, [B], size=3000)
        wait_until(lambda: cluster.committed[-1] in database_path.read_bytes())
    corrupt_served_entry(cluster, B, len(cluster.committed) - 1)
    cluster.signal_process(B, "archiver", signal.SIGCONT)
    cluster.wait_for_report(B, lambda report: report.archive and report.archive.corrupt_read_time > 0)
    for name in (A, C):
        cluster.signal_process(name, "archiver", signal.SIGCONT)
    wait_until(lambda: member_id not in {member.id for member in cluster.list_members(A)})
    cluster.assert_recovered()


@pytest.mark.fault
@pytest.mark.parametrize("target", ["header", "pages", "entry", "last_entry"])
def test_corrupt_archive_is_set_aside_and_repaired(cluster, target):
    cluster.commit_entries(50, size=1000)
    cluster.assert_recovered()
    cluster.stop_replicas(B)
    path = cluster.configs[B].archive_path
    Archive(path).close()  # moves the write-ahead log into the database file
    match target:
        case "header":
            overwrite_bytes(path, 0, NOISE)
        case "pages":
            overwrite_bytes(path, path.stat().st_size // 2, NOISE)
        case "entry":
            corrupt_entry(path, cluster.committed[10])
        case "last_entry":
            corrupt_entry(path, cluster.committed[-1])
    cluster.start_replica(B)
    cluster.assert_recovered()
    assert len(list(cluster.configs[B].data_path.glob("damaged-archive-*"))) == 1


@pytest.mark.fault
def test_archive_file_is_copied_intact_while_its_source_is_written(cluster):
    cluster.commit_entries(100, size=500_000)
    with cluster.commit_continuously():
        for _ in range(3):
            cluster.kill_replicas(B)
            cluster.wipe_disk(B)
            cluster.start_replica(B)
            cluster.wait_until_ready()
    cluster.assert_recovered()
    log_text = get_log_path(cluster.config_paths[B]).read_text()
    assert (log_text.count("copying the archive of"), log_text.count("cannot copy")) == (3, 0)


@pytest.mark.fault
def test_replica_with_a_short_archive_does_not_vote(cluster):
    cluster.commit_entries(50)
    cluster.wait_for_trim()
    cluster.kill_replicas(B)
    shutil.rmtree(cluster.configs[B].archive_path.parent)
    cluster.kill_replicas(A)
    cluster.signal_process(C, "archiver", signal.SIGSTOP)
    cluster.start_replica(B)
    assert_waits_without_voting(cluster, B, "repairing the archive")
    cluster.signal_process(C, "archiver", signal.SIGCONT)
    cluster.assert_recovered()


@pytest.mark.fault
@pytest.mark.parametrize("replica_count", [3, 5])
def test_crashes_during_the_rejoin(tmp_path, replica_count):
    generator = random.Random(replica_count)
    with StorageCluster(tmp_path / "cluster", replica_count=replica_count) as cluster:
        with cluster.commit_continuously():
            cluster.kill_replicas(B)
            cluster.wipe_disk(B)
            for _ in range(12):
                member_ids = {member.id for member in cluster.list_members(A)}
                cluster.start_replica(B)
                wait_until(lambda ids=member_ids: {m.id for m in cluster.list_members(A)} - ids)
                time.sleep(generator.uniform(0, 0.8))
                cluster.kill_replicas(B)
                if generator.random() < 0.5:
                    cluster.start_replica(B)
                    cluster.wait_until_ready()
                    cluster.kill_replicas(B)
                cluster.wipe_disk(B)
            cluster.start_replica(B)
        cluster.assert_recovered()


@pytest.mark.fault
def test_two_of_five_disks_are_replaced_at_once(five_replicas):
    cluster = five_replicas
    with cluster.commit_continuously():
        cluster.kill_replicas(B, D)
        cluster.wipe_disk(B)
        cluster.wipe_disk(D)
        cluster.start_replicas(B, D)
        cluster.wait_until_ready()
    cluster.kill_replicas(A, C)
    cluster.assert_recovered()


@pytest.mark.fault
def test_one_of_five_rejoins_while_another_is_down(five_replicas):
    cluster = five_replicas
    with cluster.commit_continuously():
        cluster.kill_replicas(B, D)
        cluster.wipe_disk(B)
        cluster.start_replica(B)
        cluster.wait_until_ready()
    cluster.kill_replicas(*cluster.running_names)
    cluster.start_replicas(B, D, E)
    cluster.assert_recovered()


@pytest.mark.fault
@pytest.mark.parametrize("replica_count", [3, 5])
def test_highest_log_wins_when_no_disk_is_trusted(tmp_path, replica_count):
    """All directories are copies. The last entries were on a bare majority, and only A still has them."""
    with StorageCluster(tmp_path / "cluster", replica_count=replica_count) as cluster:
        others = cluster.names[1:]
        cluster.kill_replicas(*others)
        for name in others:
            cluster.copy_disk(name)
        cluster.start_replicas(*others[: replica_count // 2])
        cluster.commit_entries(5)
        cluster.kill_replicas(*cluster.running_names)
        cluster.copy_disk(A)
        for name in cluster.names:
            cluster.restore_disk(name)
        cluster.start_replicas(*others)
        assert_waits_without_voting(cluster, B, "all must answer")
        cluster.start_replica(A)
        cluster.assert_recovered()


@pytest.mark.fault
def test_losing_a_majority_of_disks_needs_a_restore(cluster, tmp_path):
    cluster.commit_entries(20)
    cluster.assert_recovered()
    cluster.kill_replicas(B, C)
    cluster.wipe_disk(B)
    cluster.wipe_disk(C)
    cluster.start_replicas(B, C)
    assert_waits_without_voting(cluster, B, "restore the cluster from an archive")
    with StorageCluster(tmp_path / "restored", cluster.configs[A].archive_path) as restored:
        restored.assert_continues(cluster.committed)
        restored.assert_recovered()


@pytest.mark.fault
def test_pristine_directory_does_not_found_the_cluster_again(tmp_path):
    cluster = StorageCluster(tmp_path / "cluster")
    cluster.copy_disk(B)
    with cluster:
        cluster.kill_replicas(C)
        cluster.commit_entries(5)
        cluster.kill_replicas(A, B)
        cluster.restore_disk(B)
        cluster.start_replicas(B, C)
        assert_waits_without_voting(cluster, B, "must form a quorum")
        cluster.start_replica(A)
        cluster.assert_recovered()


@pytest.mark.fault
def test_disk_that_vanishes_under_a_running_replica_is_rebuilt(cluster):
    with cluster.commit_continuously():
        member_id = cluster.get_member_id(B)
        cluster.signal_replica(B, signal.SIGSTOP)
        cluster.wipe_disk(B)
        cluster.signal_replica(B, signal.SIGCONT)
        wait_until(lambda: member_id not in {member.id for member in cluster.list_members(A)})
    cluster.assert_recovered()


@pytest.mark.fault
def test_dead_machine_is_replaced_at_a_new_address(cluster):
    with cluster.commit_continuously():
        cluster.kill_replicas(B)
        cluster.wipe_disk(B)
        move_replica(cluster.layout, B, "127.0.0.2")
        cluster.configs = {name: load_replica_config(path) for name, path in cluster.config_paths.items()}
        cluster.start_replica(B)
        cluster.wait_until_ready()
        for name in (A, C):
            cluster.stop_replicas(name)
            cluster.start_replica(name)
            cluster.wait_until_ready()
    cluster.assert_recovered()
    assert sum("127.0.0.2" in member.peer_urls[0] for member in cluster.list_members(A)) == 1


@pytest.mark.fault
def test_full_disk_stops_one_replica_until_space_returns(tmp_path):
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are not available")
    data_path = tmp_path / "cluster" / B / "data"
    script = f'mount -t tmpfs -o size=600m tmpfs "{data_path}" && exec "$@"'
    prefixes = {B: ["unshare", "-rm", "sh", "-c", script, "sh"]}
    with StorageCluster(tmp_path / "cluster", command_prefixes=prefixes) as cluster:
        mounted_path = Path(f"/proc/{cluster.list_processes(B)['supervisor'].pid}/root{data_path}")
        with pytest.raises(OSError, match="No space left"):
            (mounted_path / "filler").write_bytes(bytes(600 << 20))
        cluster.commit_entries(150, [A], size=500_000)
        cluster.wait_for_report(B, lambda report: "disk is full" in report.detail)
        (mounted_path / "filler").unlink()
        cluster.wait_for_report(B, lambda r: r.archive and r.archive.head_index == len(cluster.committed))
        cluster.wait_until_ready()
        # The writer reads B's gate file, which exists only in B's mount namespace.
        cluster.configs[B] = replace(cluster.configs[B], data_directory=str(mounted_path))
        cluster.kill_replicas(A)
        cluster.commit_entries(1, [B])


@pytest.mark.fault
@pytest.mark.parametrize("extra_entry_count", [0, 100])
def test_undetectable_rollback_of_a_majority_is_reported_by_the_surviving_archive(cluster, extra_entry_count):
    cluster.kill_replicas(B, C)
    for name in (B, C):
        cluster.copy_disk(name)
    cluster.start_replicas(B, C)
    cluster.assert_recovered()
    cluster.commit_entries(extra_entry_count)
    markers = MarkerStore(cluster.configs[A])
    wait_until(
        lambda: any(p.commit_index >= extra_entry_count for p in markers.load_marker().progress.values())
    )
    cluster.kill_replicas(A, B, C)
    for name in (B, C):
        cluster.restore_disk(name)
        cluster.conceal_restore(name)
    cluster.start_replicas(B, C)
    cluster.wait_until_ready()
    shutil.rmtree(cluster.configs[A].etcd_path)
    cluster.start_replica(A)
    wait_until(
        lambda: "restore the cluster from that archive" in get_log_path(cluster.config_paths[A]).read_text()
    )
    assert read_archive(cluster.configs[A]) == cluster.committed


@pytest.mark.fault
def test_hung_member_is_restarted_under_its_identity(cluster):
    member_id = cluster.get_member_id(B)
    cluster.signal_process(B, "etcd", signal.SIGSTOP)
    cluster.wait_for_report(B, lambda report: report.processes["etcd"].start_count == 2)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id


@pytest.mark.fault
def test_entry_that_no_archive_can_apply_discards_no_archive(cluster):
    cluster.assert_recovered()
    assert cluster.call_log(
        A, lambda log: log.append(len(cluster.committed) + 1, b"invalid", TIMEOUT_SECONDS)
    )
    for path in cluster.config_paths.values():
        wait_until(lambda path=path: get_log_path(path).read_text().count("cannot apply the entry") >= 2)
    assert all(read_archive(config) == cluster.committed for config in cluster.configs.values())
    assert list(cluster.layout.directory.rglob("damaged-archive-*")) == []
