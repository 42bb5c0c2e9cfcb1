"""Devices that create requests of each kind, and check every reply against the generated log."""

import os
from collections import Counter
from dataclasses import dataclass, field, replace

from fleetgrad.bench.gateway_study.history import GeneratedHistory
from fleetgrad.coordinator.manifest import ManifestRecord
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    MAX_PARTS_PER_REQUEST,
    AnyReply,
    DeviceActivity,
    DeviceReport,
    Fetch,
    Outcome,
    OutcomeCode,
    PollReply,
    Query,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Submission,
    UpdatePart,
)

_REPORT = DeviceReport(DeviceActivity.LATEST_VERSION, (0, 8, 0))
_RETRY_REASONS = (
    RefusalReason.ADDRESS_UNVALIDATED,
    RefusalReason.OVERLOADED,
    RefusalReason.CATCHING_UP,
    RefusalReason.NO_QUORUM,
)


@dataclass(slots=True)
class BenchmarkDevice:
    agent_index: int
    agent_id: int
    keys: SessionKeys
    counter: int = 0
    sequence: int = 1_000_000
    """Above those of the generated rounds."""
    cookie: bytes = EMPTY_COOKIE
    stop_token: bytes = b""


@dataclass(slots=True)
class Operation:
    """What a device asks for. A download, or a request that is lost or refused, takes several attempts."""

    device: BenchmarkDevice
    request: Request
    is_hostile: bool = False
    """Nothing waits for its replies, and it is not retried."""
    expected_outcome: Outcome | None = None
    parts: dict[int, UpdatePart] = field(default_factory=dict)
    attempt_count: int = 0


@dataclass(slots=True)
class Attempt:
    operation: Operation
    datagram: bytes
    replies: list[bytes] = field(default_factory=list)


