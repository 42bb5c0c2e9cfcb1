"""A share of the simulated fleet: real agents, their buildings, links and churn, as timed events.

Virtual time and the live cluster drive the same shard. They differ in `transmit` and in the clock.
"""

import hashlib
import heapq
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from fleetgrad.agent.channel import Overhead, Transmission
from fleetgrad.agent.controller import Agent, GradientRequest
from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.coordinator.entries import Device
from fleetgrad.protocol.certificates import Root
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.protocol.messages import Outcome, PollReply, Refusal, Reply, Request, Submission
from fleetgrad.server.admin.changes.devices import SIMULATED_NAME_PREFIX
from fleetgrad.simulation.availability import create_availability_model
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.links import DelaySampler, create_fleet_links, sample_no_delay
from fleetgrad.simulation.statistics import FleetStatistics, TrafficWindow
from fleetgrad.simulation.streams import create_member_random

_SLOW_LINK_SECONDS = 200.0


def format_member_name(member_index: int) -> str:
    return f"{SIMULATED_NAME_PREFIX}{member_index}"


@dataclass(frozen=True)
class Provisioning:
    """How simulated controllers get their names and keys, and reach the coordinator."""

    secret: bytes = field(repr=False)
    server_public_key: bytes
    replicas: tuple[ReplicaAddress, ...]
    overhead: Overhead
    compute_seconds: float
    root: Root | None = None
    key_generation: int = 0

    def derive_private_key(self, member_index: int) -> bytes:
        return hashlib.blake2b(str(member_index).encode(), key=self.secret, digest_size=KEY_SIZE).digest()

    def create_devices(self, member_indexes: Sequence[int], labels: Sequence[str]) -> list[Device]:
        return [
            Device(
                format_member_name(index), derive_public_key(self.derive_private_key(index)), {"type": label}
            )
            for index, label in zip(member_indexes, labels, strict=True)
        ]


@dataclass(slots=True, eq=False)
class Member:
    index: int
    agent: Agent
    sample_delays: DelaySampler
    is_adversary: bool
    groups: list[str]
    traffic: TrafficWindow = field(default_factory=TrafficWindow)
    host: str = ""
    """The controller's address, which changes with every session. Empty while it is offline."""
    session_start: float = 0.0
    poll_time: float = math.inf
    deferred_events: list["Event"] | None = None

    @property
    def moves_last(self) -> bool:
        """Without a link delay, an adversary can submit at the last instant of a round."""
        return self.is_adversary and self.sample_delays is sample_no_delay


Event = tuple[float, int, Callable[..., None], Member | None, Any]
PendingJob = tuple[Member, GradientRequest, float]
Transmit = Callable[[Member, Transmission, float], None]


def create_gradient_job(pending_job: PendingJob) -> GradientJob:
    member, request, _ = pending_job
    return GradientJob(member.index, request.policy.version, request.block_indexes)


