import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.coordinator.sessions import BURST_TOKENS
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, Fetch, OutcomeCode, Refusal, RefusalReason, Reply
from tests.coordinator.harness import Client, Coordinator


def test_unauthenticated_requests_are_dropped_and_change_nothing():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    plaintext = client.encode(submission=client.create_submission())
    datagram = client.seal(plaintext)
    datagrams = [
        datagram[:index] + bytes([datagram[index] ^ 1]) + datagram[index + 1 :] for index in range(80)
    ]
    datagrams += [datagram[:size] for size in range(80)]
    datagrams.append(Client(coordinator, "not enrolled").seal(plaintext))
    datagrams.append(Client(coordinator, "device-0", key_seed="wrong").seal(plaintext))
    datagrams.append(client.seal(plaintext.ljust(MAX_DATAGRAM_SIZE, b"\0")))
    assert not any(coordinator.exchange(datagram) for datagram in datagrams)
    assert coordinator.list_candidates() == []
    assert client.open(coordinator.exchange(datagram))[0].outcomes[0].code == OutcomeCode.PENDING


def test_replay_draws_one_small_refusal_per_round_and_spends_no_tokens():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    datagram = client.seal(client.encode(submission=client.create_submission()))
    coordinator.exchange(datagram)
    replies = [reply for _ in range(500) for reply in coordinator.exchange(datagram)]
    assert [(reply.reason, reply.value) for reply in client.open(replies)] == [(RefusalReason.REPLAYED, 1)]
    assert len(coordinator.list_candidates()) == 1
    assert isinstance(client.request()[0], Reply)


def test_reordered_requests_are_served():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    datagrams = [client.seal(client.encode()) for _ in range(10)]
    replies = [coordinator.exchange(datagram, has_connection=True)[0] for datagram in reversed(datagrams)]
    assert all(isinstance(reply, Reply) for reply in client.open(replies))


def test_flooding_agent_is_limited_without_affecting_others():
    coordinator = Coordinator()
    replies = [reply for _ in range(500) for reply in coordinator.clients[0].request()]
    assert len(replies) == BURST_TOKENS + 1
    assert replies[-1].reason == RefusalReason.OVERLOADED
    assert isinstance(coordinator.clients[1].request()[0], Reply)


@pytest.mark.parametrize("gradients", [{0: b"short"}, {0: b""}, {9999: None}])
def test_malformed_gradient_is_refused_for_ever(gradients):
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission()
    valid_gradient = submission.gradients[0]
    submission.gradients = {
        index: valid_gradient if data is None else data for index, data in gradients.items()
    }
    assert client.submit(submission).code == OutcomeCode.PENDING
    assert coordinator.close_round().row_count == 0
    assert client.submit(client.create_submission(sequence=submission.sequence)).code == OutcomeCode.CONFLICT
    for gateway_index in (0, 1):
        assert client.query(submission, gateway_index).code == OutcomeCode.MALFORMED
        assert client.submit(submission, gateway_index).code == OutcomeCode.MALFORMED


def test_incompatible_firmware_is_told_so():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    assert client.request(fingerprint=b"\0\0\0\0")[0].reason == RefusalReason.INCOMPATIBLE
    newer_message = client.seal(b"\x02" + client.encode()[1:])
    assert client.open(coordinator.exchange(newer_message))[0].reason == RefusalReason.INCOMPATIBLE


def test_request_from_ahead_of_the_replica_is_refused():
    client = Coordinator().clients[0]
    assert client.request(fetch=Fetch(0), highest_version_seen=1)[0].reason == RefusalReason.CATCHING_UP
    future_submission = client.create_submission(base_version=1)
    assert client.request(submission=future_submission)[0].reason == RefusalReason.CATCHING_UP


def test_cookie_expires_after_the_next_period(monkeypatch):
    monkeypatch.setattr("fleetgrad.coordinator.responder._COOKIE_LIFETIME_ROUNDS", 1)
    coordinator = Coordinator()
    client = coordinator.clients[0]
    cookie, validations = client.request(is_poll=True)[0].cookie, []
    for _ in range(3):
        datagram = client.seal(client.encode(is_poll=True, cookie=cookie) + bytes(20))
        validations.append(client.open(coordinator.exchange(datagram))[0].is_address_validated)
        coordinator.close_round()
    assert validations == [True, True, False]


def test_cookie_unlocks_long_replies_for_its_own_address_only():
    coordinator = Coordinator()
    coordinator.commit_versions(40)
    client, fetch = coordinator.clients[0], Fetch(0, part_count=8)
    [refusal] = client.open(coordinator.exchange(client.seal(client.encode(fetch=fetch))))
    assert refusal.reason == RefusalReason.ADDRESS_UNVALIDATED
    replies = client.open(
        coordinator.exchange(client.seal(client.encode(fetch=fetch, cookie=refusal.cookie)), 1)
    )
    assert [reply.part.part_index for reply in replies] == list(range(replies[0].part.part_count))
    assert len(replies) > 1
    forged = coordinator.exchange(
        client.seal(client.encode(fetch=fetch, cookie=refusal.cookie)), host="other"
    )
    assert [reply.reason for reply in client.open(forged)] == [RefusalReason.ADDRESS_UNVALIDATED]


@pytest.fixture(scope="module")
def trained_coordinator():
    coordinator = Coordinator()
    coordinator.commit_versions(40)
    return coordinator


@given(
    template=st.sampled_from(["fetch", "submission", "empty"]),
    edits=st.lists(st.tuples(st.integers(5, 70), st.integers(0, 255)), max_size=6),
    size=st.none() | st.integers(5, 1195),
)
def test_fuzzed_authentic_request_never_crashes_or_amplifies(trained_coordinator, template, edits, size):
    client = trained_coordinator.clients[0]
    trained_coordinator.now += 30
    fields = {
        "fetch": {"fetch": Fetch(3, 20, 0, 8)},
        "submission": {"submission": client.create_submission()},
    }
    plaintext = bytearray(client.encode(**fields.get(template, {})))
    for index, value in edits:
        plaintext[index : index + 1] = [value]
    datagram = client.seal(bytes(plaintext if size is None else plaintext[:size].ljust(size, b"\0")))
    replies = trained_coordinator.exchange(datagram)
    assert sum(map(len, replies)) <= len(datagram)
    assert all(isinstance(reply, Reply | Refusal) for reply in client.open(replies))
