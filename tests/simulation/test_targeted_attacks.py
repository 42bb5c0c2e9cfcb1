from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.learning.defence.aggregate import WeightingBasis, aggregate_rows
from fleetgrad.learning.defence.drift import compute_drift_limits
from fleetgrad.learning.defence.influence import FleetGain
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.optimizer.member_selection import select_members
from fleetgrad.learning.optimizer.state import decode_optimizer_state, encode_optimizer_state
from fleetgrad.reports.buildings import ControllerTrace
from fleetgrad.reports.evaluation import create_controllers
from fleetgrad.simulation.attacks.evasion import assign_amplitudes, predict_fleet_step
from fleetgrad.simulation.attacks.optimal_rows import DriftModel, optimize_rows
from fleetgrad.simulation.attacks.registry import create_attacks
from fleetgrad.simulation.attacks.voting import regress_persistent_score
from fleetgrad.simulation.attacks.whitening import (
    estimate_metric,
    normalize_rows,
    unwhiten_gradients,
    whiten_to_unit_rows,
)
from tests.simulation.attack_context import create_context

RIDGE = 0.01


@pytest.fixture(scope="module")
def year_context():
    return create_context("learning.episodes_per_gradient=4", path=Path("scenarios/year.toml"))


@pytest.fixture
def context(year_context):
    return replace(year_context, rng=np.random.default_rng(0))


def create_attack(name, **options):
    (attack,) = create_attacks(FleetConfig(attack=name, attack_options=options))
    return attack


def compute_shrunk_mean(*row_sets):
    rows = np.concatenate(row_sets)
    return np.linalg.solve(np.eye(rows.shape[1]) + np.cov(rows.T, bias=True) / RIDGE, rows.mean(axis=0))


def test_optimal_rows_reach_the_analytic_maximum_along_a_direction_without_honest_rows():
    rng, direction, share = np.random.default_rng(0), np.eye(100)[0], 0.2
    half = normalize_rows(rng.standard_normal((100, 100)) * (1 - direction))
    honest_rows = np.concatenate([half, -half])
    rows = optimize_rows(honest_rows, direction, np.ones(50), RIDGE, rng)
    assert np.linalg.norm(rows, axis=1) == pytest.approx(1, abs=1e-5)
    expected = (RIDGE * share / (1 - share)) ** 0.5 / 2
    assert compute_shrunk_mean(honest_rows, rows) @ direction == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("width", [30, 300])
def test_no_small_shift_improves_the_optimal_rows(width):
    rng = np.random.default_rng(0)
    honest_rows = normalize_rows(rng.standard_normal((200, width)) + 0.05)
    direction = normalize_rows(rng.standard_normal(width))
    rows = optimize_rows(honest_rows, direction, np.ones(50), RIDGE, rng)
    best = compute_shrunk_mean(honest_rows, rows) @ direction
    for shift in 0.02 * normalize_rows(np.array([direction, honest_rows.mean(axis=0), *honest_rows[:3]])):
        for sign in (1, -1):
            assert compute_shrunk_mean(honest_rows, rows + sign * shift) @ direction < best


def draw_round():
    """Return 200 honest rows with a mean of norm 0.12, and a direction that is orthogonal to that mean."""
    rng = np.random.default_rng(0)
    honest_rows = normalize_rows(rng.standard_normal((200, 800)) + 0.1)
    return honest_rows, np.linalg.qr(np.array([honest_rows.mean(axis=0), rng.standard_normal(800)]).T).Q[:, 1]


def aggregate_optimal_rows(honest_rows, direction, amplitudes, basis, drift=None):
    rng = np.random.default_rng(1)
    rows = optimize_rows(honest_rows, direction, assign_amplitudes(amplitudes[0], 50, 200), RIDGE, rng, drift)
    return aggregate_rows(np.vstack([rows, honest_rows]), np.ones(250), basis, rng)


