from unittest.mock import Mock

import numpy as np
import pytest

from fleetgrad.config.scenario import create_scenario
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.prefetch import PrefetchingSimulator
from fleetgrad.learning.reference import Reference
from fleetgrad.learning.simulator import Simulator
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.simulation.batches import TARGET_BATCH_COUNT, RoutedJob, split_jobs
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.parallel_simulator import ProcessRunner, SimulatorWorker
from fleetgrad.simulation.process_plan import ProcessPlan, plan_processes
from fleetgrad.simulation.workers import ClaimCounter, WorkerPool


def test_other_processes_compute_every_batch_of_a_step_with_the_same_result(tmp_path, monkeypatch):
    trainer = Trainer(create_scenario({"policy.hidden_sizes": [128]}))
    config, block_size = trainer.scenario.learning, trainer.basis.spec.block_size
    policies = [Coefficients(block_size).add_deltas({0: np.full(block_size, value)}) for value in range(6)]
    context = StepContext(5, 0, Mock(get_coefficients=policies.__getitem__), b"")

    def compute_results(simulator):
        reference = Reference(config, simulator, context, seed=1)
        moved_rows = (
            reference.estimate_rows_after_step(np.full(block_size, 0.01)),
            reference.get_rows_at_version(2),
        )
        return reference.simulator_rows, reference.displacements, reference.check.loss_bound, moved_rows

    arguments = config, trainer.basis, trainer.task
    expected = compute_results(Simulator(*arguments))
    for name in ("estimate_gradients", "get_episodes", "linearize_batch"):
        monkeypatch.delattr(Simulator, name)
    with WorkerPool(SimulatorWorker, [(trainer.scenario, claims := ClaimCounter())] * 2) as pool:
        simulator = PrefetchingSimulator(*arguments, ProcessRunner(pool, tmp_path / "calls"))
        np.testing.assert_equal(compute_results(simulator), expected)
    assert not claims.claim_number(0)


def test_batches_cover_every_job_once_with_one_task_each_and_fewer_jobs_if_versions_differ():
    trainer = Trainer(create_scenario({"fleet.attack": "mixed"}))
    jobs = [
        RoutedJob(0, index, 0.0, GradientJob(1800 - 10 * index, min(index, 20), (0,))) for index in range(130)
    ]
    batches = list(split_jobs(trainer, jobs))
    assert sorted(routed.number for batch in batches for routed in batch) == list(range(130))
    task_sets = [{trainer.get_task_index(routed.job.member_index) for routed in batch} for batch in batches]
    assert set(map(tuple, task_sets)) == {(-1,), (0,)}
    assert len(batches) in (TARGET_BATCH_COUNT, TARGET_BATCH_COUNT + 1)
    assert len(batches[0]) < len(batches[8])


@pytest.mark.parametrize("core_count", [16, 32, 96])
def test_plan_for_a_whole_large_machine_gives_each_process_its_own_core(core_count, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(100, 100 + core_count)))
    plan = plan_processes(core_count, full_batch_count=8)
    cores = plan.worker_cores + plan.simulator_cores + plan.learner_cores
    assert (len(plan.worker_cores), len(plan.simulator_cores)) == (plan.worker_count, plan.simulator_count)
    assert sorted(cores) == list(range(100 + core_count // 16, 100 + core_count))
    assert plan_processes(core_count, 1000).worker_count == plan.worker_count + plan.simulator_count
    assert plan_processes(core_count + 1, 8).worker_cores == ()
    assert plan_processes(2, 8) == ProcessPlan(worker_count=2, simulator_count=0)
