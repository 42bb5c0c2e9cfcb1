import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.coordinator import gateway as gateway_module
from fleetgrad.coordinator import sessions
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import MAX_SEQUENCE, PollReply, RefusalReason
from tests.coordinator.harness import Coordinator
from tests.coordinator.random_traffic import RandomTraffic


@pytest.mark.parametrize(
    "seed", [0, 1, *[pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 8)]]
)
def test_request_in_a_batch_gets_the_answer_that_it_would_get_alone(seed):
    results = []
    for is_batched in (True, False):
        traffic = RandomTraffic(seed)
        for _ in range(15):
            traffic.run_step(is_batched)
        contacts = [contact.item() for contact in traffic.coordinator.contacts]
        results.append(
            (traffic.replies, traffic.gateway.counters, contacts, traffic.coordinator.list_candidates())
        )
    assert results[0] == results[1]
    assert len(results[0][1]) >= 10


@given(
    st.lists(
        st.tuples(
            st.sampled_from([0.0, 1.0, 3.75, 300.0]),
            st.lists(st.tuples(st.integers(1, 3), st.integers(0, 200) | st.just(MAX_SEQUENCE)), max_size=300),
        ),
        max_size=5,
    )
)
def test_limits_of_a_batch_equal_those_of_a_set_and_a_token_bucket(batches):
    table, now = sessions.SessionTable(None, bytes(32)), 0.0
    table.rows["tokens"][:4] = 3
    seen, tokens = {index: set() for index in (1, 2, 3)}, dict.fromkeys((1, 2, 3), 3.0)
    for seconds, requests in batches:
        now, expected = now + seconds, []
        tokens = {i: min(count + seconds / 4, sessions.BURST_TOKENS) for i, count in tokens.items()}
        for index, counter in requests:
            highest_counter = max({counter, *seen[index]})
            is_fresh = counter not in seen[index] and highest_counter - counter < sessions.REPLAY_WINDOW_SIZE
            seen[index].add(counter)
            tokens[index] -= (has_token := is_fresh and tokens[index] >= 1)
            expected.append((is_fresh, has_token, highest_counter))
        indexes, counters = np.array(requests, np.int64).reshape(-1, 2).T
        limits = table.apply_limits(
            indexes, counters, np.full(len(requests), now), 4 * sessions.TOKENS_PER_ROUND
        )
        assert list(zip(*limits, strict=True)) == expected


def test_full_table_evicts_the_least_recently_used_session_and_answers_its_waiting_request(monkeypatch):
    monkeypatch.setattr(sessions, "MAX_SESSIONS", 3)
    coordinator, replies = Coordinator(), []
    gateway, clients = coordinator.gateways[0], coordinator.clients
    gateway.receive_datagram(
        clients[0].seal(clients[0].encode(is_poll=True)), "host", replies.extend, 0, True
    )
    batch = gateway.take_unconfirmed()
    for index in (1, 2, 3, 1, 4):
        assert isinstance(clients[index].request(is_poll=True)[0], PollReply)
    assert [compute_agent_id(c.device.name) in gateway.sessions for c in clients] == [
        False,
        True,
        False,
        True,
        True,
    ]
    gateway.answer_exchanges(batch, 0)
    assert isinstance(clients[0].open(replies)[0], PollReply)
    assert coordinator.contacts[-1].agent_index == clients[0].agent_index


def test_requests_beyond_the_unconfirmed_limit_are_refused(monkeypatch):
    monkeypatch.setattr(gateway_module, "MAX_UNCONFIRMED_REQUESTS", 2)
    coordinator, replies = Coordinator(), []
    gateway, client = coordinator.gateways[0], coordinator.clients[0]
    for plaintext in [client.encode(fingerprint=bytes(4)), *(client.encode() for _ in range(3))]:
        gateway.receive_datagram(client.seal(plaintext), "host", replies.extend, 0, True)
    assert len(gateway.take_unconfirmed()) == 2
    assert {r.reason for r in client.open(replies)} == {RefusalReason.INCOMPATIBLE, RefusalReason.OVERLOADED}
