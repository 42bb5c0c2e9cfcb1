"""Stop tokens, and the contacts that a gateway records."""

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Revocation, Rollout
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.protocol.messages import (
    MAX_DATAGRAM_SIZE,
    NO_SETTINGS_DIGEST,
    PART_SIZE,
    DeviceActivity,
    DeviceReport,
    DeviceSettings,
    Fetch,
    Query,
    RefusalReason,
    Reply,
)
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Coordinator, collect_contacts

FETCH = {"fetch": Fetch(0), "has_sections": True}


@pytest.fixture
def coordinator():
    coordinator = Coordinator()
    coordinator.commit(Rollout(bytes(16), 0.0))
    return coordinator


@pytest.mark.parametrize("change", ["stop", "revocation", "rollback"])
def test_token_is_sent_until_a_request_echoes_it(change):
    coordinator = Coordinator()
    client = coordinator.clients[0]
    assert not client.request(**FETCH)[0].stop_token
    bodies = {"stop": Rollout(bytes(16), 0.0), "revocation": Revocation([1])}
    coordinator.commit(bodies.get(change) or create_rollback(coordinator.archive, 0, ""))
    assert not client.request(fetch=Fetch(0))[0].stop_token
    token = client.request(**FETCH)[0].stop_token
    assert token
    assert not client.request(1, **FETCH, stop_token=token)[0].stop_token
    assert [c.acknowledged_index for c in coordinator.contacts] == [0, 0, 0, coordinator.state.head_index]


def test_token_does_not_acknowledge_a_later_stop(coordinator):
    client = coordinator.clients[0]
    token = client.request(**FETCH)[0].stop_token
    for fraction in (1.0, 0.0):
        coordinator.commit(Rollout(bytes(16), fraction))
    assert client.request(**FETCH, stop_token=token)[0].stop_token not in (b"", token)


def test_version_after_the_stop_needs_no_token(coordinator):
    coordinator.commit_versions(1)
    assert not coordinator.clients[0].request(**FETCH, highest_version_seen=1)[0].stop_token


def test_token_of_another_device_or_cluster_or_index_acknowledges_nothing(coordinator):
    token = coordinator.clients[0].request(**FETCH)[0].stop_token
    coordinator.gateways[1] = Gateway(coordinator.archive, SERVER_PRIVATE_KEY, "restored")
    collect_contacts(coordinator.gateways[1], coordinator.contacts)
    assert coordinator.clients[1].request(**FETCH, stop_token=token)[0].stop_token
    assert coordinator.clients[0].request(1, **FETCH, stop_token=token)[0].stop_token
    assert coordinator.clients[0].request(**FETCH, stop_token=b"\xff" + token[1:])[0].stop_token
    assert [contact.acknowledged_index for contact in coordinator.contacts] == [0] * 4


def test_largest_reply_makes_room_for_a_token(coordinator):
    coordinator.commit_versions(40)
    coordinator.archive.entries.state = replace(
        coordinator.state, device_settings=DeviceSettings(1, (1,) * 5)
    )
    client = coordinator.clients[0]
    fields = {"submission": client.create_submission(), "queries": (Query(9, bytes(8)),) * 4}
    request = client.seal(client.encode(**FETCH, **fields, settings_digest=NO_SETTINGS_DIGEST))
    [datagram] = coordinator.exchange(request, has_connection=True)
    [reply] = client.open([datagram])
    assert (len(datagram), len(reply.part.data), len(reply.outcomes)) == (MAX_DATAGRAM_SIZE, PART_SIZE, 5)
    assert reply.stop_token


def test_acknowledgement_from_an_unvalidated_address_is_served_without_amplification(coordinator):
    client = coordinator.clients[0]
    request = client.seal(client.encode(stop_token=client.request(**FETCH)[0].stop_token))
    [datagram] = coordinator.exchange(request)
    assert len(datagram) <= len(request)
    assert isinstance(client.open([datagram])[0], Reply)


def test_fetch_that_needs_a_cookie_still_acknowledges(coordinator):
    client = coordinator.clients[0]
    request = client.seal(client.encode(**FETCH, stop_token=client.request(**FETCH)[0].stop_token))
    assert client.open(coordinator.exchange(request))[0].reason == RefusalReason.ADDRESS_UNVALIDATED
    assert coordinator.contacts[-1].acknowledged_index == coordinator.state.head_index


def test_refusal_omits_a_token_that_would_amplify(coordinator):
    coordinator.commit(Revocation([1]))
    client = coordinator.clients[0]
    [refusal] = client.open(coordinator.exchange(client.seal(client.encode(has_sections=True))))
    assert (refusal.reason, refusal.stop_token) == (RefusalReason.REVOKED, b"")


def test_contact_is_recorded_before_its_grant_is_sent():
    coordinator, contact_counts = Coordinator(), []
    client, gateway = coordinator.clients[0], coordinator.gateways[0]
    request = client.seal(client.encode(**FETCH))
    gateway.receive_datagram(
        request, "host", lambda _: contact_counts.append(len(coordinator.contacts)), 0, True
    )
    gateway.answer_exchanges(gateway.take_unconfirmed(), 0)
    assert (contact_counts, coordinator.contacts[0].is_granted) == ([1], True)


def test_only_a_served_fetch_with_permission_is_a_grant():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    client.request(report=DeviceReport(DeviceActivity.OFF, (0, 8, 0)))
    client.request(fetch=Fetch(0), report=DeviceReport(None, (0, 7, 0)))
    coordinator.exchange(client.seal(client.encode(**FETCH)))
    coordinator.gateways[0].grants_leases = False
    assert not client.request(**FETCH)[0].may_act
    assert [contact.is_granted for contact in coordinator.contacts] == [False] * 4


def test_fetch_of_any_size_is_refused_or_gets_a_part(coordinator):
    """A served fetch without a part means a revocation."""
    client, reply_types = coordinator.clients[0], set()
    for padding_size in range(90):
        coordinator.now += 30
        request = client.seal(client.encode(**FETCH) + bytes(padding_size))
        [datagram] = coordinator.exchange(request)
        [reply] = client.open([datagram])
        reply_types.add(type(reply))
        assert len(datagram) <= len(request)
        assert (reply.part and reply.stop_token) if isinstance(reply, Reply) else not reply.stop_token
    assert len(reply_types) == 2
