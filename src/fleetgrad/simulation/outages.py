"""The replica outages of a scenario, as agents and the learner notice them in virtual time."""

from collections.abc import Sequence

from fleetgrad.config.scenario import SIMULATED_REPLICA_COUNT, ReplicaOutage


def find_failed_replicas(outages: Sequence[ReplicaOutage], time: float) -> set[int]:
    return {
        replica_index
        for outage in outages
        if 0 <= time - 3600 * outage.start_hours < outage.duration_seconds
        for replica_index in outage.replica_indexes
    }


def has_quorum(failed_replicas: set[int]) -> bool:
    return 2 * len(failed_replicas) < SIMULATED_REPLICA_COUNT


def list_total_outage_times(outages: Sequence[ReplicaOutage]) -> list[float]:
    """Return the sorted times at which the last replica fails and pending submissions are lost."""
    start_times = sorted(3600 * outage.start_hours for outage in outages)
    return [t for t in start_times if len(find_failed_replicas(outages, t)) == SIMULATED_REPLICA_COUNT]
