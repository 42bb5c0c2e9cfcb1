"""Print where the main process and the learner of `fleetgrad bench simulate` spend their wall time.

Usage: python benchmarks/simulate_phases.py HOURS [WORKER_COUNT]
"""

import sys
import time
from collections import defaultdict
from typing import Any

from fleetgrad.bench.simulate import run_simulate_benchmark
from fleetgrad.learning import learner, modes, reference
from fleetgrad.learning.prefetch import PrefetchingSimulator
from fleetgrad.learning.states import States
from fleetgrad.simulation import virtual
from fleetgrad.simulation.learner_host import LearnerHost, LearnerRuntime
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.virtual_fleet import VirtualFleet

PHASES = {
    virtual: ["create_genesis_entry", "commit_local_round"],
    VirtualFleet: [
        "run_round",
        "_call_workers",
        "_start_new_jobs",
        "_receive_computed_jobs",
        "_submit_jobs",
        "_craft_gradients",
    ],
    RunRecorder: ["record_policy", "create_report"],
    LearnerHost: ["prepare_step", "compute_step"],
    learner.NaturalGradientLearner: ["prepare_step", "_choose_distance"],
    learner: ["aggregate_rows", "limit_step"],
    reference: ["States", "create_metric", "compute_displacements"],
    modes: ["TrustedStep"],
    States: ["compute_fisher"],
    PrefetchingSimulator: ["prefetch_results", "sample_observations", "get_episodes", "create_replay"],
}
MIN_PRINTED_SECONDS = 0.2
durations: defaultdict[str, list[float]] = defaultdict(list)


def record_durations(owner: object, name: str) -> None:
    function = getattr(owner, name)

    def call_timed(*arguments: Any, **options: Any) -> Any:
        start_time, caller_name = time.perf_counter(), sys._getframe(1).f_code.co_name
        result = function(*arguments, **options)
        durations[f"{name} in {caller_name}"].append(time.perf_counter() - start_time)
        return result

    setattr(owner, name, call_timed)


def print_durations() -> None:
    for label, values in durations.items():
        if sum(values) > MIN_PRINTED_SECONDS:
            print(f"{len(values)} x {1000 * sum(values) / len(values):.0f} ms: {label}", flush=True)
    durations.clear()


def instrument_process() -> None:
    for owner, names in PHASES.items():
        for name in names:
            record_durations(owner, name)
    close_runtime = LearnerRuntime.close

    def print_and_close(self: LearnerRuntime) -> None:
        print_durations()
        close_runtime(self)

    LearnerRuntime.close = print_and_close


instrument_process()  # a child process imports this module too
if __name__ == "__main__":
    figures = run_simulate_benchmark(None, float(sys.argv[1]), *map(int, sys.argv[2:]))
    print_durations()
    print({name: round(value, 3) for name, value in figures.items()})
