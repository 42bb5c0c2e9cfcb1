"""etcd keeps writing to a file that was replaced, so the copy lacks acknowledged entries."""

import shutil

import pytest

from fleetgrad.storage.etcd_wal import WalReader


@pytest.mark.cluster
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


@pytest.mark.parametrize(("removed_indexes", "expected"), [([0, 1], True), ([1], True), ([0], False)])
def test_removal_of_the_last_segment_is_detected_but_a_purge_is_not(tmp_path, removed_indexes, expected):
    reader = WalReader(tmp_path)
    assert reader.read_position() is None
    (wal_directory := tmp_path / "member" / "wal").mkdir(parents=True)
    for index in range(2):
        (wal_directory / f"{index}.wal").touch()
    reader.read_position()
    assert not reader.has_replaced_segment
    for index in removed_indexes:
        (wal_directory / f"{index}.wal").unlink()
    reader.read_position()
    assert reader.has_replaced_segment == expected
