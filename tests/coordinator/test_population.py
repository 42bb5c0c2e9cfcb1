"""The population estimate under scripted fleets, in which every online agent uses every slot."""

import math
import random

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import OperatorPause, Reconfiguration
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.population import read_forecast
from tests.coordinator.harness import OUTLIER_VALUE, Coordinator, create_restore, select_agents_with_slot

USUAL_COUNT = 1000
ADVERSARIES = range(1, 201)
ROUNDS_PER_HOUR = 20


class Fleet:
    """The adversaries are always online. Honest agents leave after 2 hours on average."""

    def __init__(self):
        self.coordinator = Coordinator(
            1,
            min_active_agents=USUAL_COUNT,
            target_round_size=150,
            max_window_rounds=48,
            round_seconds=3600 / ROUNDS_PER_HOUR,
        )
        self.departure_probability = 1 / (2 * ROUNDS_PER_HOUR)
        self.violation_count = 0
        self.rounds_per_gradient, self._applied_rounds = 0, {}
        self._gradient = self.coordinator.clients[0].create_submission().gradients[0]
        self.faulty_agents = range(0)
        self._outlier = self.coordinator.clients[0].create_submission(OUTLIER_VALUE).gradients[0]
        self._rng, self._honest = random.Random(0), []

    @property
    def population(self):
        return read_forecast(self.coordinator.archive).population

    def run_rounds(self, honest_counts, adversaries=ADVERSARIES):
        """Return the share of rounds that commit."""
        return sum(self._run_round(count, adversaries) for count in honest_counts) / len(honest_counts)

    def _get_gradient(self, agent_index):
        return self._outlier if agent_index in self.faulty_agents else self._gradient

    def _run_round(self, honest_count, adversaries):
        state, rng = self.coordinator.state, self._rng
        self._honest = [i for i in self._honest if rng.random() > self.departure_probability][:honest_count]
        self._honest += rng.sample(range(ADVERSARIES.stop, 10**6), honest_count - len(self._honest))
        span = state.slot_span
        body = self.coordinator.close_round(
            [
                Candidate(
                    index, state.round_index, state.version, rng.randbytes(8), self._get_gradient(index)
                )
                for index in select_agents_with_slot([*adversaries, *self._honest, *self.faulty_agents], span)
                if state.round_index >= self._applied_rounds.get(index, -math.inf) + self.rounds_per_gradient
            ]
        )
        if body.step is not None:
            batch = self.coordinator.learner.last_batch
            self._applied_rounds.update(dict.fromkeys(batch.agent_indexes.tolist(), state.window.first_round))
            assert 2 * batch.adversary_bound < len(batch.agent_indexes)
            self.violation_count += (batch.agent_indexes < ADVERSARIES.stop).sum() > batch.adversary_bound
        return body.step is not None


@pytest.fixture
def fleet():
    fleet = Fleet()
    assert fleet.run_rounds([800] * ROUNDS_PER_HOUR) == 1
    return fleet


def list_daily_counts():
    """Return the honest counts of a night in which the fleet falls to a quarter of its peak of 1,600."""
    angles = [math.pi * index / (12 * ROUNDS_PER_HOUR) for index in range(12 * ROUNDS_PER_HOUR)]
    return [round(800 - 600 * math.sin(angle)) for angle in angles]


def test_night_commits_and_adversaries_who_stay_online_remain_within_the_bound(fleet):
    assert fleet.run_rounds(list_daily_counts()) >= 0.99
    assert fleet.violation_count <= 7  # 1% of 260 rounds is permitted; 7 is that count's 99% quantile


def test_night_commits_without_refusals_if_the_same_agents_stay_online(fleet):
    fleet.departure_probability = 0
    assert fleet.run_rounds(list_daily_counts()[: 6 * ROUNDS_PER_HOUR]) >= 0.99
    last_round = next(fleet.coordinator.archive.iterate_rounds(fleet.coordinator.state.round_index - 1))
    assert len(fleet.coordinator.learner.last_batch.agent_indexes) == last_round.row_count


@pytest.mark.parametrize("honest_count", [250, 400, 600])
def test_cutting_honest_agents_off_does_not_exceed_the_bound(fleet, honest_count):
    assert fleet.run_rounds([honest_count] * 5 * ROUNDS_PER_HOUR) > 0.7
    assert fleet.violation_count <= 4


def test_window_is_below_min_window_rounds_only_during_an_outage(fleet):
    fleet.coordinator.commit(Reconfiguration(replace(fleet.coordinator.state.config, min_window_rounds=8)))
    fleet.run_rounds([800] * 2 * ROUNDS_PER_HOUR)
    fleet.departure_probability = 0
    fleet.run_rounds([300] * 17)
    assert 2 <= fleet.coordinator.state.window.round_count < 8
    assert fleet.run_rounds([300] * ROUNDS_PER_HOUR) == 1
    fleet.run_rounds([800] * 2 * ROUNDS_PER_HOUR)
    assert fleet.coordinator.state.window.round_count == 8


