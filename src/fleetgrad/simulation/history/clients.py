"""The checks that need only what clients sent and received."""

import math
from collections import Counter, defaultdict
from operator import itemgetter

import numpy as np
from msgspec import Struct, structs

from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import LATEST_VERSION, OutcomeCode
from fleetgrad.simulation.history.events import (
    AgentResumed,
    ClientEvent,
    PermissionChanged,
    PolicyInstalled,
    RefusalReceived,
    ReplyReceived,
    RequestSent,
    StablePolicyInstalled,
    TrafficRecorded,
)
from fleetgrad.simulation.history.files import ClientHistory
from fleetgrad.simulation.history.findings import Findings, Promise
from fleetgrad.simulation.history.permissions import PermissionHistory

_TERMINAL_CODES = frozenset(int(code) for code in OutcomeCode if code.is_terminal)

TerminalOutcome = tuple[int, int]
"""An `OutcomeCode`, and the version if it is `APPLIED`."""


def format_outcome(outcome: TerminalOutcome) -> str:
    code, version = outcome
    return f"applied in version={version}" if code == OutcomeCode.APPLIED else OutcomeCode(code).name.lower()


def _get_seen_version(event: ClientEvent) -> int:
    if isinstance(event, RequestSent):
        return event.highest_version_seen
    return event.part.version if isinstance(event, ReplyReceived) and event.part else 0


class PayloadView(Struct):
    """What the clients know about one (agent, sequence, digest)."""

    base_version: int | None = None
    """None if the payload was only queried."""
    outcomes: dict[TerminalOutcome, float] = {}
    """With the time of the first reply that had each."""
    first_terminal_time: float = math.inf
    last_undecided_time: float = -math.inf
    """When the last request was sent whose reply had neither a terminal outcome nor `UNKNOWN` for it."""
    unknown_exchanges: list[tuple[float, float]] = []
    """The times of the request and of the reply, for each `UNKNOWN`."""
    last_accepting_stale_time: float = -math.inf
    """When the last submission with `accepts_expired` was sent that got `STALE`."""
    has_unaccepted_expiry: bool = False
    """True if a submission without `accepts_expired` got `EXPIRED`."""


class _HostTimeline:
    """Observations on one clock."""

    def __init__(self) -> None:
        self.observation_times: list[float] = []
        self.observed_versions: list[int] = []
        self.head_reads: list[tuple[float, int, str]] = []
        """The time of each request for the head, the version that it got, and the agent."""

    def find_highest_versions(self, times: np.ndarray) -> np.ndarray:
        """Return the highest version that was observed strictly before each of `times`."""
        order = np.argsort(self.observation_times)
        running_maximum = np.maximum.accumulate([0, *np.array(self.observed_versions, np.int64)[order]])
        return running_maximum[np.searchsorted(np.array(self.observation_times)[order], times)]