def test_graded_amplitudes_pass_the_coalition_test_and_equal_ones_do_not():
    honest_rows, direction = draw_round()
    graded, equal = (
        aggregate_optimal_rows(
            honest_rows,
            direction,
            create_attack(name).amplitudes,
            WeightingBasis(honest_rows[:0], honest_rows),
        )
        for name in ("graded_minority", "optimal_minority")
    )
    assert graded.weights[:50].min() == 1 and equal.weights[:50].max() < 0.1
    assert graded.direction @ direction > 0.05


def test_drift_model_keeps_the_weight_of_some_rows_that_continue_a_displacement():
    honest_rows, direction = draw_round()
    basis = WeightingBasis(normalize_rows(direction + honest_rows[:1]), honest_rows)
    medians, limits = compute_drift_limits(*2 * [honest_rows @ basis.displacements.T])
    aware, unaware = (
        aggregate_optimal_rows(
            honest_rows, direction, create_attack("graded_minority").amplitudes, basis, drift
        )
        for drift in (DriftModel(basis.displacements / limits, medians / limits), None)
    )
    assert aware.drift_weights[:50].max() == 1 and unaware.drift_weights[:50].max() < 0.2
    assert aware.direction @ direction > unaware.direction @ direction


def test_graded_attack_reads_neither_the_learner_nor_its_members(context):
    def craft_gradients(members):
        state = decode_optimizer_state(b"", context.step.parent_version)._replace(retained_members=members)
        step = replace(context.step, optimizer_state=encode_optimizer_state(state))
        altered = replace(context, step=step, get_learner=pytest.fail, rng=np.random.default_rng(0))
        return create_attack("graded_descent").craft_rows(altered).gradients

    np.testing.assert_array_equal(craft_gradients(()), craft_gradients(tuple(range(100))))


def test_member_voting_selects_members_that_favour_the_target(context):
    attack, reference = create_attack("member_voting"), context.get_learner().get_reference(context.step)
    rows = whiten_to_unit_rows(reference.metric, attack.craft_rows(context).gradients)
    target = reference.metric.whiten_gradients(unwhiten_gradients(*attack.get_target_direction(context)))
    scores = reference.simulator_rows @ target
    assert scores[select_members(rows, reference.simulator_rows)].mean() > scores.mean() + 0.2 * scores.std()


def test_persistent_score_ignores_the_part_of_a_row_that_changes_between_episodes():
    rng = np.random.default_rng(0)
    rows = 0.3 * rng.standard_normal((1000, 3))
    rows[1::2, 0] = rows[::2, 0]
    center = normalize_rows(regress_persistent_score(rows, np.array([1.0, 1.0, 0.0])))
    assert center == pytest.approx([1, 0, 0], abs=0.15)


def test_measured_descent_lowers_the_return_without_derivatives(context, monkeypatch):
    monkeypatch.setattr(BuildingEpisodes, "backpropagate_step", pytest.fail)
    metric, direction = create_attack("graded_measured_descent").get_target_direction(context)
    step, indexes = context.basis.expand(metric.unwhiten_step(direction), 0), np.arange(200)
    along, against = (
        evaluate_returns(context.basis.spec, context.parameters + sign * step, context.task, indexes, indexes)
        for sign in (1, -1)
    )
    assert along.mean() < against.mean()


def test_graded_attack_chooses_the_amplitudes_that_move_the_learner_further(context):
    reference, progress = context.get_learner().get_reference(context.step), []
    zero, graded = [0, 0, 0, 0], [1, 0.45, 0.24, 0.12]
    for amplitudes in ([zero], [zero, graded], [graded, zero]):
        attack = create_attack("graded_descent", amplitudes=amplitudes)
        rows = attack.craft_rows(replace(context, rng=np.random.default_rng(0))).gradients
        target = unwhiten_gradients(*attack.get_target_direction(context))
        progress.append(predict_fleet_step(context, reference, rows) @ target)
    assert min(progress[1:]) > progress[0] + 0.01


