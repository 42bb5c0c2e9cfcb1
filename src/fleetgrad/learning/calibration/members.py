"""A member's parameters are a function of its index and the committed calibration.

Whatever the fleet sends, `DECLARED_SHARE` of the new members other than probes come from the declared ranges,
and every value is within `envs.ranges.get_simulator_limits`.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.parameterized import ParameterizedTask
from fleetgrad.estimation.episode_source import EpisodeSource
from fleetgrad.estimation.hashing import derive_member_keys, draw_uniform
from fleetgrad.learning.calibration.distribution import (
    DEGREE_COUNT,
    MAX_SCORE,
    ParameterSpace,
    evaluate_quantiles,
)
from fleetgrad.learning.calibration.state import Calibration, decode_calibration

DECLARED_SHARE = 0.125
_PROBE_PERIOD = 6
_PROBE_FLAG = 2**31
_PROBED_PARAMETER_COUNT = 4
"""The mean of a probe, if rows reveal every parameter."""
_MAX_PROBE_PROBABILITY = 0.9
_PROBED_CORRELATIONS = (0.2, 0.45)
_PROBE_DEVIATION = 0.125
"""A probe adds this fraction of the limits' width to the deviations of a few parameters.

It shows the decoder what lies far outside a narrow range. The learner's check has no probes.
"""
_SCORE_STREAM, _ORIGIN_STREAM, _PROBE_STREAM = 200, 201, 202


class Members(NamedTuple):
    values: FloatArray
    """With shape (parameters, members)."""
    is_declared: BoolArray
    is_probe: BoolArray


def draw_member_indexes(member_count: int, calibration: bytes, rng: np.random.Generator) -> IntArray:
    indexes = rng.integers(2**31, size=member_count)
    if calibration:
        indexes[::_PROBE_PERIOD] += _PROBE_FLAG
    return indexes


def _compute_probe_probabilities(state: Calibration) -> FloatArray:
    """A parameter that rows do not reveal is probed most: its effect may begin outside its range."""
    correlations = state.correlations.clip(min=0).reshape(-1, len(state.knots), DEGREE_COUNT)
    norms = np.linalg.norm(correlations, axis=(0, 2))
    probabilities: FloatArray = np.interp(norms, _PROBED_CORRELATIONS, (_MAX_PROBE_PROBABILITY, 0))
    return probabilities.clip(min=_PROBED_PARAMETER_COUNT / len(state.knots))[:, None]


def draw_members(space: ParameterSpace, state: Calibration, member_indexes: IntArray) -> Members:
    knots = state.knots
    keys, first_keys = (
        derive_member_keys(0, "simulator", indexes)
        for indexes in (member_indexes, member_indexes.astype(np.uint32))
    )
    scores = ndtri(np.abs(draw_uniform(keys, len(knots), _SCORE_STREAM)))
    is_declared = np.abs(draw_uniform(first_keys, 1, _ORIGIN_STREAM)[0]) < DECLARED_SHARE
    is_probe = member_indexes & _PROBE_FLAG > 0
    is_declared &= ~is_probe
    is_probed = np.abs(draw_uniform(keys, len(knots), _PROBE_STREAM)) < _compute_probe_probabilities(state)
    limited_scores = scores.clip(-MAX_SCORE, MAX_SCORE)
    offsets = (is_probe & is_probed) * _PROBE_DEVIATION * space.limit_widths[:, None] * limited_scores
    calibrated = space.convert_to_values(evaluate_quantiles(knots, limited_scores) + offsets)
    return Members(
        np.where(is_declared, space.compute_declared_values(scores), calibrated), is_declared, is_probe
    )


class _ParameterSource:
    """Sources of equal calibrations are equal, so their results can be cached."""

    def __init__(self, space: ParameterSpace, state: Calibration, calibration: bytes) -> None:
        self.space, self.state, self._calibration = space, state, calibration

    def __hash__(self) -> int:
        return hash(self._calibration)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _ParameterSource) and self._calibration == other._calibration

    def __call__(self, member_indexes: IntArray) -> dict[str, FloatArray]:
        distinct_indexes, columns = np.unique(member_indexes, return_inverse=True)
        values = _draw_values(self, tuple(distinct_indexes.tolist()))
        return dict(zip(self.space.ranges, values.take(columns, axis=1), strict=True))


@lru_cache(8)
def _draw_values(source: _ParameterSource, member_indexes: tuple[int, ...]) -> FloatArray:
    return draw_members(source.space, source.state, np.array(member_indexes)).values


def create_calibrated_task(task: EpisodeSource, calibration: bytes) -> EpisodeSource:
    """Return the source of the simulator's episodes. An empty `calibration` keeps the declared ranges."""
    space = ParameterSpace(task)
    state = decode_calibration(space, calibration)
    return ParameterizedTask(task, _ParameterSource(space, state, calibration)) if state else task
