"""Creates the task that an `[environment]` table describes."""

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task


def create_task(config: EnvironmentConfig) -> Task:
    return BuildingTask(config)
