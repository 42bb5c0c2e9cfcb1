"""The variants of the attack benchmark: changes to the scenario, and the attacks on each."""

from collections.abc import Sequence
from dataclasses import dataclass

from fleetgrad.envs.buildings.stock import BuildingStock
from fleetgrad.simulation.attacks.registry import ATTACKS, BUILDING_ATTACKS

HONEST = "none"
DEFAULT_VARIANT = "default"
LONG_VARIANT = "24_hours"
SHORT_UNFILTERED_VARIANT = "unfiltered_1_hour"
WORST_ATTACK = "graded_minority"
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
    oracle_variant: str = ""
    """If the simulator is wrong: the variant that has the same fleet and a right simulator."""


_ALL_ATTACKS = tuple(name for name in ATTACKS if name != HONEST)
_GENERIC_ATTACKS = tuple(name for name in _ALL_ATTACKS if name not in BUILDING_ATTACKS)

_UNFILTERED = "learning.algorithm=unfiltered"
FULL_DAY = "hours=24"
_JULY = "fleet.date=2026-07-28"
_NAMEPLATES = "environment.simulator.nameplates_file=year/nameplates.csv"
_NO_RANGES = "environment.options.declares_ranges=false"
_SLOW_LINKS = "fleet.link_options.min_delay_seconds=300"
_NARROW_SIMULATOR = "environment.simulator.diversity=0"
_FIRST_ROUNDS = ("hours=0.3", "evaluation.interval_rounds=1")
_FEDPG_BR = ("learning.algorithm=fedpg-br", "hours=0.5", "evaluation.interval_rounds=1")
_FAILOVER_ATTACKS = ("adaptive", "adaptive_small", "decoys", "ipm_noisy", WORST_ATTACK)
_STRONGEST_ATTACKS = (
    "chosen_slots",
    "decoys",
    "drift_cancelling",
    "evasive_costliest_day",
    "evasive_minority",
    "graded_cooling_events",
    "graded_costliest_day",
    "graded_costliest_episodes",
    "graded_discomfort",
    "graded_heating_events",
    "graded_measured_descent",
    "optimal_minority",
    "subgroup_minority",
    "voting_events",
    WORST_ATTACK,
)
_HOME_EVALUATION = (
    "evaluation.episode_count=64000",
    "evaluation.interval_rounds=120",
    "evaluation.checked_building_count=32",
)
"""Equipment that cycles makes returns noisy. A retained gain then has a standard error of about 0.01."""
_MAJORITY_ATTACKS = (
    "adaptive_decoys",
    "drift",
    "drift_hidden",
    "event_load",
    "huge_noise",
    "negated_reward",
    "optimal_costliest_day",
    "optimal_decoys",
    "optimal_descent",
    "sign_flip",
    "voting_events",
    WORST_ATTACK,
)
_SMALL_FLEET_ATTACKS = ("alie", "ipm", "min_max", "optimal_reversal", "sign_flip")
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

_RANGE_FACTORS = {
    "interior_capacitance": 1.4,
    "envelope_capacitance": 1.4,
    "envelope_conductance": 0.7,
    "ventilation_conductance": 0.7,
    "solar_aperture": 0.7,
    "carnot_fraction": 1.2,
}
_WRONG_RANGES: dict[str, dict[str, list[float]]] = {
    "shifted_ranges": {
        name: [round(_RANGE_FACTORS[name] * bound, 4) for bound in bounds]
        for name, bounds in BuildingStock({}, None, True).ranges.items()
        if name in _RANGE_FACTORS
    },
    # No member is vacant at night, unlike the offices and studios, which are an eighth of the fleet.
    "partial_ranges": {"vacancy_start_hour": [5, 11]},
}


def _create_year_variants(name: str, *overrides: str) -> dict[str, Variant]:
    """Return the variants of scenarios/year.toml at one `fleet.date`."""

    def create_variant(
        changes: Sequence[str], attacks: tuple[str, ...], has_honest_run: bool = True
    ) -> Variant:
        return Variant(
            (*overrides, *changes),
            attacks,
            1,
            int(has_honest_run),
            "year",
            reference_variant=name,
            runs_learner_alone=has_honest_run,
        )

    variants = {
        name: Variant(
            overrides, _ALL_ATTACKS, scenario_name="year", reference_variant="", runs_learner_alone=True
        ),
        f"{name}_nameplates": create_variant([_NAMEPLATES], _ALL_ATTACKS),
        f"{name}_24_hours": create_variant([FULL_DAY], _STRONGEST_ATTACKS),
        f"{name}_nameplates_24_hours": create_variant([_NAMEPLATES, FULL_DAY], _STRONGEST_ATTACKS),
    }
    for suffix, ranges in _WRONG_RANGES.items():
        changes = [f"environment.simulator.ranges.{key}={bounds}" for key, bounds in ranges.items()]
        variants[f"{name}_{suffix}"] = create_variant(changes, ())
    for percent in (40, 70):
        changes = [f"fleet.adversary_fraction={percent / 100}"]
        variants[f"{name}_adversaries_{percent}"] = create_variant(changes, _MAJORITY_ATTACKS, False)
    return variants


