"""The adversaries of one process of a live fleet.

Invariant: no honest gradient waits for an attack. Attacks run in another thread, on a trainer of their own,
because a task need not be thread-safe.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from functools import cache

import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.config.scenario import Scenario
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.protocol.messages import get_active_block
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.shard import PendingJob

ComputedJob = tuple[PendingJob, GradientJob]

_MIN_HONEST_JOB_COUNT = 32
"""Colluders see one round's honest gradients, as in virtual time, but at least this many."""


class Colluders:
    def __init__(self, scenario: Scenario, fleet_trainer: Trainer) -> None:
        self._scenario = scenario
        self._trainer = trainer = type(fleet_trainer)(scenario)
        trainer.share_attacks(fleet_trainer)
        self._get_learner = cache(
            lambda: create_learner(scenario.learning, trainer.basis, trainer.task, scenario.seed)
        )
        self._honest_jobs: deque[tuple[float, GradientJob]] = deque()
        self._retained_jobs: list[ComputedJob] = []
        self._new_policies: dict[int, Policy] = {}

    def retain_adversary_jobs(self, jobs: Sequence[ComputedJob], now: float) -> list[ComputedJob]:
        """Return the honest `jobs`."""
        self._new_policies |= {request.policy.version: request.policy for (_, request, _), _ in jobs}
        self._retained_jobs += [pair for pair in jobs if self._trainer.is_adversary(pair[1].member_index)]
        honest_jobs = [pair for pair in jobs if not self._trainer.is_adversary(pair[1].member_index)]
        recent, min_time = self._honest_jobs, now - self._scenario.coordinator.round_seconds
        recent.extend((now, job) for _, job in honest_jobs)
        while len(recent) > _MIN_HONEST_JOB_COUNT and recent[0][0] < min_time:
            recent.popleft()
        return honest_jobs

    async def craft_retained_jobs(self, now: float, rng: np.random.Generator) -> list[ComputedJob]:
        """Return them with the attacks' gradients. Calls must not overlap."""
        jobs, self._retained_jobs = self._retained_jobs, []
        policies, self._new_policies = list(self._new_policies.values()), {}
        honest_jobs = [job for _, job in self._honest_jobs]
        if policies:
            await asyncio.to_thread(self._record_policies, policies)
        if jobs:
            await asyncio.to_thread(self._craft_gradients, [job for _, job in jobs], honest_jobs, now, rng)
        return jobs

    def _record_policies(self, policies: list[Policy]) -> None:
        for policy in policies:
            self._trainer.apply_settings(policy)
            self._trainer.intern_policy(policy)

    def _craft_gradients(
        self, jobs: list[GradientJob], honest_jobs: list[GradientJob], now: float, rng: np.random.Generator
    ) -> None:
        """The colluders know this process's recent honest gradients, and run their own defence."""
        config, spec = self._scenario.coordinator, self._trainer.basis.spec
        version = max(job.base_version for job in jobs)
        block_index = get_active_block(version, config.rotation_versions, spec.block_count)
        known = [job for job in honest_jobs if block_index in job.gradients]
        honest = GradientBatch(
            np.array([job.gradients[block_index] for job in known]),
            np.array([min(job.base_version, version) for job in known]),
            np.array([job.member_index + 1 for job in known]),
            adversary_bound=int(config.max_adversary_fraction * len(known)),
        )
        step = StepContext(version, block_index, self._trainer, b"")
        self._trainer.craft_gradients(jobs, step, honest, self._get_learner, now, rng)
