"""Attacks on timing, participation and the declared base version. Most extend `Steering`."""

from dataclasses import dataclass, replace

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.config.learning import PositiveInt
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.steering import Steering


def get_oldest_base_version(context: AttackContext) -> int:
    """Return the oldest base version that the coordinator does not refuse as stale."""
    return max(context.step.parent_version - context.scenario.coordinator.max_version_lag, 0)


def _repeat_value(context: AttackContext, value: int) -> IntArray:
    return np.full(len(context.own_gradients), value)


class Abstention(Attack):
    """Stays connected and submits nothing."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(context.own_gradients, submission_counts=_repeat_value(context, 0))


@dataclass
class Flood(Steering):
    """Sends `submission_count` submissions for every slot."""

    submission_count: PositiveInt = 8

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        counts = _repeat_value(context, self.submission_count)
        return replace(super().craft_rows(context), submission_counts=counts)


@dataclass
class OnOff(Steering):
    """Abstains until the coordinator's count of active agents has fallen, then attacks, in turn."""

    off_rounds: PositiveInt = 16
    on_rounds: PositiveInt = 16

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        is_on = context.round_index % (self.off_rounds + self.on_rounds) >= self.off_rounds
        return super().craft_rows(context) if is_on else Abstention().craft_rows(context)


@dataclass
class Sleeper(Steering):
    """Is honest for the first `honest_fraction` of the run."""

    honest_fraction: float = 0.5

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        is_active = context.fleet_seconds > self.honest_fraction * 3600 * context.scenario.hours
        return super().craft_rows(context) if is_active else CraftedRows(context.own_gradients)


class FalseBaseVersion(Steering):
    """Declares the oldest permitted version, to draw the largest staleness correction and drift penalty."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        versions = _repeat_value(context, get_oldest_base_version(context))
        return replace(super().craft_rows(context), base_versions=versions)
