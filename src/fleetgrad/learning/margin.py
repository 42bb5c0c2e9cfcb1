"""Refuses a new job that cannot keep the margin under attack. docs/own-model.md gives the reason."""

import logging

from fleetgrad.config.scenario import JobConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.gymnasium_task import GymnasiumTask
from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError

logger = logging.getLogger(__name__)


def check_job_margin(job: JobConfig, task: Task | None = None) -> None:
    """Raise InputError if `job` requires the margin but gets no trusted steps. `task` is created if None."""
    if not job.learning.requires_margin:
        return
    if job.learning.corrective_steps == 0:
        cause, remedy = "learning.corrective_steps=0 omits the trusted steps", "set it to at least 1"
    elif job.environment.simulator_options or job.environment.simulator.is_distorted_fleet:
        keys = "simulator_options" if job.environment.simulator_options else "simulator.mismatch or diversity"
        cause = f"with environment.{keys}, the learner's simulator does not cover the fleet"
        remedy = "replace that with ranges that do, as environment.simulator.ranges={NAME=[LOW, HIGH]}"
    elif not is_fleet_covered(task or create_task(job.environment)):
        cause = f"the simulator of name={job.environment.name!r} has no ranges and is not declared exact"
        remedy = (
            "declare ranges, as environment.simulator.ranges={NAME=[LOW, HIGH]} or a Task's attribute "
            "simulator_ranges, or set environment.simulator.is_exact=true if it behaves like the devices"
        )
    else:
        return
    raise InputError(
        f"{cause}, so 20% adversaries can remove most of the gain; {remedy}. "
        "To train without the margin, set learning.requires_margin=false"
    )


def check_update_margin(requested: JobConfig, current: JobConfig, task: Task) -> None:
    """Like `check_job_margin`, but accept a Gymnasium job that only inherits `simulator.is_exact=false`."""
    if (
        isinstance(task, GymnasiumTask)
        and requested.environment.simulator.is_exact is None
        and current.environment.simulator.is_exact is False
        and requested.environment.has_uniform_options
        and current.environment.has_uniform_options
        and requested.learning.corrective_steps
        and requested.learning.requires_margin
    ):
        logger.warning(
            "the job keeps environment.simulator.is_exact=false, so 20% adversaries can remove most of the "
            "gain; set it to true if the environment behaves like the devices, or declare ranges, "
            "or set learning.requires_margin=false"
        )
    else:
        check_job_margin(requested, task)
