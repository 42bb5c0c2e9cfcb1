"""Replacing a replica's etcd identity through the other members' quorum.

The old identity is retired: it stays a silent voter until the new one has caught up. With n replicas there
are always n or n - 1 voters, so the quorum is always exactly a majority of the replicas. Each step is
idempotent, and a crash between steps restarts them.
"""

import time
from collections.abc import Collection, Sequence

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, MemberRecord

_REJOIN_STALL_TIMEOUT_SECONDS = 10.0


def format_peer_url(replica: ReplicaEndpoints) -> str:
    return replica.format_url(replica.etcd_peer_port)


def _format_retired_url(name: str, member: MemberRecord) -> str:
    """Return a unique URL that reaches nothing. etcd refuses two members with the same URL."""
    return f"unix://retired-{name}-{member.id:x}:0"


def get_replica_name(member: MemberRecord, config: ReplicaConfig) -> str:
    """The URL has precedence, since a copy of the member's disk can publish another name for it."""
    for replica in config.replicas:
        if member.peer_urls[0] in (format_peer_url(replica), _format_retired_url(replica.name, member)):
            return replica.name
    return member.name


def _find_surplus_voter(members: Sequence[MemberRecord], config: ReplicaConfig) -> MemberRecord | None:
    """Return a retired voter that has a successor in `members`, unless too few voters would remain.

    One whose successor votes comes first. So all callers choose the same, and cannot remove two at once.
    """
    voters = sorted((member for member in members if not member.is_learner), key=lambda member: member.id)
    if len(voters) < len(config.replicas):
        return None
    for successors in (voters, members):
        names = [get_replica_name(member, config) for member in successors]
        for voter in voters:
            name = get_replica_name(voter, config)
            if names.count(name) > 1 and voter.peer_urls[0] == _format_retired_url(name, voter):
                return voter
    return None


async def remove_replaced_voter(etcd: EtcdClient, config: ReplicaConfig) -> None:
    """Complete the rejoin of a replica that failed after its promotion."""
    if surplus := _find_surplus_voter([m for m in await etcd.list_members() if not m.is_learner], config):
        await etcd.remove_member(surplus.id)


class Rejoiner:
    def __init__(self, config: ReplicaConfig) -> None:
        self._config = config
        self._progress_times: dict[int, float] = {}
        """By the ID of another replica's non-voter."""

    def _may_be_catching_up(self, member: MemberRecord, is_stalled: bool) -> bool:
        """The timeout covers the time between the addition of a member and the start of its process."""
        if not is_stalled or member.id not in self._progress_times:
            self._progress_times = {member.id: time.monotonic()}
        return time.monotonic() - self._progress_times[member.id] < _REJOIN_STALL_TIMEOUT_SECONDS

    async def add_new_identity(
        self, etcd: EtcdClient, reachable_names: Collection[str], stalled_names: Collection[str]
    ) -> dict[str, str]:
        """Add a non-voting member for this replica, and return every member's peer URL by name.

        Args:
            etcd: A peer's member that has a quorum.
            reachable_names: The peers whose supervisors answer.
            stalled_names: Those of them that cannot complete a rejoin at present.
        """
        config = self._config
        members = await etcd.list_members()
        for member in members:
            if member.is_learner:
                # etcd admits one non-voter at a time, so an abandoned one would block every rejoin.
                name = get_replica_name(member, config)
                if name in reachable_names and self._may_be_catching_up(member, name in stalled_names):
                    raise FleetgradError(f"another replica is rejoining at {member.peer_urls[0]}")
                await etcd.remove_member(member.id)
        for member in members:
            if not member.is_learner and get_replica_name(member, config) == config.name:
                await etcd.set_peer_url(member.id, _format_retired_url(config.name, member))
        peer_url = format_peer_url(config.address)
        return {
            config.name if member.peer_urls == [peer_url] else f"{member.id:x}": member.peer_urls[0]
            for member in await etcd.add_learner(peer_url)
        }


async def adopt_identity(etcd: EtcdClient, config: ReplicaConfig, member_id: int) -> bool:
    """Make `member_id` a voter at the configured address, and this replica's only identity.

    Returns:
        Whether the membership was already in that state.
    """
    members = await etcd.list_members()
    own = next((member for member in members if member.id == member_id), None)
    if own is None:
        raise EtcdError(f"member_id={member_id:x} is not in the membership of {etcd.url}")
    peer_url = format_peer_url(config.address)
    if surplus := _find_surplus_voter([m for m in members if m is own or not m.is_learner], config):
        await etcd.remove_member(surplus.id)
    elif own.is_learner:
        await etcd.promote_learner(member_id)
    elif own.peer_urls != [peer_url]:
        await etcd.set_peer_url(member_id, peer_url)
    else:
        return True
    return False
