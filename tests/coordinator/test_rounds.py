from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import binom, chisquare

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.adversary_bound import compute_adversary_bound
from fleetgrad.coordinator.entries import Genesis, OperatorPause, Reconfiguration
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.slots import (
    SlotAssigner,
    SlotSpan,
    Window,
    choose_first_window_rounds,
    create_window_table,
    list_windows,
)
from fleetgrad.coordinator.state import create_entry
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.coordinator.harness import OUTLIER_VALUE, SERVER_PRIVATE_KEY, SPEC, Coordinator

SMALL_ROUNDS = CoordinatorConfig(target_round_size=125)


def submit_all(clients, value=1.0):
    return [client.submit(client.create_submission(value)) for client in clients]


def test_slots_are_uniform_and_independent_between_windows():
    assigner, windows = SlotAssigner(SERVER_PRIVATE_KEY), list_windows(Window(31, 0, 8), [8], 3)
    slot_pairs = Counter(
        map(tuple, assigner.draw_slot_rounds(np.arange(6400), create_window_table(windows[:2])).tolist())
    )
    assert len(slot_pairs) == 64
    assert chisquare(list(slot_pairs.values())).pvalue > 0.001


def test_announced_slots_are_the_enforced_ones():
    assigner, windows = SlotAssigner(SERVER_PRIVATE_KEY), (Window(31, 100, 5), Window(32, 105, 7))
    announced = assigner.draw_slot_rounds(
        np.arange(50), create_window_table(list_windows(windows[0], [7], 3))
    )
    for round_index in range(100, 112):
        is_enforced = assigner.has_slots(np.arange(50), SlotSpan(round_index, round_index, windows))
        assert is_enforced.tolist() == (announced == round_index).any(axis=1).tolist()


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


def test_windows_are_short_until_the_first_agents_arrive_and_then_double():
    archive = Archive(IN_MEMORY)
    genesis = Genesis(b"{}", SPEC, SMALL_ROUNDS, choose_first_window_rounds(SMALL_ROUNDS))
    archive.append_entries([create_entry(None, genesis, 0.0)])
    for round_index in range(54):
        candidates = [Candidate(1, 1, 0, bytes(8), b"gradient")] if round_index >= 6 else []
        archive.append_entries(
            [create_entry(archive.state, compute_round(archive, None, candidates).body, 0.0)]
        )
    lengths = [body.next_window_rounds for body in archive.iterate_rounds(0)]
    assert [length for length in lengths if length] == [3, 3, 6, 12, 24, 24]


@pytest.mark.parametrize(("old_rounds", "new_rounds"), [(12, 25), (12, 27), (25, 30), (30, 11)])
def test_change_of_the_window_moves_no_slot_within_the_lag_limit(old_rounds, new_rounds):
    coordinator = Coordinator(
        min_window_rounds=old_rounds, max_window_rounds=48, max_version_lag=60, rotation_versions=60
    )
    coordinator.close_round()
    schedules = [coordinator.clients[0].request()[0].schedule]
    coordinator.commit(Reconfiguration(replace(coordinator.state.config, min_window_rounds=new_rounds)))
    for _ in range(250):
        coordinator.close_round()
        schedules.append(coordinator.clients[0].request()[0].schedule)
    assert schedules[-1].window_rounds == new_rounds
    enforced = [s.round_index for s in schedules if s.slot_rounds[0] == s.round_index]
    for schedule in schedules[:-60]:
        horizon = range(schedule.round_index, schedule.round_index + 61)
        assert [r for r in schedule.slot_rounds if r in horizon] == [r for r in enforced if r in horizon]


def test_overdue_round_does_not_shift_the_announced_clock():
    coordinator = Coordinator()
    coordinator.now, coordinator.gateways[0].round_close_time = 100.0, 30.0
    schedule = coordinator.clients[0].request()[0].schedule
    assert (schedule.round_index, schedule.remaining_milliseconds, schedule.slot_rounds[0]) == (3, 20_000, 3)


def test_agent_that_connects_while_its_round_waits_is_asked_to_submit_at_once():
    coordinator = Coordinator(40, min_window_rounds=8, max_window_rounds=8)
    client = next(c for c in coordinator.clients if c.request()[0].schedule.slot_rounds[0] == 0)
    coordinator.now, coordinator.gateways[0].round_close_time = 35.0, 30.0
    assert client.request()[0].schedule.slot_rounds[0] == 1
    assert client.submit(client.create_submission()).value == 0
    assert client.request()[0].schedule.slot_rounds[0] >= 8


def test_round_of_an_earlier_release_is_followed_by_the_windows_that_it_announced():
    coordinator = Coordinator(min_window_rounds=5, max_window_rounds=9, max_version_lag=10)
    coordinator.commit(
        replace(compute_round(coordinator.archive, coordinator.learner, []).body, forecast=None)
    )
    coordinator.commit(Reconfiguration(replace(coordinator.state.config, min_window_rounds=9)))
    lengths = [coordinator.close_round().next_window_rounds for _ in range(15)]
    assert [length for length in lengths if length] == [5, 5, 9]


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
