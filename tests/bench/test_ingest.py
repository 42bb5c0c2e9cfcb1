import subprocess
import sys
import time
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from fleetgrad.bench.load_study.experiment import create_load_scenario, require_committed_versions
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.bench.load_study.utilization import Utilization, sample_runnable_shares
from fleetgrad.errors import FleetgradError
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


def test_precomputed_gradients_have_zero_mean_and_the_real_variance():
    trainer, rng = PrecomputedTrainer(create_load_scenario(3000, 1, 2.0)), np.random.default_rng(0)
    trainer.real_gradients = rng.normal(5, 2, (256, 4)).astype(np.float32)
    gradients = trainer.draw_gradients(10_000, rng)
    np.testing.assert_allclose(gradients.mean(axis=0), 0, atol=0.1)
    np.testing.assert_allclose(gradients.std(axis=0), trainer.real_gradients.std(axis=0), rtol=0.05)


def test_a_paused_round_fails_the_benchmark():
    committed_round = SimpleNamespace(step=object(), pause_reason="")
    paused_round = SimpleNamespace(step=None, pause_reason="simulator_fall")
    require_committed_versions([committed_round])
    with pytest.raises(FleetgradError, match=r"committed_versions=1 in round_count=2.*simulator_fall"):
        require_committed_versions([committed_round, paused_round])
    with pytest.raises(FleetgradError, match="round_count=0"):
        require_committed_versions([])
