import pytest

from fleetgrad.errors import FleetgradError
from tests.cluster.harness import StorageCluster
from tests.cluster.test_damaged_database import damage_database
from tests.cluster.test_recovery import A, B, C, D, E

pytestmark = pytest.mark.fault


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
