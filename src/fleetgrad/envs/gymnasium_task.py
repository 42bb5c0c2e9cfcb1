"""Any Gymnasium environment as a `Task`: one environment instance per row."""

import atexit
import contextlib
import logging
import math
import re
import weakref
from collections.abc import Callable, Mapping
from functools import cached_property, partial
from operator import methodcaller
from typing import Any, TypeAlias, cast

import gymnasium
import numpy as np
from gymnasium import spaces
from gymnasium.wrappers.utils import RunningMeanStd

from fleetgrad.arrays import BoolArray, FloatArray, IntArray
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.files import import_object
from fleetgrad.envs.observation_scaling import choose_scaling
from fleetgrad.envs.ranges import (
    ParameterSource,
    Ranges,
    create_within_ranges,
    get_simulator_ranges,
    is_within_ranges,
    override_ranges,
)
from fleetgrad.envs.shared_state import detect_shared_state
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.episode_source import ObservationField, Population
from fleetgrad.estimation.hashing import derive_keys, derive_member_keys, draw_uniform
from fleetgrad.policy.spec import ActionKind

Environment: TypeAlias = gymnasium.Env[Any, Any]

_TUNING_ROW_COUNT = 16
_TUNING_STEP_COUNT = 12_000
"""Bounds rows times horizon times action_size, so that the search does not delay a run's first result."""
_SAMPLE_ROW_COUNT = 4
_MAX_FAILED_FRACTION = 0.125
"""Of a batch of the learner's simulator. More failed episodes than this are no rare divergence."""

logger = logging.getLogger(__name__)


def _drain_environments(environments: dict[int, Environment], release: Callable[[Environment], None]) -> None:
    while environments:
        release(environments.popitem()[1])


