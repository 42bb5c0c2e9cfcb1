"""Print where the main process of `fleetgrad bench simulate` spends its wall time.

Usage: python benchmarks/simulate_phases.py HOURS [WORKER_COUNT]
"""

import sys
import time
from collections import defaultdict
from typing import Any

from fleetgrad.bench.simulate import run_simulate_benchmark
from fleetgrad.learning.learner import NaturalGradientLearner
from fleetgrad.simulation import virtual, virtual_fleet
from fleetgrad.simulation.report import RunRecorder

PHASES = {
    virtual: ["create_genesis_entry", "commit_local_round"],
    virtual_fleet.VirtualFleet: [
        "share_fits",
        "run_round",
        "_run_honest_members",
        "_call_workers",
        "_receive_computed_jobs",
        "_start_new_jobs",
        "_craft_gradients",
        "_submit_jobs",
    ],
    NaturalGradientLearner: ["prepare_step", "compute_step"],
    RunRecorder: ["record_policy", "create_report"],
}
durations: defaultdict[str, list[float]] = defaultdict(list)


def record_durations(owner: object, name: str) -> None:
    function = getattr(owner, name)

    def call_timed(*arguments: Any, **options: Any) -> Any:
        start_time, caller = time.perf_counter(), sys._getframe(1)
        result = function(*arguments, **options)
        label = f"{name} in {caller.f_code.co_name}"
        durations[label].append(time.perf_counter() - start_time)
        return result

    setattr(owner, name, call_timed)


def main() -> None:
    for owner, names in PHASES.items():
        for name in names:
            record_durations(owner, name)
    result = run_simulate_benchmark(None, float(sys.argv[1]), *map(int, sys.argv[2:]))
    for label, values in durations.items():
        print(f"{sum(values):.1f} s = {len(values)} x {1000 * sum(values) / len(values):.0f} ms: {label}")
    print({name: round(value, 2) for name, value in result.items()})


if __name__ == "__main__":
    main()
