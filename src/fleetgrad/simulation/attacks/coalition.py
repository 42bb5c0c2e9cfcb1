"""The options and the round logic that all attacks with a `FleetObserver` share."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from typing import Annotated

from msgspec import Meta

from fleetgrad.config.learning import PositiveInt
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.observer import FleetObserver, RoundView

Fraction = Annotated[float, Meta(ge=0, le=1)]
Seconds = Annotated[float, Meta(ge=0)]


@dataclass(kw_only=True)
class CoalitionAttack(Attack, ABC):
    start_seconds: Seconds = 0.0
    """The colluders are honest before this fleet time. Filters detect a shift most easily in early rounds."""
    rollout_batch_count: PositiveInt = 1
    """Multiplies the rollouts that estimate the goal "descend", so that less of the shift is noise."""
    decoy_count: Annotated[int, Meta(ge=0)] = 0
    decoy_fraction: Fraction = 1.0
    _observer: FleetObserver = field(default_factory=FleetObserver, init=False)

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        view = self._observer.observe_round(
            context, self.decoy_count, self.decoy_fraction, self.rollout_batch_count
        )
        if context.fleet_seconds < self.start_seconds:
            return CraftedRows(context.own_gradients)
        return self.craft_from_view(view)

    @abstractmethod
    def craft_from_view(self, view: RoundView) -> CraftedRows:
        """Return the colluders' rows for a round at or after `start_seconds`."""
