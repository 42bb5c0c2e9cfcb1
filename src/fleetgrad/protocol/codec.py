"""The plaintext encoding of messages. All integers are little-endian."""

import struct
from functools import lru_cache
from itertools import accumulate
from operator import sub
from typing import Any

from fleetgrad.protocol.addresses import ADDRESS_SUMMARY, decode_address_list
from fleetgrad.protocol.messages import (
    LEASE_SECONDS,
    MAX_BLOCKS_PER_SUBMISSION,
    MAX_PART_COUNT_WITH_PARITY,
    MAX_PARTS_PER_REQUEST,
    MAX_QUERIES_PER_REQUEST,
    MAX_SETTING_COUNT,
    MAX_STOP_TOKEN_SIZE,
    PARITY_PART_INDEXES,
    AnyReply,
    DeviceActivity,
    DeviceFault,
    DeviceReport,
    DeviceSettings,
    Fetch,
    Outcome,
    OutcomeCode,
    PollReply,
    Query,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Schedule,
    SectionType,
    Submission,
    UpdatePart,
)

MESSAGE_VERSION = 1
EXCHANGE_PATH = "/v1/exchange"

_REQUEST_HEADER = struct.Struct("<BI4s8sQBB")
_FETCH = struct.Struct("<QQHB")
_DEVICE_STATUS = struct.Struct("<4sB")
_SECTION_HEADER = struct.Struct("<BH")
EMPTY_SECTION_SIZE = _SECTION_HEADER.size
_REPORT_SIZE = 4
_QUERY = struct.Struct("<I8s")
QUERY_SIZE = _QUERY.size
_SUBMISSION_HEADER = struct.Struct("<IQB")
_GRADIENT_HEADER = struct.Struct("<HH")
_REFUSAL = struct.Struct("<B8sI")  # the same in every message version
_REPLY_PREFIX = struct.Struct("<B8s")  # status, cookie
_REPLY_HEADER = struct.Struct("<B8sBI")  # ends with highest_sequence, or with lease_seconds for a poll
_SCHEDULE = struct.Struct("<IIIBHHB")
_LEASE = struct.Struct("<I")
_OUTCOME = struct.Struct("<IBQ")
_PART_HEADER = struct.Struct("<QQ16sHH")

_HAS_FETCH, _HAS_SUBMISSION, _WAITS_FOR_OUTCOME, _RECOVERS_SEQUENCE = 1, 2, 4, 8
_HAS_STATUS, _HAS_REPORT, _REQUEST_HAS_SECTIONS, _IS_POLL = 16, 32, 64, 128
_POLL_FLAGS = _IS_POLL | _REQUEST_HAS_SECTIONS
_HAS_PART, _ADDRESS_VALIDATED, _ROLLED_BACK = 1, 2, 4
_ACCEPTS_STATUS, _NEEDS_SETTINGS, _HAS_SETTINGS, _CONTROL_GROUP, _REPLY_HAS_SECTIONS = 8, 16, 32, 64, 128
_STATUS_SERVED, _STATUS_POLLED = 0, 128
_FAULTS = {fault.value: fault for fault in DeviceFault}
_UNCHANGED_ACTIVITY = 255
_ACTIVITIES = {activity.value: activity for activity in DeviceActivity} | {_UNCHANGED_ACTIVITY: None}


class DecodeError(ValueError):
    """The bytes are not a valid message."""


def _create_truncation_error(data: bytes, offset: int) -> DecodeError:
    return DecodeError(f"{len(data)} bytes end in the field at offset={offset}")


class _Reader:
    __slots__ = ("_data", "_offset")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def read_bytes(self, size: int) -> bytes:
        offset = self._offset
        self._offset = offset + size
        if len(field := self._data[offset : offset + size]) < size:
            raise _create_truncation_error(self._data, offset)
        return field

    def read_fields(self, layout: struct.Struct) -> tuple[Any, ...]:
        offset = self._offset
        self._offset = offset + layout.size
        try:
            return layout.unpack_from(self._data, offset)
        except struct.error:
            raise _create_truncation_error(self._data, offset) from None

    def read_remainder(self) -> bytes:
        return self._data[self._offset :]


