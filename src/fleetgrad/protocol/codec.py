"""The plaintext encoding of messages. All integers are little-endian."""

import struct
from functools import lru_cache
from itertools import accumulate
from operator import sub
from typing import Any

from fleetgrad.protocol.messages import (
    MAX_BLOCKS_PER_SUBMISSION,
    MAX_PART_COUNT_WITH_PARITY,
    MAX_PARTS_PER_REQUEST,
    MAX_QUERIES_PER_REQUEST,
    MAX_SETTING_COUNT,
    PARITY_PART_INDEXES,
    DeviceActivity,
    DeviceFault,
    DeviceReport,
    DeviceSettings,
    Fetch,
    Outcome,
    OutcomeCode,
    Query,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Schedule,
    Submission,
    UpdatePart,
)

MESSAGE_VERSION = 1
EXCHANGE_PATH = "/v1/exchange"

_REQUEST_PREFIX = struct.Struct("<BI")  # message_version, counter: the same in every message version
_REQUEST_HEADER = struct.Struct("<BI4s8sQBB")
_FETCH = struct.Struct("<QQHB")
_DEVICE_STATUS = struct.Struct("<4sB")
_REPORT_SIZE = 4
_QUERY = struct.Struct("<I8s")
QUERY_SIZE = _QUERY.size
_SUBMISSION_HEADER = struct.Struct("<IQB")
_GRADIENT_HEADER = struct.Struct("<HH")
_REFUSAL = struct.Struct("<B8sI")  # the same in every message version
_REPLY_HEADER = struct.Struct("<B8sBIIIIBHHBB")
_OUTCOME = struct.Struct("<IBQ")
_PART_HEADER = struct.Struct("<QQ16sHH")

_HAS_FETCH, _HAS_SUBMISSION, _WAITS_FOR_OUTCOME, _RECOVERS_SEQUENCE = 1, 2, 4, 8
_HAS_STATUS, _HAS_REPORT = 16, 32
_HAS_PART, _ADDRESS_VALIDATED, _ROLLED_BACK = 1, 2, 4
_ACCEPTS_STATUS, _NEEDS_SETTINGS, _HAS_SETTINGS, _CONTROL_GROUP = 8, 16, 32, 64
_STATUS_SERVED = 0
_FAULTS = {fault.value: fault for fault in DeviceFault}
_UNCHANGED_ACTIVITY = 255
_ACTIVITIES = {activity.value: activity for activity in DeviceActivity} | {_UNCHANGED_ACTIVITY: None}


class DecodeError(ValueError):
    """The bytes are not a valid message."""


class _Reader:
    __slots__ = ("_data", "_offset")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def _consume_bytes(self, size: int) -> int:
        """Pass over a field of `size` bytes, and return its offset."""
        offset = self._offset
        if offset + size > len(self._data):
            raise DecodeError(f"message of {len(self._data)} bytes ends in the field at offset={offset}")
        self._offset = offset + size
        return offset

    def read_bytes(self, size: int) -> bytes:
        return self._data[self._consume_bytes(size) : self._offset]

    def read_fields(self, layout: struct.Struct) -> tuple[Any, ...]:
        return layout.unpack_from(self._data, self._consume_bytes(layout.size))

    def read_remainder(self) -> bytes:
        return self._data[self._offset :]


def encode_submission(submission: Submission) -> bytes:
    return submission.sequence.to_bytes(4, "little") + submission.encode_payload()


def _read_submission(reader: _Reader) -> Submission:
    sequence, base_version, block_count = reader.read_fields(_SUBMISSION_HEADER)
    if not 1 <= block_count <= MAX_BLOCKS_PER_SUBMISSION:
        raise DecodeError(f"block_count={block_count} is outside 1 to {MAX_BLOCKS_PER_SUBMISSION}")
    gradients: dict[int, bytes] = {}
    for _ in range(block_count):
        block_index, size = reader.read_fields(_GRADIENT_HEADER)
        if gradients and block_index <= max(gradients):
            raise DecodeError(f"block_index={block_index} is not in ascending order")
        gradients[block_index] = reader.read_bytes(size)
    return Submission(sequence, base_version, gradients)


def decode_submission(data: bytes) -> Submission:
    return _read_submission(_Reader(data))


