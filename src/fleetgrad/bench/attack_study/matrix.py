"""Which runs the attack benchmark makes."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from fleetgrad.config.scenario import Scenario, load_scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.attacks.registry import ATTACKS, BUILDING_ATTACKS

HONEST = "none"
LEARNER_ALONE = "learner_alone"
"""In place of an attack: the fleet has no influence, so only the learner's simulator trains the policy."""
UNATTACKED = (HONEST, LEARNER_ALONE)
DEFAULT_SCENARIO_PATH = Path("scenarios/murrow.toml")
DEFAULT_VARIANT = "default"
LONG_VARIANT = "24_hours"
SHORT_UNFILTERED_VARIANT = "unfiltered_1_hour"
WORST_ATTACK = "subgroup_minority"
"""The worst in tuning runs."""
BYTE_BUDGETS = (10_000, 30_000)


@dataclass(frozen=True)
class Variant:
    """A change to the scenario, and the attacks to run it under."""

    overrides: tuple[str, ...]
    attacks: tuple[str, ...] = ()
    attacked_seed_count: int | None = None
    honest_seed_count: int | None = None
    """None means every seed. Zero means that the honest pair is that of `reference_variant`."""
    scenario_name: str = ""
    """If not empty, the scenario file of this name replaces the given one, in the same directory."""
    unfiltered_variant: str = ""
    reference_variant: str = DEFAULT_VARIANT
    """The variant that this one changes, whose honest run it is compared with. Empty if there is none."""
    runs_learner_alone: bool = False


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

    def load_scenario(self, path: Path, overrides: Sequence[str]) -> Scenario:
        variant = VARIANTS[self.variant]
        selection = _UNATTACKED_OVERRIDES.get(self.attack, (f"fleet.attack={self.attack}",))
        path = path.with_stem(variant.scenario_name or path.stem)
        return load_scenario(
            path, [_NO_ATTACK_OPTIONS, *overrides, *variant.overrides, f"seed={self.seed}", *selection]
        )


_NO_ATTACK_OPTIONS = "fleet.attack_options={}"
_UNATTACKED_OVERRIDES = {
    HONEST: (f"fleet.attack={HONEST}", _NO_ATTACK_OPTIONS),
    LEARNER_ALONE: ("fleet.attack=zeros", _NO_ATTACK_OPTIONS, "fleet.adversary_fraction=0.999"),
}
_SLOW_ATTACK_PREFIXES = ("adaptive", "evasive", "optimal", "member", "subgroup", "misdirection", "drift")
"""In descending order of their time per round."""
_ALL_ATTACKS = tuple(name for name in ATTACKS if name != HONEST)
_DEFAULT_ATTACKS = frozenset(_ALL_ATTACKS) - {"compensation", "misdirection_in_turns"}
"""Those two differ from `drift` and `misdirection` only in how they cancel a per-agent history."""
_GENERIC_ATTACKS = tuple(name for name in _ALL_ATTACKS if name not in BUILDING_ATTACKS)

_UNFILTERED = "learning.algorithm=unfiltered"
_SLOW_LINKS = "fleet.link_options.min_delay_seconds=300"
_NARROW_SIMULATOR = "environment.simulator.diversity=0"
_FIRST_ROUNDS = ("hours=0.3", "evaluation.interval_rounds=1")
_FEDPG_BR = ("learning.algorithm=fedpg-br", "hours=0.5", "evaluation.interval_rounds=1")
_FAILOVER_ATTACKS = ("adaptive", "adaptive_small", "decoys", "ipm_noisy", WORST_ATTACK)
_STRONGEST_ATTACKS = (
    "decoys",
    "drift_cancelling",
    "evasive_costliest_day",
    "evasive_minority",
    "optimal_costliest_day",
    "optimal_cooling_events",
    "optimal_heating_events",
    "optimal_minority",
    "subgroup_small",
    WORST_ATTACK,
)
_MAJORITY_ATTACKS = (
    "adaptive_decoys",
    "drift",
    "drift_hidden",
    "event_load",
    "huge_noise",
    "negated_reward",
    "optimal_costliest_day",
    "optimal_decoys",
    "sign_flip",
    WORST_ATTACK,
)
_OTHER_TASKS = ("inventory", "valve", "battery")
_HONEST_ABLATIONS = {
    "slow_links_uncorrected": (_SLOW_LINKS, "learning.corrective_steps=0"),
    **{f"budget_{budget}": (f"fleet.byte_budget={budget}",) for budget in BYTE_BUDGETS},
}
# 4,000 adversarial identities, a fifth of the enrolled fleet, of which about 570 submit at any time.
_SPARE_IDENTITIES = (
    "fleet.online_count=6400",
    "coordinator.min_active_agents=3000",
    "fleet.adversary_fraction=0.625",
    "fleet.attack_options={turn_count=7, turn_rounds=105, abstains_between_turns=true}",
)

