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


def compute_min_honest_slots(config: CoordinatorConfig, agent_count: int, slot_probability: float) -> int:
    """Return how many honest agents among `agent_count` have a slot, but for `bound_failure_probability`."""
    honest_count = math.ceil((1 - config.max_adversary_fraction) * agent_count - 1e-9)
    return honest_count - compute_sampling_bound(config, honest_count, 1 - slot_probability)


def compute_surplus_bound(
    config: CoordinatorConfig, span: SlotSpan, row_count: int, min_honest_rows: int, missing_count: int
) -> int:
    """Return how many of `row_count` rows remain if the honest agents supply as few as is plausible.

    Slots are announced, so adversaries can choose to be active with the devices that have a slot in `span`.
    Honest agents supply at least `min_honest_rows`, and their share of the fleet that the adversaries imply.
    `missing_count` shows how much larger that fleet can be in the window's rounds before and after `span`.
    """
    fraction, slot_probability = config.max_adversary_fraction, span.slot_probability
    if fraction == 0:
        return 0
    # Other adversaries can be active in each window.
    windows = [window for window in span.windows if window.last_round >= span.first_round]
    elapsed_fraction = max(span.first_round - windows[0].first_round, 0) / windows[0].round_count
    remaining_fraction = (windows[-1].last_round - span.last_round) / windows[-1].round_count
    offline_count = round(missing_count * (elapsed_fraction + remaining_fraction) / len(windows))

    def is_implausible(adversary_count: int) -> bool:
        honest_count = int((1 - fraction) * (adversary_count / len(windows) / fraction))
        honest_row_count = min(row_count - adversary_count + offline_count, honest_count)
        return bool(
            bdtr(honest_row_count, honest_count, slot_probability) <= config.bound_failure_probability
        )

    return bisect.bisect_left(range(1, row_count - min_honest_rows + 1), True, key=is_implausible)


def compute_full_span_surplus_bound(
    config: CoordinatorConfig, row_count: int, min_honest_rows: int, carried_bound: int
) -> int:
    """Return the surplus if every agent has a slot, and earlier windows left `carried_bound` hostile rows."""
    max_count = carried_bound + config.max_adversary_fraction * (row_count - carried_bound)
    return max(min(math.floor(max_count + 1e-9), row_count - min_honest_rows), 0)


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
