import contextlib
from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.server.supervisor.slow_leader import has_fast_majority, is_slow_leader
from fleetgrad.storage.etcd_client import EtcdError
from tests.cluster.harness import StorageCluster, wait_until
from tests.cluster.test_membership import A, B, C, D, E, EtcdMembership

DELAY_HOOK = """
import asyncio
from fleetgrad.server.supervisor import reports
fetch_document = reports.fetch_document
async def fetch_after_delay(*arguments):
    await asyncio.sleep(0.7)
    return await fetch_document(*arguments)
reports.fetch_document = fetch_after_delay
"""


@pytest.mark.parametrize(
    ("replica_count", "leader_seconds", "peer_seconds", "peer_names", "expected"),
    [
        pytest.param(3, 0.9, 0.08, [B, C], True, id="the leader's links are slow"),
        pytest.param(5, 0.9, 0.001, [B, C, D], True, id="and one of five replicas is down"),
        pytest.param(5, 0.9, 0.001, [B, E], False, id="and two are down"),
        pytest.param(3, 0.9, 0.9, [B, C], False, id="all links are slow"),
        pytest.param(3, 0.2, 0.001, [B, C], False, id="the leader is in a distant region"),
    ],
)
def test_leader_is_demoted_only_if_the_others_can_elect_a_faster_one(
    replica_count, leader_seconds, peer_seconds, peer_names, expected
):
    def create_report(name, role, seconds):
        response_seconds = {peer_name: seconds for peer_name in peer_names if peer_name != name}
        return ReplicaReport(name, None, etcd_role=role, peer_response_seconds=response_seconds)

    config = EtcdMembership(replica_count).configs[A]
    leader = create_report(A, EtcdRole.LEADER, leader_seconds)
    peers = [create_report(name, EtcdRole.FOLLOWER, peer_seconds) for name in peer_names]
    assert (is_slow_leader(leader, config) and has_fast_majority(peers, config)) == expected


@pytest.mark.parametrize("election_timeout_ms", [1000, 2000, 5000])
@pytest.mark.parametrize(
    ("leader_seconds", "peer_seconds", "expected"), [(0.8, 0.08, True), (0.8, 0.8, False), (0.4, 0.08, False)]
)
def test_long_election_timeout_keeps_no_leader_that_is_too_slow_for_the_gateways(
    election_timeout_ms, leader_seconds, peer_seconds, expected
):
    config = SimpleNamespace(election_timeout_ms=election_timeout_ms, majority_count=2)
    leader = ReplicaReport(A, None, etcd_role=EtcdRole.LEADER, peer_response_seconds={B: leader_seconds})
    peers = [
        ReplicaReport(name, None, etcd_role=EtcdRole.FOLLOWER, peer_response_seconds={other: peer_seconds})
        for name, other in [(B, C), (C, B)]
    ]
    assert (is_slow_leader(leader, config) and has_fast_majority(peers, config)) == expected


@pytest.mark.cluster
@pytest.mark.fault
def test_leadership_leaves_a_replica_whose_peers_respond_slowly(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(DELAY_HOOK)
    prefixes = {A: ["env", f"PYTHONPATH={tmp_path}"]}
    with StorageCluster(tmp_path / "cluster", command_prefixes=prefixes) as cluster:
        member_id = cluster.get_member_id(A)

        def is_leader():
            return cluster.call_log(B, lambda log: log.etcd.get_status()).leader == member_id

        def take_leadership():
            with contextlib.suppress(EtcdError):
                cluster.call_log(
                    cluster.find_etcd_leader(), lambda log: log.etcd.transfer_leadership(member_id)
                )
            return is_leader()

        wait_until(take_leadership)
        wait_until(lambda: not is_leader(), 40)
        cluster.assert_recovered()
        assert cluster.get_member_id(A) == member_id
