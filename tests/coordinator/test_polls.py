"""The gateway's answer to a poll, with and without a confirmed head."""

import pytest

from fleetgrad.coordinator.entries import Revocation, Rollout
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.protocol.messages import Fetch, PollReply, Query, RefusalReason
from tests.coordinator.harness import Coordinator

CHANGES = ["stop", "revocation", "rollback"]


def commit_change(coordinator, change):
    bodies = {"stop": Rollout(bytes(16), 0.0), "revocation": Revocation([1])}
    coordinator.commit(bodies.get(change) or create_rollback(coordinator.archive, 0, ""))


def request_without_quorum(coordinator, **fields):
    client, gateway, datagrams = coordinator.clients[0], coordinator.gateways[0], []
    gateway.receive_datagram(client.seal(client.encode(**fields)), "host", datagrams.extend, 0, True)
    gateway.refuse_exchanges(gateway.take_unconfirmed(), RefusalReason.NO_QUORUM)
    return client.open(datagrams)[0]


@pytest.mark.parametrize("change", [None, *CHANGES])
def test_poll_of_74_bytes_needs_no_cookie_and_only_a_lease_is_a_grant(change):
    coordinator = Coordinator()
    if change:
        commit_change(coordinator, change)
    client = coordinator.clients[0]
    request = client.seal(client.encode(is_poll=True).ljust(37, b"\0"))
    [datagram] = coordinator.exchange(request)
    [reply] = client.open([datagram])
    assert len(datagram) <= len(request) == 74
    assert isinstance(reply, PollReply) == (change != "revocation")
    assert bool(reply.stop_token) == bool(change) == (not coordinator.contacts[-1].is_granted)


def test_poll_that_is_smaller_than_its_reply_is_refused():
    coordinator = Coordinator()
    commit_change(coordinator, "stop")
    client = coordinator.clients[0]
    [refusal] = client.open(coordinator.exchange(client.seal(client.encode(is_poll=True))))
    assert refusal.reason == RefusalReason.ADDRESS_UNVALIDATED


@pytest.mark.parametrize(
    "fields", [{"fetch": Fetch(0)}, {"queries": (Query(1, bytes(8)),)}, {"recovers_sequence": True}], ids=str
)
def test_poll_with_another_operation_is_malformed(fields):
    assert Coordinator().clients[0].request(is_poll=True, **fields)[0].reason == RefusalReason.MALFORMED


@pytest.mark.parametrize("fields", [{"is_poll": True}, {"fetch": Fetch(0), "has_sections": True}], ids=str)
@pytest.mark.parametrize("change", CHANGES)
def test_refusal_without_a_quorum_delivers_a_known_stop_until_it_is_acknowledged(change, fields):
    coordinator = Coordinator()
    assert not request_without_quorum(coordinator, **fields).stop_token
    commit_change(coordinator, change)
    token = request_without_quorum(coordinator, **fields).stop_token
    assert token and not coordinator.contacts
    assert not request_without_quorum(coordinator, **fields, stop_token=token).stop_token


def test_replica_that_is_behind_the_device_delivers_no_outdated_stop():
    coordinator = Coordinator()
    commit_change(coordinator, "stop")
    assert not request_without_quorum(coordinator, is_poll=True, highest_version_seen=1).stop_token