class CheckedFleet:
    def __init__(self, history: GeneratedHistory) -> None:
        self._history = history
        self._verified_updates: dict[tuple[int, int], int] = {}
        """The hash of the update, by base and target version."""
        self.pending_records: list[ManifestRecord] = []
        self.reply_counts: Counter[str] = Counter()

    def _create_request(self) -> Request:
        state = self._history.state
        digest = state.device_settings.digest if state.device_settings else None
        request = Request(state.spec.fingerprint, 0, settings_digest=digest, has_sections=True)
        request.highest_version_seen = state.version
        return request

    def create_poll(self, device: BenchmarkDevice, is_hostile: bool = False) -> Operation:
        request = self._create_request()
        request.is_poll, request.report = True, _REPORT
        return Operation(device, request, is_hostile)

    def create_fetch(self, device: BenchmarkDevice, version_lag: int, is_hostile: bool = False) -> Operation:
        request = self._create_request()
        request.highest_version_seen -= version_lag
        request.fetch = Fetch(request.highest_version_seen, part_count=MAX_PARTS_PER_REQUEST)
        request.report, request.recovers_sequence = _REPORT, device.counter == 0
        return Operation(device, request, is_hostile)

    def create_submission(self, device: BenchmarkDevice) -> Operation:
        state, request = self._history.state, self._create_request()
        device.sequence += 1
        block_indexes = (state.active_block, (state.active_block + 1) % state.spec.block_count)
        gradients = dict.fromkeys(block_indexes, os.urandom(get_encoded_size(state.spec)))
        request.submission = Submission(device.sequence, state.version, gradients)
        return Operation(device, request)

    def create_query(self, device: BenchmarkDevice, record: ManifestRecord) -> Operation:
        """The latest version must have applied `record`."""
        request = self._create_request()
        request.queries = (Query(record.sequence, record.digest),)
        outcome = Outcome(record.sequence, OutcomeCode.APPLIED, self._history.state.version)
        return Operation(device, request, expected_outcome=outcome)

    def seal_operation(self, operation: Operation) -> Attempt:
        device, request = operation.device, operation.request
        device.counter += 1
        operation.attempt_count += 1
        request.counter, request.cookie, request.stop_token = device.counter, device.cookie, device.stop_token
        nonce = os.urandom(NONCE_SIZE)
        return Attempt(operation, device.keys.seal_request(device.agent_id, nonce, encode_request(request)))

    def check_attempt(self, attempt: Attempt) -> bool:
        """Return whether the operation is complete. Raises FleetgradError if a reply is wrong."""
        operation, served_replies = attempt.operation, list[Reply | PollReply]()
        for datagram in attempt.replies:
            reply = decode_reply(operation.device.keys.open_reply(datagram))
            operation.device.cookie = reply.cookie
            if isinstance(reply, Refusal):
                self.reply_counts[reply.reason.name.lower()] += 1
                is_replayed = operation.is_hostile and reply.reason == RefusalReason.REPLAYED
                _require(reply.reason in _RETRY_REASONS or is_replayed, "reason", operation, reply)
            else:
                self.reply_counts["served"] += 1
                self._check_reply(operation, reply)
                served_replies.append(reply)
        parts = [reply.part for reply in served_replies if isinstance(reply, Reply) and reply.part]
        if len(served_replies) > max(len({part.part_index for part in parts}), 1):
            raise FleetgradError(f"the gateway served a replayed request: {operation.request}")
        if parts:
            return self._continue_download(operation, parts)
        return bool(served_replies)

    def _check_reply(self, operation: Operation, reply: Reply | PollReply) -> None:
        device, request, state = operation.device, operation.request, self._history.state
        device.stop_token = reply.stop_token or device.stop_token
        may_act = may_device_act(state.rollout, device.agent_id, {})
        _require(reply.may_act == may_act and not reply.is_rolled_back, "permission", operation, reply)
        _require(isinstance(reply, PollReply) == request.is_poll, "type", operation, reply)
        if isinstance(reply, PollReply):
            return
        _require(reply.schedule.round_index == state.round_index, "schedule", operation, reply)
        _require((reply.part is None) == (request.fetch is None), "part", operation, reply)
        if operation.expected_outcome:
            _require(reply.outcomes == (operation.expected_outcome,), "outcome", operation, reply)
        if submission := request.submission:
            [outcome] = reply.outcomes
            is_held = outcome.code in (OutcomeCode.PENDING, OutcomeCode.OVERLOADED)
            _require(outcome.sequence == submission.sequence and is_held, "outcome", operation, reply)
            if outcome.code == OutcomeCode.PENDING:
                fields = submission.sequence, submission.base_version, submission.compute_digest()
                self.pending_records.append(ManifestRecord(device.agent_index, *fields, OutcomeCode.APPLIED))

    def _continue_download(self, operation: Operation, parts: list[UpdatePart]) -> bool:
        fetch, versions = operation.request.fetch, self._history.versions
        assert fetch is not None
        target_version, part_count = fetch.target_version or self._history.state.version, parts[0].part_count
        expected_header = fetch.base_version, target_version, versions[target_version].digest
        for part in parts:
            if (part.base_version, part.target_version, part.policy_digest) != expected_header:
                raise FleetgradError(f"the gateway answered {fetch} with another update: {part}")
            operation.parts[part.part_index] = part
        if missing_indexes := set(range(part_count)) - operation.parts.keys():
            operation.request.recovers_sequence = False
            first_part = min(missing_indexes)
            operation.request.fetch = replace(fetch, target_version=target_version, first_part=first_part)
            return False
        data = b"".join(operation.parts[index].data for index in range(part_count))
        if self._verified_updates.get(expected_header[:2]) != hash(data):
            spec = self._history.state.spec
            deltas = decode_update(data, spec.block_size, spec.block_count)
            if versions[fetch.base_version].add_deltas(deltas) != versions[target_version]:
                raise FleetgradError(f"the update for {fetch} does not produce version={target_version}")
            self._verified_updates[expected_header[:2]] = hash(data)
        return True


def _require(is_right: bool, subject: str, operation: Operation, reply: AnyReply) -> None:
    if not is_right:
        raise FleetgradError(f"the reply to {operation.request} has a wrong {subject}: {reply}")
