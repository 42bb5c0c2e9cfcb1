"""One process of a simulation in virtual time: some shards, their gateway, and a thread for gradients."""

import itertools
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleetgrad.agent.channel import Transmission
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard, create_gradient_job
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.storage.archive import Archive


class RoutedJob(NamedTuple):
    """A job with its return address. Any worker may compute it."""

    worker_index: int
    number: int
    """Increases with each job of that worker."""
    request_time: float
    job: GradientJob


class JobBatch(NamedTuple):
    seed: tuple[int, ...]
    jobs: list[RoutedJob]


class WorkerState(NamedTuple):
    new_jobs: list[RoutedJob]
    candidates: list[Candidate]


class VirtualWorker:
    def __init__(
        self,
        scenario: Scenario,
        provisioning: Provisioning,
        server_private_key: bytes,
        archive_path: Path,
        worker_index: int,
        member_ranges: list[range],
    ) -> None:
        self._trainer = Trainer(scenario)
        self._worker_index = worker_index
        self._compute_seconds = provisioning.compute_seconds
        self._archive = Archive(archive_path, read_only=True)
        self._gateway = Gateway(self._archive, server_private_key)
        self._shards = [
            Shard(self._trainer, provisioning, members, partial(self._exchange, shard_index))
            for shard_index, members in enumerate(member_ranges)
        ]
        self._pending_jobs: dict[int, tuple[Shard, PendingJob]] = {}
        self._job_numbers = itertools.count()
        self._executor = ThreadPoolExecutor(1)
        self._running_batches: dict[Future[None], JobBatch] = {}

    def open_round(self, open_time: float, close_time: float, lookahead_time: float) -> list[RoutedJob]:
        """Run every member until it needs a gradient: to `close_time`, and if it can, to `lookahead_time`."""
        self._archive.refresh()
        self._gateway.round_close_time = close_time
        self._gateway.advance(open_time)
        for shard in self._shards:
            shard.run_until(close_time)
            shard.run_ahead(lookahead_time)
        return self._take_jobs()

    def compute_batches(self, batches: list[JobBatch]) -> list[RoutedJob]:
        """Queue `batches`, and return the open round's computed jobs. The rest go on in the background."""
        for batch in batches:
            # The members' agents verified the same policies by digest.
            policies = [self._archive.get_coefficients(routed.job.base_version) for routed in batch.jobs]
            self._running_batches[self._executor.submit(self._compute_batch, batch, policies)] = batch
        computed_jobs = []
        for future, batch in list(self._running_batches.items()):
            if batch.jobs[0].request_time <= self._gateway.round_close_time:
                future.result()
                computed_jobs += self._running_batches.pop(future).jobs
        return computed_jobs

    def submit_jobs(self, jobs: list[RoutedJob]) -> WorkerState:
        """Run on with computed jobs. Adversaries submit at the last instant of the round."""
        close_time = self._gateway.round_close_time
        for _, number, request_time, job in sorted(jobs, key=lambda routed: routed.number):
            shard, pending_job = self._pending_jobs.pop(number)
            is_adversary = self._trainer.is_adversary(job.member_index)
            shard.submit_job(
                pending_job, job, close_time if is_adversary else request_time + self._compute_seconds
            )
        for shard in self._shards:
            shard.run_until(close_time)
        state = self._archive.state
        return WorkerState(
            self._take_jobs(), self._gateway.list_candidates(state.slot_span, state.active_block)
        )

    def get_statistics(self, now: float) -> list[FleetStatistics]:
        return [shard.get_statistics(now) for shard in self._shards]

    def _exchange(self, shard_index: int, member: Member, transmission: Transmission, now: float) -> None:
        def send(datagrams: list[bytes]) -> None:
            for datagram in datagrams:
                self._shards[shard_index].send_to_member(member, datagram, now)

        self._gateway.receive(transmission.datagram, member.host, send, now)
        self._gateway.answer(self._gateway.take_unconfirmed(), now)

    def _take_jobs(self) -> list[RoutedJob]:
        jobs = []
        for shard in self._shards:
            for pending_job in shard.take_jobs():
                number = next(self._job_numbers)
                self._pending_jobs[number] = (shard, pending_job)
                jobs.append(
                    RoutedJob(self._worker_index, number, pending_job[2], create_gradient_job(pending_job))
                )
        return jobs

    def _compute_batch(self, batch: JobBatch, policies: list[Coefficients]) -> None:
        jobs = [routed.job for routed in batch.jobs]
        self._trainer.compute_gradients(jobs, policies, np.random.default_rng(batch.seed))
