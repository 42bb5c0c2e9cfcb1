"""The evaluated return of committed versions, on few episodes, for monitoring."""

import bisect
import logging
import math
import threading
import time
from functools import cache, partial
from pathlib import Path

import numpy as np

from fleetgrad.coordinator.job import read_job
from fleetgrad.coordinator.job_inputs import LoadedJob, load_job
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.server.admin.documents import ReturnPoint
from fleetgrad.server.admin.job_process import JobProcess
from fleetgrad.storage.archive import Archive, open_replica_archive

EPISODE_COUNT = 256
MAX_POINT_COUNT = 64
_RETRY_SECONDS = 10.0
_DUTY_CYCLE = 0.25
"""The share of one core that evaluation may take from the replica while somebody is watching."""

logger = logging.getLogger(__name__)


def sample_versions(archive: Archive) -> list[tuple[float, int]]:
    """Return (unix_time, version) over the retained log, and of the promoted version, in log order.

    The stride is a power of two, so samples recur.
    """
    first_index, head_index = archive.first_index, archive.head_index
    stride = 2 ** math.ceil(math.log2(max((head_index - first_index + 1) / MAX_POINT_COUNT, 1)))
    indexes = [*range(first_index + (1 - first_index) % stride, head_index, stride), head_index]
    samples = [(archive.entries.read_entry(i).unix_time, archive.entries.find_version_at(i)) for i in indexes]
    versions = [version for _, version in samples]
    if (policy := archive.state.stable_policy) and policy.version not in versions:
        # A version before the first sample may be pruned, so it takes that sample's time.
        position = bisect.bisect(versions, policy.version)
        entry = archive.entries.find_version_entry(policy.version) if position else None
        samples.insert(position, (entry.unix_time if entry else samples[0][0], policy.version))
    return samples


@cache
def _open_job(archive_path: Path) -> tuple[Archive, LoadedJob]:
    """Runs in a `JobProcess`, which serves one job."""
    archive = open_replica_archive(archive_path, page_cache_mib=1)
    return archive, load_job(read_job(archive), archive.state.spec)


def _evaluate_thermostat(archive_path: Path) -> float:
    (_, job), episodes = _open_job(archive_path), np.arange(EPISODE_COUNT)
    return float(job.task.compute_baseline_returns(episodes, episodes)["thermostat"].mean())


def _evaluate_version(archive_path: Path, version: int) -> tuple[float, float]:
    """Return the mean return, and the CPU seconds that it took."""
    (archive, job), episodes = _open_job(archive_path), np.arange(EPISODE_COUNT)
    start_seconds = time.thread_time()
    archive.refresh_state()
    parameters = job.basis.reconstruct(archive.get_coefficients(version))
    archive.policies.clear_caches()  # each version is evaluated once
    returns = evaluate_returns(job.basis.spec, parameters, job.task, episodes, episodes)
    return float(returns.mean()), time.thread_time() - start_seconds


class ReturnEvaluator:
    """Evaluates in a child process, and only after a request, so an unwatched replica spends nothing."""

    def __init__(self, archive_path: Path) -> None:
        self.thermostat_return: float | None = None
        self.points: list[ReturnPoint] = []
        """In log order. The list is replaced, never modified."""
        self._archive_path = archive_path
        self._is_requested = threading.Event()
        self._is_history_requested = False
        threading.Thread(target=self._run, name="evaluator", daemon=True).start()

    def request_evaluation(self, includes_history: bool) -> None:
        self._is_history_requested |= includes_history
        self._is_requested.set()

    def _run(self) -> None:
        self._is_requested.wait()
        archive = open_replica_archive(self._archive_path, page_cache_mib=1)
        process = JobProcess()
        while self._is_requested.wait():
            try:
                with process:
                    self._serve_requests(archive, process)
            except Exception:  # the metric goes missing, which has its own alert
                logger.exception("cannot evaluate the policy")
                self.points, self.thermostat_return = [], None
                time.sleep(_RETRY_SECONDS)

    def _serve_requests(self, archive: Archive, process: JobProcess) -> None:
        """Return when the job changes. Every version is then evaluated again, on the new job."""
        self.points, self.thermostat_return = [], None
        archive.refresh_state()
        job_index = archive.state.job_index
        self.thermostat_return = process.call_function(partial(_evaluate_thermostat, self._archive_path))
        returns: dict[int, float] = {}
        while self._is_requested.wait():
            archive.refresh_state()
            if archive.state.job_index != job_index:
                return
            self._is_requested.clear()
            samples = sample_versions(archive)
            requested_samples = samples if self._is_history_requested else samples[-1:]
            self._is_history_requested = False
            returns = {version: returns[version] for _, version in samples if version in returns}
            for _, version in reversed(requested_samples):
                cpu_seconds = 0.0
                if version not in returns:
                    evaluate_version = partial(_evaluate_version, self._archive_path, version)
                    returns[version], cpu_seconds = process.call_function(evaluate_version)
                self.points = [ReturnPoint(v, t, returns[v]) for t, v in samples if v in returns]
                time.sleep(cpu_seconds * (1 / _DUTY_CYCLE - 1))
