"""What a gateway worker serves to other replicas on its internal port."""

import msgspec

from fleetgrad.coordinator.slots import SlotSpan

CANDIDATES_PATH = "/v1/candidates"
STATUS_PATH = "/v1/status"


class CandidateQuery(msgspec.Struct, frozen=True):
    span: SlotSpan | None
    """None for every pending submission, whatever its slot."""
    block_index: int


class GatewayStatus(msgspec.Struct, frozen=True):
    refusal_reason: str
    """Why the worker refuses every request: `no_quorum` or `catching_up`. Empty while it serves."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]
    """By result: `served`, `refused_<reason>` or `dropped_<reason>`. Totals start with the worker."""
