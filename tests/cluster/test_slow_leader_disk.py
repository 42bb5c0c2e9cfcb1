import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor import slow_leader_disk
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport
from fleetgrad.server.supervisor.slow_leader_disk import choose_successor, compute_mean_seconds
from fleetgrad.storage.commit_log import NoQuorumError
from fleetgrad.storage.etcd_client import SyncTotals
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.sync_delay import delay_syncs
from tests.cluster.test_membership import A, B, C, D, E, EtcdMembership


def create_followers(names, link_seconds=0.001, database_states=None):
    return [
        ReplicaReport(
            name,
            None,
            etcd_role=EtcdRole.FOLLOWER,
            database_state=(database_states or {}).get(name, DatabaseState.VERIFIED),
            peer_response_seconds={other_name: link_seconds for other_name in names if other_name != name},
        )
        for name in names
    ]


@pytest.mark.parametrize(
    ("sync_seconds", "expected"),
    [
        pytest.param([0.8, 0.002, 0.001], C, id="the leader's disk is slow"),
        pytest.param([0.8, 0.2, 0.3], B, id="the others are slow, but much faster"),
        pytest.param([0.8, 0.7, 0.5], None, id="all disks are slow"),
        pytest.param([0.8, 0.8, 0.001], None, id="every majority has a slow disk"),
        pytest.param([0.8, None, 0.001], None, id="a follower completes no sync"),
        pytest.param([0.09, 0.001, 0.001], None, id="the leader's disk is fast enough"),
        pytest.param([None, 0.001, 0.001], None, id="the leader's disk is not measured"),
        pytest.param([0.8, 0.8, 0.003, 0.001, 0.002], D, id="two of five disks are slow"),
        pytest.param([0.8, 0.8, 0.8, 0.001, 0.002], None, id="three of five disks are slow"),
    ],
)
def test_successor_needs_a_majority_of_faster_disks(sync_seconds, expected):
    names = [A, B, C, D, E][: len(sync_seconds)]
    measured = {name: seconds for name, seconds in zip(names, sync_seconds, strict=True) if seconds}
    config = EtcdMembership(len(names)).configs[A]
    assert choose_successor(measured, create_followers(names[1:]), config) == expected


@pytest.mark.parametrize(
    ("link_seconds", "database_states", "expected"),
    [
        pytest.param(0.9, {}, None, id="it would be demoted for its links"),
        pytest.param(0.001, {B: DatabaseState.DAMAGED}, None, id="a damaged member is about to stop"),
        pytest.param(0.001, {B: DatabaseState.UNVERIFIED}, C, id="a verified member is preferred"),
        pytest.param(
            0.001, dict.fromkeys([B, C], DatabaseState.UNVERIFIED), B, id="the leader prevents verification"
        ),
    ],
)
def test_successor_needs_fast_links_and_no_known_damage(link_seconds, database_states, expected):
    peers = create_followers([B, C], link_seconds, database_states)
    assert choose_successor({A: 0.8, B: 0.001, C: 0.002}, peers, EtcdMembership(3).configs[A]) == expected


def test_mean_omits_members_that_stalled_restarted_or_did_not_answer():
    start = dict.fromkeys([A, B, C, D], SyncTotals(10.0, 100))
    end = {A: SyncTotals(13.0, 104), B: start[B], C: SyncTotals(0.1, 101), E: SyncTotals(1.0, 1)}
    assert compute_mean_seconds(start, end) == {A: 0.75}


def test_transfers_become_rare_if_every_leader_appears_slow(monkeypatch):
    """CPU starvation can lengthen the measured syncs of whichever member leads."""
    now, transfer_times = 0.0, []

    class Member:
        def __init__(self, sync_seconds):
            self.sync_seconds = sync_seconds

        async def fetch_sync_totals(self, timeout_seconds):
            return SyncTotals(now * self.sync_seconds, now)

        async def get_status(self):
            return SimpleNamespace(header=SimpleNamespace(member_id=1))

        async def transfer_leadership(self, member_id, timeout_seconds):
            transfer_times.append(now)

    async def advance_clock(seconds):
        nonlocal now
        now += seconds
        if now > 600:
            raise TimeoutError

    async def fetch_reports(*_):
        return create_followers([B, C])

    replacements = {
        "asyncio": SimpleNamespace(sleep=advance_clock, gather=asyncio.gather),
        "time": SimpleNamespace(monotonic=lambda: now),
        "EtcdClient": lambda *_: Member(0.5),
        "create_etcd_client": lambda *_: Member(0.01),
        "fetch_replica_reports": fetch_reports,
    }
    for name, replacement in replacements.items():
        monkeypatch.setattr(slow_leader_disk, name, replacement)
    report = ReplicaReport(A, None, etcd_role=EtcdRole.LEADER)
    with pytest.raises(TimeoutError):
        asyncio.run(
            slow_leader_disk.LeaderDiskMonitor(EtcdMembership(3).configs[A], None, lambda: report).run()
        )
    assert transfer_times[0] < 10 and len(transfer_times) <= 7


@pytest.fixture
def long_timeout_cluster(tmp_path):
    cluster = StorageCluster(tmp_path / "cluster")
    for path in cluster.config_paths.values():
        path.write_text(path.read_text().replace("election_timeout_ms = 500", "election_timeout_ms = 4000"))
    with cluster:
        yield cluster


def confirm_and_get_status(cluster, name):
    """A cluster without gateways syncs nothing unless the test writes."""
    with contextlib.suppress(NoQuorumError):
        cluster.call_log(name, lambda log: log.confirm_head())
    return cluster.call_log(name, lambda log: log.etcd.get_status(30))


def list_etcd_pids(cluster, names=None):
    return [cluster.list_processes(name)["etcd"].pid for name in names or cluster.names]


@pytest.mark.cluster
@pytest.mark.fault
def test_leadership_leaves_a_slow_disk_without_a_restart(long_timeout_cluster):
    cluster = long_timeout_cluster
    leader_name, pids = cluster.find_etcd_leader(), list_etcd_pids(cluster)
    leader_id = cluster.get_member_id(leader_name)
    follower_names = [name for name in cluster.names if name != leader_name]
    with delay_syncs(list_etcd_pids(cluster, [leader_name]), 1.2):
        wait_until(
            lambda: confirm_and_get_status(cluster, follower_names[0]).leader not in (0, leader_id), 40
        )
        cluster.commit_entries(10, follower_names)
    cluster.assert_recovered()
    assert list_etcd_pids(cluster) == pids


@pytest.mark.cluster
@pytest.mark.fault
def test_leadership_stays_while_all_disks_are_slow(long_timeout_cluster):
    cluster = long_timeout_cluster
    pids = list_etcd_pids(cluster)
    with delay_syncs(pids, 0.6):
        terms, end_time = set(), time.monotonic() + 25
        while time.monotonic() < end_time:
            terms.add(confirm_and_get_status(cluster, A).header.raft_term)
    assert len(terms) == 1
    cluster.assert_recovered()
    assert list_etcd_pids(cluster) == pids
