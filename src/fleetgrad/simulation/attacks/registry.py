"""The attacks by name."""

from collections.abc import Callable, Sequence

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.plugins import create_plugin


class SignFlip(Attack):
    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(-2.5 * context.own_gradients)


ATTACKS: dict[str, Callable[..., Attack | Sequence[Attack]]] = {
    "none": tuple,
    "sign_flip": SignFlip,
    "mixed": SignFlip,
}


def create_attacks(config: FleetConfig) -> Sequence[Attack]:
    """Return the attacks that the adversaries are divided among evenly. With none, every agent is honest."""
    attacks = create_plugin("fleet.attack", config.attack, ATTACKS, config.attack_options)
    return attacks if isinstance(attacks, Sequence) else [attacks]
