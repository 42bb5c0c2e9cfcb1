"""Which of the gateways' submissions the open round may decide.

Invariant: a submission's class depends only on itself and the committed state. So the classes that an early
pull found stay valid until the next entry, whatever else arrives.
"""

import enum
from itertools import compress

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Forecast
from fleetgrad.coordinator.pending import Candidate, get_agent_indexes, pack_keys
from fleetgrad.coordinator.sampling import create_horizon_table, create_span_table, has_sampled_slots
from fleetgrad.coordinator.slots import SlotAssigner


class _Class(enum.IntEnum):
    REPLACED_KEY = enum.auto()
    """Unlike the others, it does not displace another submission with its agent and sequence number."""
    IGNORED = enum.auto()
    """It is decided, revoked, from a future version, or waits for a later sampled slot."""
    OPEN = enum.auto()
    UNSAMPLED = enum.auto()


def _has_current_keys(committed: CommittedState, candidates: list[Candidate]) -> list[bool]:
    public_keys = committed.find_public_keys({c.agent_index for c in candidates if c.public_key})
    return [not c.public_key or c.public_key == public_keys.get(c.agent_index) for c in candidates]


def remove_replaced_keys(committed: CommittedState, candidates: list[Candidate]) -> list[Candidate]:
    """Return `candidates` without those that a replaced key authenticated."""
    return list(compress(candidates, _has_current_keys(committed, candidates)))


def _compute_classes(
    committed: CommittedState, slots: SlotAssigner | None, forecast: Forecast, submissions: list[Candidate]
) -> IntArray:
    state, keys = committed.state, [(c.agent_index, c.sequence) for c in submissions]
    sorted_keys = sorted(keys)  # in order, the lookups touch each page once
    decided_keys = committed.find_decided_keys(sorted_keys)
    revoked = committed.find_revoked([agent_index for agent_index, _ in sorted_keys])
    is_undecided = [
        key not in decided_keys and key[0] not in revoked and candidate.base_version <= state.version
        for key, candidate in zip(keys, submissions, strict=True)
    ]
    classes = np.where(is_undecided, _Class.OPEN, _Class.IGNORED)
    classes[~np.array(_has_current_keys(committed, submissions))] = _Class.REPLACED_KEY
    if slots and (plan := forecast.sampling):
        agent_indexes, span = get_agent_indexes(submissions), state.slot_span
        indexes = np.flatnonzero(classes == _Class.OPEN)
        indexes = indexes[~has_sampled_slots(slots, create_span_table(plan, span), agent_indexes[indexes])]
        horizon_table = create_horizon_table(plan, span, forecast.window_rounds, span.first_round)
        has_later_slot = has_sampled_slots(slots, horizon_table, agent_indexes[indexes])
        classes[indexes] = np.where(has_later_slot, _Class.IGNORED, _Class.UNSAMPLED)
    return classes


class SubmissionClassifier:
    def __init__(self) -> None:
        self._head: tuple[bytes, SlotAssigner | None] | None = None
        self._classes: dict[Candidate, int] = {}

    def split_submissions(
        self,
        committed: CommittedState,
        slots: SlotAssigner | None,
        forecast: Forecast,
        submissions: list[Candidate],
    ) -> tuple[list[Candidate], list[Candidate]]:
        """Return those with an open sampled slot, and those that wait for no later one either.

        Both are in key order, and have only the last submission of each undecided key.
        """
        if (head := (committed.state.head_hash, slots)) != self._head:
            self._head, self._classes = head, {}
        classes = np.array([self._classes.get(candidate, 0) for candidate in submissions], np.int64)
        if new_submissions := list(compress(submissions, (classes == 0).tolist())):
            classes[classes == 0] = new_classes = _compute_classes(
                committed, slots, forecast, new_submissions
            )
            self._classes.update(zip(new_submissions, new_classes.tolist(), strict=True))
        indexes = np.flatnonzero(classes != _Class.REPLACED_KEY)[::-1]
        indexes = indexes[np.unique(pack_keys(submissions)[indexes], return_index=True)[1]]
        open_indexes, unsampled_indexes = (
            indexes[classes[indexes] == value].tolist() for value in (_Class.OPEN, _Class.UNSAMPLED)
        )
        return [submissions[i] for i in open_indexes], [submissions[i] for i in unsampled_indexes]
