"""Sustained submissions per second: authenticated, filtered, committed and acknowledged."""

from collections import Counter
from typing import Any

from fleetgrad.bench.load_study.experiment import create_load_scenario, measure_load
from fleetgrad.coordinator.manifest import decode_manifest_table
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
    busy_processes: bool = False,
) -> dict[str, Any]:
    """Offer precomputed gradients, 20% from colluders, in bursts to a cluster that shares `cores` cores.

    Only `loaded_replicas` of the replicas get requests, by default all. Fewer show what one gateway carries.
    With `busy_processes`, a process that never sleeps competes for each of those cores during the load.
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
        allows_pauses=True,
        has_busy_processes=busy_processes,
    )
    counts = Counter(
        ack.code.name.lower()
        for item in measurement.rounds
        if item.body.step
        for ack in item.acknowledgements
    )
    return {
        "submissions_per_second": (counts["applied"] + counts["filtered"]) / measurement.seconds,
        "offered_rate": offered_rate,
        "limited_by": ", ".join(measurement.utilization.list_saturated_stages()) or "offered_rate",
        "utilization": vars(measurement.utilization),
        "seconds": measurement.seconds,
        "unacknowledged_count": sum(
            len(decode_manifest_table(item.body.manifest)) - len(item.acknowledgements)
            for item in measurement.rounds
        ),
        "outcome_counts": dict(counts),
        "committed_versions": sum(item.body.step is not None for item in measurement.rounds),
        "round_count": len(measurement.rounds),
        "cpu_seconds_by_process": measurement.cpu_seconds_by_process,
    }