def _list_sections(
    stop_token: bytes,
    lease_seconds: int = LEASE_SECONDS,
    address_summary: bytes = b"",
    stable_version: int | None = None,
) -> dict[int, bytes]:
    sections: dict[int, bytes] = {SectionType.STOP_TOKEN: stop_token} if stop_token else {}
    if lease_seconds != LEASE_SECONDS:
        sections[SectionType.LEASE] = _LEASE.pack(lease_seconds)
    if address_summary:
        sections[SectionType.ADDRESS_SUMMARY] = address_summary
    if stable_version is not None:
        sections[SectionType.STABLE_VERSION] = stable_version.to_bytes(8, "little") if stable_version else b""
    return sections


def _encode_sections(sections: dict[int, bytes]) -> bytes:
    encoded = (
        _SECTION_HEADER.pack(section_type, len(body)) + body for section_type, body in sections.items()
    )
    return bytes([len(sections)]) + b"".join(encoded)


def _read_sections(reader: _Reader) -> dict[int, bytes]:
    """Return the bodies by section type. Of several sections with one type, the last applies."""
    sections = {}
    for _ in range(reader.read_bytes(1)[0]):
        section_type, size = reader.read_fields(_SECTION_HEADER)
        sections[section_type] = reader.read_bytes(size)
    return sections


def _get_stop_token(sections: dict[int, bytes]) -> bytes:
    token = sections.get(SectionType.STOP_TOKEN, b"")
    if len(token) > MAX_STOP_TOKEN_SIZE:
        raise DecodeError(f"stop_token of {len(token)} bytes exceeds {MAX_STOP_TOKEN_SIZE}")
    return token


def _get_lease_seconds(sections: dict[int, bytes]) -> int:
    body = sections.get(SectionType.LEASE)
    if body is not None and len(body) != _LEASE.size:
        raise DecodeError(f"the lease section has {len(body)} bytes, expected {_LEASE.size}")
    return LEASE_SECONDS if body is None else int.from_bytes(body, "little")


def _get_address_summary(sections: dict[int, bytes]) -> bytes:
    body = sections.get(SectionType.ADDRESS_SUMMARY, b"")
    if len(body) not in (0, ADDRESS_SUMMARY.size):
        raise DecodeError(f"the address summary has {len(body)} bytes, expected {ADDRESS_SUMMARY.size}")
    return body


def _get_stable_version(sections: dict[int, bytes]) -> int | None:
    body = sections.get(SectionType.STABLE_VERSION)
    if body is not None and len(body) not in (0, 8):
        raise DecodeError(f"the stable version has {len(body)} bytes, expected 0 or 8")
    return None if body is None else int.from_bytes(body, "little")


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
        | _REQUEST_HAS_SECTIONS * (request.has_sections or bool(request.stop_token))
        | _POLL_FLAGS * request.is_poll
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
    if flags & _REQUEST_HAS_SECTIONS:
        sections = _list_sections(request.stop_token, stable_version=request.held_version)
        if request.requests_addresses:
            sections[SectionType.ADDRESS_LIST] = b""
        if request.root_fingerprint:
            sections[SectionType.ROOT] = request.root_fingerprint
        if request.accepts_expired:
            sections[SectionType.ACCEPTS_EXPIRED] = b""
        data += _encode_sections(sections)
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


@lru_cache(256)
def _decode_report(data: bytes) -> DeviceReport:
    """Cached, so that the sessions of a fleet share a few objects."""
    return DeviceReport(_ACTIVITIES.get(data[0], DeviceActivity.UNKNOWN), tuple(data[1:]))


def decode_request(data: bytes) -> Request:
    """Decode a request, which may be followed by zero bytes of padding."""
    if len(data) < _REQUEST_HEADER.size:
        raise _create_truncation_error(data, 0)
    version, counter, fingerprint, cookie, highest_version, flags, query_count = _REQUEST_HEADER.unpack_from(
        data
    )
    if version != MESSAGE_VERSION or query_count > MAX_QUERIES_PER_REQUEST:
        raise DecodeError(f"message_version={version} or query_count={query_count} is invalid")
    fields = _decode_request_body(flags, query_count, data[_REQUEST_HEADER.size :])
    return Request(fingerprint, counter, cookie, highest_version, *fields)


