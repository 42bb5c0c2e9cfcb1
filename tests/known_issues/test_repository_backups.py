"""Open bugs of backups."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from fleetgrad.deployment import backup
from fleetgrad.repository.errors import DamagedRepositoryError
from tests.deployment.restore.harness import read_files
from tests.server.operator_harness import ArchiveCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed-8 (0.8.0): only a role's is sealed")
def test_backup_with_the_cluster_directory_holds_no_plain_server_key(tmp_path):
    private_key = bytes(range(32))
    client = SimpleNamespace(
        send_as_replica=lambda *_: SimpleNamespace(private_key=private_key), send_request=lambda *_: b"sealed"
    )
    backup._save_server_key(client, None, tmp_path)
    assert private_key not in [path.read_bytes() for path in tmp_path.iterdir()]


@pytest.mark.xfail(strict=True, raises=DamagedRepositoryError, reason="restore2-1: only a fence has the key")
def test_repository_whose_only_fence_is_damaged_can_be_restored(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    path = min(read_files(Path(cluster.repository_url, "log")))
    path.write_bytes(path.read_bytes()[:-1])
    cluster.restore_repository("--fork", "--replace-server-key")
    assert "a" in cluster.read_state()[0]
