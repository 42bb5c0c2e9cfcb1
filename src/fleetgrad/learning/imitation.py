"""The safe start: coefficients of version 0 that imitate the operator's schedule.

They are computed once and committed, so every machine has the same version 0. They use about as many
coefficients as fit one datagram.

Invariant: they depend on the job's description of the simulator, and not on that of the fleet. A building job
that keeps the default simulator describes neither, and gets the built-in buildings and their schedule.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, cast

import numpy as np
from scipy.linalg import cho_factor, cho_solve
from threadpoolctl import threadpool_limits

from fleetgrad.arrays import FloatArray
from fleetgrad.config.files import import_object
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import (
    Schedule,
    plan_schedule_actions,
    plan_seasonal_actions,
)
from fleetgrad.estimation.episode_source import Population
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.heads import GaussianHead
from fleetgrad.policy.network import backpropagate, compute_activations, split_layers

_COEFFICIENT_COUNT = 900
_STEP_COUNT = 20
_DAYS_PER_STEP = 128
_DAMPING_RANGE = (10.0, 0.01)
"""Relative to the mean eigenvalue. It falls during the first half of the steps, and then the rate does."""
_ACTION_NOISE = 0.03
_QUADRATIC_ERROR = 0.03
"""Larger errors count linearly, which keeps the schedule's levels exact where its edges cannot be."""
_IDLE_WEIGHT = 0.2
"""Of an hour without cooling, in which a range of setpoints has the same effect."""
_EXAMPLES_PER_STEP = 24 * _DAYS_PER_STEP
_MIN_EPISODES_PER_STEP = 8


class _Examples(NamedTuple):
    """One row per step of an episode."""

    observations: FloatArray
    targets: FloatArray
    """Of each output of the network, in [-1, 1]."""
    weights: FloatArray


def create_initial_coefficients(config: PolicyConfig, basis: BlockBasis, task: Task) -> Coefficients:
    """Return the coefficients of version 0, which are zero if there is no schedule to imitate."""
    name, is_building_task = config.initial_schedule, isinstance(task, BuildingTask)
    if name == "none" or config.initial_weights or not (name or is_building_task):
        return Coefficients(basis.spec.block_size)
    with threadpool_limits(1):  # rounding, and so the result, would depend on the number of threads
        if isinstance(task, BuildingTask):
            return _fit_examples(basis, _create_schedule_recorder(task, load_schedule(config)))
        return _fit_examples(basis, partial(_record_controller, task, import_object(name)))


def load_schedule(config: PolicyConfig) -> Schedule | None:
    """Return the operator's schedule, if the job names one."""
    if config.initial_schedule in ("", "none"):
        return None
    return cast(Schedule, import_object(config.initial_schedule))


def _create_schedule_recorder(
    task: BuildingTask, schedule: Schedule | None
) -> Callable[[np.random.Generator], _Examples]:
    if task.has_default_simulator:
        return partial(_record_schedule, task, "fleet", schedule or task.default_schedule)
    # Neither tuning nor imitation constrains the actions at prices and events that the simulator lacks.
    task = task.add_other_programmes()
    schedule = schedule or partial(plan_seasonal_actions, schedules=task.tune_schedules("simulator"))
    return partial(_record_schedule, task, "simulator", schedule)


def _record_schedule(
    task: BuildingTask, population: Population, schedule: Schedule, rng: np.random.Generator
) -> _Examples:
    """Run `schedule` on new days."""
    member_indexes, episode_seeds = rng.integers(2**31, size=(2, _DAYS_PER_STEP))
    episodes = task.start_episodes(population, member_indexes, episode_seeds)
    problem = episodes.problem
    actions, observations = plan_schedule_actions(schedule, problem.days), []
    for hour_actions in actions + _ACTION_NOISE * rng.standard_normal(actions.shape):
        observations.append(episodes.get_observations())
        episodes.step(hour_actions[:, None])
    cooling = np.concatenate([transition.cooling for transition in problem.run_schedule(actions)])
    weights = np.where(cooling == 0, _IDLE_WEIGHT, 1.0)
    return _Examples(np.concatenate(observations), actions.reshape(-1, 1), weights)


