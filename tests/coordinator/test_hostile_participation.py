"""Adversaries within the assumed share that choose when, and with which devices, they have rows."""

import random
from collections import Counter

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment, OperatorPause
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.population import read_forecast
from fleetgrad.coordinator.slots import SlotSpan, list_windows
from fleetgrad.protocol.messages import OutcomeCode
from tests.coordinator.harness import OUTLIER_VALUE, Coordinator, select_agents_with_slot

ENROLLED_COUNT, WINDOW_ROUNDS = 10_000, 8
HOSTILE_AGENTS, HONEST_AGENTS = range(1, 2001), range(2001, 3201)
MAX_ACTIVE_HOSTILE_COUNT = 300


class Fleet:
    """A fifth of the enrolled devices is hostile, and at most a fifth of each window's active ones."""

    def __init__(self):
        self.coordinator = Coordinator(
            1, min_active_agents=1500, min_window_rounds=WINDOW_ROUNDS, max_window_rounds=WINDOW_ROUNDS
        )
        devices = [Device(f"device-{index}", bytes(32)) for index in range(1, ENROLLED_COUNT)]
        self.coordinator.commit(Enrolment(devices))
        self.honest_agents, self.hostile_value = HONEST_AGENTS, 1.0
        self.pending_hostile, self.violation_count = set(), 0
        self._rng, self._active_counts = random.Random(0), Counter()

    def _create_candidates(self, agent_indexes, value):
        state = self.coordinator.state
        gradient = self.coordinator.clients[0].create_submission(value).gradients[state.active_block]
        return [
            Candidate(index, state.round_index, state.version, self._rng.randbytes(8), gradient)
            for index in self._select_agents_with_slot(agent_indexes)
        ]

    def _select_agents_with_slot(self, agent_indexes):
        return select_agents_with_slot(agent_indexes, self.coordinator.state.slot_span)

    def run_round(self, hostile_count, hostile_agents=HOSTILE_AGENTS):
        """Add up to `hostile_count` hostile rows. Return True if the round commits."""
        window_index = self.coordinator.state.window.index
        if hostile_count := min(hostile_count, MAX_ACTIVE_HOSTILE_COUNT - self._active_counts[window_index]):
            added = self._select_agents_with_slot(set(hostile_agents) - self.pending_hostile)[:hostile_count]
            self._active_counts[window_index] += len(added)
            self.pending_hostile.update(added)
        body = self.coordinator.close_round(
            self._create_candidates(self.honest_agents, 1.0)
            + self._create_candidates(self.pending_hostile, self.hostile_value)
        )
        codes = [r.code for r in decode_manifest(body.manifest) if r.agent_index in HOSTILE_AGENTS]
        self.violation_count += codes.count(OutcomeCode.APPLIED) > body.adversary_bound
        if body.consumes_slots:
            self.pending_hostile.clear()
        return body.step is not None

    def list_hostile_agents_of_next_window(self, slot_offset):
        _, window = list_windows(self.coordinator.state.window, [WINDOW_ROUNDS], 2)
        slot_round = window.first_round + slot_offset
        return select_agents_with_slot(HOSTILE_AGENTS, SlotSpan(slot_round, slot_round, (window,)))

    def run_steady_rounds(self, round_count):
        """The same hostile devices use all their slots. Return the count of versions."""
        agents = HOSTILE_AGENTS[:MAX_ACTIVE_HOSTILE_COUNT]
        return sum(self.run_round(len(agents), agents) for _ in range(round_count))


@pytest.fixture
def fleet():
    fleet = Fleet()
    assert fleet.run_steady_rounds(3 * WINDOW_ROUNDS) == 3 * WINDOW_ROUNDS
    fleet.violation_count = 0
    return fleet


@pytest.mark.parametrize(
    "hostile_counts",
    [[0, 0, 0, 150], [0, 75], [0] * 7 + [300], [0] * 6 + [150] * 4 + [0] * 6],
    ids=["half_of_a_round", "just_over_the_bound", "whole_budget", "budgets_of_two_windows"],
)
def test_adversaries_that_choose_their_rounds_stay_within_the_bound(fleet, hostile_counts):
    version_count = sum(fleet.run_round(hostile_counts[i % len(hostile_counts)]) for i in range(192))
    assert fleet.violation_count <= 0.01 * version_count
    assert version_count >= 0.6 * 192


