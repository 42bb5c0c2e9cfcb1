"""Serving `cluster add` and `cluster remove`, and recording when etcd's membership has followed."""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from typing import NoReturn

from fleetgrad.config.replica import Membership, ReplicaConfig, ReplicaPhase
from fleetgrad.coordinator.entries import COMMIT_ID_SIZE
from fleetgrad.coordinator.membership import add_replica, complete_changes, remove_replicas
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.supervisor.reconciler import find_owner_names
from fleetgrad.server.supervisor.reports import ReplicaReport, ReplicaState, list_ready_names
from fleetgrad.storage.commit_log import CommitLog

_POLL_SECONDS = 0.25

CommitWrite = Callable[[api.WriteRequest], Awaitable[object]]

logger = logging.getLogger(__name__)


class MembershipService:
    def __init__(
        self,
        config: ReplicaConfig,
        follower: ArchiveFollower,
        log: CommitLog,
        fetch_reports: Callable[[], Awaitable[dict[str, ReplicaReport | None]]],
    ) -> None:
        self._config, self._follower, self._log, self._fetch_reports = config, follower, log, fetch_reports

    def get_membership(self) -> Membership:
        return self._config.resolve_membership(self._follower.state.membership)

    async def _fetch_ready_names(self) -> list[str]:
        reports = (await self._fetch_reports()).values()
        return list_ready_names([r for r in reports if r and r.state is ReplicaState.READY], None)

    async def _commit_change(self, parent: Membership, changed: Membership, commit: CommitWrite) -> None:
        if changed != parent:
            write_id = api.WriteId(os.urandom(COMMIT_ID_SIZE), self._follower.state.head_index)
            await commit(api.CommitMembership(write_id, changed))

    async def change_membership(self, request: api.ChangeMembership, commit: CommitWrite) -> Membership:
        """The archive must be up to date. A repeated request changes nothing: names are never reused."""
        if self._follower.state.log_format < 2:
            raise api.UnavailableError(
                "a change of membership needs log_format=2; upgrade every replica first"
            )
        membership, next_index = self.get_membership(), self._follower.state.head_index + 1
        ready_names = await self._fetch_ready_names()
        if request.added_address:
            changed = add_replica(membership, request.added_address, ready_names, next_index)
        else:
            changed = remove_replicas(membership, request.removed_names, ready_names)
        await self._commit_change(membership, changed, commit)
        return changed

    async def _complete_changes(self, commit: CommitWrite) -> None:
        """The first confirmation makes the list of members current, and the second the head after it."""
        membership = self.get_membership()
        await self._log.confirm_head()
        members = await self._log.etcd.list_members()
        member_names = find_owner_names(members, self._config.apply_membership(membership)).values()
        next_index = await self._log.confirm_head() + 1
        changed = complete_changes(membership, await self._fetch_ready_names(), member_names, next_index)
        await self._commit_change(membership, changed, commit)

    async def complete_changes_forever(self, commit: CommitWrite) -> NoReturn:
        """Every replica tries, and the first entry wins."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if self.get_membership().list_names(ReplicaPhase.JOINING, ReplicaPhase.LEAVING):
                try:
                    await self._complete_changes(commit)
                except FleetgradError as error:
                    logger.debug("the change of membership is not recorded yet: %s", error)
                await asyncio.sleep(_POLL_SECONDS)
