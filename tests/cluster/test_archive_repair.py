"""An archive is set aside whenever a peer's verified copy can replace it, and never otherwise."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import subprocess

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.client import ArchiverClient
from fleetgrad.server.connections import create_session
from fleetgrad.storage.archive import Archive
from tests.cluster.harness import overwrite_bytes, wait_until
from tests.server.harness import JOB

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

A, B, C = (f"replica-{index}" for index in range(3))


def change_archive(cluster, name, statement):
    with (
        contextlib.closing(sqlite3.connect(cluster.configs[name].archive_path, 60)) as connection,
        connection,
    ):
        assert connection.execute(statement).rowcount > 0


def list_repaired_names(cluster):
    return sorted(path.parents[1].name for path in cluster.layout.directory.glob("*/data/damaged-archive-*"))


def test_failure_of_every_verification_discards_no_archive_until_one_is_intact(cluster):
    cluster.commit_entries(50)
    cluster.wait_for_trim()
    cluster.stop_replicas(A, B, C)
    for name in cluster.names:
        change_archive(cluster, name, "INSERT INTO versions VALUES (1000, 1)")
    cluster.start_replicas(A, B, C)
    for name in cluster.names:
        cluster.wait_for_report(
            name,
            lambda r: list_repaired_names(cluster) or (r.archive and "table=versions" in r.process_problem),
        )
    assert list_repaired_names(cluster) == []
    cluster.assert_recovered()

    cluster.stop_replicas(A)
    change_archive(cluster, A, "DELETE FROM versions WHERE version = 1000")
    cluster.start_replica(A)
    wait_until(lambda: list_repaired_names(cluster) == [B, C])
    cluster.assert_recovered()
    for name in cluster.names:
        cluster.wait_for_report(name, lambda report: not report.process_problem)


@pytest.mark.parametrize("offset", [18, 61, 63], ids=["write_version", "format_high_byte", "format_low_byte"])
def test_flipped_bit_in_the_header_is_repaired(cluster, offset):
    cluster.stop_replicas(B)
    path = cluster.configs[B].archive_path
    Archive(path).close()  # moves the write-ahead log into the database file
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 8]))
    cluster.start_replica(B)
    cluster.assert_recovered()
    assert list_repaired_names(cluster) == [B]


FAILING_READ_SOURCE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t size, off_t offset) {
    struct stat status;
    if (offset == 0 && fstat(descriptor, &status) == 0 && status.st_ino == INODE) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""


@pytest.mark.parametrize("suffix", ["", "-wal"])
def test_unreadable_sector_is_repaired(cluster, tmp_path, monkeypatch, suffix):
    cluster.assert_recovered()
    cluster.kill_replicas(B)
    library_path, inode = tmp_path / "read.so", os.stat(f"{cluster.configs[B].archive_path}{suffix}").st_ino
    command = ["cc", "-shared", "-fPIC", f"-DINODE={inode}", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=FAILING_READ_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    cluster.start_replica(B)
    cluster.assert_recovered()
    assert list_repaired_names(cluster) == [B]


@pytest.mark.parametrize("suffixes", [["-wal"], ["-wal", "-shm"]], ids="".join)
def test_leader_that_loses_its_write_ahead_log_follows_the_log_again(tmp_path, suffixes):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        leader, admin = cluster.find_learner_leader(), AdminClient(cluster.layout.directory)
        archiver = cluster.list_processes(leader)["archiver"]
        cluster.signal_process(leader, "supervisor", signal.SIGSTOP)
        for suffix in suffixes:
            os.unlink(f"{cluster.configs[leader].archive_path}{suffix}")
        archiver.kill()
        cluster.signal_process(leader, "supervisor", signal.SIGCONT)
        round_index = admin.get_status().round_index + 5
        wait_until(lambda: admin.get_status().round_index > round_index)
        assert AdminClient(cluster.layout.directory, 90, leader).get_status().round_index > round_index


async def fetch_uploaded_index(config):
    async with create_session(config) as session:
        client = ArchiverClient(session, config.address.format_url(config.address.archiver_port))
        return (status := await client.fetch_upload_status()) and status.stored_index


def test_damaged_entry_that_no_process_reads_again_is_repaired(cluster):
    cluster.commit_entries(30)
    cluster.assert_recovered()
    # The uploader reads each entry once, which would reveal the damage.
    wait_until(lambda: asyncio.run(fetch_uploaded_index(cluster.configs[B])) == len(cluster.committed))
    change_archive(cluster, B, "UPDATE entries SET data = substr(data, 1, 60) WHERE entry_index = 20")
    wait_until(lambda: list_repaired_names(cluster))
    cluster.assert_recovered()
    assert list_repaired_names(cluster) == [B]