def _decode_request_body(flags: int, query_count: int, body: bytes) -> tuple[Any, ...]:
    """Return the fields of `Request` from `fetch` on."""
    reader, is_poll = _Reader(body), bool(flags & _IS_POLL)
    if is_poll and (query_count or flags & ~(_HAS_STATUS | _HAS_REPORT) != _POLL_FLAGS):
        raise DecodeError(f"a poll cannot have flags={flags} and query_count={query_count}")
    has_sections = bool(flags & _REQUEST_HAS_SECTIONS)
    sections = _read_sections(reader) if has_sections else {}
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
    return (
        fetch,
        submission,
        queries,
        waits_for_outcome,
        recovers_sequence,
        settings_digest,
        _FAULTS.get(fault, DeviceFault.OTHER),
        report,
        has_sections,
        _get_stop_token(sections),
        is_poll,
        _get_stable_version(sections),
        is_poll and SectionType.ADDRESS_LIST in sections,
        sections.get(SectionType.ROOT, b""),
        SectionType.ACCEPTS_EXPIRED in sections,
    )


def _encode_timing(schedule: Schedule) -> bytes:
    return _SCHEDULE.pack(
        schedule.round_index,
        schedule.round_milliseconds,
        schedule.remaining_milliseconds,
        schedule.window_rounds,
        schedule.max_version_lag,
        schedule.rotation_versions,
        len(schedule.slot_rounds),
    )


def encode_agent_fields(
    round_index: int, slot_rounds: tuple[int, ...], outcomes: tuple[Outcome, ...]
) -> bytes:
    """Return what lies between the two halves of a reply's frame."""
    data = bytes(map(sub, slot_rounds, (round_index, *slot_rounds)))
    for outcome in outcomes:
        data += _OUTCOME.pack(outcome.sequence, outcome.code, outcome.value)
    return data


def _encode_poll_body(
    flags: int,
    lease_seconds: int,
    stop_token: bytes,
    stable_version: int | None,
    address_summary: bytes,
    address_list: bytes,
) -> bytes:
    """Return what follows the cookie."""
    sections = _list_sections(stop_token, address_summary=address_summary, stable_version=stable_version)
    if address_list:
        sections[SectionType.ADDRESS_LIST] = address_list
    data = _REPLY_HEADER.pack(0, b"", flags | _REPLY_HAS_SECTIONS * bool(sections), lease_seconds)
    return data[_REPLY_PREFIX.size :] + (_encode_sections(sections) if sections else b"")


def encode_part_header(
    base_version: int, target_version: int, digest: bytes, count: int, index: int
) -> bytes:
    return _PART_HEADER.pack(base_version, target_version, digest, count, index)


def _encode_part(part: UpdatePart) -> bytes:
    fields = part.base_version, part.target_version, part.policy_digest, part.part_count, part.part_index
    return encode_part_header(*fields) + part.data


def encode_reply(reply: AnyReply) -> bytes:
    if isinstance(reply, PollReply):
        return _REPLY_PREFIX.pack(_STATUS_POLLED, reply.cookie) + _encode_poll_body(
            _ADDRESS_VALIDATED * reply.is_address_validated
            | _ROLLED_BACK * reply.is_rolled_back
            | _CONTROL_GROUP * (not reply.may_act),
            reply.lease_seconds,
            reply.stop_token,
            reply.stable_version,
            reply.address_summary,
            reply.address_list,
        )
    if isinstance(reply, Refusal):
        data = _REFUSAL.pack(reply.reason, reply.cookie, reply.value)
        return data + _encode_sections(_list_sections(reply.stop_token)) if reply.stop_token else data
    (head, tail), schedule = encode_reply_frame(reply), reply.schedule
    data = head + encode_agent_fields(schedule.round_index, schedule.slot_rounds, reply.outcomes) + tail
    return data if reply.part is None else data + _encode_part(reply.part)


