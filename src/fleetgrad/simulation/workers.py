"""Objects that live in worker processes and are called in lockstep."""

import contextlib
import gc
import multiprocessing
import os
import pickle
import signal
import traceback
from collections.abc import Callable, Sequence
from itertools import zip_longest
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from types import TracebackType
from typing import Any, Self

from threadpoolctl import threadpool_limits

from fleetgrad.errors import FleetgradError
from fleetgrad.memory_limit import preload_blas

CONTEXT = multiprocessing.get_context("spawn")
"""Creates the workers, and any shared value among their arguments."""


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0))


class ClaimCounter:
    """Shares out numbered tasks among the workers that get it as an argument of their factory."""

    def __init__(self) -> None:
        self._next_number = CONTEXT.Value("q", 0)

    def reset_count(self) -> None:
        self._next_number.value = 0

    def claim_number(self, number: int) -> bool:
        """Every worker tries every number in order from 0, so exactly one finds it in the counter."""
        with self._next_number:
            is_unclaimed: bool = self._next_number.value == number
            self._next_number.value += is_unclaimed
        return is_unclaimed


def _serve_calls(
    connection: Connection, factory: Callable[..., object], arguments: tuple[Any, ...], cores: Sequence[int]
) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # either can be sent to the whole process group
        signal.signal(signal_number, signal.SIG_IGN)  # the parent ends its workers
    try:
        gc.set_threshold(100_000)  # at the default, the cyclic collector scans all agents again and again
        preload_blas()
        target = factory(*arguments)
        threadpool_limits(1)
        if cores:
            os.sched_setaffinity(0, cores)
        connection.send((None, os.getpid()))
        while True:
            method_name, arguments = connection.recv()
            connection.send((None, getattr(target, method_name)(*arguments)))
    except (EOFError, ConnectionError):
        return  # the parent is gone
    except FleetgradError as error:
        connection.send((FleetgradError(str(error)), None))
    except MemoryError:
        connection.send((MemoryError(), None))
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
    """Worker i holds `factory(*argument_lists[i])`, and is bound to `core_lists[i]` if that exists.

    Unbound workers that wake together often queue for one core. A worker ends when its parent does.
    """

    def __init__(
        self,
        factory: Callable[..., object],
        argument_lists: Sequence[tuple[Any, ...]],
        core_lists: Sequence[Sequence[int]] = (),
    ) -> None:
        # By default glibc returns each batch's activations to the kernel, and faults them in again.
        os.environ.setdefault("MALLOC_MMAP_THRESHOLD_", str(2**25))
        os.environ.setdefault("MALLOC_TRIM_THRESHOLD_", str(2**28))
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # otherwise each worker starts a thread per core
        self.worker_count = len(argument_lists)
        self._connections, self._processes = [], []
        for arguments, cores in zip_longest(argument_lists, core_lists, fillvalue=()):
            connection, worker_connection = CONTEXT.Pipe()
            process = CONTEXT.Process(
                target=_serve_calls, args=(worker_connection, factory, arguments, cores)
            )
            process.start()
            worker_connection.close()
            self._connections.append(connection)
            self._processes.append(process)
        self._process_ids: list[int] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.close()

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process, connection in zip(self._processes, self._connections, strict=True):
            process.join()
            connection.close()

    def wait_until_started(self) -> list[int]:
        """Wait until every worker has built its object, and return the process IDs."""
        self._process_ids = self._process_ids or self._receive_results()
        return self._process_ids

    def start_call(self, method_name: str, *arguments: Any) -> None:
        self._send_messages([pickle.dumps((method_name, arguments))] * self.worker_count)

    def start_calls(self, method_name: str, argument_lists: Sequence[tuple[Any, ...]]) -> None:
        self._send_messages([pickle.dumps((method_name, arguments)) for arguments in argument_lists])

    def raise_if_failed(self) -> None:
        """Raise the error of a worker that has ended, without waiting for the calls in progress."""
        self.wait_until_started()
        for connection, process in zip(self._connections, self._processes, strict=True):
            if not process.is_alive():
                _receive_result(connection, process)

    def wait_for_results(self) -> list[Any]:
        self.wait_until_started()
        return self._receive_results()

    def _send_messages(self, messages: Sequence[bytes]) -> None:
        for connection, message in zip(self._connections, messages, strict=True):
            # A worker that failed has closed its pipe. `wait_for_results` reports why.
            with contextlib.suppress(BrokenPipeError):
                connection.send_bytes(message)

    def _receive_results(self) -> list[Any]:
        return list(map(_receive_result, self._connections, self._processes))
