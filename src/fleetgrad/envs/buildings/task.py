"""The building fleet as a `Task`."""

import copy
from collections.abc import Hashable
from datetime import date
from functools import cache, cached_property, partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import FloatArray, IntArray
from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.envs.buildings.building_types import BUILDING_TYPES, draw_buildings
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.buildings.nameplate_file import read_nameplates
from fleetgrad.envs.buildings.simulated_logs import FIRST_LOG_SEED, SimulatedControllers
from fleetgrad.envs.buildings.stock import BuildingStock
from fleetgrad.envs.buildings.stock_days import (
    apply_outdated_programme,
    mix_other_events,
    mix_other_tariffs,
    vary_days,
)
from fleetgrad.envs.ranges import ParameterSource
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model import baselines, days
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.building_model.observations import ALL_YEAR_OBSERVATION_SCHEMA, OBSERVATION_SCHEMA
from fleetgrad.estimation.building_model.population import Buildings, Nameplate
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE, ControlProblem
from fleetgrad.estimation.day_selection import select_costly_days
from fleetgrad.estimation.episode_source import Population
from fleetgrad.estimation.hashing import Keys, derive_keys, derive_member_keys
from fleetgrad.estimation.own_building import LOG_DAY_COUNT
from fleetgrad.policy.spec import ActionKind

__all__ = ["BuildingEpisodes", "BuildingTask"]

_TUNING_ROW_COUNT = 512
_COMMON_DAY_COUNT = 20
_CACHED_PROBLEM_COUNT = 4
_OTHER_SEASON_SHARE = 0.05
"""Of the simulator's days, with heating. The calendar may lack a season."""


