"""etcd keeps writing to a file that was replaced, so the copy lacks acknowledged entries."""

import shutil

import pytest

pytestmark = pytest.mark.cluster


@pytest.mark.fault
def test_member_whose_wal_is_replaced_while_it_runs_rejoins(cluster):
    cluster.assert_recovered()
    name, config = next(iter(cluster.configs.items()))
    member_id = cluster.get_member_id(name)
    segment_path = max(config.etcd_path.glob("member/wal/*.wal"))
    shutil.copy(segment_path, config.etcd_path / "copy").replace(segment_path)
    cluster.wait_for_report(name, lambda report: report.processes["etcd"].start_count >= 2)
    cluster.assert_recovered()
    assert cluster.get_member_id(name) != member_id
