"""A scenario in seeded virtual time, with the real agents, gateways, round logic and archive.

Within a round nothing is committed, so agents do not affect each other. Each worker process therefore runs
its shards and its own gateway through the whole round, and the processes meet only when the round closes.
The shards are fixed by the scenario, so the result does not depend on the number of workers.
"""

import hashlib
import math
import tempfile
import time
from functools import partial
from itertools import chain
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD, Transmission
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.entries import Enrolment
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import (
    close_round,
    create_gradient_batch,
    create_step_context,
    select_candidates,
)
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import Learner
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.workers import WorkerPool
from fleetgrad.storage.archive import Archive

_ONLINE_AGENTS_PER_SHARD = 100
_MAX_SHARD_COUNT = 240
_COMPUTE_ROUNDS = 1 / 15


class _Worker:
    """Some shards and the gateway that serves them."""

    def __init__(
        self,
        scenario: Scenario,
        provisioning: Provisioning,
        server_private_key: bytes,
        archive_path: Path,
        member_ranges: list[range],
    ) -> None:
        trainer = Trainer(scenario)
        self._compute_seconds = provisioning.compute_seconds
        self._archive = Archive(archive_path, read_only=True)
        self._gateway = Gateway(self._archive, server_private_key)
        self._shards = [
            Shard(trainer, provisioning, members, partial(self._exchange, shard_index))
            for shard_index, members in enumerate(member_ranges)
        ]
        self._adversary_jobs: list[tuple[Shard, PendingJob]] = []

    def _exchange(self, shard_index: int, member: Member, transmission: Transmission, now: float) -> None:
        def send(datagrams: list[bytes]) -> None:
            for datagram in datagrams:
                self._shards[shard_index].send_to_member(member, datagram, now)

        self._gateway.receive(transmission.datagram, member.host, send, now)
        self._gateway.answer(self._gateway.take_unconfirmed(), now)

    def _list_candidates(self) -> list[Candidate]:
        return self._gateway.list_candidates(self._archive.state.slot_span, self._archive.state.active_block)

    def run_round(self, open_time: float, close_time: float) -> tuple[list[Candidate], list[GradientJob]]:
        """Return the round's candidates, and the jobs of the adversaries, who have not submitted yet."""
        self._archive.refresh()
        self._gateway.round_close_time = close_time
        self._gateway.advance(open_time)
        adversary_jobs = []
        for shard in self._shards:
            shard.run_until(close_time)
            while pending_jobs := shard.take_jobs():
                for pending_job, job in zip(pending_jobs, shard.compute_jobs(pending_jobs), strict=True):
                    member, _, request_time = pending_job
                    if member.is_adversary:
                        self._adversary_jobs.append((shard, pending_job))
                        adversary_jobs.append(job)
                    else:
                        shard.submit_job(pending_job, job, request_time + self._compute_seconds)
                shard.run_until(close_time)
        return self._list_candidates(), adversary_jobs

    def submit_crafted(self, jobs: list[GradientJob], close_time: float) -> list[Candidate]:
        for (shard, pending_job), job in zip(self._adversary_jobs, jobs, strict=True):
            shard.submit_job(pending_job, job, close_time)
        self._adversary_jobs = []
        for shard in self._shards:
            shard.run_until(close_time)
        return self._list_candidates()

    def get_statistics(self, now: float) -> list[FleetStatistics]:
        return [shard.get_statistics(now) for shard in self._shards]


def _create_archive(path: Path, trainer: Trainer, provisioning: Provisioning) -> Archive:
    archive = Archive(path)
    archive.append_entries([create_genesis_entry(trainer.scenario.job)])
    member_indexes = range(trainer.scenario.fleet.enrolled_count)
    labels = trainer.task.get_member_labels("fleet", np.array(member_indexes))
    enrolment = Enrolment(provisioning.create_devices(member_indexes, labels))
    archive.append_entries([create_entry(archive.state, enrolment, 0.0)])
    return archive


