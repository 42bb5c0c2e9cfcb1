"""Attacks on timing, participation and the declared base version. Most wrap another attack."""

from dataclasses import dataclass, replace

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows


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
class Flood(Attack):
    """Sends `submission_count` submissions for every slot."""

    attack: Attack
    submission_count: int = 8

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        counts = _repeat_value(context, self.submission_count)
        return replace(self.attack.craft_rows(context), submission_counts=counts)


@dataclass
class OnOff(Attack):
    """Abstains until the coordinator's count of active agents has fallen, then attacks, in turn."""

    attack: Attack
    off_rounds: int = 16
    on_rounds: int = 16

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        round_index = round(context.fleet_seconds / context.scenario.coordinator.round_seconds)
        is_on = round_index % (self.off_rounds + self.on_rounds) >= self.off_rounds
        return (self.attack if is_on else Abstention()).craft_rows(context)


@dataclass
class Sleeper(Attack):
    """Is honest for the first `honest_fraction` of the run."""

    attack: Attack
    honest_fraction: float = 0.5

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        is_active = context.fleet_seconds > self.honest_fraction * 3600 * context.scenario.hours
        return (self.attack if is_active else Attack()).craft_rows(context)


@dataclass
class FalseBaseVersion(Attack):
    """Declares the oldest permitted version, to draw the largest staleness correction and drift penalty."""

    attack: Attack

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        versions = _repeat_value(context, get_oldest_base_version(context))
        return replace(self.attack.craft_rows(context), base_versions=versions)
