"""Devices that send an agent's traffic, without its policy, storage or budget. This module has no I/O.

They use the agent's own link estimates and slot planner. An **operation** is a poll, a download, or a
submission with its queries. Each of its requests is an **attempt**. Times are in fleet seconds.

Nine tenths of the honest devices have one-way delays of 0.5 to 10 s and the others up to 600 s, with 2% loss
each way. Their sessions last two hours on average, and each is followed by that of another device, which was
offline for hours. Hostile devices have no delay, stay online, collude, and send each datagram twice.
"""

import math
import os
import random
from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from fleetgrad.agent.link import Link
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.agent.submitter import select_blocks
from fleetgrad.bench.load_study.gradients import Payloads
from fleetgrad.bench.scale_study.measurements import Measurements
from fleetgrad.bench.scale_study.population import DeviceKeys, format_device_name
from fleetgrad.bench.scale_study.timers import TimerWheel
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import (
    NONCE_SIZE,
    REQUEST_OVERHEAD,
    SessionKeys,
    compute_agent_id,
    read_request_nonce,
)
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    LATEST_VERSION,
    MAX_PARTS_PER_REQUEST,
    NO_SETTINGS_DIGEST,
    AnyReply,
    DeviceActivity,
    DeviceReport,
    Fetch,
    Outcome,
    OutcomeCode,
    Query,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Submission,
    UpdatePart,
)

_HOSTILE_SHARE = 0.2
_FLOODING_PERIOD, _FLOOD_INTERVAL_SECONDS = 1000, 1.0
"""One hostile device in a thousand also fetches from a random old version at this interval."""
_LOSS_PROBABILITY, _JITTER = 0.02, 0.2
_MEAN_SESSION_SECONDS = 7200.0
_POLL_SIZE, _MAX_POLL_SECONDS, _MIN_POLL_SECONDS = 74, 200.0, 100.0
_MAX_SUBMISSION_ATTEMPT_COUNT = 12
_REPLY_WAIT_SECONDS = 120.0
"""A request is forgotten after one to two such periods at the gateway."""
_SEQUENCE_GAP = 17
_REPORT = DeviceReport(DeviceActivity.LATEST_VERSION, (0, 8, 0))
_UNEXPECTED_REASONS = (RefusalReason.MALFORMED, RefusalReason.INCOMPATIBLE, RefusalReason.REVOKED)

Transmit = Callable[[int, int, bytes], None]
"""Takes (device_index, replica_index, datagram)."""


class FleetSettings(NamedTuple):
    keys: DeviceKeys
    spec: PolicySpec
    payloads: Payloads
    replica_count: int
    round_seconds: float
    time_scale: float
    version: int
    """The latest one before the run."""
    first_counter: int
    """Above the counters of earlier runs."""


@dataclass(slots=True, eq=False)
class _Device:
    index: int
    agent_id: int
    keys: SessionKeys
    link: Link
    planner: SlotPlanner
    is_hostile: bool
    poll_factor: float
    typical_delay: float
    delay: float = 0.0
    """The one-way delay in effect. A device of a ramp or a storm has none until it has the policy."""
    start_time: float = math.inf
    is_online: bool = False
    is_connecting: bool = True
    counter: int = 0
    sequence: int = 0
    cookie: bytes = EMPTY_COOKIE
    stop_token: bytes = b""
    settings_digest: bytes = NO_SETTINGS_DIGEST
    version: int = 0
    version_round: int = -1
    """The round that was open when `version` was the latest one, or -1 before the first download."""
    plan_time: float = math.inf
    stop_time: float = math.inf
    download: "_Operation | None" = None


@dataclass(slots=True, eq=False)
class _Operation:
    device: _Device
    start_time: float
    fetch: Fetch | None = None
    received_parts: set[int] | None = None
    head_round: int = 0
    submission: Submission | None = None
    slot_round: int = 0
    is_held: bool = False
    """A gateway has answered that it holds `submission`, so further attempts are queries."""
    attempt_count: int = 0
    """Also rises when an attempt is answered, which cancels its timeout."""
    is_complete: bool = False


