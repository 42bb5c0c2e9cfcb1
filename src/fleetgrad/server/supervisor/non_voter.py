"""Noticing that the quorum was lost during this replica's rejoin, so that its member cannot help to elect."""

import asyncio
import time

import aiohttp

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

    async def detect_non_voter(self, member_id: int, is_relevant: bool) -> bool:
        if not (is_relevant and member_id and await self._is_absent_from_voters(member_id)):
            self._start_time = None
            return False
        self._start_time = self._start_time or time.monotonic()
        return time.monotonic() - self._start_time > _CONFIRMATION_SECONDS
