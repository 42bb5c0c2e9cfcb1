"""The datagram transport. A reply that does not fit the send buffer is lost, like any other datagram."""

import asyncio
import contextlib
import socket
from functools import lru_cache, partial
from typing import Any

from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE
from fleetgrad.server.gateway.admission import Receive
from fleetgrad.server.gateway.time_slice import TimeSlice
from fleetgrad.server.sockets import bind_socket, unmap_host

BUFFER_BYTES = 16 << 20
"""Room for several thousand agents that retry at once. Linux caps it at net.core.rmem_max."""
_IP_PKTINFO = 8
"""Linux's value. The `socket` module has it only from Python 3.12."""
_CONTROL_BUFFER_SIZE = socket.CMSG_SPACE(20)  # struct in6_pktinfo, the larger of the two

ControlMessage = tuple[int, int, bytes]


@lru_cache(maxsize=256)
def _create_source_control(level: int, kind: int, packet_info: bytes) -> tuple[ControlMessage]:
    """Return the control data that sends a reply from the address that its request reached.

    On a wildcard socket the kernel would choose the source, and agents and NATs drop replies from another
    address. The interface index is cleared, so that the routing table still chooses the interface.
    """
    if level == socket.IPPROTO_IP:
        return ((level, kind, bytes(4) + packet_info[4:]),)
    return ((level, kind, packet_info[:16] + bytes(4)),)


async def serve_udp(host: str, port: int, receive: Receive) -> None:
    loop = asyncio.get_running_loop()
    failure: asyncio.Future[None] = loop.create_future()
    outbox: list[tuple[Any, tuple[ControlMessage, ...], list[bytes]]] = []

    def send_replies(address: Any, control: tuple[ControlMessage, ...], datagrams: list[bytes]) -> None:
        """Replies leave once per iteration of the loop, which shortens a burst by over a quarter."""
        if not outbox:
            loop.call_soon(flush_outbox)
        outbox.append((address, control, datagrams))

    def flush_outbox() -> None:
        for address, control, datagrams in outbox:
            with contextlib.suppress(OSError):
                for datagram in datagrams:
                    udp_socket.sendmsg((datagram,), control, 0, address)
        outbox.clear()

    def read_datagrams() -> None:
        time_slice = TimeSlice()
        try:
            while not time_slice.is_expired:
                # The extra byte distinguishes an oversized datagram from a full one.
                datagram, messages, _, address = udp_socket.recvmsg(
                    MAX_DATAGRAM_SIZE + 1, _CONTROL_BUFFER_SIZE
                )
                control = _create_source_control(*messages[0]) if messages else ()
                receive(datagram, unmap_host(address[0]), partial(send_replies, address, control), False)
        except BlockingIOError:
            pass
        except Exception as error:
            loop.remove_reader(udp_socket.fileno())
            failure.set_exception(error)

    with bind_socket(host, port, socket.SOCK_DGRAM, is_shared=True) as udp_socket:
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        if udp_socket.family == socket.AF_INET:
            udp_socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        else:  # it covers IPv4 peers too, as mapped addresses
            udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
        loop.add_reader(udp_socket.fileno(), read_datagrams)
        try:
            await failure
        finally:
            loop.remove_reader(udp_socket.fileno())
