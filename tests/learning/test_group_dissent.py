"""A group that is larger than any coalition overrules the simulator, and a fifth of the devices does not."""

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.group_dissent import (
    GroupDissent,
    compute_mean_vote,
    compute_vote_limit,
    decode_group_dissent,
    encode_group_dissent,
    find_group_axis,
    update_evidence,
)
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.test_inventory_margin import SCENARIO_DIRECTORY

NEUTRAL_MEMBERS = np.zeros((256, 2))


def count_proofs(draw_projections, round_count=720, member_projections=NEUTRAL_MEMBERS, adversary_share=0.2):
    """Return the count of rounds with full evidence."""
    rng, evidence, proof_count = np.random.default_rng(0), 0.0, 0
    for _ in range(round_count):
        projections = draw_projections(rng)
        mean_count = adversary_share * len(projections)
        limit = compute_vote_limit(len(projections), adversary_share, round(mean_count + 2 * mean_count**0.5))
        evidence = update_evidence(evidence, projections, member_projections, limit)
        proof_count += GroupDissent(evidence).is_proved
    return proof_count


def create_sampler(row_count, dissenting_share, deviation=0.05):
    """Each round samples half of the devices."""

    def draw_projections(rng):
        is_dissenting = rng.permutation(2 * row_count)[:row_count] < dissenting_share * 2 * row_count
        return np.where(is_dissenting[:, None], 0.5, rng.normal(0, deviation, (row_count, 2)))

    return draw_projections


@pytest.mark.parametrize("seed", range(5))
def test_arbitrary_rows_add_at_most_their_share_to_the_mean_vote(seed):
    rng = np.random.default_rng(seed)
    honest = rng.normal(rng.uniform(-0.3, 0.3, 2), 0.2, (80, 2))
    for hostile in (rng.uniform(-1, 1, (20, 2)), np.ones((20, 2))):
        assert compute_mean_vote(np.vstack([honest, hostile])) <= 0.8 * compute_mean_vote(honest) + 0.2 + 1e-9


@pytest.mark.parametrize("deviation", [0.05, 0.2])
@pytest.mark.parametrize("row_count", [40, 250, 3000])
def test_a_fifth_proves_nothing_in_six_hours(row_count, deviation):
    assert count_proofs(create_sampler(row_count, 0.2, deviation)) == 0


@pytest.mark.parametrize("row_count", [40, 250, 3000])
def test_a_third_proves_its_dissent_within_15_rounds(row_count):
    assert count_proofs(create_sampler(row_count, 1 / 3), round_count=15) > 0


@pytest.mark.parametrize("adversary_share", [0.3, 0.45])
def test_larger_share_of_adversaries_proves_nothing(adversary_share):
    assert count_proofs(create_sampler(250, adversary_share), adversary_share=adversary_share) == 0


@pytest.mark.parametrize("honest_count", [21, 48, 80])
def test_limit_exceeds_an_exact_bound_however_many_honest_rows_are_absent(honest_count):
    row_count = 20 + honest_count
    for adversary_share in (20 / row_count, 1.0):
        assert compute_vote_limit(row_count, adversary_share, adversary_bound=20) > 21


def test_limit_covers_adversaries_who_choose_their_slots():
    """100 hostile and 200 honest rows have a bound of 132: all but the fewest plausible honest rows."""
    assert compute_vote_limit(300, adversary_share=0.2, adversary_bound=132) > 110


def test_opposite_halves_of_a_compromise_prove_nothing():
    assert count_proofs(lambda rng: np.outer(rng.choice([-0.5, 0.5], 250), [1, 1])) == 0


def test_group_that_the_members_include_proves_nothing():
    members = create_sampler(256, 0.15)(np.random.default_rng(1))
    assert count_proofs(create_sampler(250, 0.35), member_projections=members) == 0


def test_four_rounds_of_unanimous_dissent_prove_nothing():
    assert count_proofs(create_sampler(3000, 1), round_count=4) == 0


@pytest.mark.parametrize(("group_count", "has_axis"), [(0, False), (30, True)])
def test_axis_is_that_of_the_group_that_opposes_the_change(group_count, has_axis):
    rows, (opposition, group_axis, other_axis) = (
        np.random.default_rng(0).normal(0, 0.05, (90, 256)),
        np.eye(3, 256),
    )
    rows[:group_count] += 0.2 * opposition + 0.5 * group_axis
    rows[30:] += 0.5 * other_axis - 0.2 * opposition
    axis = find_group_axis(rows / np.linalg.norm(rows, axis=1, keepdims=True), opposition, 0 * opposition)
    assert (axis is not None) == has_axis
    assert axis is None or axis @ group_axis > 0.8 * np.linalg.norm(axis)


def test_state_is_empty_without_dissent_and_otherwise_round_trips():
    assert encode_group_dissent(GroupDissent(block_index=3)) == b""
    decoded = decode_group_dissent(encode_group_dissent(GroupDissent(0.5, 3, np.array([127.0, -2]))))
    assert (decoded.evidence, decoded.block_index, decoded.axis.tolist()) == (0.5, 3, [127, -2])


@pytest.mark.slow
def test_two_fifths_of_an_honest_fleet_keep_the_return_of_a_constant_action():
    """Of the scenario's own 100 devices, only a third would be reversed."""
    overrides = ["hours=0.35", "seed=9002", "environment.options.reversed_share=0.4"]
    overrides += ["fleet.enrolled_count=1000", "fleet.online_count=1000"]
    scenario = load_scenario(SCENARIO_DIRECTORY / "wrong_simulator" / "reversed_mixer.toml", overrides)
    report = simulate_scenario(scenario, 1).report
    (group,) = (group for group in report.groups if group.group == "reverse_acting")
    assert group.final_return > group.thermostat_return
    assert report.mean_diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION
