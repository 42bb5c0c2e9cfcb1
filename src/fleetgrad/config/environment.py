"""The `[environment]` table of a scenario or cluster. The defaults are the Murrow Grid task."""

from datetime import date
from pathlib import Path
from typing import Annotated, Any

from msgspec import UNSET, Meta, UnsetType, structs

from fleetgrad.config.files import Section
from fleetgrad.errors import InputError

BUILDINGS = "buildings"
MIN_CALENDAR_DAYS = 5
MAX_CALENDAR_DAYS = 3660

Weight = Annotated[float, Meta(ge=0, le=1e6)]
Finite = Annotated[float, Meta(ge=-1e30, le=1e30)]


class RewardConfig(Section, frozen=True):
    """The terms of the building task's reward, which docs/buildings.md defines."""

    cost_weight: Weight = 1.0
    event_charge: Weight = 0.75
    """Currency units per kWh used during a demand-response event, on top of the tariff."""
    discomfort_weight: Weight = 0.15
    """Currency units per squared kelvin outside the comfort band, per occupied hour and 150 m² of floor."""
    peak_charge: Weight = 12.0
    """Scales the convex charge on each building's power that keeps the fleet's peak down."""
    discomfort_limit: Weight | None = None
    """K·h outside the comfort band that one building may have in a day."""


class OutdatedProgramme(Section, frozen=True):
    prices: Annotated[tuple[Finite, ...], Meta(min_length=24, max_length=24)]
    """By hour, for every member and day."""
    event_days: tuple[int, int]
    """The indexes of the first and last calendar day that keep their events."""


class SimulatorConfig(Section, frozen=True):
    """The members of the learner's own simulator."""

    mismatch: Annotated[float, Meta(ge=0, le=2)] | None = None
    """For tests: use the simulated fleet's buildings with biases of this scale, and no ranges."""
    diversity: Annotated[float, Meta(ge=0, le=1)] | None = None
    """For tests: scales the spread of those buildings and their days. Either key makes the other 1."""
    ranges: dict[str, tuple[Finite, Finite]] = {}  # noqa: RUF012 (msgspec copies it)
    """Replaces the task's [low, high] of these parameters."""
    nameplates_file: str = ""
    """CSV with one row per building, or per building of a sample."""
    is_exact: bool | None = None
    """Whether a simulator without ranges behaves like the devices, and so is trusted.

    If None, a cluster keeps its committed value. In a new job, a Gymnasium environment is then exact, and a
    Task decides with `is_simulator_exact`.
    """
    outdated_programme: OutdatedProgramme | UnsetType = UNSET
    """For tests: replaces the tariffs and events in the simulator only."""

    @property
    def is_distorted_fleet(self) -> bool:
        return self.mismatch is not None or self.diversity is not None

    def __post_init__(self) -> None:
        if self.is_distorted_fleet and (self.ranges or self.nameplates_file):
            raise InputError("mismatch and diversity conflict with ranges and nameplates_file")
        for name, (low, high) in self.ranges.items():
            if low > high:
                raise InputError(f"ranges.{name}=[{low}, {high}]; expected [low, high]")


class FileFormat(Section, frozen=True, omit_defaults=True):
    """How to read a CSV export whose columns do not have the default names."""

    columns: dict[str, str] = {}  # noqa: RUF012 (msgspec copies it)
    """The header for each role, such as start = "Interval Begin"."""
    select: dict[str, str | tuple[str, ...]] = {}  # noqa: RUF012
    """Only the rows that have this value, or one of these values, by header, are read."""
    ignored_columns: tuple[str, ...] = ()
    """Headers of columns that do not change the meaning of a row."""
    time_zone: str = ""
    """The IANA zone of the file's times without an offset, if it is not the calendar's."""
    is_day_first: bool | None = None
    """Whether 01/07/2026 is in July, if no date of the file shows the order."""

    def list_selections(self) -> list[tuple[str, tuple[str, ...]]]:
        return [(key, (value,) if isinstance(value, str) else value) for key, value in self.select.items()]


class CalendarConfig(Section, frozen=True, omit_defaults=True):
    """Recorded days. Each file that is given replaces its synthetic counterpart."""

    time_zone: str
    """An IANA name. Episodes start at its midnight, and CSV times without an offset are local to it."""
    first_day: date
    last_day: date
    weather_file: str = ""
    """EPW."""
    tariff_file: str = ""
    """CSV with the columns start and price."""
    events_file: str = ""
    """CSV with the columns start, end and optionally announced."""
    price_unit: str = ""
    """Such as EUR/MWh or cents/kWh. It replaces the unit that the file states."""
    tariff_format: FileFormat = FileFormat()
    events_format: FileFormat = FileFormat()

    def __post_init__(self) -> None:
        if self.first_day.year < 1900 or self.last_day.year > 9998:
            raise InputError(f"first_day={self.first_day}, last_day={self.last_day}: expected 1900 to 9998")
        day_count = (self.last_day - self.first_day).days + 1
        if not MIN_CALENDAR_DAYS <= day_count <= MAX_CALENDAR_DAYS:
            raise InputError(
                f"first_day={self.first_day} to last_day={self.last_day} spans {day_count} days; "
                f"expected {MIN_CALENDAR_DAYS} to {MAX_CALENDAR_DAYS}"
            )


