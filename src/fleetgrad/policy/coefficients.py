"""The integer coefficients that define one policy version."""

import hashlib
from collections.abc import Iterable, Mapping
from functools import cached_property

import numpy as np

from fleetgrad.arrays import IntArray

DIGEST_SIZE = 16


def _hash_block(values: IntArray) -> bytes:
    return hashlib.blake2b(values.tobytes(), digest_size=DIGEST_SIZE).digest()


class Coefficients:
    """An immutable sparse map from block index to int32 coefficients. An absent block is all zero.

    Derived instances share their unchanged blocks, so keeping many versions is cheap.
    """

    def __init__(self, block_size: int) -> None:
        self.block_size = block_size
        self._blocks: dict[int, IntArray] = {}
        self._block_digests: dict[int, bytes] = {}

    @property
    def blocks(self) -> Mapping[int, IntArray]:
        """The blocks that have a nonzero coefficient."""
        return self._blocks

    def get_block(self, block_index: int) -> IntArray:
        values = self._blocks.get(block_index)
        return np.zeros(self.block_size, np.int32) if values is None else values

    def get_block_digest(self, block_index: int) -> bytes | None:
        return self._block_digests.get(block_index)

    def replace_blocks(self, sources: Iterable["Coefficients"]) -> "Coefficients":
        """Return these coefficients with the nonzero blocks of `sources`, which are shared and not hashed."""
        result = Coefficients(self.block_size)
        for source in (self, *sources):
            result._blocks |= source._blocks
            result._block_digests |= source._block_digests
        return result

    def add_deltas(self, deltas: Mapping[int, IntArray]) -> "Coefficients":
        """Return these coefficients with each block's delta added."""
        result = Coefficients(self.block_size)
        result._blocks = dict(self._blocks)
        result._block_digests = dict(self._block_digests)
        for block_index, delta in deltas.items():
            values = (self.get_block(block_index) + delta).astype("<i4")
            values.flags.writeable = False
            if values.any():
                result._blocks[block_index] = values
                result._block_digests[block_index] = _hash_block(values)
            else:
                result._blocks.pop(block_index, None)
                result._block_digests.pop(block_index, None)
        return result

    def list_changed_blocks(self, base: "Coefficients") -> list[int]:
        """Return the indexes of the blocks that differ from those of `base`, in order."""
        return [
            block_index
            for block_index in sorted(self._blocks.keys() | base._blocks.keys())
            if self._block_digests.get(block_index) != base._block_digests.get(block_index)
        ]

    def compute_deltas_from(self, base: "Coefficients") -> dict[int, IntArray]:
        """Return the per-block deltas that turn `base` into these coefficients, in block order."""
        return {
            block_index: self.get_block(block_index) - base.get_block(block_index)
            for block_index in self.list_changed_blocks(base)
        }

    @cached_property
    def digest(self) -> bytes:
        """BLAKE2b-128 over (uint16 index, BLAKE2b-128 of the values) of each nonzero block, in order."""
        parts = [
            index.to_bytes(2, "little") + digest for index, digest in sorted(self._block_digests.items())
        ]
        return hashlib.blake2b(b"".join(parts), digest_size=DIGEST_SIZE).digest()
