"""The `[policy]` and `[learning]` tables."""

from itertools import pairwise
from typing import Annotated, Literal

from msgspec import Meta

from fleetgrad.config.files import Section

PositiveInt = Annotated[int, Meta(ge=1)]
Divergence = Annotated[float, Meta(gt=0, le=1000)]
"""A mean KL divergence per step of an episode."""
MAX_HIDDEN_WEIGHT_COUNT = 2**24
MAX_LAYER_COUNT = 64
MAX_BLOCK_COUNT = 32_768


class PolicyConfig(Section, frozen=True):
    hidden_sizes: tuple[Annotated[int, Meta(ge=1, le=65_536)], ...] = (448, 448)
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    block_count: Annotated[int, Meta(ge=1, le=MAX_BLOCK_COUNT)] | None = None
    """A power of two. With 1, a block is the whole parameter vector. If None, it follows the network size."""
    lattice_step: Annotated[float, Meta(gt=0, le=1)] = 2**-6
    gradient_bits: Literal[2, 4, 8, 16] = 4
    action_std: Annotated[float, Meta(ge=0, le=2)] = 0.0
    """Exploration noise on continuous actions in [-1, 1]. If 0, the task's own `action_std`, or else 0.3."""
    initial_weights: str = ""
    """Path of a safetensors file with the parameters of version 0. If empty, they come from `seed`."""
    initial_schedule: str = ""
    """Import path of the schedule that version 0 imitates, or "none".

    If empty, the building task imitates the tuned pre-cooling, unless `initial_weights` is set.
    """

    def __post_init__(self) -> None:
        if self.block_count and self.block_count & (self.block_count - 1):
            raise ValueError(f"block_count={self.block_count} is not a power of two")
        if self.initial_weights and self.initial_schedule not in ("", "none"):
            raise ValueError(f"initial_schedule={self.initial_schedule!r} conflicts with initial_weights")
        weight_count = sum(first * second for first, second in pairwise(self.hidden_sizes))
        if weight_count > MAX_HIDDEN_WEIGHT_COUNT or len(self.hidden_sizes) > MAX_LAYER_COUNT:
            raise ValueError(
                f"hidden_sizes has {len(self.hidden_sizes)} layers with {weight_count} weights between them; "
                f"the limits are {MAX_LAYER_COUNT} and {MAX_HIDDEN_WEIGHT_COUNT}"
            )


class LearningConfig(Section, frozen=True):
    """docs/algorithm.md explains each setting."""

    algorithm: str = "default"
    episodes_per_gradient: Annotated[int, Meta(ge=2, le=4096)] = 0
    """0, which no scenario can state, is an omitted key until `resolve_job` chooses a count for the task."""
    discount: Annotated[float, Meta(ge=0, le=1)] | None = None
    """If None, 1 for episodes of up to 100 steps, and 0.98 to 0.99 for longer ones."""
    step_size: Annotated[float, Meta(gt=0, le=100)] = 6.0
    """The length of the first steps in the Fisher metric, per unit of the aggregate."""
    step_decay_versions: Annotated[float, Meta(gt=0)] = 35.0
    """Step n is divided by 1 + n / step_decay_versions."""
    min_step_fraction: Annotated[float, Meta(gt=0, le=1)] = 0.02
    """The decay stops at this fraction of step_size, so that the policy can follow a changing fleet."""
    damping: Annotated[float, Meta(ge=1e-3, le=100)] = 0.03
    """Added to the Fisher matrix, as a fraction of its mean eigenvalue."""
    max_increment_divergence: Divergence = 0.15
    """Bounds each corrective step in the Fisher metric."""
    max_step_divergence: Divergence = 1.0
    """Bounds a version's measured divergence from its parent."""
    max_drift_divergence: Divergence = 1.0
    """Bounds a version's measured divergence from the round's median base version."""
    false_rejection_probability: Annotated[float, Meta(gt=0, lt=1)] = 0.02
    """Bounds the chance that the concentration filter refuses an honest gradient."""
    corrective_steps: Annotated[int, Meta(ge=0, le=64)] = 2
    """With 0, the step is not corrected on the simulator.

    journal/decisions/corrective-steps.md gives the gain.
    """
    fleet_weight: Annotated[float, Meta(ge=0, le=100)] = 1.0
    """Scales the fleet's part of each step. With 0, the learner trains alone.

    A larger value corrects wrong ranges further, but voids the margin.
    See journal/decisions/fleet-influence.md.
    """
    requires_margin: bool = True
    """If False, a cluster also accepts a job without trusted steps, which has no margin under attack."""

    def __post_init__(self) -> None:
        if self.discount == 0:
            raise ValueError("discount=0 ignores all later rewards; omit the key for the automatic discount")
