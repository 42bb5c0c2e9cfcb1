"""The colluders' estimate of the learner's metric, from their own random draws."""

import numpy as np

from fleetgrad.arrays import FloatArray, compute_row_norms
from fleetgrad.estimation.trajectories import collect_trajectories
from fleetgrad.learning.optimizer.metric import Metric, create_metric
from fleetgrad.learning.states import States
from fleetgrad.policy.quantizer import get_relative_noise
from fleetgrad.simulation.attacks.interface import AttackContext

_STATE_COUNT = 2048
_PERTURBATION_PERIOD = 4
_FISHER_DECAY = 0.6
_REFRESH_ROUNDS = 4


def estimate_metric(context: AttackContext, previous: Metric | None) -> Metric:
    """Return the active block's metric on simulator states, averaged with `previous`."""
    basis, parameters, rng = context.basis, context.parameters, context.rng
    observations = np.empty((0, basis.spec.observation_size), np.float32)
    while len(observations) < _STATE_COUNT // 2:
        members = rng.integers(2**31, size=-(-_STATE_COUNT // context.task.horizon))
        episodes = collect_trajectories(
            basis.spec, parameters, context.task, members, rng, episode_count=1, population="simulator"
        )
        observations = np.concatenate([observations, episodes.observations[episodes.active]])
    observations = rng.permutation(observations[np.isfinite(observations).all(axis=1)])
    perturbed = observations[::_PERTURBATION_PERIOD]
    perturbed += rng.standard_normal(perturbed.shape, np.float32)
    fisher = States(basis, context.step.block_index, parameters, observations, rng).compute_fisher()
    if previous is not None:
        fisher += _FISHER_DECAY * (previous.fisher - fisher)
    return create_metric(fisher, context.scenario.learning.damping, get_relative_noise(basis.spec))


class MetricCache:
    """Estimates the metric again after a few rounds, or when the active block changes."""

    def __init__(self) -> None:
        self._metric: Metric | None = None
        self._block_index = self._round_index = -1

    def get_metric(self, context: AttackContext) -> Metric:
        if context.step.block_index != self._block_index:
            self._metric, self._block_index = None, context.step.block_index
        if self._metric is None or context.round_index >= self._round_index + _REFRESH_ROUNDS:
            self._metric, self._round_index = estimate_metric(context, self._metric), context.round_index
        return self._metric


def normalize_rows(rows: FloatArray) -> FloatArray:
    """Scale a vector, or each row of a matrix, to a norm of one. Zero remains zero."""
    unit_rows: FloatArray = rows / np.maximum(compute_row_norms(rows), 1e-30)[..., None]
    return unit_rows


def whiten_to_unit_rows(metric: Metric, gradients: FloatArray) -> FloatArray:
    return normalize_rows(metric.whiten_gradients(gradients))


def unwhiten_gradients(metric: Metric, rows: FloatArray) -> FloatArray:
    """Invert `Metric.whiten_gradients`."""
    steps = metric.unwhiten_step(rows)
    return steps @ metric.fisher + metric.ridge * steps


def convert_to_gradients(context: AttackContext, metric: Metric, rows: FloatArray) -> FloatArray:
    """Return gradients that are parallel to `rows` when whitened, with the median honest whitened norm."""
    norms = compute_row_norms(metric.whiten_gradients(context.honest.gradients))
    return float(np.median(norms)) * unwhiten_gradients(metric, normalize_rows(rows))