class EnvironmentConfig(Section, frozen=True):
    name: str = BUILDINGS
    """`buildings`, a Gymnasium ID, or the import path of a callable that returns an environment or a Task."""
    seed: Annotated[int, Meta(ge=0)] = 0
    """Seeds the members' dynamics."""

    reward: RewardConfig = RewardConfig()
    simulator: SimulatorConfig = SimulatorConfig()
    calendar: CalendarConfig | None = None
    heating: bool | None = None
    """Whether the heat pumps also heat. By default they do if the calendar has cold weather."""
    homes: bool = False
    """Homes with staged on/off equipment or furnaces, in place of heat pumps that hold any setpoint."""
    fitted_mass_factor: Annotated[float, Meta(ge=0.1, le=10)] | UnsetType = UNSET
    """For tests: a bias of the capacitances in every simulated controller's fitted model."""

    options: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies it)
    """Keyword arguments of the environment's constructor."""
    member_options: dict[str, tuple[Finite, Finite]] = {}  # noqa: RUF012
    """Keyword arguments that each member draws uniformly from [low, high]."""
    simulator_options: dict[str, Any] = {}  # noqa: RUF012
    """Keyword arguments that override the others in the learner's own model."""
    horizon: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    """Steps per episode. Defaults to the registered max_episode_steps."""
    observation_offset: tuple[Finite, ...] = ()
    observation_scale: tuple[Annotated[float, Meta(gt=0, le=1e30)], ...] = ()
    """The policy sees (observation - offset) / scale. The defaults map finite bounds to [-1, 1]."""

    def __post_init__(self) -> None:
        if self.seed >= 2**63:
            raise InputError(f"seed={self.seed} exceeds 2**63 - 1")
        if self.homes and (self.heating is False or self.simulator.is_distorted_fleet):
            raise InputError(
                "homes=true conflicts with heating=false, simulator.mismatch and simulator.diversity"
            )
        if self.name == BUILDINGS and self.simulator.is_exact is not None:
            raise InputError(f"simulator.is_exact does not apply to the environment name={self.name!r}")
        if self.simulator.outdated_programme and not (self.calendar and self.calendar.events_file):
            raise InputError("simulator.outdated_programme requires calendar.events_file")
        generic_simulator = SimulatorConfig(ranges=self.simulator.ranges, is_exact=self.simulator.is_exact)
        for field in structs.fields(self)[2:]:
            is_building_field = field.name in (
                "reward",
                "simulator",
                "calendar",
                "heating",
                "homes",
                "fitted_mass_factor",
            )
            if field.name == "simulator" and self.simulator == generic_simulator:
                continue  # any task can have ranges
            is_set = getattr(self, field.name) not in (field.default, {}, UNSET)
            if is_set and is_building_field != (self.name == BUILDINGS):
                raise InputError(f"{field.name} does not apply to the environment name={self.name!r}")

    @property
    def has_uniform_options(self) -> bool:
        """Whether every member of the fleet and of the simulator is created with only `options`."""
        return not (self.member_options or self.simulator_options or self.simulator.ranges)

    def inherit_defaults(self, committed: "EnvironmentConfig") -> "EnvironmentConfig":
        """Return a copy that has the committed `simulator.is_exact`, if the scenario omits that key."""
        if self.simulator.is_exact is not None or self.name != committed.name:
            return self
        simulator = structs.replace(self.simulator, is_exact=committed.simulator.is_exact)
        return structs.replace(self, simulator=simulator)

    def resolve_paths(self, directory: Path) -> "EnvironmentConfig":
        """Return a copy whose file names are absolute, taking relative ones from `directory`."""
        return structs.replace(
            self,
            simulator=_resolve_file_names(self.simulator, directory),
            calendar=self.calendar and _resolve_file_names(self.calendar, directory),
        )


def _resolve_file_names(section: Section, directory: Path) -> Section:
    paths = {
        name: str((directory / value).resolve())
        for name, value in structs.asdict(section).items()
        if name.endswith("_file") and value
    }
    return structs.replace(section, **paths)
