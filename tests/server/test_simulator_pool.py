import ctypes
import os
import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import psutil
import pytest

from fleetgrad.learning.prefetch import SimulatorCall
from fleetgrad.server.learner import simulator_pool

CALLS = [SimulatorCall("get_process_id", ())]


class ProcessReporter:
    get_process_id = staticmethod(os.getpid)

    def kill_parent_and_keep_gil(self):
        library = ctypes.PyDLL(None)
        library.kill(os.getppid(), 9)
        library.sleep(90)

    def stop_in_child(self, parent_pid):
        if os.getpid() != parent_pid:
            os.kill(os.getpid(), signal.SIGSTOP)
        return os.getpid()

    def hang_in_child(self, parent_pid):
        while os.getpid() != parent_pid:
            pass
        return os.getpid()

    def sleep_and_get_process_id(self, seconds):
        time.sleep(seconds)
        return os.getpid()

    def clear_episodes(self):
        pass


def create_pool():
    pool = simulator_pool.SimulatorPool(ProcessReporter(), ProcessReporter)
    pool._process_count = 2
    return pool


def wait_for_child(pool):
    pool.is_enabled = True
    while (process_id := pool.start_calls(CALLS)[0]()) == os.getpid():
        time.sleep(0.02)
    return psutil.Process(process_id)


def test_calls_run_locally_until_children_have_started_and_after_one_is_killed():
    pool = create_pool()
    assert pool.start_calls(CALLS)[0]() == os.getpid()
    children = {wait_for_child(pool)}
    while len(children) < 2:
        children.add(wait_for_child(pool))
    for child in children:
        child.suspend()
    [wait_for_result] = pool.start_calls(CALLS)
    for child in children:
        child.kill()
    assert wait_for_result() == os.getpid()
    assert wait_for_child(pool) not in children


def test_child_that_keeps_the_gil_exits_when_the_learner_is_killed():
    call = "pool.start_calls([SimulatorCall('kill_parent_and_keep_gil', ())])[0]()"
    program = f"from {__name__} import *; wait_for_child(pool := create_pool()); {call}"
    assert subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=60).returncode == -9


def test_children_exit_when_the_learner_is_killed():
    program = f"from {__name__} import *; wait_for_child(pool := create_pool()); os.kill(os.getpid(), 9)"
    # The output ends only when every child has closed the pipe that it inherited.
    assert subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=60).returncode == -9


@pytest.mark.timeout(120)
@pytest.mark.parametrize("method_name", ["stop_in_child", "hang_in_child"])
def test_calls_of_a_stopped_or_hung_child_run_locally(method_name):
    """observed-1. The queued calls outnumber the children."""
    pool = create_pool()
    child = wait_for_child(pool)
    waits = pool.start_calls([SimulatorCall(method_name, (os.getpid(),))] * 5)
    assert [wait_for_result() for wait_for_result in reversed(waits)] == [os.getpid()] * 5
    assert wait_for_child(pool) != child
    assert not child.is_running()


def test_timeout_follows_the_longest_local_call(monkeypatch):
    clock = SimpleNamespace(monotonic=iter([0, 100, *[100] * 100_000]).__next__)
    monkeypatch.setattr(simulator_pool, "time", clock)
    pool = create_pool()
    pool.start_calls(CALLS)[0]()
    wait_for_child(pool)
    assert pool.start_calls([SimulatorCall("sleep_and_get_process_id", (3,))])[0]() != os.getpid()


def test_call_that_waits_without_cpu_time_does_not_time_out():
    pool, calls = create_pool(), [SimulatorCall("sleep_and_get_process_id", (3,))]
    assert pool.start_calls(calls)[0]() == os.getpid()
    wait_for_child(pool)
    assert pool.start_calls(calls)[0]() != os.getpid()
