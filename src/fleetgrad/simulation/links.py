"""Link models: the delay, loss and duplication of each controller's packets."""

import math
import random
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fleetgrad.config.scenario import FleetConfig
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.simulation.plugins import create_plugin

DelaySampler = Callable[[float], list[float]]
"""Given the fleet time at which a packet leaves, returns the delay of each copy: none if it is lost."""


class LinkModel(Protocol):
    def create_link(self, member_index: int, rng: random.Random) -> DelaySampler:
        """Return one controller's link, used in both directions."""


@dataclass(frozen=True)
class CellularLinks:
    """Each controller has a typical delay, log-uniform over the range, and each packet varies around it."""

    min_delay_seconds: float = 0.5
    max_delay_seconds: float = 600.0
    jitter: float = 0.2
    loss_probability: float = 0.02
    duplicate_probability: float = 0.005

    def __post_init__(self) -> None:
        probabilities = (self.jitter, self.loss_probability, self.duplicate_probability)
        if not (
            0 < self.min_delay_seconds <= self.max_delay_seconds and all(0 <= p < 1 for p in probabilities)
        ):
            raise InputError(f"fleet.link_options: {self} needs 0 < min <= max delay, and the rest in [0, 1)")

    def create_link(self, member_index: int, rng: random.Random) -> DelaySampler:
        low, high = self.min_delay_seconds, self.max_delay_seconds
        typical_seconds = math.exp(rng.uniform(math.log(low), math.log(high)))

        def sample_delays(now: float) -> list[float]:
            if rng.random() < self.loss_probability:
                return []
            copy_count = 2 if rng.random() < self.duplicate_probability else 1
            factors = [1 + self.jitter * (2 * rng.random() - 1) for _ in range(copy_count)]
            return [min(max(typical_seconds * factor, low), high) for factor in factors]

        return sample_delays


def sample_no_delay(now: float) -> list[float]:
    """The adversaries' link: nothing is late or lost."""
    return [0.0]


@dataclass(frozen=True)
class ValidatedLinks:
    setting: str
    """The scenario's key and value that name `model`."""
    model: LinkModel

    def create_link(self, member_index: int, rng: random.Random) -> DelaySampler:
        sample_delays = self.model.create_link(member_index, rng)

        def sample_valid_delays(now: float) -> list[float]:
            delays = sample_delays(now)
            if not (isinstance(delays, Collection) and all(delay >= 0 for delay in delays)):
                raise InputError(
                    f"{self.setting}: member_index={member_index} has delays={delays!r}; "
                    "expected a list of seconds >= 0"
                )
            return list(delays)

        return sample_no_delay if sample_delays is sample_no_delay else sample_valid_delays


@dataclass(frozen=True)
class _GroupLinks:
    task: Task
    default_model: LinkModel
    models_by_group: dict[str, LinkModel]

    def create_link(self, member_index: int, rng: random.Random) -> DelaySampler:
        (group,) = self.task.get_member_labels("fleet", np.array([member_index]))
        return self.models_by_group.get(group, self.default_model).create_link(member_index, rng)


def create_link_model(config: FleetConfig, group: str = "") -> LinkModel:
    options = config.link_options | config.link_options_by_group.get(group, {})
    model: LinkModel = create_plugin(
        "fleet.link_model", config.link_model, {"cellular": CellularLinks}, options
    )
    return ValidatedLinks(f"fleet.link_model={config.link_model!r}", model)


def create_fleet_links(config: FleetConfig, task: Task) -> LinkModel:
    """Return the model that gives each member the links of its group."""
    default_model = create_link_model(config)
    if not config.link_options_by_group:
        return default_model
    groups = set(task.get_member_labels("fleet", np.arange(config.enrolled_count)))
    if unknown_groups := sorted(config.link_options_by_group.keys() - groups):
        raise InputError(
            f"fleet.link_options_by_group: {unknown_groups[0]!r} is not one of: {', '.join(sorted(groups))}"
        )
    models_by_group = {group: create_link_model(config, group) for group in config.link_options_by_group}
    return _GroupLinks(task, default_model, models_by_group)