class GymnasiumEpisodes:
    """Up to `max_failure_count` episodes that raise or diverge end with a reward of NaN. Others raise.

    Failures of `extrapolated_rows`, whose options are outside the declared ranges, do not count.
    """

    def __init__(
        self,
        task: "GymnasiumTask",
        environments: list[Environment],
        seeds: list[int],
        max_failure_count: int,
        extrapolated_rows: frozenset[int] = frozenset(),
    ) -> None:
        self._task, self._extrapolated_rows = task, extrapolated_rows
        self._running = dict(enumerate(environments))
        self._step_count = 0
        self._remaining_failure_count = max_failure_count
        self._failed_rows: list[int] = []
        """Those whose reward of NaN the next return of `step` has."""
        self.raw_observations = np.empty((len(environments), len(task.observation_names)))
        weakref.finalize(self, _drain_environments, self._running, task.release_environment).atexit = False
        for row, seed in enumerate(seeds):
            try:
                self._reset_row(row, seed)
            except Exception as error:  # an environment's code can raise anything
                self._fail_row(row, error)
        self._fail_diverged_rows("observation", self.raw_observations)

    def _reset_row(self, row: int, seed: int) -> None:
        try:
            result = self._running[row].reset(seed=seed)
        except TypeError as error:
            if "argument 'seed'" not in str(error) and "reset()" not in str(error):
                raise
            raise InputError(
                f"environment {self._task.name!r}: {error}; expected reset(self, *, seed=None, options=None)"
            ) from error
        self._store_observation(row, self._require_tuple("reset", result, 2)[0])

    def _fail_row(self, row: int, error: Exception) -> None:
        if row not in self._extrapolated_rows:
            if not self._remaining_failure_count:
                raise error
            logger.warning("omitting a failed episode of the simulator: %r", error)
            self._remaining_failure_count -= 1
        self._failed_rows.append(row)
        self.raw_observations[row] = self._task.observation_offsets
        if row in self._running:
            self._task.close_environment(self._running.pop(row))  # `reset` may not repair it

    def _fail_diverged_rows(self, name: str, values: FloatArray) -> None:
        """`_require_finite` reports the rows that remain."""
        for row in np.flatnonzero(~np.isfinite(values).all(axis=1)).tolist():
            if self._remaining_failure_count or row in self._extrapolated_rows:
                self._fail_row(row, FloatingPointError(f"non-finite {name} at step={self._step_count}"))

    def _require_tuple(self, method_name: str, result: Any, length: int) -> tuple[Any, ...]:
        if not (isinstance(result, tuple) and len(result) == length):
            raise InputError(
                f"environment {self._task.name!r}: {method_name} returned {result!r:.200}; "
                f"expected a tuple of {length} values, as in Gymnasium 1.0"
            )
        return result

    def _convert_values(self, name: str, value: Any, flatten: Callable[[Any], Any], size: int) -> FloatArray:
        try:
            values: FloatArray = np.asarray(flatten(value), np.float64)
        except (TypeError, ValueError, LookupError) as error:
            raise InputError(
                f"environment {self._task.name!r}: cannot convert {name}={value!r:.200} to numbers ({error})"
            ) from error
        if values.size != size:
            raise InputError(
                f"environment {self._task.name!r}: {name} has {values.size} values; expected {size}"
            )
        return values

    def _store_observation(self, row: int, observation: Any) -> None:
        flatten, size = self._task.flatten_observation, self.raw_observations.shape[1]
        self.raw_observations[row] = self._convert_values("observation", observation, flatten, size)

    def _require_finite(self, name: str, values: FloatArray) -> FloatArray:
        if not np.isfinite(values).all():
            raise InputError(f"environment {self._task.name!r}: non-finite {name} at step={self._step_count}")
        return values

    def get_observations(self) -> FloatArray:
        return self._task.scale_observations(self._require_finite("observation", self.raw_observations))

    def step(self, actions: FloatArray | IntArray) -> tuple[FloatArray, BoolArray]:
        native_actions = self._task.convert_actions(actions)
        rewards, finished = np.zeros(len(actions)), np.ones(len(actions), np.bool_)
        self._step_count += 1
        for row, environment in list(self._running.items()):
            try:
                result = self._require_tuple("step", environment.step(native_actions[row]), 5)
                observation, reward, is_terminated, is_truncated, _ = result
                self._store_observation(row, observation)
                rewards[row] = self._convert_values("reward", reward, np.asarray, 1).item()
            except Exception as error:
                self._fail_row(row, error)
                continue
            if is_terminated or is_truncated or self._step_count == self._task.horizon:
                self._task.release_environment(self._running.pop(row))
            else:
                finished[row] = False
        self._fail_diverged_rows("observation or reward", np.column_stack([self.raw_observations, rewards]))
        failed_rows, self._failed_rows = self._failed_rows, []
        self._require_finite("reward", np.delete(rewards, failed_rows))
        rewards[failed_rows], finished[failed_rows] = np.nan, True
        return rewards, finished


def _check_interface(name: str, environment: Environment) -> None:
    for attribute in ("observation_space", "action_space"):
        if not isinstance(space := getattr(environment, attribute, None), spaces.Space):
            raise InputError(
                f"environment {name!r}: {attribute} is a {type(space).__name__}; expected one gymnasium.Space"
            )
    while isinstance(environment, gymnasium.Wrapper):
        if any(isinstance(value, RunningMeanStd) for value in vars(environment).values()):
            raise InputError(
                f"environment {name!r}: the running statistics of {type(environment).__name__} are "
                "not saved with the policy; remove it, and set observation_offset and observation_scale"
            )
        environment = environment.env


def _has_finite_range(space: spaces.Box) -> bool:
    """`Box.is_bounded` also accepts the largest floats as bounds, whose difference overflows."""
    with np.errstate(over="ignore"):
        return bool(np.isfinite(space.high - space.low).all())


