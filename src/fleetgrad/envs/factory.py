"""Creates the task that an `[environment]` table describes."""

from fleetgrad.config.environment import BUILDINGS, EnvironmentConfig
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task


def create_task(config: EnvironmentConfig) -> Task:
    if config.name == BUILDINGS:
        return BuildingTask(config)
    from fleetgrad.envs.gymnasium_task import create_external_task  # importing Gymnasium takes 0.1 s

    return create_external_task(config)
