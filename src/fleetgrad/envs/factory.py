"""Creates the task that an `[environment]` table describes."""

from datetime import date

from fleetgrad.config.environment import BUILDINGS, EnvironmentConfig
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.homes.task import HomeTask
from fleetgrad.envs.task import Task
from fleetgrad.estimation.building_model.population import Nameplate


def create_task(
    config: EnvironmentConfig,
    calendar: Calendar | None = None,
    scales_by_samples: bool = True,
    *,
    nameplates: Nameplate | None = None,
    fleet_date: date | None = None,
) -> Task:
    """`calendar` and `nameplates` replace the files of `config`. Simulated logs end on `fleet_date`.

    Without `scales_by_samples`, only bounds give the observation scaling, as for jobs before release 0.5.0.
    """
    if config.name == BUILDINGS:
        return (HomeTask if config.homes else BuildingTask)(config, calendar, nameplates, fleet_date)
    from fleetgrad.envs.gymnasium_task import create_external_task  # importing Gymnasium takes 0.1 s

    return create_external_task(config, scales_by_samples)
