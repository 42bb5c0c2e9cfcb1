"""Refuses a new job that cannot keep the margin under attack. docs/own-model.md gives the reason."""

import logging

from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.safety import UnsafeJobError, UnsafeSetting, check_job_safety
from fleetgrad.config.scenario import JobConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.gymnasium_task import GymnasiumTask
from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.envs.task import Task

logger = logging.getLogger(__name__)


def _inherits_untrusted_simulator(config: EnvironmentConfig, current: EnvironmentConfig) -> bool:
    has_uniform_options = config.has_uniform_options and current.has_uniform_options
    return has_uniform_options and config.simulator.is_exact is None and current.simulator.is_exact is False


def check_job_margin(job: JobConfig, task: Task | None = None, current: JobConfig | None = None) -> None:
    """Raise InputError if `job` requires the margin but cannot keep it. `task` is created if None.

    In an update of `current`, `job` is as the scenario states it, and `task` has the inherited settings.
    """
    check_job_safety(replace(job, coordinator=current.coordinator) if current else job)
    if not job.learning.requires_margin:
        return
    if (
        current
        and isinstance(task, GymnasiumTask)
        and _inherits_untrusted_simulator(job.environment, current.environment)
    ):
        logger.warning(
            "the job keeps environment.simulator.is_exact=false, so 20% adversaries can remove most of the "
            "gain; set it to true if the environment behaves like the devices, or declare ranges, "
            "or set learning.requires_margin=false"
        )
    elif not is_fleet_covered(task or create_task(job.environment)):
        cause = f"the simulator of name={job.environment.name!r} has no ranges and is not declared exact"
        remedy = (
            "declare ranges, as environment.simulator.ranges={NAME=[LOW, HIGH]} or a Task's attribute "
            "simulator_ranges, or set environment.simulator.is_exact=true if it behaves like the devices"
        )
        raise UnsafeJobError(UnsafeSetting(cause, remedy))