def encode_request(request: Request) -> bytes:
    fetch, submission = request.fetch, request.submission
    flags = (
        _HAS_FETCH * (fetch is not None)
        | _HAS_SUBMISSION * (submission is not None)
        | _WAITS_FOR_OUTCOME * request.waits_for_outcome
        | _RECOVERS_SEQUENCE * request.recovers_sequence
        | _HAS_STATUS * (request.settings_digest is not None)
        | _HAS_REPORT * (request.report is not None)
    )
    data = _REQUEST_HEADER.pack(
        MESSAGE_VERSION,
        request.counter,
        request.fingerprint,
        request.cookie,
        request.highest_version_seen,
        flags,
        len(request.queries),
    )
    if request.settings_digest is not None:
        data += _DEVICE_STATUS.pack(request.settings_digest, request.fault)
    if request.report is not None:
        activity, release = request.report
        data += bytes((_UNCHANGED_ACTIVITY if activity is None else activity, *release))
    for query in request.queries:
        data += _QUERY.pack(query.sequence, query.digest)
    if fetch is not None:
        data += _FETCH.pack(fetch.base_version, fetch.target_version, fetch.first_part, fetch.part_count)
    if submission is not None:
        data += encode_submission(submission)
    return data


def decode_request_prefix(data: bytes) -> tuple[int, int]:
    """Return (message_version, counter) of a request of any message version."""
    message_version, counter = _Reader(data).read_fields(_REQUEST_PREFIX)
    return message_version, counter


@lru_cache(256)
def _decode_report(data: bytes) -> DeviceReport:
    """Cached, so that the sessions of a fleet share a few objects."""
    return DeviceReport(_ACTIVITIES.get(data[0], DeviceActivity.UNKNOWN), tuple(data[1:]))


def decode_request(data: bytes) -> Request:
    """Decode a request, which may be followed by zero bytes of padding."""
    reader = _Reader(data)
    version, counter, fingerprint, cookie, highest_version, flags, query_count = reader.read_fields(
        _REQUEST_HEADER
    )
    if version != MESSAGE_VERSION or query_count > MAX_QUERIES_PER_REQUEST or flags > 63:
        raise DecodeError(f"message_version={version}, query_count={query_count} or flags={flags} is invalid")
    settings_digest, fault = reader.read_fields(_DEVICE_STATUS) if flags & _HAS_STATUS else (None, 0)
    report = _decode_report(reader.read_bytes(_REPORT_SIZE)) if flags & _HAS_REPORT else None
    queries = tuple([Query(*reader.read_fields(_QUERY)) for _ in range(query_count)])
    fetch = Fetch(*reader.read_fields(_FETCH)) if flags & _HAS_FETCH else None
    submission = _read_submission(reader) if flags & _HAS_SUBMISSION else None
    waits_for_outcome = bool(flags & _WAITS_FOR_OUTCOME)
    if fetch is not None and not 1 <= fetch.part_count <= MAX_PARTS_PER_REQUEST:
        raise DecodeError(f"part_count={fetch.part_count} is outside 1 to {MAX_PARTS_PER_REQUEST}")
    if waits_for_outcome and (fetch is not None or submission is None):
        raise DecodeError("waits_for_outcome requires a submission and no fetch")
    if reader.read_remainder().strip(b"\0"):
        raise DecodeError("padding is not zero")
    recovers_sequence = bool(flags & _RECOVERS_SEQUENCE)
    return Request(
        fingerprint,
        counter,
        cookie,
        highest_version,
        fetch,
        submission,
        queries,
        waits_for_outcome,
        recovers_sequence,
        settings_digest,
        _FAULTS.get(fault, DeviceFault.OTHER),
        report,
    )


