"""Which sequence numbers are expired, by "Retention" and "At most once" in docs/history.md."""

from collections import defaultdict

MIN_JOIN_ROUNDS, MAX_JOIN_ROUNDS, MIN_RETAINED_ROUNDS = 512, 2048, 1024
MAX_GAP_SIZE, MAX_RANGE_COUNT = 4096, 64


class UsedSequences:
    def __init__(self):
        self.decision_rounds = defaultdict(dict)
        """By agent and sequence number: how many rounds the log had with that decision."""

    def add_decision(self, name, sequence, round_count):
        self.decision_rounds[name].setdefault(sequence, round_count)

    def find_gap(self, name, sequence, max_round_count):
        """Among the decisions through that round, return the size of the gap around `sequence`, or None."""
        used = [number for number, count in self.decision_rounds[name].items() if count <= max_round_count]
        lower, higher = [n for n in used if n < sequence], [n for n in used if n > sequence]
        return min(higher) - max(lower) - 1 if lower and higher else None

    def may_be_expired(self, name, sequence, round_count):
        decision_rounds = self.decision_rounds[name]
        if decision_rounds.get(sequence, round_count + 1) <= round_count:
            return round_count - decision_rounds[sequence] >= MIN_RETAINED_ROUNDS
        join_round_count = round_count - MIN_JOIN_ROUNDS
        if (gap_size := self.find_gap(name, sequence, join_round_count)) is None:
            return False
        joined_count = sum(count <= join_round_count for count in decision_rounds.values())
        return gap_size <= MAX_GAP_SIZE or joined_count > MAX_RANGE_COUNT

    def must_be_expired(self, name, sequence, round_count):
        """For an undecided number."""
        if round_count <= MAX_JOIN_ROUNDS:
            return False
        gap_size = self.find_gap(name, sequence, round_count - MAX_JOIN_ROUNDS)
        return gap_size is not None and gap_size <= MAX_GAP_SIZE
