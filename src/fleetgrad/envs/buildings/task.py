"""The building fleet as a `Task`."""

import copy
from functools import cached_property, partial

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.buildings.day_sampler import DaySampler
from fleetgrad.envs.buildings.simulated_logs import FittedModelCache
from fleetgrad.estimation.building_model import baselines, days
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.observations import ALL_YEAR_OBSERVATION_SCHEMA, OBSERVATION_SCHEMA
from fleetgrad.estimation.building_model.population import BUILDING_TYPES, draw_buildings
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE, ControlProblem
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import derive_keys, derive_member_keys
from fleetgrad.policy.spec import ActionKind

__all__ = ["BuildingEpisodes", "BuildingTask"]

_TUNING_ROW_COUNT = 512
_COMMON_DAY_COUNT = 20
_BUILDINGS_PER_DAY = 16


class BuildingTask:
    action_size = 1
    action_kind: ActionKind = "continuous"
    horizon = HOUR_COUNT
    has_derivatives = True
    action_std = 0.05
    """Exploration noise of 0.25 K. More biases the deployed policy away from the comfort limit."""

    def __init__(self, config: EnvironmentConfig, calendar: Calendar | None = None) -> None:
        """If `calendar` is given, the files that `config.calendar` names are not read."""
        self._config = config
        self._calendar = calendar or (read_calendar(config.calendar) if config.calendar else None)
        self._fitted_models: FittedModelCache | None = None
        needs_heating = self._calendar is not None and self._calendar.needs_heating
        self.has_heating = needs_heating if config.heating is None else config.heating
        self.observation_schema = ALL_YEAR_OBSERVATION_SCHEMA if self.has_heating else OBSERVATION_SCHEMA
        self.observation_names = tuple(self.observation_schema)
        self.action_description = f"cooling setpoint = preferred temperature + {SETPOINT_RANGE} K * action"
        if self.has_heating:
            self.action_description += (
                f"; on a heating day, heating setpoint = preferred temperature - {SETPOINT_RANGE} K * action"
            )

    @cached_property
    def training_task(self) -> "BuildingTask":
        """This task, with each fleet member's building replaced by the model that its controller fits.

        With heating, its episodes also draw a calendar's days by importance.
        """
        task = copy.copy(self)
        task._fitted_models = self.create_fitted_models("fleet")
        task.training_task = task
        return task

    def create_fitted_models(self, population: Population) -> FittedModelCache:
        return FittedModelCache(partial(self._create_logged_problem, population), self._config.seed)

    def _create_logged_problem(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> ControlProblem:
        """Consecutive seeds are consecutive days of a calendar, so a member's log covers only one season."""
        keys = derive_member_keys(self._config.seed, population, member_indexes)
        day_indexes = (
            self._calendar.draw_day_indexes(population, keys, episode_seeds) if self._calendar else None
        )
        return self.create_problem(population, member_indexes, episode_seeds, day_indexes)

    def list_common_days(self) -> IntArray:
        """Return the held-out `day_indexes` on which reports add up the buildings' loads."""
        return (
            self._calendar.list_day_indexes("evaluation")
            if self._calendar
            else 2 * np.arange(_COMMON_DAY_COUNT) + 1
        )

    def _get_model_error(self, population: Population) -> tuple[float, float]:
        """Return the population's (mismatch, diversity)."""
        simulator = self._config.simulator
        return (simulator.mismatch, simulator.diversity) if population == "simulator" else (0.0, 1.0)

    def create_problem(
        self,
        population: Population,
        member_indexes: IntArray,
        episode_seeds: IntArray,
        day_indexes: IntArray | None = None,
    ) -> ControlProblem:
        """Rows with equal `day_indexes` share their weather and events. By default each row draws its own."""
        mismatch, diversity = self._get_model_error(population)
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        day_keys = episode_keys = derive_keys(member_keys, episode_seeds)
        if day_indexes is not None:
            day_keys = derive_member_keys(self._config.seed, population, day_indexes)
        weather, prices, events = None, None, None
        if self._calendar:
            if day_indexes is None:
                day_indexes = self._calendar.draw_day_indexes(population, episode_keys)
            weather, prices, events = self._calendar.select_days(day_indexes)
        buildings = draw_buildings(member_keys, mismatch, diversity, self.has_heating)
        weather = weather or days.draw_weather(day_keys, mismatch, diversity)
        forecast = days.draw_forecast(weather, episode_keys)
        conditions = days.Days(
            weather=weather,
            forecast=forecast,
            prices=days.draw_prices(member_keys, mismatch, diversity) if prices is None else prices,
            events=events or days.draw_events(weather, day_keys, diversity, self.has_heating),
            is_occupied=days.draw_occupancy(buildings, episode_keys, diversity),
            is_heating=days.select_heating_days(buildings.nameplate, forecast),
        )
        initial_state = days.draw_initial_state(buildings, conditions, episode_keys, diversity)
        return ControlProblem(buildings, conditions, initial_state, self._config.reward)

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> BuildingEpisodes:
        day_indexes = reward_scales = None
        if self._fitted_models and self._calendar and self.has_heating and population != "evaluation":
            member_keys = derive_member_keys(self._config.seed, population, member_indexes)
            day_indexes, reward_scales = self._day_sampler.draw_days(derive_keys(member_keys, episode_seeds))
        problem = self.create_problem(population, member_indexes, episode_seeds, day_indexes)
        if self._fitted_models and population == "fleet":
            problem = self._fitted_models.replace_buildings(problem, member_indexes)
        return BuildingEpisodes(problem, reward_scales)

    @cached_property
    def _day_sampler(self) -> DaySampler:
        assert self._calendar is not None
        day_indexes = self._calendar.list_day_indexes("fleet")
        rows, members = (
            day_indexes.repeat(_BUILDINGS_PER_DAY),
            np.tile(np.arange(_BUILDINGS_PER_DAY), len(day_indexes)),
        )
        problem = self.create_problem("fleet", members, rows, rows)
        returns = problem.compute_schedule_returns(baselines.plan_tuned_precooling(problem.days))
        return DaySampler(day_indexes, np.abs(returns).reshape(len(day_indexes), -1).mean(axis=1))

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        type_indexes = draw_buildings(member_keys, *self._get_model_error(population)).type_indexes
        names = list(BUILDING_TYPES)
        return [names[index] for index in type_indexes.tolist()]

    @cached_property
    def tuned_baselines(self) -> tuple[list[float], list[baselines.PrecoolingSchedule]]:
        """The thermostat's action and the schedule for cooling days, then for heating days, if any.

        They are tuned on the fleet population, for the same reward as the policy.
        """
        indexes = np.arange(_TUNING_ROW_COUNT * (1 + 2 * self.has_heating))
        is_heating = self.create_problem("fleet", indexes, indexes).days.is_heating
        seasons = [indexes] if is_heating is None else [indexes[~is_heating], indexes[is_heating]]
        seasons = [rows if len(rows) else indexes for rows in seasons]
        problems = [self.create_problem("fleet", rows, rows) for rows in seasons]
        return list(map(baselines.tune_thermostat, problems)), list(map(baselines.tune_precooling, problems))

    def plan_baseline_actions(self, conditions: days.Days) -> dict[str, FloatArray]:
        """Return each baseline's actions, with shape (24, rows)."""
        actions, schedules = self.tuned_baselines
        thermostat_actions = np.where(conditions.load_signs > 0, actions[0], actions[-1])
        return {
            "thermostat": np.full(conditions.prices.shape, thermostat_actions),
            "precooling": baselines.plan_seasonal_actions(conditions, schedules),
        }

    def compute_baseline_returns(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> dict[str, FloatArray]:
        problem = self.create_problem("evaluation", member_indexes, episode_seeds)
        return {
            name: problem.compute_schedule_returns(actions)
            for name, actions in self.plan_baseline_actions(problem.days).items()
        }
