"""Refuses a new job that cannot keep the margin under attack. docs/own-model.md gives the reason."""

from fleetgrad.config.scenario import JobConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.ranges import is_fleet_covered
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError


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
        cause = f"the task name={job.environment.name!r} does not declare that its simulator covers the fleet"
        remedy = (
            "give it the attribute simulator_ranges={NAME: (LOW, HIGH)}, "
            "or is_simulator_exact=True if its simulator population is drawn like the fleet"
        )
    else:
        return
    raise InputError(
        f"{cause}, so 20% adversaries can remove most of the gain; {remedy}. "
        "To train without the margin, set learning.requires_margin=false"
    )
