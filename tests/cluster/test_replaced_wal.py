"""etcd keeps writing to a file that was replaced, so the copy lacks acknowledged entries."""

import shutil

import pytest

pytestmark = pytest.mark.cluster


@pytest.mark.fault
def test_member_whose_wal_is_replaced_while_it_runs_stops_voting(cluster):
    cluster.assert_recovered()
    name, absent_name, _ = cluster.configs
    etcd_path = cluster.configs[name].etcd_path
    cluster.kill_replicas(absent_name)  # Otherwise the watchdog would replace the member.
    segment_path = max(etcd_path.glob("member/wal/*.wal"))
    shutil.copy(segment_path, etcd_path / "copy").replace(segment_path)
    cluster.wait_for_report(name, lambda report: report.marker.defect and not report.processes["etcd"].pid)
    cluster.start_replicas(absent_name)
    cluster.assert_recovered()
