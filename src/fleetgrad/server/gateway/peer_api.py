"""What a gateway worker serves to other replicas on its internal port."""

import msgspec

from fleetgrad.coordinator.slots import SlotSpan

CANDIDATES_PATH = "/v1/candidates"
STATUS_PATH = "/v1/status"
CURSOR_HEADER = "Fleetgrad-Cursor"
"""In the response to a query without a span. Release 0.7.0 sends none."""


class CandidateQuery(msgspec.Struct, frozen=True):
    span: SlotSpan | None
    """None for the pending submissions of every agent that has a sampled slot, in whichever round."""
    block_index: int
    pull_id: bytes = b""
    """Names an early pull. The worker remembers the last one."""
    omits_pull_id: bytes = b""
    """The response may leave out what the pull of this name returned."""
    cursor: str = ""
    """Without a span: the `CURSOR_HEADER` of an earlier response, whose submissions may be left out."""
    key_index: int | None = None
    """The learner's `State.key_index`. A worker with another server key refuses. Release 0.8.0 has none."""
    next_block_index: int | None = None
    """Without a span: the block of `Candidate.next_gradient`. A worker of release 0.8.0 ignores it."""


class GatewayStatus(msgspec.Struct, frozen=True):
    refusal_reason: str
    """Why the worker refuses every request: `no_quorum` or `catching_up`. Empty while it serves."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]
    """By result: `served`, `refused_<reason>` or `dropped_<reason>`. Totals start with the worker."""
