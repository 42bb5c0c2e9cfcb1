"""Round trips between the replicas of a `Sandbox`, on a kernel without netem.

Packets between replicas are routed into a TUN device, and written back to it after their delay.
"""

import contextlib
import heapq
import multiprocessing
import os
import select
import socket
import subprocess
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NoReturn

from benchmarks.testbed.tunnel import open_tun_device

_DEVICE_NAME, _ROUTING_TABLE = "sites", 7
_MAX_PACKET_BYTES = 65_536


def _relay_packets(descriptor: int, delays: dict[bytes, float]) -> NoReturn:
    """`delays` has the seconds for each concatenation of a source and a destination address."""
    os.set_blocking(descriptor, False)
    packets: list[tuple[float, bytes]] = []  # `sched` sleeps after each event, which limits its rate
    while True:
        select.select([descriptor], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)
        with contextlib.suppress(BlockingIOError):
            while True:
                packet = os.read(descriptor, _MAX_PACKET_BYTES)
                if (seconds := delays.get(packet[12:20])) is not None:
                    heapq.heappush(packets, (time.monotonic() + seconds, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(packets)[1])


@contextlib.contextmanager
def delay_packets(round_trip_seconds: Mapping[tuple[str, str], float]) -> Iterator[None]:
    """The keys are pairs of hosts, in either order. Enter it once for each network namespace."""
    descriptor, delays = open_tun_device(_DEVICE_NAME), dict[bytes, float]()
    for name in ("all", _DEVICE_NAME):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    commands = [
        f"link set dev {_DEVICE_NAME} txqueuelen 10000 up",
        f"route add default dev {_DEVICE_NAME} table {_ROUTING_TABLE}",
        f"rule add priority 50 iif {_DEVICE_NAME} lookup main",
    ]
    for pair, seconds in round_trip_seconds.items():
        for source, destination in (pair, pair[::-1]):
            delays[socket.inet_aton(source) + socket.inet_aton(destination)] = seconds / 2
            commands.append(f"rule add priority 60 from {source} to {destination} lookup {_ROUTING_TABLE}")
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)
    relay = multiprocessing.get_context("fork").Process(target=_relay_packets, args=(descriptor, delays))
    relay.start()
    try:
        yield
    finally:
        relay.kill()
        relay.join()
        os.close(descriptor)
