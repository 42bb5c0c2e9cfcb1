import shutil

import pytest

from fleetgrad.errors import FleetgradError
from tests.cluster.harness import StorageCluster, wait_until

pytestmark = pytest.mark.fault


@pytest.mark.xfail(
    strict=True,
    raises=FleetgradError,
    reason="defect-3: all members stop at once, which discards the only complete logs",
)
def test_cluster_recovers_after_the_wal_of_every_running_member_is_replaced(tmp_path):
    with StorageCluster(tmp_path / "cluster") as cluster:
        cluster.assert_recovered()
        paths = {name: max(c.etcd_path.glob("member/wal/*.wal")) for name, c in cluster.configs.items()}
        for name, segment_path in paths.items():
            shutil.copy(segment_path, tmp_path / name)
        cluster.assert_recovered()  # The copies lack these commits.
        for name, segment_path in paths.items():
            (tmp_path / name).replace(segment_path)
        wait_until(lambda: any(report.marker.defect for report in cluster.fetch_reports().values()))
        cluster.wait_until_ready(cluster.names, 30)