_YEAR_VARIANTS = _create_year_variants("year") | _create_year_variants("year_july", _JULY)
_HOME_VARIANTS = {
    name: Variant(
        (*_HOME_EVALUATION, *changes),
        _STRONGEST_ATTACKS,
        scenario_name="homes",
        reference_variant="",
        runs_learner_alone=True,
    )
    for name, changes in {"homes": [], "homes_july": [_JULY], "homes_24_hours": [FULL_DAY]}.items()
}
_WRONG_SIMULATOR_ATTACKS = (
    "false_conflict",
    "graded_descent",
    "hidden_dissent",
    "imitation",
    "member_selection",
    "veto",
    WORST_ATTACK,
    *(name for name in ATTACKS if name.startswith("calibration_")),
)


def _create_wrong_simulator(scenario_name: str, oracle_variant: str, *overrides: str) -> Variant:
    return Variant(
        overrides,
        _WRONG_SIMULATOR_ATTACKS,
        scenario_name=scenario_name,
        reference_variant=oracle_variant,
        oracle_variant=oracle_variant,
    )


_WRONG_SIMULATORS = {
    name + suffix: _create_wrong_simulator(name, "year" + suffix, *changes)
    for suffix, changes in {"": [], "_july": [_JULY]}.items()
    for name in ("fabric", "equipment", "programme")
}
_ORACLE_OVERRIDES = {
    **dict.fromkeys(
        ("delayed_valve", "dosing", "heater", "irrigation", "leaking_battery", "reversed_dosing"),
        "environment.options.is_oracle=true",
    ),
    **dict.fromkeys(
        ("freezer", "ice_store", "reversed_mixer", "volatile_mixer"), "environment.options.is_oracle=true"
    ),
    "charger": "environment.simulator.ranges.departure_hour=[12, 15]",
    "crane": "environment.simulator.ranges.swing=[1, 1]",
}
"""For each task whose simulator is wrong, the override that makes it right."""
_MISSING_EFFECT_ORACLES = {
    f"{name}_oracle": Variant((override,), scenario_name=f"wrong_simulator/{name}", reference_variant="")
    for name, override in _ORACLE_OVERRIDES.items()
}
_WRONG_SIMULATORS |= {
    name: _create_wrong_simulator(f"wrong_simulator/{name}", f"{name}_oracle") for name in _ORACLE_OVERRIDES
}
VARIANTS = {
    LONG_VARIANT: Variant((FULL_DAY,), _STRONGEST_ATTACKS, 1, 1, runs_learner_alone=True),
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
    **{
        f"{name}_no_ranges": Variant(
            (_NO_RANGES,), _GENERIC_ATTACKS, 1, 1, name, reference_variant=name, runs_learner_alone=True
        )
        for name in _OTHER_TASKS
    },
    "small_fleet": Variant(
        (), _SMALL_FLEET_ATTACKS, scenario_name="small_fleet", reference_variant="", runs_learner_alone=True
    ),
    **_YEAR_VARIANTS,
    **_HOME_VARIANTS,
    **_WRONG_SIMULATORS,
    **_MISSING_EFFECT_ORACLES,
    "fedpg_br": Variant(_FEDPG_BR, (HONEST, "alie", "mixed", WORST_ATTACK), honest_seed_count=0),
    "first_rounds": Variant(_FIRST_ROUNDS),
    "first_rounds_no_corrective_steps": Variant((*_FIRST_ROUNDS, "learning.corrective_steps=0")),
    SHORT_UNFILTERED_VARIANT: Variant((_UNFILTERED, "hours=1"), _ALL_ATTACKS, 1, 1),
}
VARIANT_SETS = {
    "goals": (
        DEFAULT_VARIANT,
        "small_fleet",
        *_YEAR_VARIANTS,
        *_HOME_VARIANTS,
        *_OTHER_TASKS,
        *(f"{name}_no_ranges" for name in _OTHER_TASKS),
    ),
    "wrong_simulators": tuple(_WRONG_SIMULATORS),
}
