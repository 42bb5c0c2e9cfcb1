"""One process of a simulated fleet on real sockets and a real or scaled clock."""

import asyncio
import contextlib
import ctypes
import os
import socket
import time
from collections import deque
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import numpy as np
import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.config.scenario import Scenario
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.protocol.messages import get_active_block
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.history.recorder import HistoryRecorder
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard
from fleetgrad.simulation.sockets import open_shared_transport
from fleetgrad.simulation.statistics import FleetStatistics

_BATCH_INTERVAL_SECONDS = 0.1
_MAX_SLEEP_SECONDS = 0.05
_MIN_HONEST_JOB_COUNT = 32
"""Colluders see one round's honest gradients, as in virtual time, but at least this many."""
_EVENTS_PER_ITERATION = 256
"""Replies are read between these batches."""


class LiveWorker:
    def __init__(
        self,
        scenario: Scenario,
        provisioning: Provisioning,
        member_indexes: range,
        history_directory: Path | None,
        trainer_type: type[Trainer],
        end_seconds: ctypes.c_double,
    ) -> None:
        """`end_seconds` is the fleet time at which the run ends. The parent process can lower it."""
        self._end_seconds = end_seconds
        self._scenario, self._provisioning = scenario, provisioning
        self._trainer = trainer = trainer_type(scenario)
        self._get_learner = cache(
            lambda: create_learner(scenario.learning, trainer.basis, trainer.task, scenario.seed)
        )
        self._recorder = None
        if history_directory is not None:
            file_name = f"{socket.gethostname()}-{member_indexes.start}-{os.getpid()}.jsonl"
            self._recorder = HistoryRecorder(history_directory / file_name)
        self._shard = Shard(trainer, provisioning, member_indexes, self._transmit, self._recorder)
        self._honest_jobs: deque[tuple[float, GradientJob]] = deque()
        self._parent_pid = os.getppid()

    def run(self, start_time: float) -> FleetStatistics:
        """Run for the scenario's duration from `start_time` on the system's monotonic clock."""
        self._start_time = start_time
        try:
            uvloop.run(self._run())
        finally:
            if self._recorder is not None:
                self._recorder.close()
        return self._shard.get_statistics(self._get_fleet_time())

    def _get_fleet_time(self) -> float:
        return (time.monotonic() - self._start_time) * self._scenario.coordinator.time_scale

    async def _run(self) -> None:
        time_scale = self._scenario.coordinator.time_scale
        self._has_new_events = asyncio.Event()
        async with open_shared_transport(
            self._scenario.fleet.transport, self._provisioning.replicas, time_scale
        ) as self._transport:
            gradient_task = asyncio.create_task(self._compute_gradients())
            while self._get_fleet_time() < self._end_seconds.value and os.getppid() == self._parent_pid:
                if gradient_task.done():
                    gradient_task.result()
                self._has_new_events.clear()
                self._shard.run_due_events(self._get_fleet_time, _EVENTS_PER_ITERATION)
                idle_seconds = (self._shard.next_event_time - self._get_fleet_time()) / time_scale
                sleep_seconds = min(max(idle_seconds, 0.002), _MAX_SLEEP_SECONDS) if idle_seconds > 0 else 0
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(sleep_seconds):
                        await self._has_new_events.wait()
            gradient_task.cancel()

    def _transmit(self, member: Member, transmission: Transmission, now: float) -> None:
        def receive(reply: bytes | Undelivered) -> None:
            self._shard.send_to_member(member, reply, self._get_fleet_time())
            self._has_new_events.set()

        replica_index = self._transport.register_replica(member.agent.replicas[transmission.replica_index])
        self._transport.send(
            member.agent.identity.name, Transmission(replica_index, transmission.datagram), receive
        )

    async def _compute_gradients(self) -> None:
        while True:
            await asyncio.sleep(_BATCH_INTERVAL_SECONDS)
            if pending_jobs := self._shard.take_jobs():
                jobs = await asyncio.to_thread(self._compute_jobs, pending_jobs)
                for pending_job, job in zip(pending_jobs, jobs, strict=True):
                    self._shard.submit_job(pending_job, job, self._get_fleet_time())
                self._has_new_events.set()

    def _compute_jobs(self, pending_jobs: Sequence[PendingJob]) -> list[GradientJob]:
        for _, request, _ in pending_jobs:
            self._trainer.apply_settings(request.policy)
        jobs = self._shard.compute_jobs(pending_jobs)
        now, recent = self._get_fleet_time(), self._honest_jobs
        recent.extend((now, job) for job in jobs if not self._trainer.is_adversary(job.member_index))
        while (
            len(recent) > _MIN_HONEST_JOB_COUNT
            and recent[0][0] < now - self._scenario.coordinator.round_seconds
        ):
            recent.popleft()
        if adversary_jobs := [job for job in jobs if self._trainer.is_adversary(job.member_index)]:
            self._craft_gradients(adversary_jobs)
        return jobs

    def _craft_gradients(self, jobs: list[GradientJob]) -> None:
        """The colluders know this process's recent honest gradients, and run their own defence."""
        config, spec = self._scenario.coordinator, self._trainer.basis.spec
        version = max(job.base_version for job in jobs)
        block_index = get_active_block(version, config.rotation_versions, spec.block_count)
        known = [job for _, job in self._honest_jobs if block_index in job.gradients]
        honest = GradientBatch(
            np.array([job.gradients[block_index] for job in known]),
            np.array([min(job.base_version, version) for job in known]),
            np.array([job.member_index + 1 for job in known]),
            adversary_bound=int(config.max_adversary_fraction * len(known)),
        )
        step = StepContext(version, block_index, self._trainer, b"")
        self._trainer.craft_gradients(
            jobs, step, honest, self._get_learner, self._get_fleet_time(), self._shard.rng
        )
