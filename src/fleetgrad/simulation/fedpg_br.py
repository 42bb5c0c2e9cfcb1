"""FedPG-BR in seeded virtual time, with the task, links, availability and attacks of the real simulator.

Its messages do not fit the protocol, so there are no agents, gateways or log. Workers write gradients into
one memory-mapped matrix, in chunks that the scenario fixes, so their number does not change the result.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.entries import Round, Step
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.fedpg_br.basis import ParameterBasis
from fleetgrad.learning.fedpg_br.learner import FedPgBrLearner
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext, StepResult
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.fedpg_br_network import BroadcastNetwork
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.workers import WorkerPool

_JOBS_PER_CHUNK = 12
_MIN_HISTORY_LENGTH = 64
"""Attacks may look at recent versions even when no late gradient is accepted."""


class _FullGradientTrainer(Trainer):
    def __init__(self, scenario: Scenario, initial_parameters: FloatArray) -> None:
        super().__init__(scenario)
        self.basis: ParameterBasis = ParameterBasis(BlockBasis(self.basis.spec, initial_parameters))
        self._get_parameters = lru_cache(_MIN_HISTORY_LENGTH)(self.basis.reconstruct)


class _VersionHistory:
    def __init__(self, scenario: Scenario, parameter_count: int) -> None:
        self.version = 0
        self._length = max(scenario.fedpg_br.max_iteration_lag + 1, _MIN_HISTORY_LENGTH)
        self._versions = {0: Coefficients(parameter_count)}

    def get_coefficients(self, version: int) -> Coefficients:
        return self._versions[max(version, self.version - self._length + 1)]

    def add_version(self, deltas: dict[int, IntArray]) -> None:
        self._versions[self.version + 1] = self._versions[self.version].add_deltas(deltas)
        self.version += 1
        self._versions.pop(self.version - self._length, None)


def _map_rows(path: Path, row_count: int, parameter_count: int) -> FloatArray:
    """Map the first rows of the file, which grows as needed."""
    return np.asarray(np.memmap(path, np.float32, "r+", shape=(row_count, parameter_count)))


class _Worker:
    def __init__(
        self,
        scenario: Scenario,
        initial_parameters: FloatArray,
        path: Path,
        first_chunk_index: int,
        worker_count: int,
    ) -> None:
        self._trainer = _FullGradientTrainer(scenario, initial_parameters)
        self._path, self._first_chunk_index, self._worker_count = path, first_chunk_index, worker_count
        self._history = _VersionHistory(scenario, self._trainer.basis.spec.parameter_count)
        self._rows = np.empty((0, 0), np.float32)

    def add_version(self, deltas: dict[int, IntArray]) -> None:
        self._history.add_version(deltas)

    def compute_rows(self, jobs: list[GradientJob]) -> None:
        if len(jobs) > len(self._rows):
            self._rows = _map_rows(self._path, len(jobs), self._trainer.basis.spec.parameter_count)
        for start in range(0, len(jobs), _JOBS_PER_CHUNK)[self._first_chunk_index :: self._worker_count]:
            chunk = jobs[start : start + _JOBS_PER_CHUNK]
            rng = np.random.default_rng([self._trainer.scenario.seed, self._history.version, 3, start])
            policies = [self._history.get_coefficients(job.base_version) for job in chunk]
            self._trainer.compute_gradients(chunk, policies, rng)
            for row, job in zip(self._rows[start:], chunk, strict=False):
                row[:] = job.gradients.pop(0)


def _create_batch(jobs: list[GradientJob], rows: FloatArray) -> GradientBatch:
    versions = np.array([job.base_version for job in jobs])
    return GradientBatch(rows[: len(jobs)], versions, np.array([job.member_index + 1 for job in jobs]), 0)


def _apply_attacks(
    trainer: Trainer,
    learner: Learner,
    context: StepContext,
    jobs: list[GradientJob],
    rows: FloatArray,
    fleet_seconds: float,
) -> list[GradientJob]:
    """Overwrite the adversaries' rows, which come last. Return the jobs of the agents that do not abstain."""
    honest_jobs = [job for job in jobs if not trainer.is_adversary(job.member_index)]
    adversary_jobs = jobs[len(honest_jobs) :]
    for job, row in zip(adversary_jobs, rows[len(honest_jobs) :], strict=False):
        job.gradients[0] = row
    rng = np.random.default_rng([trainer.scenario.seed, context.parent_version, 1])
    honest = _create_batch(honest_jobs, rows)
    trainer.craft_gradients(adversary_jobs, context, honest, lambda: learner, fleet_seconds, rng)
    submitted_jobs = [job for job in adversary_jobs if job.submission_count]
    if submitted_jobs:
        crafted = np.nan_to_num(
            np.array([job.gradients[0] for job in submitted_jobs], np.float32), copy=False
        )
        rows[len(honest_jobs) :][: len(crafted)] = crafted
    return honest_jobs + submitted_jobs


