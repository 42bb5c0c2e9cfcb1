"""Committing earlier weights as a new version."""

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Rollback, Step
from fleetgrad.policy.update_codec import encode_update

RESTORE_REASON = "restore from backup"


def create_rollback(
    committed: CommittedState, source_version: int, reason: str, min_version: int = 0
) -> Rollback:
    """Return the entry body that gives the next version, or `min_version` if higher, earlier weights."""
    parent_version = committed.state.version
    source = committed.get_coefficients(source_version)
    update = encode_update(source.compute_deltas_from(committed.get_coefficients(parent_version)))
    return Rollback(source_version, Step(max(parent_version + 1, min_version), update, source.digest), reason)


def create_restore(
    committed: CommittedState, unix_time: float, source_version: int | None = None
) -> Rollback:
    """Return the entry body that starts a new epoch after a restore from backup.

    Version numbers jump to the Unix time in milliseconds. A round lasts longer than a millisecond, so no
    earlier epoch, even one restored from the same backup, can have reached that number.
    """
    source_version = committed.state.version if source_version is None else source_version
    return create_rollback(committed, source_version, RESTORE_REASON, int(unix_time * 1000))
