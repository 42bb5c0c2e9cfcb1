"""Sustained submissions per second: authenticated, filtered, committed and acknowledged."""

from collections import Counter
from typing import Any

from fleetgrad.bench.load_study.experiment import create_load_scenario, measure_load
from fleetgrad.errors import InputError

_WINDOW_ROUNDS = 4


def run_ingest_benchmark(
    offered_rate: int = 14_000,
    round_seconds: float = 2.0,
    rounds: int = 15,
    replicas: int = 3,
    gateway_workers: int = 2,
    cores: int = 8,
    loaded_replicas: int | None = None,
) -> dict[str, Any]:
    """Offer precomputed gradients, 20% from colluders, in bursts to a cluster that shares `cores` cores.

    Only `loaded_replicas` of the replicas get requests, by default all. Fewer show what one gateway carries.
    `limited_by` names the saturated stages. Without any, a higher `offered_rate` gives a higher throughput.
    """
    if loaded_replicas is not None and not 1 <= loaded_replicas <= replicas:
        raise InputError(f"loaded_replicas={loaded_replicas} must be from 1 to replicas={replicas}")
    scenario = create_load_scenario(round(offered_rate * round_seconds), _WINDOW_ROUNDS, round_seconds)
    measurement = measure_load(
        scenario,
        offered_rate,
        rounds,
        replica_count=replicas,
        gateway_worker_count=gateway_workers,
        core_count=cores,
        shares_cores=True,
        loaded_replica_count=loaded_replicas,
    )
    counts = Counter(ack.code.name.lower() for item in measurement.rounds for ack in item.acknowledgements)
    return {
        "submissions_per_second": (counts["applied"] + counts["filtered"]) / measurement.seconds,
        "offered_rate": offered_rate,
        "limited_by": ", ".join(measurement.utilization.list_saturated_stages()) or "offered_rate",
        "utilization": vars(measurement.utilization),
        "seconds": measurement.seconds,
        "outcome_counts": dict(counts),
        "committed_versions": sum(item.body.step is not None for item in measurement.rounds),
        "round_count": len(measurement.rounds),
        "cpu_seconds_by_process": measurement.cpu_seconds_by_process,
    }
