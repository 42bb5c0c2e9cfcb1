"""The safe start: coefficients of version 0 that imitate the operator's schedule.

They are computed once and committed, so every machine has the same version 0. They use about as many
coefficients as fit one datagram.
"""

from typing import cast

import numpy as np
from scipy.linalg import cho_factor, cho_solve
from threadpoolctl import threadpool_limits

from fleetgrad.arrays import FloatArray
from fleetgrad.config.files import import_object
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import (
    Schedule,
    plan_schedule_actions,
    plan_tuned_precooling,
)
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


def create_initial_coefficients(config: PolicyConfig, basis: BlockBasis, task: Task) -> Coefficients:
    """Return the coefficients of version 0, which are zero if there is no schedule to imitate."""
    name = config.initial_schedule
    if name not in ("", "none") and not isinstance(task, BuildingTask):
        raise InputError(f"policy.initial_schedule={name!r} applies only to the building task")
    if name == "none" or config.initial_weights or not isinstance(task, BuildingTask):
        return Coefficients(basis.spec.block_size)
    with threadpool_limits(1):  # rounding, and so the result, would depend on the number of threads
        return imitate_schedule(basis, task, load_schedule(config))


def load_schedule(config: PolicyConfig) -> Schedule:
    """Return the operator's schedule, which is also the controllers' fallback."""
    if config.initial_schedule in ("", "none"):
        return plan_tuned_precooling
    return cast(Schedule, import_object(config.initial_schedule))


def _record_schedule(
    task: BuildingTask, schedule: Schedule, rng: np.random.Generator
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the observation, action and weight of each hour of new days under `schedule`."""
    member_indexes, episode_seeds = rng.integers(2**31, size=(2, _DAYS_PER_STEP))
    episodes = task.start_episodes("fleet", member_indexes, episode_seeds)
    problem = episodes.problem
    actions, observations = plan_schedule_actions(schedule, problem.days), []
    for hour_actions in actions + _ACTION_NOISE * rng.standard_normal(actions.shape):
        observations.append(episodes.get_observations())
        episodes.step(hour_actions[:, None])
    cooling = np.concatenate([transition.cooling for transition in problem.run_schedule(actions)])
    return np.concatenate(observations), actions.ravel(), np.where(cooling == 0, _IDLE_WEIGHT, 1.0)


def imitate_schedule(basis: BlockBasis, task: BuildingTask, schedule: Schedule) -> Coefficients:
    """Fit the first blocks to the actions of `schedule` by damped, reweighted Gauss-Newton steps."""
    spec, rng = basis.spec, np.random.default_rng(0)
    block_indexes = range(min(max(_COEFFICIENT_COUNT // spec.block_size, 1), spec.block_count))
    block_indexes = block_indexes[: max(size for size, _ in spec.layer_shapes) + 1]  # later ones add nothing
    coefficients = Coefficients(spec.block_size)
    for progress in np.linspace(0, 2, _STEP_COUNT, endpoint=False):
        observations, actions, weights = _record_schedule(task, schedule, rng)
        layers = split_layers(spec, basis.reconstruct(coefficients))
        activations = compute_activations(layers, observations)
        errors = actions - GaussianHead.compute_means(activations[-1])[:, 0]
        scales = np.sqrt(weights / (np.abs(errors) + _QUADRATIC_ERROR))
        slopes = GaussianHead.compute_slopes(activations[-1]) * scales[:, None]
        deltas = backpropagate(layers, activations, slopes)
        jacobian = np.hstack([basis.project_samples(activations, deltas, index) for index in block_indexes])
        hessian = jacobian.T @ jacobian
        damping = np.exp(np.interp(progress, (0, 1), np.log(_DAMPING_RANGE)))
        hessian[np.diag_indices_from(hessian)] += damping * hessian.diagonal().mean()
        step = cho_solve(cho_factor(hessian), jacobian.T @ (scales * errors).astype(np.float32))
        integers = np.rint(min(1, 2 - progress) * step / spec.lattice_step).astype(np.int32)
        coefficients = coefficients.add_deltas(dict(enumerate(integers.reshape(-1, spec.block_size))))
    return coefficients
