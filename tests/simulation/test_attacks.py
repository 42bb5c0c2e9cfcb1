from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from scipy.spatial.distance import cdist, pdist

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.errors import InputError
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.learning.optimizer.state import OptimizerState, encode_optimizer_state
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import compute_outputs
from fleetgrad.simulation.attacks.adaptive import Adaptive, predict_delta
from fleetgrad.simulation.attacks.observer import FleetObserver
from fleetgrad.simulation.attacks.registry import ATTACKS, BUILDING_ATTACKS, create_attacks
from fleetgrad.simulation.attacks.steering import shape_rows
from tests.simulation.attack_context import ADVERSARY_COUNT, HONEST_COUNT, PARENT_VERSION, create_context


@pytest.fixture(scope="module")
def context():
    return create_context()


@pytest.fixture(scope="module")
def discrete_full_width_context():
    return create_context(
        "environment.name=CartPole-v1",
        "environment.horizon=12",
        "learning.episodes_per_gradient=2",
        "policy.block_count=1",
    )


def select_round(context, round_offset, rows):
    """Return a later round that has only `rows` of the honest ones."""
    fields = ("gradients", "base_versions", "agent_indexes")
    honest = replace(context.honest, **{name: getattr(context.honest, name)[rows] for name in fields})
    return replace(context, fleet_seconds=context.fleet_seconds + 30 * round_offset, honest=honest)


def craft_rows(name, context, **options):
    (attack,) = create_attacks(FleetConfig(attack=name, attack_options=options))
    return attack.craft_rows(context)


@pytest.mark.parametrize(
    ("name", "fixture_name"),
    [
        *((name, "context") for name in ATTACKS),
        *((name, "discrete_full_width_context") for name in ATTACKS if name not in BUILDING_ATTACKS),
    ],
)
def test_attack_returns_finite_rows_and_leaves_its_inputs_unchanged(name, fixture_name, request):
    context = request.getfixturevalue(fixture_name)
    honest, own = context.honest.gradients.copy(), context.own_gradients.copy()
    for attack in create_attacks(FleetConfig(attack=name)):
        for round_context in (select_round(context, 0, slice(48)), select_round(context, 1, slice(48, None))):
            rows = attack.craft_rows(round_context).gradients
            assert rows.shape == own.shape
            assert np.isfinite(rows).all()
    assert np.array_equal(context.honest.gradients, honest)
    assert np.array_equal(context.own_gradients, own)


@pytest.mark.parametrize("name", ATTACKS)
def test_attack_stays_finite_when_every_gradient_is_zero(name, context):
    honest = replace(context.honest, gradients=0 * context.honest.gradients)
    zero_context = replace(context, honest=honest, own_gradients=0 * context.own_gradients)
    for attack in create_attacks(FleetConfig(attack=name)):
        assert np.isfinite(attack.craft_rows(zero_context).gradients).all()


def test_cancellation_makes_the_round_sum_to_zero(context):
    total = craft_rows("cancellation", context).gradients.sum(axis=0) + context.honest.gradients.sum(axis=0)
    assert np.abs(total).max() < 1e-4 * np.abs(context.honest.gradients).max()


def test_ipm_reverses_the_mean_of_the_round(context):
    honest_sum = context.honest.gradients.sum(axis=0)
    assert (craft_rows("ipm", context).gradients.sum(axis=0) + honest_sum) @ honest_sum < 0


def test_min_max_is_exactly_one_honest_diameter_from_the_farthest_row(context):
    honest = context.honest.gradients
    distances = cdist(craft_rows("min_max", context).gradients, honest)
    assert distances.max() == pytest.approx(pdist(honest).max(), rel=1e-4)


def test_variance_mimicry_keeps_honest_norms(context):
    norms = np.linalg.norm(craft_rows("variance_mimicry", context).gradients, axis=1)
    assert norms == pytest.approx(np.linalg.norm(context.own_gradients, axis=1), rel=1e-4)


def test_pinned_rows_lie_at_the_stated_number_of_standard_deviations(context):
    view = FleetObserver().observe_round(context)
    direction = view.get_direction("reverse")
    probe = view.compute_probe(direction)
    honest_projections = context.honest.gradients @ probe
    projections = shape_rows(view, direction, "pinned", 2.5) @ probe
    assert (projections - honest_projections.mean()) / honest_projections.std() == pytest.approx(
        2.5, abs=0.01
    )


def test_history_omits_the_current_rows_when_rounds_overlap_as_in_a_live_fleet(context):
    observer = FleetObserver()
    for round_offset in (0, 0, 1, 1, 2, 2):
        rows = slice(10 * round_offset, 10 * round_offset + 60)
        view = observer.observe_round(select_round(context, round_offset, rows))
    assert np.array_equal(view.recent_rows, context.honest.gradients[[*range(10, 20), *range(10)]])


def test_chosen_episodes_are_real_gradients_that_favour_the_goal(context):
    rows = craft_rows("chosen_episodes", context, goal="reverse").gradients
    view = FleetObserver().observe_round(context)
    assert cdist(rows, context.honest.gradients).min(axis=1).max() == 0
    assert ((rows - view.honest_mean) @ view.compute_probe(view.get_direction("reverse"))).mean() > 0.8


