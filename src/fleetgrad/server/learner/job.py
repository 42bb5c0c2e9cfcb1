"""The learner of the committed job. A replica that cannot reproduce that job never steps."""

import asyncio
import contextlib
import gc
import hashlib
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial

from fleetgrad.arrays import IntArray
from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.job import Job, read_job
from fleetgrad.coordinator.job_inputs import load_job
from fleetgrad.errors import FleetgradError
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import GradientBatch, IncrementalLearner, RowSpace, StepContext, StepResult
from fleetgrad.learning.prefetch import PrefetchingSimulator
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.server.files import write_file_durably
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.learner.reseeding import ReseedingLearner
from fleetgrad.server.learner.simulator_pool import SimulatorPool
from fleetgrad.server.pacing import detect_starvation, wait_for_next_poll
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.supervisor.reports import get_job_problem_path
from fleetgrad.storage.archive import open_replica_archive

_MIN_LOAD_TIMEOUT_SECONDS = 30.0
_RESTART_DELAY_SECONDS = 5.0
_POLL_SECONDS = 0.1
_SLOW_PREPARATION_SHARE, _MIN_SLOW_PREPARATION_SECONDS = 0.25, 0.5
"""Of a round. The leader uses more processes if a preparation in one needs more CPU time."""

logger = logging.getLogger(__name__)


def _create_simulator(stored_job: Job, spec: PolicySpec) -> Simulator:
    job = load_job(stored_job, spec)
    return Simulator(job.config.learning, job.basis, job.task)


class JobLearner:
    """Builds a new learner whenever the job changes. Its seed is secret, so agents cannot predict samples."""

    def __init__(self, config: ReplicaConfig, follower: ArchiveFollower, secret: bytes) -> None:
        self._problem_path = get_job_problem_path(config)
        self._follower = follower
        self._archive = open_replica_archive(config.archive_path, page_cache_mib=1)
        seed = hashlib.blake2b(key=secret, person=b"fleetgrad-seed", digest_size=7).digest()
        self._seed = int.from_bytes(seed, "little")
        self._lock = threading.Lock()
        self._learner: IncrementalLearner | None = None
        self._job_index = 0
        self._stepped_round_index = -math.inf
        self._max_cpu_seconds = 0.0
        """Of the longest preparation for this job."""
        self._pool: SimulatorPool
        self.is_loading = False
        self.on_load: Callable[[], None] = lambda: None
        """Runs before `load_or_exit` calls the environment's code, which can keep the GIL."""

    @contextlib.contextmanager
    def _discard_failed_learner(self) -> Iterator[None]:
        """Its caches may be half updated, and the environment's objects may stay broken."""
        try:
            yield
        except Exception:
            with self._lock:
                self._learner = None
            raise

    def prepare_step(self, context: StepContext) -> None:
        learner, round_seconds = self._load_learner(), get_round_wall_seconds(self._follower.state)
        max_seconds = max(_SLOW_PREPARATION_SHARE * round_seconds, _MIN_SLOW_PREPARATION_SECONDS)
        is_leader = self._stepped_round_index >= context.round_index - 1
        self._pool.is_enabled = is_leader and self._max_cpu_seconds > max_seconds and not detect_starvation()
        start_seconds = time.thread_time()
        with self._discard_failed_learner():
            learner.prepare_step(context)
        self._max_cpu_seconds = max(self._max_cpu_seconds, time.thread_time() - start_seconds)

    def prepare_rows(self, context: StepContext, base_versions: IntArray) -> RowSpace | None:
        with self._discard_failed_learner():
            return self._load_learner().prepare_rows(context, base_versions)

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        with self._discard_failed_learner():
            self.prepare_step(context)  # an overloaded learner closes rounds without a separate preparation
            self._stepped_round_index = context.round_index
            return self._load_learner().compute_step(context, batch)

    def _load_learner(self) -> IncrementalLearner:
        with self._lock:
            self._archive.refresh_state()
            state = self._archive.state
            if self._learner is None or self._job_index != state.job_index:
                self._learner, self._max_cpu_seconds = None, 0.0
                gc.collect()  # an environment may have reference cycles, and full collections are rare
                create_simulator = partial(
                    _create_simulator, stored_job := read_job(self._archive), state.spec
                )
                job = load_job(stored_job, state.spec)
                arguments = job.config.learning, job.basis, job.task
                self._pool = SimulatorPool(Simulator(*arguments), create_simulator)
                simulator = PrefetchingSimulator(*arguments, self._pool)
                self._learner = ReseedingLearner(
                    partial(create_learner, *arguments, simulator=simulator), self._seed
                )
                self._job_index = state.job_index
            return self._learner

    async def load_or_exit(self, delay_seconds: float = _RESTART_DELAY_SECONDS) -> None:
        """Load the job, or report why not and exit: only a new process imports corrected code."""
        timeout_seconds = max(_MIN_LOAD_TIMEOUT_SECONDS, get_round_wall_seconds(self._follower.state))
        self.is_loading = True
        self.on_load()
        try:
            await asyncio.wait_for(asyncio.to_thread(self._load_learner), timeout_seconds)
        except Exception as error:  # an environment's code can raise anything
            cause = str(error) if isinstance(error, FleetgradError) else repr(error)
            logger.error("cannot run the job: %s", cause, exc_info=not isinstance(error, FleetgradError))
            write_file_durably(self._problem_path, f"cannot run the job: {cause}".encode())
            await asyncio.sleep(delay_seconds)
            os._exit(0)  # an ordinary exit would join a stuck thread
        self.is_loading = False
        self._problem_path.unlink(missing_ok=True)

    async def follow_updates(self) -> None:
        """Load each new job at once, so that a standby that cannot run it also leaves the election."""
        while True:
            await wait_for_next_poll(_POLL_SECONDS)
            if self._follower.state.job_index > self._job_index:
                await self.load_or_exit(delay_seconds=0)
