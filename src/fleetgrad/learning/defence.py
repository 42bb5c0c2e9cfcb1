"""The order of the filters and the aggregate: from one round's whitened rows to one direction."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.collusion import find_colluders
from fleetgrad.learning.concentration import clip_rows, compute_row_norms
from fleetgrad.learning.history import AgentHistory
from fleetgrad.learning.interface import GradientBatch
from fleetgrad.learning.reputation import AgentReputation, Assessment, compute_trust
from fleetgrad.learning.residuals import NoiseModel, Residuals, compute_residuals
from fleetgrad.learning.rows import ScaledRows

_PLAIN_MEAN_SCALE = 2 / 3
"""The pessimistic aggregate is about this much shorter, so the same `step_size` is the best one for both."""
_MIN_ACCEPTED_TRUST = 0.05
_MIN_NOISE_TRUST = 0.3
"""Less trusted rows stay out of the noise model, where they would hide their own direction."""
_REFIT_INTERVAL_ROUNDS = 4


class FilteredRound(NamedTuple):
    """The result of the filters that need no earlier round. Each array has an element per gradient."""

    scales: FloatArray
    """The factor of each gradient in the aggregate. Zero refuses it."""
    is_colluder: BoolArray
    tested: ScaledRows
    """Clipped but not weighted: a lower weight would move a group towards the center, and hide it."""


class RoundRecord(NamedTuple):
    """What the defence remembers of a round, once that round is committed."""

    residuals: Residuals
    trust: FloatArray
    """In [0, 1] for each of `residuals`. Zero if the round's own filters refused the row."""
    noise_rows: FloatArray
    """The trusted residuals, with the weights that their norms give them in the aggregate."""
    assessment: Assessment


class Aggregate(NamedTuple):
    mean: FloatArray
    """Whitened."""
    plain_mean: FloatArray
    accepted: BoolArray
    residuals: RoundRecord | None
    diagnostics: Mapping[str, float]


def filter_gradients(
    gradients: FloatArray,
    adversary_bound: int,
    config: LearningConfig,
    rng: np.random.Generator,
    expected_norm: float = 0.0,
    weights: FloatArray | None = None,
) -> FilteredRound:
    """Run the concentration and collusion filters on finite, whitened float32 `gradients` of any width."""
    clipping = clip_rows(
        compute_row_norms(gradients), adversary_bound, expected_norm, config.false_rejection_probability
    )
    tested = ScaledRows.from_scales(gradients, clipping.scales * clipping.has_direction)
    is_colluder = np.zeros(len(gradients), bool)
    if config.collusion_filter:
        row_weights = np.ones(len(tested)) if weights is None else weights[tested.indexes]
        is_colluder[tested.indexes] = find_colluders(tested, adversary_bound, row_weights, rng)
    return FilteredRound(clipping.scales * clipping.weights * ~is_colluder, is_colluder, tested)


class NoDefence:
    """The weighted mean of every row, for `algorithm = "unfiltered"`."""

    def record_round(self, record: RoundRecord) -> None:
        """Add a committed round to what is known about its agents."""

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        """Do the work that needs no gradients. `transition` is that of `Reference`."""

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
    ) -> Aggregate:
        """`rows` are the gradients of `batch`, whitened and corrected for staleness. Stores nothing."""
        mean = weights @ rows / weights.sum()
        return Aggregate(_PLAIN_MEAN_SCALE * mean, mean, np.ones(len(rows), bool), None, {})


class Defence(NoDefence):
    """The filters, then the pessimistic aggregate."""

    def __init__(self, config: LearningConfig, width: int) -> None:
        self._config = config
        self._noise = NoiseModel(width)
        self._history = AgentHistory(width)
        self._reputation = AgentReputation(width)
        self._block_round_count = 0

    def record_round(self, record: RoundRecord) -> None:
        self._noise.add_rows(record.noise_rows)
        self._history.record_round(record.residuals)
        self._reputation.record_round(record.assessment)
        self._block_round_count += 1

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        if transition is not None:
            self._noise, self._block_round_count = NoiseModel(len(transition)), 0
            self._history.change_block(transition)
            self._reputation.change_block(transition)
        if self._block_round_count % _REFIT_INTERVAL_ROUNDS == 0:
            self._noise.update_metric()
            self._history.update_tests(self._noise, rng)

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
    ) -> Aggregate:
        config = self._config
        filtered = filter_gradients(rows, batch.adversary_bound, config, rng, expected_norm, weights)
        trust, record = np.ones(len(rows)), None
        if len(filtered.tested) > 0:
            record = self._assess_agents(batch, filtered, weights)
            trust[filtered.tested.indexes] = record.trust
        accepted = (filtered.scales > 0) & (trust > _MIN_ACCEPTED_TRUST)
        weights = weights * trust * accepted
        weighted = ScaledRows.from_scales(rows, filtered.scales * weights / weights[weights > 0].mean())
        if config.pessimistic_aggregate:
            mean = compute_pessimistic_mean(weighted, batch.adversary_bound)
        else:
            mean = _PLAIN_MEAN_SCALE * weighted.mean
        diagnostics = {
            "coalition_fraction": self._history.coalition_fraction,
            "suspect_influence": record.assessment.influence if record else 0.0,
            "mean_history_weight": float(trust.mean()),
        }
        return Aggregate(mean, weighted.mean, accepted, record, diagnostics)

    def _assess_agents(
        self, batch: GradientBatch, filtered: FilteredRound, weights: FloatArray
    ) -> RoundRecord:
        indexes, has_passed = filtered.tested.indexes, filtered.scales > 0
        prior_trust = compute_trust(self._reputation.get_evidence(batch.agent_indexes))
        residuals = compute_residuals(filtered.tested, batch.agent_indexes, weights, prior_trust * has_passed)
        trust: FloatArray = np.ones(len(indexes))
        if self._config.history_filter:
            trust = self._history.compute_weights(residuals)
        suspicions = np.maximum(filtered.is_colluder[indexes], 1 - trust)
        assessment = self._reputation.assess_round(residuals, suspicions, self._noise)
        if self._config.reputation_filter:
            trust = np.minimum(trust, compute_trust(assessment.evidence))
        # A paused round is not recorded, so a distrusted majority would pause commits for good.
        trust = np.minimum(trust / np.median(trust), 1) * has_passed[indexes]
        noise_rows = residuals.rows * (filtered.scales[indexes] / filtered.tested.scales)[:, None]
        return RoundRecord(residuals, trust, noise_rows[trust > _MIN_NOISE_TRUST], assessment)
