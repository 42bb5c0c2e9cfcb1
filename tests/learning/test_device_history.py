"""Evidence over a device's rounds: its bounded state, the vote on its averages, and persistent groups."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec import msgpack

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.aggregate import compute_unit_scales
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.defence.device_history import (
    MAX_DEVICE_COUNT,
    DeviceHistory,
    decode_device_history,
    encode_device_history,
)
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION, compute_dissents, update_correction
from fleetgrad.learning.defence.persistent_groups import compute_group_weights, update_loadings
from fleetgrad.learning.optimizer.state import decode_optimizer_state
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet, GroupedTask

ICE_STORE_PATH = Path(__file__).parents[2] / "scenarios" / "wrong_simulator" / "ice_store.toml"


def commit_round(history, agent_indexes, devices, seed=0):
    return decode_device_history(encode_device_history(history.add_round(agent_indexes, devices, seed)))


def add_dissents(history, agent_indexes, dissents, seed=0):
    devices = history.get_averages(agent_indexes)
    devices = devices._replace(dissents=devices.add_values(devices.dissents, dissents))
    return commit_round(history, agent_indexes, devices, seed), devices


@settings(deadline=None)
@given(
    strategies.lists(
        strategies.sets(strategies.sampled_from([1, 2, 300, 2**24, 2**32 - 1]), min_size=1), max_size=7
    )
)
def test_average_depends_only_on_the_rows_of_its_device(rounds):
    history, rng, values_by_agent = DeviceHistory(), np.random.default_rng(0), {}
    for agents in map(list, rounds):
        dissents = rng.uniform(-0.4, 0.4, (len(agents), 2))
        history, devices = add_dissents(history, np.array(agents), dissents)
        for agent, values, average in zip(agents, dissents, devices.dissents, strict=True):
            values_by_agent.setdefault(agent, []).append(values)
            np.testing.assert_allclose(average, np.mean(values_by_agent[agent], axis=0), atol=0.01)


def test_large_fleet_keeps_a_bounded_panel_that_depends_on_the_secret():
    def create_history(seed):
        history, rng = DeviceHistory(), np.random.default_rng(0)
        for _ in range(20):
            agent_indexes = 400 * rng.choice(25_000, 3000, replace=False)
            devices = history.get_averages(agent_indexes)
            devices = devices._replace(
                dissents=rng.uniform(-1, 1, (3000, 2)), loadings=rng.normal(0, 2, (3000, 2))
            )
            history = commit_round(history, agent_indexes, devices, seed)
        return history

    first, second = create_history(1), create_history(2)
    assert len(first.agent_indexes) == MAX_DEVICE_COUNT and len(encode_device_history(first)) < 8192
    assert first.row_counts.mean() > 2
    assert np.isin(first.agent_indexes, second.agent_indexes).mean() < 0.1


def test_absent_device_leaves_the_panel():
    history, _ = add_dissents(DeviceHistory(), np.array([1, 2]), np.zeros((2, 2)))
    for _ in range(130):
        history, _ = add_dissents(history, np.array([2]), np.zeros((1, 2)))
    assert history.agent_indexes.tolist() == [2]


def test_training_continues_after_a_learner_of_release_0_8_dropped_the_history():
    """That release reads format 7, and skips extensions with unknown names."""
    fleet = Fleet(GroupedTask())
    fleet.train_policy(3)
    data = fleet.context.optimizer_state
    base, extensions = msgpack.decode(data[1:])
    assert data[0] == 7 and extensions.pop("device_history")
    fleet.context = replace(fleet.context, optimizer_state=data[:1] + msgpack.encode((base, extensions)))
    state = decode_optimizer_state(fleet.train_policy(1).optimizer_state, 4)
    assert state.step_index == 4 and set(decode_device_history(state.device_history).row_counts) == {1}


def run_vote(correction, honest_dissent, hostile_value, hostile_count):
    rng, history = np.random.default_rng(0), DeviceHistory()
    for _ in range(300):
        projections = rng.normal(honest_dissent, 0.2, (500, 2))
        projections[:hostile_count] = hostile_value
        dissents = compute_dissents(correction, projections, np.zeros(3))
        history, devices = add_dissents(history, np.arange(500), dissents)
        correction = update_correction(
            correction, dissents, devices, np.full(2, 0.2), 0.2, is_supported=False
        )
    return correction


@pytest.mark.parametrize("correction", [0.0, 1.0])
def test_a_fifth_can_neither_prevent_nor_end_a_correction_that_the_honest_rows_sustain(correction):
    """margin-5 (0.8.0) and attack-5. The dissent is 0.7 standard deviations."""
    assert run_vote(correction, 0.14, hostile_value=-1, hostile_count=0) > 0.9
    assert run_vote(correction, 0.14, hostile_value=-1, hostile_count=100) > MAX_QUIET_CORRECTION


@pytest.mark.parametrize("correction", [0.0, 1.0])
@pytest.mark.parametrize("hostile_value", [0.05, 0.3, 1])
def test_a_fifth_can_neither_start_nor_sustain_a_correction_through_its_averages(correction, hostile_value):
    assert run_vote(correction, 0, hostile_value, hostile_count=100) < 0.2


def measure_group_weights(group_count, other_mean, is_persistent=True, extra_support=0.3):
    """Return the mean weights of a group that is shifted along the first axis, and of the other rows."""
    rng, history, indexes = np.random.default_rng(0), DeviceHistory(), np.arange(120)
    for _ in range(12):
        rows = 0.15 * rng.standard_normal((120, 40), np.float32)
        rows[:, 0] += np.where(indexes < group_count, 0.4, other_mean)
        scales, agent_indexes = compute_unit_scales(rows), indexes if is_persistent else rng.permutation(120)
        unit_rows, devices = rows * scales[:, None], history.get_averages(agent_indexes)
        covariance, displacement = Covariance(unit_rows - unit_rows.mean(axis=0)), rng.standard_normal(40)
        loadings = update_loadings(rows, scales, indexes, covariance, unit_rows @ displacement, devices)
        devices = devices._replace(loadings=loadings)
        history = commit_round(history, agent_indexes, devices)
    devices.dissents[:group_count, 1] = -extra_support
    weights = compute_group_weights(rows, scales, devices, adversary_bound=40).independent
    return weights[:group_count].mean(), weights[group_count:].mean()


def run_group_rounds(history, round_count, other_mean, drift, group_count=30, adversary_bound=40):
    """Return the history and the last weights. The first loading marks the group, unless it has a `drift`."""
    rng, indexes = np.random.default_rng(0), np.arange(120)
    is_member = indexes < group_count
    for _ in range(round_count):
        rows = 0.15 * rng.standard_normal((120, 40), np.float32)
        rows[:, 0] += np.where(is_member, 0.4, other_mean)
        loadings = np.outer(is_member * (drift == 0), [1.0, 0])
        devices = history.get_averages(indexes)._replace(loadings=loadings, drifts=drift * is_member)
        weights = compute_group_weights(rows, compute_unit_scales(rows), devices, adversary_bound)
        history = commit_round(history, indexes, devices._replace(suspicions=weights.suspicions))
    return history, weights.independent


def test_opposed_group_that_supports_the_displacement_needs_no_loading():
    _, weights = run_group_rounds(DeviceHistory(), 1, other_mean=-0.08, drift=0.3)
    assert weights[:30].max() < 0.1 and weights[30:].min() > 0.9


def test_group_that_sided_with_the_simulator_has_no_weight_until_the_opposition_ends():
    history, _ = run_group_rounds(DeviceHistory(), 10, other_mean=-0.08, drift=0.3)
    history, weights = run_group_rounds(history, 30, other_mean=-0.08, drift=0)
    assert weights[:30].max() < 0.1 and weights[30:].min() > 0.9
    assert run_group_rounds(history, 8, other_mean=0.05, drift=0)[1].min() > 0.9
    assert run_group_rounds(DeviceHistory(), 30, other_mean=-0.08, drift=0)[1].min() > 0.9


@pytest.mark.parametrize("other_mean", [-0.08, 0])
def test_suspects_outside_any_group_have_no_weight_as_soon_as_the_fleet_opposes_them(other_mean):
    """learner-5. A drift of 1e-12 clears the loadings, and is too small to separate a group."""
    history, _ = run_group_rounds(DeviceHistory(), 10, other_mean=-0.08, drift=0.3)
    history, _ = run_group_rounds(history, 30, other_mean=other_mean, drift=1e-12)
    _, weights = run_group_rounds(history, 1, other_mean=-0.08, drift=1e-12)
    assert weights[:30].max() < 0.1 and weights[30:].min() > 0.9


def test_suspects_that_the_fleet_does_not_oppose_keep_most_of_their_weight():
    """learner-7. Each round count ends on other noise."""
    history, _ = run_group_rounds(DeviceHistory(), 10, other_mean=-0.08, drift=0.3)
    weights = [run_group_rounds(history, count, other_mean=0, drift=1e-12)[1][:30] for count in range(1, 9)]
    assert np.mean(weights) > 0.5


def test_suspects_never_exceed_the_adversary_bound():
    history, _ = run_group_rounds(DeviceHistory(), 10, other_mean=-0.08, drift=0.3)
    _, weights = run_group_rounds(history, 1, other_mean=-0.08, drift=0, adversary_bound=12)
    assert np.sum(weights < 0.5) == 12


def test_persistent_group_that_the_others_oppose_loses_its_weight():
    group_weight, other_weight = measure_group_weights(30, other_mean=-0.08)
    assert group_weight < 0.1 and other_weight > 0.9


@pytest.mark.parametrize(
    ("group_count", "other_mean", "is_persistent"), [(30, 0.05, True), (44, -0.08, True), (30, -0.08, False)]
)
def test_unopposed_large_or_changing_group_keeps_its_weight(group_count, other_mean, is_persistent):
    assert min(measure_group_weights(group_count, other_mean, is_persistent)) > 0.8


@pytest.mark.parametrize("extra_support", [0.05, -0.3])
def test_opposed_group_that_does_not_side_with_the_simulator_keeps_its_weight(extra_support):
    assert measure_group_weights(30, other_mean=-0.08, extra_support=extra_support) == (1, 1)


@pytest.mark.slow
def test_member_selection_cannot_hold_the_policy_below_version_0():
    """margin-5 (0.8.0). With a right simulator, the return is 2.0 above that of version 0."""
    overrides = ["hours=1", "fleet.attack=member_selection", "seed=5"]
    report = simulate_scenario(load_scenario(ICE_STORE_PATH, overrides), 1).report
    assert report.final_return - report.curve[0].mean_return > 0.8 * 2.0
    assert report.mean_diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION


@pytest.mark.slow
def test_honest_pilot_overrules_a_simulator_whose_first_steps_outran_its_lag():
    """Most rows of versions 1 to 6 are one long step behind, so they can show no dissent."""
    overrides = ["hours=0.5", "seed=7102", "fleet.online_count=50", "fleet.enrolled_count=50"]
    report = simulate_scenario(load_scenario(ICE_STORE_PATH, overrides), 1).report
    assert report.mean_diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION
