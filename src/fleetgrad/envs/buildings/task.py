"""The building fleet as a `Task`."""

import copy
from functools import cached_property, partial

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings import baselines, days
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.buildings.days import HOUR_COUNT
from fleetgrad.envs.buildings.episodes import BuildingEpisodes
from fleetgrad.envs.buildings.observations import OBSERVATION_NAMES, OBSERVATION_SCHEMA
from fleetgrad.envs.buildings.population import BUILDING_TYPES, draw_buildings
from fleetgrad.envs.buildings.problem import SETPOINT_RANGE, ControlProblem
from fleetgrad.envs.buildings.simulated_logs import FittedModelCache
from fleetgrad.envs.hashing import derive_keys, derive_member_keys
from fleetgrad.envs.task import Population
from fleetgrad.policy.spec import ActionKind

__all__ = ["BuildingEpisodes", "BuildingTask"]

_TUNING_ROW_COUNT = 512


class BuildingTask:
    observation_names = OBSERVATION_NAMES
    observation_schema = OBSERVATION_SCHEMA
    action_description = f"cooling setpoint = preferred temperature + {SETPOINT_RANGE} K * action"
    action_size = 1
    action_kind: ActionKind = "continuous"
    horizon = HOUR_COUNT
    has_derivatives = True
    action_std = 0.07
    """Exploration noise of 0.35 K. More biases the deployed policy away from the comfort limit."""

    def __init__(self, config: EnvironmentConfig, calendar: Calendar | None = None) -> None:
        """If `calendar` is given, the files that `config.calendar` names are not read."""
        self._config = config
        self._calendar = calendar or (read_calendar(config.calendar) if config.calendar else None)
        self._fitted_models: FittedModelCache | None = None

    @cached_property
    def training_task(self) -> "BuildingTask":
        """This task, with each fleet member's building replaced by the model that its controller fits."""
        task = copy.copy(self)
        task._fitted_models = self.create_fitted_models("fleet")
        task.training_task = task
        return task

    def create_fitted_models(self, population: Population) -> FittedModelCache:
        return FittedModelCache(partial(self.create_problem, population), self._config.seed)

    def _get_model_error(self, population: Population) -> tuple[float, float]:
        """Return the population's (mismatch, diversity)."""
        simulator = self._config.simulator
        return (simulator.mismatch, simulator.diversity) if population == "simulator" else (0.0, 1.0)

    def create_problem(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> ControlProblem:
        mismatch, diversity = self._get_model_error(population)
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        episode_keys = derive_keys(member_keys, episode_seeds)
        buildings = draw_buildings(member_keys, mismatch, diversity)
        weather, prices, events = (
            self._calendar.draw_days(population, episode_keys) if self._calendar else (None, None, None)
        )
        if weather is None:
            weather = days.draw_weather(episode_keys, mismatch, diversity)
        conditions = days.Days(
            weather=weather,
            forecast=days.draw_forecast(weather, episode_keys),
            prices=days.draw_prices(member_keys, mismatch, diversity) if prices is None else prices,
            events=days.draw_events(weather, episode_keys, diversity) if events is None else events,
            is_occupied=days.draw_occupancy(buildings, episode_keys, diversity),
        )
        temperature = buildings.nameplate.preferred_temperature + days.TYPICAL_MIDNIGHT_OFFSET
        initial_state = days.draw_initial_state(temperature, episode_keys, diversity)
        return ControlProblem(buildings, conditions, initial_state, self._config.reward)

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> BuildingEpisodes:
        problem = self.create_problem(population, member_indexes, episode_seeds)
        if self._fitted_models and population == "fleet":
            problem = self._fitted_models.replace_buildings(problem, member_indexes)
        return BuildingEpisodes(problem)

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        type_indexes = draw_buildings(member_keys, *self._get_model_error(population)).type_indexes
        names = list(BUILDING_TYPES)
        return [names[index] for index in type_indexes.tolist()]

    @cached_property
    def tuned_baselines(self) -> tuple[float, baselines.PrecoolingSchedule]:
        """The thermostat's action and the pre-cooling schedule, tuned on the fleet population."""
        indexes = np.arange(_TUNING_ROW_COUNT)
        problem = self.create_problem("fleet", indexes, indexes)
        return baselines.tune_thermostat(problem), baselines.tune_precooling(problem)

    def plan_baseline_actions(self, conditions: days.Days) -> dict[str, FloatArray]:
        """Return each baseline's actions, with shape (24, rows)."""
        thermostat_action, schedule = self.tuned_baselines
        return {
            "thermostat": np.full(conditions.prices.shape, thermostat_action),
            "precooling": baselines.create_precooling_planner(conditions)(schedule),
        }

    def compute_baseline_returns(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> dict[str, FloatArray]:
        problem = self.create_problem("evaluation", member_indexes, episode_seeds)
        return {
            name: problem.compute_schedule_returns(actions)
            for name, actions in self.plan_baseline_actions(problem.days).items()
        }
