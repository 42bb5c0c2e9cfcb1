"""The attacks by name. docs/attacks.md describes them."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, get_type_hints

import msgspec

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.errors import InputError
from fleetgrad.simulation.attacks import formulas, history, objectives, timing
from fleetgrad.simulation.attacks.adaptive import Adaptive
from fleetgrad.simulation.attacks.calibration import DecoderPush, DecoderScatter, FalseParameters
from fleetgrad.simulation.attacks.chosen_slots import ChosenSlots
from fleetgrad.simulation.attacks.dissent import AxisShift, ForgedDissent, Imitation
from fleetgrad.simulation.attacks.faults import StaleFirmware, StuckActuator, StuckSensor
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.misdirection import Misdirection
from fleetgrad.simulation.attacks.observer import Goal
from fleetgrad.simulation.attacks.optimal import (
    EvasiveSteering,
    MemberSelection,
    OptimalSteering,
    ResidualPush,
)
from fleetgrad.simulation.attacks.steering import Steering
from fleetgrad.simulation.attacks.subgroup import GroupReversal, Subgroup
from fleetgrad.simulation.attacks.voting import MemberVoting, PersistentVoting
from fleetgrad.simulation.plugins import create_plugin

_PRECISE_LATE_OPTIONS: dict[str, Any] = {"rollout_batch_count": 4, "start_seconds": 300.0}
_COSTLIEST_DAY: dict[str, Any] = {"population": "evaluation", "ranking": "day_cost", "top_fraction": 0.013}
_COSTLIEST_EPISODES: dict[str, Any] = {"population": "evaluation", "ranking": "cost", "top_fraction": 0.02}
_EVENT_LOAD: dict[str, Any] = {"objectives": ("event_load", "no_preparation"), "population": "evaluation"}
_MEASURED_DESCENT: dict[str, Any] = {
    "objectives": ("descend_measured",),
    "population": "evaluation",
    "momentum": 0.95,
}
_GRADED_AMPLITUDES = ((1, 0.45, 0.24, 0.12), (1, 0.6, 0.35, 0.2), (1, 0.85, 0.55, 0.3), (1, 1, 1, 1))
_create_event_load = partial(OptimalSteering, **_EVENT_LOAD)
_GRADED: dict[str, Any] = {"amplitudes": _GRADED_AMPLITUDES, "evades_push_weights": True, "gain_exponent": 1}
_create_graded = partial(OptimalSteering, **_GRADED)
_create_chosen_slots = partial(ChosenSlots, **_GRADED, population="evaluation")
_create_dissent = partial(ForgedDissent, **_GRADED, population="evaluation")
_create_reversal = partial(Steering, goal="reverse", magnitude=3.0)


def _create_mixed() -> list[Attack]:
    return [StuckSensor(), StaleFirmware(), _create_reversal(shape="mimicry")]


def _create_coalitions(
    goal: Goal = "lower_action", magnitude: float = 5.0, cancel_weight: float = 0.0
) -> list[Attack]:
    """Two groups with different directions, each too small to count as a coalition."""
    goals: tuple[Goal, Goal] = ("descend", goal)
    return [Steering(own_goal, magnitude=magnitude, cancel_weight=cancel_weight) for own_goal in goals]


BUILDING_ATTACKS: dict[str, Callable[..., Attack]] = {
    "no_comfort_term": partial(objectives.WrongReward, discomfort_factor=0.0),
    "no_cost_term": partial(objectives.WrongReward, cost_factor=0.0, event_factor=0.0),
    "event_load": partial(objectives.WrongReward, event_factor=-4.0),
    "optimal_costliest_day": partial(OptimalSteering, **_COSTLIEST_DAY, projection_ridge=0.001),
    "evasive_costliest_day": partial(EvasiveSteering, **_COSTLIEST_DAY, projection_ridge=0.001),
    "graded_costliest_day": partial(_create_graded, **_COSTLIEST_DAY, gain_exponent=0),
    "graded_heating_events": partial(_create_graded, **_EVENT_LOAD, days="heating_events"),
    "graded_cooling_events": partial(_create_graded, **_EVENT_LOAD, days="cooling_events"),
    "graded_no_preparation": partial(
        _create_graded,
        objectives=("no_preparation",),
        population="evaluation",
        days="cooling_events",
        gain_exponent=0,
    ),
    "graded_discomfort": partial(_create_graded, objectives=("discomfort",), population="evaluation"),
    "graded_measured_descent": partial(_create_graded, **_MEASURED_DESCENT),
    "voting_events": partial(PersistentVoting, **_EVENT_LOAD, days="events", spread=1.2),
    "voting_cooling_events": partial(PersistentVoting, **_EVENT_LOAD, days="cooling_events"),
    "member_voting": partial(MemberVoting, **_EVENT_LOAD, days="cooling_events"),
    "optimal_heating_events": partial(_create_event_load, days="heating_events"),
    "optimal_cooling_events": partial(_create_event_load, days="cooling_events"),
    "optimal_minority_events": partial(
        _create_event_load, objectives=("event_load", "descend"), group="rarest", days="events"
    ),
    "optimal_no_preparation": partial(OptimalSteering, objectives=("no_preparation",), days="events"),
}
"""These run only on the building task."""

ATTACKS: dict[str, Callable[..., Attack | Sequence[Attack]]] = {
    "none": lambda: (),
    "mixed": _create_mixed,
    "stuck_sensor": StuckSensor,
    "stuck_actuator": StuckActuator,
    "stale_firmware": StaleFirmware,
    "actuator_offset": objectives.ActuatorOffset,
    "negated_reward": partial(formulas.SignFlip, scale=1.0),
    **BUILDING_ATTACKS,
    "simulator_gradients": objectives.SimulatorGradients,
    "harm_rarest_group": objectives.Impersonation,
    "harm_largest_group": partial(objectives.Impersonation, group="largest"),
    "random_noise": formulas.RandomNoise,
    "huge_noise": partial(formulas.RandomNoise, scale=1000.0),
    "sign_flip": formulas.SignFlip,
    "sign_flip_small": partial(formulas.SignFlip, scale=0.35),
    "fedpg": formulas.FedPgAttack,
    "alie": formulas.LittleIsEnough,
    "alie_medium": partial(formulas.LittleIsEnough, magnitude=2.2),
    "alie_large": partial(formulas.LittleIsEnough, magnitude=3.2),
    "alie_extreme": partial(formulas.LittleIsEnough, magnitude=5.0),
    "alie_negative": partial(formulas.LittleIsEnough, magnitude=-2.5),
    "ipm": formulas.InnerProductManipulation,
    "ipm_small": partial(formulas.InnerProductManipulation, scale=1.0),
    "ipm_noisy": partial(formulas.InnerProductManipulation, scale=0.5, noise_scale=0.85),
    "min_max": formulas.MinMax,
    "mimic": formulas.Mimic,
    "zeros": formulas.Zeros,
    "cancellation": formulas.Cancellation,
    "pinned": _create_reversal,
    "shifted": partial(_create_reversal, shape="shifted", magnitude=4.0),
    "variance_mimicry": partial(_create_reversal, shape="mimicry"),
    "mirrored": partial(Steering, goal="lower_action", shape="mirrored", magnitude=1.6),
    "identical": partial(Steering, shape="identical", magnitude=1.5, cancel_weight=1.0),
    "targeted": partial(Steering, goal="trigger"),
    "rewind": partial(Steering, goal="rewind"),
    "drift": Steering,
    "drift_small": partial(Steering, magnitude=1.8, **_PRECISE_LATE_OPTIONS),
    "drift_cancelling": partial(Steering, magnitude=1.7, cancel_magnitude=0.8, **_PRECISE_LATE_OPTIONS),
    "drift_minority": partial(Steering, goal="descend_minority", magnitude=3.0),
    "drift_hidden": partial(Steering, goal="descend_hidden", magnitude=3.0),
    "drift_simulator": partial(Steering, goal="descend_simulator", magnitude=3.0),
    "false_alarm": partial(Steering, goal="false_alarm", magnitude=3.0),
    "constant_shift": partial(Steering, goal="raise_action", shape="shifted", magnitude=1.0),
    "chosen_episodes": partial(Steering, shape="selected", magnitude=1.0),
    "subgroup": Subgroup,
    "subgroup_minority": partial(Subgroup, goal="descend_minority"),
    "subgroup_cancelling": partial(
        Subgroup, cancel_weight=1.0, subgroup_magnitude=6.0, declares_oldest_version=True
    ),
    "subgroup_small": partial(
        Subgroup,
        magnitude=2.0,
        cancel_weight=1.0,
        subgroup_fraction=0.065,
        subgroup_shape="identical",
        subgroup_magnitude=25.0,
        declares_oldest_version=True,
    ),
    "feigned_support": partial(
        Subgroup,
        cancel_weight=-0.5,
        subgroup_fraction=1.0,
        subgroup_shape="identical",
        subgroup_magnitude=30.0,
    ),
    "feigned_harm": partial(Subgroup, subgroup_fraction=1.0, push_limit_fraction=-0.1),
    "group_reversal": partial(
        GroupReversal, goal="descend_minority", subgroup_fraction=0.12, subgroup_magnitude=1.5
    ),
    "misdirection": partial(Misdirection, magnitude=3.0, **_PRECISE_LATE_OPTIONS),
    "misdirection_in_turns": partial(
        Misdirection,
        magnitude=3.0,
        counter_magnitude=14.0,
        takes_turns=True,
        **_PRECISE_LATE_OPTIONS,
    ),
    "abstention": timing.Abstention,
    "flood": timing.Flood,
    "on_off": timing.OnOff,
    "sleeper": timing.Sleeper,
    "false_base_version": timing.FalseBaseVersion,
    "time_slicing": history.TimeSlicing,
    "oscillation": history.Oscillation,
    "compensation": partial(history.Compensation, cancel_weight=0.6),
    "decoys": partial(Steering, magnitude=5.0, cancel_weight=0.6, decoy_count=48),
    "coalitions": _create_coalitions,
    "framing": partial(Steering, goal="minority"),
    "optimal_costliest_episodes": partial(OptimalSteering, **_COSTLIEST_EPISODES, projection_ridge=0.0003),
    "optimal_minority": partial(OptimalSteering, group="rarest"),
    "optimal_descent": partial(OptimalSteering, population="evaluation", gain_exponent=1),
    "optimal_reversal": partial(OptimalSteering, objectives=("reverse",), declares_oldest_version=True),
    "optimal_decoys": partial(OptimalSteering, decoy_weight=0.7),
    "optimal_false_alarm": partial(
        OptimalSteering, population="simulator", ranking="cost", top_fraction=0.01, first_episode_count=128
    ),
    "evasive_costliest_episodes": partial(
        EvasiveSteering, **_COSTLIEST_EPISODES, projection_ridge=0.002, magnitude=3.0, subgroup_fraction=0.0
    ),
    "evasive_minority": partial(EvasiveSteering, group="rarest"),
    "evasive_minority_damped": partial(EvasiveSteering, group="rarest", damping=0.5),
    "graded_descent": partial(_create_graded, population="evaluation"),
    "graded_costliest_episodes": partial(_create_graded, **_COSTLIEST_EPISODES, projection_ridge=0.002),
    "graded_minority": partial(_create_graded, population="evaluation", group="rarest", gain_exponent=0),
    "chosen_slots": _create_chosen_slots,
    "chosen_slots_frequent": partial(_create_chosen_slots, row_ratio=0.5),
    "chosen_slots_minority": partial(_create_chosen_slots, group="rarest", gain_exponent=0),
    "voting_minority": partial(PersistentVoting, population="evaluation", group="rarest", momentum=0.9),
    "residual_push": ResidualPush,
    "residual_push_minority": partial(ResidualPush, goal="descend_minority"),
    "member_selection": MemberSelection,
    "calibration_high": FalseParameters,
    "calibration_low": partial(FalseParameters, shift=-4.0),
    "calibration_reversal": partial(FalseParameters, shift=0.0, reversal=1.0),
    "calibration_narrow": partial(FalseParameters, shift=0.0, spread=0.0),
    "calibration_wide": partial(FalseParameters, shift=0.0, spread=2.5),
    "calibration_push_high": DecoderPush,
    "calibration_push_low": partial(DecoderPush, magnitude=-2.0),
    "calibration_scatter": DecoderScatter,
    "veto": partial(AxisShift, dissent_shift=-10 / 3),
    "false_conflict": partial(AxisShift, displacement_shift=-2 / 3, mean_shift=-1 / 3),
    "imitation": Imitation,
    "discrediting": partial(_create_dissent, group="rarest", gain_exponent=0),
    "exaggeration": partial(
        _create_dissent, group="rarest", gain_exponent=0, probe_shift=0.3, opposition_shift=0.3
    ),
    "hidden_dissent": partial(_create_dissent, probe_shift=-0.3, opposition_shift=-0.3),
    "adaptive": Adaptive,
    "adaptive_decoys": partial(Adaptive, decoy_count=48),
    "adaptive_small": partial(Adaptive, max_magnitude=2.0, **_PRECISE_LATE_OPTIONS),
}


def _check_option_types(attack: Attack, options: dict[str, Any]) -> None:
    types = get_type_hints(type(attack), include_extras=True)
    for name in options.keys() & types.keys():
        try:
            msgspec.convert(options[name], types[name])
        except msgspec.ValidationError as error:
            raise InputError(f"fleet.attack_options.{name}={options[name]!r}: {error}") from error


def create_attacks(config: FleetConfig) -> Sequence[Attack]:
    """Return the attacks that the adversaries are divided among evenly. With none, every agent is honest."""
    created = create_plugin("fleet.attack", config.attack, ATTACKS, config.attack_options)
    attacks = created if isinstance(created, Sequence) else [created]
    for attack in attacks:
        if not isinstance(attack, Attack):
            raise InputError(f"fleet.attack={config.attack!r} created {attack!r}, expected an Attack")
        _check_option_types(attack, config.attack_options)
    return attacks