class ClientView:
    """Add every history, then call `check_promises`."""

    def __init__(self, findings: Findings) -> None:
        self.payloads: defaultdict[tuple[str, int, str], PayloadView] = defaultdict(PayloadView)
        self.policy_digests: dict[int, str] = {}
        self.agents: set[str] = set()
        self.permissions: defaultdict[str, PermissionHistory] = defaultdict(PermissionHistory)
        self.traffic: defaultdict[str, list[TrafficRecorded]] = defaultdict(list)
        self.event_count = 0
        self.request_count = 0
        self.answered_request_count = 0
        self.refusal_counts: Counter[int] = Counter()
        self._findings = findings
        self._timelines: defaultdict[str, _HostTimeline] = defaultdict(_HostTimeline)
        self._installations: defaultdict[str, list[tuple[float, int, int]]] = defaultdict(list)
        """(time, version, the highest version that the agent had seen)."""
        self._max_version_lag = 0

    @property
    def has_several_clocks(self) -> bool:
        return len(self._timelines) > 1

    def add_history(self, history: ClientHistory) -> None:
        timeline = self._timelines[history.host]
        requests: dict[tuple[str, int], RequestSent] = {}
        unanswered_keys: set[tuple[str, int]] = set()
        seen_versions: dict[str, int] = {}  # the highest since each agent's start
        for event in history.events:
            self.event_count += 1
            if isinstance(event, PermissionChanged):
                if is_start := event.is_start or event.agent not in seen_versions:
                    seen_versions[event.agent] = 0
                self.permissions[event.agent].add_change(structs.replace(event, is_start=is_start))
                continue
            if isinstance(event, TrafficRecorded):
                self.traffic[event.agent].append(event)
                continue
            if isinstance(event, StablePolicyInstalled):
                self._add_policy(event.agent, event.version, event.policy_digest)
                continue
            if isinstance(event, AgentResumed):
                self.permissions[event.agent].add_change(event)
                continue
            seen_versions[event.agent] = max(seen_versions.get(event.agent, 0), _get_seen_version(event))
            if isinstance(event, PolicyInstalled):
                self._add_policy(event.agent, event.version, event.policy_digest)
                self._installations[event.agent].append(
                    (event.time, event.version, seen_versions[event.agent])
                )
                continue
            key = (event.agent, event.counter)
            if isinstance(event, RequestSent):
                requests[key] = event
                unanswered_keys.add(key)
                self._add_request(event)
                continue
            request = requests.get(key)
            if request is None:
                raise InputError(
                    f"{history.source}: agent={event.agent} counter={event.counter} has no request"
                )
            self.permissions[event.agent].add_reply(request, event)
            if key in unanswered_keys:
                unanswered_keys.remove(key)
                self.answered_request_count += 1
            if isinstance(event, RefusalReceived):
                self.refusal_counts[event.reason] += 1
            elif isinstance(event, ReplyReceived):
                self._add_reply(request, event, timeline)

    def _add_request(self, request: RequestSent) -> None:
        self.request_count += 1
        self.agents.add(request.agent)
        self.permissions[request.agent].add_request(request)
        if submission := request.submission:
            key = (request.agent, submission.sequence, submission.digest)
            self.payloads[key].base_version = submission.base_version

    def _add_policy(self, agent: str, version: int, policy_digest: str) -> None:
        self._findings.checked_counts[Promise.VERSION_IMMUTABLE] += 1
        first_digest = self.policy_digests.setdefault(version, policy_digest)
        if policy_digest != first_digest:
            self._findings.add_violation(
                Promise.VERSION_IMMUTABLE,
                f"version={version} had digest={first_digest}, and {policy_digest} for agent={agent}",
            )

    def _add_reply(self, request: RequestSent, reply: ReplyReceived, timeline: _HostTimeline) -> None:
        self._max_version_lag = max(self._max_version_lag, reply.max_version_lag)
        if reply.outcomes:
            self._add_outcomes(request, reply, timeline)
        if reply.part is None:
            return
        version = reply.part.version
        self._add_policy(reply.agent, version, reply.part.policy_digest)
        timeline.observation_times.append(reply.time)
        timeline.observed_versions.append(version)
        if version == request.target_version != LATEST_VERSION:
            return  # a further part of a download whose target the agent named
        timeline.head_reads.append((request.time, version, request.agent))
        self._findings.checked_counts[Promise.MONOTONIC_VERSIONS] += 1
        if version < request.highest_version_seen:
            self._findings.add_violation(
                Promise.MONOTONIC_VERSIONS,
                f"agent={request.agent} had seen version={request.highest_version_seen} "
                f"and was served version={version} at time={reply.time}",
            )

    def _add_outcomes(self, request: RequestSent, reply: ReplyReceived, timeline: _HostTimeline) -> None:
        subjects = request.queries
        if request.submission:
            subjects += ((request.submission.sequence, request.submission.digest),)
        sequences = [sequence for sequence, _ in subjects]
        if [outcome[0] for outcome in reply.outcomes] != sequences:
            self._findings.add_violation(
                Promise.OUTCOME_FINAL,
                f"agent={request.agent} asked about sequences={sequences} and got outcomes={reply.outcomes}",
            )
            return
        self._findings.checked_counts[Promise.OUTCOME_FINAL] += len(subjects)
        for (sequence, digest), (_, code, value) in zip(subjects, reply.outcomes, strict=True):
            payload = self.payloads[request.agent, sequence, digest]
            if code in _TERMINAL_CODES:
                payload.first_terminal_time = min(payload.first_terminal_time, reply.time)
                payload.outcomes[code, value] = min(payload.outcomes.get((code, value), math.inf), reply.time)
                if code == OutcomeCode.APPLIED:
                    timeline.observation_times.append(reply.time)
                    timeline.observed_versions.append(value)
                elif code == OutcomeCode.EXPIRED and request.accepts_expired is False:
                    payload.has_unaccepted_expiry = True
                elif code == OutcomeCode.STALE and request.accepts_expired:
                    payload.last_accepting_stale_time = max(payload.last_accepting_stale_time, request.time)
            elif code == OutcomeCode.UNKNOWN:
                payload.unknown_exchanges.append((request.time, reply.time))
            else:
                payload.last_undecided_time = max(payload.last_undecided_time, request.time)

    def find_last_time_below(self, version: float) -> float:
        """Return when the last request for the head was sent that got less than `version`."""
        reads = (read for timeline in self._timelines.values() for read in timeline.head_reads)
        return max((time for time, head_version, _ in reads if head_version < version), default=-math.inf)

    def check_promises(self, max_clock_skew_seconds: float) -> int:
        """Run the checks that need every history. Return the count of acknowledged submissions."""
        self._check_head_reads(max_clock_skew_seconds)
        self._check_installations()
        self._check_outcomes_are_final(max_clock_skew_seconds if self.has_several_clocks else 0.0)
        return self._check_acknowledgements()

    def _check_head_reads(self, max_clock_skew_seconds: float) -> None:
        for timeline in self._timelines.values():
            reads = timeline.head_reads
            self._findings.checked_counts[Promise.LATEST_VERSION] += len(reads)
            times = np.array([read[0] for read in reads])
            required_versions = np.maximum.reduce(
                [
                    other.find_highest_versions(
                        times if other is timeline else times - max_clock_skew_seconds
                    )
                    for other in self._timelines.values()
                ]
            )
            for index in np.flatnonzero(required_versions > [read[1] for read in reads]):
                time, version, agent = reads[index]
                self._findings.add_violation(
                    Promise.LATEST_VERSION,
                    f"agent={agent} asked for the head at time={time} and got version={version}, "
                    f"although a client had already seen version={required_versions[index]}",
                )

    def _check_installations(self) -> None:
        for agent, installations in self._installations.items():
            self._findings.checked_counts[Promise.MONOTONIC_VERSIONS] += len(installations)
            highest_version = 0
            for time, version, seen_version in sorted(installations, key=itemgetter(0)):
                highest_version = max(highest_version, seen_version)
                if version < highest_version:
                    self._findings.add_violation(
                        Promise.MONOTONIC_VERSIONS,
                        f"agent={agent} installed version={version} after {highest_version} at time={time}",
                    )
                highest_version = max(highest_version, version)

    def _check_outcomes_are_final(self, clock_skew_seconds: float) -> None:
        for (agent, sequence, _), payload in self.payloads.items():
            undecided_time = max([payload.last_undecided_time, *(t for t, _ in payload.unknown_exchanges)])
            outcomes = ", ".join(map(format_outcome, payload.outcomes))
            if len(payload.outcomes) > 1:
                problem = f"got different outcomes: {outcomes}"
            elif undecided_time > payload.first_terminal_time + clock_skew_seconds:
                problem = f"was undecided again after it was {outcomes or 'refused as expired'}"
            else:
                continue
            self._findings.add_violation(
                Promise.OUTCOME_FINAL, f"agent={agent} sequence={sequence} {problem}"
            )

    def _check_acknowledgements(self) -> int:
        """The lag limit here is the highest that a reply stated. The log gives the exact one."""
        findings = self._findings
        acknowledgements: dict[tuple[str, int], tuple[int, str]] = {}
        for (agent, sequence, digest), payload in self.payloads.items():
            for code, version in payload.outcomes:
                if code != OutcomeCode.APPLIED:
                    continue
                findings.checked_counts[Promise.AT_MOST_ONCE] += 1
                first = acknowledgements.setdefault((agent, sequence), (version, digest))
                if first != (version, digest):
                    findings.add_violation(
                        Promise.AT_MOST_ONCE,
                        f"agent={agent} sequence={sequence} was acknowledged in version={first[0]} with "
                        f"digest={first[1]} and in version={version} with digest={digest}",
                    )
                if payload.base_version is None:
                    continue
                findings.checked_counts[Promise.VERSION_LAG] += 1
                if not 0 <= version - 1 - payload.base_version <= self._max_version_lag:
                    findings.add_violation(
                        Promise.VERSION_LAG,
                        f"agent={agent} sequence={sequence} with base_version={payload.base_version} was "
                        f"acknowledged in version={version}; max_version_lag={self._max_version_lag}",
                    )
        return len(acknowledgements)
