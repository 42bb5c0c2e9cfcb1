"""Child processes for short calls, whose failure cannot block the parent.

Invariant: each child has its own socket pair, and is the only holder of its end. Its exit therefore ends the
parent's read or write, also within a message. `ProcessPoolExecutor` shares one pipe instead, and needs
semaphores in /dev/shm and access to the working directory.

The end of the thread that started a child kills it, even if it is stopped or hung. A child that is stopped
before it has requested that signal is alone in its process group, so the parent's exit orphans that group,
and the kernel sends it SIGHUP and SIGCONT.
"""

import contextlib
import os
import pickle
import signal
import socket
import subprocess
import sys
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from fleetgrad.errors import FleetgradError
from fleetgrad.parent_death import create_parent_death_hook

Result = TypeVar("Result")


class ProcessPoolError(FleetgradError):
    """A child process did not start, exited or timed out."""


class _Child:
    def __init__(self, timeout_seconds: float) -> None:
        self._socket, child_socket = socket.socketpair()
        self._socket.settimeout(timeout_seconds)
        with child_socket:
            command = [sys.executable, "-P", "-m", __name__, str(child_socket.fileno()), str(os.getpid())]
            self.process = subprocess.Popen(command, pass_fds=[child_socket.fileno()], process_group=0)

    def send_message(self, message: object) -> None:
        self._socket.sendall(pickle.dumps(message, pickle.HIGHEST_PROTOCOL))

    def call_function(self, function: Callable[[], Result], timeout_seconds: float) -> Result:
        try:
            self._socket.settimeout(timeout_seconds)
            self.send_message(function)
            with self._socket.makefile("rb") as reader:
                response: tuple[Result, Exception | None] = pickle.load(reader)
        except Exception as error:  # unpickling a truncated message can raise anything
            self.process.kill()  # a late response must not answer the next call
            self._socket.close()
            raise ProcessPoolError(f"the child process pid={self.process.pid} failed: {error!r}") from error
        result, exception = response
        if exception:
            raise exception
        return result

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self._socket.close()


class ProcessPool:
    """The calling thread starts the children. Close or discard the pool after a `ProcessPoolError`.

    Args:
        timeout_seconds: For sending a call, and for each read of its result. A change applies to the
            calls that start later.
        initialize: Each child calls it first.
    """

    def __init__(
        self, process_count: int, timeout_seconds: float, initialize: Callable[[], None] | None = None
    ) -> None:
        self.timeout_seconds = timeout_seconds
        self._children, self._idle_children = list[_Child](), SimpleQueue[_Child]()
        self._threads = ThreadPoolExecutor(process_count)
        try:
            for _ in range(process_count):
                self._children.append(child := _Child(timeout_seconds))
                weakref.finalize(self, child.close)
                child.send_message((sys.path, pickle.dumps(initialize)))
                self._idle_children.put(child)
        except OSError as error:
            self.close()
            raise ProcessPoolError(f"cannot start a child process: {error}") from error

    def list_processes(self) -> list[subprocess.Popen[bytes]]:
        return [child.process for child in self._children]

    def _call_function(self, function: Callable[[], Result]) -> Result:
        child = self._idle_children.get()
        try:
            return child.call_function(function, self.timeout_seconds)
        finally:
            self._idle_children.put(child)

    def submit_call(self, function: Callable[..., Result], *arguments: Any) -> Future[Result]:
        """`function`, its `arguments`, and its result or exception must be picklable."""
        return self._threads.submit(self._call_function, partial(function, *arguments))

    def close(self) -> None:
        """Kill the children. Each unfinished call raises `ProcessPoolError`."""
        for process in self.list_processes():
            process.kill()
        self._threads.shutdown()
        for child in self._children:
            child.close()


def _serve_calls(connection: socket.socket) -> None:
    reader = connection.makefile("rb")
    sys.path[:], initialize_data = pickle.load(reader)
    if initialize := pickle.loads(initialize_data):
        initialize()
    while function := pickle.load(reader):
        response: tuple[object, Exception | None]
        try:
            response = function(), None
        except Exception as error:  # the parent raises it
            response = None, error
        connection.sendall(pickle.dumps(response, pickle.HIGHEST_PROTOCOL))


if __name__ == "__main__":
    create_parent_death_hook(int(sys.argv[2]))()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with contextlib.suppress(EOFError, ConnectionError, pickle.UnpicklingError):
        _serve_calls(socket.socket(fileno=int(sys.argv[1])))
