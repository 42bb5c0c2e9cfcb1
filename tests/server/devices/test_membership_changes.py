"""Stop counts while replicas are added and removed."""

import pytest

from fleetgrad.config.replica import Membership, ReplicaPhase, ReplicaRecord
from fleetgrad.deployment.addresses import create_address


def set_third_replica(cluster, phase, first_index, end_index=None):
    """The third replica never reports what its worker has granted."""
    addresses = [create_address(f"replica-{index}", f"host-{index}", 7400, 1) for index in range(3)]
    records = (*map(ReplicaRecord, addresses[:2]), ReplicaRecord(addresses[2], phase, first_index, end_index))
    cluster.counting.table.set_membership(Membership(1, records))


@pytest.mark.parametrize(("is_added_before_stop", "expected_count"), [(True, 3), (False, 0)])
def test_silent_new_replica_counts_only_from_its_addition(cluster, is_added_before_stop, expected_count):
    cluster.commit_commands("raise")
    first_index = cluster.coordinator.state.head_index + (0 if is_added_before_stop else 2)
    cluster.commit_commands("stop")
    set_third_replica(cluster, ReplicaPhase.JOINING, first_index)
    assert cluster.count_devices() == (expected_count, 0)


def test_leases_of_a_lost_replica_count_after_its_removal_until_they_expire(cluster):
    cluster.commit_commands("raise")
    set_third_replica(cluster, ReplicaPhase.REMOVED, 0, cluster.coordinator.state.head_index + 1)
    cluster.commit_commands("stop")
    for index in range(3):  # They report a release that has leases.
        cluster.fetch_policy(index)
    assert cluster.list_counts_around_expiry() == [(3, 0), (0, 0)]


def test_removed_replica_cannot_have_granted_a_later_share(cluster):
    set_third_replica(cluster, ReplicaPhase.REMOVED, 0, cluster.coordinator.state.head_index + 1)
    cluster.commit_commands("raise", "stop")
    assert cluster.count_devices() == (0, 0)
    assert cluster.counting.table.list_incomplete_workers(cluster.coordinator.state.head_index) == []