def test_agents_that_cannot_use_shorter_windows_commit_again_after_an_outage(fleet):
    config = replace(fleet.coordinator.state.config, min_window_rounds=8, max_version_lag=60)
    fleet.coordinator.commit(Reconfiguration(config))
    fleet.run_rounds([800] * 2 * ROUNDS_PER_HOUR)
    fleet.departure_probability, fleet.rounds_per_gradient = 0, 8
    fleet.run_rounds([300] * 17 + [800] * ROUNDS_PER_HOUR)
    assert fleet.run_rounds([800] * ROUNDS_PER_HOUR) == 1
    assert fleet.coordinator.state.window.round_count == 8


def test_rounds_are_large_enough_for_the_start_of_an_outage(fleet):
    fleet.coordinator.commit(Reconfiguration(replace(fleet.coordinator.state.config, target_round_size=100)))
    fleet.run_rounds([720] * 2 * ROUNDS_PER_HOUR)
    state = fleet.coordinator.state
    last_round = next(fleet.coordinator.archive.iterate_rounds(state.round_index - 1))
    assert 0.6 * state.active_count / state.window.round_count > 2 * last_round.adversary_bound + 1


@pytest.mark.parametrize("honest_count", [0, 190])
def test_vanished_fleet_pauses_until_it_returns(fleet, honest_count):
    assert fleet.run_rounds([honest_count] * 6 * ROUNDS_PER_HOUR) <= (0.2 if honest_count else 0)
    assert fleet.population == USUAL_COUNT
    assert fleet.run_rounds([800] * 3) == 1


def test_cut_off_that_begins_slowly_does_not_lower_the_population(fleet):
    fleet.coordinator.commit(Reconfiguration(replace(fleet.coordinator.state.config, round_seconds=30)))
    fleet.run_rounds([600] * 18)
    assert fleet.population < USUAL_COUNT
    fleet.run_rounds([150] * 18)
    assert fleet.population == USUAL_COUNT


def test_rows_that_stay_pending_do_not_lower_the_population(fleet):
    config = replace(fleet.coordinator.state.config, min_accepted_count=600)
    fleet.coordinator.commit(Reconfiguration(config))
    assert fleet.run_rounds([300] * 3 * ROUNDS_PER_HOUR) == 0
    assert fleet.population == USUAL_COUNT


def test_abstaining_adversaries_lower_the_population_only_slightly(fleet):
    assert fleet.run_rounds([800] * 4 * ROUNDS_PER_HOUR, adversaries=()) > 0.95
    assert fleet.population >= 0.92 * USUAL_COUNT


def test_fleet_that_starts_below_min_active_agents_commits():
    fleet = Fleet()
    fleet.run_rounds([200] * 6)
    assert fleet.run_rounds([200] * ROUNDS_PER_HOUR) == 1


def test_adversaries_alone_never_become_the_fleet():
    assert Fleet().run_rounds([0] * 6 * ROUNDS_PER_HOUR) == 0


def test_adversaries_alone_cannot_commit_after_a_slow_cut_off(fleet):
    fleet.run_rounds(range(800, 0, -8))
    fleet.run_rounds([0] * 6)
    assert fleet.run_rounds([0] * 2 * ROUNDS_PER_HOUR) == 0
    assert fleet.run_rounds([800] * 3) == 1


def test_surge_that_ends_does_not_pause_for_ever(fleet):
    fleet.run_rounds([2800] * 14)
    fleet.run_rounds([800] * 3 * ROUNDS_PER_HOUR)
    assert fleet.population < 1.25 * USUAL_COUNT


def test_operator_pause_does_not_change_the_population(fleet):
    fleet.coordinator.commit(OperatorPause("maintenance"))
    fleet.run_rounds([800] * 2 * ROUNDS_PER_HOUR)
    assert fleet.population == pytest.approx(USUAL_COUNT, rel=0.03)


def test_lower_min_active_agents_ends_the_pause_at_once(fleet):
    assert fleet.run_rounds([0] * ROUNDS_PER_HOUR) == 0
    config = replace(fleet.coordinator.state.config, min_active_agents=150)
    fleet.coordinator.commit(Reconfiguration(config))
    assert fleet.run_rounds([0] * 5) > 0.5


def test_faulty_agents_that_were_absent_by_day_do_not_pause_the_night(fleet):
    fleet.departure_probability = 0
    fleet.run_rounds([*range(800, 60, -8), *[60] * ROUNDS_PER_HOUR])
    fleet.faulty_agents = range(10**6, 10**6 + 60)
    assert fleet.run_rounds([60] * ROUNDS_PER_HOUR) == 1


