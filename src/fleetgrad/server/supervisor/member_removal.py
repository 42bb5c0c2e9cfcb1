"""A conditional removal of an etcd member, which stays safe however long a process or request is delayed.

etcd's own removal is unconditional. So a removal is first decided by a compare-and-swap, and every supervisor
completes the last decision before it makes another. Member IDs are never reused, so a late request is either
that of the last decision or has no effect.

`removal/token` is written before the membership is compared. A decision needs it unchanged, and deletes it.
`removal/member` holds the member ID of the last decision.
"""

import secrets
from collections.abc import Sequence

from fleetgrad.storage.commit_log import REMOVAL_KEY_PREFIX
from fleetgrad.storage.etcd_client import (
    REQUEST_TIMEOUT_SECONDS,
    EtcdClient,
    EtcdError,
    MemberRecord,
    build_comparison,
    build_delete,
    build_get,
    build_put,
)

_TOKEN_KEY = REMOVAL_KEY_PREFIX + b"token"
_DECISION_KEY = REMOVAL_KEY_PREFIX + b"member"


def _encode_member_id(member_id: int) -> bytes:
    return b"%x" % member_id


async def complete_removal(etcd: EtcdClient) -> list[MemberRecord]:
    """Remove the member of the last decision if it still exists, and return the other members."""
    decision = (await etcd.read_local(build_get(_DECISION_KEY))).get_value(0)
    members = {_encode_member_id(member.id): member for member in await etcd.list_members()}
    if decision in members:
        await etcd.remove_member(members.pop(decision).id)
    return list(members.values())


async def remove_member_if_unchanged(
    etcd: EtcdClient, member_id: int, expected_members: Sequence[MemberRecord]
) -> list[MemberRecord]:
    """Remove `member_id` if the membership is `expected_members`, and return the other members.

    Raises:
        EtcdError: The membership has changed, or a request failed. The removal may still be decided.
    """
    token = secrets.token_bytes(16)
    await etcd.put_value(_TOKEN_KEY, token)
    if await complete_removal(etcd) == list(expected_members):
        decision = [build_put(_DECISION_KEY, _encode_member_id(member_id)), build_delete(_TOKEN_KEY)]
        comparison = build_comparison(_TOKEN_KEY, token)
        await etcd.run_transaction(comparison, decision, [], REQUEST_TIMEOUT_SECONDS)
    # The transaction's response does not show the decision: an earlier attempt may have succeeded.
    members = await complete_removal(etcd)
    if members != [member for member in expected_members if member.id != member_id]:
        raise EtcdError(f"the removal of member_id={member_id:x} conflicted with another replica's change")
    return members


async def confirm_voter(etcd: EtcdClient, member_id: int) -> bool:
    """Return whether `member_id` remains, and no removal that is based on an earlier listing can affect it.

    It stores no value, so it also works while etcd is over its quota.
    """
    await etcd.delete_key(_TOKEN_KEY, REQUEST_TIMEOUT_SECONDS)
    return any(member.id == member_id for member in await complete_removal(etcd))
