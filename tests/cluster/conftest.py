import pytest

from tests.cluster.harness import StorageCluster


@pytest.fixture
def cluster(tmp_path):
    with StorageCluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


@pytest.fixture
def five_replicas(tmp_path):
    with StorageCluster(tmp_path / "cluster", replica_count=5) as running_cluster:
        yield running_cluster
