"""Offer every worker of a cluster a large fleet's steady rate, and print its CPU time and latencies.

The default rate is that of 3,000,000 devices on 25 workers. Unlike `bench gateway`, this shows the fixed cost
of a batch. The full size, `--sites aabbc --workers 5`, needs about 12 cores.
"""

import argparse
import asyncio
import contextlib
import itertools
import selectors
import socket
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.testbed.namespaces import enter_sandbox
from benchmarks.testbed.sites import delay_packets
from fleetgrad.bench.gateway import _load_devices
from fleetgrad.bench.gateway_study import history as generated
from fleetgrad.bench.gateway_study.devices import Attempt, CheckedFleet
from fleetgrad.bench.load_study.experiment import sum_cpu_seconds
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.envelope import read_own_nonce, read_request_nonce
from fleetgrad.server.connections import create_etcd_client, create_session
from fleetgrad.storage.archive import Archive
from tests.faults.live.sandbox import Sandbox

DEVICE_COUNT = 20_000
SOCKET_COUNT = 128
ROUND_TRIP_SECONDS = {"ab": 0.03, "bc": 0.055, "ac": 0.08}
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


def send_attempts(attempts: list[Attempt], sockets: list[socket.socket], rate: float) -> np.ndarray:
    """Return a row for each poll: its socket's index, and the time to its reply."""
    send_times, latencies, index, start_time = {}, [], 0, time.monotonic()
    with selectors.DefaultSelector() as selector:
        for udp_socket in sockets:
            selector.register(udp_socket, selectors.EVENT_READ, udp_socket)
        while (now := time.monotonic()) < start_time + len(attempts) / rate + 0.5:
            while index < min((now - start_time) * rate, len(attempts)):
                operation, datagram = attempts[index].operation, attempts[index].datagram
                socket_index = operation.device.agent_index % len(sockets)
                if operation.request.is_poll:
                    send_times[read_own_nonce(datagram)] = socket_index, now
                sockets[socket_index].send(datagram)
                index += 1
            for key, _ in selector.select(0.001):
                if item := send_times.pop(read_request_nonce(key.data.recv(2048)), None):
                    latencies.append((item[0], time.monotonic() - item[1]))
    return np.array(latencies + [(socket_index, np.inf) for socket_index, _ in send_times.values()])


def create_site_options(sites: str, stack: contextlib.ExitStack) -> dict:
    """Return the arguments of a `LocalCluster` with one replica at each letter of `sites`."""
    sandbox = Sandbox([f"replica-{index}" for index in range(len(sites))])
    hosts = list(sandbox.hosts.values())
    round_trip_seconds = {
        (hosts[i], hosts[j]): ROUND_TRIP_SECONDS["".join(sorted(sites[i] + sites[j]))]
        for i, j in itertools.combinations(range(len(sites)), 2)
        if sites[i] != sites[j]
    }
    stack.enter_context(delay_packets(round_trip_seconds))
    return {"hosts": hosts, "command_prefixes": {n: sandbox.build_command_prefix(n) for n in sandbox.hosts}}


async def move_etcd_leader(cluster: LocalCluster, name: str) -> None:
    leader = cluster.configs[await asyncio.to_thread(cluster.find_etcd_leader)]
    async with create_session(leader) as session:
        status = await create_etcd_client(cluster.configs[name].address, session).get_status()
        await create_etcd_client(leader.address, session).transfer_leadership(status.header.member_id)


def format_latencies(latencies: np.ndarray) -> str:
    median, p99 = np.quantile(latencies, (0.5, 0.99), method="higher")
    return f"median={median:.3f} p99={p99:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rate", type=float, nargs="?", default=900, help="requests a second for each worker")
    parser.add_argument("seconds", type=float, nargs="?", default=20)
    parser.add_argument("--workers", type=int, default=2, help="of each replica")
    parser.add_argument("--sites", help="a, b or c for each replica. The default is three without delay")
    parser.add_argument("--leader-site", default="b", help="of etcd's leader")
    arguments = parser.parse_args()
    if arguments.sites:
        enter_sandbox()
    generated._VERSION_COUNT = 20
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as stack:
        options = create_site_options(arguments.sites, stack) if arguments.sites else {}
        history = generated.write_history(path := Path(temporary) / "history.sqlite", DEVICE_COUNT, 0)
        directory = Path(temporary) / "cluster"
        cluster = LocalCluster(directory, path, gateway_worker_count=arguments.workers, **options)
        configs = list(stack.enter_context(cluster).configs.values())
        if arguments.sites:
            asyncio.run(
                move_etcd_leader(cluster, cluster.names[arguments.sites.index(arguments.leader_site)])
            )
        with contextlib.closing(Archive(configs[0].archive_path, read_only=True)) as archive:
            history.state = archive.state
        sockets, devices = [], _load_devices(configs[-1], DEVICE_COUNT)
        for config in configs:
            for _ in range(SOCKET_COUNT):
                sockets.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
                sockets[-1].connect((config.address.host, config.address.agent_udp_port))
        rate = arguments.rate * arguments.workers * len(configs)
        warm_up_count, count = int(rate * WARM_UP_SECONDS), int(rate * arguments.seconds)
        attempts = create_attempts(CheckedFleet(history), devices, warm_up_count + count)
        send_attempts(attempts[:warm_up_count], sockets, rate)
        earlier_seconds = sum_cpu_seconds(cluster)
        socket_indexes, latencies = send_attempts(attempts[warm_up_count:], sockets, rate).T
        seconds = {name: total - earlier_seconds[name] for name, total in sum_cpu_seconds(cluster).items()}
    for index, config in enumerate(configs):
        print(f"{config.name}: {format_latencies(latencies[socket_indexes // SOCKET_COUNT == index])}")
    names = "gateway", "etcd"
    print("Microseconds a request:", *(f"{name}={1e6 * seconds[name] / count:.0f}" for name in names))
    print("Cores a replica:", *(f"{n}={seconds[n] / arguments.seconds / len(configs):.3f}" for n in names))
    print(f"Latency: {format_latencies(latencies)}")


if __name__ == "__main__":
    main()
