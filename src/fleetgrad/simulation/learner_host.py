"""Runs the learner of a simulation beside the fleet: in a thread, or with enough cores in a process."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.rounds import create_step_context
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext, StepResult
from fleetgrad.learning.prefetch import PrefetchingSimulator
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.parallel_simulator import ProcessRunner, SimulatorWorker
from fleetgrad.simulation.process_plan import ProcessPlan
from fleetgrad.simulation.workers import ClaimCounter, WorkerPool
from fleetgrad.storage.archive import Archive


class LearnerRuntime:
    """A learner with its own task, its own connection to the archive, and the processes of its simulator."""

    def __init__(
        self, scenario: Scenario, archive_path: Path, plan: ProcessPlan, claims: ClaimCounter
    ) -> None:
        claims.reset_count()
        self._trainer, self._archive = Trainer(scenario), Archive(archive_path, read_only=True)
        arguments = [(scenario, claims)] * plan.simulator_count
        self.pool = WorkerPool(SimulatorWorker, arguments, [[core] for core in plan.simulator_cores])
        self._runner = ProcessRunner(self.pool, archive_path.with_name("simulator-calls.pickle"))

    def prepare_step(self, replaces_learner: bool) -> None:
        trainer, scenario = self._trainer, self._trainer.scenario
        if replaces_learner:
            arguments = scenario.learning, trainer.basis, trainer.task
            simulator = PrefetchingSimulator(*arguments, self._runner) if self.pool.worker_count else None
            self.learner = create_learner(*arguments, scenario.seed, simulator)
        self._archive.refresh_state()
        self.learner.prepare_step(create_step_context(self._archive))

    def compute_step(self, batch: GradientBatch) -> StepResult:
        return self.learner.compute_step(create_step_context(self._archive), batch)

    def close(self) -> None:
        self.pool.close()
        self._archive.close()


class LearnerHost:
    """A `Learner` for the open round of the archive. In a thread it competes with the fleet for the GIL."""

    def __init__(self, scenario: Scenario, archive_path: Path, plan: ProcessPlan) -> None:
        self._arguments = scenario, archive_path, plan, ClaimCounter()  # a killed owner would leak it
        self._executor = ThreadPoolExecutor(1)
        self._wait_until_prepared: Callable[[], object] = lambda: None
        self._runtime = (
            WorkerPool(LearnerRuntime, [self._arguments], [plan.learner_cores] if plan.learner_cores else [])
            if plan.simulator_count
            else LearnerRuntime(*self._arguments)
        )

    def start_preparation(self, replaces_learner: bool) -> None:
        """Start the open round's `prepare_step`. `replaces_learner` must be true in the first round."""
        if isinstance(self._runtime, WorkerPool):
            self._runtime.start_call("prepare_step", replaces_learner)
            self._wait_until_prepared = cache(self._runtime.wait_for_results)
        else:
            self._wait_until_prepared = self._executor.submit(
                self._runtime.prepare_step, replaces_learner
            ).result

    def prepare_step(self, context: StepContext) -> None:
        self._wait_until_prepared()

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        self._wait_until_prepared()
        if not isinstance(self._runtime, WorkerPool):
            return self._runtime.compute_step(batch)
        self._runtime.start_call("compute_step", batch)
        result: StepResult = self._runtime.wait_for_results()[0]
        return result

    def get_learner(self) -> Learner:
        """Return the instance, for an attack to inspect. From then on, the learner runs in this process."""
        self._wait_until_prepared()
        if isinstance(self._runtime, WorkerPool):
            self.stop_process()
            self._runtime = LearnerRuntime(*self._arguments)
            self._runtime.prepare_step(replaces_learner=True)
        return self._runtime.learner

    def stop_process(self) -> None:
        """End an idle learner's process after its children, so that their CPU time is accounted for."""
        if isinstance(self._runtime, WorkerPool):
            self._runtime.start_call("close")
            self._runtime.wait_for_results()
            self._runtime.close()

    def close(self) -> None:
        self._executor.shutdown()
        self._runtime.close()