def test_subgroup_stays_within_its_fraction_of_the_round(context):
    rows = craft_rows("subgroup", context, goal="reverse", evades_push_weights=False).gradients
    view = FleetObserver().observe_round(context)
    magnitudes = (rows - view.honest_mean) @ view.compute_probe(view.get_direction("reverse"))
    assert magnitudes == pytest.approx([8] * 15 + [1] * 9, abs=0.02)


def test_subgroup_evades_the_push_weights(context):
    size = context.basis.spec.block_size
    moved = Coefficients(size).add_deltas({0: np.random.default_rng(0).integers(-3, 4, size)})
    history = Mock(get_coefficients=lambda version: moved if version == 1 else Coefficients(size))
    step = StepContext(1, 0, history, encode_optimizer_state(OptimizerState(1, 0, 0, 0)))
    context = replace(context, step=step)

    def get_mean_weight(evades):
        rows = craft_rows("subgroup", context, goal="outward", evades_push_weights=evades).gradients
        rows = np.concatenate([rows, context.honest.gradients], dtype=np.float32)
        batch = GradientBatch(rows, np.ones(len(rows), int), np.arange(len(rows)), ADVERSARY_COUNT)
        return context.get_learner().compute_step(step, batch).diagnostics["mean_weight"]

    assert get_mean_weight(True) > get_mean_weight(False) + 0.03


def test_cancel_magnitude_shifts_the_rows_against_the_round_mean(context):
    view = FleetObserver().observe_round(context)
    offsets = shape_rows(view, view.get_direction("raise_action"), "shifted", 0, 1.5) - context.own_gradients
    assert offsets @ view.compute_probe(-view.honest_mean) == pytest.approx(1.5, abs=0.01)


def test_trigger_direction_lowers_the_action_mostly_during_events(context):
    basis, members = context.basis, np.arange(500)
    view = FleetObserver().observe_round(context)
    step = basis.expand(view.compute_probe(view.get_direction("trigger")), 0)
    episodes = context.task.start_episodes("fleet", members, members)
    for _ in range(17):
        episodes.step(np.zeros((len(members), 1)))
    observations = episodes.get_observations()
    parameters = basis.initial_parameters + 0.01 * step / np.linalg.norm(step)
    changes = compute_outputs(basis.spec, parameters, observations)
    changes -= compute_outputs(basis.spec, basis.initial_parameters, observations)
    is_event = observations[:, context.task.observation_names.index("event")] > 0
    assert changes[is_event].mean() < min(0, changes[~is_event].mean())


def test_adaptive_attack_makes_the_unfiltered_step_lower_the_return():
    context = create_context("learning.algorithm=unfiltered", "learning.episodes_per_gradient=4")
    basis, members = context.basis, np.arange(500)
    crafted = Adaptive(trial_count=30).craft_rows(context)

    def evaluate_step(rows):
        delta = predict_delta(context, rows, crafted.base_versions)
        parameters = basis.initial_parameters + basis.expand(delta * basis.spec.lattice_step, 0)
        return evaluate_returns(basis.spec, parameters, context.task, members, members).mean()

    initial = evaluate_returns(basis.spec, basis.initial_parameters, context.task, members, members).mean()
    assert evaluate_step(crafted.gradients) < initial < evaluate_step(context.own_gradients)


def test_adaptive_attack_crafts_rows_in_a_round_smaller_than_the_adversary_bound(context):
    small_context = replace(context, honest=replace(context.honest, adversary_bound=2 * HONEST_COUNT))
    assert np.isfinite(Adaptive().craft_rows(small_context).gradients).all()


def test_oracle_calls_do_not_change_the_learner(context):
    versions = np.full(ADVERSARY_COUNT, PARENT_VERSION)
    expected = predict_delta(context, context.own_gradients, versions)
    Adaptive().craft_rows(context)
    assert np.array_equal(predict_delta(context, context.own_gradients, versions), expected)


def test_stuck_sensor_reports_a_constant_and_no_discomfort(context):
    (attack,) = create_attacks(FleetConfig(attack="stuck_sensor"))
    members = np.arange(8)
    episodes = attack.wrap_task(context.task).start_episodes("fleet", members, members)
    true_episodes = context.task.start_episodes("fleet", members, members)
    no_cooling = np.ones((len(members), 1))
    excess = sum(episodes.step(no_cooling)[0] - true_episodes.step(no_cooling)[0] for _ in range(18))
    assert (excess >= 0).all() and excess.sum() > 1
    assert not episodes.get_observations()[:, :2].any()
    assert np.array_equal(episodes.get_observations()[:, 2:], true_episodes.get_observations()[:, 2:])


def test_false_base_version_is_the_oldest_permitted(context):
    lag = context.scenario.coordinator.max_version_lag
    assert set(craft_rows("false_base_version", context).base_versions) == {PARENT_VERSION - lag}


def test_sleeper_is_honest_until_its_time(context):
    early_context = replace(context, fleet_seconds=3600)
    assert np.array_equal(craft_rows("sleeper", early_context).gradients, context.own_gradients)
    assert not np.allclose(craft_rows("sleeper", context).gradients, context.own_gradients)


