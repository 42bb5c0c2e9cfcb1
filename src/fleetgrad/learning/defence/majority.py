"""Lets a majority of the fleet overrule the simulator.

Invariant: this vote raises the correction only through medians of the round's rows, along axes that were
fixed before the round. A minority cannot move such a median out of the honest rows' central quantiles.
"""

import struct
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.influence import MAX_DIRECTION_NORM
from fleetgrad.learning.defence.tails import NORMAL_MAD

MAX_QUIET_CORRECTION = 0.5
"""A larger `simulator_correction` alerts. deploy/alerts/rules.yml and the dashboard have the same limit."""
PROBE_DECAY = 0.7
_MIN_DISSENT = 0.5
"""In standard deviations. A quarter of arbitrary rows moves the median of normal rows by 0.43."""
_NOISE_ALLOWANCE = 0.7
"""In standard errors of a mean. The correction rises faster than it falls, so noise alone would raise it."""
_AXIS_INDEXES = [0, 1, 1]
"""The axis of each kind of dissent, in the order of `predict_medians`."""
_MIN_ABSOLUTE_DISSENTS = np.array([MAX_DIRECTION_NORM, 0, MAX_DIRECTION_NORM])
"""A fleet is in one season and in one part of the ranges, so it differs this much from a right simulator."""
_LIMIT_REDUCTION = 0.6
"""Of the last absolute limit, at a full correction. A simulator with a small error would otherwise return."""
_RISE_RATE, _FALL_RATE = 0.2, 0.02
"""The change of the correction in one step, per standard deviation above or below the limit."""
_SUPPORT_DECAY = 0.75
_MIN_ROLLBACK_SUPPORT = 0.65
"""A quarter of arbitrary rows and half of the others are 0.625."""
_MAX_ROLLBACK_CORRECTION = 0.25
REJECTION_DECAY = 0.99
"""A rejected rollback exceeds MAX_QUIET_CORRECTION for 68 versions."""
_HEADER, _UNIT = struct.Struct("<fffI"), struct.Struct("<f")


class MajorityState(NamedTuple):
    correction: float = 0.0
    """From 0, where the step follows the simulator, to 1, where it follows the fleet alone."""
    rollback_support: float = 0.0
    """The moving average of the share of rows that favour the trusted version. 0 after a safe version."""
    rejection: float = 0.0
    """1 after the fleet has rejected a rollback. It then decays, and only alerts."""
    block_index: int = 0
    probe: FloatArray = np.zeros(0, np.float32)
    """The decaying sum of the majority's directions, as a step in the coefficients of `block_index`."""

    @property
    def reported_correction(self) -> float:
        """The diagnostic `simulator_correction`."""
        return max(self.correction, self.rejection)

    @property
    def confirms_rollback(self) -> bool:
        return self.rollback_support > _MIN_ROLLBACK_SUPPORT and self.correction < _MAX_ROLLBACK_CORRECTION


def encode_step(values: FloatArray) -> bytes:
    unit = max(float(np.abs(values).max(initial=0)) / 127, 1e-30)
    return _UNIT.pack(unit) + bytes(np.rint(values / unit).astype(np.int8).data)


def decode_step(data: bytes) -> FloatArray:
    unit: float = _UNIT.unpack_from(data)[0]
    return np.frombuffer(data, np.int8, offset=_UNIT.size).astype(np.float32) * unit


def encode_majority_state(state: MajorityState) -> bytes:
    return _HEADER.pack(*state[:4]) + encode_step(state.probe)


def decode_majority_state(data: bytes) -> MajorityState:
    if not data:
        return MajorityState()
    correction, rollback_support, rejection, block_index = _HEADER.unpack_from(data)
    probe = decode_step(data[_HEADER.size :])
    return MajorityState(correction, rollback_support, rejection, block_index, probe)


def predict_medians(
    member_projections: FloatArray, lag_offsets: FloatArray, own_projection: float, signal_ratio: float
) -> FloatArray:
    """Return, for each kind of dissent, the largest median of a fleet that agrees with the simulator.

    `member_projections` has each unit row's products with two axes: the probe, and the opposite of the
    simulator's direction. The fleet dissents if it favours the probe, if it opposes that direction, or if it
    lacks the median member's support for that direction. The last kind persists at the fleet's optimum.

    Each member's row has added up to `own_projection` to that direction. An agent's lag is no dissent,
    because it may still ask for what the simulator has done since: `lag_offsets` is the change since then.
    """
    offsets = lag_offsets.clip(min=0)
    means = (member_projections.mean(axis=0) + offsets).clip(min=0)
    medians = np.append(means, np.median(member_projections[:, 1]) + offsets[1] + own_projection)
    return np.asarray(np.maximum(medians, signal_ratio * medians))


def update_correction(
    correction: float, projections: FloatArray, predicted_medians: FloatArray, member_deviations: FloatArray
) -> float:
    """Return the next correction, a cumulative sum of the largest dissent beyond its limit, within [0, 1].

    `projections` has the products of the round's unit rows with the two axes of `predict_medians`.
    """
    medians = np.median(projections, axis=0)
    fleet_deviations = np.median(np.abs(projections - medians), axis=0) / NORMAL_MAD
    deviations = np.maximum(fleet_deviations, member_deviations)[_AXIS_INDEXES] + 1e-9
    absolute_limits = _MIN_ABSOLUTE_DISSENTS * np.array([1, 1, 1 - _LIMIT_REDUCTION * correction])
    limits = np.maximum(_MIN_DISSENT * deviations, absolute_limits)
    excesses = (medians[_AXIS_INDEXES] - predicted_medians - limits) / deviations
    # Noisy rows support a right simulator less than its members do. So less support alone starts nothing.
    rise_rates = _RISE_RATE * np.array([1, 1, medians[1] > 0 or correction > MAX_QUIET_CORRECTION])
    rise = np.max(rise_rates * (excesses - _NOISE_ALLOWANCE / len(projections) ** 0.5).clip(min=0))
    return float(np.clip(correction + rise + _FALL_RATE * min(excesses.max(), 0), 0, 1))


def update_rollback_support(support: float, projections: FloatArray) -> float:
    """Average in one round's `projections` on the change since the trusted version. A zero row agrees."""
    share = float(np.mean(projections <= 0))
    return _SUPPORT_DECAY * support + (1 - _SUPPORT_DECAY) * share if support else max(share, 1e-6)