def _describe_iteration(index: int, result: StepResult | None) -> Round:
    """Return the log entry, without its contents, that the report counts."""
    if result is None:
        return Round(index, None, b"", "no_gradients", True, 0, 0, 0, 0, 0.0, {})
    step = Step(index + 1, b"", b"")
    return Round(index, step, b"", "", True, len(result.accepted), 0, 0, 0, 0.0, dict(result.diagnostics))


def _create_initial_parameters(scenario: Scenario) -> FloatArray:
    """Return version 0 of the default algorithm with the default blocks."""
    config = replace(scenario.policy, block_count=None)
    task = create_task(scenario.environment, fleet_date=scenario.fleet.date)
    basis = create_basis(config, task)
    return basis.reconstruct(create_initial_coefficients(config, basis, task))


def run_fedpg_br(scenario: Scenario, worker_count: int, report_progress: ProgressCallback) -> RunResult:
    start_time = time.monotonic()
    trainer = _FullGradientTrainer(scenario, _create_initial_parameters(scenario))
    scenario, basis, config = trainer.scenario, trainer.basis, scenario.fedpg_br
    iteration_seconds = config.iteration_rounds * scenario.coordinator.round_seconds
    iteration_count = max(int(scenario.hours * 3600 / iteration_seconds + 1e-9), 1)
    network = BroadcastNetwork(trainer, iteration_seconds, iteration_count)
    history = _VersionHistory(scenario, basis.spec.parameter_count)
    recorder = RunRecorder(scenario, trainer.task, basis.spec)
    parameters, optimizer_state, step_count, rounds = basis.initial_parameters, b"", 0, []
    rows: FloatArray = np.empty((0, basis.spec.parameter_count), np.float32)
    process_count = min(worker_count, config.invited_count // _JOBS_PER_CHUNK + 1)
    with (
        tempfile.NamedTemporaryFile(prefix="fleetgrad-") as file,
        threadpool_limits(1),
        ThreadPoolExecutor(worker_count) as executor,
        WorkerPool(
            _Worker,
            [(scenario, parameters, Path(file.name), index, process_count) for index in range(process_count)],
        ) as pool,
    ):
        recorder.record_policy(0.0, 0, parameters)
        learner = FedPgBrLearner(scenario, basis, trainer.task, executor)
        for version in range(iteration_count):
            close_time = (version + 1) * iteration_seconds
            jobs = network.run_iteration(version)
            jobs.sort(key=lambda job: (trainer.is_adversary(job.member_index), job.base_version))
            if len(jobs) > len(rows):
                rows = _map_rows(Path(file.name), len(jobs), basis.spec.parameter_count)
            pool.start_call("compute_rows", jobs)
            pool.wait_for_results()
            context = StepContext(version, 0, history, optimizer_state)
            jobs = _apply_attacks(trainer, learner, context, jobs, rows, close_time)
            result = learner.compute_step(context, _create_batch(jobs, rows)) if jobs else None
            if result is not None:
                network.record_outcomes(jobs, result.accepted)
                optimizer_state = result.optimizer_state
            deltas = {} if result is None else {0: result.delta}
            pool.start_call("add_version", deltas)
            history.add_version(deltas)
            pool.wait_for_results()
            rounds.append(_describe_iteration(version, result))
            step_count += result is not None
            closed_counts = range(version * config.iteration_rounds, (version + 1) * config.iteration_rounds)
            if any(recorder.is_due(count + 1) for count in closed_counts):
                parameters = basis.reconstruct(history.get_coefficients(version + 1))
                recorder.record_policy(close_time, step_count, parameters)
            progress = Progress(close_time, step_count, recorder.latest_return, rounds[-1].pause_reason)
            if report_progress(progress):
                break
        parameters = basis.reconstruct(history.get_coefficients(history.version))
        recorder.record_policy(close_time, step_count, parameters)
        report = recorder.create_report(network.statistics, rounds, time.monotonic() - start_time)
    return RunResult(report, trainer.task, basis.spec, parameters)
