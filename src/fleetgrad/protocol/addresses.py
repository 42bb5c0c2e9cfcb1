"""The address list, from which devices learn of added and removed replicas. See docs/protocol.md."""

import hashlib
import struct
from collections.abc import Iterable
from typing import NamedTuple

MAX_ADDRESS_LIST_SIZE = 1000
ADDRESS_SUMMARY = struct.Struct("<4sH")
"""The digest and the size of a list."""
_ENTRY_HEADER = struct.Struct("<?HHB")


class ListedAddress(NamedTuple):
    is_active: bool
    udp_port: int
    http_port: int
    host: str


def encode_address_list(addresses: Iterable[ListedAddress]) -> bytes:
    """Omit the inactive addresses that do not fit. Return no list if the active ones do not."""
    data = b""
    for is_active, udp_port, http_port, host in sorted(addresses, key=lambda address: not address.is_active):
        entry = _ENTRY_HEADER.pack(is_active, udp_port, http_port, len(host.encode())) + host.encode()
        if len(data) + len(entry) > MAX_ADDRESS_LIST_SIZE:
            return b"" if is_active else data
        data += entry
    return data


def decode_address_list(data: bytes) -> list[ListedAddress]:
    """Raises ValueError unless `data` is empty, or a valid list with an active address."""
    addresses, offset = [], 0
    while offset + _ENTRY_HEADER.size <= len(data):
        is_active, udp_port, http_port, host_size = _ENTRY_HEADER.unpack_from(data, offset)
        offset += _ENTRY_HEADER.size + host_size
        host = data[offset - host_size : offset]
        if not (udp_port and http_port and host and all(0x20 < byte < 0x7F for byte in host)):
            raise ValueError(f"host={host!r}, udp_port={udp_port} or http_port={http_port} is invalid")
        addresses.append(ListedAddress(is_active, udp_port, http_port, host.decode()))
    if offset != len(data) or offset > MAX_ADDRESS_LIST_SIZE:
        raise ValueError(f"the address list has {len(data)} bytes, and its entries {offset}")
    if addresses and not any(address.is_active for address in addresses):
        raise ValueError("the address list has no active address")
    return addresses


def summarize_address_list(data: bytes) -> bytes:
    return ADDRESS_SUMMARY.pack(hashlib.blake2b(data, digest_size=16).digest(), len(data)) if data else b""
