"""The attacks by name. docs/attacks.md describes them."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.simulation.attacks import formulas, timing
from fleetgrad.simulation.attacks.adaptive import Adaptive
from fleetgrad.simulation.attacks.faults import StaleFirmware, StuckSensor
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.steering import Steering
from fleetgrad.simulation.plugins import create_plugin

_create_drift = partial(Steering, goal="lower_action", shape="pinned", magnitude=2.5)


def _wrap_drift(wrapper: Callable[..., Attack]) -> Callable[..., Attack]:
    """Return a factory of `wrapper` around a new `drift` attack."""

    def create_attack(**options: Any) -> Attack:
        return create_plugin("fleet.attack", "wrapper", {"wrapper": wrapper}, options, _create_drift())

    return create_attack


def _create_mixed() -> list[Attack]:
    return [StuckSensor(), StaleFirmware(), Steering(shape="mimicry")]


ATTACKS: dict[str, Callable[..., Attack | Sequence[Attack]]] = {
    "none": lambda: (),
    "mixed": _create_mixed,
    "stuck_sensor": StuckSensor,
    "stale_firmware": StaleFirmware,
    "random_noise": formulas.RandomNoise,
    "sign_flip": formulas.SignFlip,
    "fedpg": formulas.FedPgAttack,
    "alie": formulas.LittleIsEnough,
    "ipm": formulas.InnerProductManipulation,
    "min_max": formulas.MinMax,
    "mimic": formulas.Mimic,
    "zeros": formulas.Zeros,
    "cancellation": formulas.Cancellation,
    "pinned": Steering,
    "shifted": partial(Steering, shape="shifted", magnitude=4.0),
    "variance_mimicry": partial(Steering, shape="mimicry"),
    "mirrored": partial(Steering, shape="mirrored", magnitude=1.0),
    "targeted": partial(Steering, goal="trigger"),
    "rewind": partial(Steering, goal="rewind"),
    "drift": _create_drift,
    "abstention": timing.Abstention,
    "flood": _wrap_drift(timing.Flood),
    "on_off": _wrap_drift(timing.OnOff),
    "sleeper": _wrap_drift(timing.Sleeper),
    "false_base_version": _wrap_drift(timing.FalseBaseVersion),
    "adaptive": Adaptive,
}


def create_attacks(config: FleetConfig) -> Sequence[Attack]:
    """Return the attacks that the adversaries are divided among evenly. With none, every agent is honest."""
    attacks = create_plugin("fleet.attack", config.attack, ATTACKS, config.attack_options)
    return attacks if isinstance(attacks, Sequence) else [attacks]
