"""The interface between the coordinator and a learning algorithm."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Protocol, runtime_checkable

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.policy.coefficients import Coefficients


class PolicyHistory(Protocol):
    def get_coefficients(self, version: int) -> Coefficients:
        """Return the coefficients of a committed version. Recent versions are cached."""


@dataclass(frozen=True)
class StepContext:
    """What is known about a step before its gradients arrive."""

    parent_version: int
    block_index: int
    """The block that the step changes."""
    history: PolicyHistory
    optimizer_state: bytes
    """`StepResult.optimizer_state` of the parent; empty at version 0 and after an operator's rollback."""
    round_index: int = 0
    """The open round. Unlike the version, it also advances while rounds pause."""
    is_state_extensible: bool = True
    """False while replicas of release 0.7.0 may have to read `StepResult.optimizer_state`."""


@dataclass(frozen=True)
class GradientBatch:
    """One round's submissions: one row per agent, finite, and within the lag limit."""

    gradients: FloatArray
    """Decoded float32 ascent directions in the active block, with shape (rows, block_size)."""
    base_versions: IntArray
    """The version that each agent claims to have used."""
    agent_indexes: IntArray
    adversary_bound: int
    """With high probability, at most this many rows are adversarial. Less than half of the rows."""
    whitened_rows: FloatArray | None = None
    """`RowSpace.whiten_rows` of `gradients`, if the caller already has it."""
    adversary_share: float = 1.0
    """The adversaries' mean share of the rows, if they use every slot. `adversary_bound` also limits it."""

    @property
    def mean_adversary_share(self) -> float:
        """`adversary_share`, limited by the bound."""
        return min(self.adversary_share, self.adversary_bound / len(self.gradients))

    @property
    def adversary_vote_share(self) -> float:
        """The share of the rows that a vote over many rounds treats as arbitrary.

        Adversaries who choose their slots exceed `adversary_share`. The bound then covers them, with an
        allowance for sampling noise, of which this omits two standard deviations.
        """
        row_count, bound = len(self.gradients), self.adversary_bound
        return float(max(min(self.adversary_share * row_count, bound), bound - 2 * bound**0.5) / row_count)

    def select_rows(self, is_selected: BoolArray) -> "GradientBatch":
        """The other rows may be the honest ones, so `adversary_bound` stays."""
        if is_selected.all():
            return self
        return replace(
            self,
            gradients=self.gradients[is_selected],
            base_versions=self.base_versions[is_selected],
            agent_indexes=self.agent_indexes[is_selected],
            whitened_rows=None if self.whitened_rows is None else self.whitened_rows[is_selected],
        )


class RowSpace(NamedTuple):
    """The coordinates of `StepResult.rows`, which are known before the round closes."""

    whiten_rows: Callable[[FloatArray], FloatArray]
    """Each row of its result depends only on the same row of its argument."""
    simulator_rows: FloatArray


@dataclass(frozen=True)
class StepResult:
    accepted: BoolArray
    """The rows that passed the filter. The coordinator pauses if there are too few."""
    delta: IntArray
    """The change of the active block, in lattice units."""
    optimizer_state: bytes = b""
    """Stored with every version, so at most a few KB."""
    pause_reason: str = ""
    """If not empty, the step is unsafe for this reason and is not committed."""
    diagnostics: Mapping[str, float] = field(default_factory=dict)
    """A few figures for monitoring, stored with the version."""
    rule: str = "filter"
    """The name under which operators see a row that is not `accepted`, such as `norm_bound`."""
    scores: FloatArray | None = None
    """Each row's statistic under `rule`, divided by the bound above which it is refused."""
    rows: FloatArray | None = None
    """The whitened gradients, refused ones included. Without them, the diagnosis uses the raw gradients."""
    rollback_version: int | None = None
    """If set, the weights of this version are committed as a new version, with `optimizer_state`.
    The coordinator then pauses for `coordinator.pauses.ROLLBACK_PAUSE_ROUNDS`, and computes no step."""
    requires_operator: bool = False
    """With `rollback_version`: the pause lasts until `fleetgrad training resume`."""
    simulator_rows: FloatArray | None = None
    """The unit rows of this step's simulator members, in the coordinates of `rows`."""

    def __post_init__(self) -> None:
        if self.rollback_version is not None and not self.pause_reason:
            raise ValueError(f"rollback_version={self.rollback_version} requires a pause_reason")
        if self.requires_operator and self.rollback_version is None:
            raise ValueError("requires_operator=True requires a rollback_version")


class Learner(Protocol):
    """A learning algorithm. It may cache, but holds nothing that it cannot rebuild from a `StepContext`.

    A computed step may never be committed, and a parent version may be passed more than once.
    """

    def prepare_step(self, context: StepContext) -> None:
        """Do the work that needs no gradients while the round is open. Calling it is optional."""

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult: ...


@runtime_checkable
class IncrementalLearner(Learner, Protocol):
    def prepare_rows(self, context: StepContext, base_versions: IntArray) -> RowSpace | None:
        """Prepare for a batch with about these `base_versions`. None if it cannot use `whitened_rows`."""
