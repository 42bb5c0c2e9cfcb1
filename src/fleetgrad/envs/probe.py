"""A record of how a task responds to fixed actions, which shows whether two machines run the same code.

A hash of the source would change with a comment and miss a dependency. A hash of the outputs would change
with the CPU's rounding. The outputs are therefore stored, and compared with a tolerance.
"""

from typing import get_args

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.task import Task
from fleetgrad.estimation.episode_source import Population
from fleetgrad.policy.generator import generate_words

_POPULATIONS: tuple[Population, ...] = get_args(Population)
_QUANTITY_NAMES = ("observation", "reward", "end of the episode")
_MAX_STEP_COUNT = 1024
_MAX_EPISODE_COUNT = 32
_STEPS_PER_POPULATION = 2048
_TOLERANCE = 1e-4
"""Relative to the value's scale: about 1,000 roundings of a float32."""
_MAX_SCALE_RATIO = 80.0
"""A small value may differ by 0.8%: a steep function, such as a Gaussian's tail, amplifies rounding."""
_STRICT_STEP_COUNT = 16
_MAX_ERROR_GROWTH = 100.0
"""Chaotic dynamics amplify rounding errors. After the strict steps, only a faster growth is a difference."""
_PERTURBATION = 1e-3


def _draw_fractions(seed: int, *shape: int) -> FloatArray:
    """Return values in [0, 1) that, unlike those of NumPy's generators, no library upgrade changes."""
    fractions: FloatArray = (generate_words(seed, int(np.prod(shape))) >> 40).reshape(shape) / 2**24
    return fractions


def _probe_population(task: Task, population: Population, is_perturbed: bool = False) -> FloatArray:
    step_count = min(task.horizon, _MAX_STEP_COUNT)
    indexes = np.arange(min(_STEPS_PER_POPULATION // step_count, _MAX_EPISODE_COUNT))
    weights = 1 + _draw_fractions(0, len(task.observation_names))
    fractions = _draw_fractions(1, step_count, len(indexes), task.action_size)
    is_discrete = task.action_kind == "discrete"
    actions = (fractions[..., 0] * task.action_size).astype(np.int64) if is_discrete else 2 * fractions - 1
    if is_perturbed:
        actions[0] = (actions[0] + 1) % task.action_size if is_discrete else (1 - _PERTURBATION) * actions[0]
    episodes = task.start_episodes(population, indexes, indexes)
    values = np.zeros((step_count, len(indexes), len(_QUANTITY_NAMES)), np.float32)
    finished = np.zeros(len(indexes), np.bool_)
    for step_index in range(step_count):
        projections = np.where(finished, 0, episodes.get_observations() @ weights)
        rewards, finished = episodes.step(actions[step_index])
        values[step_index] = np.transpose([projections, rewards, finished])
        if finished.all():
            break
    return values


def run_probe(task: Task) -> FloatArray:
    """Return float32 values with shape (population, step, episode, quantity). Non-finite ones become 0."""
    values = np.array([_probe_population(task, population) for population in _POPULATIONS])
    return np.nan_to_num(values, posinf=0, neginf=0)


def detect_error_growth(task: Task) -> bool:
    """Return whether a change of the first action grows over an episode, as a rounding error then would."""
    runs = [_probe_population(task, "fleet", is_perturbed)[..., 0] for is_perturbed in (False, True)]
    errors = np.abs(np.subtract(*np.nan_to_num(runs, posinf=0, neginf=0)))
    is_large = bool(errors.max() > _MAX_ERROR_GROWTH * _PERTURBATION * np.abs(runs[0]).max())
    if task.action_kind == "continuous" or not is_large:
        return is_large
    # Another discrete action is a large change, which cannot grow much even in a chaotic system.
    first_index = errors.any(axis=1).argmax()
    return bool(errors.max() > 2 * errors[first_index : first_index + 3].max())


def omit_simulator(probe: FloatArray) -> FloatArray:
    """Return a copy of `probe` with zeros for the simulator's population."""
    probe = probe.copy()
    probe[_POPULATIONS.index("simulator"), :, :, :] = 0
    return probe


def _compute_scales(values: FloatArray) -> FloatArray:
    """Return the largest magnitude for each value, limited so that a large penalty hides no other change."""
    magnitudes = np.abs(values, dtype=np.float64)
    if not magnitudes.any():
        return np.ones_like(magnitudes)
    max_scales = _MAX_SCALE_RATIO * np.maximum(magnitudes, np.median(magnitudes[magnitudes > 0]))
    scales: FloatArray = np.minimum(magnitudes.max(), max_scales)
    return scales


def find_probe_difference(expected: FloatArray, actual: FloatArray, has_error_growth: bool = True) -> str:
    """Describe the first difference that rounding cannot explain, or return an empty string."""
    if expected.shape != actual.shape:
        return f"the horizon gives step_count={actual.shape[1]}, expected {expected.shape[1]}"
    scales = np.stack([_compute_scales(values) for values in np.moveaxis(expected, -1, 0)], axis=-1)
    errors = np.abs(actual - expected.astype(np.float64)) / scales
    earlier_errors = np.roll(np.maximum.accumulate(errors.max(axis=3, keepdims=True), axis=1), 1, axis=1)
    earlier_errors[:, : _STRICT_STEP_COUNT if has_error_growth else None] = 0
    for index in map(tuple, np.argwhere(errors > np.maximum(_TOLERANCE, _MAX_ERROR_GROWTH * earlier_errors))):
        population_index, step_index, episode_index, quantity_index = index
        return (
            f"the {_QUANTITY_NAMES[quantity_index]} at step={step_index} of "
            f"{_POPULATIONS[population_index]} episode={episode_index} gives {actual[index]:.6g}, "
            f"expected {expected[index]:.6g}"
        )
    return ""
