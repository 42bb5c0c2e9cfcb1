"""Child processes that cannot outlive their parent."""

import asyncio
import logging
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.server.heartbeat import DESCRIPTOR_VARIABLE, HANG_TIMEOUT_SECONDS, HeartbeatMonitor
from fleetgrad.server.supervisor.reports import ProcessReport
from fleetgrad.server.worker_channels import CHANNELS_VARIABLE, Channels, encode_channels

PROCESS_NAME_VARIABLE = "FLEETGRAD_PROCESS"

_STOP_TIMEOUT_SECONDS = 2.0
_MIN_START_INTERVAL_SECONDS = 1.0
_STABLE_SECONDS = 15.0
_REPORTED_SILENCE_SECONDS = 5.0
_RECOVERY_HEARTBEAT_COUNT = 6
"""The successor of a hung process counts as hung until it has sent this many: it may hang again."""

logger = logging.getLogger(__name__)


def build_module_command(module_name: str, *arguments: str) -> list[str]:
    """Without `-P`, files in the working directory would replace the standard library's modules."""
    return [sys.executable, "-P", "-m", "fleetgrad.server", module_name, *arguments]


class ChildProcess:
    """One named process of a replica, which can be started repeatedly."""

    def __init__(self, name: str, lock_descriptor: int) -> None:
        self.name = name
        self._inherited_descriptors = [lock_descriptor]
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
            pass_fds=self._inherited_descriptors,
            preexec_fn=create_parent_death_hook(),
        )
        self._start_count += 1

    def reap(self) -> int | None:
        """Return the exit code, negative for a signal, if the process has exited since the last call."""
        if self._process is None or (exit_code := self._process.poll()) is None:
            return None
        logger.warning("%s exited with exit_code=%d", self.name, exit_code)
        is_early_failure = exit_code != 0 and self._is_start_recent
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


class MonitoredProcess(ChildProcess):
    """A child process that sends heartbeats."""

    def __init__(self, name: str, lock_descriptor: int, channels: Channels | None = None) -> None:
        super().__init__(name, lock_descriptor)
        self._channels = channels or {}
        self._inherited_descriptors += [channel.fileno() for channel in self._channels.values()]
        self.monitor = HeartbeatMonitor()
        self._inherited_descriptors.append(self.monitor.sender.fileno())
        self._start_timeout_seconds = HANG_TIMEOUT_SECONDS
        self._is_killed = self._follows_hang = False

    def get_report(self) -> ProcessReport:
        monitor = self.monitor
        is_recovering = self._follows_hang and monitor.heartbeat_count < _RECOVERY_HEARTBEAT_COUNT
        is_hung = self._is_killed or is_recovering or monitor.silent_seconds > _REPORTED_SILENCE_SECONDS
        return replace(super().get_report(), is_hung=is_hung, problem=monitor.heartbeat.problem)

    def start(self, command: Sequence[str], environment: Mapping[str, str]) -> None:
        self._follows_hang, self._is_killed = self._is_killed, False
        self.monitor.reset_state(self._start_timeout_seconds)
        environment = {**environment, CHANNELS_VARIABLE: encode_channels(self._channels)}
        super().start(command, {**environment, DESCRIPTOR_VARIABLE: str(self.monitor.sender.fileno())})

    def kill_if_hung(self) -> None:
        """Call it several times a second. `reap` then sees the exit."""
        if self._process is None or self._is_killed:
            return
        self.monitor.poll_process(self._process.pid)
        if self.monitor.silent_seconds > (timeout_seconds := self.monitor.heartbeat.timeout_seconds):
            logger.error(
                "killing %s: it sent no heartbeat for timeout_seconds=%g", self.name, timeout_seconds
            )
            self._process.kill()
            self._is_killed = True
            if not self.monitor.heartbeat_count:  # a start that is only slow must succeed in the end
                self._start_timeout_seconds *= 2
