"""Which runs the attack benchmark makes."""

import hashlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from fleetgrad.bench.attack_study.variants import FULL_DAY, HONEST, VARIANT_SETS, VARIANTS
from fleetgrad.config.scenario import Scenario, load_scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.attacks.registry import ATTACKS

LEARNER_ALONE = "learner_alone"
"""In place of an attack: the fleet has no influence, so only the learner's simulator trains the policy."""
UNATTACKED = (HONEST, LEARNER_ALONE)
DEFAULT_SCENARIO_PATH = Path("scenarios/murrow.toml")

_NO_ATTACK_OPTIONS = "fleet.attack_options={}"
_UNATTACKED_OVERRIDES = {
    HONEST: (f"fleet.attack={HONEST}", _NO_ATTACK_OPTIONS),
    LEARNER_ALONE: (f"fleet.attack={HONEST}", _NO_ATTACK_OPTIONS, "learning.fleet_weight=0"),
}
_SLOW_ATTACK_PREFIXES = (
    "graded",
    "voting",
    "adaptive",
    "evasive",
    "optimal",
    "member",
    "subgroup",
    "misdirection",
    "drift",
)
"""In descending order of their time per round."""
_DEFAULT_ATTACKS = frozenset(ATTACKS) - {"compensation", "misdirection_in_turns"}
"""Those two differ from `drift` and `misdirection` only in how they cancel a per-agent history."""


class Setting(NamedTuple):
    """What every variant starts from. Runs are compared only within a setting."""

    scenario_name: str
    overrides: tuple[str, ...]

    @property
    def name(self) -> str:
        return " ".join([self.scenario_name, *self.overrides])

    @property
    def file_suffix(self) -> str:
        if self.name == DEFAULT_SCENARIO_PATH.stem:
            return ""
        return "." + hashlib.blake2b(self.name.encode(), digest_size=4).hexdigest()


class Run(NamedTuple):
    variant: str
    attack: str
    seed: int

    @property
    def name(self) -> str:
        return f"{self.variant}.{self.attack}.{self.seed}"

    def get_file_name(self, setting: Setting) -> str:
        return f"{self.name}{setting.file_suffix}.json"

    @property
    def honest_pair(self) -> "Run":
        variant = VARIANTS[self.variant]
        return Run(
            variant.reference_variant if variant.honest_seed_count == 0 else self.variant, HONEST, self.seed
        )

    @property
    def learner_alone_pair(self) -> "Run":
        return self.honest_pair._replace(attack=LEARNER_ALONE)

    @property
    def oracle_pair(self) -> "Run | None":
        variant = VARIANTS[self.variant].oracle_variant
        return Run(variant, HONEST, self.seed) if variant else None

    def load_scenario(self, path: Path, overrides: Sequence[str]) -> Scenario:
        variant = VARIANTS[self.variant]
        selection = _UNATTACKED_OVERRIDES.get(self.attack, (f"fleet.attack={self.attack}",))
        path = path.parent / f"{variant.scenario_name or path.stem}{path.suffix}"
        return load_scenario(
            path, [_NO_ATTACK_OPTIONS, *overrides, *variant.overrides, f"seed={self.seed}", *selection]
        )


def parse_run(name: str) -> Run:
    """Invert `Run.name`. Any attack may be combined with any variant."""
    match name.split("."):
        case [variant, attack, seed] if (
            variant in VARIANTS and attack in (*ATTACKS, LEARNER_ALONE) and seed.isdecimal()
        ):
            return Run(variant, attack, int(seed))
    raise InputError(f"job {name!r} is not VARIANT.ATTACK.SEED with a known variant and attack")


def _get_priority(run: Run) -> tuple[bool, bool, int]:
    """Slow runs start first, after the unattacked ones, without which no other run has a result."""
    ranks = (rank for rank, prefix in enumerate(_SLOW_ATTACK_PREFIXES) if run.attack.startswith(prefix))
    return (
        FULL_DAY not in VARIANTS[run.variant].overrides,
        run.attack not in UNATTACKED,
        next(ranks, len(_SLOW_ATTACK_PREFIXES)),
    )


def list_runs(variants: Sequence[str], attacks: Sequence[str], seeds: Sequence[int]) -> list[Run]:
    """Return the runs in the order in which to start them. An empty `variants` or `attacks` selects all."""
    for parameter, names, known in (
        ("variants", variants, [*VARIANT_SETS, *VARIANTS]),
        ("attacks", attacks, [*ATTACKS]),
    ):
        if unknown := [name for name in names if name not in known]:
            raise InputError(f"{parameter}={unknown} is unknown, expected some of: {', '.join(known)}")
    variants = [member for name in variants for member in VARIANT_SETS.get(name, (name,))]
    runs = []
    for name, variant in VARIANTS.items():
        if not variants or name in variants:
            runs += [Run(name, HONEST, seed) for seed in seeds[: variant.honest_seed_count]]
            runs += [
                Run(name, attack, seed)
                for attack in variant.attacks
                if attack in (HONEST, *(attacks or _DEFAULT_ATTACKS))
                for seed in seeds[: variant.attacked_seed_count]
            ]
    runs += [run.honest_pair for run in runs]
    runs += [run.learner_alone_pair for run in runs if VARIANTS[run.honest_pair.variant].runs_learner_alone]
    runs += [run.oracle_pair for run in runs if run.oracle_pair]
    return sorted(dict.fromkeys(runs), key=_get_priority)
