import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fleetgrad.server.supervisor import central_leader
from fleetgrad.server.supervisor.central_leader import choose_central_replica
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport, ReplicaState
from tests.cluster.test_membership import A, B, C, D, E, EtcdMembership

NAMES = [A, B, C, D, E]
ROUND_TRIP_SECONDS = {"ab": 0.030, "bc": 0.055, "ac": 0.080}


def create_reports(sites):
    sites = dict(zip(NAMES, sites, strict=False))
    return [
        ReplicaReport(
            name,
            None,
            etcd_role=EtcdRole.FOLLOWER,
            database_state=DatabaseState.VERIFIED,
            state=ReplicaState.READY,
            disk_sync_seconds=0.002,
            peer_response_seconds={
                other_name: ROUND_TRIP_SECONDS.get("".join(sorted(site + other_site)), 0.001)
                for other_name, other_site in sites.items()
                if other_name != name
            },
        )
        for name, site in sites.items()
    ]


def get_config(name, replica_count):
    return EtcdMembership(replica_count).configs[name]


@pytest.mark.parametrize(
    ("sites", "expected"),
    [("aaa", {}), ("abc", {A: "b", C: "b"}), ("aac", {C: "a"}), ("aabbc", {A: "b", B: "b", E: "b"})],
)
def test_leadership_moves_once_to_the_most_central_site(sites, expected):
    choices = {
        name: choose_central_replica([create_reports(sites)] * 3, get_config(name, len(sites)))
        for name in NAMES[: len(sites)]
    }
    assert {name: sites[NAMES.index(choice)] for name, choice in choices.items() if choice} == expected


@pytest.mark.parametrize(
    "changes",
    [
        {"etcd_role": EtcdRole.NON_VOTER},
        {"database_state": DatabaseState.UNVERIFIED},
        {"state": ReplicaState.CATCHING_UP},
        {"is_stale": True},
        {"disk_sync_seconds": 0.02},
    ],
)
def test_replica_that_was_unfit_in_one_sample_does_not_get_the_leadership(changes):
    samples = [create_reports("abc") for _ in range(3)]
    samples[1][1] = replace(samples[1][1], **changes)
    assert choose_central_replica(samples, get_config(A, 3)) is None


def test_replica_that_cannot_reach_a_running_one_does_not_get_the_leadership():
    reports = create_reports("abc")
    del reports[1].peer_response_seconds[C]
    assert choose_central_replica([reports], get_config(A, 3)) is None


def test_slow_responses_of_a_busy_leader_cause_no_transfer():
    samples = [create_reports("aaa") for _ in range(3)]
    for reports in samples[1:]:
        reports[0].peer_response_seconds.update({B: 0.2, C: 0.2})
    assert choose_central_replica(samples, get_config(A, 3)) is None


def test_transfers_become_rare_if_the_leadership_keeps_returning(monkeypatch):
    now, transfer_times = 0.0, []
    own, *peers = create_reports("abc")

    async def advance_clock(seconds):
        nonlocal now
        now += seconds
        if now > 3600:
            raise TimeoutError

    async def fetch_reports(*_):
        return peers

    async def record_transfer(config, session, name):
        transfer_times.append(now)

    monkeypatch.setattr(central_leader, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(central_leader, "fetch_replica_reports", fetch_reports)
    monkeypatch.setattr(central_leader, "_transfer_leadership", record_transfer)
    report = replace(own, etcd_role=EtcdRole.LEADER)
    with pytest.raises(TimeoutError):
        asyncio.run(central_leader.centralize_leader(get_config(A, 3), None, lambda: report))
    assert transfer_times[0] == 30 and len(transfer_times) <= 6
