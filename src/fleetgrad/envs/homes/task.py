"""The fleet of homes as a `Task`. Controllers and the learner train on hourly models, never on the plants."""

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.stock import BuildingStock
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.homes.plant import PlantProblem
from fleetgrad.envs.homes.population import EQUIPMENT_TYPES, Homes, draw_homes
from fleetgrad.envs.homes.stock import HomeStock
from fleetgrad.estimation.building_model.baselines import Schedule, plan_home_precooling
from fleetgrad.estimation.building_model.days import Days
from fleetgrad.estimation.building_model.home_problem import HomeProblem
from fleetgrad.estimation.building_model.observations import HOME_OBSERVATION_SCHEMA
from fleetgrad.estimation.building_model.population import Buildings, complete_home_nameplate
from fleetgrad.estimation.building_model.problem import ControlProblem
from fleetgrad.estimation.hashing import Keys


class HomeTask(BuildingTask):
    action_std = 0.025
    """Exploration noise of 0.125 K. Each step of a heating setpoint is a step of power, which is charged."""
    _type_names = tuple(EQUIPMENT_TYPES)
    _heating_schema = HOME_OBSERVATION_SCHEMA

    @property
    def default_schedule(self) -> Schedule:
        return plan_home_precooling

    def _create_stock(self) -> BuildingStock:
        nameplates = self.nameplates and complete_home_nameplate(self.nameplates)
        return HomeStock(self._config.simulator.ranges, nameplates, has_heating=True)

    def _draw_buildings(self, member_keys: Keys, mismatch: float, diversity: float) -> Buildings:
        return draw_homes(member_keys)

    def _create_control_problem(
        self, buildings: Buildings, conditions: Days, initial_state: FloatArray, episode_keys: Keys
    ) -> ControlProblem:
        if isinstance(buildings, Homes):
            return PlantProblem(buildings, conditions, initial_state, self._config.reward, episode_keys)
        return HomeProblem(buildings, conditions, initial_state, self._config.reward)
