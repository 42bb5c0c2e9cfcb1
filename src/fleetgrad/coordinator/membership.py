"""The transitions of the membership record: which changes an operator may make, and when they are complete.

A replica is `JOINING`, then `ACTIVE`, then `LEAVING`, then `REMOVED`, and its name is never used again.
The record changes before etcd's membership does, and again afterwards. So every voter is in the record, and
etcd's quorum is never smaller than a majority of the active replicas.

Invariant: no removal is accepted that leaves a cluster that could lose a replica unable to lose one. The
command and the supervisors both judge one voter's removal at a time, with `is_removal_safe`.
"""

from collections.abc import Collection

from msgspec.structs import replace

from fleetgrad.config.replica import (
    MAX_REPLICA_COUNT,
    MIN_REPLICA_COUNT,
    Membership,
    ReplicaEndpoints,
    ReplicaPhase,
    ReplicaRecord,
    compute_majority,
)
from fleetgrad.errors import InputError
from fleetgrad.protocol.addresses import ListedAddress, encode_address_list, summarize_address_list


def encode_device_addresses(membership: Membership) -> tuple[bytes, bytes]:
    """Return the address list for devices, newest first, and its summary."""
    address_list = encode_address_list(
        ListedAddress(
            r.phase is ReplicaPhase.ACTIVE,
            r.address.agent_udp_port,
            r.address.agent_http_port,
            r.address.host,
        )
        for r in reversed(membership.records)
    )
    return address_list, summarize_address_list(address_list)


def count_spare_replicas(ready_count: int, voter_count: int) -> int:
    """Return how many of the ready voters may fail without costing the quorum."""
    return ready_count - compute_majority(voter_count)


def is_removal_safe(ready_count: int, voter_count: int, is_ready: bool) -> bool:
    """Return whether one of the voters may leave. Those that are not ready leave first."""
    spare_count = count_spare_replicas(ready_count, voter_count)
    return count_spare_replicas(ready_count - is_ready, voter_count - 1) >= max(0, min(1, spare_count))


def _list_ports(address: ReplicaEndpoints) -> set[int]:
    return {
        address.agent_udp_port,
        address.agent_http_port,
        address.admin_port,
        address.metrics_port,
        address.supervisor_port,
        address.archiver_port,
        address.etcd_client_port,
        address.etcd_peer_port,
        *address.gateway_ports,
    }


def find_port_conflict(membership: Membership, address: ReplicaEndpoints) -> str:
    """Return the name of a replica that uses one of the ports of `address`, or an empty string."""
    for other in membership.list_addresses():
        if other.host == address.host and _list_ports(other) & _list_ports(address):
            return other.name
    return ""


def choose_next_name(membership: Membership) -> str:
    names = {record.address.name for record in membership.records}
    numbers = [int(suffix) for name in names if (suffix := name.rpartition("-")[2]).isdecimal()]
    return f"replica-{max(numbers, default=-1) + 1}"


def _change_phases(membership: Membership, phases: dict[str, ReplicaPhase], next_index: int) -> Membership:
    def change_record(record: ReplicaRecord) -> ReplicaRecord:
        if (phase := phases.get(record.address.name)) is None:
            return record
        return replace(record, phase=phase, end_index=next_index if phase is ReplicaPhase.REMOVED else None)

    if not phases:
        return membership
    return Membership(membership.version + 1, tuple(map(change_record, membership.records)))


def _check_no_replica_is(membership: Membership, phase: ReplicaPhase, except_names: Collection[str]) -> None:
    for name in membership.list_names(phase):
        if name not in except_names:
            advice = "start it, or remove it" if phase is ReplicaPhase.JOINING else "wait for that"
            raise InputError(f"{name} is still {phase}; {advice} first")


def add_replica(
    membership: Membership, address: ReplicaEndpoints, ready_names: Collection[str], next_index: int
) -> Membership:
    """Return the record with `address` as `JOINING`. It is unchanged if it has that address already.

    Args:
        ready_names: The replicas that vote and are up to date.
        next_index: No entry with the result has a lower index.
    """
    if address in membership.list_addresses():
        return membership
    if membership.get_phase(address.name):
        raise InputError(f"name={address.name!r} is taken, perhaps by a concurrent command; try again")
    for phase in (ReplicaPhase.JOINING, ReplicaPhase.LEAVING):
        _check_no_replica_is(membership, phase, ())
    if other_name := find_port_conflict(membership, address):
        raise InputError(f"{other_name} uses base_port={address.agent_udp_port} of host={address.host}")
    names = membership.list_names(ReplicaPhase.ACTIVE)
    unready_names = [name for name in names if name not in ready_names]
    if len(names) >= MAX_REPLICA_COUNT:
        raise InputError(f"the cluster has replica_count={len(names)}, which is the limit; remove one first")
    if count_spare_replicas(len(names) - len(unready_names) + 1, len(names) + 1) < 1:
        raise InputError(
            f"replicas={unready_names} are not ready, so the quorum would depend on the new replica; "
            "repair them, or run `fleetgrad cluster remove` for them first"
        )
    record = ReplicaRecord(address, ReplicaPhase.JOINING, next_index)
    return Membership(membership.version + 1, (*membership.records, record))


def remove_replicas(
    membership: Membership, names: Collection[str], ready_names: Collection[str]
) -> Membership:
    """Return the record with `names` as `LEAVING`. Those that are leaving or removed are unchanged."""
    for name in names:
        if membership.get_phase(name) is None:
            known_names = [address.name for address in membership.list_addresses()]
            raise InputError(f"name={name!r} is not one of replicas={known_names}")
    active_names = set(membership.list_names(ReplicaPhase.ACTIVE))
    if leaving_names := active_names.intersection(names):
        if leaving_names.intersection(ready_names):  # A joining replica waits for those that are not ready.
            _check_no_replica_is(membership, ReplicaPhase.JOINING, names)
        remaining_names = active_names.difference(names)
        if len(remaining_names) < MIN_REPLICA_COUNT:
            raise InputError(f"only replicas={sorted(remaining_names)} would remain; add a replica first")
        ready_count, voter_count = len(active_names.intersection(ready_names)), len(active_names)
        for is_ready in sorted(name in ready_names for name in leaving_names):
            if not is_removal_safe(ready_count, voter_count, is_ready):
                raise InputError(
                    f"only replicas={sorted(remaining_names.intersection(ready_names))} of "
                    f"{sorted(remaining_names)} would remain ready, so one failure would cost the quorum; "
                    "add or repair a replica first, or remove only those that are not ready"
                )
            ready_count, voter_count = ready_count - is_ready, voter_count - 1
    present_names = membership.list_names(ReplicaPhase.JOINING, ReplicaPhase.ACTIVE)
    return _change_phases(membership, {n: ReplicaPhase.LEAVING for n in names if n in present_names}, 0)


def complete_changes(
    membership: Membership, ready_names: Collection[str], member_names: Collection[str], next_index: int
) -> Membership:
    """Activate a joining replica that votes, and remove each leaving one that is not in `member_names`.

    Args:
        member_names: The replicas that have an etcd member.
        next_index: It exceeds the head of the log at the time when those members were listed.
    """
    phases = {n: ReplicaPhase.ACTIVE for n in membership.list_names(ReplicaPhase.JOINING) if n in ready_names}
    for name in membership.list_names(ReplicaPhase.LEAVING):
        if name not in member_names:
            phases[name] = ReplicaPhase.REMOVED
    return _change_phases(membership, phases, next_index)