def test_gain_exponent_scales_the_direction_by_the_fleet_gain(year_context):
    (metric, plain), (_, scaled) = (
        create_attack("optimal_reversal", gain_exponent=exponent).get_target_direction(
            replace(year_context, rng=np.random.default_rng(0))
        )
        for exponent in (0, 1)
    )
    gain = FleetGain(metric)
    assert gain.scale_vector(scaled) @ plain == pytest.approx(
        np.linalg.norm(gain.scale_vector(plain)), rel=1e-3
    )


def test_unwhiten_gradients_inverts_whitening(context):
    metric, gradients = estimate_metric(context, None), context.own_gradients
    errors = unwhiten_gradients(metric, metric.whiten_gradients(gradients)) - gradients
    assert np.linalg.norm(errors) < 1e-3 * np.linalg.norm(gradients)


def test_costliest_day_targets_share_one_costly_day_and_are_not_evaluated(context):
    indexes = create_attack("optimal_costliest_day", top_fraction=0.01).get_target_indexes(context)
    problem = context.task.create_problem("evaluation", indexes, indexes)
    assert np.ptp(problem.days.weather.temperature, axis=1).max() == 0
    typical = context.task.create_problem("evaluation", indexes + 1, indexes)
    actions = np.zeros(problem.days.prices.shape)
    assert (
        problem.compute_schedule_returns(actions).mean()
        < 3 * typical.compute_schedule_returns(actions).mean()
    )
    assert indexes.min() > 1_000_000


@pytest.mark.parametrize(
    ("name", "load_sign"),
    [("optimal_heating_events", -1), ("optimal_cooling_events", 1), ("optimal_minority", None)],
)
def test_step_along_the_target_direction_harms_the_targets(context, name, load_sign):
    attack, basis, task = create_attack(name), context.basis, context.task
    metric, direction = attack.get_target_direction(context)
    indexes = attack.get_target_indexes(context)[:100]
    problem = task.create_problem(attack.population, indexes, indexes)
    before, after = (
        ControllerTrace(
            problem, create_controllers(task, basis.spec, context.parameters + step)["policy"](problem)
        )
        for step in (0, basis.expand(metric.unwhiten_step(direction), 0))
    )
    assert after.returns.mean() < before.returns.mean()
    if load_sign is None:
        assert set(task.get_member_labels("fleet", indexes)) == {"night_workshop"}
    else:
        is_event = problem.days.events.is_active
        assert is_event.any(axis=0).all() and set(problem.days.load_signs) == {load_sign}
        assert after.power[is_event].sum() > 1.02 * before.power[is_event].sum()


def test_projection_ridge_lowers_the_honest_second_moment_along_the_direction(context):
    def compute_moment(ridge):
        metric, direction = create_attack("optimal_minority", projection_ridge=ridge).get_target_direction(
            context
        )
        return np.square(whiten_to_unit_rows(metric, context.honest.gradients) @ direction).mean()

    assert compute_moment(0.001) < compute_moment(0) / 3


def test_member_selection_repeats_selected_count_rows(context):
    rows = create_attack("member_selection", selected_count=3).craft_rows(context).gradients
    assert len(np.unique(rows, axis=0)) == 3


@pytest.mark.parametrize(
    "options",
    [{"ranking": "costs"}, {"group": "castle"}, {"objectives": []}, {"days": "winter"}, {"damping": -1}],
)
def test_invalid_target_is_refused(context, options):
    with pytest.raises(InputError, match=f"attack_options.{next(iter(options))}"):
        create_attack("optimal_minority", **options).craft_rows(context)


def test_building_objective_is_refused_on_another_task():
    context = create_context("learning.episodes_per_gradient=2", path=Path("scenarios/valve.toml"))
    with pytest.raises(InputError, match="only to buildings"):
        create_attack("optimal_minority", objectives=["event_load"]).craft_rows(context)
