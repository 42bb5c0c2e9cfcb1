"""Variants of the building task that differ only in what the controllers train on.

fleetgrad simulate scenarios/murrow.toml --attack none --set environment.name=experiments.model_sources:NAME
"""

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings.task import BuildingEpisodes, BuildingTask
from fleetgrad.estimation.building_model.fitting import create_nameplate_models


class FittedModels(BuildingTask):
    """Logs of `day_count` days. With 0, the controllers have only their nameplates."""

    def __init__(self, day_count=7):
        super().__init__(EnvironmentConfig())
        self._day_count = day_count

    def create_controllers(self, population):
        controllers = super().create_controllers(population)
        fit_logs = controllers.fit_members

        def fit_members(members):
            if self._day_count:
                return fit_logs(members, self._day_count)
            nameplate = self.create_problem(population, members, members).buildings.nameplate
            return create_nameplate_models(nameplate), fit_logs(members)[1]

        controllers.fit_members = fit_members
        return controllers


class TrueModels(FittedModels):
    def start_episodes(self, population, member_indexes, episode_seeds):
        return BuildingEpisodes(self.create_problem(population, member_indexes, episode_seeds))


class ScoreFunction(FittedModels):
    has_derivatives = False
