"""Offer every worker of a cluster a large fleet's steady rate, and print its CPU time and latencies.

Usage: python -m experiments.gateway_steady_load [RATE [SECONDS]]. RATE is for each worker. The default is
that of 3,000,000 devices on 25 workers. Unlike `bench gateway`, this shows the fixed cost of a batch.
"""

import contextlib
import selectors
import socket
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from fleetgrad.bench.gateway import _load_devices
from fleetgrad.bench.gateway_study import history as generated
from fleetgrad.bench.gateway_study.devices import Attempt, CheckedFleet
from fleetgrad.bench.load_study.experiment import sum_cpu_seconds
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce
from fleetgrad.storage.archive import Archive

DEVICE_COUNT = 20_000
WORKER_COUNT = 2
SOCKET_COUNT = 32
WARM_UP_SECONDS = 8
"""The workers verify their table of keys meanwhile."""


def create_attempts(fleet: CheckedFleet, devices: list, count: int) -> list[Attempt]:
    """Of 200 requests, 20 are fetches and 1 is a submission that waits for its outcome."""
    attempts = []
    for index, device_index in enumerate(
        np.random.default_rng(0).integers(len(devices), size=count).tolist()
    ):
        device = devices[device_index]
        operation = fleet.create_poll(device) if index % 10 else fleet.create_fetch(device, 1 + index % 7)
        if index % 200 == 1:
            operation = fleet.create_submission(device)
            operation.request.waits_for_outcome = True
        attempts.append(fleet.seal_operation(operation))
    return attempts


def send_attempts(attempts: list[Attempt], sockets: list[socket.socket], rate: float) -> list[float]:
    """Return the time to each poll's reply."""
    send_times, latencies, index, start_time = {}, [], 0, time.monotonic()
    with selectors.DefaultSelector() as selector:
        for udp_socket in sockets:
            selector.register(udp_socket, selectors.EVENT_READ, udp_socket)
        while (now := time.monotonic()) < start_time + len(attempts) / rate + 0.5:
            while index < min((now - start_time) * rate, len(attempts)):
                operation, datagram = attempts[index].operation, attempts[index].datagram
                if operation.request.is_poll:
                    send_times[read_own_nonce(datagram)] = now
                sockets[operation.device.agent_index % len(sockets)].send(datagram)
                index += 1
            for key, _ in selector.select(0.001):
                if send_time := send_times.pop(read_request_nonce(key.data.recv(2048)), None):
                    latencies.append(time.monotonic() - send_time)
    return latencies + [np.inf] * len(send_times)


def main(rate: float = 900, seconds: float = 20) -> None:
    generated._VERSION_COUNT = 20
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as stack:
        history = generated.write_history(path := Path(temporary) / "history.sqlite", DEVICE_COUNT, 0)
        cluster = LocalCluster(Path(temporary) / "cluster", path, gateway_worker_count=WORKER_COUNT)
        configs = list(stack.enter_context(cluster).configs.values())
        with contextlib.closing(Archive(configs[0].archive_path, read_only=True)) as archive:
            history.state = archive.state
        sockets = []
        for config in configs:
            devices = _load_devices(config, DEVICE_COUNT)
            for _ in range(SOCKET_COUNT):
                sockets.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
                sockets[-1].connect((config.address.host, config.address.agent_udp_port))
        rate *= WORKER_COUNT * len(configs)
        warm_up_count, count = int(rate * WARM_UP_SECONDS), int(rate * seconds)
        attempts = create_attempts(CheckedFleet(history), devices, warm_up_count + count)
        send_attempts(attempts[:warm_up_count], sockets, rate)
        earlier_seconds = sum_cpu_seconds(cluster)
        latencies = np.sort(send_attempts(attempts[warm_up_count:], sockets, rate))
        costs = {
            name: (total - earlier_seconds[name]) / count for name, total in sum_cpu_seconds(cluster).items()
        }
    print(
        "Microseconds a request:",
        *(f"{name}={1e6 * costs[name]:.0f}" for name in ("gateway", "etcd")),
        end=". ",
    )
    print(f"Latency: median={np.median(latencies):.3f} p99={latencies[len(latencies) * 99 // 100]:.3f}")


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
