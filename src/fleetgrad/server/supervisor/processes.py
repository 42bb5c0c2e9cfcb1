"""Child processes that cannot outlive their parent."""

import asyncio
import ctypes
import logging
import os
import signal
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence

from fleetgrad.server.supervisor.reports import ProcessReport

PROCESS_NAME_VARIABLE = "FLEETGRAD_PROCESS"

_PR_SET_PDEATHSIG = 1
_STOP_TIMEOUT_SECONDS = 2.0
_MIN_START_INTERVAL_SECONDS = 1.0
_STABLE_SECONDS = 15.0

logger = logging.getLogger(__name__)


def create_parent_death_hook() -> Callable[[], None]:
    """Return a `preexec_fn` that has Linux send SIGKILL to the child when the calling thread ends."""
    prctl = ctypes.CDLL(None).prctl
    parent_pid = os.getpid()

    def bind_to_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:  # The parent died before prctl took effect.
            os._exit(1)

    return bind_to_parent


class ChildProcess:
    """One named process of a replica, which can be started repeatedly."""

    def __init__(self, name: str, lock_descriptor: int) -> None:
        self.name = name
        self._lock_descriptor = lock_descriptor
        self._process: subprocess.Popen[bytes] | None = None
        self._start_count = 0
        self._early_failure_count = 0
        self.start_time = -float("inf")

    @property
    def is_running(self) -> bool:
        """True from `start` until `reap` or `stop` has seen the exit."""
        return self._process is not None

    @property
    def may_start(self) -> bool:
        """Limits the rate at which a failing process restarts."""
        return not self.is_running and time.monotonic() - self.start_time >= _MIN_START_INTERVAL_SECONDS

    @property
    def _is_start_recent(self) -> bool:
        return time.monotonic() - self.start_time < _STABLE_SECONDS

    def get_report(self) -> ProcessReport:
        is_failing = self._early_failure_count >= 2 and self._is_start_recent
        return ProcessReport(self._process.pid if self._process else None, self._start_count, is_failing)

    def start(self, command: Sequence[str], environment: Mapping[str, str]) -> None:
        self.start_time = time.monotonic()
        self._process = subprocess.Popen(
            command,
            env={**environment, PROCESS_NAME_VARIABLE: self.name},
            stdin=subprocess.DEVNULL,
            pass_fds=[self._lock_descriptor],
            preexec_fn=create_parent_death_hook(),
        )
        self._start_count += 1

    def reap(self) -> int | None:
        """Return the exit code, negative for a signal, if the process has exited since the last call."""
        if self._process is None or (exit_code := self._process.poll()) is None:
            return None
        logger.warning("%s exited with exit_code=%d", self.name, exit_code)
        is_early_failure = exit_code > 0 and self._is_start_recent
        self._early_failure_count = self._early_failure_count + 1 if is_early_failure else 0
        self._process = None
        return exit_code

    async def stop(self, timeout_seconds: float = _STOP_TIMEOUT_SECONDS) -> None:
        if self._process is None:
            return
        self._process.terminate()
        kill_time = time.monotonic() + timeout_seconds
        while self._process.poll() is None:
            if time.monotonic() >= kill_time:
                self._process.kill()
            await asyncio.sleep(0.01)
        self._process = None
