"""A scenario in seeded virtual time, with the real agents, gateways, round logic and archive.

Within a round nothing is committed, so agents do not affect each other. Each worker process therefore runs
its shards against its own gateway, and the processes meet only to share out gradients and to close the round.
Members that need no new version run one round ahead, so their gradients overlap with the learning step.
Shards and batches are fixed by the scenario, so the result does not depend on the number of workers.
"""

import hashlib
import itertools
import math
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.scenario import SIMULATED_REPLICA_COUNT, Scenario
from fleetgrad.coordinator import commit
from fleetgrad.coordinator.entries import Enrolment, Rollback, Round
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.manifest import decode_manifest, decode_manifest_table
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import create_step_context
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.interface import Learner
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.batches import compute_batch_size_range
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.learner_host import LearnerHost
from fleetgrad.simulation.outages import find_failed_replicas, has_quorum
from fleetgrad.simulation.process_plan import plan_processes
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.shard import Provisioning
from fleetgrad.simulation.virtual_fleet import VirtualFleet
from fleetgrad.simulation.virtual_worker import VirtualWorker
from fleetgrad.simulation.workers import ClaimCounter, WorkerPool
from fleetgrad.storage.archive import Archive

_ONLINE_AGENTS_PER_SHARD = 25
_MAX_SHARD_COUNT = 240
_COMPUTE_ROUNDS = 1 / 15
_FIT_INTERVAL_ROUNDS = 30
_MAX_REUSED_ALLOCATION_BYTES = 31 * 2**20


def _create_enrolment(trainer: Trainer, provisioning: Provisioning) -> Enrolment:
    member_indexes = range(trainer.scenario.fleet.enrolled_count)
    labels = trainer.task.get_member_labels("fleet", np.array(member_indexes))
    return Enrolment(provisioning.create_devices(member_indexes, labels))


def commit_local_round(
    archive: Archive, learner: Learner, slots: SlotAssigner, candidates: list[Candidate], now: float
) -> Round:
    """Drive the commit state machine as the only writer of `archive`."""
    machine = commit.commit_round(archive, learner, slots)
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


def run_virtual_fleet(scenario: Scenario, worker_count: int, report_progress: ProgressCallback) -> RunResult:
    start_time = time.monotonic()
    # Once glibc has freed an allocation, it reuses the memory of all smaller ones without page faults.
    np.empty(_MAX_REUSED_ALLOCATION_BYTES, np.uint8)
    trainer = Trainer(scenario)
    scenario, basis, round_seconds = trainer.scenario, trainer.basis, scenario.coordinator.round_seconds
    server_private_key = hashlib.blake2b(
        f"simulation {scenario.seed}".encode(), digest_size=KEY_SIZE
    ).digest()
    slots = SlotAssigner(server_private_key)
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
    min_size, max_size = compute_batch_size_range(trainer)
    online_count = scenario.fleet.online_count
    # A worker without a shard still computes gradients.
    plan = plan_processes(
        min(worker_count, max(shard_count, online_count // min_size)),
        online_count // (scenario.coordinator.min_window_rounds * max_size),
    )
    round_count = max(round(scenario.hours * 3600 / round_seconds), 1)
    failover_seconds = 60 * scenario.failover_interval_minutes
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory, threadpool_limits(1):
        path = Path(directory) / "archive.sqlite"
        archive = Archive(path)
        archive.connection.execute("PRAGMA synchronous = OFF")  # the file does not outlive the run
        shared_arguments = (scenario, provisioning, server_private_key, path, ClaimCounter())
        argument_lists = [
            (*shared_arguments, index, member_ranges[index :: plan.worker_count])
            for index in range(plan.worker_count)
        ]
        with (
            WorkerPool(VirtualWorker, argument_lists, [[core] for core in plan.worker_cores]) as pool,
            closing(LearnerHost(scenario, path, plan)) as learner,
            ThreadPoolExecutor(1) as executor,
        ):
            # All of this overlaps with the workers' start.
            recorder = RunRecorder(scenario, trainer.task, basis.spec)
            enrolment = executor.submit(_create_enrolment, trainer, provisioning)
            archive.append_entries([create_genesis_entry(scenario.job)])
            recorder.record_policy(0.0, 0, basis.reconstruct(archive.get_coefficients(0)))
            archive.append_entries([create_entry(archive.state, enrolment.result(), 0.0)])
            fleet = VirtualFleet(pool, archive, trainer)
            for closed_count in range(1, round_count + 1):
                close_time = closed_count * round_seconds
                lookahead_time = min(closed_count + 1, round_count) * round_seconds
                open_time = close_time - round_seconds
                if (closed_count - 1) % _FIT_INTERVAL_ROUNDS == 0:
                    fleet.share_fits(close_time + _FIT_INTERVAL_ROUNDS * round_seconds)
                is_failover = open_time // failover_seconds != close_time // failover_seconds
                learner.start_preparation(replaces_learner=closed_count == 1 or is_failover)
                candidates = fleet.run_round(learner.get_learner, open_time, close_time, lookahead_time)
                learner.prepare_step(create_step_context(archive))
                if not has_quorum(find_failed_replicas(scenario.replica_outages, close_time)):
                    candidates = []
                body = commit_local_round(archive, learner, slots, candidates, close_time)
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
            learner.stop_process()
            statistics = fleet.get_statistics(close_time)
        rollbacks = [entry.body for entry in archive.iterate_admin_entries(Rollback)]
        bodies = itertools.chain(archive.iterate_rounds(0), rollbacks)
        report = recorder.create_report(statistics, bodies, time.monotonic() - start_time)
        report.rounds_over_adversary_bound = _count_rounds_over_bound(archive, trainer)
        archive.close()
    return RunResult(report, trainer.task, basis.spec, parameters)
