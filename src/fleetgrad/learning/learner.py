"""The default learning step."""

import numpy as np

from fleetgrad.config.learning import LearningConfig
from fleetgrad.envs.task import Task
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.interface import GradientBatch, StepContext, StepResult
from fleetgrad.learning.metric import Metric, compute_fisher_factors
from fleetgrad.learning.trajectories import collect_trajectories
from fleetgrad.policy.basis import BlockBasis


class NaturalGradientLearner:
    def __init__(
        self, config: LearningConfig, basis: BlockBasis, task: Task, seed: int, *, is_defended: bool
    ) -> None:
        self._config, self._basis, self._task, self._seed = config, basis, task, seed
        self._is_defended = is_defended

    def prepare_step(self, context: StepContext) -> None:
        pass

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        config, basis, block_index = self._config, self._basis, context.block_index
        rng = np.random.default_rng([self._seed, context.parent_version])
        coefficients = context.history.get_coefficients(context.parent_version)
        parameters = basis.reconstruct(coefficients)
        episodes = collect_trajectories(
            basis.spec,
            parameters,
            self._task,
            rng.integers(2**31, size=96),
            rng,
            episode_count=1,
            population="simulator",
        )
        observations = episodes.select_active_steps(episodes.observations)
        factors = compute_fisher_factors(
            basis, parameters, rng.permutation(observations)[:2304], block_index, rng
        )
        metric = Metric(factors.T @ factors / len(factors), config.damping)
        rows = metric.whiten_gradients(batch.gradients)
        accepted = np.ones(len(rows), bool)
        if self._is_defended:
            norms = np.linalg.norm(rows, axis=1)
            accepted = norms <= 3 * np.median(norms)
            mean = compute_pessimistic_mean(
                rows[accepted], max(0, batch.adversary_bound - int((~accepted).sum()))
            )
        else:
            mean = rows.mean(axis=0)
        step = mean * config.step_size / np.sqrt(len(observations) / 96 * config.episodes_per_gradient)
        step *= min(1, np.sqrt(2 * config.max_step_divergence / (step @ step + 1e-30)))
        delta = np.rint(metric.unwhiten_step(step) / basis.spec.lattice_step).astype(np.int32)
        return StepResult(accepted, delta)
