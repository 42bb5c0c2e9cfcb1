"""A scenario in seeded virtual time, with the real agents, gateways, round logic and archive.

Within a round nothing is committed, so agents do not affect each other. Each worker process therefore runs
its shards against its own gateway, and the processes meet only to share out gradients and to close the round.
Members that need no new version run one round ahead, so their gradients overlap with the learning step.
Shards and batches are fixed by the scenario, so the result does not depend on the number of workers.
"""

import hashlib
import math
import tempfile
import time
from collections import defaultdict
from concurrent.futures import Executor, ThreadPoolExecutor
from itertools import chain, count, pairwise
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.scenario import SIMULATED_REPLICA_COUNT, Scenario
from fleetgrad.coordinator import commit
from fleetgrad.coordinator.entries import Enrolment, Round
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.manifest import decode_manifest, decode_manifest_table
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import (
    create_gradient_batch,
    create_step_context,
    select_candidates,
)
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import Learner
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.outages import find_failed_replicas, has_quorum
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.shard import Provisioning
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.virtual_worker import JobBatch, RoutedJob, VirtualWorker, WorkerState
from fleetgrad.simulation.workers import CONTEXT, WorkerPool, count_usable_cores
from fleetgrad.storage.archive import Archive

_EPISODES_PER_DUE_BATCH = 96
"""The round waits for its slowest batch, so these are small."""
_EPISODES_PER_EARLY_BATCH = 128
"""A larger batch shares more of the environment's overhead."""
_MAX_STEPS_PER_BATCH = 16_000
_CORES_PER_RESERVED_CORE = 16
"""The learning step is on the critical path of a large machine, so it should not wait for a core."""
_ONLINE_AGENTS_PER_SHARD = 50
_MAX_SHARD_COUNT = 240
_COMPUTE_ROUNDS = 1 / 15
_FIT_INTERVAL_ROUNDS = 30


def _create_enrolment(trainer: Trainer, provisioning: Provisioning) -> Enrolment:
    member_indexes = range(trainer.scenario.fleet.enrolled_count)
    labels = trainer.task.get_member_labels("fleet", np.array(member_indexes))
    return Enrolment(provisioning.create_devices(member_indexes, labels))


def commit_local_round(archive: Archive, learner: Learner, candidates: list[Candidate], now: float) -> Round:
    """Drive the commit state machine as the only writer of `archive`."""
    machine = commit.commit_round(archive, learner)
    result: object = None
    while True:
        match commit.resume_commit(machine, result):
            case commit.PullCandidates():
                result = candidates
            case commit.ReadClock(state):
                result = commit.ClockReading(now, state.config.round_seconds)
            case commit.AppendEntry(_, data):
                archive.append_entries([data])
                result = commit.AppendOutcome.COMMITTED
            case commit.PullLateCandidates():
                result = []
            case commit.WaitForRows():
                result = False
            case body:
                assert isinstance(body, Round)
                return body


def _count_rounds_over_bound(archive: Archive, trainer: Trainer) -> int:
    """Count the committed rounds in which the learner got more adversarial rows than the bound."""
    round_count = 0
    for body in archive.iterate_rounds(0):
        table = decode_manifest_table(body.manifest)
        agent_indexes = table["agent_index"][
            np.isin(table["code"], (OutcomeCode.APPLIED, OutcomeCode.FILTERED))
        ]
        adversary_count = sum(trainer.is_adversary(index - 1) for index in agent_indexes.tolist())
        round_count += body.step is not None and adversary_count > body.adversary_bound
    return round_count


def _choose_batch_size(trainer: Trainer, episode_count: int) -> int:
    episode_count = min(episode_count, math.ceil(_MAX_STEPS_PER_BATCH / trainer.task.horizon))
    return math.ceil(episode_count / trainer.scenario.learning.episodes_per_gradient)


