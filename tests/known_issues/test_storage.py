"""Open bugs of pruning."""

import pytest

from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.protocol.messages import OutcomeCode
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.storage.logs import PARTITION_ROUND_COUNT, commit_round, shorten_partitions
from tests.storage.pruned_log import PrunedLog


@pytest.fixture
def log(tmp_path, monkeypatch):
    shorten_partitions(monkeypatch)
    return PrunedLog(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed-3: no outcome code means expired")
def test_retry_of_an_applied_submission_is_not_stale_after_pruning(log):
    coordinator, client = log.coordinator, log.coordinator.clients[1]
    client.submit(submission := client.create_submission())
    coordinator.close_round()
    log.commit_rounds(50)
    log.prune_archive()
    with log.open_reader(has_history=False) as reader:
        coordinator.gateways = [Gateway(reader, SERVER_PRIVATE_KEY)]
        assert client.submit(submission).code != OutcomeCode.STALE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="leads-6 (0.8.0): their version is not stale")
def test_paused_rounds_without_decisions_are_pruned(log):
    for _ in range(5 * PARTITION_ROUND_COUNT):
        commit_round(log.coordinator, is_paused=True)
    log.upload_log()
    assert log.prune_archive()
