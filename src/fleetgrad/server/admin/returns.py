"""The evaluated return of committed versions, on few episodes, for monitoring."""

import logging
import math
import threading
import time
from pathlib import Path

import numpy as np

from fleetgrad.coordinator.entries import decode_entry
from fleetgrad.coordinator.genesis import read_job
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.factory import create_basis
from fleetgrad.server.admin.documents import ReturnPoint
from fleetgrad.server.admin.log_queries import get_version_unix_time
from fleetgrad.storage.archive import Archive

EPISODE_COUNT = 256
MAX_POINT_COUNT = 64
_DUTY_CYCLE = 0.25
"""The share of one core that evaluation may take from the replica while somebody is watching."""

logger = logging.getLogger(__name__)


def sample_versions(archive: Archive) -> set[int]:
    """Return versions spread over the whole log. The stride is a power of two, so samples stay valid."""
    round_count = archive.state.round_index
    stride = 2 ** math.ceil(math.log2(max(round_count / MAX_POINT_COUNT, 1)))
    statement = "SELECT data FROM rounds JOIN entries USING (entry_index) WHERE round_index = ?"
    versions = {0}
    for round_index in range(0, round_count, stride):
        [(data,)] = archive.connection.execute(statement, (round_index,)).fetchall()
        if step := decode_entry(data).step:
            versions.add(step.version)
    return versions


class ReturnEvaluator:
    """Evaluates on a background thread, and only after a request, so an unwatched replica spends nothing."""

    def __init__(self, archive_path: Path) -> None:
        self.thermostat_return: float | None = None
        self.points: list[ReturnPoint] = []
        """In version order. The list is replaced, never modified."""
        self._archive_path = archive_path
        self._is_requested = threading.Event()
        self._is_history_requested = False
        threading.Thread(target=self._run, name="evaluator", daemon=True).start()

    def request_evaluation(self, includes_history: bool) -> None:
        self._is_history_requested |= includes_history
        self._is_requested.set()

    def _run(self) -> None:
        self._is_requested.wait()
        try:
            self._serve_requests(Archive(self._archive_path, read_only=True))
        except Exception:  # the metric goes missing, which has its own alert
            logger.exception("cannot evaluate the policy")
            self.points = []

    def _serve_requests(self, archive: Archive) -> None:
        job = read_job(archive)
        task = create_task(job.environment)
        basis = create_basis(job.policy, task)
        episodes = np.arange(EPISODE_COUNT)
        self.thermostat_return = float(task.compute_baseline_returns(episodes, episodes)["thermostat"].mean())
        while self._is_requested.wait():
            self._is_requested.clear()
            archive.refresh()
            sampled_versions = sample_versions(archive) | {archive.state.version}
            versions = sampled_versions if self._is_history_requested else {archive.state.version}
            self._is_history_requested = False
            for version in sorted(versions.difference(p.version for p in self.points), reverse=True):
                start_time = time.thread_time()
                parameters = basis.reconstruct(archive.get_coefficients(version))
                returns = evaluate_returns(basis.spec, parameters, task, episodes, episodes)
                point = ReturnPoint(version, get_version_unix_time(archive, version), float(returns.mean()))
                retained_points = [p for p in self.points if p.version in sampled_versions]
                self.points = sorted([*retained_points, point], key=lambda p: p.version)
                time.sleep((time.thread_time() - start_time) * (1 / _DUTY_CYCLE - 1))
