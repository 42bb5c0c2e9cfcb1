"""Open bugs of the write-ahead log's checks and of pruning."""

import pytest

from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.test_etcd_wal import create_entry, encode_segment, write_segment
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.storage.logs import PARTITION_ROUND_COUNT, commit_round, shorten_partitions
from tests.storage.pruned_log import PrunedLog


@pytest.fixture
def log(tmp_path, monkeypatch):
    shorten_partitions(monkeypatch)
    return PrunedLog(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-3: only inodes are compared")
def test_segment_that_is_overwritten_in_place_with_an_older_copy_is_detected(tmp_path):
    write_segment(tmp_path, 0, encode_segment(create_entry(2, 10), create_entry(2, 11)))
    reader = WalReader(tmp_path)
    reader.read_position()
    (segment_path,) = tmp_path.glob("member/wal/*.wal")
    segment_path.write_bytes(encode_segment(create_entry(2, 10)))
    assert not reader.verify_segments()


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
