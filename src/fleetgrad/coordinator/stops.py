"""Acknowledgements of stops, and what a gateway records about each answer.

Invariant: a device echoes the token for log index N only after it has applied a stop that was answered from
that index. It then takes a lease only from a later request, which no gateway answers from an earlier index.
So an acknowledgement stays true, however late or often it arrives.
"""

import hashlib
import hmac
from enum import IntEnum
from itertools import repeat

import numpy as np

from fleetgrad.arrays import BoolArray, IntArray
from fleetgrad.coordinator.batches import Exchanges, Rows, create_object_array
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, Rollback, RolloutEntry
from fleetgrad.coordinator.permissions import RolloutHistory
from fleetgrad.coordinator.sessions import SessionTable
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Request

PermissionChange = Enrolment | Revocation | Rollback | RolloutEntry
"""The entries that can end a device's permission."""
FIRST_ROLLOUT_RELEASE, FIRST_LEASE_RELEASE = (0, 5, 0), (0, 6, 0)
_RELEASE_WITHOUT_STATUS, FIRST_POLL_RELEASE = (0, 4, 0), (0, 8, 0)
_INDEX_SIZE = _TAG_SIZE = 6


class PolicyGroup(IntEnum):
    """Which policy a device acts on, as of one request."""

    NONE = 0
    """There is no stable policy."""
    STABLE = 1
    CANARY = 2
    SWITCHING = 3
    """It is in the stable group, and has yet to download the stable version."""
    UNSUPPORTED = 4
    """It is in the stable group, but its firmware follows the newest version."""


CONTACT = np.dtype(
    [
        ("highest_version_seen", "u8"),
        ("agent_index", "u4"),
        ("head_index", "u4"),  # of the log from which the request was answered
        ("acknowledged_index", "u4"),  # of the request's stop token
        ("counter", "u4"),
        ("release", "u4"),  # the three numbers of the report, as big-endian bytes
        ("activity", "u1"),
        ("fault", "u1"),
        ("policy_group", "u1"),
        ("is_granted", "?"),
        ("has_report", "?"),
        ("has_default_lease", "?"),  # the device reads no section, so it takes `LEASE_SECONDS`
        ("trusts_root", "?"),  # the device would follow a new server key
        ("lacks_root", "?"),  # if neither is set, the request does not say
    ]
)
"""One authenticated request, and whether its answer grants a lease."""


def _classify_requests(bodies: Rows, stable_version: int, is_canary: BoolArray) -> IntArray:
    return np.select(
        [is_canary, ~bodies["has_held_version"], bodies["held_version"] == stable_version],
        [PolicyGroup.CANARY, PolicyGroup.UNSUPPORTED, PolicyGroup.STABLE],
        PolicyGroup.SWITCHING,
    )


def create_contacts(state: State, rows: Rows, has_report: BoolArray) -> Rows:
    """A device takes a lease only from the answer to a fetch or a poll that updates its report."""
    contacts, headers, bodies = np.zeros(len(rows), CONTACT), rows["header"], rows["body"]
    contacts["head_index"], contacts["has_report"] = state.head_index, has_report
    for name in ("agent_index", "acknowledged_index"):
        contacts[name] = rows[name]
    for name in ("highest_version_seen", "counter"):
        contacts[name] = headers[name]
    for name in ("release", "activity"):
        contacts[name] = bodies[name] * has_report
    contacts["fault"], contacts["has_default_lease"] = bodies["fault"], ~bodies["has_sections"]
    is_stop = rows["is_rolled_back"] & bodies["is_poll"]
    contacts["is_granted"] = rows["may_act"] & ~is_stop & bodies["asks_for_lease"] & has_report
    if state.keys:
        fingerprint = int.from_bytes(state.keys.root.fingerprint, "little")
        contacts["trusts_root"] = bodies["states_root"] & (bodies["root_fingerprint"] == fingerprint)
    contacts["lacks_root"] = bodies["states_root"] & ~contacts["trusts_root"]
    if state.stable_policy:
        contacts["policy_group"] = _classify_requests(bodies, state.stable_policy.version, rows["is_canary"])
    return contacts


def infer_report(request: Request) -> DeviceReport | None:
    """Return what `request` tells operators. A fetch without a report reveals its release by its fields."""
    if request.report is not None:
        return None if request.report.activity is None else request.report
    if request.fetch is None and not request.is_poll:
        return None
    if request.has_sections:
        return DeviceReport(DeviceActivity.UNKNOWN, FIRST_POLL_RELEASE)
    release = _RELEASE_WITHOUT_STATUS if request.settings_digest is None else FIRST_ROLLOUT_RELEASE
    return DeviceReport(DeviceActivity.UNKNOWN, release)


