"""What one state of the log permits each device of a batch to do."""

from collections import deque
from functools import lru_cache, partial

import msgspec
import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.coordinator.batches import Rows
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Rollout, RolloutEntry, StablePolicy
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.coordinator.rollout import compute_threshold, compute_threshold_limit, find_current_share
from fleetgrad.coordinator.sessions import SessionTable

_MAX_LABEL_SET_COUNT = 4096
_MAX_HISTORY_LENGTH, _MAX_HISTORY_SHARE_COUNT = 64, 1024
"""They bound the time for which one request can search earlier rollouts."""


def _compute_limit(rollout: Rollout | None, labels_json: str) -> int:
    return compute_threshold_limit(find_current_share(rollout, msgspec.json.decode(labels_json)).fraction)


class _CachedRollout:
    """`rollout.may_device_act`, without a search of the label shares for each device."""

    def __init__(self, rollout: Rollout | None) -> None:
        self.rollout = rollout
        self.share_count = len(rollout.label_shares) if rollout else 0
        self._get_limit = lru_cache(_MAX_LABEL_SET_COUNT)(partial(_compute_limit, rollout))

    def may_device_act(self, agent_id: int, labels_json: str) -> bool:
        if (rollout := self.rollout) is None:
            return True
        labels_json = labels_json if rollout.label_shares or rollout.ramps else ""
        return compute_threshold(rollout.key, agent_id) < self._get_limit(labels_json or "{}")


class RolloutHistory:
    """The rollouts directly before and after the last commands, numbered in order.

    Between two commands, each device's share is monotonic, so these have its highest values.
    """

    def __init__(self, rollout: Rollout | None) -> None:
        self._rollout = rollout
        self._rollouts = deque[_CachedRollout](maxlen=_MAX_HISTORY_LENGTH)
        self.number = 1

    def apply_entry(self, body: RolloutEntry) -> None:
        previous, self._rollout = self._rollout, apply_rollout_entry(self._rollout, body)
        if body.is_ramp_step:
            return
        for rollout in (previous, self._rollout):
            if not self._rollouts or self._rollouts[-1].rollout is not rollout:
                self._rollouts.append(_CachedRollout(rollout))
                self.number += 1
        while (
            len(self._rollouts) > 2 and sum(r.share_count for r in self._rollouts) > _MAX_HISTORY_SHARE_COUNT
        ):
            self._rollouts.popleft()

    def may_have_acted(self, after_number: int, agent_id: int, labels_json: str) -> bool:
        """Return False only if a device that was outside the rollout at `after_number` stayed outside."""
        if (count := self.number - after_number) > len(self._rollouts):
            return True
        return any(self._rollouts[-1 - i].may_device_act(agent_id, labels_json) for i in range(count))


def lacks_stable_support(bodies: Rows) -> BoolArray:
    """Return which requests ask for a lease from firmware that would act on the newest version with it."""
    # Only the Python agent adds a submission to a fetch, which can displace its `held_version`.
    may_omit_section = bodies["has_sections"] & ~bodies["is_poll"] & ~bodies["states_root"]
    return np.asarray(bodies["asks_for_lease"] & ~bodies["has_held_version"] & ~may_omit_section)


class Permissions:
    """A session keeps its groups until the rollout, the stable policy or its labels change."""

    def __init__(self, committed: CommittedState, sessions: SessionTable) -> None:
        self._committed = committed
        self._sessions = sessions
        self._number = 0
        self._set_inputs(None, None)

    def _set_inputs(self, rollout: Rollout | None, stable_policy: StablePolicy | None) -> None:
        self._rollout, self._stable_policy = rollout, stable_policy
        self._number += 1
        self._cached_rollout = _CachedRollout(rollout)

    def _update_sessions(self, rows: Rows, indexes: IntArray) -> None:
        agent_ids, policy = rows["agent_id"][indexes].tolist(), self._stable_policy
        labels = map(self._sessions.get_labels_json, indexes.tolist())
        rows["is_in_rollout"][indexes] = list(map(self._cached_rollout.may_device_act, agent_ids, labels))
        rows["is_canary"][indexes] = [is_canary(policy, i) for i in agent_ids] if policy else False
        rows["permission_number"][indexes] = self._number

    def set_permissions(self, requests: Rows) -> None:
        """Fill in `is_revoked`, `may_act` and `is_canary`."""
        state, rows, indexes = self._committed.state, self._sessions.rows, requests["session_index"]
        if state.rollout is not self._rollout or state.stable_policy is not self._stable_policy:
            # Each head has new objects, but few heads have new values.
            if (state.rollout, state.stable_policy) != (self._rollout, self._stable_policy):
                self._set_inputs(state.rollout, state.stable_policy)
            self._rollout, self._stable_policy = state.rollout, state.stable_policy
        if len(outdated_indexes := indexes[rows["permission_number"][indexes] != self._number]):
            self._update_sessions(rows, outdated_indexes)
        requests["is_revoked"] = is_revoked = rows["is_revoked"][indexes]
        requests["may_act"] = rows["is_in_rollout"][indexes] & ~is_revoked
        requests["is_canary"] = rows["is_canary"][indexes]
        if state.stable_policy:
            requests["may_act"] &= requests["is_canary"] | ~lacks_stable_support(requests["body"])
