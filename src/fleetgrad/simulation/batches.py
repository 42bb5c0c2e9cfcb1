"""Splitting gradient jobs into batches. The split seeds their episodes, so it ignores the worker count."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fleetgrad.simulation.gradients import GradientJob, Trainer

TARGET_BATCH_COUNT = 14
"""A round waits for its slowest batch, but each batch repeats the environment's per-step overhead."""
_MIN_BATCH_MULTIPLICATIONS = 10**8
"""In the forward pass. Below it, that overhead dominates."""
_MAX_BATCH_EPISODES = 128
_MAX_BATCH_STEPS = 16_000
_VERSION_COST_EPISODES = 2.5
"""A further version in a batch needs its own matrix products, which cost as much as this many episodes."""


class RoutedJob(NamedTuple):
    """A job with its return address. Any worker may compute it."""

    worker_index: int
    number: int
    """Increases with each job of that worker."""
    request_time: float
    job: GradientJob


class JobBatch(NamedTuple):
    number: int
    """Increases with each batch of the run, and seeds its episodes."""
    jobs: list[RoutedJob]


def compute_batch_size_range(trainer: Trainer) -> tuple[int, int]:
    """Return the job count below which a split does not pay, and the largest job count of a batch."""
    steps_per_job = trainer.task.horizon * trainer.scenario.learning.episodes_per_gradient
    max_steps = min(_MAX_BATCH_EPISODES * trainer.task.horizon, _MAX_BATCH_STEPS)
    min_steps = min(_MIN_BATCH_MULTIPLICATIONS / trainer.basis.spec.parameter_count, max_steps)
    return math.ceil(min_steps / steps_per_job), math.ceil(max_steps / steps_per_job)


def split_jobs(trainer: Trainer, jobs: list[RoutedJob]) -> Iterator[list[RoutedJob]]:
    """Yield batches of about equal cost. Each has one task, and adjacent versions."""
    groups: defaultdict[int, list[RoutedJob]] = defaultdict(list)
    for routed in sorted(jobs, key=lambda routed: (routed.job.base_version, routed.job.member_index)):
        groups[trainer.get_task_index(routed.job.member_index)].append(routed)
    version_cost = _VERSION_COST_EPISODES / trainer.scenario.learning.episodes_per_gradient
    cumulative_costs = [
        np.cumsum(1 + version_cost * (np.diff(versions, prepend=versions[0]) > 0))
        for versions in ([routed.job.base_version for routed in group] for group in groups.values())
    ]
    total_cost = sum(costs[-1] for costs in cumulative_costs)
    batch_cost = np.clip(total_cost / TARGET_BATCH_COUNT, *compute_batch_size_range(trainer))
    for group, costs in zip(groups.values(), cumulative_costs, strict=True):
        bounds = costs.searchsorted(np.linspace(0, costs[-1], math.ceil(costs[-1] / batch_cost) + 1), "right")
        yield from (group[start:stop] for start, stop in pairwise(bounds) if start < stop)
