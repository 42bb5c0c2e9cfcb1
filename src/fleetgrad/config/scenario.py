"""A scenario: the training job and the simulated fleet that runs it."""

import datetime
import math
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, Self

from msgspec import Meta, field
from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.fedpg_br import FedPgBrConfig
from fleetgrad.config.files import Section, convert_table, read_toml
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.errors import InputError

Count = Annotated[int, Meta(ge=1)]
Duration = Annotated[float, Meta(ge=0)]
MAX_HOURS = 100_000
SIMULATED_REPLICA_COUNT = 3
_MIN_ROUND_SIZE = 48
_MIN_SURPLUS_ROUND_SIZE, _MAX_ENROLLED_RATIO = 150, 1.25
"""Above this ratio of enrolled to online devices, smaller rounds often pause for a random surplus of rows."""
_MIN_SURPLUS_WINDOW_ROUNDS = 2
"""A fifth of such a window's rows is a minority even if all of it is in one round."""


class JobConfig(Section, frozen=True):
    """What a cluster trains. It is committed in the first entry of the log."""

    environment: EnvironmentConfig = field(default_factory=EnvironmentConfig)
    policy: PolicyConfig = field(default_factory=PolicyConfig)
    learning: LearningConfig = field(default_factory=LearningConfig)
    coordinator: CoordinatorConfig = field(default_factory=CoordinatorConfig)

    def apply_defaults(self, block_count: int | None, episodes_per_gradient: int) -> Self:
        """Return a copy that has these values where the scenario omits the key."""
        episodes_per_gradient = self.learning.episodes_per_gradient or episodes_per_gradient
        return replace(
            self,
            policy=replace(self.policy, block_count=self.policy.block_count or block_count),
            learning=replace(self.learning, episodes_per_gradient=episodes_per_gradient),
        )

    def inherit_defaults(self, committed: "JobConfig") -> Self:
        """Keep the values that a cluster chose for the omitted keys, whichever release created it."""
        job = replace(self, environment=self.environment.inherit_defaults(committed.environment))
        return job.apply_defaults(committed.policy.block_count, committed.learning.episodes_per_gradient)


class NetworkOutage(Section, frozen=True):
    """Takes `fraction` of the controllers offline, except the `adversary_fraction` that is always online."""

    start_hours: Duration
    duration_hours: Duration = math.inf
    fraction: Annotated[float, Meta(ge=0, le=1)] = 1.0
    ramp_hours: Duration = 0.0
    """The controllers leave evenly over this time."""


class ReplicaOutage(Section, frozen=True):
    start_hours: Duration
    duration_seconds: Duration
    replica_indexes: tuple[Annotated[int, Meta(ge=0, lt=SIMULATED_REPLICA_COUNT)], ...] = (0, 1, 2)


class FleetConfig(Section, frozen=True):
    """The simulated controllers. Each model is a built-in name or an import path, with its options."""

    enrolled_count: Annotated[int, Meta(ge=1, le=10_000_000)] = 20_000
    online_count: Count = 3000
    adversary_fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.2
    """The share of `online_count` that is adversarial. These agents are always online."""
    attack: str = "mixed"
    attack_options: dict[str, Any] = field(default_factory=dict)
    link_model: str = "cellular"
    link_options: dict[str, Any] = field(default_factory=dict)
    link_options_by_group: dict[str, dict[str, Any]] = field(default_factory=dict)
    """Overrides of `link_options` for a group of the task, such as a building type."""
    availability_model: str = "churn"
    availability_options: dict[str, Any] = field(default_factory=dict)
    network_outages: tuple[NetworkOutage, ...] = ()
    transport: Literal["udp", "http"] = "udp"
    byte_budget: Annotated[int, Meta(ge=5000)] = 300_000
    """Bytes that one agent may send and receive in any hour, with IP headers."""
    date: datetime.date | None = None
    """The last day in the building controllers' logs. By default, that of the calendar."""

    def __post_init__(self) -> None:
        if self.online_count > self.enrolled_count:
            raise ValueError(f"online_count={self.online_count} exceeds enrolled_count={self.enrolled_count}")

    @property
    def adversary_count(self) -> int:
        """Members with an index below this are the adversaries, unless `attack` is "none"."""
        return min(round(self.adversary_fraction * self.online_count), self.online_count - 1)


