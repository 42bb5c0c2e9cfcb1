import shutil
import signal

import pytest

from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.harness import StorageCluster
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
