"""Permission to act on the policy, which expires unless the cluster renews it.

Invariant: permission comes only from a request of the current boot that was sent after the last stop arrived.
`Lease` enforces the order of requests and stops, and `saved_lease.py` extends it across process restarts.
See journal/decisions/boot-bound-lease.md.
"""

import math

from fleetgrad.protocol.messages import (
    AnyReply,
    OutcomeCode,
    PollReply,
    Refusal,
    RefusalReason,
    Reply,
    Request,
)


def _reports_revocation(request: Request, reply: AnyReply) -> bool:
    if not isinstance(reply, Reply):
        return isinstance(reply, Refusal) and reply.reason == RefusalReason.REVOKED
    lacks_part = request.fetch is not None and reply.part is None
    return lacks_part or any(outcome.code == OutcomeCode.REVOKED for outcome in reply.outcomes)


def reports_unbounded_rollback(request: Request, reply: Reply | PollReply) -> bool:
    """Return True if `reply` reports a rollback without naming the head, so any version may be affected."""
    part = reply.part if isinstance(reply, Reply) else None
    return reply.is_rolled_back and not (request.fetch and part and request.fetch.is_answered_with_head(part))


def _reports_stop(request: Request, reply: AnyReply) -> bool:
    if isinstance(reply, Refusal):
        return bool(reply.stop_token)
    return not reply.may_act or reports_unbounded_rollback(request, reply)


class Lease:
    """Times are on the agent's monotonic clock."""

    __slots__ = ("_max_seconds", "_renewal_time", "_stop_time", "expiry_time", "is_revoked")

    def __init__(self, max_seconds: float = math.inf) -> None:
        self.expiry_time = -math.inf
        self.is_revoked = False
        """Permanent, because a cluster that was restored from a backup may have lost the revocation."""
        self._max_seconds = max_seconds
        self._stop_time = self._renewal_time = -math.inf

    def record_reply(self, request: Request, reply: AnyReply, sent_time: float, now: float) -> bool:
        """End the lease and return True at a stop. Renew it only if `request` was sent after the last stop.

        Requests that were in flight together may have been served in either order. The one that was sent last
        sets the expiry, also if that shortens the lease.
        """
        self.is_revoked |= _reports_revocation(request, reply)
        is_stop = self.is_revoked or _reports_stop(request, reply)
        if is_stop:
            self.expiry_time, self._stop_time = -math.inf, now
        elif (
            (isinstance(reply, PollReply) or (isinstance(reply, Reply) and reply.part is not None))
            and sent_time > self._stop_time
            and sent_time >= self._renewal_time
        ):
            self._renewal_time = sent_time
            self.expiry_time = sent_time + min(reply.lease_seconds, self._max_seconds)
        return is_stop
