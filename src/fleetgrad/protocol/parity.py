"""Parity parts: a Cauchy Reed-Solomon code over GF(256), specified in `docs/protocol.md`.

Any `part_count` distinct parts of an update, data or parity, restore it.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

_REDUCTION_POLYNOMIAL = 0x11D


def _create_product_table() -> NDArray[np.uint8]:
    factors = multiples = np.arange(256)
    products = np.zeros((256, 256), np.int64)
    for bit in range(8):
        products ^= np.outer(factors >> bit & 1, multiples)
        multiples = (multiples << 1) ^ (multiples >> 7) * _REDUCTION_POLYNOMIAL
    return products.astype(np.uint8)


_PRODUCTS = _create_product_table()
_INVERSES = (_PRODUCTS == 1).argmax(axis=1).astype(np.uint8)


def _compute_weights(part_index: int, part_count: int) -> NDArray[np.uint8]:
    """Return the factor of each data part in the part with `part_index`."""
    data_indexes = np.arange(part_count)
    weights = (
        data_indexes == part_index if part_index < part_count else _INVERSES[part_index % 256 ^ data_indexes]
    )
    return np.asarray(weights, np.uint8)


def _stack_parts(parts: Sequence[bytes]) -> NDArray[np.uint8]:
    size = max(map(len, parts))
    data = b"".join(part.ljust(size, b"\0") for part in parts)
    return np.frombuffer(data, np.uint8).reshape(len(parts), size)


def compute_parity_part(data_parts: Sequence[bytes], part_index: int) -> bytes:
    products = _PRODUCTS[_compute_weights(part_index, len(data_parts))[:, None], _stack_parts(data_parts)]
    return bytes(np.bitwise_xor.reduce(products))


def restore_update(parts: Mapping[int, bytes], part_count: int) -> bytes:
    """Return the update from `part_count` of its `parts`, which are keyed by part index."""
    weights = [_compute_weights(part_index, part_count) for part_index in parts]
    rows = np.hstack([np.array(weights), _stack_parts(list(parts.values()))])
    for column in range(part_count):  # Gauss-Jordan elimination
        pivot_index = column + int(rows[column:, column].argmax())
        pivot_row = _PRODUCTS[_INVERSES[rows[pivot_index, column]], rows[pivot_index]]
        rows[pivot_index] = rows[column]
        rows ^= _PRODUCTS[rows[:, column]][:, pivot_row]
        rows[column] = pivot_row
    return rows[:part_count, part_count:].tobytes().rstrip(b"\0")  # an update never ends with a zero byte
