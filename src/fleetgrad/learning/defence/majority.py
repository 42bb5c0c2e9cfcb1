"""Lets a majority of the fleet overrule the simulator.

Invariant: the correction rises only with a lower bound on the honest devices' median dissent, which holds
whatever the adversaries' share of the rows is and contains. The axes are fixed before the round. Adversaries
can lower that bound by about one honest deviation, so it also applies to each device's average over rounds,
whose deviation shrinks.
"""

import struct
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.defence.device_history import DeviceAverages
from fleetgrad.learning.defence.tails import NORMAL_MAD

MAX_QUIET_CORRECTION = 0.5
"""A larger `simulator_correction` alerts. deploy/alerts/rules.yml and the dashboard have the same limit."""
PROBE_DECAY = 0.7
_DISSENT_TOLERANCES = np.array([0.15, 0.03])
"""For the two axes. A fleet is in one season and in one part of the ranges, so it differs from members."""
_SUPPORT_TOLERANCE = 0.07
"""Further, for support below the median member's. It ends at a full correction, which would decay."""
_MIN_SUPPORT_RATIO = 0.2
"""Noisier rows support a simulator less than its members do. With this much, that starts no correction."""
_MAX_LAG_OFFSET = 0.1
"""After a long step, the allowance for lag hides any dissent. Averaging it in would hide later ones too."""
_MIN_DEVIATION = 0.1
_RISE_RATE, _FALL_RATE = 0.6, 0.02
"""The change of the correction in one step, per standard deviation of the members."""
_SUPPORT_DECAY = 0.75
_MIN_ROLLBACK_SUPPORT = 0.65
"""A quarter of arbitrary rows and half of the others are 0.625. A larger share lowers the support."""
_USUAL_ADVERSARY_SHARE = 0.25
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
    member_projections: FloatArray,
    lag_offsets: FloatArray,
    own_projection: float,
    signal_ratio: float,
    declared_share: float = 0.0,
) -> FloatArray:
    """Return, for each kind of dissent, the largest median of a fleet that agrees with the simulator.

    `member_projections` has each unit row's products with two axes: the probe, and the opposite of the
    simulator's direction. The fleet dissents if it favours the probe, if it opposes that direction, or if it
    lacks the median member's support for that direction. The last kind persists at the fleet's optimum.

    Each member's row has added up to `own_projection` to that direction. An agent's lag is no dissent,
    because it may still ask for what the simulator has done since: `lag_offsets` is the change since then.
    Adversaries have chosen the versions of `declared_share` of the members, so a higher quantile applies.
    """
    offsets = lag_offsets.clip(min=0)
    quantiles = np.quantile(member_projections, (1 + declared_share) / 2, axis=0)
    centers = (np.maximum(member_projections.mean(axis=0), quantiles) + offsets).clip(min=0)
    medians = np.append(centers, quantiles[1] + offsets[1] + own_projection)
    return np.asarray(np.maximum(medians, signal_ratio * medians))


def compute_dissents(correction: float, projections: FloatArray, predicted_medians: FloatArray) -> FloatArray:
    """Return how far each unit row exceeds an agreeing fleet on the two axes of `predict_medians`."""
    probe_median, opposing_median, supporting_median = predicted_medians
    limits = [probe_median, min(opposing_median, supporting_median + _SUPPORT_TOLERANCE * (1 - correction))]
    return np.asarray(projections - limits - _DISSENT_TOLERANCES)


def bound_control_dissent(dissents: FloatArray) -> FloatArray:
    """Return, for each axis, how far the median of an agreeing fleet may dissent, given the controls' rows.

    The quantile is two standard errors above the median. A device's average over rounds tends to the mean.
    """
    quantiles = np.quantile(dissents, 0.5 + len(dissents) ** -0.5, axis=0)
    return np.asarray(np.maximum(quantiles, dissents.mean(axis=0)).clip(min=0))


