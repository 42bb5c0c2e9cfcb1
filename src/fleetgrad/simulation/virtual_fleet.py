"""Takes the worker processes through one round at a time."""

from concurrent.futures import Executor, Future
from itertools import chain, count
from typing import Any

import numpy as np

from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import create_gradient_batch, create_step_context, select_candidates
from fleetgrad.learning.interface import Learner
from fleetgrad.simulation.batches import JobBatch, RoutedJob, split_jobs
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.virtual_worker import WorkerState
from fleetgrad.simulation.workers import WorkerPool
from fleetgrad.storage.archive import Archive


class VirtualFleet:
    """Only the single thread of `executor` calls `pool`, so the calling thread is free for the learner."""

    def __init__(self, pool: WorkerPool, executor: Executor, archive: Archive, trainer: Trainer) -> None:
        self._pool, self._executor = pool, executor
        self._archive, self._trainer = archive, trainer
        self._new_jobs: list[RoutedJob] = []
        self._early_jobs: Future[list[RoutedJob]] = executor.submit(self._compute_new_jobs)
        self._batch_numbers = count()

    def share_fits(self, end_time: float) -> None:
        """Fit each member that joins by `end_time` once. Otherwise every worker fits it on first use."""
        shares = self._start_call("fit_joining_members", end_time).result()
        fits = dict(chain(*(share.items() for share in shares)))
        self._start_call("add_fits", fits).result()
        self._trainer.add_fits(fits)

    def run_round(
        self, learner: Learner, open_time: float, close_time: float, lookahead_time: float
    ) -> list[Candidate]:
        """Let the honest agents submit, show their rows to the attacks, and let the adversaries submit.

        While the caller commits, the workers compute the gradients that are requested by `lookahead_time`.
        """
        archive, trainer = self._archive, self._trainer
        context = create_step_context(archive)
        honest_phase = self._executor.submit(self._run_honest_members, open_time, close_time)
        learner.prepare_step(context)
        candidates, adversary_jobs = honest_phase.result()
        lookahead = self._start_call("run_ahead", lookahead_time)
        if adversary_jobs:
            # Members are enrolled in order, and agent indexes start at 1.
            candidates = [c for c in candidates if not trainer.is_adversary(c.agent_index - 1)]
            honest = create_gradient_batch(archive.state.spec, select_candidates(archive, candidates))
            adversary_jobs.sort(key=lambda routed: (routed.job.member_index, routed.number))
            jobs = [routed.job for routed in adversary_jobs]
            rng = np.random.default_rng([trainer.scenario.seed, archive.state.round_index, 1])
            trainer.craft_gradients(jobs, context, honest, lambda: learner, close_time, rng)
            candidates = self._executor.submit(self._submit_jobs, adversary_jobs).result()
        self._new_jobs += chain(*lookahead.result())
        self._early_jobs = self._executor.submit(self._compute_new_jobs)
        return candidates

    def get_statistics(self, now: float) -> FleetStatistics:
        return FleetStatistics.sum_parts(chain(*self._start_call("get_statistics", now).result()))

    def _start_call(self, method_name: str, *arguments: object) -> Future[list[Any]]:
        return self._executor.submit(self._pool.call_workers, method_name, *arguments)

    def _run_honest_members(
        self, open_time: float, close_time: float
    ) -> tuple[list[Candidate], list[RoutedJob]]:
        """Return the gateways' candidates, and the adversaries' computed jobs."""
        jobs = self._early_jobs.result()
        self._new_jobs += chain(*self._pool.call_workers("open_round", open_time, close_time))
        adversary_jobs: list[RoutedJob] = []
        while True:
            honest_jobs: list[RoutedJob] = []
            for routed in jobs + self._compute_new_jobs():
                is_adversary = self._trainer.is_adversary(routed.job.member_index)
                (adversary_jobs if is_adversary else honest_jobs).append(routed)
            candidates, jobs = self._submit_jobs(honest_jobs), []
            if not self._new_jobs:
                return candidates, adversary_jobs

    def _compute_new_jobs(self) -> list[RoutedJob]:
        if not self._new_jobs:
            return []
        jobs, self._new_jobs = self._new_jobs, []
        batches = [JobBatch(next(self._batch_numbers), batch) for batch in split_jobs(self._trainer, jobs)]
        return list(chain(*self._pool.call_workers("compute_batches", batches)))

    def _submit_jobs(self, jobs: list[RoutedJob]) -> list[Candidate]:
        shares: list[list[RoutedJob]] = [[] for _ in range(self._pool.worker_count)]
        for routed in jobs:
            shares[routed.worker_index].append(routed)
        self._pool.start_calls("submit_jobs", [(share,) for share in shares])
        states: list[WorkerState] = self._pool.wait_for_results()
        self._new_jobs += [routed for state in states for routed in state.new_jobs]
        return [candidate for state in states for candidate in state.candidates]
