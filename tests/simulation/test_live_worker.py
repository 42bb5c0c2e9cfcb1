import asyncio
import threading
from types import SimpleNamespace

import numpy as np

from experiments.fleet_cycles import SMALL_TASK
from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation import live_worker
from fleetgrad.simulation.gradients import Trainer
from tests.server.harness import await_condition

HOSTILE_INDEX, HONEST_INDEXES = 0, (998, 999)


def test_honest_gradients_do_not_wait_for_an_attack(monkeypatch):
    """listed-20: they missed their slots, and rounds then left out the agents that had not been active."""
    has_started, may_finish, batches, submitted = threading.Event(), threading.Event(), [], {}

    class BlockingTrainer(Trainer):
        def craft_gradients(self, *arguments):
            has_started.set()
            may_finish.wait()
            super().craft_gradients(*arguments)

    request = SimpleNamespace(policy=SimpleNamespace(version=0, settings=None, coefficients=None))
    shard = SimpleNamespace(
        rng=np.random.default_rng(0),
        take_jobs=lambda: [(index, request, 0) for index in (batches.pop() if batches else ())],
        compute_jobs=lambda pending_jobs: [
            SimpleNamespace(member_index=index, base_version=0, gradients={0: np.ones(4)})
            for index, _, _ in pending_jobs
        ],
        submit_job=lambda _, job, time: submitted.update({job.member_index: job.gradients[0][0]}),
        run_due_events=lambda *arguments: None,
        next_event_time=float("inf"),
    )
    monkeypatch.setattr(live_worker, "Shard", lambda *arguments: shard)
    monkeypatch.setattr(live_worker, "open_shared_transport", lambda *arguments: asyncio.Lock())
    end_seconds = SimpleNamespace(value=float("inf"))
    scenario, provisioning = load_scenario(None, SMALL_TASK), SimpleNamespace(replicas=())
    worker = live_worker.LiveWorker(scenario, provisioning, range(1000), None, BlockingTrainer, end_seconds)
    worker._start_time = 0.0

    async def run_test():
        task = asyncio.create_task(worker._run())
        try:
            batches.append([HOSTILE_INDEX, HONEST_INDEXES[0]])
            await await_condition(has_started.is_set)
            batches.append([HONEST_INDEXES[1]])
            await await_condition(lambda: set(submitted) == set(HONEST_INDEXES))
            may_finish.set()
            await await_condition(lambda: HOSTILE_INDEX in submitted)
        finally:
            may_finish.set()
            end_seconds.value = 0
            await task

    asyncio.run(run_test())
    assert submitted[HOSTILE_INDEX] < 0 < submitted[HONEST_INDEXES[0]]