class _Fleet:
    """Runs the workers through one round at a time."""

    def __init__(self, pool: WorkerPool, executor: Executor, archive: Archive, trainer: Trainer) -> None:
        self._pool, self._executor = pool, executor
        self._archive, self._trainer = archive, trainer
        self._new_jobs: list[RoutedJob] = []
        self._batch_numbers = count()

    def share_fits(self, end_time: float) -> None:
        """Fit each member that joins by `end_time` once. Otherwise every worker fits it on first use."""
        self._pool.start_call("fit_joining_members", end_time)
        fits = dict(chain(*(share.items() for share in self._pool.wait_for_results())))
        self._pool.start_call("add_fits", fits)
        self._trainer.add_fits(fits)
        self._pool.wait_for_results()

    def run_round(
        self, learner: Learner, open_time: float, close_time: float, lookahead_time: float
    ) -> list[Candidate]:
        """Let the honest agents submit, show their rows to the attacks, and let the adversaries submit."""
        archive, trainer = self._archive, self._trainer
        context = create_step_context(archive)
        self._pool.start_call("open_round", open_time, close_time, lookahead_time)
        honest_phase = self._executor.submit(self._run_honest_members, close_time)
        learner.prepare_step(context)
        candidates, adversary_jobs = honest_phase.result()
        if not adversary_jobs:
            return candidates
        # Members are enrolled in order, and agent indexes start at 1.
        candidates = [c for c in candidates if not trainer.is_adversary(c.agent_index - 1)]
        honest = create_gradient_batch(archive.state.spec, select_candidates(archive, candidates))
        adversary_jobs.sort(key=lambda routed: (routed.job.member_index, routed.number))
        jobs = [routed.job for routed in adversary_jobs]
        rng = np.random.default_rng([trainer.scenario.seed, archive.state.round_index, 1])
        trainer.craft_gradients(jobs, context, honest, lambda: learner, close_time, rng)
        return self._submit_jobs(adversary_jobs)

    def _run_honest_members(self, close_time: float) -> tuple[list[Candidate], list[RoutedJob]]:
        """Return the gateways' candidates, and the adversaries' computed jobs."""
        self._new_jobs += chain(*self._pool.wait_for_results())
        adversary_jobs: list[RoutedJob] = []
        while True:
            jobs, self._new_jobs = self._new_jobs, []
            due_jobs = [routed for routed in jobs if routed.request_time <= close_time]
            early_jobs = [routed for routed in jobs if routed.request_time > close_time]
            due_batches = self._create_batches(due_jobs, _EPISODES_PER_DUE_BATCH)
            early_batches = self._create_batches(early_jobs, _EPISODES_PER_EARLY_BATCH)
            self._pool.start_call("compute_batches", due_batches, early_batches)
            honest_jobs: list[RoutedJob] = []
            for routed in chain(*self._pool.wait_for_results()):
                is_adversary = self._trainer.is_adversary(routed.job.member_index)
                (adversary_jobs if is_adversary else honest_jobs).append(routed)
            candidates = self._submit_jobs(honest_jobs)
            if not self._new_jobs:
                return candidates, adversary_jobs

    def _create_batches(self, jobs: list[RoutedJob], episode_count: int) -> list[JobBatch]:
        """Split each task's jobs evenly, with equal versions together, whichever worker they belong to."""
        groups: defaultdict[int, list[RoutedJob]] = defaultdict(list)
        for routed in sorted(jobs, key=lambda routed: (routed.job.base_version, routed.job.member_index)):
            groups[self._trainer.get_task_index(routed.job.member_index)].append(routed)
        size, batches = _choose_batch_size(self._trainer, episode_count), []
        for group in groups.values():
            bounds = np.linspace(0, len(group), math.ceil(len(group) / size) + 1, dtype=int)
            batches += [JobBatch(next(self._batch_numbers), group[slice(*span)]) for span in pairwise(bounds)]
        return batches

    def _submit_jobs(self, jobs: list[RoutedJob]) -> list[Candidate]:
        shares: list[list[RoutedJob]] = [[] for _ in range(self._pool.worker_count)]
        for routed in jobs:
            shares[routed.worker_index].append(routed)
        self._pool.start_calls("submit_jobs", [(share,) for share in shares])
        states: list[WorkerState] = self._pool.wait_for_results()
        self._new_jobs += [routed for state in states for routed in state.new_jobs]
        return [candidate for state in states for candidate in state.candidates]


