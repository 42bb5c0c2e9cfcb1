"""The robust aggregate of one round: a weighted mean, shrunk along the directions in which rows disagree."""

from typing import Any, NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray, compute_row_norms, process_row_chunks
from fleetgrad.learning.concurrency import start_stage
from fleetgrad.learning.defence.coalition import find_coalitions, is_group_explained
from fleetgrad.learning.defence.covariance import Covariance
from fleetgrad.learning.defence.device_history import DeviceAverages
from fleetgrad.learning.defence.drift import compute_drift_weights
from fleetgrad.learning.defence.persistent_groups import compute_group_weights, update_loadings
from fleetgrad.learning.defence.tails import TailWeights, compute_tail_weights, factor_members

MAX_SAMPLE_COUNT = 384
"""A larger round estimates its covariance from a random sample of its rows."""
_MIN_TOTAL_WEIGHT = 1e-3
"""Every row can lose its weight, and a float32 sum with the row count then rounds to zero."""


class WeightingBasis(NamedTuple):
    """What the defence knows that the round's rows cannot change. Each field has one vector per row."""

    displacements: FloatArray
    """The directions in which the policy has moved since some earlier versions."""
    simulator_rows: FloatArray
    """The rows of the simulator's members."""
    adversary_bound: int = 0
    trusted_rows: FloatArray | None = None
    """The rows of all members of a simulator with ranges. They enable the tail weights."""
    devices: DeviceAverages | None = None
    """Those of the rows' devices, with the round's dissents. They enable the weights of persistent groups."""
    trusted_covariance: Covariance | None = None
    """`factor_members` of `trusted_rows`, if the caller already has it."""


class Aggregate(NamedTuple):
    mean: FloatArray
    direction: FloatArray
    coalition_weights: FloatArray
    drift_weights: FloatArray
    """Zero for the rows that take no part."""
    coalition_fraction: float = 0.0
    """The weight lost by groups that the simulator does not explain, as a fraction of all rows."""
    majority_direction: FloatArray | float = 0.0
    """Like `direction`, but only opposed tails and groups lose weight, which needs no right simulator."""
    tail_weights: TailWeights = TailWeights(*np.ones((2, 1), np.float32))
    """`coalition_weights` include the supported ones. The default applies to every row."""
    devices: DeviceAverages | None = None
    """`WeightingBasis.devices` with the round in all averages, if this round has computed them."""
    group_weights: FloatArray | None = None
    """The unopposed weights of persistent groups, if this round has computed `devices`."""

    @property
    def weights(self) -> FloatArray:
        return self.coalition_weights * self.drift_weights


