"""The settings that void the margin under attack.

Invariant: no command gives a job with `learning.requires_margin` such a setting. Creating a cluster,
`training update` and `training configure` all call `check_job_safety`, the last two on the replica.
"""

from collections.abc import Iterator
from typing import NamedTuple

from fleetgrad.config.scenario import JobConfig
from fleetgrad.errors import InputError

MIN_ADVERSARY_FRACTION = 0.2
MAX_BOUND_FAILURE_PROBABILITY = 0.05


class UnsafeSetting(NamedTuple):
    cause: str
    remedy: str


class UnsafeJobError(InputError):
    def __init__(self, setting: UnsafeSetting) -> None:
        super().__init__(
            f"{setting.cause}, so 20% adversaries can remove most of the gain; {setting.remedy}. "
            "To train without the margin, set learning.requires_margin=false in the job"
        )


def _iterate_unsafe_settings(job: JobConfig) -> Iterator[UnsafeSetting]:
    learning, coordinator, environment = job.learning, job.coordinator, job.environment
    if learning.algorithm == "unfiltered":
        yield UnsafeSetting("learning.algorithm=unfiltered turns the defence off", "set it to default")
    if learning.corrective_steps == 0:
        yield UnsafeSetting("learning.corrective_steps=0 omits the trusted steps", "set it to at least 1")
    if learning.fleet_weight > 1:
        yield UnsafeSetting(f"learning.fleet_weight={learning.fleet_weight} exceeds 1", "set it to at most 1")
    if (fraction := coordinator.max_adversary_fraction) < MIN_ADVERSARY_FRACTION:
        yield UnsafeSetting(
            f"coordinator.max_adversary_fraction={fraction} lowers the adversary bound",
            f"set it to at least {MIN_ADVERSARY_FRACTION}",
        )
    if (probability := coordinator.bound_failure_probability) > MAX_BOUND_FAILURE_PROBABILITY:
        yield UnsafeSetting(
            f"coordinator.bound_failure_probability={probability} lowers the adversary bound",
            f"set it to at most {MAX_BOUND_FAILURE_PROBABILITY}",
        )
    if environment.simulator_options or environment.simulator.is_distorted_fleet:
        keys = "simulator_options" if environment.simulator_options else "simulator.mismatch or diversity"
        yield UnsafeSetting(
            f"with environment.{keys}, the learner's simulator does not cover the fleet",
            "replace that with ranges that do, as environment.simulator.ranges={NAME=[LOW, HIGH]}",
        )


def check_job_safety(job: JobConfig, committed: JobConfig | None = None) -> None:
    """Raise UnsafeJobError if `job` requires the margin and has an unsafe setting that `committed` lacks."""
    committed_settings = set(_iterate_unsafe_settings(committed)) if committed else set()
    for setting in _iterate_unsafe_settings(job):
        if job.learning.requires_margin and setting not in committed_settings:
            raise UnsafeJobError(setting)
