"""The checks of each device's permission to act. They share only the rollout's hash with the coordinator."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Mapping
from operator import attrgetter, itemgetter

from msgspec import Struct

from fleetgrad.coordinator.entries import Enrolment, Entry, Genesis, Revocation, Rollout
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import LATEST_VERSION, RefusalReason
from fleetgrad.simulation.history.events import PermissionChanged, RefusalReceived, ReplyReceived, RequestSent
from fleetgrad.simulation.history.findings import Findings, Promise

_EXPIRY_TOLERANCE_SECONDS = 10.0
"""An agent records the requests of a poll, and saves its state, before it records an expiry or a stop."""


class PermissionLog:
    """Who may act at each index of the log."""

    def __init__(self) -> None:
        self.version_ranges: dict[int | None, tuple[int, int]] = {}
        """The first and the last index at which each version was the head."""
        self._version = 0
        self._rollouts: list[tuple[int, Rollout | None]] = [(0, None)]
        self._labels: defaultdict[str, list[tuple[int, dict[str, str]]]] = defaultdict(lambda: [(0, {})])
        self._revocation_indexes: dict[str, int] = {}

    def add_entry(self, entry: Entry, agent_names: Mapping[int, str]) -> None:
        self._version = version = entry.step.version if entry.step else self._version
        self.version_ranges[version] = (self.version_ranges.get(version, [entry.index])[0], entry.index)
        match entry.body:
            case Genesis(rollout=rollout) | (Rollout() as rollout):
                self._rollouts.append((entry.index, rollout))
            case Enrolment(devices=devices):
                for device in devices:
                    self._labels[device.name].append((entry.index, device.labels))
            case Revocation(agent_indexes=agent_indexes):
                for agent in filter(None, map(agent_names.get, agent_indexes)):
                    self._revocation_indexes.setdefault(agent, entry.index)

    def find_index(self, agent: str, may_act: bool, min_index: float) -> float | None:
        """Return the first index from `min_index` at which the agent's permission equals `may_act`."""
        revocation_index, index = self._revocation_indexes.get(agent, math.inf), min_index
        rollouts, labels = self._rollouts, self._labels[agent]
        while index < revocation_index:
            rollout_end, labels_end = (bisect_right(c, index, key=itemgetter(0)) for c in (rollouts, labels))
            rollout, device_labels = rollouts[rollout_end - 1][1], labels[labels_end - 1][1]
            if may_device_act(rollout, compute_agent_id(agent), device_labels) == may_act:
                return index
            next_changes = [*rollouts[rollout_end : rollout_end + 1], *labels[labels_end : labels_end + 1]]
            index = min([revocation_index, *map(itemgetter(0), next_changes)])
        return None if may_act or index == math.inf else index


class _Poll(Struct, gc=False):
    """A time at which the agent was running."""

    time: float


class _Answer(Struct, gc=False):
    time: float
    sent_time: float
    may_act: bool
    min_version: int
    """The replica had at least this version."""
    head_version: int | None


class PermissionHistory:
    """What one agent was told, and what it did."""

    def __init__(self) -> None:
        self._events: list[_Poll | _Answer | PermissionChanged] = []

    def add_change(self, change: PermissionChanged) -> None:
        self._events.append(change)

    def add_request(self, request: RequestSent) -> None:
        self._events.append(_Poll(request.time))

    def add_reply(self, request: RequestSent, reply: ReplyReceived | RefusalReceived) -> None:
        answer = _Answer(reply.time, request.time, False, request.highest_version_seen, None)
        if isinstance(reply, ReplyReceived) and reply.may_act is not None:
            answer.may_act = reply.may_act
            if reply.part and request.target_version == LATEST_VERSION:
                answer.min_version = answer.head_version = reply.part.version
            self._events.append(answer)
        elif isinstance(reply, RefusalReceived) and reply.reason == RefusalReason.REVOKED:
            self._events.append(answer)

    def check_leases(self, agent: str, lease_seconds: float, findings: Findings) -> None:
        """The agent may have got a lease just before its history starts."""
        events = sorted(self._events, key=attrgetter("time"))
        may_act, stop_time, expiry_time = False, -math.inf, events[0].time + lease_seconds
        cancellation_time = -math.inf  # when the last lease that a stop cancelled had to end
        for event in events:
            if isinstance(event, _Answer):
                if not event.may_act:
                    cancellation_time = max(cancellation_time, min(expiry_time, event.time))
                    stop_time, expiry_time = event.time, -math.inf
                elif event.sent_time >= stop_time:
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
        return [event for event in self._events if isinstance(event, _Answer)]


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
        index = log.find_index(agent, answer.may_act, min_index)
        if index is None or index > log.version_ranges.get(answer.head_version, (1, math.inf))[1]:
            findings.add_violation(
                Promise.PERMISSION_COMMITTED,
                f"agent={agent} was told may_act={answer.may_act} at time={answer.time}, "
                f"which contradicts the log from index={min_index:.0f}",
            )
        else:
            agent_indexes[agent].add_index(answer.time, index)
            fleet_indexes.add_index(answer.time, index)
