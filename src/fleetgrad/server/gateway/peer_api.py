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
"""A device's last fetch, as in release 0.6.0. The age is in wall seconds, and release 1.2.3 is 0x010203."""
INDEXED_REPORT_RECORD = np.dtype([*REPORT_RECORD.descr, ("log_index", "<i8")])
"""With the head of the log from which the fetch was answered, or 0 if that is unknown."""
PERMISSION_FLAG = 0x80
"""Set in the `activity` of an `INDEXED_REPORT_RECORD` if the reply permitted the device to act."""

Records = np.ndarray[tuple[int, ...], np.dtype[np.void]]


class CandidateQuery(msgspec.Struct, frozen=True):
    span: SlotSpan | None
    """None for every pending submission, whatever its slot."""
    block_index: int
    pull_id: bytes = b""
    """Names an early pull. The worker remembers the last one."""
    omits_pull_id: bytes = b""
    """The response may leave out what the pull of this name returned."""


class WorkerInstance(msgspec.Struct, frozen=True):
    """One run of a worker's process."""

    instance_id: str
    first_index: int
    """The first head of the log that it confirmed. No earlier process answered from a later one."""


class ClockSample(msgspec.Struct, frozen=True):
    unix_time: float
    """The time that a replica's clock would have if it had not been set since it was observed."""
    remaining_seconds: float
    """For how long a lease that this clock dated may still be valid."""


class ReportBatch(msgspec.Struct, frozen=True):
    """The response to a request for reports that has `instance_id`. Any other gets `REPORT_RECORD`s."""

    cluster_id: str
    records: bytes
    """`INDEXED_REPORT_RECORD`s, at most one for each device."""
    head_index: int = 0
    """The worker answers later fetches from at least this index."""
    instances: list[WorkerInstance] = []
    """The runs whose reports the worker has, oldest first. Empty until the current one serves."""
    unix_time: float = 0.0
    """The sender's clock, if it is an admin process."""
    clock_samples: list[ClockSample] = []


def convert_records(records: Records, dtype: np.dtype[np.void]) -> Records:
    """Copy the fields of `REPORT_RECORD` into `dtype`. Release 0.6.0 has no `PERMISSION_FLAG`."""
    converted = np.zeros(len(records), dtype)
    for name in REPORT_RECORD.names or ():
        converted[name] = records[name]
    if dtype == REPORT_RECORD:
        converted["activity"] %= PERMISSION_FLAG
    return converted


def list_reports(
    sessions: Iterable[Session], now: float, time_scale: float, max_age_seconds: float
) -> Records:
    """Return an `INDEXED_REPORT_RECORD` for each recent fetch. `now` is in fleet seconds."""
    min_time = now - max_age_seconds * time_scale
    records = (
        (
            s.agent_index,
            (now - s.report_time) / time_scale,
            int.from_bytes(s.report.release),
            (s.report.activity or 0) | PERMISSION_FLAG * s.is_permitted,
            s.fault,
            s.report_index,
        )
        for s in sessions
        if s.report_time > min_time
    )
    return np.fromiter(records, INDEXED_REPORT_RECORD)


class GatewayStatus(msgspec.Struct, frozen=True):
    refusal_reason: str
    """Why the worker refuses every request: `no_quorum` or `catching_up`. Empty while it serves."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]
    """By result: `served`, `refused_<reason>` or `dropped_<reason>`. Totals start with the worker."""