class StopTokens:
    """A token is a log index, and a tag that binds it to one device and one cluster.

    A restored cluster assigns lost indexes again, so it must not accept the lost cluster's tokens.

    A device echoes each new token at once, so it gets one only until it has acknowledged its own last stop.
    Its session has upper bounds on that stop's index and version. Other devices' changes do not raise them.
    """

    def __init__(
        self, committed: CommittedState, sessions: SessionTable, secret: bytes, cluster_id: str
    ) -> None:
        self._committed = committed
        self._sessions = sessions
        self._hasher = hashlib.blake2b(
            cluster_id.encode(), key=secret, person=b"fleetgrad-stop", digest_size=_TAG_SIZE
        )
        self._change_index = next(committed.iterate_admin_entries()).index
        self._change_version = committed.state.version
        """Upper bounds on the last `PermissionChange`, and on the last version that does not follow it."""
        self._rollback_index, self._applied_index = self._change_index, committed.state.head_index
        self._history = RolloutHistory(committed.state.rollout)

    def apply_entry(self, entry: Entry) -> None:
        self._applied_index = entry.index
        if isinstance(entry.body, PermissionChange):
            self._change_index, self._change_version = entry.index, self._committed.state.version
        if isinstance(entry.body, Rollback):
            self._rollback_index = entry.index
        elif isinstance(entry.body, RolloutEntry):
            self._history.apply_entry(entry.body)

    def _create_token(self, agent_id: int, log_index: int) -> bytes:
        hasher, index_bytes = self._hasher.copy(), log_index.to_bytes(_INDEX_SIZE, "little")
        hasher.update(agent_id.to_bytes(8, "little") + index_bytes)
        return index_bytes + hasher.digest()

    def _read_token(self, agent_id: int, token: bytes) -> int:
        log_index = int.from_bytes(token[:_INDEX_SIZE], "little")
        is_issued = hmac.compare_digest(token, self._create_token(agent_id, log_index))
        return log_index if is_issued else self._committed.state.key_index

    def read_acknowledged_indexes(self, batch: Exchanges) -> IntArray:
        """Return the index of each token that this cluster issued to its device, or else `State.key_index`.

        A device ends its lease before it uses a new server key, so each request acknowledges the replacement.
        """
        log_indexes = np.full(len(batch), self._committed.state.key_index)
        if len(indexes := batch.rows["body"]["has_stop_token"].nonzero()[0]):
            agent_ids = batch.rows["envelope"]["agent_id"][indexes].tolist()
            tokens = [request.stop_token for request in batch.payloads[indexes].tolist()]
            log_indexes[indexes] = list(map(self._read_token, agent_ids, tokens))
        return log_indexes

    def _update_sessions(self, indexes: IntArray) -> None:
        """Raise the bounds of those of these stopped devices that may have been permitted since."""
        sessions, number = self._sessions.rows, self._history.number
        indexes = indexes[sessions["history_number"][indexes] != number]
        numbers = sessions["history_number"][indexes]
        is_raised = numbers == 0
        offsets = np.flatnonzero(~is_raised & ~sessions["is_revoked"][indexes])
        agent_ids = sessions["agent_id"][indexes[offsets]].tolist()
        labels = map(self._sessions.get_labels_json, indexes[offsets].tolist())
        is_raised[offsets] = list(
            map(self._history.may_have_acted, numbers[offsets].tolist(), agent_ids, labels)
        )
        sessions["stop_index"][indexes[is_raised]] = self._change_index
        sessions["stop_version"][indexes[is_raised]] = self._change_version
        sessions["history_number"][indexes] = number

    def _lacks_acknowledgement(self, rows: Rows) -> BoolArray:
        """Return which requests are from a stopped device, and do not acknowledge its last stop."""
        sessions, indexes = self._sessions.rows, rows["session_index"]
        is_stopped = (indexes > 0) & (sessions["is_revoked"][indexes] | ~sessions["is_in_rollout"][indexes])
        stop_indexes: IntArray | int = self._change_index
        stop_versions: IntArray | int = self._change_version
        if self._applied_index == self._committed.state.head_index:
            self._update_sessions(indexes[is_stopped])
            stop_indexes, stop_versions = sessions["stop_index"][indexes], sessions["stop_version"][indexes]
        return np.asarray(
            is_stopped
            & (rows["header"]["highest_version_seen"] <= stop_versions)
            & (rows["acknowledged_index"] < stop_indexes)
        )

    def issue_tokens(self, rows: Rows) -> Rows:
        """Return the token of each stop, or b"" if there is none or the request acknowledges it."""
        tokens = create_object_array(repeat(b""), len(rows))
        if np.count_nonzero(rows["is_rolled_back"] | ~rows["may_act"]):
            lacks_rollback = rows["is_rolled_back"] & (rows["acknowledged_index"] < self._rollback_index)
            needs_token = lacks_rollback | self._lacks_acknowledgement(rows)
            indexes = np.flatnonzero(needs_token & rows["body"]["has_sections"])
            agent_ids, head_index = rows["envelope"]["agent_id"][indexes], self._committed.state.head_index
            new_tokens = map(self._create_token, agent_ids.tolist(), repeat(head_index))
            tokens[indexes] = create_object_array(new_tokens, len(indexes))
        return tokens
