"""The order of the filters and the aggregate: from one round's whitened rows to one direction."""

from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.learning import LearningConfig
from fleetgrad.learning.agent_table import AgentTable
from fleetgrad.learning.aggregate import compute_pessimistic_mean
from fleetgrad.learning.collusion import find_colluders
from fleetgrad.learning.concentration import clip_rows
from fleetgrad.learning.correlation import AgentCorrelation, Assessment
from fleetgrad.learning.history import AgentHistory
from fleetgrad.learning.interface import GradientBatch
from fleetgrad.learning.reputation import add_evidence, compute_trust
from fleetgrad.learning.residuals import NoiseModel, Residuals, compute_residuals
from fleetgrad.learning.rows import ScaledRows, compute_row_norms
from fleetgrad.learning.watchdog import ExclusionWatchdog

_PLAIN_MEAN_SCALE = 2 / 3
"""The pessimistic aggregate is about this much shorter, so the same `step_size` is the best one for both."""
_MIN_ACCEPTED_TRUST = 0.05
_MIN_NOISE_TRUST = 0.3
"""Less trusted rows stay out of the noise model, where they would hide their own direction."""
_REFIT_INTERVAL_ROUNDS = 4


class FilteredRows(NamedTuple):
    """The result of the filters that need no earlier round. Each array has an element per gradient."""

    scales: FloatArray
    """The factor of each gradient in the aggregate. Zero refuses it."""
    norms: FloatArray
    norm_ratios: FloatArray
    tested: ScaledRows
    """Clipped but not weighted: a lower weight would move a group towards the center, and hide it."""


class _GroupRecord(NamedTuple):
    residuals: Residuals
    noise_rows: FloatArray
    """The trusted residuals, with the weights that their norms give them in the aggregate."""
    assessment: Assessment
    excluded_fraction: float


class RoundRecord(NamedTuple):
    """What the defence remembers of a round, once that round is committed."""

    agent_indexes: IntArray
    evidence: FloatArray
    trust: FloatArray
    """Each row's weight from the filters that remember earlier rounds."""
    groups: _GroupRecord | None
    """None if no row has a direction."""


class Aggregate(NamedTuple):
    mean: FloatArray
    """Whitened."""
    plain_mean: FloatArray
    norms: FloatArray
    """Of the whitened rows, before clipping."""
    accepted: BoolArray
    record: RoundRecord | None
    diagnostics: Mapping[str, float]


def filter_gradients(
    gradients: FloatArray,
    adversary_bound: int,
    config: LearningConfig,
    rng: np.random.Generator,
    expected_norm: float = 0.0,
    weights: FloatArray | None = None,
) -> FilteredRows:
    """Run the concentration and collusion filters on finite, whitened float32 `gradients` of any width."""
    norms = compute_row_norms(gradients)
    clipping = clip_rows(norms, adversary_bound, expected_norm, config.false_rejection_probability)
    tested = ScaledRows.from_scales(gradients, clipping.test_scales, norms)
    is_colluder = np.zeros(len(gradients), bool)
    if config.collusion_filter:
        row_weights = np.ones(len(tested)) if weights is None else weights[tested.indexes]
        is_colluder[tested.indexes] = find_colluders(tested, adversary_bound, row_weights, rng)
    return FilteredRows(
        clipping.scales * clipping.weights * ~is_colluder, norms, clipping.norm_ratios, tested
    )


def _normalize_trust(trust: FloatArray) -> FloatArray:
    """Give half of the rows full weight. A paused round is not recorded, so more distrust could never end."""
    trust = np.maximum(trust, 1e-12)  # a filter's weight can round to zero, and with it the median
    return np.minimum(trust / np.median(trust), 1)


class Defence(Protocol):
    """For each version the learner calls these methods in order, the last one any number of times."""

    def record_round(self, record: RoundRecord | None) -> None:
        """Add the round that produced the version. `record` is None after a rollback or a failover."""

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        """Do the work that needs no gradients. `transition` is that of `Reference`."""

    def check_exclusions(self, measure_returns: Callable[[], FloatArray]) -> None:
        """Test on the simulator whether excluding a group makes the policy worse."""

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
        feedback_count: float,
    ) -> Aggregate:
        """`rows` are the gradients of `batch`, whitened and corrected for staleness. Stores nothing.

        `feedback_count` is the number of steps so far, over the median lag.
        """


class NoDefence:
    """The weighted mean of every row, for `algorithm = "unfiltered"`. It has no state."""

    def record_round(self, record: RoundRecord | None) -> None:
        pass

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        pass

    def check_exclusions(self, measure_returns: Callable[[], FloatArray]) -> None:
        pass

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
        feedback_count: float,
    ) -> Aggregate:
        mean, accepted = weights @ rows / weights.sum(), np.ones(len(rows), bool)
        return Aggregate(_PLAIN_MEAN_SCALE * mean, mean, compute_row_norms(rows), accepted, None, {})


