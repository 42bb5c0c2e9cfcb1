"""Honest latency at one gateway worker while enrolled devices fetch random pairs of old versions.

    python experiments/fetch_flood.py ARCHIVE --hostile-count 750

The worker runs in a child process on loopback, with a log that confirms the head after 2 ms. ARCHIVE is
created on the first run. Hostile devices keep to their rate limit. See journal/decisions/fetch-cost.md.
"""

import asyncio
import json
import multiprocessing
import os
import random
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import typer
import uvloop

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import Device, Enrolment, Genesis, Rollback, Step
from fleetgrad.coordinator.sessions import TOKENS_PER_ROUND
from fleetgrad.coordinator.state import create_entry
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key, read_request_nonce
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, Fetch, Reply, Request
from fleetgrad.server.devices.contact_ring import ContactWriter
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.server.gateway.udp import UdpListener
from fleetgrad.storage.archive import Archive

SPEC = PolicySpec(27, 1, "continuous", (448, 448), 0, 512, 2**-6, 4)
SERVER_KEY, DEVICE_KEY = bytes(range(32)), bytes(range(32, 64))
KEYS = SessionKeys.derive_for_agent(DEVICE_KEY, derive_public_key(SERVER_KEY))
HOST = "127.0.0.1"
DEVICE_COUNT = 20_000
VERSIONS_PER_BLOCK = 10
PADDED_SIZE = 1195
"""A padded fetch of one part needs no cookie."""


def create_archive(path: Path, pass_count: int) -> None:
    archive = Archive(path)
    archive.append_entries([create_entry(None, Genesis(b"{}", SPEC, CoordinatorConfig()), 0.0)])
    append_history(archive, pass_count)


def append_history(archive: Archive, pass_count: int) -> None:
    """Enrol the devices, change every block `pass_count` times, and close `archive`."""
    spec, rng = archive.state.spec, np.random.default_rng(0)
    archive.connection.execute("PRAGMA synchronous = OFF")
    devices = [Device(str(index), derive_public_key(DEVICE_KEY)) for index in range(DEVICE_COUNT)]
    archive.append_entries([create_entry(archive.state, Enrolment(devices), 0.0)])
    for version in range(pass_count * spec.block_count * VERSIONS_PER_BLOCK):
        deltas = {version // VERSIONS_PER_BLOCK % spec.block_count: rng.integers(-4, 5, spec.block_size)}
        digest = archive.get_coefficients(version).add_deltas(deltas).digest
        body = Rollback(0, Step(version + 1, encode_update(deltas), digest))
        archive.append_entries([create_entry(archive.state, body, 0.0)])
    archive.close()


async def serve_worker(path: Path, port: int) -> None:
    follower = ArchiveFollower(path)
    log = SimpleNamespace(confirm_head=lambda _: asyncio.sleep(0.002, follower.state.head_index))
    service = GatewayService(
        follower, log, SERVER_KEY, ContactWriter(path.with_name("contacts"), "replica-0"), ""
    )
    listener = UdpListener(HOST, port)
    service.responder.transmit_replies = listener.transmit_replies
    await asyncio.gather(service.serve_batches(), listener.serve_datagrams(service.admission.receive_batch))


def plan_requests(head: int, hostile_count: int, seconds: int) -> list[tuple[float, str, int, Fetch]]:
    """Return (time, group, device, fetch): each second 20 online and 2 returning agents, and hostile ones."""
    rng, honest_devices = random.Random(0), iter(range(hostile_count, DEVICE_COUNT))
    plan = [
        (rng.uniform(0, seconds), group, next(honest_devices), Fetch(head - rng.randrange(*ages)))
        for group, rate, ages in (("online", 20, (1, 48)), ("returning", 2, (300, 600)))
        for _ in range(rate * seconds)
    ]
    for index in range(int(hostile_count * TOKENS_PER_ROUND / 30 * seconds)):
        fetch = Fetch(*sorted(rng.sample(range(1, head), 2)))
        plan.append((rng.uniform(0, seconds), "hostile", index % hostile_count, fetch))
    return sorted(plan, key=lambda item: item[0])


def send_requests(client: socket.socket, head: int, hostile_count: int, seconds: int) -> dict[str, list]:
    """Return the latency of each request by group: infinite if it was not served within 10 s of the end."""
    plan, sent, latencies = plan_requests(head, hostile_count, seconds)[::-1], {}, {}
    counters, start_time = [0] * DEVICE_COUNT, time.monotonic()
    while (now := time.monotonic() - start_time) < seconds + 10:
        while plan and plan[-1][0] <= now:
            _, group, device, fetch = plan.pop()
            counters[device] += 1
            plaintext = encode_request(Request(SPEC.fingerprint, counters[device], fetch=fetch))
            nonce, agent_id = os.urandom(12), compute_agent_id(str(device))
            sent[nonce] = (now, group, fetch.target_version or head)
            client.send(KEYS.seal_request(agent_id, nonce, plaintext.ljust(PADDED_SIZE, b"\0")))
        try:
            datagram = client.recv(MAX_DATAGRAM_SIZE)
        except TimeoutError:
            continue
        if isinstance(reply := decode_reply(KEYS.open_reply(datagram)), Reply):
            nonce = read_request_nonce(datagram)
            assert reply.part.target_version == sent[nonce][2]
            latencies[nonce] = time.monotonic() - start_time - sent[nonce][0]
    groups: dict[str, list] = {}
    for nonce, (_, group, _) in sent.items():
        groups.setdefault(group, []).append(latencies.get(nonce, np.inf))
    return groups


def main(archive: Path, hostile_count: int = 750, seconds: int = 40, pass_count: int = 1) -> None:
    if not archive.exists():
        create_archive(archive, pass_count)
    head = Archive(archive, read_only=True).state.version
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((HOST, 0))
        port = probe.getsockname()[1]
    worker = multiprocessing.Process(target=lambda: uvloop.run(serve_worker(archive, port)), daemon=True)
    worker.start()
    time.sleep(1)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((HOST, port))
        client.settimeout(0.002)
        groups = send_requests(client, head, hostile_count, seconds)
    worker.kill()
    for group, latencies in sorted(groups.items()):
        median, p99 = np.quantile(latencies, (0.5, 0.99), method="higher").round(3)
        served_share = np.isfinite(latencies).mean().round(3)
        print(json.dumps({"group": group, "served_share": served_share, "median": median, "p99": p99}))


if __name__ == "__main__":
    typer.run(main)
