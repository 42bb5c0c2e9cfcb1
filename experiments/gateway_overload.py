"""Offer one real gateway worker fetches at rising rates, and print how many it serves a second.

Usage: python -m experiments.gateway_overload RATE... The worker gets the last core to itself.
The rate is measured from the worker's counters, after the first second of each rate.
"""

import contextlib
import os
import socket
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from fleetgrad.bench.gateway import _Experiment, _load_devices
from fleetgrad.bench.gateway_study.history import write_history
from fleetgrad.bench.gateway_study.transport import BurstTransport
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.native.datagrams import ROUTE, pack_replies
from fleetgrad.storage.archive import Archive

DEVICE_COUNT = 50_000
CHUNK_SIZE = 100


def send_chunks(chunks: list, address: tuple[str, int], rate: int) -> None:
    route = socket.AF_INET.to_bytes(2, "little") + address[1].to_bytes(2) + socket.inet_aton(address[0])
    routes = np.frombuffer(route.ljust(ROUTE.itemsize, b"\0") * CHUNK_SIZE, ROUTE)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for index, chunk in enumerate(chunks):
            if (delay := start_time + index * CHUNK_SIZE / rate - time.monotonic()) > 0:
                time.sleep(delay)
            chunk.send_datagrams(sender.fileno(), routes)
        print(f"offered={len(chunks) * CHUNK_SIZE / (time.monotonic() - start_time):.0f}", end=" ")


def measure_rate(experiment: _Experiment, devices: list, address: tuple[str, int], rate: int) -> None:
    fleet, rng, chunks = experiment.fleet, np.random.default_rng(rate), []
    for _ in range(round(3.3 * rate / CHUNK_SIZE)):
        pairs = rng.integers((0, 1), (len(devices), 73), (CHUNK_SIZE, 2)).tolist()
        attempts = [fleet.seal_operation(fleet.create_fetch(devices[index], lag)) for index, lag in pairs]
        chunks.append(pack_replies([[attempt.datagram] for attempt in attempts]))
    (sender := threading.Thread(target=send_chunks, args=(chunks, address, rate))).start()
    samples = []
    for seconds in (1, 1.8):
        time.sleep(seconds)
        samples.append((experiment.read_request_counts(), time.monotonic()))
    sender.join()
    counts, seconds = samples[1][0] - samples[0][0], samples[1][1] - samples[0][1]
    print(*(f"{name}={count / seconds:.0f}" for name, count in counts.items()), flush=True)


def main() -> None:
    *other_cores, worker_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with tempfile.TemporaryDirectory() as temporary:
        history = write_history(path := Path(temporary) / "history.sqlite", DEVICE_COUNT, 0)
        with LocalCluster(Path(temporary) / "cluster", path) as cluster:
            config = cluster.configs[cluster.names[0]]
            with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
                history.state = archive.state
            cluster.list_processes(config.name)["gateway-0"].cpu_affinity([worker_core])
            with BurstTransport(address := (config.address.host, config.address.agent_udp_port)) as transport:
                devices = _load_devices(config, DEVICE_COUNT)
                experiment = _Experiment(cluster, transport, history, devices, DEVICE_COUNT, 0)
                experiment.measure_polls()
                experiment.complete_operations(
                    experiment.fleet.create_fetch(devices[i], i) for i in range(73)
                )
            for rate in map(int, sys.argv[1:]):
                measure_rate(experiment, devices, address, rate)


if __name__ == "__main__":
    main()
