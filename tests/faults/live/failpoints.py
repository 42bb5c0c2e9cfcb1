"""Stopping a replica's process at an exact stage of a commit, and shifting its wall clock.

The server has no code for this. `hook/sitecustomize.py` wraps its functions when a process starts.
"""

import functools
import inspect
import os
import pkgutil
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, NamedTuple

_DIRECTORY_VARIABLE = "FLEETGRAD_FAILPOINT_DIRECTORY"
_CLOCK_FILE = "clock-offset"
_HOOK_SEARCH_PATHS = (Path(__file__).with_name("hook"), Path(__file__).parents[3])


class Stage(NamedTuple):
    process_name: str
    class_path: str
    method_name: str
    moment: Literal["before", "after"]


_COLLECTOR = "fleetgrad.server.learner.candidates:CandidateCollector"
_LOG = "fleetgrad.storage.commit_log:CommitLog"
_ARCHIVE = "fleetgrad.storage.archive:Archive"
_GATEWAY = "fleetgrad.coordinator.gateway:Gateway"

STAGES = {
    "before_pull": Stage("learner", _COLLECTOR, "collect_candidates", "before"),
    "after_pull": Stage("learner", _COLLECTOR, "collect_candidates", "after"),
    "before_append": Stage("learner", _LOG, "append", "before"),
    "after_append": Stage("learner", _LOG, "append", "after"),
    "before_archiving": Stage("archiver", _ARCHIVE, "append_entries", "before"),
    "during_archiving": Stage("archiver", _ARCHIVE, "_append_entry", "after"),
    "after_archiving": Stage("archiver", _ARCHIVE, "append_entries", "after"),
    "after_confirmation": Stage("gateway-0", _LOG, "confirm_head", "after"),
    "before_acknowledgement": Stage("gateway-0", _GATEWAY, "apply_entries", "after"),
}


class Failpoints:
    """The controlling side, for one replica."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self._directory = directory
        self.set_clock_offset(0.0)

    def build_command_prefix(self) -> list[str]:
        search_paths = [*map(str, _HOOK_SEARCH_PATHS), *filter(None, [os.environ.get("PYTHONPATH")])]
        return [
            "env",
            f"PYTHONPATH={os.pathsep.join(search_paths)}",
            f"{_DIRECTORY_VARIABLE}={self._directory}",
        ]

    def arm_stage(self, stage_name: str) -> None:
        """Make the stage's process send itself SIGSTOP when it next reaches the stage."""
        (self._directory / stage_name).touch()

    def disarm_stage(self, stage_name: str) -> bool:
        """Return False if the process was first, and so has stopped or is about to."""
        return _claim_failpoint(self._directory / stage_name)

    def is_armed(self, stage_name: str) -> bool:
        return (self._directory / stage_name).exists()

    def set_clock_offset(self, seconds: float) -> None:
        """Shift `time.time` in the replica's Python processes. etcd and OpenSSL keep the system clock."""
        temporary_path = self._directory / f"{_CLOCK_FILE}.new"
        temporary_path.write_text(str(seconds))
        temporary_path.replace(self._directory / _CLOCK_FILE)


def _claim_failpoint(path: Path) -> bool:
    try:
        path.unlink()
    except FileNotFoundError:
        return False
    return True


def _stop_if_armed(path: Path) -> None:
    if _claim_failpoint(path):
        os.kill(os.getpid(), signal.SIGSTOP)


def _wrap_method(method: Callable[..., Any], moment: str, path: Path) -> Callable[..., Any]:
    def pass_moment(current_moment: str) -> None:
        if current_moment == moment:
            _stop_if_armed(path)

    def call(*arguments: Any, **options: Any) -> Any:
        pass_moment("before")
        result = method(*arguments, **options)
        pass_moment("after")
        return result

    async def call_coroutine(*arguments: Any, **options: Any) -> Any:
        pass_moment("before")
        result = await method(*arguments, **options)
        pass_moment("after")
        return result

    return functools.wraps(method)(call_coroutine if inspect.iscoroutinefunction(method) else call)


def install_failpoints() -> None:
    directory = Path(os.environ[_DIRECTORY_VARIABLE])
    read_system_time = time.time
    time.time = lambda: read_system_time() + float((directory / _CLOCK_FILE).read_text())
    for stage_name, stage in STAGES.items():
        if stage.process_name == os.environ.get("FLEETGRAD_PROCESS"):
            owner = pkgutil.resolve_name(stage.class_path)
            wrapper = _wrap_method(getattr(owner, stage.method_name), stage.moment, directory / stage_name)
            setattr(owner, stage.method_name, wrapper)
