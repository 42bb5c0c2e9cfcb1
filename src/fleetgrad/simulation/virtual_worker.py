"""One process of a simulation in virtual time: some shards, and the gateway that serves them."""

import itertools
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleetgrad.agent.channel import Transmission
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard, create_gradient_job
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.storage.archive import Archive


class WorkerState(NamedTuple):
    new_jobs: dict[int, GradientJob]
    """By a number that identifies the job when it comes back."""
    candidates: list[Candidate]


class JobBatch(NamedTuple):
    seed: tuple[int, ...]
    jobs: list[GradientJob]


class VirtualWorker:
    def __init__(
        self,
        scenario: Scenario,
        provisioning: Provisioning,
        server_private_key: bytes,
        archive_path: Path,
        member_ranges: list[range],
    ) -> None:
        self._trainer = Trainer(scenario)
        self._compute_seconds = provisioning.compute_seconds
        self._archive = Archive(archive_path, read_only=True)
        self._gateway = Gateway(self._archive, server_private_key)
        self._shards = [
            Shard(self._trainer, provisioning, members, partial(self._exchange, shard_index))
            for shard_index, members in enumerate(member_ranges)
        ]
        self._pending_jobs: dict[int, tuple[Shard, PendingJob]] = {}
        self._job_numbers = itertools.count()

    def _exchange(self, shard_index: int, member: Member, transmission: Transmission, now: float) -> None:
        def send(datagrams: list[bytes]) -> None:
            for datagram in datagrams:
                self._shards[shard_index].send_to_member(member, datagram, now)

        self._gateway.receive(transmission.datagram, member.host, send, now)
        self._gateway.answer(self._gateway.take_unconfirmed(), now)

    def _run_shards(self) -> WorkerState:
        new_jobs = {}
        for shard in self._shards:
            shard.run_until(self._gateway.round_close_time)
            for pending_job in shard.take_jobs():
                number = next(self._job_numbers)
                self._pending_jobs[number] = (shard, pending_job)
                new_jobs[number] = create_gradient_job(pending_job)
        state = self._archive.state
        return WorkerState(new_jobs, self._gateway.list_candidates(state.slot_span, state.active_block))

    def open_round(self, open_time: float, close_time: float) -> WorkerState:
        """Run every member to the close of the round, or until it needs a gradient."""
        self._archive.refresh()
        self._gateway.round_close_time = close_time
        self._gateway.advance(open_time)
        return self._run_shards()

    def submit_jobs(self, jobs: dict[int, GradientJob]) -> WorkerState:
        """Run on with computed jobs. Adversaries submit at the last instant of the round."""
        for number, job in sorted(jobs.items()):
            shard, pending_job = self._pending_jobs.pop(number)
            member, _, request_time = pending_job
            time = (
                self._gateway.round_close_time
                if member.is_adversary
                else request_time + self._compute_seconds
            )
            shard.submit_job(pending_job, job, time)
        return self._run_shards()

    def compute_batches(self, batches: list[JobBatch]) -> list[JobBatch]:
        """Compute the jobs of any worker's members. Their agents verified the same policies by digest."""
        for seed, jobs in batches:
            policies = [self._archive.get_coefficients(job.base_version) for job in jobs]
            self._trainer.compute_gradients(jobs, policies, np.random.default_rng(seed))
        return batches

    def get_statistics(self, now: float) -> list[FleetStatistics]:
        return [shard.get_statistics(now) for shard in self._shards]
