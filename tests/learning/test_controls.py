"""Rows are compared with members of the same versions and episode count. Unconfirmed steps are undone."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.majority import MAX_QUIET_CORRECTION, decode_majority_state
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.modes import MemberBudget, TrustedMode
from fleetgrad.learning.optimizer.state import decode_optimizer_state, encode_optimizer_state
from fleetgrad.learning.simulator import Simulator
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet, GroupedTask
from tests.learning.test_confirmed_steps import ICE_STORE_PATH, simulate_pilot

LONG_LAG = 12
EXAGGERATED_GAINS = (3.0, 4.0)
"""The fleet's gain is 0.5, so its rows of version 0 support this simulator's first step."""


def simulate_slow_fleet(*overrides):
    overrides = ["seed=503", "fleet.online_count=100", "fleet.enrolled_count=100", *overrides]
    scenario = load_scenario(ICE_STORE_PATH, [*overrides, "fleet.link_options.min_delay_seconds=590"])
    return simulate_scenario(scenario, 1).report


def train_until_rollback(fleet, round_count, **options):
    """Return the results, of which only the last can be a rollback."""
    results = []
    while len(results) < round_count and not (results and results[-1].rollback_version is not None):
        results.append(fleet.train_policy(1, **options))
    return results


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_honest_fleet_on_slow_links_does_not_overrule_or_recalibrate_a_right_simulator():
    """learner-6 (0.8.0) and attack-3."""
    report = simulate_slow_fleet("hours=2", "environment.options.is_oracle=true")
    assert report.mean_diagnostics["simulator_correction"] < 0.05
    assert report.mean_diagnostics["range_error"] < 0.1
    assert report.final_return > report.curve[0].mean_return + 1.8


@pytest.mark.slow
@pytest.mark.parametrize("episode_count", [8, 64])
def test_honest_pilot_does_not_overrule_a_right_simulator_with_discrete_actions(episode_count):
    """learner-4 (0.8.0)."""
    overrides = ["hours=0.5", "seed=8201", f"learning.episodes_per_gradient={episode_count}"]
    overrides += ["environment.name=tests.learning.missing_effects:VanTask"]
    report = simulate_pilot(*overrides, "environment.options.is_oracle=true")
    assert report.mean_diagnostics["simulator_correction"] < 0.2


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_slow_fleet_returns_to_version_0_and_then_stays_above_it():
    """margin-5 (0.8.0)."""
    report = simulate_slow_fleet("hours=2.5", "environment.name=tests.learning.missing_effects:KilnTask")
    assert report.rollback_count == 1
    assert min(p.mean_return for p in report.curve if p.hours >= 1.5) >= report.curve[0].mean_return


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_overruled_simulator_does_not_repeat_its_loss_after_the_return():
    """With a part of the step, it lost 3.8 again by minute 110."""
    overrides = ["hours=2", "seed=504", "fleet.attack=member_selection"]
    report = simulate_slow_fleet(*overrides, "environment.name=tests.learning.missing_effects:KilnTask")
    assert min(p.mean_return for p in report.curve if p.hours >= 1.5) > report.curve[0].mean_return - 1.5


@pytest.mark.slow
def test_steps_of_an_overruled_simulator_are_undone_if_their_rows_came_late():
    fleet = Fleet(GroupedTask(EXAGGERATED_GAINS))
    *_, result = train_until_rollback(fleet, 3 * LONG_LAG, lag=LONG_LAG)
    version = fleet.context.parent_version
    assert (result.rollback_version, result.requires_operator) == (0, False)
    assert result.pause_reason.startswith("simulator_overruled")
    assert fleet.evaluate_gain(version - 1) < fleet.evaluate_gain(version)
    state = decode_optimizer_state(result.optimizer_state, version)
    assert decode_majority_state(state.majority).correction > MAX_QUIET_CORRECTION


@pytest.mark.slow
def test_second_return_needs_an_operator():
    fleet = Fleet(GroupedTask(EXAGGERATED_GAINS))
    fleet.train_policy(1)
    state = decode_optimizer_state(fleet.context.optimizer_state, 1)._replace(rollback_version=1)
    fleet.context = replace(fleet.context, optimizer_state=encode_optimizer_state(state))
    assert train_until_rollback(fleet, 3 * LONG_LAG, lag=LONG_LAG)[-1].requires_operator


@pytest.mark.slow
def test_late_overruling_at_a_long_lag_undoes_nothing():
    """learner-9. On ordinary links, the median lag exceeds 4 in some rounds."""
    fleet = Fleet(GroupedTask())
    fleet.train_policy(45)
    fleet.task = GroupedTask(EXAGGERATED_GAINS)
    fleet.restart_learner()
    results = train_until_rollback(fleet, 12, lag=5)
    assert not any(result.pause_reason for result in results)
    assert results[-1].diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION


@pytest.mark.slow
def test_overruled_simulator_causes_no_pause_if_rows_come_promptly():
    results = train_until_rollback(Fleet(GroupedTask(EXAGGERATED_GAINS)), 15, lag=1)
    assert not any(result.pause_reason for result in results)
    assert results[-1].diagnostics["simulator_correction"] > MAX_QUIET_CORRECTION


@pytest.mark.slow
@pytest.mark.parametrize("declared_lag", [0, LONG_LAG, 60])
def test_a_fifth_cannot_pause_a_right_simulator_with_any_declared_version(declared_lag):
    """The adversaries all oppose the change since version 0, which is what starts the return."""
    fleet = Fleet(GroupedTask())
    for _ in range(3 * LONG_LAG):
        batch, reference = fleet.collect_batch(LONG_LAG), fleet.learner.get_reference(fleet.context)
        opposition = reference.metric.factor @ reference.group_axes[1]
        norm = np.median(np.linalg.norm(batch.gradients, axis=1))
        batch.gradients[:8] = norm * opposition / (np.linalg.norm(opposition) + 1e-20)
        batch.base_versions[:8] = max(fleet.context.parent_version - declared_lag, 0)
        result = fleet.learner.compute_step(fleet.context, batch)
        assert not result.pause_reason and result.diagnostics["simulator_correction"] <= MAX_QUIET_CORRECTION
        fleet.commit_step(result)
    assert fleet.evaluate_gain() > 0.8


def test_failover_does_not_change_a_step_with_controls():
    fleet = Fleet(GroupedTask())
    fleet.train_policy(6)
    batch = fleet.collect_batch(lag=6)
    batch.base_versions[:10] = np.arange(10) % 7
    fleet.learner.compute_step(fleet.context, fleet.collect_batch(lag=5))
    result = fleet.learner.compute_step(fleet.context, batch)
    fleet.restart_learner()
    expected = fleet.learner.compute_step(fleet.context, batch)
    assert np.array_equal(result.delta, expected.delta) and result.optimizer_state == expected.optimizer_state


@pytest.mark.parametrize("horizon", [4, 24, 100, 500, 1000, 5000])
@pytest.mark.parametrize("episode_count", [2, 4, 64, 4096])
def test_controls_take_at_most_twice_the_members_budget(horizon, episode_count):
    """learner-8. The members get 24,576 steps, or at least eight members of four episodes."""
    task, config = GroupedTask(), LearningConfig(episodes_per_gradient=episode_count)
    task.horizon = horizon
    simulator = Simulator(config, create_basis(PolicyConfig(hidden_sizes=(4,)), task), task)
    batches = simulator.draw_control_batches((), b"", np.random.default_rng(0))
    step_count = sum(len(batch.member_indexes) * batch.episode_count * horizon for batch in batches)
    assert step_count <= max(2 * 24_576, 8 * 4 * horizon)
    assert all(len(batch.member_indexes) and batch.episode_count >= 2 for batch in batches)


def test_step_at_a_long_lag_works_with_the_fewest_controls(monkeypatch):
    monkeypatch.setattr(TrustedMode, "member_budget", MemberBudget(128, 8, 256))
    fleet = Fleet(GroupedTask())
    fleet.train_policy(10, lag=6)
    assert fleet.context.parent_version == 10 and fleet.evaluate_gain() > 0.5


def test_dissent_of_a_single_row_runs_no_controls(monkeypatch):
    fleet = Fleet(GroupedTask())
    batch = fleet.collect_batch().select_rows(np.arange(40) == 0)
    batch = replace(batch, gradients=-batch.gradients, adversary_bound=0)
    monkeypatch.delattr(Simulator, "draw_control_batches")
    assert fleet.learner.compute_step(fleet.context, batch).diagnostics["simulator_correction"] > 0


def measure_small_pilots_correction(device_count, seed):
    overrides = [f"fleet.online_count={device_count}", f"fleet.enrolled_count={device_count}", f"seed={seed}"]
    overrides += ["hours=0.6", "learning.episodes_per_gradient=64", "environment.options.is_oracle=true"]
    report = simulate_pilot(*overrides, "environment.name=tests.learning.missing_effects:VanTask")
    return report.mean_diagnostics["simulator_correction"]


@pytest.mark.slow
def test_rounds_of_five_to_seven_rows_run_the_controls():
    assert measure_small_pilots_correction(12, seed=7221) < 0.2


@pytest.mark.slow
@pytest.mark.parametrize(("device_count", "seed"), [(10, 7223), (7, 7221)], ids=["lag_of_4", "three_rows"])
def test_honest_pilot_of_up_to_ten_devices_does_not_overrule_a_right_simulator(device_count, seed):
    """learner-4 (0.8.0)."""
    assert measure_small_pilots_correction(device_count, seed) < 0.2