@pytest.mark.parametrize("hostile_value", [1.0, OUTLIER_VALUE])
def test_adversaries_that_choose_their_rounds_cannot_stop_training(fleet, hostile_value):
    fleet.hostile_value = hostile_value
    for _ in range(6):
        assert sum(fleet.run_round(100) for _ in range(WINDOW_ROUNDS)) >= WINDOW_ROUNDS / 2


def test_filtered_rows_at_the_end_of_each_window_delay_few_versions(fleet):
    fleet.hostile_value = OUTLIER_VALUE
    hostile_counts = ([0] * (WINDOW_ROUNDS - 2) + [MAX_ACTIVE_HOSTILE_COUNT] * 2) * 12
    assert sum(fleet.run_round(count) for count in hostile_counts) >= 0.8 * len(hostile_counts)
    assert fleet.violation_count == 0


def test_adversaries_cannot_fill_a_round_of_a_fleet_that_was_cut_off(fleet):
    fleet.honest_agents = HONEST_AGENTS[:400]
    for index in range(8 * WINDOW_ROUNDS):
        fleet.run_round(100 if index > WINDOW_ROUNDS and index % WINDOW_ROUNDS == 3 else 0)
    assert fleet.violation_count == 0


def test_chosen_slots_stay_within_the_bound_directly_after_the_fleet_shrinks(fleet):
    fleet.honest_agents = HONEST_AGENTS[:400]
    fleet.run_round(100)
    assert fleet.violation_count == 0


@pytest.mark.parametrize(("honest_count", "cut_off_offset"), [(400, 8), (600, 8), (900, 8), (500, 5)])
def test_adversaries_that_were_active_before_a_cut_off_stay_within_the_bound(
    fleet, honest_count, cut_off_offset
):
    agents = fleet.list_hostile_agents_of_next_window(0)[: honest_count // 4]
    for offset in range(WINDOW_ROUNDS + 1):
        if offset == cut_off_offset:
            fleet.honest_agents = HONEST_AGENTS[:honest_count]
        fleet.run_round(len(agents), agents)
    version_count = sum(fleet.run_round(0) for _ in range(WINDOW_ROUNDS - 1))
    assert fleet.violation_count == 0
    assert version_count > 0 or honest_count < 600


@pytest.mark.parametrize(
    "outage_rounds", [3 * WINDOW_ROUNDS, pytest.param(70 * WINDOW_ROUNDS, marks=pytest.mark.slow)]
)
def test_adversaries_cannot_replace_the_agents_that_do_not_return_from_an_outage(fleet, outage_rounds):
    for _ in range(outage_rounds):
        fleet.coordinator.close_round([])
    fleet.honest_agents = HONEST_AGENTS[:400]
    fleet.run_round(100)
    assert fleet.violation_count == 0
    fleet.honest_agents = HONEST_AGENTS
    assert fleet.run_steady_rounds(2 * WINDOW_ROUNDS - 1) >= 5
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) == WINDOW_ROUNDS


@pytest.mark.parametrize(("cut_off_rounds", "hostile_count"), [(1, 200), (2, 112), (3, 62)])
def test_chosen_slots_stay_within_the_bound_in_a_cut_off_at_the_start_of_a_window(
    fleet, cut_off_rounds, hostile_count
):
    fleet.honest_agents = HONEST_AGENTS[::5]
    for _ in range(cut_off_rounds):
        fleet.run_round(hostile_count)
    fleet.honest_agents = HONEST_AGENTS
    assert sum(fleet.run_round(0) for _ in range(WINDOW_ROUNDS - cut_off_rounds)) > 0
    assert cut_off_rounds * hostile_count <= 0.2 * fleet.coordinator.state.active_count
    assert fleet.violation_count == 0


def test_hostile_rows_of_two_windows_stay_within_the_bound_after_a_cut_off(fleet):
    for _ in range(WINDOW_ROUNDS - 2):
        fleet.run_round(0)
    fleet.honest_agents = HONEST_AGENTS[:300]
    for hostile_count in [200, 100, 75] + [0] * WINDOW_ROUNDS:
        fleet.run_round(hostile_count)
    assert fleet.violation_count == 0


@pytest.mark.parametrize("outage_rounds", [5, 10, 20])
def test_every_round_commits_when_the_fleet_reconnects(fleet, outage_rounds):
    for _ in range(outage_rounds):
        fleet.coordinator.close_round([])
    assert fleet.run_steady_rounds(2 * WINDOW_ROUNDS) == 2 * WINDOW_ROUNDS


def test_fleet_that_triples_is_delayed_for_only_one_window(fleet):
    fleet.honest_agents = range(2001, 6201)
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) >= 2
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) == WINDOW_ROUNDS


def test_rows_that_are_withdrawn_and_added_in_a_pause_count_once(fleet):
    fleet.coordinator.commit(OperatorPause("maintenance"))
    for index in range(4 * WINDOW_ROUNDS):
        fleet.pending_hostile = set(HOSTILE_AGENTS[: 500 * (index % 2)])
        fleet.run_round(0)
    assert fleet.coordinator.state.active_count <= len(HONEST_AGENTS) + 500


@pytest.mark.parametrize("window_count", [2, 3, 4, 7])
def test_hostile_rows_of_a_pause_of_several_windows_stay_within_the_bound(fleet, window_count):
    fleet.coordinator.commit(OperatorPause("maintenance"))
    for _ in range(window_count * WINDOW_ROUNDS - 1):
        fleet.run_round(MAX_ACTIVE_HOSTILE_COUNT)
    fleet.coordinator.commit(OperatorPause(""))
    has_honest_majority = len(fleet.pending_hostile) < len(HONEST_AGENTS)
    assert fleet.run_round(0) == has_honest_majority
    assert fleet.violation_count == 0
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) == WINDOW_ROUNDS


def test_every_round_commits_after_a_long_pause_of_a_steady_fleet(fleet):
    fleet.coordinator.commit(OperatorPause("maintenance"))
    fleet.run_steady_rounds(7 * WINDOW_ROUNDS)
    fleet.coordinator.commit(OperatorPause(""))
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) == WINDOW_ROUNDS


def test_pause_at_the_end_of_each_window_does_not_freeze_the_reference_rounds(fleet):
    for _ in range(2):
        agents = fleet.list_hostile_agents_of_next_window(WINDOW_ROUNDS - 2)[:200]
        for _ in range(WINDOW_ROUNDS):
            fleet.run_round(len(agents), agents)
        has_committed = [fleet.run_round(count, agents) for count in [0] * (WINDOW_ROUNDS - 2) + [200, 0]]
        assert not has_committed[-2]
        forecast = read_forecast(fleet.coordinator.archive)
        assert forecast.reference_rounds[1] == fleet.coordinator.state.round_index


def test_fleet_that_returns_slowly_from_an_outage_is_still_expected(fleet):
    for _ in range(2 * WINDOW_ROUNDS - 2):
        fleet.coordinator.close_round([])
    fleet.honest_agents = HONEST_AGENTS[:200]
    assert fleet.run_steady_rounds(2) == 0
    fleet.honest_agents = HONEST_AGENTS
    assert fleet.run_steady_rounds(WINDOW_ROUNDS) == WINDOW_ROUNDS
    assert fleet.violation_count == 0


def test_round_after_a_pause_commits_if_its_own_slots_suffice(fleet):
    """The rows of the paused round stay missing, so both rounds together have too few."""
    span = fleet.coordinator.state.slot_span
    lost_agents = set(select_agents_with_slot(HONEST_AGENTS[360:], span))
    fleet.honest_agents = [index for index in HONEST_AGENTS if index not in lost_agents]
    assert fleet.run_steady_rounds(1) == 0
    assert fleet.coordinator.state.first_open_round == span.first_round
    fleet.honest_agents = [index for index in fleet.honest_agents if index % 4]
    assert fleet.run_steady_rounds(1) == 1
    row_agents = fleet.coordinator.learner.last_batch.agent_indexes
    assert select_agents_with_slot(row_agents, span) == []
    assert fleet.violation_count == 0
