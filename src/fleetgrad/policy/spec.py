"""The description of a policy that the coordinator and every controller must agree on."""

import hashlib
import struct
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import Literal

ActionKind = Literal["continuous", "discrete"]


@dataclass(frozen=True)
class PolicySpec:
    """Network shape, basis and gradient encoding. Fixed for the life of a cluster."""

    observation_size: int
    action_size: int
    """Action dimensions if continuous, number of choices if discrete."""
    action_kind: ActionKind
    hidden_sizes: tuple[int, ...]
    seed: int
    """Seeds the initial parameters and the signs of the basis."""
    block_count: int
    """A power of two."""
    lattice_step: float
    """The real value of one integer coefficient unit."""
    gradient_bits: int
    initial_weights_digest: str = ""
    """Hexadecimal digest of imported initial parameters; empty if they come from `seed`."""
    action_std: float = 0.15
    """Standard deviation of the exploration noise on continuous actions."""

    @cached_property
    def layer_shapes(self) -> tuple[tuple[int, int], ...]:
        """The (input_size, output_size) of each layer."""
        return tuple(pairwise((self.observation_size, *self.hidden_sizes, self.action_size)))

    @cached_property
    def parameter_count(self) -> int:
        return sum((input_size + 1) * output_size for input_size, output_size in self.layer_shapes)

    @cached_property
    def block_size(self) -> int:
        """One coefficient per neuron and per group of `block_count` of its inputs (the bias is an input)."""
        return sum(
            (input_size // self.block_count + 1) * output_size
            for input_size, output_size in self.layer_shapes
        )

    @cached_property
    def fingerprint(self) -> bytes:
        """Four bytes that every request carries, so that incompatible firmware is refused."""
        fields = struct.pack(
            f"<IIBQIdBd{len(self.hidden_sizes)}I",
            self.observation_size,
            self.action_size,
            self.action_kind == "discrete",
            self.seed,
            self.block_count,
            self.lattice_step,
            self.gradient_bits,
            self.action_std,
            *self.hidden_sizes,
        )
        return hashlib.blake2b(fields + bytes.fromhex(self.initial_weights_digest), digest_size=16).digest()[
            :4
        ]
