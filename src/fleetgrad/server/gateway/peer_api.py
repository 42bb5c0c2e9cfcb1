"""What a gateway worker serves to other replicas on its internal port."""

from collections.abc import Iterable

import msgspec
import numpy as np

from fleetgrad.coordinator.sessions import Session
from fleetgrad.coordinator.slots import SlotSpan

CANDIDATES_PATH = "/v1/candidates"
REPORTS_PATH = "/v1/reports"
STATUS_PATH = "/v1/status"
REPORT_RECORD = np.dtype(
    [("agent_index", "<u4"), ("age_seconds", "<f8"), ("release", "<u4"), ("activity", "u1"), ("fault", "u1")]
)
"""A device's last fetch. The age is in wall seconds, and release 1.2.3 is 0x010203."""
PERMISSION_FLAG = 0x80
"""Set in `activity` if the reply permitted the device to act, and the request has `includes_permission`."""


class CandidateQuery(msgspec.Struct, frozen=True):
    span: SlotSpan | None
    """None for every pending submission, whatever its slot."""
    block_index: int
    pull_id: bytes = b""
    """Names an early pull. The worker remembers the last one."""
    omits_pull_id: bytes = b""
    """The response may leave out what the pull of this name returned."""


def encode_reports(
    sessions: Iterable[Session],
    now: float,
    time_scale: float,
    max_age_seconds: float,
    includes_permission: bool = False,
) -> bytes:
    """Return a `REPORT_RECORD` for each recent fetch. `now` is in fleet seconds."""
    min_time = now - max_age_seconds * time_scale
    records = (
        (
            s.agent_index,
            (now - s.report_time) / time_scale,
            int.from_bytes(s.report.release),
            (s.report.activity or 0) | PERMISSION_FLAG * (includes_permission and s.is_permitted),
            s.fault,
        )
        for s in sessions
        if s.report_time > min_time
    )
    return np.fromiter(records, REPORT_RECORD).tobytes()


class GatewayStatus(msgspec.Struct, frozen=True):
    refusal_reason: str
    """Why the worker refuses every request: `no_quorum` or `catching_up`. Empty while it serves."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]
    """By result: `served`, `refused_<reason>` or `dropped_<reason>`. Totals start with the worker."""
