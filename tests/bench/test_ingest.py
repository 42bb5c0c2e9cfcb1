import subprocess
import sys
import time

import psutil

from fleetgrad.bench.load_study.utilization import Utilization, sample_runnable_shares
from tests.cluster.harness import wait_until


def test_only_saturated_stages_are_listed():
    utilization = Utilization(cores=0.3, learner=0.9, gateways=1.0, round_size=0.8, load_generators=0.1)
    assert utilization.list_saturated_stages() == ["learner", "gateways"]


def test_runnable_share_distinguishes_a_busy_process_from_a_blocked_one():
    programs = ["while True: pass", "import time; print(flush=True); time.sleep(600)"]
    processes = [psutil.Popen([sys.executable, "-c", text], stdout=subprocess.PIPE) for text in programs]
    try:
        processes[1].stdout.readline()
        wait_until(lambda: processes[1].status() == psutil.STATUS_SLEEPING)
        busy_share, blocked_share = sample_runnable_shares(processes, time.time() + 0.5)
    finally:
        for process in processes:
            process.kill()
            process.communicate()
    assert busy_share > 0.5
    assert blocked_share == 0
