import random

import pytest

from fleetgrad.protocol.messages import PARITY_PART_INDEXES, PART_SIZE
from fleetgrad.protocol.parity import compute_parity_part, restore_update


@pytest.mark.parametrize("size", [0, 1, PART_SIZE, PART_SIZE + 1, 20_000, 128 * PART_SIZE])
def test_any_part_count_distinct_parts_restore_the_update(size):
    rng = random.Random(size)
    update = rng.randbytes(size - 1) + b"\1" if size else b""
    data_parts = [update[offset : offset + PART_SIZE] for offset in range(0, size, PART_SIZE)] or [b""]
    indexes = rng.sample([*range(len(data_parts)), *PARITY_PART_INDEXES], len(data_parts))
    parts = {
        i: compute_parity_part(data_parts, i) if i in PARITY_PART_INDEXES else data_parts[i] for i in indexes
    }
    assert restore_update(parts, len(data_parts)) == update


def test_parity_part_has_the_documented_weights():
    """The weights are 1 / 0x80 and 1 / 0x81, and 2 * 0x80 is 0x1D modulo 0x11D."""
    assert compute_parity_part([b"\x80\x1d\x1d", b"\0\x81"], PARITY_PART_INDEXES[0]) == bytes([1, 3, 2])
