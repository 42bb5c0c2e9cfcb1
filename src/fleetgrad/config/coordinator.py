"""Settings of rounds, slots and the pause rule."""

from typing import Annotated, Any

from msgspec import UNSET, Meta, UnsetType, structs

from fleetgrad.config.files import Section
from fleetgrad.protocol.messages import LEASE_SECONDS

# A slot gap of up to twice the window must fit the protocol's one byte.
WindowRounds = Annotated[int, Meta(ge=1, le=120)]
AgentCount = Annotated[int, Meta(ge=1, le=10_000_000)]

MAX_LEASE_HOURS = 720


class CoordinatorConfig(Section, frozen=True):
    round_seconds: Annotated[float, Meta(ge=0.001, le=86_400)] = 30.0
    time_scale: Annotated[float, Meta(gt=0, le=1e6)] = 1.0
    """Fleet seconds per wall-clock second. Above 1 only for simulated fleets."""
    max_version_lag: Annotated[int, Meta(ge=0, le=10_000)] = 60
    rotation_versions: Annotated[int, Meta(ge=1, le=65_535)] = 30
    """Versions for which one block stays active."""
    target_round_size: AgentCount = 250
    min_window_rounds: WindowRounds = 8
    max_window_rounds: WindowRounds = 48
    max_adversary_fraction: Annotated[float, Meta(ge=0, lt=0.5)] = 0.2
    bound_failure_probability: Annotated[float, Meta(gt=0, lt=1)] = 0.01
    """The chance that more adversaries than the bound draw a slot in one round."""
    min_active_agents: AgentCount = 3000
    """The usual online count. The population starts here, and falls below it only as `coordinator.population`
    allows, so that attackers who connect first or stay connected are not taken for the fleet."""
    min_accepted_count: AgentCount = 32
    lease_hours: Annotated[float, Meta(ge=1, le=MAX_LEASE_HOURS)] | UnsetType = UNSET
    """For how long a device may act without a renewal. It is encoded only if set, for release 0.7.0."""

    @property
    def lease_seconds(self) -> int:
        return LEASE_SECONDS if self.lease_hours is UNSET else round(self.lease_hours * 3600)

    def list_settings(self) -> dict[str, Any]:
        """Return the value of every setting, also of an unset one."""
        return structs.asdict(self) | {"lease_hours": self.lease_seconds / 3600}

    def __post_init__(self) -> None:
        if self.min_window_rounds > self.max_window_rounds:
            raise ValueError(
                f"min_window_rounds={self.min_window_rounds} exceeds "
                f"max_window_rounds={self.max_window_rounds}"
            )
