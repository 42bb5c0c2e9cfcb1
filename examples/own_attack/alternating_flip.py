"""An attack plug-in: colluders that reverse their gradients, and only every other round."""

from dataclasses import dataclass

from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows


@dataclass
class AlternatingFlip(Attack):
    scale: float = 10.0
    """Set by `[fleet.attack_options]`."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        is_attacking = context.step.parent_version % 2 == 0
        return CraftedRows(context.own_gradients * (-self.scale if is_attacking else 1))