class BuildingTask:
    action_size = 1
    action_kind: ActionKind = "continuous"
    horizon = HOUR_COUNT
    has_derivatives = True
    action_std = 0.05
    """Exploration noise of 0.25 K. More biases the deployed policy away from the comfort limit."""
    parameter_source: ParameterSource | None = None
    log_uniform_names = BuildingStock.log_uniform_names
    _type_names = tuple(BUILDING_TYPES)
    _heating_schema = ALL_YEAR_OBSERVATION_SCHEMA

    def __init__(
        self,
        config: EnvironmentConfig,
        calendar: Calendar | None = None,
        nameplates: Nameplate | None = None,
        fleet_date: date | None = None,
    ) -> None:
        """`calendar` and `nameplates` replace the files of `config`. Simulated logs end on `fleet_date`."""
        self._config = config
        self.calendar = calendar or (read_calendar(config.calendar) if config.calendar else None)
        self._simulator_calendar = self.calendar
        if self.calendar and config.simulator.outdated_programme:
            self._simulator_calendar = apply_outdated_programme(
                self.calendar, config.simulator.outdated_programme
            )
        nameplates_file = config.simulator.nameplates_file
        self.nameplates = nameplates or (read_nameplates(Path(nameplates_file)) if nameplates_file else None)
        self._logged_day_indexes = self._list_logged_days(fleet_date)
        self.controllers: SimulatedControllers | None = None
        self._simulator_problems: dict[Hashable, tuple[ControlProblem, FloatArray]] = {}
        needs_heating = config.homes or (self.calendar is not None and self.calendar.needs_heating)
        self.has_heating = needs_heating if config.heating is None else config.heating
        self._stock = None if config.simulator.is_distorted_fleet else self._create_stock()
        self.simulator_ranges = self._stock.ranges if self._stock else {}
        self.simulator_limits = self._stock.limits if self._stock else {}
        self.observation_schema = self._heating_schema if self.has_heating else OBSERVATION_SCHEMA
        self.observation_names = tuple(self.observation_schema)
        self.action_description = f"cooling setpoint = preferred temperature + {SETPOINT_RANGE} K * action"
        if self.has_heating:
            self.action_description += (
                f"; on a heating day, heating setpoint = preferred temperature - {SETPOINT_RANGE} K * action"
            )

    @property
    def default_schedule(self) -> baselines.Schedule:
        """The result of `tune_schedules` on the built-in buildings."""
        is_gradual = self._config.reward.peak_charge and not self.has_heating
        return baselines.plan_gradual_precooling if is_gradual else baselines.plan_tuned_precooling

    def _create_stock(self) -> BuildingStock:
        nameplates = self.nameplates
        if nameplates and nameplates.needs_home_model:
            raise InputError(
                "the nameplates have fields of homes or a capacity of 0; set environment.homes = true"
            )
        return BuildingStock(self._config.simulator.ranges, nameplates, self.has_heating)

    def _draw_buildings(self, member_keys: Keys, mismatch: float, diversity: float) -> Buildings:
        return draw_buildings(member_keys, mismatch, diversity, self.has_heating)

    def _create_control_problem(
        self, buildings: Buildings, conditions: days.Days, initial_state: FloatArray, episode_keys: Keys
    ) -> ControlProblem:
        return ControlProblem(buildings, conditions, initial_state, self._config.reward)

    def _list_logged_days(self, fleet_date: date | None) -> IntArray | None:
        """Return the last days up to `fleet_date` that are not held out. The calendar is cyclic."""
        config = self._config.calendar
        if config is None or self.calendar is None:
            if fleet_date:
                raise InputError(f"fleet.date={fleet_date} requires an [environment.calendar]")
            return None
        fleet_date = fleet_date or config.last_day
        if not config.first_day <= fleet_date <= config.last_day:
            raise InputError(f"fleet.date={fleet_date} is not within {config.first_day} to {config.last_day}")
        day_indexes = self.calendar.list_day_indexes("fleet")
        stop = np.searchsorted(day_indexes, (fleet_date - config.first_day).days, "right")
        return day_indexes.take(np.arange(stop - LOG_DAY_COUNT, stop), mode="wrap")

    @cached_property
    def training_task(self) -> "BuildingTask":
        """This task, in which each fleet member trains as its controller does, and on its fitted model."""
        task = copy.copy(self)
        task.controllers = self.create_controllers("fleet")
        task.training_task = task
        return task

    def create_controllers(self, population: Population) -> SimulatedControllers:
        return SimulatedControllers(
            partial(self._create_logged_problem, population),
            self._config.seed,
            self._config.fitted_mass_factor or 1.0,
        )

    def _create_logged_problem(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> ControlProblem:
        logged_days = self._logged_day_indexes
        day_indexes = None if logged_days is None else logged_days[episode_seeds - FIRST_LOG_SEED]
        if self.calendar and population == "evaluation":  # such a log ends before the member's evaluation day
            member_keys = derive_member_keys(self._config.seed, population, member_indexes)
            stop = self.calendar.draw_day_indexes(population, derive_keys(member_keys, member_indexes))
            day_indexes = (stop - LOG_DAY_COUNT + episode_seeds - FIRST_LOG_SEED) % self.calendar.day_count
        return self.create_problem(population, member_indexes, episode_seeds, day_indexes)

    def list_common_days(self) -> IntArray:
        """Return the held-out `day_indexes` on which reports add up the buildings' loads."""
        return (
            self.calendar.list_day_indexes("evaluation")
            if self.calendar
            else 2 * np.arange(_COMMON_DAY_COUNT) + 1
        )

    def _get_model_error(self, population: Population) -> tuple[float, float]:
        """Return the population's (mismatch, diversity)."""
        simulator = self._config.simulator
        if population != "simulator" or not simulator.is_distorted_fleet:
            return 0.0, 1.0
        mismatch, diversity = simulator.mismatch, simulator.diversity
        return 1.0 if mismatch is None else mismatch, 1.0 if diversity is None else diversity

    def _draw_stock_values(
        self, stock: BuildingStock, member_indexes: IntArray, member_keys: Keys, stream: int
    ) -> dict[str, FloatArray]:
        if self.parameter_source is None:
            return stock.draw_values(member_keys, stream)
        return self.parameter_source(member_indexes + np.int64(stream << 32))

    def create_problem(
        self,
        population: Population,
        member_indexes: IntArray,
        episode_seeds: IntArray,
        day_indexes: IntArray | None = None,
        temperature_shift: float = 0.0,
    ) -> ControlProblem:
        """Rows with equal `day_indexes` share their weather and events. By default each row draws its own."""
        mismatch, diversity = self._get_model_error(population)
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        day_keys = episode_keys = derive_keys(member_keys, episode_seeds)
        if day_indexes is not None:
            day_keys = derive_member_keys(self._config.seed, population, day_indexes)
        weather, prices, events = None, None, None
        if calendar := self._simulator_calendar if population == "simulator" else self.calendar:
            if day_indexes is None:
                day_indexes = calendar.draw_day_indexes(population, episode_keys)
            weather, prices, events = calendar.select_days(day_indexes)
        weather = weather or days.draw_weather(day_keys, mismatch, diversity)
        weather = weather._replace(temperature=weather.temperature + temperature_shift)
        events = events or days.draw_events(weather, day_keys, diversity, self.has_heating)
        stock = self._stock if population == "simulator" else None
        if stock:
            draw_values = cache(partial(self._draw_stock_values, stock, member_indexes, member_keys))
            buildings, values = stock.draw_buildings(member_keys, draw_values), draw_values(0)
            if prices is not None:
                prices = mix_other_tariffs(prices, values["other_tariff_probability"], member_keys)
            events = mix_other_events(
                events, values["other_event_probability"], weather, episode_keys, self.has_heating
            )
            weather, events = vary_days(weather, events, episode_keys)
        else:
            buildings = self._draw_buildings(member_keys, mismatch, diversity)
        forecast = days.draw_forecast(weather, episode_keys)
        conditions = days.Days(
            weather=weather,
            forecast=forecast,
            prices=days.draw_prices(member_keys, mismatch, diversity) if prices is None else prices,
            events=events,
            is_occupied=days.draw_occupancy(buildings, episode_keys, diversity),
            is_heating=days.select_heating_days(buildings.nameplate, forecast),
        )
        if stock and self.has_heating:
            conditions = days.draw_other_seasons(
                buildings.nameplate, conditions, episode_keys, _OTHER_SEASON_SHARE
            )
        initial_state = days.draw_initial_state(buildings, conditions, episode_keys, diversity)
        return self._create_control_problem(buildings, conditions, initial_state, episode_keys)

    def _get_simulator_problem(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> tuple[ControlProblem, FloatArray]:
        """Cache the result of `select_costly_days`: a step runs several policies on the same days."""
        key = self.parameter_source, tuple(member_indexes.tolist()), tuple(episode_seeds.tolist())
        problems, create_problem = self._simulator_problems, partial(self.create_problem, "simulator")
        result = problems.pop(key, None) or select_costly_days(create_problem, member_indexes, episode_seeds)
        problems[key] = result
        for old_key in list(problems)[:-_CACHED_PROBLEM_COUNT]:
            problems.pop(old_key, None)
        return result

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> BuildingEpisodes:
        if self.controllers is None or population == "evaluation":
            return BuildingEpisodes(self.create_problem(population, member_indexes, episode_seeds))
        if population == "fleet":
            own_task, building_indexes = self.controllers.create_own_task(member_indexes)
            return own_task.start_episodes(population, building_indexes, episode_seeds)
        problem, reward_scales = self._get_simulator_problem(member_indexes, episode_seeds)
        # Per kW of capacity, so that the largest buildings of the ranges do not dominate the mean.
        return BuildingEpisodes(problem, reward_scales / problem.buildings.nameplate.reference_capacity)

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        if population == "simulator" and self._stock:
            return ["simulator"] * len(member_indexes)
        member_keys = derive_member_keys(self._config.seed, population, member_indexes)
        type_indexes = self._draw_buildings(member_keys, *self._get_model_error(population)).type_indexes
        return [self._type_names[index] for index in type_indexes.tolist()]

    @property
    def has_default_simulator(self) -> bool:
        return self._config.simulator == SimulatorConfig() and self.nameplates is None

    def add_other_programmes(self) -> "BuildingTask":
        """Return a task in whose simulator a quarter of the tariffs and of the days' events are random."""
        simulator = self._config.simulator
        if simulator.is_distorted_fleet:
            return self
        ranges = dict.fromkeys(("other_tariff_probability", "other_event_probability"), (-1.0, 1.0))
        simulator = replace(simulator, ranges=ranges | simulator.ranges)
        return type(self)(replace(self._config, simulator=simulator), self.calendar, self.nameplates)

    def _create_tuning_problems(self, population: Population) -> list[ControlProblem]:
        """Return the cooling days, then the heating days, if the task has heating."""
        indexes = np.arange(_TUNING_ROW_COUNT * (1 + 2 * self.has_heating))
        is_heating = self.create_problem(population, indexes, indexes).days.is_heating
        seasons = [indexes] if is_heating is None else [indexes[~is_heating], indexes[is_heating]]
        seasons = [rows if len(rows) else indexes for rows in seasons]
        return [self.create_problem(population, rows, rows) for rows in seasons]

    def tune_schedules(self, population: Population) -> list[baselines.PrecoolingSchedule]:
        return list(map(baselines.tune_precooling, self._create_tuning_problems(population)))

    @cached_property
    def tuned_baselines(self) -> tuple[list[float], list[baselines.PrecoolingSchedule]]:
        """The thermostat's action and the schedule for cooling days, then for heating days, if any.

        They are tuned on the fleet population, for the same reward as the policy.
        """
        problems = self._create_tuning_problems("fleet")
        return list(map(baselines.tune_thermostat, problems)), self.tune_schedules("fleet")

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
