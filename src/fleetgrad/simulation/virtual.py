"""A scenario in seeded virtual time, with the real agents, gateways, round logic and archive.

Within a round nothing is committed, so agents do not affect each other. Each worker process therefore runs
its shards against its own gateway, and the processes meet only to share out gradients and to close the round.
Shards and batches are fixed by the scenario, so the result does not depend on the number of workers.
"""

import hashlib
import itertools
import math
import tempfile
import time
from itertools import chain
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.entries import Enrolment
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
from fleetgrad.simulation.shard import Provisioning
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.virtual_worker import JobBatch, VirtualWorker, WorkerState
from fleetgrad.simulation.workers import WorkerPool
from fleetgrad.storage.archive import Archive

_JOBS_PER_BATCH = 2
_ONLINE_AGENTS_PER_SHARD = 50
_MAX_SHARD_COUNT = 240
_COMPUTE_ROUNDS = 1 / 15


def _create_archive(path: Path, trainer: Trainer, provisioning: Provisioning) -> Archive:
    archive = Archive(path)
    archive.append_entries([create_genesis_entry(trainer.scenario.job)])
    member_indexes = range(trainer.scenario.fleet.enrolled_count)
    labels = trainer.task.get_member_labels("fleet", np.array(member_indexes))
    enrolment = Enrolment(provisioning.create_devices(member_indexes, labels))
    archive.append_entries([create_entry(archive.state, enrolment, 0.0)])
    return archive


class _Fleet:
    """Runs the workers through one round at a time."""

    def __init__(self, pool: WorkerPool, archive: Archive, trainer: Trainer, learner: Learner) -> None:
        self._pool, self._archive, self._trainer, self._learner = pool, archive, trainer, learner
        self._final_states: list[WorkerState] = []

    def run_round(self, open_time: float, close_time: float) -> list[Candidate]:
        """Let the honest agents submit, show their rows to the attacks, and let the adversaries submit."""
        archive, trainer = self._archive, self._trainer
        self._pool.start_call("open_round", open_time, close_time)
        states: list[WorkerState] = self._pool.wait_for_results()
        for state, previous_state in zip(states, self._final_states, strict=False):
            state.new_jobs.update(previous_state.new_jobs)  # requested at the last instant of the last round
        crafted_jobs: list[dict[int, GradientJob]] = [{} for _ in states]
        for pass_index in itertools.count():
            jobs = [job for state in states for job in state.new_jobs.values()]
            if not jobs:
                break
            self._compute_jobs(jobs, pass_index)
            for held_jobs, state in zip(crafted_jobs, states, strict=True):
                for number in [
                    n for n, job in state.new_jobs.items() if trainer.is_adversary(job.member_index)
                ]:
                    held_jobs[number] = state.new_jobs.pop(number)
            states = self._submit_jobs([state.new_jobs for state in states])
        if jobs := sorted(chain(*map(dict.values, crafted_jobs)), key=lambda job: job.member_index):
            # Members are enrolled in order, and agent indexes start at 1.
            candidates = [
                c for s in states for c in s.candidates if not trainer.is_adversary(c.agent_index - 1)
            ]
            honest = create_gradient_batch(archive.state.spec, select_candidates(archive, candidates))
            rng = np.random.default_rng([trainer.scenario.seed, archive.state.round_index, 1])
            trainer.craft_gradients(
                jobs, create_step_context(archive), honest, lambda: self._learner, close_time, rng
            )
            states = self._submit_jobs(crafted_jobs)
        self._final_states = states
        return [candidate for state in states for candidate in state.candidates]

    def _submit_jobs(self, jobs_by_worker: list[dict[int, GradientJob]]) -> list[WorkerState]:
        self._pool.start_calls("submit_jobs", [(jobs,) for jobs in jobs_by_worker])
        return self._pool.wait_for_results()

    def _compute_jobs(self, jobs: list[GradientJob], pass_index: int) -> None:
        """Deal batches of equal versions to all workers evenly, whichever worker's members they belong to."""
        jobs = sorted(jobs, key=lambda job: (job.base_version, job.member_index))
        seed = (self._trainer.scenario.seed, self._archive.state.round_index, 2, pass_index)
        batches = [
            JobBatch((*seed, start), jobs[start : start + _JOBS_PER_BATCH])
            for start in range(0, len(jobs), _JOBS_PER_BATCH)
        ]
        shares = [batches[index :: self._pool.worker_count] for index in range(self._pool.worker_count)]
        self._pool.start_calls("compute_batches", [(share,) for share in shares])
        if pass_index == 0:
            self._learner.prepare_step(create_step_context(self._archive))
        for batch, computed in zip(chain(*shares), chain(*self._pool.wait_for_results()), strict=True):
            for job, computed_job in zip(batch.jobs, computed.jobs, strict=True):
                job.gradients = computed_job.gradients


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
        with WorkerPool(VirtualWorker, argument_lists) as pool:
            fleet = _Fleet(pool, archive, trainer, learner)
            for closed_count in range(1, round_count + 1):
                close_time = closed_count * round_seconds
                body = close_round(archive, learner, fleet.run_round(close_time - round_seconds, close_time))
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
