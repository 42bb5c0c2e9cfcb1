"""What the calibration remembers. It is committed with each version, as `OptimizerState.calibration`."""

import math
import struct
import zlib
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.parameterized import ParameterSupport, get_parameter_support
from fleetgrad.learning.calibration.distribution import DEGREE_COUNT, ParameterSpace

MAX_PARAMETER_COUNT = 48
"""Each takes 84 bytes of the 4,096 that the optimizer state allows."""
KERNEL_COUNT = 2
SUSPECT_DIRECTION_COUNT = 3

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<BII")
_ARRAY_TYPES = ("<f4", "<f2", "<f2")


class Calibration(NamedTuple):
    update_count: int
    knots: FloatArray
    correlations: FloatArray
    """The running correlation of each statistic with its decoded value: shape (kernels, statistics)."""
    suspect_directions: FloatArray
    """Where decoded rows have varied more than members. Each squared norm is that running excess variance."""


def is_calibratable(task: object, space: ParameterSpace) -> bool:
    has_valid_ranges = space.declared_deviations.any() and len(space.ranges) <= MAX_PARAMETER_COUNT
    return bool(has_valid_ranges) and get_parameter_support(task) is not ParameterSupport.NONE


def create_initial_calibration(space: ParameterSpace) -> Calibration:
    statistic_count = DEGREE_COUNT * len(space.ranges)
    arrays = (np.zeros((count, statistic_count)) for count in (KERNEL_COUNT, SUSPECT_DIRECTION_COUNT))
    return Calibration(0, space.create_prior_knots(), *arrays)


def _compute_checksum(space: ParameterSpace) -> int:
    return zlib.crc32(" ".join(space.ranges).encode() + space.bounds.tobytes() + space.limits.tobytes())


def encode_calibration(space: ParameterSpace, calibration: Calibration) -> bytes:
    arrays = zip(calibration[1:], _ARRAY_TYPES, strict=True)
    header = _HEADER.pack(_FORMAT_VERSION, _compute_checksum(space), calibration.update_count)
    return header + b"".join(array.astype(array_type).tobytes() for array, array_type in arrays)


def decode_calibration(space: ParameterSpace, data: bytes) -> Calibration | None:
    """Return None if `data` is empty or belongs to other ranges, as after a job update that changed them."""
    if len(data) < _HEADER.size:
        return None
    format_version, checksum, update_count = _HEADER.unpack_from(data)
    if (format_version, checksum) != (_FORMAT_VERSION, _compute_checksum(space)):
        return None
    arrays, offset = [], _HEADER.size
    for initial, array_type in zip(create_initial_calibration(space)[1:], _ARRAY_TYPES, strict=True):
        array = np.frombuffer(data, array_type, math.prod(initial.shape), offset)
        arrays.append(array.reshape(initial.shape).astype(float))
        offset += array.nbytes
    return Calibration(update_count, *arrays)
