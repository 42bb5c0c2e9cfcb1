"""Derives the next calibration from one round's rows. docs/calibration.md describes the stages.

The result is a function of the committed calibration, the members and the rows. It keeps nothing per device.
"""

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.envs.task import Task
from fleetgrad.learning.calibration.coverage import (
    MAX_RANGE_ERROR,
    compute_range_errors,
    create_coverage_diagnostics,
)
from fleetgrad.learning.calibration.decoder import Decoder
from fleetgrad.learning.calibration.distribution import (
    DEGREE_COUNT,
    DEGREES,
    ParameterSpace,
    compute_polynomials,
    compute_scores,
    tilt_knots,
)
from fleetgrad.learning.calibration.members import draw_members
from fleetgrad.learning.calibration.regularization import shrink_knots, smooth_knots
from fleetgrad.learning.calibration.robust_shift import (
    estimate_forgeable_shift,
    estimate_shift,
    update_suspect_directions,
)
from fleetgrad.learning.calibration.state import (
    Calibration,
    create_initial_calibration,
    decode_calibration,
    encode_calibration,
    is_calibratable,
)

_FIRST_RATE, _MIN_RATE, _RATE_DECAY_UPDATES = 0.5, 0.03, 40
_FULL_RATE_ROW_COUNT = 64
"""With fewer rows or compared members, the rate falls, so that the calibration has no more sampling noise."""
_MIN_ROW_COUNT = 4
_AVERAGING_RATE = 0.1
_CORRELATION_RIDGE = 0.15
"""A statistic whose correlation with its decoded value is well below this is hardly updated."""
_THRESHOLD_SHARE = 0.5
"""Of the forgeable shift. The whole of it lets a fifth delay the correction of a tariff by 40 steps."""
_THRESHOLD_CORRELATION_NORMS = (0.5, 1.0)
"""Where rows reveal less, even an honest fleet could not exceed the thresholds, so there are none."""


class _Update:
    """`is_calibrated` marks the members that are not declared ones, and `is_compared` an unbiased sample."""

    def __init__(
        self,
        space: ParameterSpace,
        state: Calibration,
        coordinates: FloatArray,
        member_rows: FloatArray,
        is_calibrated: BoolArray,
        is_compared: BoolArray,
    ) -> None:
        self._space, self._state = space, state
        statistics = compute_polynomials(compute_scores(state.knots, coordinates).T)[..., 1:]
        statistics = statistics.reshape(len(member_rows), -1)
        self._decoder = Decoder(member_rows, statistics)

        decoded, statistics = self._decoder.member_values[:, is_calibrated], statistics[is_calibrated]
        deviations = decoded.std(axis=1) + 1e-9
        covariances = (decoded * (statistics - statistics.mean(axis=0))).mean(axis=1)
        correlations = covariances / deviations / (statistics.std(axis=0) + 1e-3)
        rate = max(1 / (1 + state.update_count), _AVERAGING_RATE)
        self._kernel_correlations = state.correlations + rate * (correlations - state.correlations)
        squares = (self._kernel_correlations.clip(min=0) ** 2 - rate / len(statistics)).clip(min=0)
        self._correlations = squares.sum(axis=0).reshape(-1, DEGREE_COUNT) ** 0.5
        self._responses = np.hypot(self._correlations, _CORRELATION_RIDGE)
        self._kernel_weights = (squares**0.5 / self._responses.ravel() / deviations)[:, None]
        self._member_values = self._combine_kernels(self._decoder.member_values[:, is_compared])

    def _combine_kernels(self, decoded: FloatArray) -> FloatArray:
        """A statistic that rows reveal gets a deviation near one, and any other is near zero."""
        values: FloatArray = (decoded * self._kernel_weights).sum(axis=0)
        return values

    def apply_rows(self, unit_rows: FloatArray) -> Calibration:
        space, state, member_values = self._space, self._state, self._member_values
        fleet_values = self._combine_kernels(self._decoder.decode_rows(unit_rows))
        directions = update_suspect_directions(state.suspect_directions, fleet_values, member_values)
        shifts = estimate_shift(directions, fleet_values, member_values).reshape(-1, DEGREE_COUNT)

        rate = max(_FIRST_RATE / (1 + state.update_count / _RATE_DECAY_UPDATES), _MIN_RATE)
        rate *= min(min(len(fleet_values), len(member_values)) / _FULL_RATE_ROW_COUNT, 1) ** 0.5
        # A damped Newton step. High degrees move the tails most, so they get a lower rate.
        knots = tilt_knots(state.knots, rate * shifts / self._responses / DEGREES**0.5)
        knots = self._regularize_knots(smooth_knots(knots, rate), directions, rate)
        knots = space.limit_coordinates(knots)
        return Calibration(state.update_count + 1, knots, self._kernel_correlations, directions)

    def _regularize_knots(self, knots: FloatArray, directions: FloatArray, rate: float) -> FloatArray:
        prior_knots, responses = self._space.create_prior_knots(), self._responses.max(axis=1)
        weaknesses = (_CORRELATION_RIDGE / responses) ** 2
        if np.linalg.norm(compute_range_errors(self._space, self._state.knots)) > MAX_RANGE_ERROR:
            # The penalties protect right ranges. Once those are refuted, they only delay the correction.
            return shrink_knots(knots, prior_knots, 0 * weaknesses, 0 * weaknesses, rate)
        shift = _THRESHOLD_SHARE * estimate_forgeable_shift(directions)
        shift *= float(np.interp(np.linalg.norm(self._correlations), _THRESHOLD_CORRELATION_NORMS, (0, 1)))
        thresholds = shift * self._correlations.max(axis=1) / responses**2
        return shrink_knots(knots, prior_knots, weaknesses, thresholds, rate)


class Calibrator:
    """Created before the round closes. The first `retained_count` members were chosen by votes."""

    def __init__(
        self,
        task: Task,
        calibration: bytes,
        member_indexes: IntArray,
        member_rows: FloatArray,
        retained_count: int,
    ) -> None:
        self._space = space = ParameterSpace(task)
        self._state = state = decode_calibration(space, calibration)
        self._is_calibratable, self._update = is_calibratable(task, space), None
        if state:
            indexes = np.flatnonzero(member_rows.any(axis=1))  # the fleet's zero rows are omitted too
            members = draw_members(space, state, member_indexes[indexes])
            is_compared = ~members.is_declared & ~members.is_probe & (indexes >= retained_count)
            if is_compared.sum() >= _MIN_ROW_COUNT:
                coordinates, rows = space.convert_to_coordinates(members.values), member_rows[indexes]
                self._update = _Update(space, state, coordinates, rows, ~members.is_declared, is_compared)

    def update(self, unit_rows: FloatArray) -> tuple[bytes, dict[str, float]]:
        """Return the next calibration and its diagnostics, given a uniform sample of the nonzero rows."""
        if not self._is_calibratable:
            return b"", {}
        state = self._state or create_initial_calibration(self._space)
        if self._update and len(unit_rows) >= _MIN_ROW_COUNT:
            state = self._update.apply_rows(unit_rows)
        return encode_calibration(self._space, state), create_coverage_diagnostics(self._space, state.knots)