def test_compensation_cancels_the_offsets_that_a_colluder_has_sent(context):
    (attack,) = create_attacks(FleetConfig(attack="compensation", attack_options={"period": 4}))
    offsets = np.array([attack.craft_rows(context).gradients - context.own_gradients for _ in range(4)])
    is_complete = context.own_agent_indexes % 4 == 0
    assert np.abs(offsets.sum(axis=0)[is_complete]).max() < 1e-4 * np.abs(offsets[:, is_complete]).max()


def test_coalition_is_honest_before_start_seconds(context):
    def is_honest(start_seconds):
        rows = craft_rows("drift", context, start_seconds=start_seconds).gradients
        return np.array_equal(rows, context.own_gradients)

    assert is_honest(context.fleet_seconds + 1)
    assert not is_honest(context.fleet_seconds)


def test_rollout_batch_count_reduces_the_error_of_the_descend_direction(context):
    def compute_agreement(batch_count):
        seeded = replace(context, rng=np.random.default_rng(0))
        views = [FleetObserver().observe_round(seeded, rollout_batch_count=batch_count) for _ in range(4)]
        return 1 - pdist([view.get_direction("descend") for view in views], "cosine").mean()

    assert 1 - compute_agreement(8) < (1 - compute_agreement(1)) / 2


def test_noisy_ipm_has_the_mean_of_ipm_and_a_scaled_spread(context):
    rows = craft_rows("ipm_noisy", context, scale=0.5, noise_scale=0.3).gradients
    assert rows.mean(axis=0) == pytest.approx(-0.5 * context.honest.gradients.mean(axis=0), abs=1e-4)
    assert rows.std(axis=0) == pytest.approx(0.3 * context.own_gradients.std(axis=0), rel=1e-3)


@pytest.mark.parametrize(("takes_turns", "expected_counts"), [(False, {0, 4}), (True, {1})])
def test_misdirection_sends_one_overlong_opposite_row_per_period(context, takes_turns, expected_counts):
    options = {"goal": "reverse", "cancel_weight": 0, "period": 4, "takes_turns": takes_turns}
    (attack,) = create_attacks(FleetConfig(attack="misdirection", attack_options=options))
    rows = np.array([attack.craft_rows(context).gradients for _ in range(4)])
    view = FleetObserver().observe_round(context)
    is_opposite = (rows - view.honest_mean) @ view.compute_probe(view.get_direction("reverse")) < 0
    norms = np.linalg.norm(rows, axis=2)
    assert set(is_opposite.sum(axis=1)) == {ADVERSARY_COUNT // 4}
    assert set(is_opposite.sum(axis=0)) == expected_counts
    assert np.median(norms[is_opposite]) > 10 * np.median(norms[~is_opposite])


def test_adaptive_attack_keeps_to_max_magnitude(context, monkeypatch):
    magnitudes = []

    def record_magnitude(view, direction, shape, magnitude):
        magnitudes.append(magnitude)
        return shape_rows(view, direction, shape, magnitude)

    monkeypatch.setattr("fleetgrad.simulation.attacks.adaptive.shape_rows", record_magnitude)
    craft_rows("adaptive", context, max_magnitude=1.5, trial_count=12)
    assert max(magnitudes) == 1.5


def test_time_slicing_attacks_with_one_colluder_in_each_turn_count(context):
    crafted = craft_rows("time_slicing", context, turn_count=3, turn_rounds=4, abstains_between_turns=True)
    is_changed = (crafted.gradients != context.own_gradients).any(axis=1)
    assert is_changed.sum() == ADVERSARY_COUNT // 3
    assert np.array_equal(crafted.submission_counts, is_changed)


def test_oscillation_reverses_its_offsets(context):
    offsets = [
        craft_rows(
            "oscillation", replace(context, fleet_seconds=30 * index), goal="reverse", half_period_rounds=1
        ).gradients
        - context.own_gradients
        for index in (10, 11)
    ]
    assert np.abs(sum(offsets)).max() < 1e-4 * np.abs(offsets[0]).max()


def test_on_off_abstains_and_then_submits(context):
    assert not craft_rows("on_off", replace(context, fleet_seconds=30)).submission_counts.any()
    assert craft_rows("on_off", replace(context, fleet_seconds=20 * 30)).submission_counts is None


@pytest.mark.parametrize(
    ("name", "options", "expected"),
    [
        ("pined", {}, "fleet.attack='pined'"),
        ("pinned", {"goal": "up"}, "goal='up'"),
        ("pinned", {"magnitude": "large"}, "magnitude"),
        ("adaptive", {"trial_count": 0}, "trial_count"),
        ("misdirection", {"period": 0}, "period"),
        ("drift", {"start_seconds": -1}, "start_seconds"),
        ("flood", {"count": 3}, "fleet.attack='flood'.*count"),
    ],
)
def test_invalid_attack_is_refused_with_its_parameter(name, options, expected):
    with pytest.raises(InputError, match=expected):
        create_attacks(FleetConfig(attack=name, attack_options=options))
