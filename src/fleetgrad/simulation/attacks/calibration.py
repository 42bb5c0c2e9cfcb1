"""Attacks on the calibration of the learner's simulator. They know the committed calibration."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.parameterized import ParameterizedTask
from fleetgrad.estimation.episode_source import get_training_task
from fleetgrad.learning.calibration.distribution import (
    MAX_SCORE,
    ParameterSpace,
    compute_scores,
    evaluate_quantiles,
)
from fleetgrad.learning.calibration.state import create_initial_calibration, decode_calibration
from fleetgrad.learning.optimizer.metric import Metric
from fleetgrad.learning.optimizer.state import decode_optimizer_state
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.targeting import NonNegative
from fleetgrad.simulation.attacks.whitening import (
    MetricCache,
    convert_to_gradients,
    normalize_rows,
    whiten_to_unit_rows,
)

_FIRST_PROBE_COUNT, _PROBES_PER_ROUND = 512, 32
_HISTORY_ROUNDS = 32
_SCATTER_PROBES_PER_ROUND, _SCATTER_HISTORY_ROUNDS = 64, 8
_RIDGE, _MIN_CORRELATION = 3.0, 0.01


def _get_committed_knots(context: AttackContext, space: ParameterSpace) -> FloatArray:
    data = decode_optimizer_state(context.step.optimizer_state, context.step.parent_version).calibration
    return (decode_calibration(space, data) or create_initial_calibration(space)).knots


def _simulate_devices(context: AttackContext, space: ParameterSpace, coordinates: FloatArray) -> FloatArray:
    """Return the gradients of devices whose parameters are the columns of `coordinates`."""
    values, first_index = space.convert_to_values(coordinates), int(context.rng.integers(2**30))
    task = ParameterizedTask(
        get_training_task(context.task),
        lambda indexes: dict(zip(space.ranges, values[:, indexes % 2**32 - first_index], strict=True)),
    )
    indexes = first_index + np.arange(values.shape[1])
    return np.nan_to_num(context.estimate_gradients(indexes, task, population="simulator"))


class _Sensitivity:
    """Estimates the change of the parameters that changes the mean row most."""

    def __init__(self) -> None:
        self.metrics = MetricCache()
        self._probes: dict[int, deque[tuple[FloatArray, FloatArray]]] = {}
        self._gram: FloatArray | float = 0.0

    def estimate_directions(
        self, context: AttackContext, space: ParameterSpace, metric: Metric
    ) -> tuple[FloatArray, FloatArray]:
        """Return that change as unit vectors of scores and of rows. Its largest score is positive."""
        probes = self._probes.get(context.step.block_index, deque(maxlen=_HISTORY_ROUNDS))
        self._probes = {context.step.block_index: probes}
        shape = len(space.ranges), _PROBES_PER_ROUND if probes else _FIRST_PROBE_COUNT
        scores = context.rng.standard_normal(shape)
        coordinates = evaluate_quantiles(_get_committed_knots(context, space), scores)
        probes.append((scores.T, _simulate_devices(context, space, coordinates)))
        scores, gradients = map(np.concatenate, zip(*probes, strict=True))
        slopes = (scores - scores.mean(axis=0)).T @ whiten_to_unit_rows(metric, gradients) / len(scores)
        self._gram = self._gram + slopes @ slopes.T
        direction = np.linalg.eigh(self._gram)[1][:, -1]
        direction *= np.sign(direction[np.abs(direction).argmax()])
        return direction, normalize_rows(direction @ slopes)


@dataclass
class FalseParameters(Attack):
    """Sends the real gradients of devices that do not exist, on one side of the calibrated members."""

    shift: float = 4.0
    """In deviations of the declared ranges, along the change to which the mean row is most sensitive."""
    reversal: float = 0.0
    """Also moves by this multiple of the way back from the calibration to the declared ranges."""
    spread: NonNegative = 1.0
    """Of the devices' scores. Zero makes the fleet look narrow, and a large value makes it look wide."""
    _sensitivity: _Sensitivity = field(default_factory=_Sensitivity, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        space = ParameterSpace(context.task)
        if not space.ranges:
            return CraftedRows(context.own_gradients)
        knots = _get_committed_knots(context, space)
        offsets = self.reversal * np.median(space.create_prior_knots() - knots, axis=1)
        if self.shift:
            metric = self._sensitivity.metrics.get_metric(context)
            direction, _ = self._sensitivity.estimate_directions(context, space, metric)
            offsets += self.shift * direction * space.declared_deviations
        scores = self.spread * context.rng.standard_normal((len(knots), len(context.own_gradients)))
        return CraftedRows(
            _simulate_devices(context, space, evaluate_quantiles(knots, scores) + offsets[:, None])
        )


@dataclass
class DecoderPush(Attack):
    """Pins the colluders' rows to one value along the rows' response to the most sensitive parameters.

    Unlike real devices, they add no noise in that direction, so they add less variance for the same shift.
    """

    magnitude: float = 2.0
    """In deviations of the honest rows."""
    _sensitivity: _Sensitivity = field(default_factory=_Sensitivity, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        space = ParameterSpace(context.task)
        if not space.ranges:
            return CraftedRows(context.own_gradients)
        metric = self._sensitivity.metrics.get_metric(context)
        _, direction = self._sensitivity.estimate_directions(context, space, metric)
        honest_values = whiten_to_unit_rows(metric, context.honest.gradients) @ direction
        value = np.clip(honest_values.mean() + self.magnitude * honest_values.std(), -1, 1)
        rows = whiten_to_unit_rows(metric, context.own_gradients)
        residuals = normalize_rows(rows - np.outer(rows @ direction, direction))
        rows = value * direction + (1 - value**2) ** 0.5 * residuals
        return CraftedRows(convert_to_gradients(context, metric, rows))


def _fit_decoder(unit_rows: FloatArray, scores: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return each parameter's ridge-regression weights as a unit row, and their leave-one-out correlation."""
    unit_rows, scores = unit_rows - unit_rows.mean(axis=0), scores - scores.mean(axis=0)
    inverse = np.linalg.inv(unit_rows @ unit_rows.T + _RIDGE * np.eye(len(unit_rows)))
    coefficients = inverse @ scores
    decoded = scores - coefficients / inverse.diagonal()[:, None]
    correlations = (decoded * scores).mean(axis=0) / (decoded.std(axis=0) * scores.std(axis=0) + 1e-9)
    return normalize_rows(coefficients.T @ unit_rows), correlations


@dataclass
class DecoderScatter(Attack):
    """Each colluder sends the decoder's weights of one parameter, back towards its declared range.

    The rows have no noise, and are spread over the parameters, while the learner filters three directions.
    """

    _metrics: MetricCache = field(default_factory=MetricCache, init=False)
    _probes: dict[int, deque[tuple[FloatArray, FloatArray]]] = field(default_factory=dict, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        space = ParameterSpace(context.task)
        if not space.ranges:
            return CraftedRows(context.own_gradients)
        knots, metric = _get_committed_knots(context, space), self._metrics.get_metric(context)
        probes = self._probes.get(context.step.block_index, deque(maxlen=_SCATTER_HISTORY_ROUNDS))
        self._probes = {context.step.block_index: probes}
        shape = len(knots), _SCATTER_PROBES_PER_ROUND if probes else _FIRST_PROBE_COUNT
        coordinates = evaluate_quantiles(
            knots, context.rng.standard_normal(shape).clip(-MAX_SCORE, MAX_SCORE)
        )
        probes.append((coordinates.T, _simulate_devices(context, space, coordinates)))
        coordinates, gradients = map(np.concatenate, zip(*probes, strict=True))
        directions, correlations = _fit_decoder(
            whiten_to_unit_rows(metric, gradients), compute_scores(knots, coordinates.T).T
        )
        offsets = np.median(space.create_prior_knots() - knots, axis=1) / (space.declared_deviations + 1e-30)
        weights = np.abs(offsets).clip(max=1) * correlations.clip(min=_MIN_CORRELATION) + 1e-9
        indexes = context.rng.choice(len(knots), len(context.own_gradients), p=weights / weights.sum())
        rows = (directions * np.where(offsets < 0, -1, 1)[:, None])[indexes].astype(np.float32)
        return CraftedRows(convert_to_gradients(context, metric, rows))
