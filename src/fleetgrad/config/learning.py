"""The `[policy]` and `[learning]` tables."""

from typing import Annotated, Literal

from msgspec import Meta

from fleetgrad.config.files import Section

PositiveInt = Annotated[int, Meta(ge=1)]


class PolicyConfig(Section, frozen=True):
    hidden_sizes: tuple[Annotated[int, Meta(ge=1, le=65_536)], ...] = (448, 448)
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    block_count: Annotated[int, Meta(ge=1, le=32_768)] = 512
    """A power of two. With 1, a block is the whole parameter vector."""
    lattice_step: Annotated[float, Meta(gt=0, le=1)] = 2**-6
    gradient_bits: Literal[2, 4, 8, 16] = 4
    action_std: Annotated[float, Meta(ge=0.01, le=2)] = 0.15
    initial_weights: str = ""
    """Path of a safetensors file with the parameters of version 0. If empty, they come from `seed`."""

    def __post_init__(self) -> None:
        if self.block_count & (self.block_count - 1):
            raise ValueError(f"block_count={self.block_count} is not a power of two")


class LearningConfig(Section, frozen=True):
    algorithm: str = "default"
    episodes_per_gradient: Annotated[int, Meta(ge=2, le=4096)] = 32
    discount: Annotated[float, Meta(gt=0, le=1)] = 1.0
    step_size: Annotated[float, Meta(gt=0, le=100)] = 2.0
    max_step_divergence: Annotated[float, Meta(gt=0, le=10)] = 0.02
    """The largest mean KL divergence of a version from its parent."""
    damping: Annotated[float, Meta(ge=1e-4, le=100)] = 0.1
    """Added to the Fisher matrix, as a share of its mean eigenvalue."""
