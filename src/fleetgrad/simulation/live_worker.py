"""One process of a simulated fleet on real sockets and a real or scaled clock."""

import asyncio
import contextlib
import ctypes
import os
import socket
import time
from collections.abc import Sequence
from pathlib import Path

import uvloop

from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.config.scenario import Scenario
from fleetgrad.simulation.colluders import Colluders, ComputedJob
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.history.recorder import HistoryRecorder
from fleetgrad.simulation.shard import Member, PendingJob, Provisioning, Shard
from fleetgrad.simulation.sockets import open_shared_transport
from fleetgrad.simulation.statistics import FleetStatistics

_BATCH_INTERVAL_SECONDS = 0.1
_MAX_SLEEP_SECONDS = 0.05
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
        self._colluders = Colluders(scenario, trainer) if trainer.is_adversary(member_indexes.start) else None
        self._recorder = None
        if history_directory is not None:
            file_name = f"{socket.gethostname()}-{member_indexes.start}-{os.getpid()}.jsonl"
            self._recorder = HistoryRecorder(history_directory / file_name)
        self._shard = Shard(trainer, provisioning, member_indexes, self._transmit, self._recorder)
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
            tasks = [
                asyncio.create_task(self._compute_gradients()),
                asyncio.create_task(self._craft_gradients()),
            ]
            while self._get_fleet_time() < self._end_seconds.value and os.getppid() == self._parent_pid:
                for task in tasks:
                    if task.done():
                        task.result()
                self._has_new_events.clear()
                self._shard.run_due_events(self._get_fleet_time, _EVENTS_PER_ITERATION)
                idle_seconds = (self._shard.next_event_time - self._get_fleet_time()) / time_scale
                sleep_seconds = min(max(idle_seconds, 0.002), _MAX_SLEEP_SECONDS) if idle_seconds > 0 else 0
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(sleep_seconds):
                        await self._has_new_events.wait()
            for task in tasks:
                task.cancel()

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
                pairs = list(zip(pending_jobs, jobs, strict=True))
                if self._colluders:
                    pairs = self._colluders.retain_adversary_jobs(pairs, self._get_fleet_time())
                self._submit_jobs(pairs)

    async def _craft_gradients(self) -> None:
        while self._colluders:
            await asyncio.sleep(_BATCH_INTERVAL_SECONDS)
            self._submit_jobs(
                await self._colluders.craft_retained_jobs(self._get_fleet_time(), self._shard.rng)
            )

    def _submit_jobs(self, jobs: Sequence[ComputedJob]) -> None:
        for pending_job, job in jobs:
            self._shard.submit_job(pending_job, job, self._get_fleet_time())
            self._has_new_events.set()

    def _compute_jobs(self, pending_jobs: Sequence[PendingJob]) -> list[GradientJob]:
        for _, request, _ in pending_jobs:
            self._trainer.apply_settings(request.policy)
        return self._shard.compute_jobs(pending_jobs)
