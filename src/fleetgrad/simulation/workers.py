"""Objects that live in worker processes and are called in lockstep."""

import contextlib
import multiprocessing
import os
import signal
import traceback
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from types import TracebackType
from typing import Any, Self

from threadpoolctl import threadpool_limits

from fleetgrad.errors import FleetgradError


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0))


def _serve_calls(connection: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends its workers
    try:
        factory, arguments = connection.recv()
        target = factory(*arguments)
        threadpool_limits(1)
        while True:
            method_name, arguments = connection.recv()
            connection.send((None, getattr(target, method_name)(*arguments) if method_name else os.getpid()))
    except (EOFError, ConnectionError):
        return  # the parent is gone
    except FleetgradError as error:
        connection.send((FleetgradError(str(error)), None))
    except Exception:
        connection.send((RuntimeError(f"a worker failed:\n{traceback.format_exc()}"), None))


def _receive_result(connection: Connection, process: BaseProcess) -> Any:
    try:
        error, result = connection.recv()
    except (EOFError, ConnectionResetError) as reason:
        process.join()
        raise FleetgradError(f"worker pid={process.pid} ended with exit code {process.exitcode}") from reason
    if error is not None:
        raise error
    return result


class WorkerPool:
    """Worker i holds `factory(*argument_lists[i])`."""

    def __init__(self, factory: Callable[..., object], argument_lists: Sequence[tuple[Any, ...]]) -> None:
        # By default glibc returns each batch's activations to the kernel, and faults them in again.
        os.environ.setdefault("MALLOC_MMAP_THRESHOLD_", str(2**25))
        os.environ.setdefault("MALLOC_TRIM_THRESHOLD_", str(2**28))
        context = multiprocessing.get_context("spawn")
        self.worker_count = len(argument_lists)
        self._connections, self._processes = [], []
        for _ in argument_lists:
            connection, worker_connection = context.Pipe()
            process = context.Process(target=_serve_calls, args=(worker_connection,), daemon=True)
            process.start()
            worker_connection.close()
            self._connections.append(connection)
            self._processes.append(process)
        for connection, arguments in zip(self._connections, argument_lists, strict=True):
            connection.send((factory, arguments))

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        for process in self._processes:
            process.kill()
        for process, connection in zip(self._processes, self._connections, strict=True):
            process.join()
            connection.close()

    def wait_until_started(self) -> list[int]:
        """Wait until every worker has built its object, and return the process IDs."""
        self.start_call("")
        return self.wait_for_results()

    def start_call(self, method_name: str, *arguments: Any) -> None:
        self.start_calls(method_name, [arguments] * len(self._connections))

    def start_calls(self, method_name: str, argument_lists: Sequence[tuple[Any, ...]]) -> None:
        for connection, arguments in zip(self._connections, argument_lists, strict=True):
            # A worker that failed has closed its pipe. `wait_for_results` reports why.
            with contextlib.suppress(BrokenPipeError):
                connection.send((method_name, arguments))

    def raise_if_failed(self) -> None:
        """Raise the error of a worker that has ended, without waiting for the calls in progress."""
        for connection, process in zip(self._connections, self._processes, strict=True):
            if not process.is_alive():
                _receive_result(connection, process)

    def wait_for_results(self) -> list[Any]:
        return list(map(_receive_result, self._connections, self._processes))
