"""Which agents answer a FedPG-BR broadcast, and when, under the scenario's links and availability.

A policy or a gradient travels like one packet, whatever its size: there is no bandwidth or byte limit.
"""

import math
import random
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.simulation.availability import create_availability_model
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.links import DelaySampler, create_fleet_links
from fleetgrad.simulation.statistics import FleetStatistics, TrafficWindow


@dataclass
class _MemberLink:
    sample_delays: DelaySampler
    groups: list[str]
    traffic: TrafficWindow = field(default_factory=TrafficWindow)


class BroadcastNetwork:
    """Iteration i broadcasts version i at i * iteration_seconds, and ends one iteration later."""

    def __init__(self, trainer: Trainer, iteration_seconds: float, iteration_count: int) -> None:
        self.statistics = FleetStatistics()
        self._trainer, self._iteration_seconds = trainer, iteration_seconds
        self._config, fleet = trainer.scenario.fedpg_br, trainer.scenario.fleet
        self._message_bytes = 4 * trainer.basis.spec.parameter_count
        self._arrivals: defaultdict[int, list[GradientJob]] = defaultdict(list)
        self._members: list[_MemberLink] = []
        availability = create_availability_model(fleet, trainer.always_online_count)
        links = create_fleet_links(fleet, trainer.task)
        end_time = iteration_count * iteration_seconds
        sessions = []
        labels = trainer.task.get_member_labels("fleet", np.arange(fleet.enrolled_count))
        for index, label in enumerate(labels):
            periods = trainer.iterate_sessions(
                availability, index, self._create_random("availability", index)
            )
            for start, end in periods:
                if start >= end_time:
                    break
                sessions.append((index, start, end))
                if not trainer.is_adversary(index):
                    self.statistics.online_seconds += min(end, end_time) - start
            groups = ["adversary"] if trainer.is_adversary(index) else ["honest", label]
            link = trainer.create_link(links, index, self._create_random("link", index))
            self._members.append(_MemberLink(link, groups))
        self._sessions = np.array(sessions).reshape(-1, 3)

    def run_iteration(self, version: int) -> list[GradientJob]:
        """Broadcast `version`. Return each agent's newest job whose gradient arrives in this iteration."""
        now = version * self._iteration_seconds
        _, starts, ends = self._sessions.T
        online = self._sessions[(starts <= now) & (now < ends)]
        rng = np.random.default_rng([self._trainer.scenario.seed, version, 2])
        for index, _, session_end in rng.permutation(online)[: self._config.invited_count].tolist():
            self._exchange_messages(int(index), version, now, session_end)
        newest_jobs = {job.member_index: job for job in self._arrivals.pop(version, [])}
        return list(newest_jobs.values())

    def record_outcomes(self, jobs: list[GradientJob], accepted: BoolArray) -> None:
        for job, is_accepted in zip(jobs, accepted, strict=True):
            self._record_outcome(job.member_index, "applied" if is_accepted else "filtered")

    def _record_outcome(self, member_index: int, outcome: str) -> None:
        self._trainer.record_outcome(member_index, outcome)
        for group in self._members[member_index].groups:
            self.statistics.outcome_counts[group, outcome] += 1

    def _create_random(self, purpose: str, member_index: int) -> random.Random:
        return random.Random(f"{self._trainer.scenario.seed} {purpose} {member_index}")

    def _exchange_messages(self, member_index: int, version: int, now: float, session_end: float) -> None:
        member = self._members[member_index]
        receive_time = now + min(member.sample_delays(now), default=math.inf)
        if receive_time >= session_end:
            return
        if not self._trainer.is_adversary(member_index):
            statistics = self.statistics
            statistics.request_count += 1
            statistics.byte_count += 2 * self._message_bytes
            hour_bytes = member.traffic.add_packet(2 * self._message_bytes, now)
            statistics.max_bytes_in_any_hour = max(statistics.max_bytes_in_any_hour, hour_bytes)
        delays = member.sample_delays(receive_time)
        if not delays:
            return
        lag = int((receive_time + min(delays) - now) // self._iteration_seconds)
        if lag > self._config.max_iteration_lag:
            self._record_outcome(member_index, "stale")
        else:
            self._arrivals[version + lag].append(GradientJob(member_index, version, (0,)))
