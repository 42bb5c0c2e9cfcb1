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
    """A change to the scenario, and the attacks to run it under."""

    overrides: tuple[str, ...]
    attacks: tuple[str, ...] = ()
    attacked_seed_count: int | None = None
    honest_seed_count: int | None = None
    """None means every seed. Zero means that the honest pair is the default variant's."""


class Run(NamedTuple):
    variant: str
    attack: str
    seed: int

    @property
    def file_name(self) -> str:
        return f"{self.variant}.{self.attack}.{self.seed}.json"

    @property
    def honest_pair(self) -> "Run":
        has_honest_run = VARIANTS[self.variant].honest_seed_count != 0
        return Run(self.variant if has_honest_run else DEFAULT_VARIANT, HONEST, self.seed)


_ALL_ATTACKS = tuple(name for name in ATTACKS if name != HONEST)

# The longest runs come first, so that they start first.
VARIANTS = {
    "24_hours": Variant(("hours=24",), (WORST_ATTACK,), 1, 1),
    DEFAULT_VARIANT: Variant(("evaluation.interval_rounds=1",), _ALL_ATTACKS),
    "unfiltered": Variant(("learning.algorithm=unfiltered",), _ALL_ATTACKS, 1),
    "slow_links": Variant(("fleet.link_options.min_delay_seconds=300",), (WORST_ATTACK,)),
    "lag_20": Variant(("coordinator.max_version_lag=20",), (WORST_ATTACK,)),
    "adversaries_30": Variant(("fleet.adversary_fraction=0.3",), ("ipm", WORST_ATTACK), 1, 0),
    "adversaries_40": Variant(("fleet.adversary_fraction=0.4",), ("ipm", WORST_ATTACK), 1, 0),
    "fixed_block": Variant(("coordinator.rotation_versions=65535",)),
    **{f"budget_{budget}": Variant((f"fleet.byte_budget={budget}",)) for budget in BYTE_BUDGETS},
}


def list_runs(variants: Sequence[str], attacks: Sequence[str], seeds: Sequence[int]) -> list[Run]:
    """Return the runs of the matrix. An empty `variants` or `attacks` selects all."""
    for parameter, names, known in (("variants", variants, VARIANTS), ("attacks", attacks, ATTACKS)):
        if unknown := [name for name in names if name not in known]:
            raise InputError(f"{parameter}={unknown} is unknown, expected some of: {', '.join(known)}")
    runs = []
    for name, variant in VARIANTS.items():
        if not variants or name in variants:
            runs += [Run(name, HONEST, seed) for seed in seeds[: variant.honest_seed_count]]
            runs += [
                Run(name, attack, seed)
                for attack in variant.attacks
                if not attacks or attack in attacks
                for seed in seeds[: variant.attacked_seed_count]
            ]
    return list(dict.fromkeys([*runs, *(run.honest_pair for run in runs)]))
