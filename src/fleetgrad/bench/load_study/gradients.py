"""Precomputed gradients, so that a load generator's CPU goes into requests and not into episodes."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.simulation.gradients import GradientJob, Trainer

_REAL_GRADIENT_COUNT = 256
_MIXED_GRADIENT_COUNT = 8
_PAYLOAD_COUNT = 4096
_COLLUSION_SHIFT = 1.5


class Payloads(NamedTuple):
    """Encoded gradients that do not accumulate into a drift, which would trigger the automatic rollback.

    Honest ones come in opposite pairs. Colluders send a shift of 1.5 deviations whose sign alternates with
    the version.
    """

    honest: list[bytes]
    colluding_by_version_parity: list[list[bytes]]

    def get_choices(self, is_colluding: bool, version: int) -> list[bytes]:
        return self.colluding_by_version_parity[version % 2] if is_colluding else self.honest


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

    def create_payloads(self, rng: np.random.Generator) -> Payloads:
        spec, gradients = self.basis.spec, self.draw_gradients(_PAYLOAD_COUNT // 2, rng)
        shift = _COLLUSION_SHIFT * gradients.std(axis=0)
        return Payloads(
            [encode_gradient(spec, row, rng) for row in [*gradients, *-gradients]],
            [[encode_gradient(spec, row, rng) for _ in range(64)] for row in (-shift, shift)],
        )

    def compute_gradients(
        self, jobs: Sequence[GradientJob], policies: Sequence[Coefficients], rng: np.random.Generator
    ) -> None:
        for job, gradient in zip(jobs, self.draw_gradients(len(jobs), rng), strict=True):
            job.gradients = dict.fromkeys(job.block_indexes, gradient)