def encode_reply_frame(reply: Reply) -> tuple[bytes, bytes]:
    """Return what precedes the slots, and what lies between the outcomes and the part."""
    sections = _list_sections(
        reply.stop_token, reply.lease_seconds, reply.address_summary, reply.stable_version
    )
    data = _REPLY_HEADER.pack(
        _STATUS_SERVED,
        reply.cookie,
        _HAS_PART * (reply.part is not None)
        | _ADDRESS_VALIDATED * reply.is_address_validated
        | _ROLLED_BACK * reply.is_rolled_back
        | _ACCEPTS_STATUS * reply.accepts_status
        | _NEEDS_SETTINGS * reply.needs_settings
        | _HAS_SETTINGS * (reply.settings is not None)
        | _CONTROL_GROUP * (not reply.may_act)
        | _REPLY_HAS_SECTIONS * bool(sections),
        reply.highest_sequence,
    )
    data += _encode_timing(reply.schedule) + bytes([len(reply.outcomes)])
    if sections:
        data += _encode_sections(sections)
    return data, b"" if reply.settings is None else reply.settings.encode_values()


def _read_settings(reader: _Reader) -> DeviceSettings:
    (value_count,) = reader.read_bytes(1)
    if not 1 <= value_count <= MAX_SETTING_COUNT:
        raise DecodeError(f"value_count={value_count} is outside 1 to {MAX_SETTING_COUNT}")
    values = reader.read_fields(struct.Struct(f"<{value_count}f"))
    return DeviceSettings(values[0], values[1:])


def _read_schedule(reader: _Reader, timing: tuple[int, ...]) -> Schedule:
    """Read the slots that follow the fields of `_SCHEDULE` in `timing`."""
    round_index, round_milliseconds, remaining_milliseconds, *round_counts, slot_count = timing
    window_rounds, max_version_lag, rotation_versions = round_counts
    if 0 in (round_milliseconds, window_rounds, rotation_versions, slot_count):
        raise DecodeError("round_milliseconds, window_rounds, rotation_versions or slot_count is zero")
    return Schedule(
        round_index,
        round_milliseconds,
        remaining_milliseconds,
        window_rounds,
        max_version_lag,
        rotation_versions,
        tuple(accumulate(reader.read_bytes(slot_count), initial=round_index))[1:],
    )


def _read_reply(reader: _Reader) -> Reply:
    _, cookie, flags, highest_sequence = reader.read_fields(_REPLY_HEADER)
    timing, (outcome_count,) = reader.read_fields(_SCHEDULE), reader.read_bytes(1)
    sections = _read_sections(reader) if flags & _REPLY_HAS_SECTIONS else {}
    schedule = _read_schedule(reader, timing)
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
        stop_token=_get_stop_token(sections),
        lease_seconds=_get_lease_seconds(sections),
        stable_version=_get_stable_version(sections),
        address_summary=_get_address_summary(sections),
    )


def _read_poll_reply(reader: _Reader) -> PollReply:
    _, cookie, flags, lease_seconds = reader.read_fields(_REPLY_HEADER)
    sections = _read_sections(reader) if flags & _REPLY_HAS_SECTIONS else {}
    decode_address_list(address_list := sections.get(SectionType.ADDRESS_LIST, b""))
    return PollReply(
        cookie,
        is_address_validated=bool(flags & _ADDRESS_VALIDATED),
        is_rolled_back=bool(flags & _ROLLED_BACK),
        may_act=not flags & _CONTROL_GROUP,
        stop_token=_get_stop_token(sections),
        lease_seconds=lease_seconds,
        stable_version=_get_stable_version(sections),
        address_summary=_get_address_summary(sections),
        address_list=address_list,
    )


def decode_reply(data: bytes) -> AnyReply:
    reader = _Reader(data)
    try:
        if data and data[0] == _STATUS_SERVED:
            return _read_reply(reader)
        if data and data[0] == _STATUS_POLLED:
            return _read_poll_reply(reader)
        reason, cookie, value = reader.read_fields(_REFUSAL)
        sections = _read_sections(reader) if reader.read_remainder() else {}
        return Refusal(RefusalReason(reason), cookie, value, _get_stop_token(sections))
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
