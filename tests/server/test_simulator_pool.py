import ctypes
import os
import subprocess
import sys
import time

import psutil

from fleetgrad.learning.prefetch import SimulatorCall
from fleetgrad.server.learner import simulator_pool

CALLS = [SimulatorCall("get_process_id", ())]


class ProcessReporter:
    get_process_id = staticmethod(os.getpid)

    def kill_parent_and_keep_gil(self):
        library = ctypes.PyDLL(None)
        library.kill(os.getppid(), 9)
        library.sleep(90)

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
