"""Devices download the policy from random old versions of a live cluster, and every download is checked.

    python experiments/long_catch_ups.py --version-count 6000 --device-count 600

Each request of a download goes to a random replica. See journal/decisions/overload.md.
"""

import asyncio
import json
import os
import random
import socket
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import typer

from fleetgrad.agent.identity import Identity
from fleetgrad.bench import soak
from fleetgrad.bench.controllers.fleet import enrol_identities
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, compute_agent_id
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    MAX_DATAGRAM_SIZE,
    MAX_PARTS_PER_REQUEST,
    Fetch,
    Refusal,
    Request,
)
from fleetgrad.storage.archive import Archive


def download_update(
    identity: Identity, ports: list[int], base_version: int, version: int
) -> tuple[bytes, float, Counter[str]]:
    """Return the update, the seconds that it took, and the counts of refusals and timeouts."""
    keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
    parts, part_count, cookie, counts, start_time = {}, 1, EMPTY_COOKIE, Counter[str](), time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.settimeout(8)
        while missing_indexes := set(range(part_count)) - set(parts):
            counts["request"] += 1
            assert counts["request"] < 100, counts
            fetch = Fetch(base_version, version if parts else 0, min(missing_indexes), MAX_PARTS_PER_REQUEST)
            request = Request(
                identity.spec.fingerprint, counts["request"], cookie, fetch=fetch, has_sections=True
            )
            datagram = keys.seal_request(
                compute_agent_id(identity.name), os.urandom(NONCE_SIZE), encode_request(request)
            )
            udp_socket.sendto(datagram, ("127.0.0.1", random.choice(ports)))
            try:
                while set(range(fetch.first_part, part_count)[:MAX_PARTS_PER_REQUEST]) - set(parts):
                    reply = decode_reply(keys.open_reply(udp_socket.recv(MAX_DATAGRAM_SIZE)))
                    cookie = reply.cookie
                    if isinstance(reply, Refusal):
                        counts[reply.reason.name.lower()] += 1
                        break
                    assert (reply.part.base_version, reply.part.target_version) == (base_version, version)
                    parts[reply.part.part_index], part_count = reply.part.data, reply.part.part_count
            except TimeoutError:
                counts["timeout"] += 1
    return b"".join(parts[index] for index in range(part_count)), time.monotonic() - start_time, counts


def main(version_count: int = 6000, device_count: int = 600, concurrent_count: int = 100) -> None:
    job = JobConfig(
        coordinator=CoordinatorConfig(round_seconds=soak._IDLE_ROUND_SECONDS, target_round_size=50)
    )
    settings = {"retention_days": 36_500}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", job, replica_settings=settings) as cluster,
    ):
        rounds, *_ = asyncio.run(soak._write_history(cluster, version_count, 0, 0, 20_000))
        archive, spec = Archive(cluster.configs["replica-0"].archive_path, read_only=True), rounds.state.spec
        ports = [config.address.agent_udp_port for config in cluster.configs.values()]
        for max_age in (600, version_count):
            identities = enrol_identities(cluster.layout.directory, f"age-{max_age}", device_count)
            soak.measure_restart(cluster, cluster.names)  # it empties the caches
            bases = [version_count - random.randrange(1, max_age) for _ in identities]
            start_time = time.monotonic()
            with ThreadPoolExecutor(concurrent_count) as executor:
                results = list(
                    executor.map(lambda i, b: download_update(i, ports, b, version_count), identities, bases)
                )
            rate, (updates, seconds, counts) = (
                device_count / (time.monotonic() - start_time),
                zip(*results, strict=True),
            )
            archive.refresh_state()
            for base, update in zip(bases, updates, strict=True):
                deltas = decode_update(update, spec.block_size, spec.block_count)
                assert archive.get_coefficients(base).add_deltas(deltas).digest == rounds.coefficients.digest
            result = {
                "max_age": max_age,
                "downloads_per_second": rate,
                "mean_bytes": np.mean([*map(len, updates)]),
            }
            result |= {
                "median_seconds": np.median(seconds),
                "max_seconds": max(seconds),
                **sum(counts, Counter()),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
