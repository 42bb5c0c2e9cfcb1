"""An archive is set aside whenever a peer's verified copy can replace it, and never otherwise."""

import contextlib
import sqlite3

import pytest

from tests.cluster.harness import wait_until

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
        change_archive(cluster, name, "INSERT INTO decisions VALUES (1, 1, 1)")
    cluster.start_replicas(A, B, C)
    for name in cluster.names:
        cluster.wait_for_report(
            name,
            lambda r: list_repaired_names(cluster) or (r.archive and "table=decisions" in r.process_problem),
        )
    assert list_repaired_names(cluster) == []
    cluster.assert_recovered()

    cluster.stop_replicas(A)
    change_archive(cluster, A, "DELETE FROM decisions")
    cluster.start_replica(A)
    wait_until(lambda: list_repaired_names(cluster) == [B, C])
    cluster.assert_recovered()
    for name in cluster.names:
        cluster.wait_for_report(name, lambda report: not report.process_problem)
