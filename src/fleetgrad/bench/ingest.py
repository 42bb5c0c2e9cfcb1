"""Sustained submissions per second: authenticated, filtered, committed and acknowledged."""

from collections import Counter
from typing import Any

from fleetgrad.bench.load_study.experiment import create_load_scenario, measure_load

_WINDOW_ROUNDS = 4


def run_ingest_benchmark(
    offered_rate: int = 14_000,
    round_seconds: float = 2.0,
    rounds: int = 15,
    replicas: int = 3,
    gateway_workers: int = 2,
    cores: int = 8,
) -> dict[str, Any]:
    """Offer precomputed gradients, 20% from colluders, in bursts to a cluster that shares `cores` cores."""
    scenario = create_load_scenario(round(offered_rate * round_seconds), _WINDOW_ROUNDS, round_seconds)
    measurement = measure_load(
        scenario,
        offered_rate,
        rounds,
        replica_count=replicas,
        gateway_worker_count=gateway_workers,
        core_count=cores,
        shares_cores=True,
    )
    counts = Counter(ack.code.name.lower() for item in measurement.rounds for ack in item.acknowledgements)
    return {
        "submissions_per_second": (counts["applied"] + counts["filtered"]) / measurement.seconds,
        "offered_rate": offered_rate,
        "seconds": measurement.seconds,
        "outcome_counts": dict(counts),
        "committed_versions": sum(item.body.step is not None for item in measurement.rounds),
        "round_count": len(measurement.rounds),
        "cpu_seconds_by_process": measurement.cpu_seconds_by_process,
    }