class GymnasiumTask:
    parameter_source: ParameterSource | None = None

    def __init__(
        self,
        config: EnvironmentConfig,
        create_environment: Callable[..., Environment],
        sample: Environment,
        scales_by_samples: bool,
        simulator_sample: Environment | None = None,
    ) -> None:
        """The default scaling follows the bounds of `simulator_sample`, if that has other options."""
        self.name = config.name
        self._config = config
        self._create_environment = create_environment
        # If all instances are alike they are reused, because creating one can cost more than an episode.
        self._is_reusable = config.has_uniform_options
        self._simulator_option_ranges = config.member_options | config.simulator.ranges
        # With `simulator_options`, the simulator differs from every member on purpose.
        self.simulator_ranges = {} if config.simulator_options else self._simulator_option_ranges
        self.simulator_limits = getattr(sample.unwrapped, "simulator_limits", {})
        self.is_simulator_exact = config.has_uniform_options and config.simulator.is_exact is not False
        self._idle_environments: list[Environment] = []
        self._open_environments = {id(sample.unwrapped): sample}
        # Registered here, so that it runs before the exit handlers of the environment's own libraries.
        atexit.register(
            weakref.finalize(self, _drain_environments, self._open_environments, methodcaller("close"))
        )

        _check_interface(self.name, sample)
        horizon = config.horizon or (sample.spec.max_episode_steps if sample.spec else None)
        if horizon is None:
            raise InputError(f"environment {self.name!r} has no max_episode_steps; set environment.horizon")
        self.horizon = horizon
        flat_space = (
            simulator_sample if simulator_sample and scales_by_samples else sample
        ).observation_space
        flat_space = spaces.flatten_space(flat_space) if flat_space.is_np_flattenable else flat_space
        if not isinstance(flat_space, spaces.Box):
            raise InputError(f"environment {self.name!r}: observation_space={flat_space} has no fixed size")
        self.observation_names = tuple(f"observation_{index}" for index in range(flat_space.low.size))
        self.observation_keys = _list_keys(sample.observation_space)
        self.flatten_observation: Callable[[Any], Any] = (
            np.ravel
            if isinstance(sample.observation_space, spaces.Box)
            else partial(spaces.flatten, sample.observation_space)
        )

        self._action_space = space = sample.action_space
        self.action_kind: ActionKind
        if isinstance(space, spaces.Discrete):
            self.action_kind, self.action_size = "discrete", int(space.n)
            self.action_description = f"index + {space.start} is the action of {space}"
        elif isinstance(space, spaces.Box) and space.dtype.kind == "f" and _has_finite_range(space):
            self.action_kind, self.action_size = "continuous", math.prod(space.shape)
            self.action_description = f"[-1, 1] maps linearly to the bounds of {space}"
        else:
            raise InputError(
                f"environment {self.name!r}: action_space={space}; expected Discrete or a bounded float Box"
            )
        self.module_names = [base.__module__ for base in type(sample.unwrapped).__mro__]
        self._check_instances_are_independent()
        self.release_environment(sample)
        sampler = self._sample_observations if scales_by_samples else None
        self.observation_offsets, self._scales = choose_scaling(config, flat_space, sampler)
        self.observation_schema = {
            name: ObservationField("element of the flattened observation", float(offset), float(scale))
            for name, offset, scale in zip(
                self.observation_names, self.observation_offsets, self._scales, strict=True
            )
        }

    def _check_instances_are_independent(self) -> None:
        first, second = (self._acquire_environment(_choose_sample_options(self._config)) for _ in range(2))
        actions = np.zeros(1, int) if self.action_kind == "discrete" else np.full((1, self.action_size), 0.5)
        is_shared = False
        with contextlib.suppress(Exception):  # `GymnasiumEpisodes` reports or omits an episode that fails
            is_shared = detect_shared_state(
                first, second, self.convert_actions(actions)[0], self.flatten_observation
            )
        self.close_environment(first)
        self.close_environment(second)
        if is_shared:
            raise InputError(
                f"environment {self.name!r}: an episode of one instance changes that of another; "
                "keep the state in each instance, and not in a class, a module or a shared object"
            )

    def _sample_observations(self, step_count: int | None) -> FloatArray:
        """Return the raw observations of a few simulator episodes with random actions. Non-finite ones are 0.

        The keys are the fleet's, so a simulator with the fleet's ranges gives the fleet's own episodes.
        """
        indexes, rng = np.arange(_SAMPLE_ROW_COUNT), np.random.default_rng(0)
        episodes = self._start_members("simulator", "fleet", indexes, indexes)
        samples = [episodes.raw_observations.copy()]
        for _ in range(step_count or self.horizon):
            draws = rng.uniform(-1, 1, (len(indexes), self.action_size))
            _, finished = episodes.step(draws.argmax(axis=1) if self.action_kind == "discrete" else draws)
            samples.append(episodes.raw_observations.copy())
            if finished.all():
                break
        return np.nan_to_num(np.concatenate(samples), posinf=0, neginf=0)

    def scale_observations(self, observations: FloatArray) -> FloatArray:
        scaled: FloatArray = ((observations - self.observation_offsets) / self._scales).astype(np.float32)
        return scaled

    def convert_actions(self, actions: FloatArray | IntArray) -> Any:
        space = self._action_space
        if isinstance(space, spaces.Discrete):
            return (actions + space.start).tolist()
        assert isinstance(space, spaces.Box)
        values = space.low + (actions.reshape(-1, *space.shape) + 1) / 2 * (space.high - space.low)
        return np.clip(values.astype(space.dtype), space.low, space.high)

    def _acquire_environment(self, options: dict[str, Any]) -> Environment:
        try:
            return self._idle_environments.pop()
        except IndexError:
            environment = self._create_environment(**options)
        if id(environment.unwrapped) in self._open_environments:
            raise InputError(
                f"environment {self.name!r} returned the same instance twice; "
                "episodes run concurrently, so create a new instance at every call"
            )
        self._open_environments[id(environment.unwrapped)] = environment
        return environment

    def release_environment(self, environment: Environment) -> None:
        if self._is_reusable:
            self._idle_environments.append(environment)
        else:
            self.close_environment(environment)

    def close_environment(self, environment: Environment) -> None:
        if self._open_environments.pop(id(environment.unwrapped), None) is not None:
            environment.close()

    def start_episodes(
        self, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> GymnasiumEpisodes:
        return self._start_members(population, population, member_indexes, episode_seeds)

    def _start_members(
        self,
        population: Population,
        key_population: Population,
        member_indexes: IntArray,
        episode_seeds: IntArray,
    ) -> GymnasiumEpisodes:
        config = self._config
        member_keys = derive_member_keys(config.seed, key_population, member_indexes)
        ranges = self._simulator_option_ranges if population == "simulator" else config.member_options
        fractions = (draw_uniform(member_keys, len(ranges)).T + 1) / 2
        overrides = config.simulator_options if population == "simulator" else {}
        options = [_choose_options(ranges, row) for row in fractions.tolist()]
        extrapolated_rows: frozenset[int] = frozenset()
        if self.parameter_source and population == "simulator":
            columns, rows = self.parameter_source(member_indexes), range(len(options))
            options = [{name: float(columns[name][row]) for name in ranges} for row in rows]
            extrapolated_rows = frozenset(row for row in rows if not is_within_ranges(options[row], ranges))

        def acquire_environment(values: Mapping[str, float]) -> Environment:
            return self._acquire_environment({**config.options, **values, **overrides})

        environments = [create_within_ranges(acquire_environment, values, ranges) for values in options]
        # 32-bit seeds, because environments often pass them on to libraries with that limit.
        seeds = derive_keys(member_keys, episode_seeds) >> np.uint64(32)
        max_failure_count = int(_MAX_FAILED_FRACTION * len(seeds)) if population == "simulator" else 0
        return GymnasiumEpisodes(self, environments, seeds.tolist(), max_failure_count, extrapolated_rows)

    def get_member_labels(self, population: Population, member_indexes: IntArray) -> list[str]:
        return [self.name] * len(member_indexes)

    def _run_constant_action(
        self, action: Any, population: Population, member_indexes: IntArray, episode_seeds: IntArray
    ) -> FloatArray:
        episodes = self.start_episodes(population, member_indexes, episode_seeds)
        actions = np.array([action] * len(member_indexes))
        returns = np.zeros(len(member_indexes))
        while True:
            rewards, finished = episodes.step(actions)
            returns += rewards
            if finished.all():
                return returns

    @cached_property
    def _best_constant_action(self) -> Any:
        """Every choice if discrete, otherwise a grid on one dimension at a time, on the fleet population."""
        row_count = math.ceil(_TUNING_STEP_COUNT / (self.horizon * self.action_size))
        indexes = np.arange(min(row_count, _TUNING_ROW_COUNT))

        def compute_return(action: Any) -> float:
            return float(self._run_constant_action(action, "fleet", indexes, indexes).mean())

        if self.action_kind == "discrete":
            return max(range(self.action_size), key=compute_return)
        best = [0.0] * self.action_size
        for index in range(self.action_size):
            candidates = [[*best[:index], value, *best[index + 1 :]] for value in np.linspace(-1, 1, 11)]
            best = max(candidates, key=compute_return)
        return best

    def compute_baseline_returns(
        self, member_indexes: IntArray, episode_seeds: IntArray
    ) -> dict[str, FloatArray]:
        action = self._best_constant_action
        return {"thermostat": self._run_constant_action(action, "evaluation", member_indexes, episode_seeds)}


def _list_keys(space: spaces.Space[Any]) -> list[str]:
    """Return the keys of every `Dict` in `space`, in the order of flattening."""
    if isinstance(space, spaces.Dict):
        return [name for key, child in space.items() for name in (str(key), *_list_keys(child))]
    return [name for child in space for name in _list_keys(child)] if isinstance(space, spaces.Tuple) else []


def _choose_options(ranges: Ranges, fractions: list[float]) -> dict[str, float]:
    """Return each option at a fraction of its range."""
    pairs = zip(ranges.items(), fractions, strict=True)
    return {name: low + fraction * (high - low) for (name, (low, high)), fraction in pairs}


def _choose_sample_options(config: EnvironmentConfig) -> dict[str, Any]:
    return config.options | _choose_options(config.member_options, [0.5] * len(config.member_options))


def create_external_task(config: EnvironmentConfig, scales_by_samples: bool) -> Task:
    """Create the task for a Gymnasium ID, or for a callable that returns an environment or a `Task`."""
    if re.fullmatch(r"[\w.]+:[\w.]+", config.name):
        create_environment = import_object(config.name)
    else:
        create_environment = partial(
            gymnasium.make, config.name, max_episode_steps=config.horizon, disable_env_checker=True
        )
    options = _choose_sample_options(config)
    ranges = config.simulator.ranges
    simulator_options = _choose_options(ranges, [0.5] * len(ranges)) | config.simulator_options
    try:
        sample = create_environment(**options)
        simulator_sample = None
        if simulator_options and isinstance(sample, gymnasium.Env):
            simulator_sample = create_environment(**options | simulator_options)
            simulator_sample.close()
    except (gymnasium.error.Error, ImportError, OSError, TypeError, ValueError) as error:
        raise InputError(f"cannot create the environment name={config.name!r}: {error}") from error
    if isinstance(sample, gymnasium.Env):
        return GymnasiumTask(config, create_environment, sample, scales_by_samples, simulator_sample)
    if hasattr(sample, "start_episodes"):
        if ranges:
            sample.simulator_ranges = override_ranges(get_simulator_ranges(sample), ranges)
        if config.simulator.is_exact not in (None, getattr(sample, "is_simulator_exact", False)):
            sample.is_simulator_exact = config.simulator.is_exact
        return cast(Task, sample)
    raise InputError(f"name={config.name!r} returned {type(sample).__name__}; expected gymnasium.Env or Task")
