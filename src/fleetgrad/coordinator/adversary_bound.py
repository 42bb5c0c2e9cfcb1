"""How many of a round's rows may be adversarial, and how many rows a round therefore needs."""

import bisect
import math

from scipy.special import bdtr, bdtrc

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.slots import SlotSpan


def compute_adversary_bound(config: CoordinatorConfig, population: int, slot_probability: float) -> int:
    """Return the count of adversaries with a slot that is exceeded with `bound_failure_probability`.

    It is a share of the population, not of the arrivals: attackers decide how many of them arrive.
    """
    adversary_count = math.floor(config.max_adversary_fraction * population + 1e-9)
    return compute_sampling_bound(config, adversary_count, slot_probability)


def compute_sampling_bound(config: CoordinatorConfig, adversary_count: int, probability: float) -> int:
    """Return the same bound for `adversary_count` adversaries that are each drawn with `probability`."""
    return bisect.bisect_left(
        range(adversary_count),
        True,
        key=lambda bound: bdtrc(bound, adversary_count, probability) <= config.bound_failure_probability,
    )


def compute_surplus_bound(
    config: CoordinatorConfig, span: SlotSpan, row_count: int, active_count: int
) -> int:
    """Return how many of `row_count` rows remain if the honest agents supply as few as is plausible.

    Slots are announced, so adversaries can choose to be active with the devices that have a slot in `span`.
    Honest agents have at least their share of `active_count`, and of the fleet that the adversaries imply.
    """
    fraction, slot_probability = config.max_adversary_fraction, span.slot_probability
    if fraction == 0:
        return 0
    # Other adversaries can be active in each window.
    window_count = sum(window.last_round >= span.first_round for window in span.windows)

    def is_implausible(adversary_count: int) -> bool:
        honest_count = int((1 - fraction) * max(active_count, adversary_count / window_count / fraction))
        honest_row_count = min(row_count - adversary_count, honest_count)
        return bool(
            bdtr(honest_row_count, honest_count, slot_probability) <= config.bound_failure_probability
        )

    return bisect.bisect_left(range(1, row_count + 1), True, key=is_implausible)


def compute_full_span_surplus_bound(
    config: CoordinatorConfig, row_count: int, active_count: int, carried_bound: int
) -> int:
    """Return the surplus if every agent has a slot, and earlier windows left `carried_bound` hostile rows."""
    fraction = config.max_adversary_fraction
    max_count = carried_bound + fraction * (row_count - carried_bound)
    return max(math.floor(min(max_count, row_count - (1 - fraction) * active_count) + 1e-9), 0)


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
