"""The checks of each device's permission to act. They share only the rollout's hash with the coordinator."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Container, Mapping
from operator import attrgetter, itemgetter

from msgspec import Struct, structs

from fleetgrad.coordinator.entries import (
    Enrolment,
    Entry,
    FormatUpgrade,
    Genesis,
    Promotion,
    Reconfiguration,
    Revocation,
    Rollback,
    Rollout,
    RolloutEntry,
    StablePolicy,
)
from fleetgrad.coordinator.promotion import get_stable_version
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LATEST_VERSION, LEASE_SECONDS, RefusalReason
from fleetgrad.simulation.history.events import (
    NO_PROMOTION,
    AgentResumed,
    PermissionChanged,
    PollReplyReceived,
    RefusalReceived,
    ReplyReceived,
    RequestSent,
)
from fleetgrad.simulation.history.findings import Findings, Promise

_EXPIRY_TOLERANCE_SECONDS = 10.0
"""An agent records the requests of a poll, and saves its state, before it records an expiry or a stop."""
_STOP_SECONDS, _MAX_LATE_SHARE = 300.0, 0.01


class PermissionLog:
    """Who may act at each index of the log. It keeps the labels of `recorded_agents` only."""

    def __init__(self, recorded_agents: Container[str]) -> None:
        self._recorded_agents = recorded_agents
        self.version_ranges: dict[int | None, tuple[int, int]] = {}
        """The first and the last index at which each version was the head."""
        self._version = 0
        self._rollouts: list[tuple[int, Rollout | None]] = [(0, None)]
        self._labels: defaultdict[str, list[tuple[int, dict[str, str]]]] = defaultdict(lambda: [(0, {})])
        self._revocation_indexes: dict[str, int] = {}
        self._stable_policies: list[tuple[int, StablePolicy | None]] = [(0, None)]
        self._rollbacks: list[tuple[int, int]] = []
        """(version, index)."""
        self._leases: list[tuple[int, int]] = []
        """(index, lease_seconds)."""
        self._format_3_index = math.inf
        """Before it, a replica of release 0.8.0 may grant a lease to a request that lacks stable support."""

    def add_entry(self, entry: Entry, agent_names: Mapping[int, str]) -> None:
        self._version = version = entry.step.version if entry.step else self._version
        self.version_ranges[version] = (self.version_ranges.get(version, [entry.index])[0], entry.index)
        if isinstance(entry.body, Genesis | Reconfiguration):
            self._leases.append((entry.index, entry.body.config.lease_seconds))
        if isinstance(entry.body, Genesis | FormatUpgrade) and entry.body.log_format >= 3:
            self._format_3_index = min(self._format_3_index, entry.index)
        match entry.body:
            case Rollback(source_version=source_version):
                self._rollbacks.append((version, entry.index))
                if (policy := self._stable_policies[-1][1]) and source_version < policy.source_version:
                    policy = structs.replace(policy, version=version, source_version=source_version)
                    self._stable_policies.append((entry.index, policy))
            case Promotion(policy=policy):
                self._stable_policies.append((entry.index, policy))
            case Genesis(rollout=rollout):
                self._rollouts.append((entry.index, rollout))
            case body if isinstance(body, RolloutEntry):
                self._rollouts.append((entry.index, apply_rollout_entry(self._rollouts[-1][1], body)))
            case Enrolment(devices=devices):
                for device in devices:
                    if device.name in self._recorded_agents:
                        self._labels[device.name].append((entry.index, device.labels))
            case Revocation(agent_indexes=agent_indexes):
                for agent in filter(None, map(agent_names.get, agent_indexes)):
                    self._revocation_indexes.setdefault(agent, entry.index)

    def find_rollback_index(self, seen_version: int) -> float:
        """Return the index of the first rollback after `seen_version`, or infinity."""
        return next((index for version, index in self._rollbacks if version > seen_version), math.inf)

    def list_stable_versions(self, agent: str, min_index: float) -> set[int]:
        """Return the values that a reply from `min_index` on may have as its `stable_version`."""
        first = bisect_right(self._stable_policies, min_index, key=itemgetter(0)) - 1
        versions = (get_stable_version(p, compute_agent_id(agent)) for _, p in self._stable_policies[first:])
        return {NO_PROMOTION if version is None else version for version in versions}

    def find_max_lease_seconds(self, min_index: float) -> int:
        first = max(bisect_right(self._leases, min_index, key=itemgetter(0)) - 1, 0)
        return max((seconds for _, seconds in self._leases[first:]), default=LEASE_SECONDS)

    def find_index(
        self, agent: str, may_act: bool, min_index: float, lacks_stable_support: bool | None
    ) -> float | None:
        """Return the first index from `min_index` at which a reply to the agent can have `may_act`."""
        revocation_index, index = self._revocation_indexes.get(agent, math.inf), min_index
        rollouts, labels, policies = self._rollouts, self._labels[agent], self._stable_policies
        agent_id = compute_agent_id(agent)
        while index < revocation_index:
            rollout_end, labels_end, policy_end = (
                bisect_right(changes, index, key=itemgetter(0)) for changes in (rollouts, labels, policies)
            )
            permissions = {may_device_act(rollouts[rollout_end - 1][1], agent_id, labels[labels_end - 1][1])}
            if lacks_stable_support is not False and get_stable_version(
                policies[policy_end - 1][1], agent_id
            ):
                is_withheld = lacks_stable_support and index >= self._format_3_index
                permissions = {False} if is_withheld else permissions | {False}
            if may_act in permissions:
                return index
            next_changes = [
                *rollouts[rollout_end : rollout_end + 1],
                *labels[labels_end : labels_end + 1],
                *policies[policy_end : policy_end + 1],
            ]
            index = min([revocation_index, *map(itemgetter(0), next_changes)])
        return None if may_act or index == math.inf else index


class _Request(Struct, gc=False):
    """A time at which the agent was running."""

    time: float


class _Answer(Struct, gc=False):
    time: float
    sent_time: float
    may_act: bool
    min_version: int
    """The replica had at least this version."""
    head_version: int | None
    seen_version: int = 0
    is_rolled_back: bool | None = None
    lease_seconds: int | None = None
    stable_version: int | None = None
    is_poll: bool = False
    lacks_stable_support: bool | None = False
    is_confirmed: bool = True
    """False for the stop of a replica without a quorum, which may be outdated."""

    @property
    def is_stop(self) -> bool:
        return not self.may_act or bool(self.is_poll and self.is_rolled_back)


class PermissionHistory:
    """What one agent was told, and what it did."""

    def __init__(self) -> None:
        self._events: list[_Request | _Answer | PermissionChanged | AgentResumed] = []

    def add_change(self, change: PermissionChanged | AgentResumed) -> None:
        self._events.append(change)

    def add_request(self, request: RequestSent) -> None:
        self._events.append(_Request(request.time))

    def add_reply(
        self, request: RequestSent, reply: ReplyReceived | PollReplyReceived | RefusalReceived
    ) -> None:
        seen_version = request.highest_version_seen
        answer = _Answer(reply.time, request.time, False, seen_version, None, seen_version)
        if isinstance(reply, RefusalReceived):
            answer.is_confirmed = reply.reason == RefusalReason.REVOKED
            if answer.is_confirmed or reply.is_stop:
                self._events.append(answer)
        elif reply.may_act is not None:
            answer.may_act, answer.is_rolled_back = reply.may_act, reply.is_rolled_back
            answer.stable_version = reply.stable_version
            answer.lacks_stable_support = request.lacks_stable_support
            answer.lease_seconds, answer.is_poll = reply.lease_seconds, isinstance(reply, PollReplyReceived)
            if isinstance(reply, ReplyReceived) and reply.part and request.target_version == LATEST_VERSION:
                answer.min_version = answer.head_version = reply.part.version
            self._events.append(answer)

    def list_request_gaps(self) -> list[tuple[float, float]]:
        """Return the (start, end) of each time without a request in which the agent was online and acted."""
        gaps, may_act, is_polling, start_time = [], False, False, -math.inf
        for event in sorted(self._events, key=attrgetter("time")):
            if isinstance(event, _Request):
                gaps += [(start_time, event.time)] * (may_act and is_polling)
                start_time = event.time
            elif isinstance(event, AgentResumed):
                is_polling, start_time = True, event.time
            elif isinstance(event, PermissionChanged):
                may_act, is_polling = event.may_act, is_polling and not event.is_start
        return gaps

    def check_leases(self, agent: str, max_lease_seconds: float, findings: Findings) -> None:
        """The agent may have got a lease just before its history starts."""
        events = sorted(self._events, key=attrgetter("time"))
        lease_seconds, renewal_time = min(LEASE_SECONDS, max_lease_seconds), -math.inf
        may_act, stop_time, expiry_time = False, -math.inf, events[0].time + lease_seconds
        cancellation_time = -math.inf  # when the last lease that a stop cancelled had to end
        for event in events:
            if isinstance(event, _Answer):
                if event.is_stop:
                    cancellation_time = max(cancellation_time, min(expiry_time, event.time))
                    stop_time, expiry_time = event.time, -math.inf
                elif event.sent_time >= stop_time:
                    if event.lease_seconds is not None and event.sent_time > renewal_time:
                        lease_seconds = min(event.lease_seconds, max_lease_seconds)
                        renewal_time, expiry_time = event.sent_time, -math.inf
                    expiry_time = max(expiry_time, event.sent_time + lease_seconds)
                continue
            had_permission = may_act  # a running agent has it until the event that ends it
            if isinstance(event, PermissionChanged):
                had_permission, may_act = event.may_act or (may_act and not event.is_start), event.may_act
            findings.checked_counts[Promise.PERMISSION_LEASED] += had_permission
            end_time = expiry_time if may_act else max(expiry_time, cancellation_time)
            if had_permission and event.time > end_time + _EXPIRY_TOLERANCE_SECONDS:
                cause = (
                    f"a stop at time={cancellation_time}"
                    if expiry_time < stop_time
                    else f"expiry_time={expiry_time}"
                )
                findings.add_violation(
                    Promise.PERMISSION_LEASED,
                    f"agent={agent} had permission at time={event.time}, after {cause}",
                )

    def list_answers(self) -> list[_Answer]:
        return [event for event in self._events if isinstance(event, _Answer) and event.is_confirmed]


def check_request_gaps(histories: Mapping[str, PermissionHistory], findings: Findings) -> None:
    """The other promises make the reply to the next request a stop, and make the agent obey it."""
    gaps = [
        (end - start, agent, start) for agent, h in histories.items() for start, end in h.list_request_gaps()
    ]
    findings.checked_counts[Promise.STOP_TIMELY] += len(gaps)
    late_gaps = sorted((gap for gap in gaps if gap[0] > _STOP_SECONDS), reverse=True)
    if sum(gap[0] - _STOP_SECONDS for gap in late_gaps) > _MAX_LATE_SHARE * sum(gap[0] for gap in gaps):
        for seconds, agent, start_time in late_gaps:
            findings.add_violation(
                Promise.STOP_TIMELY,
                f"agent={agent} acted and was online, but sent no request "
                f"for {seconds:.0f} s after time={start_time}",
            )


class _ReachedIndexes:
    """The highest log index that some answers prove, by their time of arrival."""

    def __init__(self) -> None:
        self._times, self._indexes = [-math.inf], [1.0]

    def add_index(self, time: float, index: float) -> None:
        if index > self._indexes[-1]:
            self._times.append(time)
            self._indexes.append(index)

    def find_index_before(self, time: float) -> float:
        return self._indexes[bisect_left(self._times, time) - 1]


def _check_lease_duration(agent: str, answer: _Answer, max_seconds: int, findings: Findings) -> None:
    """A fetch without sections gets the default lease."""
    if answer.is_stop or answer.lease_seconds is None:
        return
    findings.checked_counts[Promise.LEASE_DURATION] += 1
    if answer.lease_seconds > max_seconds and (answer.is_poll or answer.lease_seconds != LEASE_SECONDS):
        findings.add_violation(
            Promise.LEASE_DURATION,
            f"agent={agent} got lease_seconds={answer.lease_seconds} at time={answer.time}; "
            f"the log allows {max_seconds}",
        )


def _check_stable_version(agent: str, answer: _Answer, versions: set[int], findings: Findings) -> None:
    findings.checked_counts[Promise.STABLE_POLICY] += 1
    if answer.stable_version not in versions:
        findings.add_violation(
            Promise.STABLE_POLICY,
            f"agent={agent} was told stable_version={answer.stable_version} at time={answer.time}; "
            f"the log allows {sorted(versions)}",
        )


def compare_permissions(
    histories: Mapping[str, PermissionHistory], log: PermissionLog, skew_seconds: float, findings: Findings
) -> None:
    """Give each answer the earliest index that explains it, after any agent's that preceded its request."""
    fleet_indexes, agent_indexes = _ReachedIndexes(), {agent: _ReachedIndexes() for agent in histories}
    answers = [(agent, answer) for agent, history in histories.items() for answer in history.list_answers()]
    for agent, answer in sorted(answers, key=lambda pair: pair[1].time):
        findings.checked_counts[Promise.PERMISSION_COMMITTED] += 1
        min_index = max(
            agent_indexes[agent].find_index_before(answer.sent_time),
            fleet_indexes.find_index_before(answer.sent_time - skew_seconds),
            log.version_ranges.get(answer.min_version, (1, 0))[0],
        )
        if answer.stable_version is not None:
            _check_stable_version(agent, answer, log.list_stable_versions(agent, min_index), findings)
        _check_lease_duration(agent, answer, log.find_max_lease_seconds(min_index), findings)
        max_index = log.version_ranges.get(answer.head_version, (1, math.inf))[1]
        if answer.is_rolled_back is False:
            max_index = min(max_index, log.find_rollback_index(answer.seen_version) - 1)
        elif answer.is_rolled_back and log.find_rollback_index(answer.seen_version) < math.inf:
            min_index = max(min_index, log.find_rollback_index(answer.seen_version))
        index = log.find_index(agent, answer.may_act, min_index, answer.lacks_stable_support)
        if index is None or index > max_index:
            findings.add_violation(
                Promise.PERMISSION_COMMITTED,
                f"agent={agent} was told may_act={answer.may_act} and is_rolled_back={answer.is_rolled_back} "
                f"at time={answer.time}, which contradicts the log from index={min_index:.0f}",
            )
        else:
            agent_indexes[agent].add_index(answer.time, index)
            fleet_indexes.add_index(answer.time, index)
