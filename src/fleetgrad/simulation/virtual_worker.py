"""One process of a simulation in virtual time: some shards, their gateway, and a share of the gradients."""

import itertools
from bisect import bisect_right
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleetgrad.agent.channel import Transmission
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.batches import Arrival, create_arrivals
from fleetgrad.coordinator.gateway import MAX_UNCONFIRMED_REQUESTS, Gateway
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.envs.buildings.simulated_logs import MemberFits
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.simulation.batches import JobBatch, RoutedJob
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.outages import find_failed_replicas, has_quorum, list_total_outage_times
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard, create_gradient_job
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.workers import ClaimCounter
from fleetgrad.storage.archive import Archive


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
        claims: ClaimCounter,
        worker_index: int,
        member_ranges: list[range],
    ) -> None:
        self._trainer = Trainer(scenario)
        self._worker_index = worker_index
        self._compute_seconds = provisioning.compute_seconds
        self._archive = Archive(archive_path, read_only=True)
        self._outages = scenario.replica_outages
        self._total_outage_times = list_total_outage_times(self._outages)
        self._create_gateway = partial(Gateway, self._archive, server_private_key)
        self._gateways: dict[int, Gateway] = {}
        """By the number of total outages so far. Shards pass through a round one after another."""
        self._close_time = 0.0
        self._arrivals: defaultdict[tuple[Gateway, bool], list[Arrival]] = defaultdict(list)
        """The unanswered requests, by their gateway and whether it has a majority."""
        self._suspended_members: list[tuple[Shard, Member]] = []
        self._shards = [
            Shard(self._trainer, provisioning, members, partial(self._exchange, shard_index))
            for shard_index, members in enumerate(member_ranges)
        ]
        self._pending_jobs: dict[int, tuple[Shard, PendingJob]] = {}
        self._job_numbers = itertools.count()
        self._claims = claims

    def fit_joining_members(self, end_time: float) -> MemberFits:
        members = [index for shard in self._shards for index in shard.list_joining_members(end_time)]
        return self._trainer.compute_fits(members)

    def add_fits(self, fits: MemberFits) -> None:
        self._trainer.add_fits(fits)

    def open_round(self, open_time: float, close_time: float) -> None:
        self._archive.refresh_state()
        self._close_time = close_time
        gateway = self._get_gateway(open_time)
        self._gateways = {bisect_right(self._total_outage_times, open_time): gateway}
        gateway.follow_log(open_time)

    def run_ahead(self, lookahead_time: float) -> list[RoutedJob]:
        """Return the jobs up to `lookahead_time` that cannot depend on the open round's commit."""
        for shard in self._shards:
            shard.run_ahead(lookahead_time)
        return self._take_jobs()

    def compute_batches(self, batches: list[JobBatch]) -> list[RoutedJob]:
        """Compete with the other workers for `batches`, and return the jobs that this one computed."""
        computed_jobs = []
        for batch in filter(lambda batch: self._claims.claim_number(batch.number), batches):
            jobs = [routed.job for routed in batch.jobs]
            # The members' agents verified the same policies by digest.
            policies = [self._archive.get_coefficients(job.base_version) for job in jobs]
            rng = np.random.default_rng([self._trainer.scenario.seed, batch.number, 2])
            self._trainer.compute_gradients(jobs, policies, rng)
            computed_jobs += batch.jobs
        return computed_jobs

    def submit_jobs(self, jobs: list[RoutedJob]) -> WorkerState:
        """Deliver computed jobs, and run every member to the close or until it needs a gradient.

        Adversaries submit at the last instant of the round.
        """
        close_time = self._close_time
        for _, number, request_time, job in sorted(jobs, key=lambda routed: routed.number):
            shard, pending_job = self._pending_jobs.pop(number)
            moves_last = pending_job[0].moves_last
            shard.submit_job(
                pending_job, job, close_time if moves_last else request_time + self._compute_seconds
            )
        self._run_shards(close_time)
        state = self._archive.state
        return WorkerState(
            self._take_jobs(),
            self._get_gateway(close_time).list_candidates(state.slot_span, state.active_block),
        )

    def get_statistics(self, now: float) -> list[FleetStatistics]:
        return [shard.get_statistics(now) for shard in self._shards]

    def _run_shards(self, end_time: float) -> None:
        """Members affect each other only through commits, so their next requests can form one batch."""
        while True:
            for shard in self._shards:
                shard.run_until(end_time)
            if not self._arrivals:
                return
            for (gateway, is_confirmed), arrivals in self._arrivals.items():
                for start in range(0, len(arrivals), MAX_UNCONFIRMED_REQUESTS):
                    gateway.admit_arrivals(
                        create_arrivals(arrivals[start : start + MAX_UNCONFIRMED_REQUESTS])
                    )
                    batch = gateway.take_unconfirmed()
                    if is_confirmed:
                        gateway.answer_exchanges(batch, batch.rows["arrival_time"])
                    else:
                        gateway.refuse_exchanges(batch, RefusalReason.NO_QUORUM)
            for shard, member in self._suspended_members:
                shard.resume_member(member)
            self._arrivals.clear()
            self._suspended_members.clear()

    def _exchange(self, shard_index: int, member: Member, transmission: Transmission, now: float) -> None:
        def send(datagrams: list[bytes]) -> None:
            for datagram in datagrams:
                shard.send_to_member(member, datagram, now)

        shard, failed_replicas = self._shards[shard_index], find_failed_replicas(self._outages, now)
        if transmission.replica_index not in failed_replicas:
            arrival = Arrival(transmission.datagram, member.host, send, now, False)
            self._arrivals[self._get_gateway(now), has_quorum(failed_replicas)].append(arrival)
            shard.suspend_member(member)
            self._suspended_members.append((shard, member))

    def _get_gateway(self, now: float) -> Gateway:
        outage_count = bisect_right(self._total_outage_times, now)
        gateway = self._gateways.get(outage_count) or self._create_gateway()
        self._gateways[outage_count], gateway.round_close_time = gateway, self._close_time
        return gateway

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
