"""The ranges from which a task draws the members of the learner's simulator."""

from collections.abc import Mapping

from fleetgrad.errors import InputError

Ranges = Mapping[str, tuple[float, float]]


def get_simulator_ranges(task: object) -> Ranges:
    """Return the task's optional `simulator_ranges`. A task with ranges states that they cover the fleet."""
    return getattr(task, "simulator_ranges", {})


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
