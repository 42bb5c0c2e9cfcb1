"""A child process for the job's environment, whose code can hang or crash, while a stop must still commit."""

import contextlib
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection, Pipe
from typing import Self, TypeVar

from fleetgrad.errors import FleetgradError
from fleetgrad.parent_death import create_parent_death_hook
from fleetgrad.server.supervisor.processes import build_module_command

Result = TypeVar("Result")

_INITIAL_TIMEOUT_SECONDS = 60.0


class JobProcessError(FleetgradError):
    """A call raised an exception, ended its process or timed out."""


class JobProcess:
    """Each `with` block has a new process, which also ends with the thread that entered the block."""

    def __init__(self) -> None:
        self._timeout_seconds = _INITIAL_TIMEOUT_SECONDS

    def __enter__(self) -> Self:
        self._connection, child_connection = Pipe()
        with child_connection:
            descriptor = child_connection.fileno()
            command = build_module_command(__name__, str(descriptor), str(os.getpid()))
            # `process_pool` explains how its own process group ends a stopped child.
            self._process = subprocess.Popen(command, pass_fds=[descriptor], process_group=0)
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._process.wait()
        self._connection.close()

    def call_function(self, function: Callable[[], Result]) -> Result:
        """Run the picklable `function`. Each timeout doubles the next, so a slow environment finishes."""
        try:
            self._connection.send(function)
            if not self._connection.poll(timeout_seconds := self._timeout_seconds):
                self._timeout_seconds *= 2
                raise JobProcessError(f"the environment exceeded timeout_seconds={timeout_seconds}")
            response: tuple[Result, str] = self._connection.recv()
        except (EOFError, ConnectionError) as error:
            raise JobProcessError("the environment ended its process") from error
        result, error_message = response
        if error_message:
            raise JobProcessError(error_message)
        return result


def _serve_calls(connection: Connection) -> None:
    while function := connection.recv():
        try:
            response = function(), ""
        except FleetgradError as error:
            response = None, f"{type(error).__name__}: {error}"
        except Exception:  # an environment's code can raise anything
            response = None, traceback.format_exc()
        connection.send(response)


def main() -> None:
    descriptor, parent_pid = map(int, sys.argv[1:])
    create_parent_death_hook(parent_pid)()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with contextlib.suppress(EOFError, ConnectionError):
        _serve_calls(Connection(descriptor))


if __name__ == "__main__":
    main()
