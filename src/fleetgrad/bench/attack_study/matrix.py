"""Which runs the attack benchmark makes."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from fleetgrad.errors import InputError
from fleetgrad.simulation.attacks.registry import ATTACKS

HONEST = "none"
DEFAULT_VARIANT = "default"
WORST_ATTACK = "drift"
BYTE_BUDGETS = (10_000, 20_000, 30_000, 50_000)


@dataclass(frozen=True)
class Variant:
    """A change to the scenario. It runs once with every agent honest, and once under each of `attacks`."""

    overrides: tuple[str, ...]
    attacks: tuple[str, ...] = ()
    max_seed_count: int | None = None


class Run(NamedTuple):
    variant: str
    attack: str
    seed: int

    @property
    def file_name(self) -> str:
        return f"{self.variant}.{self.attack}.{self.seed}.json"


_ALL_ATTACKS = tuple(name for name in ATTACKS if name != HONEST)

# The longest runs come first, so that they start first.
VARIANTS = {
    "24_hours": Variant(("hours=24",), (WORST_ATTACK,), max_seed_count=1),
    DEFAULT_VARIANT: Variant(("evaluation.interval_rounds=1",), _ALL_ATTACKS),
    "unfiltered": Variant(("learning.algorithm=unfiltered",), _ALL_ATTACKS),
    "slow_links": Variant(("fleet.link_options.min_delay_seconds=300",), (WORST_ATTACK,)),
    "lag_20": Variant(("coordinator.max_version_lag=20",), (WORST_ATTACK,)),
    "adversaries_30": Variant(("fleet.adversary_fraction=0.3",), ("ipm", WORST_ATTACK)),
    "adversaries_40": Variant(("fleet.adversary_fraction=0.4",), ("ipm", WORST_ATTACK)),
    "fixed_block": Variant(("coordinator.rotation_versions=65535",)),
    **{f"budget_{budget}": Variant((f"fleet.byte_budget={budget}",)) for budget in BYTE_BUDGETS},
}


def list_runs(variants: Sequence[str], attacks: Sequence[str], seeds: Sequence[int]) -> list[Run]:
    """Return the runs of the matrix. An empty `variants` or `attacks` selects all."""
    for parameter, names, known in (("variants", variants, VARIANTS), ("attacks", attacks, ATTACKS)):
        if unknown := [name for name in names if name not in known]:
            raise InputError(f"{parameter}={unknown} is unknown, expected some of: {', '.join(known)}")
    return [
        Run(name, attack, seed)
        for name, variant in VARIANTS.items()
        if not variants or name in variants
        for attack in (HONEST, *variant.attacks)
        if not attacks or attack in (HONEST, *attacks)
        for seed in seeds[: variant.max_seed_count]
    ]
