"""When a sequence number may have expired, by the rules of docs/history.md."""

import math
from bisect import bisect_left
from collections import defaultdict

JOIN_ROUND_COUNT, JOIN_DECISION_COUNT = 512, 1 << 21
"""A decided number joins its agent's ranges no sooner than after this many rounds, or this many decisions."""
RETAINED_ROUND_COUNT = 1024
"""No replica prunes a decision sooner."""
MAX_JOINED_GAP, MAX_RANGE_COUNT = 4096, 64
"""A larger gap becomes part of a range only if the agent would otherwise have more ranges."""


class ExpiryModel:
    """Add the log's decisions and rounds in their order."""

    def __init__(self) -> None:
        self._versions: list[int] = []
        self._decision_counts: list[int] = []
        """Both are of the log through each round."""
        self._decision_count = 0
        self._decisions: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        """Each agent's (sequence, round index) pairs."""

    def add_decision(self, agent: str, sequence: int) -> None:
        self._decisions[agent].append((sequence, len(self._versions)))
        self._decision_count += 1

    def end_round(self, version: int) -> None:
        self._versions.append(version)
        self._decision_counts.append(self._decision_count)

    def find_expiry_version(self, agent: str, sequence: int) -> float:
        """Return the lowest head version at which the number can be expired, or infinity."""
        round_index = self._find_expiry_round(self._decisions.get(agent, []), sequence)
        return self._versions[round_index] if round_index < len(self._versions) else math.inf

    def _find_expiry_round(self, decisions: list[tuple[int, int]], sequence: int) -> int:
        for decided_sequence, round_index in decisions:
            if decided_sequence == sequence:
                return round_index + RETAINED_ROUND_COUNT
        lower, higher = -math.inf, math.inf
        for decision_count, (number, round_index) in enumerate(decisions, 1):
            lower, higher = (
                (max(lower, number), higher) if number < sequence else (lower, min(higher, number))
            )
            gap_size = higher - lower - 1
            if gap_size <= MAX_JOINED_GAP or (decision_count > MAX_RANGE_COUNT and gap_size < math.inf):
                join_count = self._decision_counts[round_index] + JOIN_DECISION_COUNT
                return min(round_index + JOIN_ROUND_COUNT, bisect_left(self._decision_counts, join_count))
        return len(self._versions)
