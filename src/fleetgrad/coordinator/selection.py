"""The rows that a round gives to the learner, and their adversary bound."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import numpy as np

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.adversary_bound import compute_min_row_count, compute_sampling_bound
from fleetgrad.coordinator.pending import Candidate

MAX_ROWS_PER_ROUND = 30_000
"""With `rounds.MAX_REFUSALS_PER_ROUND` further records, a round's entry still fits one etcd transaction."""


@dataclass(frozen=True)
class Selection:
    rows: list[Candidate]
    """The oldest usable submission of each agent that has a sampled slot."""
    adversary_bound: int
    participation: float
    """The rows, as a fraction of the sampled slots that the population is expected to have."""
    excess: list[Candidate] = field(default_factory=list)
    """Usable submissions that are left out, so that possible adversaries cannot dominate the round."""
    cohort_size: int = 0
    """0 unless the slots were sampled."""
    requires_new_rows: bool = False
    """True if half of the rows that a pause accumulated may be adversarial. Waiting cannot lower that."""
    refill_rows: Callable[[frozenset[int]], "Selection"] | None = field(default=None, compare=False)
    """Selects again, given the agents whose rows failed the filter."""

    def has_enough_rows(self, config: CoordinatorConfig) -> bool:
        return len(self.rows) >= compute_min_row_count(config, self.adversary_bound)


def exclude_rows(selection: Selection, excess: list[Candidate]) -> Selection:
    excess_agents = {row.agent_index for row in excess}
    kept_rows = [row for row in selection.rows if row.agent_index not in excess_agents]
    return replace(selection, rows=kept_rows, excess=selection.excess + excess)


def sample_rows(rows: list[Candidate], count: int) -> list[Candidate]:
    """Draw `count` rows, with a seed that only those who see every submission can predict."""
    generator = np.random.default_rng(list(hashlib.blake2b(b"".join(row.digest for row in rows)).digest()))
    return [rows[index] for index in generator.choice(len(rows), count, replace=False)]


def limit_row_count(config: CoordinatorConfig, selection: Selection) -> Selection:
    """Keep a random `MAX_ROWS_PER_ROUND` of the rows. The bound falls with them."""
    row_count = len(selection.rows)
    if row_count <= MAX_ROWS_PER_ROUND:
        return selection
    bound = compute_sampling_bound(config, selection.adversary_bound, MAX_ROWS_PER_ROUND / row_count)
    limited = exclude_rows(selection, sample_rows(selection.rows, row_count - MAX_ROWS_PER_ROUND))
    return replace(limited, adversary_bound=bound)
