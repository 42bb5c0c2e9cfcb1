"""The ranges from which a task draws the members of the learner's simulator."""

from collections.abc import Callable, Mapping
from typing import TypeVar

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.errors import InputError

Ranges = Mapping[str, tuple[float, float]]
ParameterSource = Callable[[IntArray], dict[str, FloatArray]]
"""Maps member indexes to the values of every range. It replaces the draws of a task whose class has the
attribute `parameter_source`. Indexes that differ by a multiple of 2**32 give further draws for one member."""

Result = TypeVar("Result")

_DEFAULT_LIMIT_FACTOR = 10
_UNBOUNDED_MAGNITUDE = 1e30
"""Besides infinity, this covers the largest float32 and float64."""


def get_simulator_ranges(task: object) -> Ranges:
    """Return the task's optional `simulator_ranges`. A task with ranges states that they cover the fleet."""
    return getattr(task, "simulator_ranges", {})


def get_simulator_limits(task: object) -> Ranges:
    """Return the interval that calibrated values of each range stay within. It includes the range.

    A task's optional `simulator_limits` has the physically valid values of some or all of its ranges.
    """
    limits = {}
    for name, (low, high) in get_simulator_ranges(task).items():
        minimum, maximum = getattr(task, "simulator_limits", {}).get(name) or _choose_limits(low, high)
        limits[name] = min(minimum, low), max(maximum, high)
    return limits


def compute_probe_limits(task: object) -> Ranges:
    """Return `get_simulator_limits`, with the default in place of each limit that means "unbounded"."""
    probe_limits = {}
    for name, limits in get_simulator_limits(task).items():
        minimum, maximum = (
            limit if abs(limit) < _UNBOUNDED_MAGNITUDE else default
            for limit, default in zip(limits, _choose_limits(*get_simulator_ranges(task)[name]), strict=True)
        )
        probe_limits[name] = minimum, maximum
    return probe_limits


def _choose_limits(low: float, high: float) -> tuple[float, float]:
    """A value keeps its sign, unless the range has both."""
    bounds = [bound * _DEFAULT_LIMIT_FACTOR**power for bound in (low, high) for power in (-1, 1)]
    return min(bounds), max(bounds)


def is_fleet_covered(task: object) -> bool:
    """Return True if the task has ranges, or sets `is_simulator_exact` because its members do not differ."""
    return bool(get_simulator_ranges(task) or getattr(task, "is_simulator_exact", False))


def override_ranges(defaults: Ranges, overrides: Ranges) -> Ranges:
    if unknown_names := sorted(overrides.keys() - defaults.keys()):
        raise InputError(
            f"environment.simulator.ranges has the unknown name {unknown_names[0]!r}; "
            f"the task declares: {', '.join(defaults) or 'no simulator_ranges'}"
        )
    return {**defaults, **overrides}


def is_within_ranges(values: Mapping[str, float], ranges: Ranges) -> bool:
    return all(low <= values[name] <= high for name, (low, high) in ranges.items())


def create_within_ranges(
    create: Callable[[Mapping[str, float]], Result], values: Mapping[str, float], ranges: Ranges
) -> Result:
    """Return `create(values)`. If it refuses values outside `ranges`, pass the nearest ones within them."""
    try:
        return create(values)
    except Exception:  # an environment's code can raise anything
        if is_within_ranges(values, ranges):
            raise
    return create({name: min(max(values[name], low), high) for name, (low, high) in ranges.items()})
