"""Creates the task that an `[environment]` table describes."""

from fleetgrad.config.environment import BUILDINGS, EnvironmentConfig
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task


def create_task(
    config: EnvironmentConfig, calendar: Calendar | None = None, scales_by_samples: bool = True
) -> Task:
    """If `calendar` is given, the files that `config.calendar` names are not read.

    Without `scales_by_samples`, only bounds give the observation scaling, as for jobs before release 0.5.0.
    """
    if config.name == BUILDINGS:
        return BuildingTask(config, calendar)
    from fleetgrad.envs.gymnasium_task import create_external_task  # importing Gymnasium takes 0.1 s

    return create_external_task(config, scales_by_samples)