def average_dissents(
    devices: DeviceAverages, dissents: FloatArray, lag_offsets: FloatArray
) -> DeviceAverages:
    """Add the round's `dissents` to the averages, except on an axis with a large allowance for lag."""
    values = np.where(lag_offsets > _MAX_LAG_OFFSET, devices.dissents, dissents)
    return devices._replace(dissents=devices.add_values(devices.dissents, values))


def compute_support_ratio(
    projections: FloatArray, member_projections: FloatArray, own_projection: float
) -> float:
    """Return the median row's support for the simulator's step over the median member's, within [0, 1].

    It has no allowance for lag or adversaries. A low ratio only shortens a step, so it needs no proof.
    """
    member_support = -float(np.median(member_projections[:, 1])) - own_projection
    if member_support <= 0:  # the step serves a minority of the members, which no median can confirm
        return 1.0
    return float(np.clip(-np.median(projections[:, 1]) / member_support, 0, 1))


def compute_confirmed_share(
    correction: float, support_ratio: float, majority_direction: FloatArray, probe: FloatArray
) -> float:
    """Return the share of a step that the fleet confirms, within [0, 1].

    The round's rows confirm the simulator's part, and the earlier rounds confirm the majority's part.
    """
    cosine = majority_direction @ probe / (np.linalg.norm(majority_direction) * np.linalg.norm(probe) + 1e-20)
    return (1 - correction) ** 2 * support_ratio + correction * float(np.clip(cosine, 0, 1))


def is_simulator_supported(
    projections: FloatArray, weights: FloatArray | None, predicted_medians: FloatArray
) -> bool:
    """Return True if most of the rows' weight has a part of the members' support for the simulator's step."""
    is_supporting = projections[:, 1] < _MIN_SUPPORT_RATIO * min(predicted_medians[2], 0)
    return bool(np.average(is_supporting, weights=weights) > 0.5)


def update_correction(
    correction: float,
    dissents: FloatArray,
    devices: DeviceAverages,
    member_deviations: FloatArray,
    adversary_share: float,
    is_supported: bool,
) -> float:
    """Return the next correction, a cumulative sum of the honest devices' proved dissent, within [0, 1].

    The averages of `devices` include the round's `dissents`. `is_supported` can only prevent a rise.
    """
    # Whatever `adversary_share` of the values are, the others' median lies between these outer quantiles.
    level, values = max(1 - adversary_share, 0) / 2, np.array([dissents, devices.dissents])
    lower_bounds, medians, upper_bounds = np.quantile(values, [level, 0.5, 1 - level], axis=1)
    lower_bounds[1] = np.minimum(lower_bounds[1], upper_bounds[0])  # a calibration can outdate the averages
    deviations = np.maximum(member_deviations, _MIN_DEVIATION)
    # The correction rises faster than it falls, so sampling noise alone would raise it.
    spreads = np.maximum(
        np.median(np.abs(values - medians[:, None]), axis=1) / NORMAL_MAD,
        deviations / np.sqrt(np.array([1, 1 + np.median(devices.row_counts)]))[:, None],
    )
    errors = spreads / max(2 * level * len(dissents), 1) ** 0.5
    rises = ((lower_bounds - errors) / deviations).max(axis=0).clip(min=0)
    rise = rises[0] if is_supported and correction <= MAX_QUIET_CORRECTION else rises.max()
    fall = min(np.max(lower_bounds[1] / deviations), 0)
    return float(np.clip(correction + _RISE_RATE * rise + _FALL_RATE * fall, 0, 1))


def update_rollback_support(support: float, projections: FloatArray, adversary_share: float) -> float:
    """Average in one round's `projections` on the change since the trusted version. A zero row agrees."""
    share = float(np.mean(projections <= 0)) - max(adversary_share - _USUAL_ADVERSARY_SHARE, 0) / 2
    return max(_SUPPORT_DECAY * support + (1 - _SUPPORT_DECAY) * share if support else share, 1e-6)
