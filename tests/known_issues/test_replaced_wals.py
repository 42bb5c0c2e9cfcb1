import shutil
import signal

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.test_recovery import A, B, C

pytestmark = pytest.mark.fault


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="followup-3: only a poll of the running supervisor detects a replaced segment",
)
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
        if report.processes["etcd"].start_count:
            pytest.fail("a voter started with a log that lacks acknowledged entries")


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