@pytest.mark.parametrize("min_active_agents", [950, 1050])
def test_change_of_min_active_agents_does_not_let_the_population_fall_further(fleet, min_active_agents):
    assert fleet.run_rounds([80] * ROUNDS_PER_HOUR) == 0
    config = replace(fleet.coordinator.state.config, min_active_agents=min_active_agents)
    fleet.coordinator.commit(Reconfiguration(config))
    assert fleet.run_rounds([80] * 2 * ROUNDS_PER_HOUR) == 0
    assert fleet.population == min_active_agents


def test_cut_off_in_the_first_minutes_does_not_lower_the_population():
    fleet = Fleet()
    fleet.coordinator.commit(Reconfiguration(replace(fleet.coordinator.state.config, round_seconds=30)))
    fleet.run_rounds([800] * 12 + [160] * 30)
    assert fleet.population == USUAL_COUNT


@pytest.mark.parametrize("is_restore", [False, True], ids=["outage", "restore"])
def test_cluster_that_returns_does_not_shorten_later_windows(fleet, is_restore):
    config = replace(fleet.coordinator.state.config, min_window_rounds=8, max_version_lag=20)
    fleet.coordinator.commit(Reconfiguration(config))
    fleet.run_rounds([800] * 2 * ROUNDS_PER_HOUR)
    while fleet.coordinator.state.round_index != fleet.coordinator.state.window.first_round:
        fleet.run_rounds([800])
    first_round = fleet.coordinator.state.round_index
    if is_restore:
        fleet.coordinator.commit(create_restore(fleet.coordinator.archive, 10**6))
    fleet.run_rounds([300 * is_restore] * 5, ADVERSARIES if is_restore else ())
    fleet.run_rounds([300] * 3 + [800] * 24)
    lengths = {body.next_window_rounds for body in fleet.coordinator.archive.iterate_rounds(first_round)}
    assert lengths == {0, 8}


@pytest.mark.parametrize("min_submission_probability", [0.2, 0.4, 0.6])
@pytest.mark.parametrize("arrival_rounds", [1, 50])
def test_slow_agents_that_skip_windows_stay_in_the_population(min_submission_probability, arrival_rounds):
    """learner-10. Ten adversaries use every window. The other 40 agents begin within `arrival_rounds`."""
    options = {"min_window_rounds": 1, "max_window_rounds": 1, "max_version_lag": 60}
    coordinator, rng = Coordinator(1, min_active_agents=50, min_accepted_count=5, **options), random.Random(0)
    gradient = coordinator.clients[0].create_submission().gradients[0]
    first_rounds = {index: rng.randrange(arrival_rounds) for index in range(11, 51)}
    for round_index in range(200):
        version, probability = coordinator.state.version, rng.uniform(min_submission_probability, 0.8)
        versions = dict.fromkeys(range(1, 11), version)
        versions |= {
            index: max(version - 10, 0)
            for index, first_round in first_rounds.items()
            if round_index >= first_round and rng.random() < probability
        }
        body = coordinator.close_round(
            [
                Candidate(index, round_index, base, rng.randbytes(8), gradient)
                for index, base in versions.items()
            ]
        )
        assert body.step is None or body.adversary_bound >= 10
    assert coordinator.state.version > 140


@pytest.mark.parametrize("usual_count", [20, 50, 200])
def test_population_of_a_pilot_halves_in_an_hour(usual_count):
    """bound-5."""
    options = {"min_window_rounds": 1, "max_window_rounds": 1, "min_accepted_count": 5}
    coordinator = Coordinator(1, min_active_agents=usual_count, **options)
    gradient = coordinator.clients[0].create_submission().gradients[0]
    for round_index, agent_count in enumerate([usual_count] * 30 + [usual_count // 2] * 60):
        version = coordinator.state.version
        coordinator.close_round(
            [Candidate(i, round_index, version, bytes(8), gradient) for i in range(1, agent_count + 1)]
        )
    assert read_forecast(coordinator.archive).population == pytest.approx(usual_count * 0.5**0.5, abs=2.5)


@pytest.mark.parametrize("remaining_count", [15, 19])
@pytest.mark.parametrize("first_slow_round", [0, 30])
def test_slow_agents_that_left_before_the_first_count_cause_no_pause(remaining_count, first_slow_round):
    """learner-11. The fleet never had its usual size, and its rows are slow from `first_slow_round`."""
    options = {"min_window_rounds": 1, "max_window_rounds": 1, "max_version_lag": 60}
    coordinator = Coordinator(1, min_active_agents=50, min_accepted_count=5, **options)
    gradient, is_committed = coordinator.clients[0].create_submission().gradients[0], []
    for round_index in range(120):
        base_version = max(coordinator.state.version - 10 * (round_index >= first_slow_round), 0)
        indexes = range(1, (40 if round_index < 8 else remaining_count) + 1)
        body = coordinator.close_round(
            [Candidate(i, round_index, base_version, bytes(8), gradient) for i in indexes]
        )
        is_committed.append(body.step is not None)
    assert all(is_committed[25:])
