"""Lossless Rice coding of per-block integer deltas.

Remainders and quotients go into separate bit strings, so both directions are array operations.
"""

import struct
from collections.abc import Mapping

import numpy as np

from fleetgrad.arrays import IntArray

_BLOCK_HEADER = struct.Struct("<HBI")  # block_index, remainder_bits, byte_count
_MAX_REMAINDER_BITS = 32


class UpdateDecodeError(ValueError):
    """The bytes are not a valid update."""


def _choose_remainder_bits(unsigned: IntArray) -> int:
    """Return the parameter with the shortest code. It is within one of log2 of the mean."""
    estimate = max(int(unsigned.mean()).bit_length() - 1, 0)
    choices = range(max(estimate - 1, 0), min(estimate + 1, _MAX_REMAINDER_BITS) + 1)
    return min(choices, key=lambda bits: bits * len(unsigned) + int((unsigned >> bits).sum()))


def _encode_block(block_index: int, delta: IntArray) -> bytes:
    signed = delta.astype(np.int32).astype(np.int64)
    unsigned = (signed << 1) ^ (signed >> 63)
    remainder_bits = _choose_remainder_bits(unsigned)
    remainders = ((unsigned[:, None] >> np.arange(remainder_bits)) & 1).astype(np.uint8)
    stop_indexes = np.cumsum((unsigned >> remainder_bits) + 1) - 1
    quotients = np.zeros(stop_indexes[-1] + 1, np.uint8)
    quotients[stop_indexes] = 1
    body = np.packbits(np.concatenate([remainders.ravel(), quotients]), bitorder="little").tobytes()
    return _BLOCK_HEADER.pack(block_index, remainder_bits, len(body)) + body


def _decode_block(body: bytes, remainder_bits: int, block_size: int) -> IntArray:
    bits = np.unpackbits(np.frombuffer(body, np.uint8), bitorder="little")
    quotient_offset = block_size * remainder_bits
    stop_indexes = np.flatnonzero(bits[quotient_offset:].view(np.bool_))
    if remainder_bits > _MAX_REMAINDER_BITS or len(stop_indexes) != block_size:
        raise UpdateDecodeError(
            f"block has {len(stop_indexes)} values with remainder_bits={remainder_bits}; "
            f"expected block_size={block_size}"
        )
    quotients = stop_indexes.copy()
    quotients[1:] -= stop_indexes[:-1] + 1
    remainders = bits[:quotient_offset].reshape(block_size, remainder_bits) @ (1 << np.arange(remainder_bits))
    unsigned: IntArray = (quotients << remainder_bits) | remainders
    return ((unsigned >> 1) ^ -(unsigned & 1)).astype(np.int32)


def encode_update(deltas: Mapping[int, IntArray]) -> bytes:
    return b"".join(_encode_block(block_index, deltas[block_index]) for block_index in sorted(deltas))


def decode_update(data: bytes, block_size: int, block_count: int) -> dict[int, IntArray]:
    deltas: dict[int, IntArray] = {}
    offset = 0
    while offset < len(data):
        if offset + _BLOCK_HEADER.size > len(data):
            raise UpdateDecodeError(f"block header at offset={offset} is truncated")
        block_index, remainder_bits, byte_count = _BLOCK_HEADER.unpack_from(data, offset)
        body_offset = offset + _BLOCK_HEADER.size
        offset = body_offset + byte_count
        if offset > len(data) or block_index >= block_count or block_index in deltas:
            raise UpdateDecodeError(f"block_index={block_index} is truncated, repeated or out of range")
        deltas[block_index] = _decode_block(data[body_offset:offset], remainder_bits, block_size)
    return deltas
