"""Takes the worker processes through one round at a time."""

from collections.abc import Callable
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
    def __init__(self, pool: WorkerPool, archive: Archive, trainer: Trainer) -> None:
        self._pool, self._archive, self._trainer = pool, archive, trainer
        self._new_jobs: list[RoutedJob] = []
        self._computed_jobs: list[RoutedJob] = []
        self._is_computing = False
        self._batch_numbers = count()

    def share_fits(self, end_time: float) -> None:
        """Fit each member that joins by `end_time` once. Otherwise every worker fits it on first use."""
        shares = self._call_workers("fit_joining_members", end_time)
        fits = dict(chain(*(share.items() for share in shares)))
        self._call_workers("add_fits", fits)
        self._trainer.add_fits(fits)

    def run_round(
        self, get_learner: Callable[[], Learner], open_time: float, close_time: float, lookahead_time: float
    ) -> list[Candidate]:
        """Let the honest agents submit, show their rows to the attacks, and let the adversaries submit.

        While the caller commits, the workers compute the gradients that are requested by `lookahead_time`.
        """
        candidates, adversary_jobs = self._run_honest_members(open_time, close_time)
        self._pool.start_call("run_ahead", lookahead_time)
        if adversary_jobs:
            self._craft_gradients(adversary_jobs, candidates, get_learner, close_time)
        self._new_jobs += chain(*self._pool.wait_for_results())
        if adversary_jobs:
            candidates = self._submit_jobs(adversary_jobs)
        self._start_new_jobs()
        return candidates

    def get_statistics(self, now: float) -> FleetStatistics:
        return FleetStatistics.sum_parts(chain(*self._call_workers("get_statistics", now)))

    def _call_workers(self, method_name: str, *arguments: object) -> list[Any]:
        self._pool.start_call(method_name, *arguments)
        self._receive_computed_jobs()
        return self._pool.wait_for_results()

    def _run_honest_members(
        self, open_time: float, close_time: float
    ) -> tuple[list[Candidate], list[RoutedJob]]:
        """Return the gateways' candidates, and the adversaries' computed jobs."""
        self._call_workers("open_round", open_time, close_time)
        adversary_jobs: list[RoutedJob] = []
        while True:
            honest_jobs: list[RoutedJob] = []
            for routed in self._computed_jobs:
                is_adversary = self._trainer.is_adversary(routed.job.member_index)
                (adversary_jobs if is_adversary else honest_jobs).append(routed)
            candidates, self._computed_jobs = self._submit_jobs(honest_jobs), []
            if not self._new_jobs:
                return candidates, adversary_jobs
            self._start_new_jobs()
            self._receive_computed_jobs()

    def _craft_gradients(
        self,
        adversary_jobs: list[RoutedJob],
        candidates: list[Candidate],
        get_learner: Callable[[], Learner],
        close_time: float,
    ) -> None:
        archive, trainer = self._archive, self._trainer
        # Members are enrolled in order, and agent indexes start at 1.
        candidates = [c for c in candidates if not trainer.is_adversary(c.agent_index - 1)]
        honest = create_gradient_batch(archive.state, select_candidates(archive, candidates).open_slots)
        adversary_jobs.sort(key=lambda routed: (routed.job.member_index, routed.number))
        jobs = [routed.job for routed in adversary_jobs]
        rng = np.random.default_rng([trainer.scenario.seed, archive.state.round_index, 1])
        trainer.craft_gradients(jobs, create_step_context(archive), honest, get_learner, close_time, rng)

    def _start_new_jobs(self) -> None:
        jobs, self._new_jobs = self._new_jobs, []
        batches = [JobBatch(next(self._batch_numbers), batch) for batch in split_jobs(self._trainer, jobs)]
        self._pool.start_call("compute_batches", batches)
        self._is_computing = True

    def _receive_computed_jobs(self) -> None:
        if self._is_computing:
            self._computed_jobs += chain(*self._pool.wait_for_results())
            self._is_computing = False

    def _submit_jobs(self, jobs: list[RoutedJob]) -> list[Candidate]:
        shares: list[list[RoutedJob]] = [[] for _ in range(self._pool.worker_count)]
        for routed in jobs:
            shares[routed.worker_index].append(routed)
        self._pool.start_calls("submit_jobs", [(share,) for share in shares])
        states: list[WorkerState] = self._pool.wait_for_results()
        self._new_jobs += [routed for state in states for routed in state.new_jobs]
        return [candidate for state in states for candidate in state.candidates]
