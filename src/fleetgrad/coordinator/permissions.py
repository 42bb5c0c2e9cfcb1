"""What one state of the log permits each device of a batch to do."""

from functools import lru_cache, partial

import msgspec

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.batches import Rows
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Rollout, StablePolicy
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.rollout import compute_threshold, compute_threshold_limit, find_current_share
from fleetgrad.coordinator.sessions import SessionTable

_MAX_LABEL_SET_COUNT = 4096


def _compute_limit(rollout: Rollout | None, labels_json: str) -> int:
    return compute_threshold_limit(find_current_share(rollout, msgspec.json.decode(labels_json)).fraction)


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
        self._get_limit = lru_cache(_MAX_LABEL_SET_COUNT)(partial(_compute_limit, rollout))

    def _is_in_rollout(self, index: int, agent_id: int) -> bool:
        """`rollout.may_device_act`, without a search of the label shares for each device."""
        if (rollout := self._rollout) is None:
            return True
        labels_json = self._sessions.get_labels_json(index) if rollout.label_shares or rollout.ramps else "{}"
        return compute_threshold(rollout.key, agent_id) < self._get_limit(labels_json or "{}")

    def _update_sessions(self, rows: Rows, indexes: IntArray) -> None:
        agent_ids, policy = rows["agent_id"][indexes].tolist(), self._stable_policy
        rows["is_in_rollout"][indexes] = list(map(self._is_in_rollout, indexes.tolist(), agent_ids))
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
