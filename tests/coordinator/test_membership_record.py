"""Which changes of the membership record an operator may make."""

import itertools

import pytest
from msgspec.structs import replace

from fleetgrad.config.replica import Membership, ReplicaConfig, ReplicaPhase, ReplicaRecord
from fleetgrad.coordinator.membership import add_replica, choose_next_name, complete_changes, remove_replicas
from fleetgrad.deployment.addresses import create_address
from fleetgrad.errors import InputError

ADDRESSES = [create_address(f"replica-{index}", f"host-{index}", 7400, 1) for index in range(6)]
NAMES = [address.name for address in ADDRESSES]


def create_membership(count):
    return Membership(0, tuple(map(ReplicaRecord, ADDRESSES[:count])))


@pytest.mark.parametrize(
    ("count", "ready_count", "message"),
    [(2, 2, ""), (3, 3, ""), (3, 2, "not ready"), (4, 3, ""), (5, 5, "the limit")],
)
def test_addition_needs_a_spare_replica_afterwards(count, ready_count, message):
    arguments = create_membership(count), ADDRESSES[5], NAMES[:ready_count], 7
    if message:
        with pytest.raises(InputError, match=message):
            add_replica(*arguments)
    else:
        assert add_replica(*arguments).records[-1] == ReplicaRecord(ADDRESSES[5], ReplicaPhase.JOINING, 7)


@pytest.mark.parametrize(
    ("count", "ready_count", "removed_indexes", "message"),
    [
        (5, 5, [0, 1], ""),
        (5, 3, [3, 4], ""),
        (5, 3, [3], ""),
        (3, 2, [2], ""),
        (5, 4, [0, 4], ""),
        (4, 3, [0, 3], "would cost the quorum"),
        (5, 3, [0, 3, 4], "would cost the quorum"),
        (5, 4, [0], "would cost the quorum"),
        (3, 3, [0], "would cost the quorum"),
        (3, 2, [0], "would cost the quorum"),
        (3, 3, [0, 1], "would remain; add"),
        (3, 3, [5], "is not one of"),
    ],
)
def test_removal_keeps_a_spare_replica_if_there_was_one(count, ready_count, removed_indexes, message):
    names = [NAMES[index] for index in removed_indexes]
    arguments = create_membership(count), names, NAMES[:ready_count]
    if message:
        with pytest.raises(InputError, match=message):
            remove_replicas(*arguments)
    else:
        assert remove_replicas(*arguments).list_names(ReplicaPhase.LEAVING) == names


def test_late_requests_change_nothing_and_a_name_is_never_reused():
    joining = add_replica(create_membership(3), ADDRESSES[3], NAMES, 7)
    assert add_replica(joining, ADDRESSES[3], NAMES, 8) == joining
    with pytest.raises(InputError, match="replica-3 is still joining"):
        add_replica(joining, ADDRESSES[4], NAMES, 8)
    with pytest.raises(InputError, match="replica-3 is still joining"):
        remove_replicas(joining, NAMES[:1], NAMES)
    leaving = remove_replicas(joining, [NAMES[3]], NAMES)
    assert complete_changes(leaving, NAMES, NAMES, 9) == leaving
    removed = complete_changes(leaving, NAMES, NAMES[:3], 9)
    assert removed.records[3] == ReplicaRecord(ADDRESSES[3], ReplicaPhase.REMOVED, 7, 9)
    assert remove_replicas(removed, [NAMES[3]], NAMES) == removed
    with pytest.raises(InputError, match="is taken"):
        add_replica(removed, ADDRESSES[3], NAMES, 10)
    assert choose_next_name(removed) == NAMES[4]


def test_address_of_another_replica_is_refused():
    with pytest.raises(InputError, match="replica-0 uses base_port=7403"):
        add_replica(create_membership(3), create_address(NAMES[3], "host-0", 7403, 1), NAMES, 7)


def test_record_gives_the_replicas_and_the_file_their_addresses():
    moved = replace(ADDRESSES[1], host="moved")
    config = ReplicaConfig(NAMES[0], "0.0.0.0", 1, (ADDRESSES[0], moved, ADDRESSES[2]))
    applied = config.apply_membership(add_replica(create_membership(3), ADDRESSES[3], NAMES, 7))
    assert applied.peers == (moved, ADDRESSES[2], ADDRESSES[3])
    assert (applied.inactive_names, applied.majority_count) == ([NAMES[3]], 2)


@pytest.mark.parametrize("file_index", range(4))
@pytest.mark.parametrize("record_indexes", list(itertools.product(range(4), repeat=2)))
def test_peers_include_those_of_the_latest_source_and_none_that_a_record_removed(file_index, record_indexes):
    history = [create_membership(3)]
    for index in range(1, 4):  # replica-0 stays, and its peers are replaced
        joining = add_replica(history[-1], ADDRESSES[index + 2], NAMES, 1)
        leaving = remove_replicas(complete_changes(joining, NAMES, NAMES, 1), [NAMES[index]], NAMES)
        history.append(complete_changes(leaving, NAMES, [], 1))
    config = ReplicaConfig(NAMES[0], "0.0.0.0", 1, tuple(history[file_index].list_addresses()))
    applied = config.apply_membership(*(history[index] for index in record_indexes), None)
    latest_record = history[max(record_indexes)]
    assert set(applied.replicas) >= set(history[max(file_index, *record_indexes)].list_addresses())
    assert not {peer.name for peer in applied.peers} & set(latest_record.list_names(ReplicaPhase.REMOVED))
    assert applied.active_names == latest_record.list_names(ReplicaPhase.ACTIVE)
