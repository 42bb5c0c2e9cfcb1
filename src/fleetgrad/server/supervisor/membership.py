"""Replacing a replica's etcd identity through the other members' quorum.

The old identity stays a silent voter until the new one has caught up, so the quorum never falls below a
majority of the configured replicas. Each step is idempotent, and a crash between steps restarts them.
"""

from collections.abc import Collection

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, MemberRecord


def format_peer_url(replica: ReplicaEndpoints) -> str:
    return replica.format_url(replica.etcd_peer_port)


def _format_retired_url(replica: ReplicaEndpoints, member: MemberRecord) -> str:
    """Return a unique URL that reaches nothing. etcd refuses two members with the same URL."""
    return f"unix://retired-{replica.name}-{member.id:x}:0"


def _is_identity_of(member: MemberRecord, replica: ReplicaEndpoints) -> bool:
    urls = (format_peer_url(replica), _format_retired_url(replica, member))
    return member.name == replica.name or member.peer_urls[0] in urls


async def add_new_identity(
    etcd: EtcdClient, config: ReplicaConfig, reachable_names: Collection[str]
) -> dict[str, str]:
    """Add a non-voting member for this replica, and return every member's peer URL by name.

    Args:
        etcd: A peer's member that has a quorum.
        reachable_names: The peers whose supervisors answer.
    """
    address = config.address
    reachable_peers = [peer for peer in config.peers if peer.name in reachable_names]
    for member in await etcd.list_members():
        if member.is_learner:
            # etcd admits one non-voter at a time, so an abandoned one would block every rejoin.
            if any(_is_identity_of(member, peer) for peer in reachable_peers):
                raise EtcdError(f"another replica is rejoining at {member.peer_urls[0]}")
            await etcd.remove_member(member.id)
        elif _is_identity_of(member, address):
            await etcd.set_peer_url(member.id, _format_retired_url(address, member))
    peer_url = format_peer_url(address)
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
    obsolete = [m for m in members if m is not own and _is_identity_of(m, config.address)]
    peer_url = format_peer_url(config.address)
    # With three replicas, removing first is safe: two voters still need two votes. With five, two
    # replicas that both removed first would leave three voters, who commit with two.
    if own.is_learner and len(config.replicas) > 3:
        await etcd.promote_learner(member_id)
    elif obsolete:
        await etcd.remove_member(obsolete[0].id)
    elif own.is_learner:
        await etcd.promote_learner(member_id)
    elif own.peer_urls != [peer_url]:
        await etcd.set_peer_url(member_id, peer_url)
    else:
        return True
    return False
