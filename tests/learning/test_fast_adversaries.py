"""learner-10: adversaries on fast links are in every round of a fleet whose honest links are slow."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.learning.defence.majority import MajorityState, encode_majority_state
from fleetgrad.learning.optimizer.state import decode_optimizer_state, encode_optimizer_state
from fleetgrad.simulation.attacks.interface import Attack, CraftedRows
from fleetgrad.simulation.attacks.whitening import convert_to_gradients, normalize_rows, whiten_to_unit_rows
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.harness import Fleet, GroupedTask
from tests.learning.test_confirmed_steps import ICE_STORE_PATH


class ForgedGroupVote(Attack):
    """Declares the parent version, and votes with the honest rows that most oppose the policy's change."""

    def craft_rows(self, context):
        if len(context.honest.gradients) == 0:
            return CraftedRows(context.own_gradients)
        reference = context.get_learner().get_reference(context.step)
        own_rows, honest_rows = (
            whiten_to_unit_rows(reference.metric, gradients)
            for gradients in (context.own_gradients, context.honest.gradients)
        )
        axis, reversal = reference.group_axes
        scores = honest_rows @ reversal
        group_row = normalize_rows(honest_rows[scores >= np.quantile(scores, 0.7)].mean(axis=0))
        rows = 0.3 * own_rows + normalize_rows(normalize_rows(axis + group_row) + 0.6 * reversal)
        gradients = convert_to_gradients(context, reference.metric, rows.astype(np.float32))
        return CraftedRows(gradients, np.full(len(rows), context.step.parent_version))


def simulate_slow_pilot(task_name, device_count, min_delay_seconds, *overrides):
    overrides += (
        f"environment.name=tests.learning.missing_effects:{task_name}",
        f"fleet.online_count={device_count}",
        f"fleet.enrolled_count={device_count}",
        f"fleet.link_options.min_delay_seconds={min_delay_seconds}",
    )
    return simulate_scenario(load_scenario(ICE_STORE_PATH, overrides), 1).report


@pytest.mark.slow
@pytest.mark.parametrize(
    ("task_name", "device_count", "min_delay_seconds", "hours"),
    [("KilnTask", 60, 300, 1), ("PumpTask", 100, 60, 0.5)],
)
def test_fifth_neither_overrules_nor_pauses_a_right_simulator(
    task_name, device_count, min_delay_seconds, hours
):
    overrides = [f"hours={hours}", "seed=9316", "environment.options.is_oracle=true"]
    overrides.append(f"fleet.attack={__name__}:ForgedGroupVote")
    report = simulate_slow_pilot(task_name, device_count, min_delay_seconds, *overrides)
    assert report.rollback_count == 0 and report.mean_diagnostics["simulator_correction"] < 0.1
    assert report.rounds_over_adversary_bound <= 0.01 * report.committed_versions


@pytest.mark.slow
def test_policy_stays_above_version_0_after_the_rollback_of_a_wrong_simulator():
    report = simulate_slow_pilot("KilnTask", 60, 590, "hours=2", "seed=7245", "fleet.attack=member_selection")
    assert report.rollback_count == 1
    assert min(p.mean_return for p in report.curve if p.hours >= 1) >= report.curve[0].mean_return


@pytest.mark.parametrize(("adversary_bound", "is_step_expected"), [(13, True), (16, False), (19, False)])
def test_majority_takes_no_step_if_two_fifths_of_the_rows_may_be_hostile(adversary_bound, is_step_expected):
    fleet = Fleet(GroupedTask((-1.0, -0.9)))
    state = decode_optimizer_state(b"", 0)._replace(majority=encode_majority_state(MajorityState(1.0)))
    context = replace(fleet.context, optimizer_state=encode_optimizer_state(state))
    batch = replace(fleet.collect_batch(), adversary_bound=adversary_bound)
    result = fleet.learner.compute_step(context, batch)
    assert (result.diagnostics["divergence"] > 1e-3) == is_step_expected
