from collections import Counter

import pytest
from scipy.stats import binom, chisquare

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import OperatorPause, decode_entry
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.rounds import compute_adversary_bound
from fleetgrad.coordinator.slots import SlotAssigner, SlotSpan, Window
from fleetgrad.coordinator.state import apply_entry, choose_window_rounds
from fleetgrad.protocol.messages import OutcomeCode
from tests.coordinator.harness import OUTLIER_VALUE, SERVER_PRIVATE_KEY, Coordinator


def submit_all(clients, value=1.0):
    return [client.submit(client.create_submission(value)) for client in clients]


def test_slots_are_uniform_and_independent_between_windows():
    assigner = SlotAssigner(SERVER_PRIVATE_KEY)
    slot_pairs = Counter(tuple(assigner.list_slot_rounds(i, Window(31, 0, 8), 0, 2)) for i in range(6400))
    assert len(slot_pairs) == 64
    assert chisquare(list(slot_pairs.values())).pvalue > 0.001


def test_announced_slots_are_the_enforced_ones():
    assigner, windows = SlotAssigner(SERVER_PRIVATE_KEY), (Window(31, 100, 5), Window(32, 105, 5))
    for agent_index in range(50):
        enforced = [r for r in range(100, 110) if assigner.has_slot(agent_index, SlotSpan(r, r, windows))]
        assert enforced == assigner.list_slot_rounds(agent_index, windows[0], 100, 2)


def test_slot_probability_of_a_span_across_windows():
    assert SlotSpan(6, 9, (Window(0, 0, 8), Window(1, 8, 4))).slot_probability == 1 - (6 / 8) * (2 / 4)


def test_flooding_agent_counts_once_per_window():
    coordinator = Coordinator(
        80, min_window_rounds=4, max_window_rounds=4, max_version_lag=10, max_adversary_fraction=0
    )
    applied_counts = Counter()
    for _ in range(8):
        submit_all(coordinator.clients)
        records = decode_manifest(coordinator.close_round().manifest)
        applied_counts.update(record.agent_index for record in records if record.code == OutcomeCode.APPLIED)
    assert list(applied_counts.values()) == [2] * 80


@pytest.mark.parametrize(
    ("population", "probability"), [(3000, 1 / 8), (150_000, 1 / 48), (10, 1.0), (4, 0.5)]
)
def test_adversary_bound_is_the_binomial_quantile(population, probability):
    expected = binom.ppf(0.99, population // 5, probability) if population >= 5 else 0
    assert compute_adversary_bound(CoordinatorConfig(), population, probability) == expected


def test_window_follows_the_population_with_hysteresis():
    config = CoordinatorConfig(target_round_size=375)
    sizes = [choose_window_rounds(config, count, 8) for count in (100, 3400, 6000, 150_000)]
    assert sizes == [8, 8, 16, config.max_window_rounds]


def test_first_two_windows_are_half_as_long():
    state = apply_entry(None, decode_entry(create_genesis_entry(JobConfig())), b"")
    assert state.window.round_count == 12
    coordinator = Coordinator(
        min_active_agents=3000, min_window_rounds=8, max_window_rounds=48, max_version_lag=10
    )
    assert coordinator.state.window.round_count == 24  # its genesis entry has no first_window_rounds
    lengths = [coordinator.close_round().next_window_rounds for _ in range(36)]
    assert [length for length in lengths if length] == [12, 24]


def test_sparsely_used_slots_close_and_their_submissions_stay_pending():
    coordinator = Coordinator(200, min_active_agents=200, min_window_rounds=2, max_window_rounds=2)
    submit_all(coordinator.clients[:30])
    first = coordinator.close_round()
    assert (first.step, first.consumes_slots, decode_manifest(first.manifest)) == (None, True, [])
    submit_all(coordinator.clients[30:])
    rounds = [coordinator.close_round() for _ in range(3)]
    assert rounds[0].adversary_bound == first.adversary_bound
    assert sum(len(decode_manifest(body.manifest)) for body in rounds) == 200


def test_adversaries_who_connect_first_cannot_commit():
    coordinator = Coordinator(50, min_active_agents=50)
    submit_all(coordinator.clients[:10])
    assert coordinator.close_round().pause_reason.startswith("too_few_agents")
    assert coordinator.state.version == 0
    submit_all(coordinator.clients[10:21])
    assert coordinator.close_round().row_count == 21
    assert (coordinator.state.version, coordinator.state.pause_reason) == (1, "")


def test_slots_stay_open_while_submissions_accumulate():
    coordinator = Coordinator(40, min_window_rounds=8, max_window_rounds=8, min_accepted_count=40)
    submit_all(coordinator.clients)
    rounds = [coordinator.close_round() for _ in range(8)]
    assert [body.row_count for body in rounds] == sorted(body.row_count for body in rounds)
    assert (rounds[-1].row_count, coordinator.state.version) == (40, 1)


def test_too_few_passing_the_filter_pauses_until_new_gradients_arrive():
    coordinator = Coordinator(20)
    submit_all(coordinator.clients[:15], OUTLIER_VALUE)
    submit_all(coordinator.clients[15:])
    body = coordinator.close_round()
    assert body.step is None
    assert body.pause_reason == "too_few_passed: 5 passed the filter, 7 required"
    codes = Counter(record.code for record in decode_manifest(body.manifest))
    assert codes == {OutcomeCode.FILTERED: 15, OutcomeCode.SUPERSEDED: 5}
    submit_all(coordinator.clients)
    assert coordinator.close_round().step.version == 1


def test_bound_falls_after_the_population_has_left():
    coordinator = Coordinator(50)
    submit_all(coordinator.clients)
    coordinator.close_round()
    submit_all(coordinator.clients[:5])
    assert [coordinator.close_round().step is not None for _ in range(3)] == [False, False, True]


def test_learner_can_pause_with_its_own_reason():
    coordinator = Coordinator()
    coordinator.learner.pause_reason = "simulator_mismatch: test"
    submit_all(coordinator.clients)
    assert coordinator.close_round().pause_reason == "simulator_mismatch: test"
    assert coordinator.state.version == 0


def test_operator_pause_keeps_submissions_pending():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission()
    client.submit(submission)
    coordinator.commit(OperatorPause("maintenance"))
    assert coordinator.close_round().pause_reason == "operator: maintenance"
    assert client.query(submission).code == OutcomeCode.PAUSED
    coordinator.commit(OperatorPause(""))
    coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.APPLIED


def test_idle_rounds_do_not_raise_the_bound_of_the_first_submissions():
    coordinator = Coordinator(min_window_rounds=8, max_window_rounds=8, min_active_agents=3000)
    assert len({coordinator.close_round().adversary_bound for _ in range(12)}) == 1
