"""Honest agents at one gateway worker of a live cluster on loopback, under two kinds of flood.

    python -m experiments.live_floods ARCHIVE --hostile-count 4000 --unknown-id-rate 100000

ARCHIVE is created on the first run. The worker has the last usable core, and the sender of unknown IDs
the one before it. Hostile devices fetch random pairs of versions at their rate limit. A returning agent
downloads its whole update, and the others one part. See
journal/bugs/rounds/recorded-20-floods-delay-agents.md.
"""

import contextlib
import heapq
import json
import multiprocessing
import os
import random
import shutil
import socket
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import typer

from experiments.fetch_flood import DEVICE_COUNT, DEVICE_KEY, HOST, PADDED_SIZE, append_history
from fleetgrad.coordinator.sessions import TOKENS_PER_ROUND
from fleetgrad.coordinator.state import State
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, read_request_nonce
from fleetgrad.protocol.messages import EMPTY_COOKIE, MAX_DATAGRAM_SIZE, Fetch, Reply, Request
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.archive import Archive

ARRIVAL_SECONDS, TIMEOUT_SECONDS, RETRY_SECONDS = 30, 100, 30
GROUPS = {"online": (20, range(1, 48)), "returning": (2, range(300, 600)), "new": (4, None)}
"""Arrivals a second, and the age of the base version."""


@dataclass
class Download:
    group: str
    start_time: float
    base_version: int
    end_time: float = np.inf
    cookie: bytes = EMPTY_COOKIE
    part_indexes: set[int] = field(default_factory=set)
    requested_count: int = 0
    due_time: float = 0.0


def send_unknown_ids(port: int, keys: SessionKeys, rate: int, core: int) -> None:
    os.sched_setaffinity(0, [core])
    datagrams = [keys.seal_request(compute_agent_id(f"x{i}"), bytes(12), bytes(64)) for i in range(100_000)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect((HOST, port))
        start_time = time.monotonic()
        for index in range(2 * rate * TIMEOUT_SECONDS):
            sender.send(datagrams[index % len(datagrams)])
            if index % 200 == 0 and (seconds := start_time + index / rate - time.monotonic()) > 0:
                time.sleep(seconds)


def run_downloads(
    client: socket.socket, keys: SessionKeys, state: State, hostile_count: int
) -> list[Download]:
    rng, start_time = random.Random(0), time.monotonic()
    arrivals = (
        Download(group, rng.uniform(0, ARRIVAL_SECONDS), state.version - rng.choice(ages) if ages else 0)
        for group, (rate, ages) in GROUPS.items()
        for _ in range(rate * ARRIVAL_SECONDS)
    )
    downloads = dict(enumerate(arrivals, hostile_count))
    hostile_interval_seconds = state.config.round_seconds / TOKENS_PER_ROUND
    events = [(rng.uniform(0, hostile_interval_seconds), device) for device in range(hostile_count)]
    events = sorted(events + [(download.start_time, device) for device, download in downloads.items()])
    counters, devices, unfinished = [0] * DEVICE_COUNT, {}, dict(downloads)
    while unfinished and (now := time.monotonic() - start_time) < TIMEOUT_SECONDS:
        while events[0][0] <= now:
            _, device = heapq.heappop(events)
            if device < hostile_count:
                cookie, fetch = EMPTY_COOKIE, Fetch(*sorted(rng.sample(range(1, state.version), 2)))
                heapq.heappush(events, (now + hostile_interval_seconds, device))
            elif (download := unfinished.get(device)) and download.due_time <= now:
                first_part = len(download.part_indexes)
                cookie, fetch = (
                    download.cookie,
                    Fetch(download.base_version, state.version, first_part, 8 if first_part else 1),
                )
                download.requested_count, download.due_time = (
                    first_part + fetch.part_count,
                    now + RETRY_SECONDS,
                )
                heapq.heappush(events, (download.due_time, device))
            else:
                continue
            counters[device] += 1
            devices[nonce := os.urandom(12)] = device
            plaintext = encode_request(Request(state.spec.fingerprint, counters[device], cookie, fetch=fetch))
            client.send(
                keys.seal_request(compute_agent_id(str(device)), nonce, plaintext.ljust(PADDED_SIZE, b"\0"))
            )
        with contextlib.suppress(TimeoutError):
            datagram = client.recv(MAX_DATAGRAM_SIZE)
            download = unfinished.get(device := devices[read_request_nonce(datagram)])
            if download and isinstance(reply := decode_reply(keys.open_reply(datagram)), Reply):
                assert (reply.part.base_version, reply.part.target_version) == (
                    download.base_version,
                    state.version,
                )
                download.cookie = reply.cookie
                download.part_indexes.add(reply.part.part_index)
                if download.group != "returning" or len(download.part_indexes) == reply.part.part_count:
                    unfinished.pop(device).end_time = now
                elif len(download.part_indexes) == download.requested_count:
                    download.due_time = now
                    heapq.heappush(events, (now, device))
    return list(downloads.values())


def main(archive: Path, hostile_count: int = 0, unknown_id_rate: int = 0, pass_count: int = 1) -> None:
    *other_cores, sender_core, worker_core = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory, socket.socket(type=socket.SOCK_DGRAM) as client:
        if not archive.exists():
            shutil.copy(LocalCluster(Path(directory) / "empty").configs["replica-0"].archive_path, archive)
            append_history(Archive(archive), pass_count)
        os.sched_setaffinity(0, [*other_cores, sender_core])
        with LocalCluster(Path(directory) / "cluster", archive) as cluster:
            config = cluster.configs["replica-0"]
            cluster.list_processes("replica-0")["gateway-0"].cpu_affinity([worker_core])
            server_key = AdminClient(cluster.layout.directory).get_server_key().public_key
            keys, port = SessionKeys.derive_for_agent(DEVICE_KEY, server_key), config.address.agent_udp_port
            sender = multiprocessing.get_context("spawn").Process(
                target=send_unknown_ids, args=(port, keys, unknown_id_rate, sender_core), daemon=True
            )
            sender.start()
            time.sleep(5)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
            client.connect((HOST, port))
            client.settimeout(0.002)
            state = Archive(config.archive_path, read_only=True).state
            downloads = run_downloads(client, keys, state, hostile_count)
            assert sender.is_alive() or not unknown_id_rate
            sender.kill()
    for group in GROUPS:
        seconds = np.array([d.end_time - d.start_time for d in downloads if d.group == group])
        result = {
            "first_attempt_share": (seconds < RETRY_SECONDS).mean(),
            "finished_share": np.isfinite(seconds).mean(),
            "median_seconds": np.median(seconds),
            "max_seconds": seconds.max(),
        }
        print(json.dumps({"group": group, **{name: round(value, 3) for name, value in result.items()}}))


if __name__ == "__main__":
    typer.run(main)