def encode_reply(reply: Reply | Refusal) -> bytes:
    if isinstance(reply, Refusal):
        return _REFUSAL.pack(reply.reason, reply.cookie, reply.value)
    schedule, part = reply.schedule, reply.part
    data = _REPLY_HEADER.pack(
        _STATUS_SERVED,
        reply.cookie,
        _HAS_PART * (part is not None)
        | _ADDRESS_VALIDATED * reply.is_address_validated
        | _ROLLED_BACK * reply.is_rolled_back
        | _ACCEPTS_STATUS * reply.accepts_status
        | _NEEDS_SETTINGS * reply.needs_settings
        | _HAS_SETTINGS * (reply.settings is not None)
        | _CONTROL_GROUP * (not reply.may_act),
        reply.highest_sequence,
        schedule.round_index,
        schedule.round_milliseconds,
        schedule.remaining_milliseconds,
        schedule.window_rounds,
        schedule.max_version_lag,
        schedule.rotation_versions,
        len(schedule.slot_rounds),
        len(reply.outcomes),
    )
    data += bytes(map(sub, schedule.slot_rounds, (schedule.round_index, *schedule.slot_rounds)))
    for outcome in reply.outcomes:
        data += _OUTCOME.pack(outcome.sequence, outcome.code, outcome.value)
    if reply.settings is not None:
        data += reply.settings.encode_values()
    if part is not None:
        data += _PART_HEADER.pack(
            part.base_version, part.target_version, part.policy_digest, part.part_count, part.part_index
        )
        data += part.data
    return data


def _read_settings(reader: _Reader) -> DeviceSettings:
    (value_count,) = reader.read_bytes(1)
    if not 1 <= value_count <= MAX_SETTING_COUNT:
        raise DecodeError(f"value_count={value_count} is outside 1 to {MAX_SETTING_COUNT}")
    values = reader.read_fields(struct.Struct(f"<{value_count}f"))
    return DeviceSettings(values[0], values[1:])


def _read_reply(reader: _Reader) -> Reply:
    _, cookie, flags, highest_sequence, round_index, *timing, slot_count, outcome_count = reader.read_fields(
        _REPLY_HEADER
    )
    round_milliseconds, remaining_milliseconds, window_rounds, max_version_lag, rotation_versions = timing
    if 0 in (round_milliseconds, window_rounds, rotation_versions, slot_count):
        raise DecodeError("round_milliseconds, window_rounds, rotation_versions or slot_count is zero")
    schedule = Schedule(
        round_index,
        round_milliseconds,
        remaining_milliseconds,
        window_rounds,
        max_version_lag,
        rotation_versions,
        tuple(accumulate(reader.read_bytes(slot_count), initial=round_index))[1:],
    )
    outcome_fields = [reader.read_fields(_OUTCOME) for _ in range(outcome_count)]
    outcomes = tuple(
        [Outcome(sequence, OutcomeCode(code), value) for sequence, code, value in outcome_fields]
    )
    settings = _read_settings(reader) if flags & _HAS_SETTINGS else None
    part = None
    if flags & _HAS_PART:
        base_version, target_version, digest, part_count, part_index = reader.read_fields(_PART_HEADER)
        is_parity = part_index in PARITY_PART_INDEXES and 0 < part_count <= MAX_PART_COUNT_WITH_PARITY
        if part_index >= part_count and not is_parity:
            raise DecodeError(f"part_index={part_index} is not below part_count={part_count}")
        part = UpdatePart(
            base_version, target_version, digest, part_count, part_index, reader.read_remainder()
        )
    is_address_validated, is_rolled_back = bool(flags & _ADDRESS_VALIDATED), bool(flags & _ROLLED_BACK)
    return Reply(
        cookie,
        schedule,
        is_address_validated,
        highest_sequence,
        outcomes,
        part,
        is_rolled_back,
        accepts_status=bool(flags & _ACCEPTS_STATUS),
        needs_settings=bool(flags & _NEEDS_SETTINGS),
        settings=settings,
        may_act=not flags & _CONTROL_GROUP,
    )


def decode_reply(data: bytes) -> Reply | Refusal:
    reader = _Reader(data)
    try:
        if data and data[0] == _STATUS_SERVED:
            return _read_reply(reader)
        reason, cookie, value = reader.read_fields(_REFUSAL)
        return Refusal(RefusalReason(reason), cookie, value)
    except ValueError as error:  # also an unknown enumeration value
        raise DecodeError(str(error)) from error


def join_datagrams(datagrams: list[bytes]) -> bytes:
    """Frame the replies to one request as an HTTP response body."""
    return b"".join(len(datagram).to_bytes(2, "little") + datagram for datagram in datagrams)


def split_datagrams(body: bytes) -> list[bytes]:
    reader = _Reader(body)
    datagrams = []
    while reader.read_remainder():
        datagrams.append(reader.read_bytes(int.from_bytes(reader.read_bytes(2), "little")))
    return datagrams
