"""What the gateways of a sampled fleet announce, hold and refuse."""

import numpy as np
import pytest
from scipy.stats import chisquare

from fleetgrad.coordinator import outcomes
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from fleetgrad.coordinator.slots import SAMPLE_KEY_COUNT, SlotAssigner, SlotSpan, Window, create_window_table
from fleetgrad.protocol.messages import OutcomeCode
from tests.coordinator.harness import SLOTS, Coordinator

WINDOW_ROUNDS = 8


@pytest.fixture
def coordinator():
    """An eighth of the slots is sampled, and a round commits with any row."""
    return Coordinator(
        60,
        log_format=2,
        min_active_agents=8 * 12 * WINDOW_ROUNDS,
        target_round_size=1,
        min_window_rounds=WINDOW_ROUNDS,
        max_window_rounds=WINDOW_ROUNDS,
        max_adversary_fraction=0,
        max_version_lag=60,
        rotation_versions=60,
    )


def list_slots(client):
    return client.request()[0].schedule.slot_rounds


def find_client(coordinator, accepts_slots):
    return next(client for client in coordinator.clients if accepts_slots(list_slots(client)[:-1]))


def test_sample_keys_are_uniform_independent_and_secret():
    agent_indexes, windows = np.arange(6400), create_window_table([Window(31, 0, 8), Window(32, 8, 8)])
    keys = SLOTS.draw_sample_keys(agent_indexes, windows)
    other_keys = SlotAssigner(bytes(32)).draw_sample_keys(agent_indexes, windows)
    octiles = [column // (SAMPLE_KEY_COUNT // 8) for column in (keys[:, 0], keys[:, 1], other_keys[:, 0])]
    for other in (*octiles[1:], SLOTS.draw_slot_rounds(agent_indexes, windows)[:, 0]):
        assert chisquare(np.bincount(8 * octiles[0].astype(int) + other, minlength=64)).pvalue > 0.001


def test_schedule_reveals_nothing_beyond_the_horizon(coordinator):
    for _ in range(2 * WINDOW_ROUNDS):
        last_round = coordinator.state.round_index + HORIZON_ROUNDS
        for client in coordinator.clients[:20]:
            *slot_rounds, placeholder = list_slots(client)
            assert max(slot_rounds, default=0) < placeholder <= last_round
            assert placeholder > coordinator.state.round_index + coordinator.state.config.max_version_lag
            assert (placeholder - client.agent_index) % 8 == 0
        coordinator.close_round()


def test_batch_of_agents_gets_the_slots_of_their_single_requests(coordinator):
    agent_indexes = np.array([client.agent_index for client in coordinator.clients])
    slot_rounds, is_announced = coordinator.gateways[1].scheduler.announce_slots(agent_indexes, 0)
    batch_slots = [tuple(rounds[mask]) for rounds, mask in zip(slot_rounds, is_announced, strict=True)]
    assert batch_slots == [list_slots(client) for client in coordinator.clients]


def test_answers_of_a_batch_are_unchanged_and_invite_only_the_answered_agents(coordinator):
    batch_gateway, replies = coordinator.gateways[1], {client: [] for client in coordinator.clients}
    for client, datagrams in replies.items():
        batch_gateway.receive_datagram(client.seal(client.encode()), "host", datagrams.extend, 0.0, True)
    batch = batch_gateway.take_unconfirmed()
    assert batch_gateway.answer_exchanges(batch, 0.0, lambda rows: rows[:20]) == list(range(20, len(batch)))
    for client in coordinator.clients[:20]:
        assert client.open(replies[client]) == client.request()
    span = SlotSpan(0, HORIZON_ROUNDS, ())
    expected, invited = (g.scheduler.list_invited_agents(span) for g in coordinator.gateways)
    assert invited == expected != []
    for _ in range(WINDOW_ROUNDS):
        coordinator.close_round()
    batch_gateway.answer_exchanges(batch[20:], coordinator.now)
    for client in coordinator.clients[20:]:
        assert client.open(replies[client]) == client.request()


def test_only_announced_slots_count_and_each_is_an_invitation(coordinator):
    slots = {client.agent_index: list_slots(client)[:-1] for client in coordinator.clients}
    applied_count = 0
    for round_index in range(3 * WINDOW_ROUNDS):
        expected = sorted(index for index, slot_rounds in slots.items() if round_index in slot_rounds)
        first_open_round = coordinator.state.first_open_round
        for client in coordinator.clients:
            if not coordinator.gateways[0].pending.has_agent(client.agent_index):
                client.submit(client.create_submission())
        body = coordinator.close_round()
        applied = [r.agent_index for r in decode_manifest(body.manifest) if r.code == OutcomeCode.APPLIED]
        assert applied == expected
        assert body.cohort_size == sum(
            any(first_open_round <= r <= round_index for r in s) for s in slots.values()
        )
        applied_count += len(applied)
    assert 10 < applied_count < 40


def test_agent_that_is_told_of_its_slot_joins_the_cohort_without_a_row(coordinator):
    client = coordinator.clients[0]
    while coordinator.state.round_index not in list_slots(client):
        coordinator.close_round()
    body = coordinator.close_round()
    assert (body.cohort_size, body.row_count) == (1, 0)


def test_submission_without_a_sampled_slot_is_superseded_in_the_round_that_its_reply_names(coordinator):
    client = find_client(coordinator, lambda slot_rounds: not slot_rounds)
    outcome = client.submit(submission := client.create_submission())
    assert outcome.code == OutcomeCode.PENDING
    while coordinator.state.round_index <= outcome.value < 2 * WINDOW_ROUNDS:
        assert not client.query(submission).code.is_terminal
        coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.SUPERSEDED


def test_early_submission_waits_through_unsampled_slots(coordinator):
    client = find_client(coordinator, lambda slot_rounds: slot_rounds and slot_rounds[0] > 2 * WINDOW_ROUNDS)
    outcome = client.submit(submission := client.create_submission())
    assert outcome.value == list_slots(client)[0]
    for _ in range(outcome.value + 1):
        coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.APPLIED


def test_unsampled_agents_cannot_displace_a_sampled_one(coordinator, monkeypatch):
    monkeypatch.setattr(outcomes, "MAX_UNSAMPLED_AGENTS", 3)
    unsampled = [client for client in coordinator.clients if len(list_slots(client)) == 1]
    codes = [client.submit(client.create_submission()).code for client in unsampled[:5]]
    assert codes == [OutcomeCode.PENDING] * 3 + [OutcomeCode.OVERLOADED] * 2
    client = find_client(coordinator, bool)
    assert client.submit(client.create_submission()).code == OutcomeCode.PENDING
