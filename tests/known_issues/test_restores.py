"""Open bugs of `backup restore`."""

import pytest

from fleetgrad.storage.snapshot import PrunedHistoryError
from tests.deployment.restore.moving_cluster import MovingCluster


@pytest.mark.xfail(
    strict=True, raises=PrunedHistoryError, reason="tools-8 (0.8.0): no entry has the old keys"
)
def test_new_server_key_without_a_root_key_still_copies_the_pruned_rounds(tmp_path, monkeypatch):
    monkeypatch.setattr("fleetgrad.deployment.creation.create_first_keys", lambda *_: None)
    cluster = MovingCluster(tmp_path, monkeypatch)
    cluster.enrol_device("a")
    cluster.commit_rounds()
    assert cluster.prune_archive()
    cluster.move_repository("new")
    cluster.restore_source(cluster.root / "new", "--take-over", "--replace-server-key")
    cluster.copy_history()
    assert cluster.verify_repository(cluster.root / "new")["has_whole_history"]