def run_virtual_fleet(scenario: Scenario, worker_count: int, report_progress: ProgressCallback) -> RunResult:
    start_time = time.monotonic()
    trainer = Trainer(scenario)
    scenario, basis, round_seconds = trainer.scenario, trainer.basis, scenario.coordinator.round_seconds
    learner = create_learner(scenario.learning, basis, trainer.task, scenario.seed)
    server_private_key = hashlib.blake2b(
        f"simulation {scenario.seed}".encode(), digest_size=KEY_SIZE
    ).digest()
    provisioning = Provisioning(
        secret=server_private_key,
        server_public_key=derive_public_key(server_private_key),
        # All addresses lead to one gateway. Agents hedge, and use as many bytes, as against a real cluster.
        replicas=(ReplicaAddress("virtual", 0, 0),) * SIMULATED_REPLICA_COUNT,
        overhead=UDP_IPV4_OVERHEAD,
        compute_seconds=_COMPUTE_ROUNDS * round_seconds,
    )
    shard_count = min(math.ceil(scenario.fleet.online_count / _ONLINE_AGENTS_PER_SHARD), _MAX_SHARD_COUNT)
    member_ranges = [range(index, scenario.fleet.enrolled_count, shard_count) for index in range(shard_count)]
    reserved_count = worker_count // _CORES_PER_RESERVED_CORE
    batch_count = scenario.fleet.online_count // _choose_batch_size(trainer, _EPISODES_PER_DUE_BATCH)
    # A worker without a shard still computes gradients.
    worker_count = min(worker_count - reserved_count, max(shard_count, batch_count))
    fills_large_machine = reserved_count > 0 and worker_count + reserved_count == count_usable_cores()
    round_count = max(round(scenario.hours * 3600 / round_seconds), 1)
    failover_seconds = 60 * scenario.failover_interval_minutes
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory, threadpool_limits(1):
        path = Path(directory) / "archive.sqlite"
        archive = Archive(path)
        archive.connection.execute("PRAGMA synchronous = OFF")  # the file does not outlive the run
        shared_arguments = (scenario, provisioning, server_private_key, path, CONTEXT.Value("q", 0))
        argument_lists = [
            (*shared_arguments, index, member_ranges[index::worker_count]) for index in range(worker_count)
        ]
        # The pool closes first, which ends any call that the thread waits for.
        with ThreadPoolExecutor(1) as executor, WorkerPool(VirtualWorker, argument_lists) as pool:
            # All of this overlaps with the workers' start.
            recorder = RunRecorder(scenario, trainer.task, basis.spec)
            enrolment = executor.submit(_create_enrolment, trainer, provisioning)
            archive.append_entries([create_genesis_entry(scenario.job)])
            recorder.record_policy(0.0, 0, basis.reconstruct(archive.get_coefficients(0)))
            archive.append_entries([create_entry(archive.state, enrolment.result(), 0.0)])
            if fills_large_machine:
                pool.pin_workers()
            fleet = _Fleet(pool, executor, archive, trainer)
            for closed_count in range(1, round_count + 1):
                close_time = closed_count * round_seconds
                lookahead_time = min(closed_count + 1, round_count) * round_seconds
                open_time = close_time - round_seconds
                if (closed_count - 1) % _FIT_INTERVAL_ROUNDS == 0:
                    fleet.share_fits(close_time + _FIT_INTERVAL_ROUNDS * round_seconds)
                if open_time // failover_seconds != close_time // failover_seconds:
                    learner = create_learner(scenario.learning, basis, trainer.task, scenario.seed)
                candidates = fleet.run_round(learner, open_time, close_time, lookahead_time)
                if not has_quorum(find_failed_replicas(scenario.replica_outages, close_time)):
                    candidates = []
                body = commit_local_round(archive, learner, candidates, close_time)
                for record in decode_manifest(body.manifest):
                    trainer.record_outcome(record.agent_index - 1, OutcomeCode(record.code).name.lower())
                version = archive.state.version
                if recorder.is_due(closed_count):
                    parameters = basis.reconstruct(archive.get_coefficients(version))
                    recorder.record_policy(close_time, version, parameters)
                if report_progress(Progress(close_time, version, recorder.latest_return, body.pause_reason)):
                    break
            parameters = basis.reconstruct(archive.get_coefficients(version))
            recorder.record_policy(close_time, version, parameters)
            pool.start_call("get_statistics", close_time)
            statistics = FleetStatistics.combine(chain(*pool.wait_for_results()))
        report = recorder.create_report(statistics, archive.iterate_rounds(0), time.monotonic() - start_time)
        report.rounds_over_adversary_bound = _count_rounds_over_bound(archive, trainer)
        archive.close()
    return RunResult(report, trainer.task, basis.spec, parameters)
