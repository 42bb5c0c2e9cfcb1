"""Noticing that the quorum was lost during this replica's rejoin, so that its member cannot help to elect."""

import asyncio
import time
from collections.abc import Sequence

import aiohttp

from fleetgrad.server.supervisor.reports import ReplicaReport
from fleetgrad.storage.etcd_client import REQUEST_TIMEOUT_SECONDS

_CONFIRMATION_SECONDS = 10.0
"""A voter may look like a non-voter until it has replayed its log, or has heard of its promotion."""


class NonVoterDetector:
    def __init__(self, session: aiohttp.ClientSession, peer_url: str) -> None:
        """`peer_url` is the local member's, which lists the members without a quorum."""
        self._session, self._url = session, f"{peer_url}/members"
        self._start_time: float | None = None

    async def _is_absent_from_voters(self, member_id: int) -> bool:
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS), self._session.get(self._url) as response:
                members = await response.json()
        except (aiohttp.ClientError, OSError):
            return False
        return all(member["id"] != member_id or member.get("isLearner") for member in members or ())

    async def detect_non_voter(
        self, member_id: int, own: ReplicaReport, peers: Sequence[ReplicaReport]
    ) -> bool:
        """Only a peer with a suspect disk needs to know, and only while nobody has a quorum."""
        is_relevant = any(p.marker.defect for p in peers) and not any(r.has_quorum for r in (own, *peers))
        if not (is_relevant and member_id and await self._is_absent_from_voters(member_id)):
            self._start_time = None
            return False
        self._start_time = self._start_time or time.monotonic()
        return time.monotonic() - self._start_time > _CONFIRMATION_SECONDS
