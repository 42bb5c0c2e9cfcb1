"""The integer coefficients that define one policy version."""

import hashlib
from collections.abc import Iterable, Mapping
from functools import cached_property
from itertools import zip_longest
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray

DIGEST_SIZE = 16
ZERO_BLOCK_DIGEST = bytes(DIGEST_SIZE)


class Block(NamedTuple):
    values: IntArray
    digest: bytes
    """The uint16 index of the block, then BLAKE2b-128 of the values."""


def create_block(block_index: int, values: IntArray) -> Block | None:
    """Return an immutable copy of `values` with its digest, or None if they are all zero."""
    values = values.astype("<i4")
    if not values.any():
        return None
    values.flags.writeable = False
    digest = hashlib.blake2b(values.tobytes(), digest_size=DIGEST_SIZE).digest()
    return Block(values, block_index.to_bytes(2, "little") + digest)


class Coefficients:
    """An immutable sequence of blocks of int32 coefficients. A block that is None or absent is all zero.

    Derived instances share their unchanged blocks, so another version costs one pointer per block.
    """

    def __init__(self, block_size: int, blocks: Iterable[Block | None] = ()) -> None:
        self.block_size = block_size
        self._blocks = tuple(blocks)

    @property
    def blocks(self) -> Mapping[int, IntArray]:
        """The blocks that have a nonzero coefficient, in order."""
        return {index: block.values for index, block in enumerate(self._blocks) if block}

    def get_block(self, block_index: int) -> IntArray:
        block = self._blocks[block_index] if block_index < len(self._blocks) else None
        return block.values if block else np.zeros(self.block_size, np.int32)

    def join_block_digests(self, block_count: int) -> bytes:
        """Return `DIGEST_SIZE` bytes for each block. An all-zero block has `ZERO_BLOCK_DIGEST`."""
        digests = [block.digest[-DIGEST_SIZE:] if block else ZERO_BLOCK_DIGEST for block in self._blocks]
        return b"".join(digests) + ZERO_BLOCK_DIGEST * (block_count - len(digests))

    def list_blocks(self) -> list[Block | None]:
        """The list may end before the last block of the policy."""
        return list(self._blocks)

    def add_deltas(self, deltas: Mapping[int, IntArray]) -> "Coefficients":
        """Return these coefficients with each block's delta added."""
        blocks = self.list_blocks()
        blocks += [None] * (max(deltas, default=-1) + 1 - len(blocks))
        for block_index, delta in deltas.items():
            blocks[block_index] = create_block(block_index, self.get_block(block_index) + delta)
        return Coefficients(self.block_size, blocks)

    def list_changed_blocks(self, base: "Coefficients") -> list[int]:
        """Return the indexes of the blocks that differ from those of `base`, in order."""
        return [
            block_index
            for block_index, (block, base_block) in enumerate(zip_longest(self._blocks, base._blocks))
            if block is not base_block and not (block and base_block and block.digest == base_block.digest)
        ]

    def compute_deltas_from(self, base: "Coefficients") -> dict[int, IntArray]:
        """Return the per-block deltas that turn `base` into these coefficients, in block order."""
        return {
            block_index: self.get_block(block_index) - base.get_block(block_index)
            for block_index in self.list_changed_blocks(base)
        }

    @cached_property
    def digest(self) -> bytes:
        """BLAKE2b-128 over the digest of each nonzero block, in order."""
        parts = [block.digest for block in self._blocks if block]
        return hashlib.blake2b(b"".join(parts), digest_size=DIGEST_SIZE).digest()

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Coefficients) and self.digest == other.digest

    def __hash__(self) -> int:
        return hash(self.digest)
