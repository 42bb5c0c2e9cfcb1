"""Open bugs of pruning."""

import pytest

from tests.storage.logs import PARTITION_ROUND_COUNT, commit_round, shorten_partitions
from tests.storage.pruned_log import PrunedLog


@pytest.fixture
def log(tmp_path, monkeypatch):
    shorten_partitions(monkeypatch)
    return PrunedLog(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="leads-6 (0.8.0): their version is not stale")
def test_paused_rounds_without_decisions_are_pruned(log):
    for _ in range(5 * PARTITION_ROUND_COUNT):
        commit_round(log.coordinator, is_paused=True)
    log.upload_log()
    assert log.prune_archive()
