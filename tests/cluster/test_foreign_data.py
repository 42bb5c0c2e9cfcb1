"""A restored replica directory that is copied over an earlier one takes and destroys none of its data."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import RESTORE_REASON, OperatorPause, RestoreKind
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.restore import RestoreRequest, restore_backup
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.supervisor import data_directory
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.cluster_id import read_cluster_id
from tests.cluster.harness import (
    StorageCluster,
    convert_to_earlier_release,
    copy_survivor,
    load_config,
    read_archive,
)
from tests.server.harness import JOB

A, B, C = NAMES = [f"replica-{index}" for index in range(3)]


def restore_from_replica(config, directory, kind=RestoreKind.TEST):
    backup_directory = copy_survivor(config, directory.with_name("backup"))
    restore_backup(backup_directory, RestoreRequest(directory, kind, config.replicas))


def copy_replica(root, name=A):
    shutil.copytree(root / "restored" / name, root / "hosts" / name, dirs_exist_ok=True)
    return load_config(root / "hosts", name)


def read_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file() and not path.name.endswith("-shm")]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


@pytest.fixture(params=["with_id", "without_id"])
def old_files(request, tmp_path):
    """Leave a killed replica's files in `hosts`, and a restore of an earlier state in `restored`."""
    create_cluster(tmp_path / "running", JOB, plan_addresses())
    if request.param == "without_id":
        convert_to_earlier_release(tmp_path / "running")
    config = load_config(tmp_path / "running")
    prepare_data_directory(config)
    restore_from_replica(config, tmp_path / "restored", RestoreKind.TAKEOVER)
    MarkerStore(config).save_marker(Marker())
    config.devices_path.mkdir(exist_ok=True)
    for path in (config.data_path / "device-reports", config.devices_path / "checkpoint"):
        path.write_bytes(b"reports")
    with contextlib.closing(Archive(config.archive_path)) as archive:
        for _ in range(5):
            archive.append_entries([create_entry(archive.state, OperatorPause("later"), 0.0)])
        shutil.copytree(tmp_path / "running", tmp_path / "hosts")
    return read_files(tmp_path / "hosts" / A / "data")


def read_restored_entries(root):
    prepare_data_directory(config := load_config(root / "restored", B))
    return read_archive(config)


def test_old_data_is_set_aside_whole_even_if_each_step_is_interrupted(tmp_path, old_files, monkeypatch):
    def interrupt_process(_):
        raise KeyboardInterrupt

    config = copy_replica(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(data_directory, "sync_path", interrupt_process)
        for _ in range(5):
            with pytest.raises(KeyboardInterrupt):
                prepare_data_directory(config)
    assert prepare_data_directory(config) == config.cluster_id
    assert read_archive(config) == read_restored_entries(tmp_path)
    directories = set(config.data_path.glob("other-cluster-*"))
    assert set(config.data_path.iterdir()) - directories == {config.archive_path.parent}
    assert dict(item for directory in directories for item in read_files(directory).items()) == old_files


@pytest.mark.parametrize("omitted", ["data", "replica.toml", "cluster_id"])
def test_mixed_directory_is_refused_and_left_unchanged(tmp_path, old_files, omitted):
    if omitted == "cluster_id":
        convert_to_earlier_release(tmp_path / "restored")
    else:
        (tmp_path / "restored" / A / omitted).rename(tmp_path / omitted)
    config = copy_replica(tmp_path)
    files = read_files(config.data_path)
    with pytest.raises(InputError, match=r"data of another cluster: .*; rename that directory"):
        prepare_data_directory(config)
    assert read_files(config.data_path) == files


@pytest.mark.parametrize("has_marker", [False, True])
def test_copying_a_directory_again_keeps_the_later_entries(tmp_path, has_marker):
    create_cluster(tmp_path / "restored", JOB, plan_addresses())
    prepare_data_directory(config := copy_replica(tmp_path))
    if has_marker:
        MarkerStore(config).save_marker(Marker())
    with contextlib.closing(Archive(config.archive_path)) as archive:
        rollback = create_rollback(archive, 0, RESTORE_REASON)
        archive.append_entries([create_entry(archive.state, rollback, 1e9)])
    prepare_data_directory(copy_replica(tmp_path))
    assert len(read_archive(config)) == 2
    assert read_cluster_id(config.archive_path) == config.cluster_id
    assert prepare_data_directory(replace(config, cluster_id="")) == config.cluster_id


def run_original(root, has_id=True):
    """Its log and its Raft log end up longer than those of the restored cluster."""
    cluster = StorageCluster(root / "hosts", JOB)
    if not has_id:
        convert_to_earlier_release(root / "hosts")
    restore_from_replica(cluster.configs[A], root / "restored")
    with cluster:
        cluster.commit_entries(100)
        cluster.assert_recovered()
    return cluster.committed


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("surviving_names", [NAMES, [C]])
def test_restore_onto_the_same_hosts_continues_the_restored_log(tmp_path, surviving_names):
    old_entries = run_original(tmp_path)
    for name in NAMES:
        if name not in surviving_names:
            shutil.rmtree(tmp_path / "hosts" / name)
        copy_replica(tmp_path, name)
    prepare_data_directory(load_config(tmp_path / "hosts"))  # the harness reads this archive
    with StorageCluster(tmp_path / "hosts") as cluster:
        assert cluster.committed == read_restored_entries(tmp_path)
        cluster.assert_recovered()
    (directory,) = cluster.configs[C].data_path.glob("other-cluster-*")
    assert read_archive(replace(cluster.configs[C], data_directory=str(directory))) == old_entries


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("has_id", [True, False])
def test_old_host_that_replaces_a_machine_changes_no_peer(tmp_path, has_id):
    run_original(tmp_path, has_id)
    (tmp_path / "hosts").rename(tmp_path / "old")
    if not has_id:
        convert_to_earlier_release(tmp_path / "restored")
    shutil.copytree(tmp_path / "restored", tmp_path / "hosts")
    with StorageCluster(tmp_path / "hosts") as cluster:
        cluster.assert_recovered()
        cluster.kill_replicas(A)
        cluster.wipe_disk(A)
        (tmp_path / "old" / A / "data").rename(cluster.configs[A].data_path)
        if not has_id:
            cluster.start_replica(A)
            with pytest.raises(FleetgradError, match="it is not the cluster of replicas="):
                cluster.wait_until_ready()
            cluster.stop_replicas(A)
            cluster.wipe_disk(A)
        copy_replica(tmp_path)
        cluster.start_replica(A)
        cluster.assert_recovered()