VARIANTS = {
    LONG_VARIANT: Variant(("hours=24",), _STRONGEST_ATTACKS, 1, 1, runs_learner_alone=True),
    "spare_identities": Variant(_SPARE_IDENTITIES, ("time_slicing",), 1, 0),
    DEFAULT_VARIANT: Variant((), _ALL_ATTACKS, unfiltered_variant="unfiltered", runs_learner_alone=True),
    "failovers": Variant(("failover_interval_minutes=30",), (HONEST, *_FAILOVER_ATTACKS), None, 0),
    "unfiltered": Variant((_UNFILTERED,)),
    "slow_links": Variant((_SLOW_LINKS,), (WORST_ATTACK,), 1),
    "narrow_simulator": Variant(
        (_NARROW_SIMULATOR,), ("sign_flip", WORST_ATTACK), 1, 1, runs_learner_alone=True
    ),
    "lag_20": Variant(("coordinator.max_version_lag=20",), (WORST_ATTACK,), 1, 1),
    **{
        f"adversaries_{percent}": Variant(
            (f"fleet.adversary_fraction={percent / 100}",), _MAJORITY_ATTACKS, 1, 0
        )
        for percent in (30, 40, 70)
    },
    "fixed_block": Variant(("coordinator.rotation_versions=65535",), honest_seed_count=1),
    **{name: Variant(changes, honest_seed_count=1) for name, changes in _HONEST_ABLATIONS.items()},
    **{
        name: Variant(
            (),
            _GENERIC_ATTACKS,
            scenario_name=name,
            unfiltered_variant=f"{name}_unfiltered",
            reference_variant="",
            runs_learner_alone=True,
        )
        for name in _OTHER_TASKS
    },
    **{
        f"{name}_unfiltered": Variant((_UNFILTERED,), scenario_name=name, reference_variant=name)
        for name in _OTHER_TASKS
    },
    "year": Variant(
        (), ("mixed", *_FAILOVER_ATTACKS), scenario_name="year", reference_variant="", runs_learner_alone=True
    ),
    "fedpg_br": Variant(_FEDPG_BR, (HONEST, "alie", "mixed", WORST_ATTACK), honest_seed_count=0),
    "first_rounds": Variant(_FIRST_ROUNDS),
    "first_rounds_no_corrective_steps": Variant((*_FIRST_ROUNDS, "learning.corrective_steps=0")),
    SHORT_UNFILTERED_VARIANT: Variant((_UNFILTERED, "hours=1"), _ALL_ATTACKS, 1, 1),
}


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
    return run.variant != LONG_VARIANT, run.attack not in UNATTACKED, next(ranks, len(_SLOW_ATTACK_PREFIXES))


def list_runs(variants: Sequence[str], attacks: Sequence[str], seeds: Sequence[int]) -> list[Run]:
    """Return the runs in the order in which to start them. An empty `variants` or `attacks` selects all."""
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
                if attack in (HONEST, *(attacks or _DEFAULT_ATTACKS))
                for seed in seeds[: variant.attacked_seed_count]
            ]
    runs += [run.honest_pair for run in runs]
    runs += [run.learner_alone_pair for run in runs if VARIANTS[run.variant].runs_learner_alone]
    return sorted(dict.fromkeys(runs), key=_get_priority)
