"""Replicas with the mounts of deploy/kubernetes/statefulset.yaml, in Linux namespaces."""

import shutil

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.initial_log import download_initial_archive
from fleetgrad.server.supervisor.log_file import get_log_path
from tests.cluster.harness import StorageCluster, change_group_and_mode, read_archive, wait_until
from tests.server.harness import JOB

A, B, C = (f"replica-{index}" for index in range(3))
MOUNT_SCRIPT = """
mount --bind "$0/data" "$0/data" && mount --rbind "$0" "$0" && mount -o remount,bind,ro "$0" &&
exec setpriv --bounding-set -all --inh-caps -all --no-new-privs "$@"
"""


def empty_volume(config):
    shutil.rmtree(config.data_path)
    (config.data_path / "lost+found").mkdir(parents=True)


def project_as_secret(directory):
    """The kubelet writes the files into a hidden directory, and links to them."""
    paths = list(directory.iterdir())
    (directory / "..2027").mkdir()
    (directory / "..data").symlink_to("..2027")
    for path in paths:
        path.rename(directory / "..2027" / path.name).chmod(0o440)
        path.symlink_to(f"..data/{path.name}")


@pytest.mark.cluster
@pytest.mark.fault
def test_cluster_starts_on_empty_volumes_with_read_only_files_and_keeps_its_votes_at_each_mount(tmp_path):
    directory = tmp_path / "cluster"
    namespaces = ["unshare", "--map-root-user", "--mount", "--pid", "--mount-proc", "--kill-child"]
    prefixes = {name: [*namespaces, "sh", "-c", MOUNT_SCRIPT, str(directory / name)] for name in (A, B, C)}
    cluster = LocalCluster(directory, JOB, command_prefixes=prefixes)
    for config in cluster.configs.values():
        empty_volume(config)
        change_group_and_mode(config.data_path)
        project_as_secret(config.credentials_path)
    with cluster:
        AdminClient(directory).set_rollout(0.25)
        members = StorageCluster.list_members(cluster, A)
        cluster.kill_replicas(A, B, C)
        for name in (A, B):  # C stays down, so a suspect disk would wait for it.
            change_group_and_mode(cluster.configs[name].data_path)
            cluster.start_replica(name)
        cluster.wait_until_ready()
        change_group_and_mode(cluster.configs[A].data_path)
        assert StorageCluster.list_members(cluster, A) == members
        empty_volume(cluster.configs[C])
        cluster.start_replica(C)
        cluster.wait_until_ready()
        assert AdminClient(directory, replica_name=C).get_rollout().fraction == 0.25
        assert "action=rejoin" not in get_log_path(cluster.config_paths[A]).read_text()


@pytest.mark.cluster
@pytest.mark.fault
def test_first_start_waits_for_the_repository_and_a_later_one_on_empty_volumes_for_a_restore(tmp_path):
    cluster, repository_path = StorageCluster(tmp_path / "cluster"), tmp_path / "cluster-repository"

    def start_on_empty_volumes():
        for name, config in cluster.configs.items():
            empty_volume(config)
            cluster.start_replica(name)

    try:
        repository_path.rename(tmp_path / "unmounted")
        start_on_empty_volumes()
        cluster.wait_for_report(A, lambda report: "is unreachable" in report.process_problem)
        (tmp_path / "unmounted").rename(repository_path)
        cluster.assert_recovered()
        wait_until(lambda: sum(path.is_file() for path in (repository_path / "log").rglob("*")) > 2)
        cluster.kill_replicas(A, B, C)
        start_on_empty_volumes()
        for name in cluster.names:
            report = cluster.wait_for_report(name, lambda report: "repairing the archive" in report.detail)
            assert report.processes["etcd"].start_count == 0
        assert "restore the cluster" in get_log_path(cluster.config_paths[A]).read_text()
    finally:
        cluster.__exit__()


def test_downloaded_archive_has_the_entries_of_the_initial_one(tmp_path):
    cluster = StorageCluster(tmp_path / "cluster")
    config = cluster.configs[A]
    config.archive_path.unlink()
    download_initial_archive(config)
    cluster.__exit__()
    assert read_archive(config) == cluster.committed
