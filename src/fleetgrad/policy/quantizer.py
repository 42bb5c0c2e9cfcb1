"""The fixed-size encoding of one block gradient: group scales and subtractive dither.

    byte 0           dither d; the offset is u = (d + 0.5) / 256
    1 byte a group   exponent e of each GROUP_SIZE values; the group's bound is 2^((e - 160) / 4)
    the rest         one code of gradient_bits per value, least significant bits first

    half_range = (2^gradient_bits - 1) / 2
    code       = floor((value / bound + 1) * half_range + u)
    decoded    = (code + 0.5 - u - half_range) * bound / half_range

The decoded value is unbiased, with half the variance of stochastic rounding. Every byte string of the right
size decodes to finite values below 2^25, so an agent cannot send a non-finite gradient.
"""

from collections.abc import Sequence

import numpy as np

from fleetgrad.arrays import FloatArray, compute_rows
from fleetgrad.policy.spec import PolicySpec

GROUP_SIZE = 32
_BOUNDS = np.exp2((np.arange(256) - 160) / 4).astype(np.float32)


def get_encoded_size(spec: PolicySpec) -> int:
    return 1 + _get_group_count(spec) + -(-spec.block_size * spec.gradient_bits // 8)


def get_relative_noise(spec: PolicySpec) -> float:
    """Return the error variance for unit Gaussian values, whose group bound is near 2.7 sigma."""
    step = 2 * 2.7 / (2**spec.gradient_bits - 1)
    return float(step**2 / 12)


def is_valid_encoding(spec: PolicySpec, payload: bytes) -> bool:
    return len(payload) == get_encoded_size(spec)


def encode_gradient(spec: PolicySpec, vector: FloatArray, rng: np.random.Generator) -> bytes:
    """Encode `vector`, which has `block_size` values. NaN becomes zero and large values saturate."""
    if vector.shape != (spec.block_size,):
        raise ValueError(f"vector has shape {vector.shape}, expected ({spec.block_size},)")
    values = np.zeros(_get_group_count(spec) * GROUP_SIZE)
    values[: spec.block_size] = np.where(np.isnan(vector), 0, vector)
    groups = values.clip(-_BOUNDS[-1], _BOUNDS[-1]).reshape(-1, GROUP_SIZE)
    exponents = _BOUNDS.searchsorted(np.abs(groups).max(axis=1))
    dither = int(rng.integers(256))
    half_range = (2**spec.gradient_bits - 1) / 2
    codes = (
        ((groups / _BOUNDS[exponents, None] + 1) * half_range + (dither + 0.5) / 256).astype("<u2").ravel()
    )
    if spec.gradient_bits < 16:
        codes[spec.block_size :] = 0
        multipliers = 1 << np.arange(0, 8, spec.gradient_bits, dtype=np.uint8)
        codes = codes.astype(np.uint8).reshape(-1, len(multipliers)) @ multipliers
    return b"".join([bytes([dither]), exponents.astype(np.uint8).data, codes.data])[: get_encoded_size(spec)]


def decode_gradients(spec: PolicySpec, payloads: Sequence[bytes]) -> FloatArray:
    """Decode valid payloads into a float32 matrix with shape (len(payloads), block_size)."""
    return compute_rows(lambda chunk: _decode_chunk(spec, payloads[chunk]), len(payloads), spec.block_size)


def _decode_chunk(spec: PolicySpec, payloads: Sequence[bytes]) -> FloatArray:
    row_count = len(payloads)
    group_count = _get_group_count(spec)
    data = np.frombuffer(b"".join(payloads), np.uint8).reshape(row_count, get_encoded_size(spec))
    packed = data[:, 1 + group_count :]
    values = np.zeros((row_count, group_count * GROUP_SIZE), np.float32)
    if spec.gradient_bits == 16:
        values[:, : spec.block_size] = np.ascontiguousarray(packed).view("<u2")
    else:
        codes_per_byte = 8 // spec.gradient_bits
        for index in range(codes_per_byte):
            codes = (packed >> index * spec.gradient_bits) & (2**spec.gradient_bits - 1)
            values[:, index : packed.shape[1] * codes_per_byte : codes_per_byte] = codes
    half_range = (2**spec.gradient_bits - 1) / 2
    values += (0.5 - half_range - (data[:, :1] + 0.5) / 256).astype(np.float32)
    groups = values.reshape(row_count, group_count, GROUP_SIZE)
    groups *= _BOUNDS[data[:, 1 : 1 + group_count, None]] / half_range
    return values[:, : spec.block_size]


def _get_group_count(spec: PolicySpec) -> int:
    return -(-spec.block_size // GROUP_SIZE)