def _call_controller(task: Task, controller: Any, observations: FloatArray) -> FloatArray:
    """Return the validated actions of an operator's function, which has the interface of an ONNX export."""
    fields = describe_task(task).observation_schema.values()
    unscaled = observations * [field.scale for field in fields] + [field.offset for field in fields]
    actions = np.asarray(controller(unscaled) if callable(controller) else None)
    is_discrete = task.action_kind == "discrete"
    shape = (len(observations),) if is_discrete else (len(observations), task.action_size)
    is_valid = actions.shape == shape and actions.dtype.kind in "biuf"
    if not is_valid or not np.all(
        np.isin(actions, range(task.action_size)) if is_discrete else abs(actions) <= 1
    ):
        values = f"indexes below {task.action_size}" if is_discrete else "actions in [-1, 1]"
        raise InputError(
            f"policy.initial_schedule gave {actions!r:.200} with shape {actions.shape}; "
            f"expected a function of the observations that returns {values} with shape {shape}"
        )
    return actions.astype(np.int64 if is_discrete else np.float64)


def _record_controller(task: Task, controller: Any, rng: np.random.Generator) -> _Examples:
    """Run `controller` on new episodes of any task's simulator, and keep a sample of their finite steps."""
    row_count = max(_EXAMPLES_PER_STEP // task.horizon, _MIN_EPISODES_PER_STEP)
    episodes = task.start_episodes("simulator", *rng.integers(2**31, size=(2, row_count)))
    observations, targets, finished = [], [], np.zeros(row_count, np.bool_)
    for _ in range(task.horizon):
        current = episodes.get_observations()
        is_kept = ~finished & np.isfinite(current).all(axis=1)
        actions = target = _call_controller(task, controller, np.nan_to_num(current, posinf=0, neginf=0))
        if task.action_kind == "discrete":
            target = np.where(actions[:, None] == np.arange(task.action_size), 1.0, -1.0)
        else:
            actions = np.clip(actions + _ACTION_NOISE * rng.standard_normal(actions.shape), -1, 1)
        observations.append(current[is_kept])
        targets.append(target[is_kept])
        if (finished := episodes.step(actions)[1]).all():
            break
    rows = rng.permutation(sum(map(len, targets)))[:_EXAMPLES_PER_STEP]
    return _Examples(np.concatenate(observations)[rows], np.concatenate(targets)[rows], np.ones(len(rows)))


def _fit_examples(
    basis: BlockBasis, record_examples: Callable[[np.random.Generator], _Examples]
) -> Coefficients:
    """Fit the first blocks by damped, reweighted Gauss-Newton steps. Each example constrains one output."""
    spec, rng = basis.spec, np.random.default_rng(0)
    block_indexes = range(min(max(_COEFFICIENT_COUNT // spec.block_size, 1), spec.block_count))
    block_indexes = block_indexes[: max(size for size, _ in spec.layer_shapes) + 1]  # later ones add nothing
    coefficients = Coefficients(spec.block_size)
    for progress in np.linspace(0, 2, _STEP_COUNT, endpoint=False):
        observations, targets, weights = record_examples(rng)
        is_fitted = np.arange(len(targets))[:, None] % spec.action_size == np.arange(spec.action_size)
        layers = split_layers(spec, basis.reconstruct(coefficients))
        activations = compute_activations(layers, observations)
        errors = (targets - GaussianHead.compute_means(activations[-1]))[is_fitted]
        scales = np.sqrt(weights / (np.abs(errors) + _QUADRATIC_ERROR))
        slopes = GaussianHead.compute_slopes(activations[-1]) * scales[:, None] * is_fitted
        deltas = backpropagate(layers, activations, slopes)
        jacobian = np.hstack([basis.project_samples(activations, deltas, index) for index in block_indexes])
        hessian = jacobian.T @ jacobian
        damping = np.exp(np.interp(progress, (0, 1), np.log(_DAMPING_RANGE)))
        hessian[np.diag_indices_from(hessian)] += damping * hessian.diagonal().mean()
        step = cho_solve(cho_factor(hessian), jacobian.T @ (scales * errors).astype(np.float32))
        integers = np.rint(min(1, 2 - progress) * step / spec.lattice_step).astype(np.int32)
        coefficients = coefficients.add_deltas(dict(enumerate(integers.reshape(-1, spec.block_size))))
    return coefficients
