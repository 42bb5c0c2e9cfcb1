"""One gateway worker of a live cluster while agents without a session or cookie fetch the policy.

    python experiments/first_contacts.py --agent-count 19000 --busy-loop-count 1

The worker has the last usable core, which it shares with the busy loops. Nothing is retried. Meanwhile
online agents fetch, and a client pulls candidates as the learner does. See
journal/decisions/reconnection-storm.md.
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import socket
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import typer

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key, read_request_nonce
from fleetgrad.protocol.messages import EMPTY_COOKIE, MAX_DATAGRAM_SIZE, Fetch, RefusalReason, Reply, Request
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.connections import create_session
from fleetgrad.server.gateway.peer_api import CandidateQuery
from fleetgrad.server.learner.candidates import MAX_WAIT_SECONDS, fetch_candidates

ONLINE_COUNT = 1000
ONLINE_RATE = 50
ARRIVAL_SECONDS = 0.5
IDLE_SECONDS = 2.0


def create_device_key(index: int) -> bytes:
    return (index << 8).to_bytes(32, "little")  # X25519 ignores the lowest bits


class Fleet:
    """Agents below `ONLINE_COUNT` are online. The storm has the others."""

    def __init__(self, client: AdminClient, address: tuple[str, int]) -> None:
        self._fingerprint = client.get_job()[1].fingerprint
        server_key, indexes = client.get_server_key().public_key, range(client.get_status().enrolled_count)
        self._keys = [SessionKeys.derive_for_agent(create_device_key(index), server_key) for index in indexes]
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        self._socket.connect(address)
        self._agent_indexes: dict[bytes, int] = {}
        self._counters: Counter[int] = Counter()
        self._cookies: dict[int, bytes] = {}
        self.start_times: dict[int, float] = {}
        self.latencies: dict[int, float] = {}
        self.refusals: Counter[str] = Counter()

    def send_fetch(self, index: int) -> None:
        self._counters[index] += 1
        cookie, nonce = self._cookies.get(index, EMPTY_COOKIE), os.urandom(12)
        request = Request(self._fingerprint, self._counters[index], cookie, fetch=Fetch(0))
        request.recovers_sequence = index >= ONLINE_COUNT
        self._agent_indexes[nonce] = index
        self.start_times.setdefault(index, time.monotonic())
        self._socket.send(
            self._keys[index].seal_request(compute_agent_id(str(index)), nonce, encode_request(request))
        )

    def receive_reply(self) -> int | None:
        """Return the index of the agent that got a reply, or None if no reply has arrived."""
        try:
            datagram = self._socket.recv(MAX_DATAGRAM_SIZE, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return None
        index = self._agent_indexes[read_request_nonce(datagram)]
        reply = decode_reply(self._keys[index].open_reply(datagram))
        self._cookies[index] = reply.cookie
        if isinstance(reply, Reply):
            assert reply.part.target_version == 0
            self.latencies[index] = time.monotonic() - self.start_times[index]
        elif reply.reason == RefusalReason.ADDRESS_UNVALIDATED:
            self.send_fetch(index)
        else:
            self.refusals[reply.reason.name.lower()] += 1
        return index

    def run_storm(self, indexes: range, online_rate: float) -> float:
        """Return the seconds until the last reply to one of `indexes`."""
        self.start_times, self.latencies = {}, {}
        start_time = last_time = time.monotonic()
        sent_count = online_count = 0
        while (now := time.monotonic()) < last_time + IDLE_SECONDS:
            if sent_count < min((now - start_time) / ARRIVAL_SECONDS, 1) * len(indexes):
                self.send_fetch(indexes[sent_count])
                sent_count += 1
            if online_count < min((last_time - start_time) * online_rate, ONLINE_COUNT):
                self.send_fetch(online_count)
                online_count += 1
            if (index := self.receive_reply()) is not None and index in indexes:
                last_time = now
        return last_time - start_time


def measure_pull_seconds(config: ReplicaConfig, seconds: float) -> list[float]:
    """Each pull has a new connection, like the learner's after a round of 30 s."""

    async def pull_candidates() -> float:
        url = config.format_local_url(config.address.gateway_ports[0])
        async with create_session(config) as session:
            start_time = time.monotonic()
            with contextlib.suppress(TimeoutError):
                await fetch_candidates(session, url, CandidateQuery(None, 0))
            return min(time.monotonic() - start_time, MAX_WAIT_SECONDS)

    durations, end_time = [], time.monotonic() + seconds
    while time.monotonic() < end_time:
        durations.append(asyncio.run(pull_candidates()))
        time.sleep(0.3)
    return durations


def run_busy_loop(core: int) -> None:
    os.setsid()  # the kernel may share a core between sessions, not between processes
    os.sched_setaffinity(0, [core])
    while True:
        pass


def main(agent_count: int = 19_000, busy_loop_count: int = 0) -> None:
    *other_cores, worker_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    spawn_context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster") as cluster,
        ProcessPoolExecutor(1, spawn_context) as executor,
    ):
        client, config = AdminClient(cluster.layout.directory), cluster.configs["replica-0"]
        indexes = range(ONLINE_COUNT + agent_count)
        client.enrol_devices([Device(str(i), derive_public_key(create_device_key(i))) for i in indexes])
        worker: psutil.Process = cluster.list_processes("replica-0")["gateway-0"]
        worker.cpu_affinity([worker_core])
        for _ in range(busy_loop_count):
            spawn_context.Process(target=run_busy_loop, args=(worker_core,), daemon=True).start()
        executor.submit(measure_pull_seconds, config, 1).result()
        fleet = Fleet(client, ("127.0.0.1", config.address.agent_udp_port))
        fleet.run_storm(indexes[:ONLINE_COUNT], 0)
        pulls = executor.submit(measure_pull_seconds, config, 3)
        start_cpu_seconds = sum(worker.cpu_times()[:2])
        seconds = fleet.run_storm(indexes[ONLINE_COUNT:], ONLINE_RATE)
        cpu_seconds = sum(worker.cpu_times()[:2]) - start_cpu_seconds
        served_count = sum(index >= ONLINE_COUNT for index in fleet.latencies)
        online_seconds = [fleet.latencies.get(i, np.inf) for i in fleet.start_times if i < ONLINE_COUNT]
        result = {
            "served_share": served_count / agent_count,
            "seconds": seconds,
            "cpu_microseconds_per_agent": cpu_seconds / served_count * 1e6,
            "online_served_share": np.isfinite(online_seconds).mean(),
            "online_median_seconds": np.median(online_seconds),
            "online_max_seconds": max(filter(np.isfinite, online_seconds)),
            "max_pull_seconds": max(pulls.result()),
        }
        print(json.dumps({**{name: round(value, 3) for name, value in result.items()}, **fleet.refusals}))


if __name__ == "__main__":
    typer.run(main)
