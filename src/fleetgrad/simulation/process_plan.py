"""How a simulation in virtual time divides its cores. No result depends on it."""

import os
from typing import NamedTuple

_MIN_CORES_FOR_SIMULATORS = 4
_MIN_CORES_FOR_PARTITION = 16
_SIMULATOR_SHARE = 11 / 32
_MAX_SIMULATOR_COUNT = 16
_LEARNER_SHARE = 4 / 32
_MAIN_SHARE = 2 / 32


class ProcessPlan(NamedTuple):
    """A process without listed cores may run on any."""

    worker_count: int
    simulator_count: int
    worker_cores: tuple[int, ...] = ()
    simulator_cores: tuple[int, ...] = ()
    learner_cores: tuple[int, ...] = ()


def plan_processes(core_count: int, full_batch_count: int) -> ProcessPlan:
    """On many cores, a round waits for latency, so each process gets its own.

    `full_batch_count` is a round's gradients in batches of the largest size. If that is high, the round waits
    for throughput instead, so workers also use the simulators' cores.
    """
    simulator_count = min(max(round(_SIMULATOR_SHARE * core_count), 2), _MAX_SIMULATOR_COUNT)
    if core_count < _MIN_CORES_FOR_PARTITION:
        return ProcessPlan(core_count, simulator_count if core_count >= _MIN_CORES_FOR_SIMULATORS else 0)
    learner_start = round(_MAIN_SHARE * core_count)
    simulator_start = learner_start + round(_LEARNER_SHARE * core_count)
    simulator_stop = simulator_start + simulator_count
    worker_start = simulator_start if full_batch_count > core_count else simulator_stop
    cores = tuple(sorted(os.sched_getaffinity(0)))
    if len(cores) != core_count:  # other programs may be using any of them
        cores = ()
    return ProcessPlan(
        core_count - worker_start,
        simulator_count,
        cores[worker_start:],
        cores[simulator_start:simulator_stop],
        cores[learner_start:simulator_start],
    )
