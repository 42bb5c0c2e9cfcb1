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

    def create_fitted_models(self, population):
        cache = super().create_fitted_models(population)
        fit_logs = cache.fit_members

        def fit_members(members):
            if self._day_count:
                return fit_logs(members, self._day_count)
            return create_nameplate_models(
                self.create_problem(population, members, members).buildings.nameplate
            )

        cache.fit_members = fit_members
        return cache


class TrueModels(FittedModels):
    training_population = "fleet"

    def start_episodes(self, population, member_indexes, episode_seeds):
        population = self.training_population if population == "fleet" else population
        return BuildingEpisodes(self.create_problem(population, member_indexes, episode_seeds))


class SimulatorOnly(TrueModels):
    """What the learner could reach without the fleet's gradients."""

    training_population = "simulator"


class ScoreFunction(FittedModels):
    has_derivatives = False
