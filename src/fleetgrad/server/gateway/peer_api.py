"""What a gateway worker serves to other replicas on its internal port."""

import msgspec

from fleetgrad.coordinator.slots import SlotSpan
from fleetgrad.protocol.messages import DeviceFault

CANDIDATES_PATH = "/v1/candidates"
FAULTS_PATH = "/v1/faults"
STATUS_PATH = "/v1/status"


class CandidateQuery(msgspec.Struct, frozen=True):
    span: SlotSpan | None
    """None for every pending submission, whatever its slot."""
    block_index: int


class FaultReport(msgspec.Struct, frozen=True, array_like=True):
    """A device's last report. A worker lists the faults, and the agent indexes that the request names."""

    agent_index: int
    fault: DeviceFault
    age_seconds: float


class GatewayStatus(msgspec.Struct, frozen=True):
    refusal_reason: str
    """Why the worker refuses every request: `no_quorum` or `catching_up`. Empty while it serves."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]
    """By result: `served`, `refused_<reason>` or `dropped_<reason>`. Totals start with the worker."""
