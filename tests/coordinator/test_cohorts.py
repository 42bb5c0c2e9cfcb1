"""The size, the adversary bound and the pauses of sampled rounds, under honest and hostile participation."""

import numpy as np
import pytest

from fleetgrad.coordinator import rounds, selection, surplus
from fleetgrad.coordinator.entries import FormatUpgrade, OperatorPause
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from tests.coordinator.sampled_fleet import SampledFleet

SAMPLE_SIZE = 600
SETTINGS = {"target_round_size": SAMPLE_SIZE // 12, "max_window_rounds": 16}
ENROLLED_COUNT, ONLINE_COUNT = 200_000, 30_000


def create_fleet(online_count=ONLINE_COUNT, enrolled_count=ENROLLED_COUNT, **settings):
    return SampledFleet(enrolled_count, online_count, **SETTINGS | settings)


def get_mean_row_count(fleet, round_count):
    return np.mean([body.row_count for body in fleet.rounds[-round_count:]])


@pytest.fixture
def fleet():
    fleet = create_fleet()
    assert fleet.run_rounds(32) == 32
    assert fleet.violation_count <= 1
    fleet.rounds.clear()
    fleet.hostile_row_counts.clear()
    return fleet


@pytest.mark.parametrize("online_count", [15_000, pytest.param(300_000, marks=pytest.mark.slow)])
def test_round_has_about_the_sample_size_in_a_fleet_of_any_size(online_count):
    fleet = create_fleet(online_count, 5 * online_count)
    assert fleet.run_rounds(100) == 100
    assert get_mean_row_count(fleet, 30) == pytest.approx(SAMPLE_SIZE, rel=0.15)
    assert fleet.archive.state.active_count == pytest.approx(online_count, rel=0.1)
    assert fleet.violation_count <= 1


@pytest.mark.slow
def test_every_round_commits_while_the_fleet_doubles_at_once(fleet):
    fleet.honest_count *= 2
    fleet.is_online[: 2 * fleet.usual_hostile_count] = True
    assert fleet.run_rounds(100) == 100
    assert get_mean_row_count(fleet, 30) == pytest.approx(SAMPLE_SIZE, rel=0.15)
    assert fleet.violation_count <= 1


def test_adversaries_that_change_their_online_devices_stay_within_the_bound(fleet):
    """In each round, those that were drawn stay online. The others make way for devices not yet seen."""
    fleet.is_online[: fleet.hostile_count] = False
    step = fleet.usual_hostile_count // HORIZON_ROUNDS
    for first_index in range(fleet.usual_hostile_count, fleet.usual_hostile_count + 90 * step, step):
        fleet.fetch_schedules(np.arange(first_index, first_index + step))
        agents = fleet.list_told_agents(fleet.archive.state.round_index)
        fleet.is_online[: fleet.hostile_count] = False
        fleet.is_online[agents[agents < fleet.hostile_count]] = True
        fleet.fetch_rounds[: fleet.hostile_count] = 10**6
        assert fleet.run_round().step is not None
    assert np.mean(fleet.hostile_row_counts[-30:]) > 0.15 * SAMPLE_SIZE
    assert fleet.violation_count <= 1


@pytest.mark.parametrize("attack_rounds", [[7], [0, 1, 2]], ids=["one_round", "three_rounds"])
def test_silent_adversaries_that_choose_their_rounds_stay_within_the_bound(fleet, attack_rounds):
    """All hostile devices learn their draws, which exceeds their share of the seen ones."""
    fleet.is_online[: fleet.hostile_count] = True
    for index in range(64):
        fleet.is_silent[: fleet.hostile_count] = index < 16 or index % 16 not in attack_rounds
        fleet.run_round()
    assert fleet.violation_count == 0
    assert sum(body.step is not None for body in fleet.rounds[-48:]) >= 0.6 * 48


@pytest.mark.parametrize(("honest_fraction", "min_version_count"), [(0.6, 40), (0.3, 0), (0.1, 0), (0.0, 0)])
def test_cutting_honest_agents_off_gives_the_adversaries_no_majority(
    fleet, honest_fraction, min_version_count
):
    fleet.honest_count = int(honest_fraction * fleet.honest_count)
    assert fleet.run_rounds(48) >= min_version_count
    assert fleet.violation_count <= 1
    assert all(
        2 * count < body.row_count for body, count in zip(fleet.rounds, fleet.hostile_row_counts, strict=True)
    )


def test_lost_invitations_do_not_lower_the_bound(fleet):
    fleet.run_rounds(40)
    usual_share = np.mean([body.adversary_bound / body.row_count for body in fleet.rounds[-8:]])
    fleet.scheduler.list_invited_agents = lambda span: []
    fleet.run_rounds(8)
    assert (
        np.mean([body.adversary_bound / body.row_count for body in fleet.rounds[-8:]]) >= 0.95 * usual_share
    )


def test_sessions_of_ten_minutes_pause_no_round():
    assert create_fleet(session_rounds=20).run_rounds(80) == 80


@pytest.mark.parametrize("online_count", [8000, ONLINE_COUNT], ids=["unsampled", "sampled"])
def test_long_pause_costs_at_most_five_rounds_of_rows_and_ends_at_once(online_count):
    fleet = create_fleet(online_count)
    fleet.run_rounds(32)
    fleet.commit(OperatorPause("maintenance"))
    fleet.run_rounds(50)
    assert max(body.row_count for body in fleet.rounds) <= 5 * SAMPLE_SIZE
    fleet.commit(OperatorPause(""))
    assert fleet.run_rounds(16) == 16


@pytest.mark.parametrize("outage_rounds", [1, 2, 3, 30])
def test_first_round_after_an_outage_commits(fleet, outage_rounds):
    assert fleet.run_rounds(outage_rounds, delivered_fraction=0.1) == 0
    assert fleet.run_rounds(8) == 8
    assert fleet.violation_count == 0


@pytest.mark.slow
@pytest.mark.parametrize(("first_round", "outage_rounds"), [(25, 25), (14, 60)])
def test_every_round_commits_after_an_outage_in_the_first_window(first_round, outage_rounds):
    fleet = SampledFleet(120_000, 40_000, target_round_size=25)
    fleet.run_rounds(first_round)
    fleet.is_silent[:] = True
    fleet.run_rounds(outage_rounds)
    fleet.is_silent[:] = False
    assert fleet.run_rounds(20) == 20
    assert fleet.violation_count == 0


def test_fleet_far_above_min_active_agents_is_sampled_after_its_first_window():
    fleet = create_fleet(min_active_agents=1000, max_window_rounds=8)
    fleet.run_rounds(16)
    assert fleet.run_rounds(70) >= 69
    assert max(body.row_count for body in fleet.rounds[16:]) <= 3.3 * SAMPLE_SIZE
    assert get_mean_row_count(fleet, 10) == pytest.approx(SAMPLE_SIZE, rel=0.15)


@pytest.mark.slow
def test_sampling_starts_only_in_log_format_2_and_ends_when_the_fleet_shrinks():
    fleet = create_fleet(14_000, log_format=1)
    assert fleet.run_rounds(32) == 32
    assert all(body.forecast.sampling is None for body in fleet.rounds)
    fleet.commit(FormatUpgrade(2))
    assert fleet.run_rounds(80) == 80
    assert [body.sampling_rate < 1 for body in fleet.rounds].index(True) == 32 + HORIZON_ROUNDS + 1
    for _ in range(260):
        fleet.honest_count = max(fleet.honest_count - 50, 5000)
        fleet.run_round()
    assert sum(body.step is None for body in fleet.rounds) <= 3
    assert fleet.rounds[-1].forecast.sampling is None


def test_unsampled_fleet_that_doubles_beyond_the_row_limit_commits(monkeypatch):
    for module in (rounds, selection, surplus):
        monkeypatch.setattr(module, "MAX_ROWS_PER_ROUND", 900)
    fleet = create_fleet(8000, log_format=1)
    fleet.run_rounds(32)
    fleet.honest_count += 8000
    assert fleet.run_rounds(40) >= 39
    assert max(body.row_count for body in fleet.rounds) > 1000
    assert max(len(decode_manifest_table(body.manifest)) for body in fleet.rounds) == 900


def test_tiny_target_round_size_pauses_no_more_rounds_than_the_least_sample_size():
    """listed-11: a sample of 48 paused a third of these rounds."""
    fleet = SampledFleet(100_000, 20_000, target_round_size=4)
    assert fleet.run_rounds(120) >= 117
    assert fleet.violation_count <= 2


@pytest.mark.parametrize("is_offline", [True, False], ids=["fall_to_a_third", "a_third_delivers"])
def test_shrunken_fleet_pauses_because_a_cut_off_one_sends_the_same_requests(is_offline):
    """listed-11: the fleets differ only in which fifth is hostile, which no request shows.

    In the first, a fifth of the remaining devices is. In the second, the whole fifth has remained.
    """
    fleet = create_fleet(36_000, session_rounds=10**9)
    assert fleet.run_rounds(48) == 48
    online = np.flatnonzero(fleet.is_online)
    remaining, departed = online[::3], np.setdiff1d(online, online[::3])
    if is_offline:
        fleet.is_online[departed], fleet.honest_count = False, int((remaining >= fleet.hostile_count).sum())
    else:
        fleet.is_silent[departed] = True
    hostile_sets = remaining[remaining < fleet.hostile_count], remaining[: len(online) // 5]
    first_round = fleet.archive.state.round_index
    assert fleet.run_rounds(1) == 0
    told_agents = [fleet.list_told_agents(first_round + offset) for offset in range(1, 25)]
    row_agents = np.concatenate([np.intersect1d(agents, remaining) for agents in told_agents])
    hostile_shares = [np.isin(row_agents, hostile).mean() for hostile in hostile_sets]
    assert hostile_shares == pytest.approx([0.2, 0.6], abs=0.05)
    assert fleet.run_rounds(24) == 0
