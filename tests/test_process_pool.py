"""No failure of a child blocks the parent."""

import contextlib
import os
import pickle
import signal
import subprocess
import sys

import pytest

from fleetgrad.process_pool import ProcessPool, ProcessPoolError


def send_partial_result(signal_number):
    os.write(int(sys.argv[1]), pickle.dumps((bytes(100_000), None))[:50_000])
    os.kill(os.getpid(), signal_number)


def test_large_results_and_exceptions_reach_their_callers():
    with contextlib.closing(ProcessPool(2, 600)) as pool:
        failure = pool.submit_call(int, "x")
        futures = [pool.submit_call(bytes.upper, bytes([97 + i]) * (1 << 20)) for i in range(8)]
        assert [future.result() for future in futures] == [bytes([65 + i]) * (1 << 20) for i in range(8)]
        assert isinstance(failure.exception(), ValueError)
    assert all(process.returncode is not None for process in pool.list_processes())


def test_child_that_is_killed_within_a_result_fails_the_call():
    """t-restore-1. The other child stays alive."""
    with contextlib.closing(ProcessPool(2, 600)) as pool, pytest.raises(ProcessPoolError, match="truncated"):
        pool.submit_call(send_partial_result, signal.SIGKILL).result()


def test_stopped_child_times_out_and_answers_no_later_call():
    with contextlib.closing(ProcessPool(1, 1)) as pool:
        futures = [pool.submit_call(send_partial_result, signal.SIGSTOP), pool.submit_call(os.getpid)]
        assert [type(future.exception()) for future in futures] == [ProcessPoolError] * 2


def test_close_fails_unfinished_calls():
    with contextlib.closing(ProcessPool(1, 600)) as pool:
        futures = [pool.submit_call(signal.pause) for _ in range(2)]
    assert [type(future.exception()) for future in futures] == [ProcessPoolError] * 2


def test_children_exit_with_the_parent():
    """They inherit its stdout, so `run` returns only after their exit."""
    code = (
        "import os; from fleetgrad.process_pool import ProcessPool; pool = ProcessPool(2, 600); "
        "print(pool.submit_call(abs, -7).result(), flush=True); os._exit(0)"
    )
    assert subprocess.run([sys.executable, "-c", code], capture_output=True, timeout=300).stdout == b"7\n"


@pytest.mark.parametrize("preparation", ["pass", "pool.submit_call(abs, 0).result()"])
def test_stopped_children_exit_with_the_parent(preparation):
    """observed-4. Without a finished call, the child is stopped during its start."""
    code = (
        "import os, signal; from fleetgrad.process_pool import ProcessPool; pool = ProcessPool(1, 600); "
        f"{preparation}; [child] = pool.list_processes(); child.send_signal(signal.SIGSTOP); "
        "os.waitpid(child.pid, os.WUNTRACED); os._exit(0)"
    )
    command = [sys.executable, "-c", code]
    assert subprocess.run(command, capture_output=True, timeout=60, start_new_session=True).returncode == 0
