"""How many of a round's rows may be adversarial, and how many rows a round therefore needs."""

import bisect
import math

from scipy.special import bdtr, bdtrc

from fleetgrad.config.coordinator import CoordinatorConfig


def compute_adversary_bound(config: CoordinatorConfig, population: int, slot_probability: float) -> int:
    """Return the count of adversaries with a slot that is exceeded with `bound_failure_probability`.

    It is a share of the population, not of the arrivals: attackers decide how many of them arrive.
    """
    adversary_count = math.floor(config.max_adversary_fraction * population + 1e-9)
    return bisect.bisect_left(
        range(adversary_count),
        True,
        key=lambda bound: bdtrc(bound, adversary_count, slot_probability) <= config.bound_failure_probability,
    )


def compute_required_count(config: CoordinatorConfig, adversary_bound: int) -> int:
    """Return how many rows must pass the filter. At least a third of them are then honest."""
    return max(config.min_accepted_count, adversary_bound + adversary_bound // 2 + 1)


def compute_min_row_count(config: CoordinatorConfig, adversary_bound: int) -> int:
    return max(2 * adversary_bound + 1, config.min_accepted_count)


def find_max_window_rounds(
    config: CoordinatorConfig, population: int, active_count: int, shortage_probability: float = 0.001
) -> int:
    """Return the longest window whose rounds of `active_count` agents lack rows with `shortage_probability`.

    In a larger round, both the bound and the rows deviate less from their means. No length helps agents
    that are at most twice the assumed adversaries, so the result is then `max_window_rounds`.
    """
    if active_count <= 2 * config.max_adversary_fraction * population:
        return config.max_window_rounds
    for round_count in range(config.max_window_rounds, 1, -1):
        bound = compute_adversary_bound(config, population, 1 / round_count)
        short_count = min(compute_min_row_count(config, bound) - 1, active_count)
        if bdtr(short_count, active_count, 1 / round_count) <= shortage_probability:
            return round_count
    return 1