class FilterDefence:
    """The filters, then the pessimistic aggregate."""

    def __init__(self, config: LearningConfig, width: int) -> None:
        self._config = config
        self._noise = NoiseModel(width)
        self._history = AgentHistory(width)
        self._correlation = AgentCorrelation(width)
        self._evidence = AgentTable(1)
        self._watchdog = ExclusionWatchdog()
        self._excluded_fraction = 0.0
        self._block_round_count = 0

    def record_round(self, record: RoundRecord | None) -> None:
        if record is None:
            self._excluded_fraction = 0.0
            self._watchdog.reset_baseline()
            return
        self._evidence.set_columns(record.agent_indexes, record.evidence)
        if record.groups is not None:
            self._noise.add_rows(record.groups.noise_rows)
            self._history.record_round(record.groups.residuals)
            self._correlation.record_round(record.groups.assessment)
        self._excluded_fraction = record.groups.excluded_fraction if record.groups else 0.0
        self._block_round_count += 1

    def prepare_round(self, transition: FloatArray | None, rng: np.random.Generator) -> None:
        if transition is not None:
            self._noise, self._block_round_count = NoiseModel(len(transition)), 0
            self._history.change_block(transition)
            self._correlation.change_block(transition)
        if self._block_round_count % _REFIT_INTERVAL_ROUNDS == 0:
            self._noise.update_metric()
            self._history.update_tests(self._noise, rng)

    def check_exclusions(self, measure_returns: Callable[[], FloatArray]) -> None:
        self._watchdog.check_round(self._excluded_fraction, measure_returns)

    def aggregate_rows(
        self,
        batch: GradientBatch,
        rows: FloatArray,
        weights: FloatArray,
        expected_norm: float,
        rng: np.random.Generator,
        feedback_count: float,
    ) -> Aggregate:
        config = self._config
        filtered = filter_gradients(rows, batch.adversary_bound, config, rng, expected_norm, weights)
        record = self._assess_agents(batch.agent_indexes, filtered, weights, rng, feedback_count)
        accepted = (filtered.scales > 0) & (record.trust > _MIN_ACCEPTED_TRUST)
        weights = weights * record.trust * accepted
        mean_weight = weights[weights > 0].mean() if weights.any() else 1
        weighted = ScaledRows.from_scales(rows, filtered.scales * weights / mean_weight)
        if config.pessimistic_aggregate:
            mean = compute_pessimistic_mean(weighted, batch.adversary_bound)
        else:
            mean = _PLAIN_MEAN_SCALE * weighted.mean
        diagnostics = {
            "coalition_fraction": self._history.coalition_fraction,
            "correlated_fraction": record.groups.assessment.group_fraction if record.groups else 0.0,
            "group_filters_suspended": float(self._watchdog.is_suspended),
            "mean_history_weight": float(record.trust.mean()),
        }
        return Aggregate(mean, weighted.mean, filtered.norms, accepted, record, diagnostics)

    def _assess_agents(
        self,
        agent_indexes: IntArray,
        filtered: FilteredRows,
        weights: FloatArray,
        rng: np.random.Generator,
        feedback_count: float,
    ) -> RoundRecord:
        config, tested = self._config, filtered.tested
        evidence = add_evidence(self._evidence.get_columns(agent_indexes)[0], filtered.norm_ratios)
        trust = compute_trust(config.reputation_filter * evidence)
        if len(tested) == 0:
            return RoundRecord(agent_indexes, evidence, _normalize_trust(trust), None)
        residuals = compute_residuals(tested, agent_indexes, weights, trust * (filtered.scales > 0))
        assessment = self._correlation.assess_round(residuals, self._noise, rng, feedback_count)
        group_trust = assessment.weights if config.correlation_filter else np.ones(len(tested))
        if config.history_filter:
            group_trust = np.minimum(group_trust, self._history.compute_weights(residuals))
        if not self._watchdog.is_suspended:
            trust[tested.indexes] = np.minimum(trust[tested.indexes], group_trust)
        trust = _normalize_trust(trust)
        norm_weights = filtered.scales[tested.indexes] / tested.scales
        is_noise = (trust[tested.indexes] > _MIN_NOISE_TRUST) & (norm_weights > 0)
        noise_rows = ScaledRows.from_scales(residuals.rows, norm_weights * is_noise).copy_rows()
        return RoundRecord(
            agent_indexes,
            evidence,
            trust,
            _GroupRecord(residuals, noise_rows, assessment, 1 - float(group_trust.mean())),
        )
