"""The building fleet as a `Task`."""

import copy
from functools import cached_property, partial

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings import baselines, days
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.buildings.days import HOUR_COUNT
from fleetgrad.envs.buildings.observations import OBSERVATION_NAMES, OBSERVATION_SCHEMA, Observer
from fleetgrad.envs.buildings.population import BUILDING_TYPES, draw_buildings
from fleetgrad.envs.buildings.problem import SETPOINT_RANGE, ControlProblem, Transition
from fleetgrad.envs.buildings.simulated_logs import FittedModelCache
from fleetgrad.envs.hashing import derive_keys, derive_member_keys, draw_uniform
from fleetgrad.envs.task import Population
from fleetgrad.policy.spec import ActionKind

_TUNING_ROW_COUNT = 512


class BuildingEpisodes:
    """One day per row, from midnight to midnight."""

    def __init__(self, problem: ControlProblem) -> None:
        self.problem = problem
        self.transitions: list[Transition] = []
        self._state = problem.initial_state
        self._observer = Observer(problem.buildings.nameplate, problem.days, self._state[0])
        self._state_gradients = np.zeros_like(self._state)
        self._backpropagated_count = 0

    def get_observations(self) -> FloatArray:
        return self._observer.get_observations(len(self.transitions))

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        hour, row_count = len(self.transitions), len(actions)
        if hour == HOUR_COUNT:
            return np.zeros(row_count), np.ones(row_count, np.bool_)
        bounded_actions = np.minimum(np.maximum(actions[:, 0], -1.0, dtype=np.float64), 1.0)
        transition = self.problem.advance_hour(hour, self._state, bounded_actions)
        self.transitions.append(transition)
        self._state = transition.state
        self._observer.record_hour(transition.state[0], transition.cooling)
        return transition.reward, np.full(row_count, hour == HOUR_COUNT - 1)

    def backpropagate_step(
        self, reward_gradients: FloatArray, observation_gradients: FloatArray
    ) -> FloatArray:
        self._backpropagated_count += 1
        hour = len(self.transitions) - self._backpropagated_count
        temperature_gradients, cooling_gradients = self._observer.backpropagate_hour(observation_gradients)
        self._state_gradients[0] += temperature_gradients
        self._state_gradients, action_gradients = self.problem.backpropagate_hour(
            hour, self.transitions[hour], reward_gradients, self._state_gradients, cooling_gradients
        )
        return action_gradients[:, None]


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
        task._fitted_models = FittedModelCache(partial(self.create_problem, "fleet"), self._config.seed)
        task.training_task = task
        return task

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
        draws = draw_uniform(episode_keys, 2, days.STATE_STREAM) * diversity
        interior = buildings.nameplate.preferred_temperature + 1.2 + draws[0]
        initial_state = np.array([interior, interior + 0.3 + 0.5 * draws[1]])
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