class EvaluationConfig(Section, frozen=True):
    episode_count: Annotated[int, Meta(ge=1, le=1_000_000)] = 2000
    """Held-out episodes, each in its own building."""
    interval_rounds: Count = 10
    checked_building_count: Count | None = None
    """How many of them run the controller's check of each version. If None, one in 16."""


class Scenario(JobConfig, frozen=True):
    seed: Annotated[int, Meta(ge=0)] = 0
    hours: Annotated[float, Meta(gt=0, le=MAX_HOURS)] = 6.0
    failover_interval_minutes: Annotated[float, Meta(gt=0)] = math.inf
    """`simulate` replaces the learner at this interval with one that has only the committed state."""
    replica_outages: tuple[ReplicaOutage, ...] = ()
    fleet: FleetConfig = field(default_factory=FleetConfig)
    evaluation: EvaluationConfig = field(default_factory=EvaluationConfig)
    fedpg_br: FedPgBrConfig = field(default_factory=FedPgBrConfig)

    @property
    def job(self) -> JobConfig:
        return JobConfig(self.environment, self.policy, self.learning, self.coordinator)


def _apply_override(table: dict[str, Any], override: str) -> None:
    dotted_key, separator, text = override.partition("=")
    if not separator:
        raise InputError(f"override {override!r} is not of the form table.key=value")
    *table_names, key = dotted_key.strip().split(".")
    for name in table_names:
        table = table.setdefault(name, {})
        if not isinstance(table, dict):
            raise InputError(f"override {override!r}: {name} is not a table")
    try:
        table[key] = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table[key] = text  # a string without quotes


def _choose_coordinator_defaults(scenario: Scenario) -> dict[str, int]:
    """Scale the coordinator's settings down for a small fleet, so that its rounds have enough rows."""
    defaults, online_count = CoordinatorConfig(), scenario.fleet.online_count
    window_rounds = min(max(online_count // _MIN_ROUND_SIZE, 1), defaults.min_window_rounds)
    if scenario.fleet.enrolled_count > _MAX_ENROLLED_RATIO * online_count:
        max_rounds = max(online_count // _MIN_SURPLUS_ROUND_SIZE, _MIN_SURPLUS_WINDOW_ROUNDS)
        window_rounds = min(window_rounds, max_rounds)
    return {
        "min_active_agents": online_count,
        "min_window_rounds": window_rounds,
        "min_accepted_count": min(defaults.min_accepted_count, math.ceil(online_count / window_rounds / 3)),
    }


def _read_scenario_table(path: Path | None, overrides: Sequence[str]) -> dict[str, Any]:
    table = {} if path is None else read_toml(path)
    if path is not None and not table:
        raise InputError(f"{path} has no settings")
    for override in overrides:
        _apply_override(table, override)
    return table


def find_inherited_settings(path: Path | None, overrides: Sequence[str]) -> frozenset[str]:
    """Return the omitted coordinator keys whose defaults depend on the release that created a cluster."""
    coordinator_table = _read_scenario_table(path, overrides).get("coordinator", {})
    return frozenset({"min_window_rounds", "min_accepted_count"}).difference(coordinator_table)


def load_scenario(path: Path | None, overrides: Sequence[str] = ()) -> Scenario:
    """Read a scenario and apply overrides such as `fleet.online_count=500`. No path means all defaults."""
    table = _read_scenario_table(path, overrides)
    scenario = convert_table(table, Scenario, str(path or "scenario"))
    directory = Path.cwd() if path is None else path.resolve().parent
    policy = scenario.policy
    if policy.initial_weights:
        policy = replace(policy, initial_weights=str(directory / Path(policy.initial_weights).expanduser()))
    defaults = _choose_coordinator_defaults(scenario)
    unset = {key: value for key, value in defaults.items() if key not in table.get("coordinator", {})}
    return replace(
        scenario,
        environment=scenario.environment.resolve_paths(directory),
        policy=policy,
        coordinator=replace(scenario.coordinator, **unset),
    )


def create_scenario(settings: Mapping[str, object]) -> Scenario:
    """Return the default scenario with `settings`, which are keyed like `fleet.online_count`."""
    return load_scenario(None, [f"{key}={value}" for key, value in settings.items()])
