"""The `[environment]` table of a scenario or cluster. The defaults are the Murrow Grid task."""

from typing import Annotated

from msgspec import Meta

from fleetgrad.config.files import Section

Weight = Annotated[float, Meta(ge=0, le=1e6)]


class RewardConfig(Section, frozen=True):
    """reward = -(cost_weight * cost + event_charge * event kWh + discomfort_weight * squared violation)."""

    cost_weight: Weight = 1.0
    event_charge: Weight = 0.75
    """Currency units per kWh used during a demand-response event, on top of the tariff."""
    discomfort_weight: Weight = 0.15
    """Currency units per squared kelvin outside the comfort band, per occupied hour and 150 m² of floor."""


class SimulatorConfig(Section, frozen=True):
    """How far the learner's own building model is from the fleet."""

    mismatch: Annotated[float, Meta(ge=0, le=2)] = 1.0
    """Scales every bias of the model. At 0 it has the fleet's distribution."""
    diversity: Annotated[float, Meta(ge=0, le=1)] = 1.0
    """Scales the spread of buildings and days. At 0 the model is one building on one day."""


class EnvironmentConfig(Section, frozen=True):
    name: str = "buildings"
    seed: Annotated[int, Meta(ge=0, lt=2**63)] = 0
    """Seeds the members' dynamics."""
    reward: RewardConfig = RewardConfig()
    simulator: SimulatorConfig = SimulatorConfig()
