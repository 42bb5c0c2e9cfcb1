"""Refuses a new job that cannot keep the margin under attack. docs/own-model.md gives the reason."""

import logging

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.gymnasium_task import GymnasiumTask
from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError

logger = logging.getLogger(__name__)


def _find_uncovered_option(config: EnvironmentConfig) -> str:
    """Return the name of an option whose declared values in the fleet are outside its `simulator.ranges`."""
    for name, (low, high) in config.simulator.ranges.items():
        values = config.member_options.get(name, [config.options.get(name)])
        if any(isinstance(value, int | float) and not low <= value <= high for value in values):
            return name
    return ""


def _inherits_untrusted_simulator(config: EnvironmentConfig, current: EnvironmentConfig) -> bool:
    has_uniform_options = config.has_uniform_options and current.has_uniform_options
    return has_uniform_options and config.simulator.is_exact is None and current.simulator.is_exact is False


def check_job_margin(job: JobConfig, task: Task | None = None, current: JobConfig | None = None) -> None:
    """Raise InputError if `job` requires the margin but cannot keep it. `task` is created if None.

    In an update of `current`, `job` is as the scenario states it, and `task` has the inherited settings.
    """
    if not job.learning.requires_margin:
        return
    if job.learning.corrective_steps == 0:
        cause, remedy = "learning.corrective_steps=0 omits the trusted steps", "set it to at least 1"
    elif job.environment.simulator_options or job.environment.simulator.is_distorted_fleet:
        keys = "simulator_options" if job.environment.simulator_options else "simulator.mismatch or diversity"
        cause = f"with environment.{keys}, the learner's simulator does not cover the fleet"
        remedy = "replace that with ranges that do, as environment.simulator.ranges={NAME=[LOW, HIGH]}"
    elif job.learning.fleet_weight > 1:
        cause, remedy = f"learning.fleet_weight={job.learning.fleet_weight} exceeds 1", "set it to at most 1"
    elif name := _find_uncovered_option(job.environment):
        cause = f"environment.simulator.ranges.{name} does not cover the fleet"
        remedy = f"widen it to include the values of {name} in environment.member_options or options"
    elif (
        current
        and isinstance(task, GymnasiumTask)
        and _inherits_untrusted_simulator(job.environment, current.environment)
    ):
        logger.warning(
            "the job keeps environment.simulator.is_exact=false, so 20% adversaries can remove most of the "
            "gain; set it to true if the environment behaves like the devices, or declare ranges, "
            "or set learning.requires_margin=false"
        )
        return
    elif not is_fleet_covered(task or create_task(job.environment)):
        cause = f"the simulator of name={job.environment.name!r} has no ranges and is not declared exact"
        remedy = (
            "declare ranges, as environment.simulator.ranges={NAME=[LOW, HIGH]} or a Task's attribute "
            "simulator_ranges, or set environment.simulator.is_exact=true if it behaves like the devices"
        )
    else:
        if job.learning.algorithm == "unfiltered":
            logger.warning("learning.algorithm=unfiltered turns the defence off, so the job has no margin")
        return
    raise InputError(
        f"{cause}, so 20% adversaries can remove most of the gain; {remedy}. "
        "To train without the margin, set learning.requires_margin=false"
    )