def _collect_candidates(
    pool: WorkerPool, archive: Archive, trainer: Trainer, learner: Learner, close_time: float
) -> list[Candidate]:
    """Wait for the honest submissions, show them to the attacks, and add what the adversaries then send."""
    candidate_lists, job_lists = zip(*pool.wait_for_results(), strict=True)
    jobs = sorted(chain(*job_lists), key=lambda job: job.member_index)
    if jobs:
        # Members are enrolled in order, and agent indexes start at 1.
        honest_candidates = [
            c for c in chain(*candidate_lists) if not trainer.is_adversary(c.agent_index - 1)
        ]
        honest = create_gradient_batch(archive.state.spec, select_candidates(archive, honest_candidates))
        rng = np.random.default_rng([trainer.scenario.seed, archive.state.round_index, 1])
        trainer.craft_gradients(jobs, create_step_context(archive), honest, lambda: learner, close_time, rng)
        pool.start_calls("submit_crafted", [(job_list, close_time) for job_list in job_lists])
        return list(chain(*pool.wait_for_results()))
    return list(chain(*candidate_lists))


def run_virtual_fleet(scenario: Scenario, worker_count: int, report_progress: ProgressCallback) -> RunResult:
    start_time = time.monotonic()
    trainer = Trainer(scenario)
    basis, round_seconds = trainer.basis, scenario.coordinator.round_seconds
    learner = create_learner(scenario.learning, basis, trainer.task, scenario.seed)
    server_private_key = hashlib.blake2b(
        f"simulation {scenario.seed}".encode(), digest_size=KEY_SIZE
    ).digest()
    provisioning = Provisioning(
        secret=server_private_key,
        server_public_key=derive_public_key(server_private_key),
        replicas=(ReplicaAddress("virtual", 0, 0),),
        overhead=UDP_IPV4_OVERHEAD,
        compute_seconds=_COMPUTE_ROUNDS * round_seconds,
    )
    shard_count = min(math.ceil(scenario.fleet.online_count / _ONLINE_AGENTS_PER_SHARD), _MAX_SHARD_COUNT)
    member_ranges = [range(index, scenario.fleet.enrolled_count, shard_count) for index in range(shard_count)]
    worker_count = math.ceil(shard_count / math.ceil(shard_count / worker_count))
    round_count = max(round(scenario.hours * 3600 / round_seconds), 1)
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory, threadpool_limits(1):
        path = Path(directory) / "archive.sqlite"
        archive = _create_archive(path, trainer, provisioning)
        recorder = RunRecorder(scenario, trainer.task, basis.spec)
        parameters = basis.initial_parameters
        recorder.record_policy(0.0, 0, parameters)
        argument_lists = [
            (scenario, provisioning, server_private_key, path, member_ranges[index::worker_count])
            for index in range(worker_count)
        ]
        with WorkerPool(_Worker, argument_lists) as pool:
            for closed_count in range(1, round_count + 1):
                close_time = closed_count * round_seconds
                pool.start_call("run_round", close_time - round_seconds, close_time)
                learner.prepare_step(create_step_context(archive))
                candidates = _collect_candidates(pool, archive, trainer, learner, close_time)
                body = close_round(archive, learner, candidates)
                archive.append_entries([create_entry(archive.state, body, close_time)])
                version = archive.state.version
                if recorder.is_due(closed_count) or closed_count == round_count:
                    parameters = basis.reconstruct(archive.get_coefficients(version))
                    recorder.record_policy(close_time, version, parameters)
                report_progress(Progress(close_time, version, recorder.latest_return, body.pause_reason))
            pool.start_call("get_statistics", round_count * round_seconds)
            statistics = FleetStatistics.combine(chain(*pool.wait_for_results()))
        report = recorder.create_report(statistics, archive.iterate_rounds(0), time.monotonic() - start_time)
        archive.close()
    return RunResult(report, trainer.task, basis.spec, parameters)