class Shard(AgentListener):
    def __init__(
        self,
        trainer: Trainer,
        provisioning: Provisioning,
        member_indexes: range,
        transmit: Transmit,
        listener: AgentListener | None = None,
    ) -> None:
        self.trainer = trainer
        self.rng = np.random.default_rng([trainer.scenario.seed, member_indexes.start])
        self.pending_jobs: list[PendingJob] = []
        self._provisioning = provisioning
        self._transmit = transmit
        self._listener = listener or AgentListener()
        self._statistics = FleetStatistics()
        self._link_model = create_fleet_links(trainer.scenario.fleet, trainer.task)
        labels = trainer.task.get_member_labels("fleet", np.array(member_indexes, np.int64))
        self._labels = dict(zip(member_indexes, labels, strict=True))
        self._members: dict[int, Member] = {}
        self._events: list[Event] = []
        self._event_numbers = itertools.count()
        availability = create_availability_model(trainer.scenario.fleet, trainer.always_online_count)
        for index in member_indexes:
            rng = create_member_random(trainer.scenario.seed, "availability", index)
            self._schedule_session(index, trainer.iterate_sessions(availability, index, rng))

    @property
    def next_event_time(self) -> float:
        return self._events[0][0] if self._events else math.inf

    def list_joining_members(self, end_time: float) -> list[int]:
        """Return the members whose first session is yet to start, at `end_time` or before."""
        return [
            argument[0]
            for time, _, _, member, argument in self._events
            if member is None and time <= end_time
        ]

    def run_due_events(self, get_time: Callable[[], float], max_count: int) -> None:
        """On a live clock, process up to `max_count` due events.

        Each reads the clock, so that a backlog does not start a timeout before its request is sealed.
        """
        for _ in range(max_count):
            if self.next_event_time > (now := get_time()):
                return
            self._handle_event(heapq.heappop(self._events), now, is_live=True)

    def run_until(self, end_time: float) -> None:
        """In virtual time, process the events up to `end_time`.

        Each has its own time, so an honest member that waits for a gradient sits out until `submit_job`,
        which may then put its submission in the past.
        """
        while self.next_event_time <= end_time:
            event = heapq.heappop(self._events)
            self._handle_event(event, event[0], is_live=False)

    def run_ahead(self, end_time: float) -> None:
        """In virtual time, process the events up to `end_time` that cannot depend on the coordinator.

        A gateway only answers requests, so an honest member can go on until its next request arrives there.
        """
        blocked_members: set[Member | None] = set()
        blocked_events = []
        while self.next_event_time <= end_time:
            time, _, handle, member, _ = event = heapq.heappop(self._events)
            if handle is self._transmit or member in blocked_members or (member and member.is_adversary):
                blocked_members.add(member)
                blocked_events.append(event)
            else:
                self._handle_event(event, time, is_live=False)
        for event in blocked_events:
            heapq.heappush(self._events, event)

    def _handle_event(self, event: Event, now: float, is_live: bool) -> None:
        _, _, handle, member, argument = event
        if member is not None and member.deferred_events is not None:
            member.deferred_events.append(event)
            return
        job_count = len(self.pending_jobs)
        handle(member, argument, now)
        if member is not None and not (is_live or member.moves_last) and len(self.pending_jobs) > job_count:
            self.suspend_member(member)

    def take_jobs(self) -> list[PendingJob]:
        """Return the jobs in order of time, although a member that was suspended requested its own late."""
        jobs, self.pending_jobs = self.pending_jobs, []
        return sorted(jobs, key=lambda job: job[2])

    def suspend_member(self, member: Member) -> None:
        """In virtual time, hold back the member's events until `resume_member`. The others go on."""
        member.deferred_events = []

    def resume_member(self, member: Member) -> None:
        for event in member.deferred_events or ():
            heapq.heappush(self._events, event)
        member.deferred_events = None

    def compute_jobs(self, pending_jobs: Sequence[PendingJob]) -> list[GradientJob]:
        """Run the members' episodes. It touches no agent, so it may run in another thread."""
        jobs = list(map(create_gradient_job, pending_jobs))
        policies = [self.trainer.intern_policy(request.policy) for _, request, _ in pending_jobs]
        self.trainer.compute_gradients(jobs, policies, self.rng)
        return jobs

    def submit_job(self, pending_job: PendingJob, job: GradientJob, time: float) -> None:
        member, request, _ = pending_job
        self.resume_member(member)
        request = replace(request, policy=replace(request.policy, version=job.base_version))
        for _ in range(job.submission_count):
            self._schedule(
                time + job.send_delay,
                self._submit,
                member,
                (request, self.trainer.encode_gradients(job, self.rng)),
            )

    def send_to_member(self, member: Member, reply: bytes | Undelivered, now: float) -> None:
        """Put a reply on the member's link."""
        for delay in member.sample_delays(now):
            self._schedule(now + delay, self._deliver, member, reply)

    def get_statistics(self, now: float) -> FleetStatistics:
        statistics = FleetStatistics.sum_parts([self._statistics])
        for member in self._members.values():
            if member.host:
                statistics.add_online_time(member.groups, now - member.session_start)
        return statistics

    def record_request(self, name: str, request: Request, now: float) -> None:
        self._listener.record_request(name, request, now)

    def record_reply(self, name: str, request: Request, reply: Reply | Refusal, now: float) -> None:
        self._listener.record_reply(name, request, reply, now)

    def record_poll_reply(self, name: str, request: Request, reply: PollReply, now: float) -> None:
        self._listener.record_poll_reply(name, request, reply, now)

    def record_policy(self, name: str, policy: Policy, now: float) -> None:
        self._listener.record_policy(name, policy, now)

    def record_traffic(self, name: str, byte_count: int, byte_budget: int, now: float) -> None:
        self._listener.record_traffic(name, byte_count, byte_budget, now)

    def record_stable_policy(self, name: str, policy: Policy, now: float) -> None:
        self._listener.record_stable_policy(name, policy, now)

    def record_start(self, name: str, now: float) -> None:
        self._listener.record_start(name, now)

    def record_resumption(self, name: str, now: float) -> None:
        self._listener.record_resumption(name, now)

    def record_permission(self, name: str, may_act: bool, now: float) -> None:
        self._listener.record_permission(name, may_act, now)

    def record_outcome(self, name: str, submission: Submission, outcome: Outcome, now: float) -> None:
        self._listener.record_outcome(name, submission, outcome, now)
        member = self._members[int(name.removeprefix(SIMULATED_NAME_PREFIX))]
        self.trainer.record_outcome(member.index, outcome.code.name.lower())
        for group in member.groups:
            self._statistics.outcome_counts[group, outcome.code.name.lower()] += 1

    def _schedule(
        self, time: float, handle: Callable[..., None], member: Member | None, argument: Any
    ) -> None:
        heapq.heappush(self._events, (time, next(self._event_numbers), handle, member, argument))

    def _schedule_session(self, index: int, sessions: Iterator[tuple[float, float]]) -> None:
        session = next(sessions, None)
        if session is not None and session[0] < 3600 * self.trainer.scenario.hours:
            self._schedule(session[0], self._connect, self._members.get(index), (index, session[1], sessions))

    def _create_member(self, index: int, now: float) -> Member:
        trainer, provisioning, seed = self.trainer, self._provisioning, self.trainer.scenario.seed
        identity = Identity(
            format_member_name(index),
            provisioning.derive_private_key(index),
            provisioning.server_public_key,
            provisioning.replicas,
            trainer.basis.spec,
            provisioning.root,
            provisioning.key_generation,
        )
        is_adversary = trainer.is_adversary(index)
        agent = Agent(
            identity,
            now,
            listener=self,
            byte_budget=2**40 if is_adversary else trainer.scenario.fleet.byte_budget,
            overhead=provisioning.overhead,
            compute_seconds=provisioning.compute_seconds,
            rng=create_member_random(seed, "agent", index),
        )
        sample_delays = trainer.create_link(
            self._link_model, index, create_member_random(seed, "link", index)
        )
        if is_adversary:
            return Member(index, agent, sample_delays, is_adversary, ["adversary"])
        groups = ["honest", self._labels[index]]
        if max(sample_delays(now) + sample_delays(now), default=0) >= _SLOW_LINK_SECONDS:
            groups.append("slow_link")
        return Member(index, agent, sample_delays, is_adversary, groups)

    def _connect(
        self, member: Member | None, argument: tuple[int, float, Iterator[tuple[float, float]]], now: float
    ) -> None:
        index, end_time, sessions = argument
        if member is None:
            member = self._members[index] = self._create_member(index, now)
        member.host, member.session_start = f"{index}@{now}", now
        self._schedule(end_time, self._disconnect, member, sessions)
        self._schedule_poll(member, now)

    def _disconnect(self, member: Member, sessions: Iterator[tuple[float, float]], now: float) -> None:
        self._statistics.add_online_time(member.groups, now - member.session_start)
        member.host, member.poll_time = "", math.inf
        self._schedule_session(member.index, sessions)

    def _count_packet(self, member: Member, byte_count: int, now: float) -> None:
        if not member.is_adversary:
            statistics = self._statistics
            statistics.byte_count += byte_count
            hour_bytes = member.traffic.add_packet(byte_count, now)
            statistics.max_bytes_in_any_hour = max(statistics.max_bytes_in_any_hour, hour_bytes)

    def _schedule_poll(self, member: Member, now: float) -> None:
        poll_time = max(member.agent.next_poll_time, now)
        if member.host and poll_time < member.poll_time:
            member.poll_time = poll_time
            self._schedule(poll_time, self._poll, member, poll_time)

    def _poll(self, member: Member, scheduled_time: float, now: float) -> None:
        if scheduled_time != member.poll_time:
            return  # an earlier poll replaced this one
        member.poll_time = math.inf
        for transmission in member.agent.poll(now):
            self._statistics.request_count += not member.is_adversary
            self._count_packet(member, len(transmission.datagram) + sum(self._provisioning.overhead), now)
            for delay in member.sample_delays(now):
                self._schedule(now + delay, self._transmit, member, transmission)
        if request := member.agent.take_gradient_request():
            self.pending_jobs.append((member, request, now))
        self._schedule_poll(member, now)

    def _submit(self, member: Member, argument: tuple[GradientRequest, dict[int, bytes]], now: float) -> None:
        member.agent.submit(*argument)
        self._schedule_poll(member, now)

    def _deliver(self, member: Member, reply: bytes | Undelivered, now: float) -> None:
        if not member.host:
            return
        if isinstance(reply, Undelivered):
            member.agent.handle_undelivered(reply.datagram, now)
        else:
            self._count_packet(member, len(reply) + self._provisioning.overhead.per_datagram, now)
            member.agent.receive(reply, now)
        self._schedule_poll(member, now)
