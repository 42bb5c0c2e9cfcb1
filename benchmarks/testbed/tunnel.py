"""A TUN device that delays, drops and counts IP packets, so that TCP suffers what UDP does.

Clients and servers both have `LOCAL_HOST`. Each link is another address behind the device. The tunnel swaps a
packet's source and destination, which keeps its checksums valid, so that address leads back to the servers.
"""

import fcntl
import os
import random
import sched
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Collection
from dataclasses import dataclass
from typing import Self

import psutil

_NETWORK = "192.0.2"
"""It is reserved for documentation. Use the tunnel only in a private network namespace."""
LOCAL_HOST = f"{_NETWORK}.1"
_DEVICE_NAME = "links"
_MTU = 1280
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_STOP_CHECK_INTERVAL_SECONDS = 0.2


def open_tun_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", name.encode(), _IFF_TUN | _IFF_NO_PI))
    return descriptor


@dataclass
class TunnelLink:
    host: str
    delay_seconds: float
    loss_probability: float
    client_bytes: int = 0
    """What the client sent, and what reached it."""
    offered_bytes: int = 0
    """What either side sent."""


class Tunnel:
    def __init__(self) -> None:
        self.server_ports: Collection[int] = ()
        self._links: dict[bytes, TunnelLink] = {}
        self._rng = random.Random(0)
        self._scheduler = sched.scheduler()
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._relay_packets, daemon=True)
        self._descriptor = open_tun_device(_DEVICE_NAME)
        for command in (
            "link set dev lo up",
            f"link set dev {_DEVICE_NAME} mtu {_MTU} addrgenmode none",
            f"address add {LOCAL_HOST}/24 dev {_DEVICE_NAME}",
            f"link set dev {_DEVICE_NAME} up",
        ):
            subprocess.run(["ip", *command.split()], check=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping.set()
        self._thread.join()
        os.close(self._descriptor)

    def add_link(self, delay_seconds: float, loss_probability: float) -> TunnelLink:
        link = TunnelLink(f"{_NETWORK}.{len(self._links) + 2}", delay_seconds, loss_probability)
        self._links[socket.inet_aton(link.host)] = link
        return link

    def read_kernel_bytes(self) -> int:
        """Return the kernel's count of the bytes that entered the tunnel."""
        return psutil.net_io_counters(pernic=True)[_DEVICE_NAME].bytes_sent

    def _relay_packets(self) -> None:
        while not self._is_stopping.is_set():
            timeout_seconds = self._scheduler.run(blocking=False) or _STOP_CHECK_INTERVAL_SECONDS
            if select.select([self._descriptor], [], [], min(timeout_seconds, _STOP_CHECK_INTERVAL_SECONDS))[
                0
            ]:
                self._accept_packet(os.read(self._descriptor, _MTU))

    def _accept_packet(self, packet: bytes) -> None:
        source, destination, _, destination_port = struct.unpack_from("!4s4sHH", packet, 12)
        link = self._links.get(destination)
        if link is None:
            return
        is_uplink = destination_port in self.server_ports
        link.offered_bytes += len(packet)
        link.client_bytes += len(packet) * is_uplink
        if self._rng.random() >= link.loss_probability:
            packet = packet[:12] + destination + source + packet[20:]
            self._scheduler.enter(link.delay_seconds, 0, self._deliver_packet, (link, packet, is_uplink))

    def _deliver_packet(self, link: TunnelLink, packet: bytes, is_uplink: bool) -> None:
        link.client_bytes += len(packet) * (not is_uplink)
        os.write(self._descriptor, packet)
