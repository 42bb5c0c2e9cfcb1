"""The member lists that etcd serves on its peer ports, even without a quorum or a working disk.

A joining etcd takes its own ID from the first list that it gets, in the order of the peers' URLs.
"""

import asyncio
import time
from collections.abc import Sequence
from typing import Any

import aiohttp

from fleetgrad.errors import FleetgradError
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_client import MemberRecord

_CONFIRMATION_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.1


async def fetch_member_list(
    session: aiohttp.ClientSession, peer_url: str, timeout_seconds: float
) -> list[dict[str, Any]] | None:
    """Return None if the member at `peer_url` does not answer."""
    try:
        async with asyncio.timeout(timeout_seconds), session.get(f"{peer_url}/members") as response:
            return await response.json() or []
    except (aiohttp.ClientError, OSError):
        return None


async def _confirm_learner(session: aiohttp.ClientSession, peer_url: str, learner_id: int) -> bool:
    """Return whether the member at `peer_url` lists `learner_id` within the timeout."""
    deadline = time.monotonic() + _CONFIRMATION_TIMEOUT_SECONDS
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        members = await fetch_member_list(session, peer_url, remaining_seconds)
        if any(member["id"] == learner_id for member in members or ()):
            return True
        await asyncio.sleep(_POLL_SECONDS)
    return False


async def find_outdated_voters(
    session: aiohttp.ClientSession,
    peers: Sequence[ReplicaReport],
    majority_count: int,
    members: Sequence[MemberRecord],
    learner_id: int,
) -> list[MemberRecord]:
    """Return the voters that could give a joining etcd another ID than `learner_id`.

    Raises:
        FleetgradError: The quorum could depend on their URLs.
    """
    voters = [m for m in members if not m.is_learner and m.peer_urls[0].startswith("https:")]
    results = await asyncio.gather(*(_confirm_learner(session, v.peer_urls[0], learner_id) for v in voters))
    outdated = [voter for voter, is_current in zip(voters, results, strict=True) if not is_current]
    current_names = [voter.name for voter in voters if voter not in outdated]
    has_leader = any(peer.etcd_role is EtcdRole.LEADER and peer.name in current_names for peer in peers)
    if outdated and not (has_leader and len(current_names) >= majority_count):
        names = sorted(voter.name for voter in outdated)
        raise FleetgradError(f"cannot rejoin: etcd on replicas={names} does not confirm the new member")
    return outdated
