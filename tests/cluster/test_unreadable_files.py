"""A file whose read fails with EIO is treated like a corrupt one."""

import pytest

UNREADABLE_PATH = "/proc/self/mem"
"""A read at offset 0 fails with EIO."""


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("pattern", ["marker.json", "etcd/member/wal/*.wal"])
def test_member_with_an_unreadable_file_is_replaced(cluster, pattern):
    member_id = cluster.get_member_id("replica-1")
    cluster.assert_recovered()
    cluster.wait_for_report(
        "replica-0",
        lambda report: (
            "replica-1" in report.marker.progress and report.marker.progress["replica-1"].commit_index
        ),
    )
    cluster.stop_replicas("replica-1")
    (path,) = cluster.configs["replica-1"].data_path.glob(pattern)
    path.unlink()
    path.symlink_to(UNREADABLE_PATH)
    cluster.start_replica("replica-1")
    cluster.assert_recovered()
    assert cluster.get_member_id("replica-1") != member_id
