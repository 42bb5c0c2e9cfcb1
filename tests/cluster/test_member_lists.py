"""A joining etcd gets no URL of a peer whose member list could give it an old voter's ID."""

import asyncio
import functools
from unittest.mock import AsyncMock, Mock

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.server.supervisor import member_lists
from fleetgrad.server.supervisor.membership import Rejoiner, adopt_identity, format_peer_url
from fleetgrad.server.supervisor.reports import EtcdRole
from fleetgrad.storage.etcd_client import EtcdError
from tests.cluster.test_membership import A, B, C, D, E, EtcdMembership
from tests.cluster.test_supervisor_decisions import MockReplica, create_peer_report

PEER_URLS = {name: format_peer_url(config.address) for name, config in EtcdMembership(5).configs.items()}


def repeat_rejoin(monkeypatch, etcd, rejoiner, responses):
    """Make A's second attempt while E leads. `responses` has the outdated lists by replica name."""
    responses_by_url = {PEER_URLS[name]: response for name, response in responses.items()}

    async def fetch_member_list(session, peer_url, timeout_seconds):
        return responses_by_url.get(peer_url, [{"id": member_id} for member_id in etcd.members])

    monkeypatch.setattr(member_lists, "fetch_member_list", fetch_member_list)
    monkeypatch.setattr(member_lists, "time", Mock(monotonic=Mock(side_effect=range(100))))
    asyncio.run(rejoiner.add_new_identity(etcd, [], []))
    peers = [create_peer_report(E, EtcdRole.LEADER, 10)]
    find_outdated = functools.partial(member_lists.find_outdated_voters, None, peers, 3)
    return asyncio.run(rejoiner.add_new_identity(etcd, [], [], find_outdated))


def list_urls(etcd):
    return {member.peer_urls[0] for member in etcd.members.values()}


def test_first_attempt_queries_no_peer_and_matches_no_earlier_list():
    etcd, find_outdated = EtcdMembership(5), AsyncMock()
    urls = asyncio.run(Rejoiner(etcd.configs[A]).add_new_identity(etcd, [], [], find_outdated))
    find_outdated.assert_not_called()
    assert set(urls.values()) > set(PEER_URLS.values())


@pytest.mark.parametrize("response", [None, [{"id": member_id} for member_id in range(5)]])
def test_second_attempt_omits_the_url_of_an_unconfirmed_peer(monkeypatch, response):
    etcd = EtcdMembership(5)
    urls = repeat_rejoin(monkeypatch, etcd, Rejoiner(etcd.configs[A]), {B: response})
    assert set(urls.values()) == list_urls(etcd)
    assert set(PEER_URLS.values()) - list_urls(etcd) == {PEER_URLS[B]}
    while not asyncio.run(adopt_identity(etcd, etcd.configs[A], max(etcd.members))):
        pass
    assert list_urls(etcd) == set(PEER_URLS.values())


@pytest.mark.parametrize("silent_names", [[E], [C, D]])
def test_urls_that_the_quorum_may_need_are_not_replaced(monkeypatch, silent_names):
    etcd = EtcdMembership(5)
    with pytest.raises(FleetgradError, match="does not confirm"):
        repeat_rejoin(monkeypatch, etcd, Rejoiner(etcd.configs[A]), dict.fromkeys(silent_names))
    assert list_urls(etcd) == set(PEER_URLS.values())


def test_url_is_restored_once_the_wal_has_a_member_id(monkeypatch, tmp_path):
    etcd, replica = EtcdMembership(5), MockReplica(monkeypatch, tmp_path)
    replica.member._rejoiner = Rejoiner(etcd.configs[A])
    replica.member._connect_to_quorum = lambda _: etcd
    replica.etcd.get_status.side_effect = EtcdError("timeout")
    repeat_rejoin(monkeypatch, etcd, replica.member._rejoiner, {B: None})
    for member_id in (0, max(etcd.members)):
        replica.member._wal.member_id = member_id
        replica.run_steps(1)
        assert (PEER_URLS[B] in list_urls(etcd)) == bool(member_id)
