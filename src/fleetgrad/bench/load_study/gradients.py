"""Precomputed gradients, so that a load generator's CPU goes into requests and not into episodes."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.gradients import GradientJob, Trainer

_REAL_GRADIENT_COUNT = 256
_MIXED_GRADIENT_COUNT = 8


class PrecomputedTrainer(Trainer):
    """Answers with mixtures of real gradients of version 0, with their covariance and a mean of zero.

    That is what a converged fleet sends. A constant nonzero mean would move the policy in one direction
    until the learner rolls it back.
    """

    @cached_property
    def real_gradients(self) -> FloatArray:
        first_index = self.scenario.fleet.adversary_count
        jobs = [GradientJob(first_index + offset, 0, (0,)) for offset in range(_REAL_GRADIENT_COUNT)]
        policies = [Coefficients(self.basis.spec.block_size)] * len(jobs)
        super().compute_gradients(jobs, policies, np.random.default_rng(self.scenario.seed))
        return np.stack([job.gradients[0] for job in jobs])

    def draw_gradients(self, count: int, rng: np.random.Generator) -> FloatArray:
        mean = self.real_gradients.mean(axis=0)
        indexes = rng.integers(_REAL_GRADIENT_COUNT, size=(count, _MIXED_GRADIENT_COUNT))
        weights = rng.choice([-1, 1], indexes.shape).astype(np.float32) / _MIXED_GRADIENT_COUNT**0.5
        mixtures: FloatArray = np.einsum("rm,rmk->rk", weights, self.real_gradients[indexes] - mean)
        return mixtures

    def compute_gradients(
        self, jobs: Sequence[GradientJob], policies: Sequence[Coefficients], rng: np.random.Generator
    ) -> None:
        for job, gradient in zip(jobs, self.draw_gradients(len(jobs), rng), strict=True):
            job.gradients = dict.fromkeys(job.block_indexes, gradient)
