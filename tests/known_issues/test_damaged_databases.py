import sys

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.commit_log import NoQuorumError
from tests.cluster.harness import StorageCluster
from tests.cluster.test_damaged_database import damage_database
from tests.cluster.test_recovery import A, B, C, D, E

pytestmark = pytest.mark.fault

EARLIER_RELEASE_PROGRAM = """
import runpy, sys
from msgspec.structs import replace
from fleetgrad.server.supervisor import recovery, service

create_response = service.create_document_response
service.create_document_response = lambda report: create_response(replace(report, last_required_entry=None))
recovery._select_candidate_disks = lambda reports: reports
sys.argv = sys.argv[sys.argv.index("-m") + 1 :]
runpy.run_module(sys.argv[0], run_name="__main__")
"""
"""A supervisor that, like release 0.6.0, reports no `last_required_entry` and omits no excluded disk."""


@pytest.mark.xfail(
    strict=True,
    raises=NoQuorumError,
    reason="history-3: no member is excluded while a suspect disk runs a release before 0.7.0",
)
def test_copied_disk_of_an_earlier_release_is_reinstated_in_place_of_a_damaged_database(tmp_path):
    prefixes = {A: [sys.executable, "-c", EARLIER_RELEASE_PROGRAM]}
    with StorageCluster(tmp_path / "cluster", command_prefixes=prefixes) as cluster:
        cluster.assert_recovered()
        cluster.kill_replicas(*cluster.names)
        cluster.copy_disk(A)
        cluster.restore_disk(A)
        damage_database(cluster, C)
        cluster.start_replicas(A, B, C)
        cluster.wait_for_report(C, lambda report: report.is_etcd_failing)
        cluster.commit_entries(1, [A, B], timeout_seconds=30)


@pytest.mark.xfail(
    strict=True,
    raises=FleetgradError,
    reason="history-3: no member is excluded while another fails too",
)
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


@pytest.mark.xfail(
    strict=True,
    raises=FleetgradError,
    reason="defect-1: an excluded member does not retry if the disk that replaces it fails too",
)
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
        cluster.wait_for_report(C, lambda report: report.is_etcd_failing and report.marker.defect)
        database_path.write_bytes(intact_content)
        cluster.wait_until_ready([B, C], 30)
