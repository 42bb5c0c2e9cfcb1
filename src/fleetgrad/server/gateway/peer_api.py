"""What a gateway worker serves to other replicas on its internal port."""

from collections.abc import Iterable

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.sessions import EarlierReport, Session
from fleetgrad.coordinator.slots import SlotSpan

CANDIDATES_PATH = "/v1/candidates"
REPORTS_PATH = "/v1/reports"
STATUS_PATH = "/v1/status"
REPORT_RECORD = np.dtype(
    [("agent_index", "<u4"), ("age_seconds", "<f8"), ("release", "<u4"), ("activity", "u1"), ("fault", "u1")]
)
"""A device's last fetch, as in release 0.6.0. The age is in wall seconds, and release 1.2.3 is 0x010203."""
ORDER_FIELDS = [("log_index", "<i8"), ("counter", "<u4"), ("key_prefix", "<u4"), ("pause_seconds", "<f4")]
"""The head of the log from which the fetch was answered, its counter, 4 bytes of the device's public key, and
the duration of a pause of the worker during which the request may have waited. All are 0 if unknown."""
INDEXED_REPORT_RECORD = np.dtype([*REPORT_RECORD.descr, *ORDER_FIELDS])
PERMISSION_FLAG = 0x80
"""Set in the `activity` of an `INDEXED_REPORT_RECORD` if the reply permitted the device to act."""
MAX_REQUEST_DELAY_SECONDS = 1500.0
"""A lower counter that is answered this long after a higher one has restarted. Links delay by up to 600 s."""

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
    """`INDEXED_REPORT_RECORD`s. Those of one device are ordered oldest first."""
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


def select_records(records: Records, reply_order: IntArray) -> IntArray:
    """Return the indexes of each device's last record, and of earlier ones whose request may be newer.

    A device ignores the reply to a delayed request, but obeys one after a restart of its counter. The two
    are indistinguishable, so any of these records may describe it. Like `reply_order`, they are oldest first.
    """
    indexes = reply_order[::-1]
    indexes = indexes[np.argsort(records["agent_index"][indexes], kind="stable")]
    records = records[indexes]
    last_indexes = np.searchsorted(records["agent_index"], records["agent_index"])
    last_records = records[last_indexes]
    has_counter, last_has_counter = records["log_index"] > 0, last_records["log_index"] > 0
    has_other_key = has_counter & last_has_counter & (records["key_prefix"] != last_records["key_prefix"])
    max_delays = MAX_REQUEST_DELAY_SECONDS + last_records["pause_seconds"]
    is_recent = records["age_seconds"] - last_records["age_seconds"] < max_delays
    sort_keys = records["agent_index"].astype(np.int64) << 32 | records["counter"]
    may_be_highest = np.where(has_counter, sort_keys == np.maximum.accumulate(sort_keys), last_has_counter)
    is_kept = may_be_highest & is_recent & ~has_other_key
    is_kept[last_indexes] = True
    reply_ids = records[is_kept][["agent_index", "counter", "log_index"]]
    return np.delete(indexes[is_kept], 1 + np.flatnonzero(reply_ids[1:] == reply_ids[:-1]))[::-1]


def list_reports(
    sessions: Iterable[Session], now: float, time_scale: float, max_age_seconds: float
) -> Records:
    """Return an `INDEXED_REPORT_RECORD` for each recent fetch. `now` is in fleet seconds."""
    min_time = now - max_age_seconds * time_scale
    records = (
        (
            s.agent_index,
            (now - r.report_time) / time_scale,
            int.from_bytes(r.report.release),
            (r.report.activity or 0) | PERMISSION_FLAG * r.is_permitted,
            r.fault,
            r.report_index,
            r.report_counter,
            int.from_bytes(s.public_key[:4]),
            0.0,
        )
        for s in sessions
        if s.report_time > min_time
        for r in list[EarlierReport | Session]((*s.earlier_reports, s))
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
