"""Applying `reconciler`'s changes to etcd, safely however long a process or a request is delayed.

etcd's own removal is unconditional. So a removal is first decided by a compare-and-swap, and every supervisor
completes the last decision before it lists the members. Member IDs are never reused, so a late request is
either that of the last decision or has no effect.

`removal/token` is written before the membership is compared. A decision needs it unchanged, and deletes it.
`removal/member` holds the member ID of the last decision.
"""

import secrets
import time
from collections.abc import Callable, Sequence

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.server.supervisor import reconciler
from fleetgrad.server.supervisor.recovery import list_stalled_names
from fleetgrad.server.supervisor.reports import ReplicaReport, list_ready_names
from fleetgrad.storage.commit_log import REMOVAL_KEY_PREFIX
from fleetgrad.storage.etcd_client import (
    REQUEST_TIMEOUT_SECONDS,
    EtcdClient,
    MemberIdentity,
    MemberRecord,
    build_comparison,
    build_delete,
    build_get,
    build_put,
)

_TOKEN_KEY = REMOVAL_KEY_PREFIX + b"token"
_DECISION_KEY = REMOVAL_KEY_PREFIX + b"member"
_REJOIN_STALL_TIMEOUT_SECONDS = 10.0
"""It covers the time between the addition of a member and the start of its process."""


async def _list_members(etcd: EtcdClient) -> list[MemberRecord]:
    """Remove the member of the last decision if it still exists, and return the others."""
    decision = (await etcd.read_local(build_get(_DECISION_KEY))).get_value(0)
    members = {b"%x" % member.id: member for member in await etcd.list_members()}
    if decision in members:
        await etcd.remove_member(members.pop(decision).id)
    return list(members.values())


async def _decide_removal(etcd: EtcdClient, member_id: int, expected_members: Sequence[MemberRecord]) -> None:
    token = secrets.token_bytes(16)
    await etcd.put_value(_TOKEN_KEY, token)
    if await _list_members(etcd) == expected_members:
        decision = [build_put(_DECISION_KEY, b"%x" % member_id), build_delete(_TOKEN_KEY)]
        await etcd.run_transaction(build_comparison(_TOKEN_KEY, token), decision, [], REQUEST_TIMEOUT_SECONDS)


async def _confirm_members(etcd: EtcdClient, expected_members: Sequence[MemberRecord]) -> bool:
    """Afterwards no removal can be decided from an earlier listing. It works while etcd is over its quota."""
    await etcd.delete_key(_TOKEN_KEY, REQUEST_TIMEOUT_SECONDS)
    return await _list_members(etcd) == expected_members


class MemberReconciler:
    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        self._progress_times: dict[int, float] = {}
        """By the ID of the non-voter."""

    def _list_progressing_names(
        self, members: Sequence[MemberRecord], config: ReplicaConfig, peers: Sequence[ReplicaReport]
    ) -> list[str]:
        now, owner_names = self._read_clock(), reconciler.find_owner_names(members, config)
        for member in (member for member in members if member.is_learner):
            name = owner_names[member.id]
            if name not in list_stalled_names(peers) or member.id not in self._progress_times:
                self._progress_times = {member.id: now}
            if now - self._progress_times[member.id] < _REJOIN_STALL_TIMEOUT_SECONDS:
                return [peer.name for peer in peers if peer.name == name]
        return []

    async def reconcile_members(
        self,
        etcd: EtcdClient,
        config: ReplicaConfig,
        reports: Sequence[ReplicaReport],
        own_id: int | None = None,
        is_adopted: bool = False,
    ) -> MemberIdentity | None:
        """Apply changes until none is left. Without `own_id`, return the identity of a new non-voter.

        Args:
            etcd: A member that has a quorum.
            reports: Of the supervisors that answer.
            own_id, is_adopted: See `MembershipView`.

        Raises:
            FleetgradError: A change must wait, or a request failed. The next call continues.
        """
        peers = [report for report in reports if report.name != config.name]
        ready_names = list_ready_names(reports, config.membership)
        while True:
            members = await _list_members(etcd)
            progressing_names = self._list_progressing_names(members, config, peers)
            view = reconciler.MembershipView(
                config, members, own_id, is_adopted, ready_names, progressing_names
            )
            match reconciler.decide_change(view):
                case reconciler.Wait(reason):
                    raise FleetgradError(reason)
                case reconciler.AddLearner(peer_url):
                    return await etcd.add_learner(peer_url)
                case reconciler.SetUrl(member_id, peer_url):
                    await etcd.set_peer_url(member_id, peer_url)
                case reconciler.Remove(member_id):
                    await _decide_removal(etcd, member_id, members)
                case reconciler.Promote(member_id):
                    if await _confirm_members(etcd, members):
                        await etcd.promote_learner(member_id)
                case reconciler.TransferLeadership(member_id):
                    await etcd.transfer_leadership(member_id)
                    return None
                case None if is_adopted or await _confirm_members(etcd, members):
                    return None
