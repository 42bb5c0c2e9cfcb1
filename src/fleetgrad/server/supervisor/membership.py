"""Replacing a replica's etcd identity through the other members' quorum.

The old identity is retired: it stays a silent voter until the new one has caught up. With n replicas there
are always n or n - 1 voters, so the quorum is always exactly a majority of the replicas. Each step is
idempotent, and a crash between steps restarts them. Every removal goes through `member_removal`.
"""

import itertools
import time
from collections.abc import Collection, Sequence

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.errors import FleetgradError
from fleetgrad.server.supervisor.member_removal import (
    complete_removal,
    confirm_voter,
    remove_member_if_unchanged,
)
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, MemberRecord

_REJOIN_STALL_TIMEOUT_SECONDS = 10.0


def format_peer_url(replica: ReplicaEndpoints) -> str:
    return replica.format_url(replica.etcd_peer_port)


def _format_retired_url(name: str, member: MemberRecord) -> str:
    """Return a unique URL that reaches nothing. etcd refuses two members with the same URL."""
    return f"unix://retired-{name}-{member.id:x}:0"


def _format_moved_url(member: MemberRecord) -> str:
    return f"unix://moved-{member.id:x}:0"


def find_owner_names(members: Sequence[MemberRecord], config: ReplicaConfig) -> dict[int, str]:
    """Return the replica of each member, by member ID.

    A URL may have passed to another replica, so it decides only for a member that has no name yet, or for
    which a copy of its disk has published the name of another member.
    """
    published_names = [member.name for member in members]
    owner_names = {member.id: member.name for member in members}
    for member, replica in itertools.product(members, config.replicas):
        is_misnamed = published_names.count(member.name) > 1 and replica.name not in published_names
        if member.peer_urls[0] == _format_retired_url(replica.name, member) or (
            member.peer_urls[0] == format_peer_url(replica) and (is_misnamed or not member.name)
        ):
            owner_names[member.id] = replica.name
    return owner_names


async def _release_address(
    etcd: EtcdClient, config: ReplicaConfig, member: MemberRecord, owner_name: str
) -> None:
    """Take this replica's URL from the member of a peer that has moved."""
    if any(peer.name == owner_name and [format_peer_url(peer)] == member.peer_urls for peer in config.peers):
        raise FleetgradError(f"{owner_name} also has host={config.address.host}; move one of the two")
    await etcd.set_peer_url(member.id, _format_moved_url(member))


def _find_surplus_voter(
    members: Sequence[MemberRecord], config: ReplicaConfig, own_id: int | None = None
) -> MemberRecord | None:
    """Return a retired voter whose successor is a voter or `own_id`, unless too few voters would remain.

    One whose successor votes comes first, since a successor of release 0.6.0 removes it unconditionally.
    """
    voters = sorted((member for member in members if not member.is_learner), key=lambda member: member.id)
    if len(voters) < len(config.replicas):
        return None
    owner_names = find_owner_names(members, config)
    for learner_id in (None, own_id):
        names = [owner_names[m.id] for m in members if not m.is_learner or m.id == learner_id]
        for voter in voters:
            name = owner_names[voter.id]
            if names.count(name) > 1 and voter.peer_urls[0] == _format_retired_url(name, voter):
                return voter
    return None


async def remove_replaced_voter(etcd: EtcdClient, config: ReplicaConfig) -> None:
    """Complete the rejoin of a replica that failed after its promotion."""
    members = await etcd.list_members()
    if surplus := _find_surplus_voter(members, config):
        await remove_member_if_unchanged(etcd, surplus.id, members)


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
        members = await complete_removal(etcd)
        owner_names = find_owner_names(members, config)
        for member in members:
            if member.is_learner:
                # etcd admits one non-voter at a time, so an abandoned one would block every rejoin.
                name = owner_names[member.id]
                if name in reachable_names and self._may_be_catching_up(member, name in stalled_names):
                    raise FleetgradError(f"another replica is rejoining at {member.peer_urls[0]}")
                # If it runs an earlier release, its unconditional request for this removal may still arrive.
                if surplus := _find_surplus_voter(members, config, member.id):
                    members = await remove_member_if_unchanged(etcd, surplus.id, members)
                members = await remove_member_if_unchanged(etcd, member.id, members)
        for member in members:
            if not member.is_learner and owner_names[member.id] == config.name:
                await etcd.set_peer_url(member.id, _format_retired_url(config.name, member))
            elif not member.is_learner and member.peer_urls == [format_peer_url(config.address)]:
                await _release_address(etcd, config, member, owner_names[member.id])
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
    members = await complete_removal(etcd)
    own = next((member for member in members if member.id == member_id), None)
    if own is None:
        raise EtcdError(f"member_id={member_id:x} is not in the membership of {etcd.url}")
    peer_url = format_peer_url(config.address)
    owner_names = find_owner_names(members, config)
    for other in (member for member in members if member is not own):
        retired_url = _format_retired_url(config.name, other)
        if own.is_learner and owner_names[other.id] == config.name and other.peer_urls != [retired_url]:
            await etcd.set_peer_url(other.id, retired_url)  # Its machine has restarted since its retirement.
            return False
        if other.peer_urls == [peer_url] and other.is_learner:
            # A rejoin added it, and this disk was reinstated instead.
            await remove_member_if_unchanged(etcd, other.id, members)
            return False
        if other.peer_urls == [peer_url]:
            await _release_address(etcd, config, other, owner_names[other.id])
            return False
    if surplus := _find_surplus_voter(members, config, member_id):
        await remove_member_if_unchanged(etcd, surplus.id, members)
    elif own.is_learner:
        await etcd.promote_learner(member_id)
    elif own.peer_urls != [peer_url]:
        await etcd.set_peer_url(member_id, peer_url)
    else:
        # A peer that lost its URL may not reach the leader, and so cannot always set the new one itself.
        used_urls = {member.peer_urls[0] for member in members}
        for member, peer in itertools.product(members, config.peers):
            has_moved = owner_names[member.id] == peer.name and member.peer_urls == [
                _format_moved_url(member)
            ]
            if has_moved and format_peer_url(peer) not in used_urls:
                await etcd.set_peer_url(member.id, format_peer_url(peer))
        return await confirm_voter(etcd, member_id)
    return False
