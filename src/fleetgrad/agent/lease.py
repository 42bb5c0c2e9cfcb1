"""Permission to act on the policy, which expires unless the cluster renews it. See journal/lease.md."""

import math

from fleetgrad.protocol.messages import OutcomeCode, Refusal, RefusalReason, Reply, Request


def _reports_revocation(request: Request, reply: Reply | Refusal) -> bool:
    if isinstance(reply, Refusal):
        return reply.reason == RefusalReason.REVOKED
    lacks_part = request.fetch is not None and reply.part is None
    return lacks_part or any(outcome.code == OutcomeCode.REVOKED for outcome in reply.outcomes)


def reports_unbounded_rollback(request: Request, reply: Reply) -> bool:
    """Return True if `reply` reports a rollback without naming the head, so any version may be affected."""
    names_head = request.fetch and reply.part and request.fetch.is_answered_with_head(reply.part)
    return reply.is_rolled_back and not names_head


class Lease:
    """Times are on the agent's monotonic clock."""

    __slots__ = ("_duration_seconds", "_stop_time", "expiry_time", "is_revoked")

    def __init__(self, duration_seconds: float) -> None:
        self.expiry_time = -math.inf
        self.is_revoked = False
        """Permanent, because a cluster that was restored from a backup may have lost the revocation."""
        self._duration_seconds = duration_seconds
        self._stop_time = -math.inf

    def record_reply(self, request: Request, reply: Reply | Refusal, sent_time: float, now: float) -> bool:
        """End the lease and return True at a stop. Renew it only if `request` was sent after the last stop.

        Requests that were in flight together may have been served in either order.
        """
        self.is_revoked |= _reports_revocation(request, reply)
        is_stop = self.is_revoked or (
            isinstance(reply, Reply) and (not reply.may_act or reports_unbounded_rollback(request, reply))
        )
        if is_stop:
            self.expiry_time, self._stop_time = -math.inf, now
        elif isinstance(reply, Reply) and reply.part is not None and sent_time > self._stop_time:
            self.expiry_time = max(self.expiry_time, sent_time + self._duration_seconds)
        return is_stop
