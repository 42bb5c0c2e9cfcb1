"""Writes the client history of the agents in one process."""

import socket
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import PollReply, Refusal, Reply, Request, states_stable_version
from fleetgrad.simulation.history.events import (
    FORMAT_VERSION,
    NO_PROMOTION,
    AgentResumed,
    ClientEvent,
    ClientHeader,
    PermissionChanged,
    PolicyInstalled,
    PollReplyReceived,
    RecordedPart,
    RecordedSubmission,
    RefusalReceived,
    ReplyReceived,
    RequestSent,
    StablePolicyInstalled,
    TrafficRecorded,
)


def _describe_stable_version(request: Request, reply: Reply | PollReply) -> int | None:
    if not states_stable_version(request, reply):
        return None
    return NO_PROMOTION if reply.stable_version is None else reply.stable_version


def _lacks_stable_support(request: Request) -> bool:
    """A submission may displace `held_version` from a fetch with sections."""
    asks_for_lease = request.is_poll or request.fetch is not None
    may_omit_section = request.has_sections and request.submission is not None
    return asks_for_lease and request.held_version is None and not may_omit_section


class EventListener(AgentListener):
    """Converts agent callbacks to events. It ignores the agent's `now`, which may be scaled or wrong."""

    def __init__(self, add_event: Callable[[ClientEvent], object], clock: Callable[[], float]) -> None:
        self._add_event = add_event
        self._clock = clock

    def record_request(self, name: str, request: Request, now: float) -> None:
        submission = request.submission
        self._add_event(
            RequestSent(
                self._clock(),
                name,
                request.counter,
                request.highest_version_seen,
                request.fetch.target_version if request.fetch else None,
                RecordedSubmission(
                    submission.sequence, submission.compute_digest().hex(), submission.base_version
                )
                if submission
                else None,
                tuple((query.sequence, query.digest.hex()) for query in request.queries),
                _lacks_stable_support(request),
                request.accepts_expired,
            )
        )

    def record_reply(self, name: str, request: Request, reply: Reply | Refusal, now: float) -> None:
        if isinstance(reply, Refusal):
            is_stop = bool(reply.stop_token)
            self._add_event(RefusalReceived(self._clock(), name, request.counter, int(reply.reason), is_stop))
            return
        outcomes = tuple((outcome.sequence, int(outcome.code), outcome.value) for outcome in reply.outcomes)
        part = RecordedPart(reply.part.target_version, reply.part.policy_digest.hex()) if reply.part else None
        self._add_event(
            ReplyReceived(
                self._clock(),
                name,
                request.counter,
                reply.schedule.max_version_lag,
                outcomes,
                part,
                reply.may_act,
                reply.is_rolled_back,
                reply.lease_seconds if reply.part and reply.may_act else None,
                _describe_stable_version(request, reply),
            )
        )

    def record_poll_reply(self, name: str, request: Request, reply: PollReply, now: float) -> None:
        fields = (
            reply.may_act,
            reply.is_rolled_back,
            reply.lease_seconds,
            _describe_stable_version(request, reply),
        )
        self._add_event(PollReplyReceived(self._clock(), name, request.counter, *fields))

    def record_policy(self, name: str, policy: Policy, now: float) -> None:
        self._add_event(
            PolicyInstalled(self._clock(), name, policy.version, policy.coefficients.digest.hex())
        )

    def record_traffic(self, name: str, byte_count: int, byte_budget: int, now: float) -> None:
        self._add_event(TrafficRecorded(self._clock(), name, byte_count, byte_budget))

    def record_stable_policy(self, name: str, policy: Policy, now: float) -> None:
        self._add_event(
            StablePolicyInstalled(self._clock(), name, policy.version, policy.coefficients.digest.hex())
        )

    def record_start(self, name: str, now: float) -> None:
        self._add_event(PermissionChanged(self._clock(), name, False, is_start=True))

    def record_resumption(self, name: str, now: float) -> None:
        self._add_event(AgentResumed(self._clock(), name))

    def record_permission(self, name: str, may_act: bool, now: float) -> None:
        self._add_event(PermissionChanged(self._clock(), name, may_act))


class HistoryRecorder(EventListener):
    """Records to a new file at `path`. Any number of agents on one thread may share a recorder."""

    def __init__(self, path: Path, clock: Callable[[], float] = time.time) -> None:
        super().__init__(self._write_line, clock)
        self._encoder = msgspec.json.Encoder()
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._file = path.open("xb")
        except OSError as error:
            raise InputError(f"cannot create the history file {path}: {error.strerror}") from error
        self._write_line(ClientHeader(FORMAT_VERSION, socket.gethostname()))
        self._file.flush()

    def _write_line(self, record: ClientEvent | ClientHeader) -> None:
        self._file.write(self._encoder.encode(record) + b"\n")

    def close(self) -> None:
        self._file.close()
