"""Open bugs of restores, forks and the repository."""

import shutil
import time
from pathlib import Path

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.test_etcd_wal import create_entry, encode_segment, write_segment
from tests.deployment.restore.conftest import cluster  # noqa: F401, because it is a fixture
from tests.deployment.restore.harness import lose_repository, read_files, suspend_repository


def expect_failure(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@expect_failure("followup-3: only etcd has seen the lost record")
def test_segment_that_loses_a_record_between_two_polls_is_detected(tmp_path):
    polled_segment = encode_segment(create_entry(2, 10))
    write_segment(tmp_path, 0, polled_segment)
    reader = WalReader(tmp_path)
    reader.read_position()
    [segment_path] = tmp_path.glob("member/wal/*.wal")
    segment_path.write_bytes(encode_segment(create_entry(2, 10), create_entry(2, 11)))
    segment_path.write_bytes(polled_segment)
    assert not reader.verify_segments()


@expect_failure("fork-3: neither the repository nor this account has its record", pytest.fail.Exception)
def test_takeover_is_refused_after_a_fork_that_never_reached_the_repository(cluster):  # noqa: F811
    backup_directory = cluster.create_backup()
    with suspend_repository(cluster):
        cluster.restore_backup(backup_directory, "--fork")
        cluster.run_command("agents", "revoke", "a")
    shutil.rmtree(cluster.root / "state")
    with pytest.raises(FleetgradError):
        cluster.take_over()


@expect_failure("restore2-1: release 0.8.0 wrote no copy of the first fence", FleetgradError)
def test_repository_of_release_0_8_0_with_a_damaged_first_object_is_restored(cluster):  # noqa: F811
    expected_state = cluster.read_state()
    Path(cluster.repository_url, "first-fence").unlink()
    path = min(read_files(Path(cluster.repository_url, "log")))
    path.write_bytes(path.read_bytes()[:-1])
    cluster.take_over()
    assert cluster.read_state() == expected_state


@expect_failure("listed-4: the forks share only the time")
def test_later_fork_on_a_machine_with_a_slow_clock_has_higher_versions(cluster, monkeypatch):  # noqa: F811
    lose_repository(cluster)
    backup_directory, versions = cluster.create_backup(), []
    for unix_time in (1_900_000_000.0, 1_900_000_000.0 - 3600):
        monkeypatch.setattr(time, "time", lambda unix_time=unix_time: unix_time)
        shutil.rmtree(cluster.root / "state", ignore_errors=True)
        versions.append(cluster.restore_backup(backup_directory, "--fork")["version"])
    assert versions[1] > versions[0]