def aggregate_rows(
    rows: FloatArray, scales: FloatArray, weighting_basis: WeightingBasis | None, rng: np.random.Generator
) -> Aggregate:
    """Aggregate the rows `scales[i] * rows[i]`, whose norms are at most one.

    A row with a scale of zero only dilutes the mean. Without `weighting_basis`, the others have weight one.
    """
    indexes = np.flatnonzero(scales)
    coalition_weights, drift_weights = np.ones_like(scales), np.sign(scales)
    if len(indexes) == 0:
        return Aggregate(scales @ rows, scales @ rows, coalition_weights, drift_weights)
    sample = rng.permutation(indexes)[:MAX_SAMPLE_COUNT]
    center, deviations = _compute_deviations(rows, scales, sample)
    covariance = Covariance(deviations)

    def compute_mean(weights: FloatArray) -> FloatArray:
        total_weight = max(weights.sum() + len(rows) - len(indexes), _MIN_TOTAL_WEIGHT)
        return np.asarray((weights * scales / total_weight) @ rows)

    if (basis := weighting_basis) is None:
        mean = compute_mean(drift_weights)
        return Aggregate(mean, covariance.shrink_vector(mean), coalition_weights, drift_weights)

    def weigh_tails() -> TailWeights | None:
        if basis.trusted_rows is None:
            return None
        members = basis.trusted_covariance or factor_members(basis.trusted_rows)
        return compute_tail_weights(rows, scales, sample, covariance, members, basis.displacements[0])

    def compute_majority_fields() -> dict[str, Any]:
        fields: dict[str, Any] = {}
        weights = np.ones_like(scales)
        if basis.trusted_rows is not None and basis.devices is not None:
            devices, displacement = basis.devices, basis.displacements[0]
            drifts = rows @ displacement * scales / (np.linalg.norm(displacement) + 1e-20)
            devices = devices._replace(
                loadings=update_loadings(rows, scales, sample, covariance, drifts, devices),
                drifts=devices.add_values(devices.drifts, drifts),
            )
            unopposed, weights, suspicions = compute_group_weights(
                rows, scales, devices, basis.adversary_bound
            )
            fields = {"devices": devices._replace(suspicions=suspicions), "group_weights": unopposed}
        if (tail_weights := get_tail_weights()) is None:
            return fields
        weights = np.minimum(tail_weights.unopposed, weights, dtype=np.float32)
        mean = compute_mean(weights * np.sign(scales))
        direction = covariance.apply_weights(weights[sample]).shrink_vector(mean)
        return fields | {"majority_direction": direction, "tail_weights": tail_weights}

    get_predictor = start_stage(covariance.get_predictor, len(rows))
    get_tail_weights = start_stage(weigh_tails, len(rows))
    get_projections = start_stage(lambda: rows @ basis.displacements.T * scales[:, None], len(rows))
    covariance.get_row_axes()
    get_predictor()  # from here on, the stages only read `covariance`
    get_majority_fields, projections = start_stage(compute_majority_fields, len(rows)), get_projections()
    drift_weights[indexes] = compute_drift_weights(
        projections[indexes], basis.simulator_rows @ basis.displacements.T
    )
    unexplained_weights, max_fraction = np.ones_like(scales), (basis.adversary_bound + 0.5) / len(rows)
    for coalition in find_coalitions(covariance, projections[sample], max_fraction):
        scores = rows @ coalition.test * scales - center @ coalition.test
        scores[sample] = coalition.scores
        is_member = (scores > coalition.threshold) & (scales > 0)
        simulator_scores = (basis.simulator_rows - center) @ coalition.test
        weight = coalition.compute_weight(
            float(is_member[indexes].mean()),
            float(np.mean(simulator_scores > coalition.threshold)),
            _compute_support(rows, scales, is_member),
        )
        coalition_weights[is_member] = np.minimum(coalition_weights[is_member], weight)
        if not is_group_explained(scores[is_member], simulator_scores):
            unexplained_weights[is_member] = np.minimum(unexplained_weights[is_member], weight)
    if tail_weights := get_tail_weights():
        coalition_weights = np.minimum(coalition_weights, tail_weights.supported)
    mean = compute_mean(coalition_weights * drift_weights)
    # The coalition's own variance would otherwise stop the step.
    weighted = (
        covariance.apply_weights(coalition_weights[sample]) if coalition_weights.min() < 1 else covariance
    )
    direction, coalition_fraction = weighted.shrink_vector(mean), 1 - float(unexplained_weights.mean())
    return Aggregate(
        mean, direction, coalition_weights, drift_weights, coalition_fraction, **get_majority_fields()
    )


def _compute_deviations(
    rows: FloatArray, scales: FloatArray, sample: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return the sampled rows' mean, and their deviations from it."""
    deviations = np.empty((len(sample), rows.shape[1]), rows.dtype)

    def scale_chunk(chunk: slice) -> None:
        np.multiply(rows[sample[chunk]], scales[sample[chunk], None], out=deviations[chunk])

    def center_chunk(chunk: slice) -> None:
        deviations[chunk] -= center

    process_row_chunks(scale_chunk, *deviations.shape)
    center = np.ones(len(sample), rows.dtype) @ deviations / len(sample)
    process_row_chunks(center_chunk, *deviations.shape)
    return center, deviations


def _compute_support(rows: FloatArray, scales: FloatArray, is_member: BoolArray) -> float:
    """Return the mean of the other rows along the mean of the members."""
    member_sum = is_member * scales @ rows
    products = rows @ member_sum * scales / max(float(np.linalg.norm(member_sum)), 1e-30)
    return float(np.mean(products[~is_member]))


def compute_unit_scales(rows: FloatArray) -> FloatArray:
    """Return the factors that give `rows` a norm of one. Short rows would otherwise pass every test."""
    chunks = process_row_chunks(lambda chunk: compute_row_norms(rows[chunk]), *rows.shape)
    norms: FloatArray = np.concatenate(chunks)
    return 1 / np.maximum(norms, np.float32(1e-20))