@dataclass(slots=True, eq=False)
class _Attempt:
    operation: _Operation
    number: int
    replica_index: int
    sent_time: float
    request: Request
    transmit_time: float = 0.0
    min_version: int = 0
    """The highest version that any device had received when the request left its link."""
    is_answered: bool = False
    is_observed: bool = False
    """No device gets its replies: it measures an acknowledgement, or belongs to a flood."""


@dataclass
class _Attempts:
    """By nonce, in two generations."""

    newer: dict[bytes, _Attempt] = field(default_factory=dict)
    older: dict[bytes, _Attempt] = field(default_factory=dict)


class GeneratedFleet:
    def __init__(
        self,
        settings: FleetSettings,
        device_indexes: range,
        online_count: int,
        has_storm: bool,
        transmit: Transmit,
        tick_seconds: float,
    ) -> None:
        self.measurements = Measurements()
        self.timers = TimerWheel(tick_seconds)
        self._settings, self._transmit = settings, transmit
        self._fingerprint = settings.spec.fingerprint
        self._rng = random.Random(device_indexes.start)
        self._latest_version = settings.version
        self._attempts = _Attempts()
        self._close_times: dict[int, float] = {}
        self._connection_start_time = 0.0
        self._ended_sessions = array("d")
        self._offline_indexes = deque(device_indexes)
        self._mean_offline_seconds = _MEAN_SESSION_SECONDS * (len(device_indexes) / max(online_count, 1) - 1)
        self._groups = deque(self._create_group(online_count) for _ in range(1 + has_storm))
        self._online_devices: set[_Device] = set()
        self.timers.add_timer(_REPLY_WAIT_SECONDS, self._forget_attempts, None)

    def _create_group(self, count: int) -> list[_Device]:
        devices = [self._create_device(index < _HOSTILE_SHARE * count) for index in range(count)]
        self._rng.shuffle(devices)
        return devices

    def _create_device(self, is_hostile: bool) -> _Device:
        index, rng = self._offline_indexes.popleft(), self._rng
        link = Link(self._settings.replica_count, rng)
        delay = 0.5 * 20 ** rng.random() if rng.random() < 0.9 else 10 * 60 ** rng.random()
        return _Device(
            index,
            compute_agent_id(format_device_name(index)),
            self._settings.keys.derive_session_keys(index),
            link,
            SlotPlanner(link, 0.4, rng),
            is_hostile,
            poll_factor=1 - 0.1 * rng.random(),
            typical_delay=0.0 if is_hostile else delay,
        )

    def connect_next_group(self, start_time: float, ramp_seconds: float) -> None:
        """Connect the devices of the next group evenly over `ramp_seconds`."""
        self._connection_start_time, devices = start_time, self._groups.popleft()
        for offset, device in enumerate(devices):
            device.version = max(self._latest_version - self._rng.randrange(HORIZON_ROUNDS), 0)
            self.timers.add_timer(
                start_time + ramp_seconds * offset / len(devices), self._start_session, device
            )

    def end_sessions(self, now: float) -> "array[float]":
        """Take every device offline, and return `measurements.SESSION_FIELDS` of each honest session."""
        for device in list(self._online_devices):
            self._end_session(device, now)
        return self._ended_sessions

    def _start_session(self, device: _Device, now: float) -> None:
        device.is_online, device.start_time = True, now
        device.counter = self._settings.first_counter + int(now)
        self._online_devices.add(device)
        self._start_download(device, now)
        if not device.is_hostile:
            end_time = now + self._rng.expovariate(1 / _MEAN_SESSION_SECONDS)
            self.timers.add_timer(end_time, self._replace_device, device)
        elif self._rng.randrange(_FLOODING_PERIOD) == 0:
            self.timers.add_timer(now + _MIN_POLL_SECONDS, self._flood_gateway, device)

    def _end_session(self, device: _Device, now: float) -> None:
        device.is_online, device.download = False, None
        self._online_devices.remove(device)
        self._offline_indexes.append(device.index)
        if not device.is_hostile:
            self._ended_sessions.extend((device.start_time, now, 2 * device.typical_delay, device.stop_time))

    def _replace_device(self, device: _Device, now: float) -> None:
        if device.is_online and device.is_connecting:
            self.timers.add_timer(now + _MAX_POLL_SECONDS, self._replace_device, device)
        elif device.is_online:
            self._end_session(device, now)
            device = self._create_device(is_hostile=False)
            offline_rounds = (
                self._rng.expovariate(1) * self._mean_offline_seconds / self._settings.round_seconds
            )
            device.version = max(self._latest_version - int(offline_rounds), 0)
            self.measurements.counts["returned_device"] += 1
            self._enter_steady_state(device, now)
            self._start_session(device, now)

    def _enter_steady_state(self, device: _Device, now: float) -> None:
        device.is_connecting, device.delay = False, device.typical_delay
        device.link.round_trip_seconds, device.link.deviation_seconds = 2 * device.delay, device.delay / 7
        self.timers.add_timer(now + self._rng.random() * self._get_poll_seconds(device), self._poll, device)

    @staticmethod
    def _get_poll_seconds(device: _Device) -> float:
        """The interval of docs/protocol.md."""
        if device.delay >= 300:
            return min(_MIN_POLL_SECONDS + device.delay / 3, 300) * device.poll_factor
        return max(_MAX_POLL_SECONDS - 2 * device.delay, _MIN_POLL_SECONDS) * device.poll_factor

    def _poll(self, device: _Device, now: float) -> None:
        if device.is_online:
            link, interval_seconds = device.link, self._get_poll_seconds(device)
            self.timers.add_timer(now + interval_seconds, self._poll, device)
            if link.timeout_seconds >= interval_seconds:
                link.replica_index = link.get_next_replica_index()
            self._send_attempt(_Operation(device, now), now)

    def _flood_gateway(self, device: _Device, now: float) -> None:
        if device.is_online:
            self.timers.add_timer(now + _FLOOD_INTERVAL_SECONDS, self._flood_gateway, device)
            request = self._create_request(device)
            request.fetch = Fetch(self._rng.randint(0, device.version), part_count=MAX_PARTS_PER_REQUEST)
            self._send_observed_request(_Operation(device, now), device.link.replica_index, request, now)

    def _start_download(self, device: _Device, now: float) -> None:
        if device.download is None:
            fetch = Fetch(device.version, part_count=MAX_PARTS_PER_REQUEST)
            device.download = _Operation(device, now, fetch)
            self._send_attempt(device.download, now)

    def _schedule_plan(self, device: _Device, now: float) -> None:
        planner = device.planner
        plan_time = max(min(planner.next_fetch.due_time, planner.next_submission.due_time), now)
        if plan_time != device.plan_time:
            device.plan_time = plan_time
            self.timers.add_timer(plan_time, self._follow_plan, device)

    def _follow_plan(self, device: _Device, now: float) -> None:
        if not device.is_online or now < device.plan_time:
            return
        planner, device.plan_time = device.planner, math.inf
        planner.skip_missed_slots(now)
        if now >= planner.next_submission.due_time:
            self._submit_gradient(device, planner.next_submission.slot_round, now)
            planner.complete_submission(now)
        elif now >= planner.next_fetch.due_time:
            self._start_download(device, now)
            planner.complete_fetch(now)
        self._schedule_plan(device, now)

    def _submit_gradient(self, device: _Device, slot_round: int, now: float) -> None:
        schedule, lag = device.planner.schedule, max(slot_round - device.version_round, 0)
        assert schedule is not None
        if lag > schedule.max_version_lag or slot_round > schedule.slot_rounds[-1]:
            return
        payloads = self._settings.payloads.get_choices(device.is_hostile, device.version + lag)
        block_indexes = select_blocks(self._settings.spec, schedule, device.version, lag, not device.version)
        device.sequence += 1
        gradients = dict.fromkeys(block_indexes, self._rng.choice(payloads))
        submission = Submission(device.sequence, device.version, gradients)
        self._send_attempt(
            operation := _Operation(device, now, submission=submission, slot_round=slot_round), now
        )
        if now + device.link.timeout_seconds + device.delay > device.planner.estimate_close_time(slot_round):
            request = self._create_request(device)  # a retransmission would miss the slot, so agents hedge
            request.submission = submission
            hedge = _Attempt(
                operation, operation.attempt_count, device.link.get_next_replica_index(), now, request
            )
            self._cross_link(device, self._transmit_attempt, hedge, now)

    def _create_request(self, device: _Device) -> Request:
        device.counter += 1
        return Request(
            self._fingerprint,
            device.counter,
            device.cookie,
            device.version,
            settings_digest=device.settings_digest,
            has_sections=True,
            stop_token=device.stop_token,
        )

    def _send_attempt(self, operation: _Operation, now: float) -> None:
        device, submission = operation.device, operation.submission
        if operation.is_complete or not device.is_online:
            return
        request = self._create_request(device)
        if submission is None:
            request.report, request.held_version, request.fetch = _REPORT, 0, operation.fetch
            request.is_poll = operation.fetch is None
            request.recovers_sequence = not (request.is_poll or device.sequence)
            request.settings_digest = None if request.is_poll else device.settings_digest
        elif operation.is_held:
            request.queries = (Query(submission.sequence, submission.compute_digest()),)
        else:
            request.submission = submission
        operation.attempt_count += 1
        attempt = _Attempt(operation, operation.attempt_count, device.link.replica_index, now, request)
        self.timers.add_timer(now + device.link.timeout_seconds, self._handle_timeout, attempt)
        self._cross_link(device, self._transmit_attempt, attempt, now)

    def _send_observed_request(
        self, operation: _Operation, replica_index: int, request: Request, now: float
    ) -> None:
        self._transmit_attempt(_Attempt(operation, 0, replica_index, now, request, is_observed=True), now)

    def _cross_link(self, device: _Device, deliver: Callable[..., None], packet: object, now: float) -> None:
        if not device.delay:
            deliver(packet, now)
        elif (draw := self._rng.random()) >= _LOSS_PROBABILITY:
            self.timers.add_timer(now + device.delay * (1 + _JITTER * (2 * draw - 1)), deliver, packet)

    def _transmit_attempt(self, attempt: _Attempt, now: float) -> None:
        device, request, nonce = attempt.operation.device, attempt.request, os.urandom(NONCE_SIZE)
        attempt.transmit_time, attempt.min_version = now, self._latest_version
        self._attempts.newer[nonce] = attempt
        plaintext = encode_request(request).ljust(_POLL_SIZE - REQUEST_OVERHEAD, b"\0")
        datagram = device.keys.seal_request(device.agent_id, nonce, plaintext)
        for _ in range(1 + device.is_hostile):
            self._transmit(device.index, attempt.replica_index, datagram)
        counts = self.measurements.counts
        counts["sent"] += 1 + device.is_hostile
        if self._is_timed_fetch(attempt):
            counts["sent_fetch"] += request.cookie != EMPTY_COOKIE

    @staticmethod
    def _is_timed_fetch(attempt: _Attempt) -> bool:
        fetch = attempt.request.fetch
        return fetch is not None and fetch.target_version == LATEST_VERSION and not attempt.is_observed

    def _forget_attempts(self, _: None, now: float) -> None:
        self._attempts = _Attempts(older=self._attempts.newer)
        self.timers.add_timer(now + _REPLY_WAIT_SECONDS, self._forget_attempts, None)

    def _handle_timeout(self, attempt: _Attempt, now: float) -> None:
        operation = attempt.operation
        if attempt.number == operation.attempt_count and not operation.is_complete:
            self.measurements.counts["timeout"] += 1
            self._retry_operation(operation, now)

    def _retry_operation(self, operation: _Operation, now: float) -> None:
        """A poll tries each replica once, and a submission is repeated. Only a download backs off."""
        device, link = operation.device, operation.device.link
        operation.attempt_count += 1
        link.record_failure(now)
        if operation.fetch is not None:
            self.timers.add_timer(link.resume_time, self._send_attempt, operation)
        elif operation.submission is not None:
            if operation.attempt_count < 2 * _MAX_SUBMISSION_ATTEMPT_COUNT:
                self._send_attempt(operation, now)
        elif (
            operation.attempt_count < 2 * self._settings.replica_count
            and now < operation.start_time + self._get_poll_seconds(device)
        ):
            self._send_attempt(operation, now)

    def receive_datagram(self, datagram: bytes, now: float) -> None:
        """Measure a reply as it arrives from the gateway, and pass it to its device's link."""
        nonce, counts = read_request_nonce(datagram), self.measurements.counts
        counts["received"] += 1
        if (attempt := self._attempts.newer.get(nonce) or self._attempts.older.get(nonce)) is None:
            return
        device = attempt.operation.device
        reply = decode_reply(device.keys.open_reply(datagram))
        if isinstance(reply, Refusal):
            counts[reply.reason.name.lower()] += 1
            counts["unexpected_refusal"] += reply.reason in _UNEXPECTED_REASONS
            if reply.reason == RefusalReason.REPLAYED:
                device.counter = max(device.counter, reply.value)
                return
        elif isinstance(reply, Reply):
            self._measure_reply(attempt, reply, now)
        if not (isinstance(reply, Reply) and reply.part and reply.part.part_count > 1):
            self._attempts.newer.pop(nonce, None)
        attempt.is_answered = True
        if not attempt.is_observed:
            self._cross_link(device, self._deliver_reply, (attempt, reply), now)

    def _measure_reply(self, attempt: _Attempt, reply: Reply, now: float) -> None:
        measurements, operation, schedule = self.measurements, attempt.operation, reply.schedule
        # A reply is never early, so the earliest estimate of a close is the best one.
        close_time = now + schedule.remaining_milliseconds / 1000
        if close_time < self._close_times.get(schedule.round_index, math.inf):
            self._close_times[schedule.round_index] = close_time
        if (part := reply.part) and self._is_timed_fetch(attempt) and not attempt.is_answered:
            measurements.fetch_seconds.append(now - attempt.transmit_time)
            measurements.policy_digests.add((part.target_version, part.policy_digest))
            measurements.counts["outdated_version"] += part.target_version < attempt.min_version
            self._latest_version = max(self._latest_version, part.target_version)
            if operation.device.is_hostile and operation.received_parts is None:
                measurements.retried_fetch_seconds.append(now - operation.start_time)
        if attempt.request.submission is None:
            return
        outcome, slot_close_time = reply.outcomes[0], self._close_times.get(operation.slot_round, math.inf)
        if attempt.is_observed:
            if outcome.code.is_terminal and attempt.transmit_time < slot_close_time < math.inf:
                measurements.acknowledgement_seconds.append(now - slot_close_time)
        elif (outcome.code, outcome.value) == (OutcomeCode.PENDING, operation.slot_round):
            # Agents query later. Only a request that waits shows how soon the outcome is available.
            request = self._create_request(operation.device)
            request.submission, request.waits_for_outcome = operation.submission, True
            self._send_observed_request(operation, attempt.replica_index, request, now)

    def _deliver_reply(self, packet: tuple[_Attempt, AnyReply], now: float) -> None:
        attempt, reply = packet
        operation, device = attempt.operation, attempt.operation.device
        if not device.is_online:
            return
        device.cookie, is_current = reply.cookie, attempt.number == operation.attempt_count
        self._apply_permission(device, attempt, reply, now)
        if operation.is_complete:
            return
        if isinstance(reply, Refusal):
            if is_current and reply.reason == RefusalReason.ADDRESS_UNVALIDATED:
                device.link.record_success(attempt.replica_index, now)
                self._send_attempt(operation, now)
            elif is_current:
                device.link.suspend_until(now + reply.value / 1000)
                self._retry_operation(operation, now)
            return
        device.link.record_success(attempt.replica_index, now)
        if not isinstance(reply, Reply):
            operation.is_complete = True
        elif reply.part is not None:
            self._receive_part(attempt, reply, reply.part, now)
        elif not reply.outcomes:  # only a revoked device's fetch is served without a part
            operation.is_complete = True
            self.measurements.counts["unexpected_refusal"] += 1
        elif reply.outcomes[0].code.is_terminal or is_current:
            self._receive_outcome(operation, reply.outcomes[0], now)

    def _apply_permission(self, device: _Device, attempt: _Attempt, reply: AnyReply, now: float) -> None:
        if not isinstance(reply, Refusal) and reply.may_act and not reply.is_rolled_back:
            if attempt.request.report is not None and attempt.sent_time > device.stop_time:
                device.stop_time = math.inf
        elif reply.stop_token or not isinstance(reply, Refusal):
            device.stop_time = min(device.stop_time, now)
            if reply.stop_token not in (b"", device.stop_token):
                device.stop_token = reply.stop_token
                self._send_attempt(_Operation(device, now), now)

    def _receive_part(self, attempt: _Attempt, reply: Reply, part: UpdatePart, now: float) -> None:
        operation, device, fetch = attempt.operation, attempt.operation.device, attempt.request.fetch
        assert fetch is not None and operation.fetch is not None
        versions = part.base_version, part.target_version
        if reply.settings is not None:
            device.settings_digest = reply.settings.digest
        if operation.received_parts is None or (
            versions != (operation.fetch.base_version, operation.fetch.target_version)
            and attempt.number == operation.attempt_count
        ):
            operation.received_parts, operation.head_round = set(), reply.schedule.round_index
            operation.fetch = Fetch(*versions, 0, MAX_PARTS_PER_REQUEST)
            device.sequence = device.sequence or reply.highest_sequence + _SEQUENCE_GAP
        elif versions != (operation.fetch.base_version, operation.fetch.target_version):
            return
        operation.received_parts.add(part.part_index)
        if len(operation.received_parts) == part.part_count:
            self._complete_download(attempt, reply, part.target_version, now)
            return
        while operation.fetch.first_part in operation.received_parts:
            operation.fetch = Fetch(*versions, operation.fetch.first_part + 1, MAX_PARTS_PER_REQUEST)
        is_last_reply = operation.fetch.first_part >= fetch.first_part + fetch.part_count
        if attempt.number == operation.attempt_count and (is_last_reply or not reply.is_address_validated):
            self._send_attempt(operation, now)

    def _complete_download(self, attempt: _Attempt, reply: Reply, version: int, now: float) -> None:
        operation, device = attempt.operation, attempt.operation.device
        operation.is_complete, device.download = True, None
        device.version, device.version_round = version, operation.head_round
        self.measurements.counts["download"] += 1
        self.measurements.counts["downloaded_part"] += len(operation.received_parts or ())
        if device.is_connecting:
            self.measurements.connection_seconds.append(now - self._connection_start_time)
            self._enter_steady_state(device, now)
        device.planner.set_schedule(reply.schedule, attempt.sent_time, now)
        self._schedule_plan(device, now)

    def _receive_outcome(self, operation: _Operation, outcome: Outcome, now: float) -> None:
        is_held = outcome.code in (OutcomeCode.PENDING, OutcomeCode.PAUSED)
        if is_held and outcome.value <= operation.slot_round:
            operation.is_held = True
            operation.attempt_count += 1
            query_time = operation.device.planner.estimate_query_time(operation.slot_round)
            min_time = now + 0.2 * self._settings.round_seconds
            self.timers.add_timer(max(query_time, min_time), self._send_attempt, operation)
        elif outcome.code == OutcomeCode.UNKNOWN and operation.attempt_count < _MAX_SUBMISSION_ATTEMPT_COUNT:
            operation.is_held = False
            self._send_attempt(operation, now)
        else:
            operation.is_complete = True
            is_missed = outcome.code not in (OutcomeCode.APPLIED, OutcomeCode.FILTERED)
            self.measurements.counts[f"outcome_{outcome.code.name.lower()}"] += 1
            self.measurements.slot_counts[operation.slot_round, is_missed] += 1
