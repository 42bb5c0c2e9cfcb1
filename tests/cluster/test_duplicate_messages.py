"""A supervisor resets the connections on which etcd's leader has queued copies of a message."""

from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor import duplicate_messages
from tests.cluster.harness import StorageCluster
from tests.cluster.private_network import run_in_private_network
from tests.cluster.test_hung_disk import move_leadership
from tests.cluster.test_membership import A, B, C
from tests.cluster.test_slow_backlog import limit_new_connections

STREAM, HEARTBEAT_STREAM, INBOUND_CONNECTION = 1, 2, 3
LEADER_INDEX = 100


@pytest.mark.parametrize(
    ("inode", "get_byte_count", "get_last_index", "expected_reset_times"),
    [
        pytest.param(STREAM, lambda t: 100_000 * t, lambda t: 0, [18, 36, 54], id="only copies"),
        pytest.param(
            STREAM, lambda t: 100_000 * t, lambda t: 50 * max(t // 10 - 1, 0), [18, 20, 30], id="a backlog"
        ),
        pytest.param(STREAM, lambda t: 100_000 * t, lambda t: t // 11, [], id="distinct messages"),
        pytest.param(STREAM, lambda t: 100_000 * t, lambda t: LEADER_INDEX, [], id="a complete log"),
        pytest.param(STREAM, lambda t: 2_000_000 * t, lambda t: 0, [], id="a fast link"),
        pytest.param(STREAM, lambda t: 2_000_000 * (t > 9), lambda t: 0, [], id="a burst to a hung disk"),
        pytest.param(INBOUND_CONNECTION, lambda t: 100_000 * t, lambda t: 0, [], id="a snapshot"),
    ],
)
def test_only_a_slow_stream_with_copies_is_reset(
    monkeypatch, inode, get_byte_count, get_last_index, expected_reset_times
):
    now, detector, resets = 0, duplicate_messages.DuplicateDetector(), {}
    monkeypatch.setattr(duplicate_messages, "time", SimpleNamespace(monotonic=lambda: now))
    for now in range(60):
        byte_counts = {inode: get_byte_count(now), HEARTBEAT_STREAM: 1_000 * now}
        if inodes := detector.select_connections(
            byte_counts, {STREAM, HEARTBEAT_STREAM}, get_last_index(now), LEADER_INDEX
        ):
            resets[now] = inodes
    assert resets == {reset_time: {inode} for reset_time in expected_reset_times}


@pytest.mark.parametrize(
    ("bytes_per_second", "leader_index", "copy_seconds", "expected_reset_times"),
    [
        pytest.param(800_000, 1_060, 60, [11, 12, 13], id="two messages remain"),
        pytest.param(800_000, 1_420, 60, [47, *range(48, 68)], id="20 messages remain"),
        pytest.param(2_000_000, 1_420, 20, [], id="the copies end before 20 resets would"),
    ],
)
def test_fast_link_is_reset_once_its_copies_cost_more_than_the_resets(
    monkeypatch, bytes_per_second, leader_index, copy_seconds, expected_reset_times
):
    """quorum-6: each message has 20 entries. The first arrives after 5 s, and the others after its copies."""
    now, detector, reset_times, last_index = 0, duplicate_messages.DuplicateDetector(), [], 1_000
    monkeypatch.setattr(duplicate_messages, "time", SimpleNamespace(monotonic=lambda: now))
    for now in range(100):
        if now == 5 or reset_times or now > copy_seconds:
            last_index = min(last_index + 20, leader_index)
        if detector.select_connections(
            {STREAM: bytes_per_second * max(now - 4, 0)}, {STREAM}, last_index, leader_index
        ):
            reset_times.append(now)
    assert reset_times == expected_reset_times


def test_stream_that_is_busy_at_the_first_measurement_is_not_reset():
    detector = duplicate_messages.DuplicateDetector()
    assert not detector.select_connections({STREAM: 300_000}, {STREAM}, 41, LEADER_INDEX)


@pytest.mark.cluster
@pytest.mark.fault
@run_in_private_network
def test_replica_with_an_empty_disk_rejoins_over_a_slow_link(tmp_path):
    """The link carries the backlog in 10 s, and the copies of its first message in about 500 s."""
    with StorageCluster(tmp_path / "cluster") as cluster:
        move_leadership(cluster, A)
        cluster.kill_replicas(C)
        cluster.wipe_disk(C)
        cluster.commit_entries(40, [A, B], size=50_000)
        ports = [cluster.configs[name].address.etcd_peer_port for name in (A, C)]
        limit_new_connections(*ports, bytes_per_second=200_000)
        cluster.start_replica(C)
        cluster.wait_until_ready([C], 200)
        cluster.assert_recovered()
