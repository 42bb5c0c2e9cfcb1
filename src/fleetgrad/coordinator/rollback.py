"""Committing earlier weights as a new version."""

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Rollback, Step
from fleetgrad.coordinator.validation import MAX_ENTRY_BYTES
from fleetgrad.learning.optimizer.state import restore_optimizer_state
from fleetgrad.policy.update_codec import encode_update

RESTORE_REASON = "restore from backup"
_MAX_UPDATE_BYTES = MAX_ENTRY_BYTES - (16 << 10)
"""The remainder is for the reason, the optimizer's state and the entry's header."""


def is_chosen_rollback(body: Rollback) -> bool:
    """Return False for a restore that keeps the backup's weights."""
    return body.reason != RESTORE_REASON or bool(body.step.update)


def create_rollback(committed: CommittedState, source_version: int, reason: str) -> Rollback:
    """Return the entry body that gives the next version earlier weights, within the size limit of an entry.

    Releases before 0.7.0 need the update, so it is omitted only if it does not fit.
    """
    body = _create_complete_rollback(committed, source_version, reason)
    if len(body.step.update) <= _MAX_UPDATE_BYTES:
        return body
    return replace(body, step=replace(body.step, update=b""), omits_update=True)


def _create_complete_rollback(
    committed: CommittedState, source_version: int, reason: str, min_version: int = 0
) -> Rollback:
    """Return the entry body that gives the next version, or `min_version` if higher, earlier weights."""
    parent_version = committed.state.version
    source = committed.get_coefficients(source_version)
    update = encode_update(source.compute_deltas_from(committed.get_coefficients(parent_version)))
    return Rollback(source_version, Step(max(parent_version + 1, min_version), update, source.digest), reason)


def create_restore(
    committed: CommittedState,
    unix_time: float,
    source_version: int | None = None,
    optimizer_state: bytes = b"",
) -> Rollback:
    """Return the entry body that starts a new epoch after a restore from backup.

    Version numbers jump to the Unix time in milliseconds. A round lasts longer than a millisecond, so no
    earlier epoch, even one restored from the same backup, can have reached that number.
    The entry never passes through etcd, so it has no size limit.
    """
    source_version = committed.state.version if source_version is None else source_version
    body = _create_complete_rollback(committed, source_version, RESTORE_REASON, int(unix_time * 1000))
    restored_state = restore_optimizer_state(optimizer_state, committed.state.version, body.step.version)
    return replace(body, step=replace(body.step, optimizer_state=restored_state))
