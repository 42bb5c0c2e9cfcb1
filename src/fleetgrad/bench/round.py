"""The time from a round's scheduled close until each of its agents holds the durable outcome."""

import math
from typing import Any

import numpy as np

from fleetgrad.bench.load_study.experiment import create_load_scenario, measure_load
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.errors import InputError


def run_round_benchmark(
    submissions: int = 3000,
    round_seconds: float = 5.0,
    rounds: int = 20,
    replicas: int = 3,
    cores_per_replica: int = 2,
    gateway_workers: int = 1,
    agents_per_generator: int = 3000,
) -> dict[str, Any]:
    """Submit precomputed gradients, 20% from colluders. A round must outlast the step's preparation.

    A generator process opens its agents' acknowledgements one after another, which is part of the time.
    """
    if agents_per_generator < 1:
        raise InputError(f"agents_per_generator={agents_per_generator} must be at least 1")
    measurement = measure_load(
        create_load_scenario(submissions, 1, round_seconds),
        submissions / round_seconds,
        rounds,
        replica_count=replicas,
        gateway_worker_count=gateway_workers,
        core_count=replicas * cores_per_replica,
        shares_cores=False,
        min_generator_count=math.ceil(submissions / agents_per_generator),
    )
    delays = [
        ack.unix_time - item.close_unix_time for item in measurement.rounds for ack in item.acknowledgements
    ]
    decision_count = sum(len(decode_manifest_table(item.body.manifest)) for item in measurement.rounds)
    return {
        "p99_seconds": float(np.quantile(delays, 0.99)),
        "median_seconds": float(np.median(delays)),
        "max_seconds": max(delays),
        "median_entry_seconds": float(
            np.median([r.entry_unix_time - r.close_unix_time for r in measurement.rounds])
        ),
        "unacknowledged_count": decision_count - len(delays),
        "submissions_per_round": len(delays) / len(measurement.rounds),
        "submissions_per_second": len(delays) / measurement.seconds,
        "committed_versions": sum(item.body.step is not None for item in measurement.rounds),
        "round_count": len(measurement.rounds),
        "cpu_seconds_by_process": measurement.cpu_seconds_by_process,
    }
